package ring

import (
	"errors"
	"maps"
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/internal/base"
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

// exhaustLog overwrites the first region until that is refused, beside a program that takes whatever space the store releases.
func (s *simulatedStore) exhaustLog() {
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessAllocate {
			s.disk.SetAvailableBytes(0)
		}
		return nil
	})
	var err error
	for err == nil {
		s.destageDurable()
		syncStore(s.t, s)
		err = s.tryAppend(ChangeWrite, 0, BlocksPerRegion)
	}
	require.ErrorIs(s.t, err, ErrNoSpace)
}

// A store that waited for a slot would deadlock, which fails the bubble.
func TestExhaustedLogCompletesEveryFlush(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lastCounter = 3 * counterSlotCount
		s := newSimulatedStore(t)
		s.saveAll()
		s.exhaustLog()
		for counter := base.FlushCounter(1); counter <= lastCounter; counter++ {
			s.RaiseFlushCounter(counter)
			require.Equal(t, syncStore(t, s), counter)
		}
		s = s.reopen(s.disk.applyCrash(dropBlock))
		require.Equal(t, s.FlushCounter(), lastCounter)
		s.verifyPrefix(int64(len(s.history)))
		s.disk.SetAvailableBytes(1 << 30)
		s.destageAll()
		s.saveAll()
		require.Equal(t, s.reopen(s.disk.applyCrash(dropBlock)).FlushCounter(), lastCounter)
	})
}

func TestReserveChargesEachClusterOnce(t *testing.T) {
	t.Parallel()
	const blocksPerCluster = 16
	s := newSimulatedStore(t)
	s.reserve.claims = newClusterClaims(blocksPerCluster * blockSize)
	s.saveChange(ChangeWrite, 0, 1)
	require.Equal(t, s.reserve.pendingBytes, blocksPerCluster*(newRegionCost+blockSize))
	s.saveChange(ChangeWrite, 1, blocksPerCluster)
	require.Equal(t, s.reserve.pendingBytes, blocksPerCluster*(newRegionCost+3*blockSize)-blockSize)
	s.destageAll()
	require.Equal(t, s.reserve.pendingBytes, 0)
	require.Equal(t, len(s.reserve.claims.counts), 0)
}

func TestStoreWhoseReserveIsTakenRefusesWritesAndRecovers(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveAll()
	s.exhaustLog()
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
