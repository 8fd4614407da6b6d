package ring

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

const runBlockCount = 64

// sweepRun saves and sweeps a sequential run from block 0, which the next round destages.
func sweepRun(t *testing.T) *simulatedStore {
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, runBlockCount)
	s.sweepDurable()
	return s
}

// listHomeWrites runs one round of destaging, and returns the first block and the block count of each write, in address order.
func (s *simulatedStore) listHomeWrites() (writes [][2]int64) {
	var mutex sync.Mutex
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		mutex.Lock()
		defer mutex.Unlock()
		if access.FileName == homeFileName && access.Kind == AccessWrite {
			writes = append(writes, [2]int64{access.Offset / blockSize, access.Length / blockSize})
		}
		return nil
	})
	defer s.disk.SetAccessHook(nil)
	if _, err := s.freeTail(minSegmentCount); err != nil {
		s.t.Fatal(err)
	}
	slices.SortFunc(writes, func(first, second [2]int64) int { return int(first[0] - second[0]) })
	return writes
}

func TestDestagingFillsOnlyShortGapsOfASequentialRun(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		kind     ChangeKind
		first    BlockNumber
		count    int
		isSwept  bool
		expected [][2]int64
	}{
		"short gap":              {ChangeWrite, 8, maxWriteGap, false, [][2]int64{{0, runBlockCount}}},
		"long gap":               {ChangeWrite, 8, maxWriteGap + 1, false, [][2]int64{{0, 8}, {9 + maxWriteGap, runBlockCount - 9 - maxWriteGap}}},
		"end of the run":         {ChangeWrite, runBlockCount - 2, 2, false, [][2]int64{{0, runBlockCount - 2}}},
		"successor in the round": {ChangeWrite, 8, 1, true, [][2]int64{{0, 8}, {8, 1}, {9, runBlockCount - 9}}},
	} {
		s := sweepRun(t)
		if s.saveChange(test.kind, test.first, test.count); test.isSwept {
			s.sweepDurable()
		}
		if actual := s.listHomeWrites(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the writes are %v, expected %v", name, actual, test.expected)
		}
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(2)
	}
}

func TestDestagingDoesNotFillAGapThatHasNoSpaceAtHome(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, runBlockCount)
	for s.log.head < 2*slotsPerSegment { // The deallocation is beyond the first round.
		s.saveChange(ChangeWrite, BlocksPerRegion, BlocksPerRegion)
	}
	s.saveChange(ChangeDeallocate, 8, 1)
	s.sweepDurable()
	if actual, expected := s.listHomeWrites(), [][2]int64{{0, 8}, {9, runBlockCount - 9}}; !slices.Equal(actual, expected) {
		t.Errorf("the writes are %v, expected %v", actual, expected)
	}
}

func TestUnreadableGapDoesNotPostponeDestaging(t *testing.T) {
	t.Parallel()
	s := sweepRun(t)
	p, _ := s.log.findChange(8)
	offset := s.log.segments.getOffset(p)
	s.saveChange(ChangeWrite, 8, 1)
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.FileName == logFileName && access.Kind == AccessRead && access.Offset <= offset && offset < access.Offset+access.Length {
			return syscall.EIO
		}
		return nil
	})
	s.destageAll()
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(2)
}

func TestPowerLossWhileGapsAreFilledLosesNothingEvenWithBothTablesDestroyed(t *testing.T) {
	t.Parallel()
	s, recorder := sweepRun(t), crashRecorder{random: rand.New(rand.NewPCG(1, 0))}
	for block := BlockNumber(1); block < runBlockCount; block += 3 {
		s.saveChange(ChangeWrite, block, 2)
	}
	recorder.recordCrashes(s, 1)
	s.destageAll()
	s.mayHaveRebuiltEntries = true
	for _, crashed := range recorder.crashes {
		for _, name := range tableFileNames {
			crashed.disk.damageBlock(name, 0, zeroBytes)
		}
		s.reopen(crashed.disk.KillProcess()).verifyPrefix(crashed.savedCount)
	}
}

// cutPowerBeforeHomeSync overwrites two blocks that a round has removed from the index, and drops their home writes.
func cutPowerBeforeHomeSync(t *testing.T) *simulatedStore {
	s := sweepRun(t)
	require.NoError(t, s.writeCheckpoint(nil))
	var crashed *SimulatedDisk
	s.disk.callBeforeSync(func(fileName string) {
		if fileName == homeFileName {
			appendError := s.tryAppend(ChangeWrite, 0, 2) // The parity would correct one block.
			_, syncError := Sync(s.engine)
			if err := errors.Join(appendError, syncError); err != nil {
				t.Error(err)
			}
			crashed = s.disk.applyCrash(dropBlock)
		}
	})
	s.destageSwept()
	return s.reopen(crashed)
}

func TestTableIsRebuiltAfterAPowerLossBeforeTheHomeSync(t *testing.T) {
	t.Parallel()
	for name, advanceTail := range map[string]func(s *simulatedStore){
		"unswept successor": (*simulatedStore).destageSwept,
		"skipped successor": func(s *simulatedStore) {
			s.saveNextSegment()
			s.saveChange(ChangeWrite, 0, 2)
			s.sweepPartially()
			s.destageSwept()
		},
		"successor in an unfinished sweep": func(s *simulatedStore) {
			require.NoError(s.t, s.beginSweep(false))
			s.destageSwept()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := cutPowerBeforeHomeSync(t)
			advanceTail(s)
			s.damagePages(tableFileNames[:], zeroBytes)
			s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(int64(len(s.history)))
		})
	}
}

// The writes of a round complete in any order.
func TestRoundAfterAPowerLossWritesEachBlockOnce(t *testing.T) {
	t.Parallel()
	s := cutPowerBeforeHomeSync(t)
	s.sweepDurable()
	if actual, expected := s.listHomeWrites(), [][2]int64{{0, 2}, {2, runBlockCount - 2}}; !slices.Equal(actual, expected) {
		t.Errorf("the writes are %v, expected %v", actual, expected)
	}
}
