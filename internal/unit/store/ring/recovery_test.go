package ring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

func (a SimulatedAccess) coversBlock(name string, index int64) bool {
	return a.FileName == name && a.Offset <= index*blockSize && index*blockSize < a.Offset+a.Length
}

// makeBlockUnreadable fails each access that must read one block of a file, until a write covers all of it.
func (d *SimulatedDisk) makeBlockUnreadable(name string, index int64) {
	var isRemapped atomic.Bool
	d.SetAccessHook(func(access SimulatedAccess) error {
		switch {
		case isRemapped.Load() || !access.coversBlock(name, index) || access.Kind != AccessRead && access.Kind != AccessWrite:
			return nil
		case access.Kind == AccessWrite && access.Offset+access.Length >= (index+1)*blockSize:
			isRemapped.Store(true)
			return nil
		default:
			return syscall.EIO
		}
	})
}

func TestUnreadableDataInTheLastSegmentCorruptsOnlyItsBlock(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 3)
	s.saveChange(ChangeWrite, 3, 1)
	s.saveChange(ChangeWrite, 4, 1)
	s.disk.damageBlock(logFileName, int64(s.log.head-1), zeroBytes) // The last frame is torn.
	disk := s.disk.KillProcess()
	disk.makeBlockUnreadable(logFileName, 2)
	s.reopen(disk).verifyPrefix(2, 1)
}

func TestUnreadableSlotThatMayBeDurableIsNoEndOfTheLog(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 1)
	for index := range int64(3) {
		disk := s.disk.KillProcess()
		disk.makeBlockUnreadable(logFileName, index)
		_, err := openSimulatedEngine(disk, 0)
		require.ErrorIs(t, err, ErrLogCorrupt)
	}
}

func TestUnreadableCheckpointIsRestored(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 1)
	for _, name := range checkpointFileNames {
		disk := s.disk.KillProcess()
		disk.makeBlockUnreadable(name, 0)
		s.reopen(disk).verifyPrefix(1)
	}
}

func TestDamageToAnyTwoCheckpointsLosesNothing(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	old := s.disk.KillProcess()
	s = s.reopen(s.disk.KillProcess())
	s.saveAll()
	s.destageAll()
	for index, first := range checkpointFileNames {
		for _, second := range checkpointFileNames[index+1:] {
			for damage, content := range map[string][]byte{"outdated": old.copyBlock(first, 0), "zeroed": zeroBlock[:]} {
				t.Run(fmt.Sprint(first, "/", second, "/", damage), func(t *testing.T) {
					disk := s.disk.KillProcess()
					for _, name := range []string{first, second} {
						disk.damageBlock(name, 0, func(block []byte) { copy(block, content) })
					}
					(&simulatedStore{t: t, history: s.history}).reopen(disk).verifyPrefix(3)
				})
			}
		}
	}
}

// loseHeaderOverATornFrame loses the write of a header whose slot has that of a frame which a power loss tore.
func loseHeaderOverATornFrame(s *simulatedStore) {
	s.saveChange(ChangeWrite, 0, 1)
	s.disk.damageBlock(logFileName, 1, zeroBytes)
	s = s.reopen(s.disk.KillProcess())
	restore := s.savePages(logFileName)
	s.saveChange(ChangeWrite, 1, 1)
	require.NoError(s.t, s.writeCheckpoint(nil))
	restore()
	_, err := openSimulatedEngine(s.disk.KillProcess(), 0)
	require.ErrorIs(s.t, err, ErrLogCorrupt)
}

func TestSummaryOfDiscardedFramesIsIgnored(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveUntil(slotsPerSegment)
	require.NoError(t, s.summarizeLog())
	s.disk.damageBlock(logFileName, 0, zeroBytes)
	disk := s.disk.KillProcess()
	discarded, err := Open(Options{Size: simulatedSize, SimulatedDisk: disk, DiscardsCorruptLog: true})
	require.NoError(t, err)
	require.NoError(t, discarded.Close())

	s = s.reopen(disk)
	for s.log.head < slotsPerSegment {
		s.saveChange(ChangeWrite, BlocksPerRegion, 63)
	}
	require.NoError(t, s.writeCheckpoint(nil))
	s.reopen(s.disk.KillProcess()).verifyPrefix(s.savedCount.Load())
}

func TestOutageThatEndsBeforeTheProbeLosesNoBlock(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"sweep", "destaging"} {
		t.Run(step, func(t *testing.T) {
			s := newSimulatedStore(t)
			s.saveChange(ChangeWrite, 0, 3)
			s.destageAll()
			s.saveChange(ChangeWrite, 0, 1)
			s.fillLog()
			if step == "destaging" {
				s.sweepDurable()
			}
			var hasEnded atomic.Bool
			s.disk.SetAccessHook(func(access SimulatedAccess) error {
				if access.Kind != AccessRead || hasEnded.Load() {
					return nil
				}
				if hasEnded.Store(slices.Contains(checkpointFileNames[:], access.FileName)); hasEnded.Load() {
					return nil
				}
				return syscall.EIO
			})
			s.sweeper.readFailure.start, s.destager.readFailure.start = time.Unix(1, 0), time.Unix(1, 0)
			s.destageAll()
			s.verifyPrefix(s.savedCount.Load())
		})
	}
}

// interruptSweep returns the disk as a power loss leaves it at each change that a sweep makes, and as a kill does before the next checkpoint.
func (s *simulatedStore) interruptSweep(random *rand.Rand) (crashes []*SimulatedDisk) {
	var mutex sync.Mutex
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		mutex.Lock()
		defer mutex.Unlock()
		if access.Kind != AccessRead && !slices.Contains(checkpointFileNames[:], access.FileName) {
			crashes = append(crashes, s.disk.CutPower(random))
		}
		return nil
	})
	s.sweepDurable()
	s.disk.SetAccessHook(nil)
	return append(crashes, s.disk.KillProcess())
}

func TestBothDirectoriesAreRebuiltAfterInterruptedSweeps(t *testing.T) {
	t.Parallel()
	random, s := rand.New(rand.NewPCG(3, 0)), newSimulatedStore(t)
	s.mayHaveRebuiltEntries, s.capacity = true, regionsPerGroup*regionSize
	s = s.reopen(s.disk.KillProcess())
	s.saveAll()
	s.destageAll()
	for round := range 6 {
		if round%3 == 0 { // A sweep that no checkpoint has recorded precedes the next.
			s.saveChange(ChangeWrite, BlocksPerRegion, 5)
			s.sweepDurable()
		}
		s.saveChange(ChangeWrite, BlocksPerRegion+BlockNumber(round), 2)
		s.saveChange(ChangeDeallocate, 2*BlocksPerRegion+BlockNumber(round), 1)
		otherSector := Change{Kind: ChangeInvalidate, BlockCount: 1, Block: BlockNumber(regionRecordsPerSector+round/2) * BlocksPerRegion}
		require.NoError(t, s.Append(Record{Changes: []Change{otherSector}}))
		syncStore(t, s)
		crashes := s.interruptSweep(random)
		for _, crashed := range crashes {
			t.Run("", func(t *testing.T) {
				disk := crashed.KillProcess()
				for _, name := range directoryFileNames {
					disk.damageBlock(name, 0, func(page []byte) { clear(sliceSector(page, 0)) })
				}
				recovered := (&simulatedStore{t: t, history: s.history, capacity: s.capacity, mayHaveRebuiltEntries: true}).reopen(disk)
				recovered.verifyPrefix(int64(len(s.history)))
				recovered.reopen(disk.applyCrash(dropBlock)).verifyPrefix(int64(len(s.history)))
			})
		}
		s = s.reopen(crashes[len(crashes)-1-random.IntN(len(crashes)/2)])
	}
}

func TestWriteWaitsForAFullLogOnceTheSweepHasSpaceAgain(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveAll()
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessAllocate && access.FileName == homeFileName {
			return ErrNoSpace
		}
		return nil
	})
	s.destageDurable()
	for s.tryAppend(ChangeWrite, 0, BlocksPerRegion) == nil {
		syncStore(t, s)
	}
	s.disk.SetAccessHook(nil)
	s.sweepDurable()

	<-s.destageRequests
	result := make(chan error)
	go func() { result <- s.tryAppend(ChangeWrite, 0, BlocksPerRegion) }()
	select {
	case err := <-result:
		t.Fatalf("a write to the full log returned %v", err)
	case <-s.destageRequests:
	}
	s.destageDurable()
	require.NoError(t, <-result)
}
