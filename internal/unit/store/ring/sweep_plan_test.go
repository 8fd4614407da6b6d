package ring

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// fillerBlock starts the region whose overwrites advance the log.
const fillerBlock = simulatedBlockCount - BlocksPerRegion

// saveNextSegment overwrites the region of fillerBlock until the head is in the next segment.
func (s *simulatedStore) saveNextSegment() {
	for end := s.log.head.segmentEnd(); s.log.head <= end; {
		s.saveChange(ChangeWrite, fillerBlock, BlocksPerRegion)
	}
}

// sweepPartially advances the cursor swept by one segment.
func (s *simulatedStore) sweepPartially() {
	s.t.Helper()
	cursors, _ := s.getLogSnapshot()
	_, err := s.runSweep(min(cursors.swept+1, cursors.durable), true)
	require.NoError(s.t, err)
}

// destageSwept frees the log up to the cursor swept.
func (s *simulatedStore) destageSwept() {
	s.t.Helper()
	cursors, _ := s.getLogSnapshot()
	for hasProgress := true; hasProgress && s.log.tail < cursors.swept; {
		var err error
		hasProgress, err = s.freeTail(minSegmentCount)
		require.NoError(s.t, err)
	}
	require.Equal(s.t, s.log.tail, cursors.swept)
}

// countPageWrites counts the writes to both copies of the table's first page.
func (s *simulatedStore) countPageWrites() *atomic.Int64 {
	var count atomic.Int64
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessWrite && access.Offset == 0 && (access.FileName == tableFileNames[0] || access.FileName == tableFileNames[1]) {
			count.Add(1)
		}
		return nil
	})
	return &count
}

// skipOverwritesAndDestroyTables leaves two blocks whose versions in the table are neither at home nor in the log.
func skipOverwritesAndDestroyTables(s *simulatedStore) {
	s.saveChange(ChangeWrite, 0, 4)
	s.sweepDurable()
	writeCount := s.countPageWrites()
	for range 2 * minSegmentCount {
		s.saveNextSegment()
		s.saveChange(ChangeWrite, 0, 2) // The parity would correct one block.
		s.sweepPartially()
		s.destageSwept()
	}
	require.Equal(s.t, writeCount.Load(), 0)
	s.damagePages(tableFileNames[:], zeroBytes)
	s.reopen(s.disk.KillProcess()).verifyPrefix(s.savedCount.Load())
}

// interruptSweepAndDestroyDirectories overwrites the block for which an interrupted sweep has written a page, so that nothing else selects it again.
func interruptSweepAndDestroyDirectories(s *simulatedStore) {
	s.saveChange(ChangeWrite, 0, 2)
	s.destageAll()
	s.saveChange(ChangeWrite, 0, 1)
	s.saveNextSegment()
	var mutex sync.Mutex
	var killed *SimulatedDisk
	s.disk.callBeforeSync(func(fileName string) {
		mutex.Lock()
		defer mutex.Unlock()
		if fileName == tableFileNames[0] {
			killed = s.disk.KillProcess()
		}
	})
	s.sweepPartially()
	s = s.reopen(killed)
	s.saveChange(ChangeWrite, 0, 1)
	s.sweepPartially()
	require.NoError(s.t, s.writeCheckpoint(nil))
	s.damagePages(directoryFileNames[:], zeroBytes)
	s.reopen(s.disk.KillProcess()).verifyPrefix(s.savedCount.Load())
}

// loseDirectoryWriteOfSecondSweep has two sweeps with no write between them change one page of the directory.
func loseDirectoryWriteOfSecondSweep(s *simulatedStore) {
	s.saveNextSegment()
	s.saveChange(ChangeWrite, 0, 1)
	s.saveNextSegment()
	s.sweepPartially()
	restore := s.savePages(directoryFileNames[:]...)
	s.sweepPartially()
	s.destageSwept()
	restore()
	s.reopen(s.disk.KillProcess()).verifyPrefix(s.savedCount.Load())
}

func TestPageIsWrittenOnceForAllLoggedChangesOfItsRegion(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	for block := range BlockNumber(minSegmentCount - 2) {
		s.saveChange(ChangeWrite, block, 1)
		s.saveNextSegment()
	}
	writeCount := s.countPageWrites()
	for range minSegmentCount - 2 {
		s.sweepPartially()
		s.destageSwept()
	}
	require.Equal(t, writeCount.Load(), 2)
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(s.savedCount.Load())
}

func TestSkippedChangeFillsNoGapAtHome(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveAll()
	s.destageAll()
	s.saveChange(ChangeWrite, 0, 1)
	s.saveNextSegment()
	s.saveChange(ChangeWrite, BlocksPerRegion-3, 1)
	s.sweepPartially()
	s.saveChange(ChangeWrite, BlocksPerRegion-2, 3) // The run continues into the next region.
	s.saveNextSegment()
	s.saveChange(ChangeWrite, BlocksPerRegion-2, 2)
	s.sweepPartially()
	require.NoError(t, s.writeCheckpoint(nil))
	s = s.reopen(s.disk.KillProcess())
	s.destageSwept()
	s.damagePages(tableFileNames[:], zeroBytes)
	s.reopen(s.disk.KillProcess()).verifyPrefix(s.savedCount.Load())
}

func TestFirstWriteAfterTheSweptCursorLeavesTheReserveOnce(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 1)
	s.saveNextSegment()
	s.saveChange(ChangeWrite, 1, BlocksPerRegion)
	s.sweepPartially()
	require.NoError(t, s.writeCheckpoint(nil))
	for _, store := range []*simulatedStore{s.reopen(s.disk.applyCrash(dropBlock)), s} {
		require.Equal(t, store.reserve.pendingBytes, blockSize+newRegionCost) // The second region was not selected.
		store.sweepDurable()
		require.Equal(t, store.reserve.pendingBytes, 0)
	}
}

func TestSweepReplacesTheVersionOfADiscardedFrameAfterASecondOpen(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 1)
	s.saveNextSegment()
	s.saveNextSegment()
	lastFrame := s.log.head
	s.saveChange(ChangeDeallocate, 0, 1)
	s.sweepPartially()
	require.NoError(t, s.writeCheckpoint(nil))
	s.disk.damageBlock(logFileName, s.log.segments.getOffset(lastFrame)/blockSize, zeroBytes)
	disk := s.disk.KillProcess()
	discarded, err := openEngine(s.options, disk, recoverIntactFrames)
	require.NoError(t, err)
	require.NoError(t, discarded.closeFiles())
	s.history[len(s.history)-1] = Change{}
	s = s.reopen(disk)
	s.sweepPartially()
	s.destageSwept()
	s.verifyPrefix(1)
}

func TestSweepOfAFullLogWritesFewPages(t *testing.T) {
	t.Parallel()
	const regionCount = 4 * slotsPerSegment
	s := newSimulatedStore(t)
	s.capacity = regionCount * regionSize
	s = s.reopen(s.disk.KillProcess())
	_, err := s.growLog(3 * minSegmentCount)
	require.NoError(t, err)
	for region := range regionNumber(regionCount) {
		s.appendChange(ChangeWrite, region.firstBlock(), 1)
	}
	s.fillLog()
	s.sweepPartially()
	require.Equal(t, s.log.swept, slotsPerSegment) // Otherwise it would advance by four segments.
}

// applySparseSteps changes few blocks of the first two regions, so that partial sweeps often skip those. It returns how many changes they have skipped.
func (s *simulatedStore) applySparseSteps(random *rand.Rand, count int) (skippedCount int) {
	for range count {
		first, blockCount := BlockNumber(random.IntN(2)*BlocksPerRegion+random.IntN(1+random.IntN(3))), 2+random.IntN(2)
		cursors, segments := s.getLogSnapshot()
		switch step := random.IntN(24); {
		case step < 2 || cursors.limit-cursors.head < 3*slotsPerSegment:
			if cursors.swept == cursors.tail || random.IntN(3) == 0 {
				s.sweepPartially()
			}
			for _, change := range segments.listChanges(cursors.swept, s.log.swept) {
				if !change.isSwept && change.block() < fillerBlock {
					skippedCount++
				}
			}
			_, err := s.freeTail(minSegmentCount)
			require.NoError(s.t, err)
		case step < 3 && random.IntN(2) == 0:
			s.saveChange(ChangeDeallocate, first, blockCount)
		case step < 16:
			s.saveChange(ChangeWrite, fillerBlock, BlocksPerRegion)
		default:
			s.saveChange(ChangeWrite, first, blockCount)
		}
	}
	return skippedCount
}

func TestCrashBesidePartialSweepsLosesNothingEvenWithBothCopiesOfAPageDestroyed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, s, skippedCount := rand.New(rand.NewPCG(seed, 5)), newSimulatedStore(t), 0
			recorder := crashRecorder{random: rand.New(rand.NewPCG(seed, 6))}
			s.mayHaveRebuiltEntries = true
			for range 3 {
				s.disk.SetAccessHook(func(access SimulatedAccess) error {
					if access.Kind == AccessWriteBack && access.FileName == tableFileNames[0] { // An overwrite of what the sweep has taken.
						return s.tryAppend(ChangeWrite, BlockNumber(len(s.history)%2*BlocksPerRegion), 2)
					}
					if access.Kind == AccessSync {
						recorder.recordCrash(s, 12, 60, access.FileName)
					}
					return nil
				})
				skippedCount += s.applySparseSteps(random, 120)
				s.disk.SetAccessHook(nil)
				recorder.crashes = append(recorder.crashes, crash{s.disk.KillProcess(), s.savedCount.Load()})
				for index, crashed := range recorder.crashes {
					t.Run("", func(t *testing.T) {
						disk := crashed.disk.KillProcess()
						for _, name := range [][2]string{tableFileNames, directoryFileNames}[index%3/2] {
							delete(disk.files, name)
						}
						recovered := (&simulatedStore{t: t, history: s.history, mayHaveRebuiltEntries: true}).reopen(disk)
						recovered.verifyPrefix(crashed.savedCount)
						recovered.destageAll()
						recovered.verifyPrefix(crashed.savedCount)
						require.Equal(t, recovered.reserve.pendingBytes, 0)
					})
				}
				s = s.reopen(recorder.crashes[len(recorder.crashes)/2].disk)
				s.savedCount.Store(int64(len(s.history)))
				recorder.crashes = nil
			}
			if skippedCount == 0 {
				t.Error("no sweep has skipped a change")
			}
		})
	}
}
