package ring

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// damageAnyFile deletes a file, or zeroes or reverts some or all of its sectors. old is an earlier state of the disk.
func damageAnyFile(random *rand.Rand, disk, old *SimulatedDisk, name string) {
	kind, fraction := random.IntN(5), [...]float64{0.01, 0.3, 1}[random.IntN(3)]
	if kind == 0 && name != logFileName && name != homeFileName {
		delete(disk.files, name)
		return
	}
	for _, index := range slices.Sorted(maps.Keys(disk.files[name].cached)) {
		if index > 0 && random.Float64() >= fraction {
			continue
		}
		replacement, sectorCount := zeroBlock[:], max(1, random.IntN(2)*sectorsPerPage)
		if kind > 1 {
			replacement = old.copyBlock(name, index)
		}
		start := random.IntN(sectorsPerPage+1-sectorCount) * base.SectorSize
		disk.damageBlock(name, index, func(block []byte) { copy(block[start:][:sectorCount*base.SectorSize], replacement[start:]) })
	}
}

// crashAtRandomAccess applies random steps, and returns the disk after a crash during them, with the count of the records saved by then.
func (s *simulatedStore) crashAtRandomAccess(random *rand.Rand) (crashed *SimulatedDisk, savedCount int64) {
	var mutex sync.Mutex
	crashRandom, syncCount := rand.New(rand.NewPCG(random.Uint64(), 0)), 0
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		mutex.Lock()
		defer mutex.Unlock()
		if access.Kind != AccessSync || access.FileName == logFileName && crashed != nil {
			return nil
		}
		if syncCount++; crashRandom.IntN(syncCount) == 0 {
			if savedCount, crashed = s.savedCount.Load(), s.disk.KillProcess(); crashRandom.IntN(2) == 0 {
				crashed = crashed.CutPower(crashRandom)
			}
		}
		return nil
	})
	for range 10 {
		s.applyRandomSteps(random, 4)
		s.reclaimIfShort()
	}
	s.disk.SetAccessHook(nil)
	return crashed, savedCount
}

func TestCrashAndDamageToAnyTwoFilesNeverGiveWrongData(t *testing.T) {
	t.Parallel()
	names := slices.Concat(tableFileNames[:], directoryFileNames[:], checkpointFileNames[:], []string{reserveFileName, logFileName, homeFileName})
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newStore := newSimulatedStore
			if seed >= 4 {
				newStore = newShortLayoutStore
			}
			random, s := rand.New(rand.NewPCG(seed, 4)), newStore(t)
			s.mayHaveRebuiltEntries, s.capacity = true, seed%2*uint64(s.home.layout.getGroupSize())*regionSize
			s.saveAll()
			old := s.disk.KillProcess()
			for range 8 {
				s = s.reopen(s.disk.KillProcess())
				start, startCount := s.disk.KillProcess(), int64(len(s.history))
				s.savedCount.Store(startCount)
				crashed, savedCount := s.crashAtRandomAccess(random)
				for range 6 {
					damaged := []string{names[random.IntN(len(names))], names[random.IntN(len(names))]}
					t.Run(fmt.Sprint(damaged), func(t *testing.T) {
						disk := crashed.KillProcess()
						for _, name := range slices.Compact(damaged) {
							damageAnyFile(random, disk, []*SimulatedDisk{old, start}[random.IntN(2)], name)
						}
						recovered, minCount := &simulatedStore{t: t, history: s.history, capacity: s.capacity, mayHaveRebuiltEntries: true}, savedCount
						if slices.Contains(damaged, logFileName) || isOnlyUndamagedCheckpointTorn(crashed, damaged) {
							if _, err := openSimulatedEngine(disk.KillProcess(), s.capacity); errors.Is(err, ErrLogCorrupt) {
								discardAndOverwrite(t, disk, s.Size())
								return
							}
						}
						if slices.Contains(damaged, logFileName) { // Only the flush counter shows a loss of the frames after the checkpoint.
							minCount = startCount
						}
						recovered = recovered.reopen(disk)
						for range 2 {
							var corrupt []BlockNumber
							if slices.Contains(damaged, logFileName) || slices.Contains(damaged, homeFileName) {
								corrupt = recovered.listCorruptBlocks()
							}
							recovered.verifyPrefix(minCount, corrupt...)
							recovered.destageAll()
						}
					})
				}
				s, old = s.reopen(crashed), start
			}
		})
	}
}

// isOnlyUndamagedCheckpointTorn reports whether damaged names two copies of the checkpoint, and the power loss has torn the third.
func isOnlyUndamagedCheckpointTorn(crashed *SimulatedDisk, damaged []string) bool {
	others := slices.DeleteFunc(slices.Clone(checkpointFileNames[:]), func(name string) bool { return slices.Contains(damaged, name) })
	decoded, _ := decodeCheckpoint(crashed.copyBlock(others[0], 0))
	return len(others) == 1 && decoded.Generation == 0
}

// discardAndOverwrite requires that a store whose corrupt log is discarded keeps what a resynchronization then writes.
func discardAndOverwrite(t *testing.T, disk *SimulatedDisk, size uint64) {
	e, err := startEngine(Options{Size: size, DiscardsCorruptLog: true, Logger: slog.New(slog.DiscardHandler)}, disk)
	require.NoError(t, err)
	history := slices.Repeat([]Change{{}}, int(e.GetHead().Sequence))
	require.NoError(t, e.Close())
	s := (&simulatedStore{t: t, history: history, capacity: size}).reopen(disk)
	s.saveAll()
	s.reopen(disk.applyCrash(dropBlock)).verifyPrefix(s.savedCount.Load())
	s.destageAll()
	s.reopen(disk.applyCrash(dropBlock)).verifyPrefix(s.savedCount.Load())
}
