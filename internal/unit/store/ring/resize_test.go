package ring

import (
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// growableSegmentCount is the size that the capacity of newGrowableStore allows.
const growableSegmentCount = 16

func newGrowableStore(t *testing.T) *simulatedStore {
	s := newSimulatedStore(t)
	s.capacity = (growableSegmentCount + 1) * segmentSize
	return s.reopen(s.disk.KillProcess())
}

// saveSegments writes about count segments, with the background work that they cause.
func (s *simulatedStore) saveSegments(count position) {
	for end := s.log.head + count*slotsPerSegment; s.log.head < end; s.reclaimIfShort() {
		s.saveChange(ChangeWrite, BlockNumber(len(s.history)%3)*BlocksPerRegion, BlocksPerRegion)
	}
}

// passIntervals does the periodic work of count intervals without writes.
func (s *simulatedStore) passIntervals(count int) {
	tracker := activityTracker{lastHead: s.log.head}
	for range count {
		require.NoError(s.t, s.runPeriodicWork(&tracker))
		reclaimUntil(s.t, s.engine, s.goal.drainEnd)
	}
}

func (s *simulatedStore) requireSegmentCount(lower, upper int) {
	s.t.Helper()
	_, usedBytes := s.logFile.measureSize()
	if count := len(s.log.segments.list); count < lower || count > upper || usedBytes != uint64(count)*segmentStride {
		s.t.Fatalf("the log has %d segments in %d bytes, expected %d to %d", count, usedBytes, lower, upper)
	}
}

func TestPowerLossWhileTheLogGrowsAndShrinksLosesNoSavedRecord(t *testing.T) {
	t.Parallel()
	s, recorder := newGrowableStore(t), crashRecorder{random: rand.New(rand.NewPCG(1, 0))}
	recorder.recordCrashes(s, 16)
	s.saveSegments(growableSegmentCount - 2)
	s.requireSegmentCount(growableSegmentCount-1, growableSegmentCount)
	s.passIntervals(idleIntervalCount)
	s.requireSegmentCount(minSegmentCount, minSegmentCount)
	s.passIntervals(1) // The next segments are those that were released.
	s.saveSegments(minSegmentCount + 1)
	s.requireSegmentCount(growableSegmentCount-1, growableSegmentCount)
	recorder.verifyCrashes(s)
}

func TestLogShrinksForAFirstWriteOnAFullDisk(t *testing.T) {
	t.Parallel()
	s := newGrowableStore(t)
	for s.log.head < growableSegmentCount*slotsPerSegment {
		s.saveChange(ChangeWrite, 0, BlocksPerRegion)
		s.reclaimIfShort()
	}
	s.fillDisk()
	priorCount := len(s.log.segments.list)
	s.saveChange(ChangeWrite, BlocksPerRegion, 1)
	s.requireSegmentCount(minSegmentCount, priorCount-1)
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(int64(len(s.history)))
}

func TestLogGivesSpaceBackWhenAnotherProgramFillsTheDisk(t *testing.T) {
	t.Parallel()
	s := newGrowableStore(t)
	s.saveSegments(minSegmentCount)
	s.fillDisk()
	require.Equal(t, s.Statistics().ReleasableBytes, (growableSegmentCount-minSegmentCount)*segmentStride)
	s.passIntervals(1)
	s.requireSegmentCount(minSegmentCount, minSegmentCount)
	require.Equal(t, s.Statistics().ReleasableBytes, 0)
	s.verifyPrefix(s.savedCount.Load())
}

func TestFullLogShrinksWhileWritesTakeEveryFreedSlot(t *testing.T) {
	t.Parallel()
	s := newGrowableStore(t)
	s.saveSegments(minSegmentCount)
	s.options.LogRatio = 1
	for range 2 * growableSegmentCount {
		s.fillLog()
		s.sweepDurable()
		_, err := s.runRound()
		require.NoError(t, err)
	}
	s.requireSegmentCount(minSegmentCount, minSegmentCount)
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(s.savedCount.Load())
}

func TestLogStaysWithinTheShareOfItsStoreOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	s := newGrowableStore(t)
	s.options.SpaceShare = (minSegmentCount + 4) * segmentStride
	s.saveSegments(growableSegmentCount)
	if usedBytes := s.Statistics().UsedBytes; usedBytes > s.options.SpaceShare {
		t.Errorf("the store takes %d bytes, expected at most %d", usedBytes, s.options.SpaceShare)
	}
}

func TestLogDoesNotTakeTheRestOfAQuota(t *testing.T) {
	t.Parallel()
	s, refusalCount := newGrowableStore(t), 0
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessAllocate && access.FileName == logFileName && access.Offset+access.Length > minSegmentCount*segmentStride {
			refusalCount++
			return ErrNoSpace
		}
		return nil
	})
	if s.saveSegments(2 * minSegmentCount); refusalCount != 2 { // One allocation, and the punch after it.
		t.Errorf("the quota refused %d calls, expected 2", refusalCount)
	}
	s.verifyPrefix(s.savedCount.Load())
}

func TestOnlyFirstWritesCountAsAnImport(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	for _, expected := range []bool{true, false} {
		for region := range regionNumber(3) {
			s.saveChange(ChangeWrite, region.firstBlock(), BlocksPerRegion)
		}
		require.Equal(t, s.log.isImporting(), expected)
	}
}

func TestSizeRange(t *testing.T) {
	const gibibyte, liveBlockCount = 1 << 30, 1 << 30 / blockSize
	for name, test := range map[string]struct {
		demand      logDemand
		expectedGiB float64
	}{
		"working set":   {logDemand{capacity: 1 << 40, storedData: gibibyte, freeSpace: 1 << 40, liveBlockCount: liveBlockCount}, 3},
		"sparse":        {logDemand{capacity: 1 << 40, freeSpace: 1 << 40, liveBlockCount: liveBlockCount, sweptRegionCount: liveBlockCount}, 9},
		"small tmpfs":   {logDemand{capacity: 1 << 40, freeSpace: 1 << 40, liveBlockCount: liveBlockCount, isMapped: true}, 0.125},
		"large tmpfs":   {logDemand{capacity: 1 << 40, storedData: 10 * gibibyte, freeSpace: 1 << 40, liveBlockCount: liveBlockCount, isMapped: true}, 1.9},
		"few blocks":    {logDemand{capacity: 1 << 40, freeSpace: 1 << 40, liveBlockCount: 1}, 0.25},
		"free space":    {logDemand{capacity: 1 << 40, storedData: gibibyte, freeSpace: 2 * gibibyte, liveBlockCount: liveBlockCount}, 1.91},
		"import":        {logDemand{capacity: 1 << 40, storedData: gibibyte, isImporting: true, freeSpace: 8 * gibibyte, liveBlockCount: liveBlockCount}, 0.5},
		"sparse import": {logDemand{capacity: 1 << 40, isImporting: true, freeSpace: 8 * gibibyte, liveBlockCount: liveBlockCount, sweptRegionCount: liveBlockCount / 2}, 3},
		"new data":      {logDemand{capacity: 1 << 40, storedData: gibibyte, newData: gibibyte, freeSpace: 4 * gibibyte, liveBlockCount: liveBlockCount}, 2},
		"full disk":     {logDemand{capacity: 1 << 40, storedData: 20 * gibibyte, freeSpace: 5 * gibibyte, liveBlockCount: 2 * liveBlockCount}, 4.82},
		"capacity":      {logDemand{capacity: gibibyte, storedData: gibibyte, freeSpace: 1 << 40, liveBlockCount: liveBlockCount}, 1},
		"ratio":         {logDemand{capacity: 1 << 40, storedData: gibibyte, freeSpace: 1 << 40, liveBlockCount: liveBlockCount, logRatio: 0.5}, 0.5},
		"largest size":  {logDemand{capacity: 1 << 50, freeSpace: 1 << 50, liveBlockCount: 100 * liveBlockCount}, 128},
	} {
		size := test.demand.computeSizeRange()
		if expected := name == "working set" || name == "few blocks" || name == "sparse" || name == "import"; size.mayRelocate != expected {
			t.Errorf("%s: mayRelocate is %t, expected %t", name, size.mayRelocate, expected)
		}
		if actual := float64(size.lower) * segmentSize / gibibyte; actual > test.expectedGiB || actual < 0.9*test.expectedGiB || size.upper < size.lower || size.upper > maxSegmentCount {
			t.Errorf("%s: the range is %+v segments, expected about %v GiB", name, size, test.expectedGiB)
		}
	}
}
