package ring

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// saveLoneOverwrite leaves in the log only an overwrite of block 0, as record 2.
func (s *simulatedStore) saveLoneOverwrite() {
	s.saveChange(ChangeWrite, 0, 1)
	s.destageAll()
	s.saveChange(ChangeWrite, 0, 1)
}

// runBusyRound frees the tail as it does when writes need slots.
func (s *simulatedStore) runBusyRound() {
	s.t.Helper()
	s.sweepDurable()
	s.goal.mayRelocate = true
	_, err := s.freeTail(minSegmentCount)
	require.NoError(s.t, err)
}

func relocateAndCutPower(s *simulatedStore) {
	s.saveLoneOverwrite()
	s.runBusyRound()
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(2)
}

func relocateACorruptBlockBesideASavedRecord(s *simulatedStore) {
	s.saveLoneOverwrite()
	s.sweepDurable()
	p, _ := s.log.findChange(0)
	s.disk.damageBlock(logFileName, s.log.segments.getOffset(p)/blockSize, flipFirstByte)
	s.appendChange(ChangeWrite, 5, 1)
	var crashed *SimulatedDisk
	s.disk.callBeforeSync(func(fileName string) {
		if fileName == homeFileName {
			syncStore(s.t, s)
			crashed = s.disk.applyCrash(dropBlock)
		}
	})
	s.goal.mayRelocate = true
	_, err := s.freeTail(minSegmentCount)
	require.NoError(s.t, err)
	s.reopen(crashed).verifyPrefix(3, 0)
}

func overwriteDuringARelocation(s *simulatedStore) {
	s.saveLoneOverwrite()
	var once sync.Once
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessRead && access.FileName == logFileName {
			once.Do(func() { s.saveChange(ChangeWrite, 0, 1) })
		}
		return nil
	})
	s.runBusyRound()
	s.verifyPrefix(3)
}

func TestLoneOverwriteGoesHomeAfterItsLastRelocation(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveLoneOverwrite()
	for passCount := 1; passCount <= maxRelocationCount+1; passCount++ {
		s.runBusyRound()
		if _, isLogged := s.log.findChange(0); isLogged != (passCount <= maxRelocationCount) {
			t.Errorf("after %d passes, isLogged is %t", passCount, isLogged)
		}
		crashed := s.disk.applyCrash(dropBlock)
		s.reopen(crashed.KillProcess()).verifyPrefix(2)
		for _, name := range tableFileNames {
			crashed.damageBlock(name, 0, zeroBytes)
		}
		rebuilt := s.reopen(crashed)
		rebuilt.mayHaveRebuiltEntries = true
		rebuilt.verifyPrefix(2)
	}
}

func TestFullLogIsFreedWithoutRelocations(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveLoneOverwrite()
	s.saveUntil(s.log.limit - slotsPerSegment/2)
	s.runBusyRound()
	if _, isLogged := s.log.findChange(0); isLogged {
		t.Error("block 0 has taken one of the last slots")
	}
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(int64(len(s.history)))
}

func TestPowerLossBesideRelocationsLosesNoSavedRecord(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	s, recorder := newSimulatedStore(t), crashRecorder{random: rand.New(rand.NewPCG(2, 0))}
	s.saveAll()
	s.destageAll()
	recorder.recordCrashes(s, 2)
	relocatedCount := 0
	for range 8 {
		for range 100 {
			kind := [...]ChangeKind{ChangeWrite, ChangeWrite, ChangeWrite, ChangeDeallocate}[random.IntN(4)]
			if s.appendChange(kind, BlockNumber(random.IntN(BlocksPerRegion)), 1); random.IntN(50) == 0 {
				s.saveChange(ChangeWrite, 0, 1)
			}
		}
		s.runBusyRound()
		for _, change := range s.log.segments.listChanges(s.log.tail, s.log.head) {
			relocatedCount += int(min(change.relocationCount, 1))
		}
	}
	if recorder.verifyCrashes(s); relocatedCount == 0 {
		t.Error("no block was relocated")
	}
}
