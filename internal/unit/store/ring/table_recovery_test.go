package ring

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/require"
)

// changeChecksum damages the end of content so that its checksum changes by difference.
func changeChecksum(content []byte, difference uint32) {
	for range 32 { // Each step reverses one of the CRC's shifts.
		difference = (difference^crc32.Castagnoli*(difference>>31))<<1 | difference>>31
	}
	tail := content[len(content)-4:]
	byteOrder.PutUint32(tail, byteOrder.Uint32(tail)^difference)
}

// Two equal errors cancel in the parity. With the top bit alone, they also do in any digest that only carries upwards.
func TestEqualErrorsOfTwoBlocksAreNeverServed(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveAll()
	s.destageAll()
	s.damagePages(tableFileNames[:], zeroBytes)
	for _, block := range []int64{3, 200} {
		s.disk.damageBlock(homeFileName, block, func(content []byte) { changeChecksum(content, 1<<31) })
	}
	if corrupt := s.listCorruptBlocks(); !slices.Contains(corrupt, 3) || !slices.Contains(corrupt, 200) {
		t.Errorf("blocks %v are corrupt, expected blocks 3 and 200 among them", corrupt)
	}
}

func TestMirrorCorrectsChecksumsOnlyToTheRecordedOnes(t *testing.T) {
	t.Parallel()
	zerosChecksum := ComputeChecksum(make([]byte, blockSize))
	for name, test := range map[string]struct {
		// The mirror's copy of a damaged or zeroed block is current, and that of an outdated or lost one is not.
		damagedCount, zeroedCount, outdatedCount, lostCount int
		isCorrected                                         bool
	}{
		"all damaged":       {damagedCount: 40, isCorrected: true},
		"many of each":      {damagedCount: 20, outdatedCount: 24, isCorrected: true},
		"all else outdated": {damagedCount: 2, outdatedCount: 254, isCorrected: true},
		"zeroed":            {zeroedCount: 28, outdatedCount: 200, isCorrected: true},
		"one lost":          {damagedCount: 1, lostCount: 1, outdatedCount: 200, isCorrected: true},
		"two lost":          {lostCount: 2, outdatedCount: 40},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 0))
			var expected regionChecksums
			for index := range expected {
				expected[index] = Checksum(random.Uint32())
			}
			own, mirror, indexes := expected, expected, random.Perm(BlocksPerRegion)
			changeBlocks := func(count int, change func(index int)) {
				for _, index := range indexes[:count] {
					change(index)
				}
				indexes = indexes[count:]
			}
			changeBlocks(test.damagedCount, func(index int) { own[index] = Checksum(random.Uint32()) })
			changeBlocks(test.zeroedCount, func(index int) { own[index] = zerosChecksum })
			changeBlocks(test.outdatedCount, func(index int) { mirror[index] = Checksum(random.Uint32()) })
			changeBlocks(test.lostCount, func(index int) { own[index], mirror[index] = Checksum(random.Uint32()), Checksum(random.Uint32()) })
			record := newLostRecord(1, 1)
			record.digest, record.parity = expected.computeDigest(), expected.computeParity()
			if !test.isCorrected {
				expected = own
			}
			require.Equal(t, own.correctFromMirror(datahash.NoKey, &record, &record.allocated, &mirror, maxTrialCount), test.isCorrected)
			require.Equal(t, own, expected)
		})
	}
}
