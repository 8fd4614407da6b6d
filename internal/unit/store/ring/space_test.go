package ring

import (
	"errors"
	"maps"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func (s *simulatedStore) reclaimIfShort() {
	s.t.Helper()
	reclaimUntil(s.t, s.engine, 0)
}

// fillDisk leaves the store no space but the smallest reserve.
func (s *simulatedStore) fillDisk() {
	require.NoError(s.t, errors.Join(s.maintainReserve(), s.maintainReserve()))
	s.disk.SetAvailableBytes(0)
}

func TestFullDiskRefusesOnlyFirstWrites(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, BlocksPerRegion)
	s.saveChange(ChangeWrite, BlocksPerRegion, 128)
	s = s.reopen(s.disk.applyCrash(dropBlock))
	s.fillDisk()
	for _, block := range []BlockNumber{BlocksPerRegion + 127, 2 * BlocksPerRegion} {
		if err := s.tryAppend(ChangeWrite, block, 2); !errors.Is(err, ErrNoSpace) {
			t.Errorf("a write from block %d returned %v, expected ErrNoSpace", block, err)
		}
	}
	for s.log.head < 2*minSegmentCount*slotsPerSegment {
		s.saveChange(ChangeWrite, BlockNumber(len(s.history)%32), 96)
		s.reclaimIfShort()
	}
	s.saveChange(ChangeDeallocate, 0, BlocksPerRegion)
	s.saveChange(ChangeWrite, 2*BlocksPerRegion, 64)
	s.destageAll()
	s.verifyPrefix(s.savedCount.Load())
}

func TestLoneBlockTakesOneBlockAtHome(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 17, 1)
	s.destageAll()
	if usedBytes := s.home.measureDataBytes(); usedBytes != blockSize {
		t.Errorf("home has %d bytes", usedBytes)
	}
}

func TestStoreWhoseReserveIsTakenRefusesWritesAndRecovers(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveAll()
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessAllocate { // Another program takes whatever the store releases.
			s.disk.SetAvailableBytes(0)
		}
		return nil
	})
	var err error
	for err == nil {
		s.destageDurable()
		syncStore(t, s)
		err = s.tryAppend(ChangeWrite, 0, BlocksPerRegion)
	}
	require.ErrorIs(t, err, ErrNoSpace)
	s.RaiseFlushCounter(1)
	if counter := syncStore(t, s); counter != 1 {
		t.Errorf("the flush counter is %d, expected 1", counter)
	}
	s.verifyPrefix(int64(len(s.history)))
	s.disk.SetAccessHook(nil)
	s.disk.SetAvailableBytes(1 << 30)
	s.destageAll()
	s.saveAll()
	s.verifyPrefix(s.savedCount.Load())
}

func TestSparseCopyDestagesOnAFullDisk(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveAll()
	s.sweepDurable()
	require.NoError(t, s.writeCheckpoint(nil))
	copied := s.disk.KillProcess()
	for _, file := range copied.files {
		maps.DeleteFunc(file.cached, func(_ int64, block *[blockSize]byte) bool { return *block == zeroBlock })
	}
	s = s.reopen(copied)
	s.fillDisk()
	for s.log.head < 2*minSegmentCount*slotsPerSegment {
		s.destageAll()
		s.saveAll()
	}
	s.verifyPrefix(s.savedCount.Load())
}
