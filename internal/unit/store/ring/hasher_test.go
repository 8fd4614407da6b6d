package ring

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/internal/crctrailer"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/require"
)

func newTrailedBlock(value byte) []byte {
	return crctrailer.SetTrailer(bytes.Repeat([]byte{value}, blockSize))
}

// A power loss has kept the header of a frame, and the earlier content of its data slot.
func TestTornFrameIsRejectedAlthoughItsSlotHasTheSameCRC(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	for _, value := range []byte{1, 2} {
		require.NoError(t, s.Write(newTrailedBlock(value), 0))
		syncStore(t, s)
	}
	s.mutex.Lock()
	p, _ := s.log.findChange(0)
	offset := s.log.segments.getOffset(p)
	s.mutex.Unlock()
	disk := s.disk.KillProcess()
	disk.damageBlock(logFileName, offset/blockSize, func(content []byte) { copy(content, newTrailedBlock(3)) })
	recovered, err := Open(Options{Size: s.Size(), SimulatedDisk: disk, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	actual := make([]byte, blockSize)
	require.NoError(t, recovered.Read(actual, 0))
	require.Equal(t, actual[0], 1)
	require.NoError(t, recovered.Close())
}

// saveTrailedBlocks writes blocks 0 to len(keys) - 1 home, each with the checksum of its key.
func (s *simulatedStore) saveTrailedBlocks(keys []datahash.Key) {
	var record Record
	for index, key := range keys {
		data := newTrailedBlock(byte(index))
		record.Changes = append(record.Changes, Change{Kind: ChangeWrite, Block: BlockNumber(index), BlockCount: 1, Data: data, Checksum: ComputeBlockChecksum(key, data)})
	}
	require.NoError(s.t, s.Append(record))
	syncStore(s.t, s)
	s.destageAll()
}

func TestLostTableIsRebuiltWithEitherFunction(t *testing.T) {
	t.Parallel()
	for _, keys := range [][]datahash.Key{
		slices.Repeat([]datahash.Key{datahash.NoKey}, BlocksPerRegion),
		slices.Repeat([]datahash.Key{datahash.NoKey, testKey}, 22),
	} {
		s := newSimulatedStore(t)
		s.saveTrailedBlocks(keys)
		s.damagePages(tableFileNames[:], zeroBytes)
		require.Equal(t, len(s.listCorruptBlocks()), 0)
	}
}

// saveStridedBlocks writes every stride-th block of the first region, with the checksum of key.
func (s *simulatedStore) saveStridedBlocks(key datahash.Key, stride int) {
	var record Record
	for index := 0; index < BlocksPerRegion; index += stride {
		data := newTrailedBlock(byte(index + stride))
		record.Changes = append(record.Changes, Change{Kind: ChangeWrite, Block: BlockNumber(index), BlockCount: 1, Data: data, Checksum: ComputeBlockChecksum(key, data)})
	}
	require.NoError(s.t, s.Append(record))
	syncStore(s.t, s)
}

// The upgrade finds the CRCs only in the log. Every second block is then overwritten, and another one damaged.
func TestUpgradedStoreRebuildsAPageWithBothFunctions(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveStridedBlocks(datahash.NoKey, 1)
	s = s.reopen(s.disk.KillProcess())
	s.saveStridedBlocks(testKey, 2)
	s.destageAll()
	s.damagePages(tableFileNames[:], zeroBytes)
	s.disk.damageBlock(homeFileName, 3, zeroBytes)
	require.Equal(t, slices.Equal(s.listCorruptBlocks(), []BlockNumber{3}), true)
}

// The process is killed, or loses power, at each sync of the first sweep after the upgrade. The page is lost at once, or after destaging and a power loss.
func TestUpgradedStoreRebuildsAPageAfterAnyCrash(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveStridedBlocks(datahash.NoKey, 1)
	s.destageAll()
	s = s.reopen(s.disk.KillProcess())
	s.saveStridedBlocks(testKey, 2)
	var mutex sync.Mutex
	var crashed []*SimulatedDisk
	s.disk.callBeforeSync(func(string) {
		mutex.Lock()
		defer mutex.Unlock()
		crashed = append(crashed, s.disk.KillProcess(), s.disk.applyCrash(dropBlock))
	})
	s.destageAll()
	s.disk.SetAccessHook(nil)
	for _, disk := range crashed {
		destaged := s.reopen(disk.KillProcess())
		destaged.destageAll()
		for _, disk := range []*SimulatedDisk{disk, destaged.disk.applyCrash(dropBlock)} {
			recovered := s.reopen(disk)
			recovered.damagePages(tableFileNames[:], zeroBytes)
			require.Equal(t, len(recovered.listCorruptBlocks()), 0)
		}
	}
}

func TestMirrorTellsWhichLostEntriesAreCRCs(t *testing.T) {
	t.Parallel()
	s, keys := newSimulatedStore(t), slices.Repeat([]datahash.Key{datahash.NoKey, testKey}, BlocksPerRegion/2)
	s.saveTrailedBlocks(keys)
	s.damagePages(tableFileNames[:], zeroBytes)
	var mirror [BlocksPerRegion]Checksum
	for index := 0; index < len(keys); index += 2 { // It lacks every later write.
		mirror[index] = ComputeChecksum(newTrailedBlock(byte(index)))
	}
	require.NoError(t, s.RecoverChecksums(0, &mirror))
	require.Equal(t, len(s.listCorruptBlocks()), 0)
}

func TestRebuiltTableRejectsAnOutdatedBlockWithTheSameCRC(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveTrailedBlocks(slices.Repeat([]datahash.Key{testKey}, 8))
	s.damagePages(tableFileNames[:], zeroBytes)
	s.disk.damageBlock(homeFileName, 3, func(content []byte) { copy(content, newTrailedBlock(100)) })
	require.Equal(t, slices.Equal(s.listCorruptBlocks(), []BlockNumber{3}), true)
}
