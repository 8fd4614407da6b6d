package ring

import (
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// overtakeACommit holds the write of a first commit until a second has synced, and then gives that write firstResult.
func overtakeACommit(outer *simulatedStore, firstResult error) {
	synctest.Test(outer.t, func(t *testing.T) {
		s, release, results := newSimulatedStore(t), make(chan struct{}), make(chan error, 2)
		s.disk.SetAccessHook(func(access SimulatedAccess) error {
			if access.Kind != AccessWrite || access.FileName != logFileName || access.Offset > 0 {
				return nil
			}
			<-release
			return firstResult
		})
		for block := range BlockNumber(2) {
			s.appendChange(ChangeWrite, block, 1)
			s.Flush(FlushWaiterFunc(func(_ base.FlushCounter, err error) { results <- err }))
			synctest.Wait()
		}
		if syncCount := s.Statistics().SyncCount; syncCount != 1 || len(results) > 0 {
			t.Errorf("%d commits have synced and %d flushes have completed, expected 1 and 0", syncCount, len(results))
		}
		crashed := s.disk.applyCrash(dropBlock)
		close(release)
		for range 2 {
			if err := <-results; errors.Is(err, ErrFailed) != (firstResult != nil) {
				t.Errorf("a flush returned %v after a first write that returned %v", err, firstResult)
			}
		}
		s = s.reopen(crashed)
		s.verifyPrefix(0)
		s.saveChange(ChangeWrite, 2, 1) // It has the slots of the lost frame, so the second frame follows it.
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(1)
	})
}

func TestFailedCommitFailsTheOneThatOvertookIt(t *testing.T) {
	t.Parallel()
	overtakeACommit(&simulatedStore{t: t}, syscall.EIO)
}

// Every goroutine of the store runs here, on a disk whose accesses end in a random order.
func TestPowerLossDuringConcurrentCommitsLosesNoSavedRecord(t *testing.T) {
	t.Parallel()
	s, recorder := newGrowableStore(t), crashRecorder{random: rand.New(rand.NewPCG(1, 0))}
	s.startMaintenance()
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.FileName == logFileName && access.Kind != AccessRead {
			time.Sleep(rand.N(500 * time.Microsecond))
		}
		if access.Kind == AccessSync {
			recorder.recordCrash(s, 4, 100, access.FileName)
		}
		return nil
	})
	var flushes sync.WaitGroup
	for random := rand.New(rand.NewPCG(2, 0)); len(s.history) < 1500; time.Sleep(50 * time.Microsecond) {
		first := BlockNumber(random.IntN(simulatedBlockCount))
		s.appendChange([...]ChangeKind{ChangeWrite, ChangeWrite, ChangeWrite, ChangeDeallocate}[random.IntN(4)], first, min(1+random.IntN(64), first.countToRegionEnd()))
		recordCount := int64(len(s.history))
		flushes.Add(1)
		_, isComplete := s.Flush(FlushWaiterFunc(func(_ base.FlushCounter, err error) {
			if previous := s.savedCount.Swap(recordCount); err != nil || previous > recordCount {
				t.Errorf("the flush of record %d returned %v after that of record %d", recordCount, err, previous)
			}
			flushes.Done()
		}))
		if isComplete {
			flushes.Done()
		}
	}
	flushes.Wait()
	require.NoError(t, s.getFailure())
	recorder.verifyCrashes(s)
}

func TestSmallCommitsRunOneAtATimeWhileSlotsAreScarce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, release, results := newSimulatedStore(t), make(chan struct{}), make(chan error, 3)
		s.saveUntil(s.log.limit - slotsPerSegment)
		priorSyncCount := s.Statistics().SyncCount
		s.disk.SetAccessHook(func(access SimulatedAccess) error {
			if access.Kind == AccessWrite && access.FileName == logFileName {
				<-release
			}
			return nil
		})
		for block := range BlockNumber(cap(results)) {
			s.appendChange(ChangeWrite, block, 1)
			s.Flush(FlushWaiterFunc(func(_ base.FlushCounter, err error) { results <- err }))
			synctest.Wait()
		}
		close(release)
		for range cap(results) {
			require.NoError(t, <-results)
		}
		require.Equal(t, s.Statistics().SyncCount-priorSyncCount, 2)
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(int64(len(s.history)))
	})
}
