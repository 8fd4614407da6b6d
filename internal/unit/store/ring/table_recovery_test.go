package ring

import (
	"hash/crc32"
	"slices"
	"testing"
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
