package ring

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// failReads makes every read of the files fail.
func (s *simulatedStore) failReads(names ...string) {
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessRead && slices.Contains(names, access.FileName) {
			return syscall.EIO
		}
		return nil
	})
}

// applyRandomSteps leaves changes in every stage: unswept, swept, and destaged or skipped.
func (s *simulatedStore) applyRandomSteps(random *rand.Rand, count int) {
	for range count {
		first := BlockNumber(random.IntN(simulatedBlockCount))
		blockCount := min(1+random.IntN(4<<random.IntN(7)), first.countToRegionEnd())
		switch random.IntN(12) {
		case 0:
			s.sweepDurable()
		case 1:
			_, err := s.freeTail(minSegmentCount)
			require.NoError(s.t, err)
		case 2, 3:
			s.saveChange(ChangeDeallocate, first, blockCount)
		default:
			s.saveChange(ChangeWrite, first, blockCount)
		}
	}
}

// damageFile applies one kind of damage to random sectors of the first pageCount pages of a file. old is an earlier state of the disk.
func damageFile(random *rand.Rand, disk, old *SimulatedDisk, name string, pageCount int64) {
	kind, isWhole := random.IntN(5), random.IntN(2) == 0
	for index := range pageCount {
		outdated, misdirected := old.copyBlock(name, index), disk.copyBlock(name, (index+1)%pageCount)
		disk.damageBlock(name, index, func(page []byte) {
			for sectorIndex := range sectorsPerPage {
				switch sector := sliceSector(page, sectorIndex); {
				case !isWhole && random.IntN(2) == 0:
				case kind == 0:
					clear(sector)
				case kind == 1:
					sector[random.IntN(len(sector))] ^= 1 << random.IntN(8)
				case kind == 2:
					copy(sector, sliceSector(misdirected, (sectorIndex+random.IntN(2))%sectorsPerPage))
				default:
					copy(sector, sliceSector(outdated, sectorIndex))
				}
			}
		})
	}
}

// newAgedStore returns a store after a restart, and an earlier state of its disk.
func newAgedStore(t *testing.T, random *rand.Rand) (s *simulatedStore, old *SimulatedDisk) {
	s = newSimulatedStore(t)
	s.saveAll()
	s.applyRandomSteps(random, 20)
	s.sweepDurable()
	old = s.disk.KillProcess()
	s.applyRandomSteps(random, 40)
	require.NoError(t, s.writeCheckpoint(nil))
	s.mayHaveRebuiltEntries = true
	return s, old
}

var metadataFiles = []struct {
	name      string
	pageCount int64
}{{tableFileNames[0], 3}, {tableFileNames[1], 3}, {directoryFileNames[0], 1}, {directoryFileNames[1], 1}}

func TestDamageToAnyTwoTablesLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, old := newAgedStore(t, random)
		for index, first := range metadataFiles {
			for _, second := range metadataFiles[index+1:] {
				t.Run(fmt.Sprint(seed, "/", first.name, "/", second.name), func(t *testing.T) {
					disk := s.disk.CutPower(random)
					damageFile(random, disk, old, first.name, first.pageCount)
					damageFile(random, disk, old, second.name, second.pageCount)
					damaged := (&simulatedStore{t: t, history: s.history, mayHaveRebuiltEntries: true}).reopen(disk)
					if seed%2 == 0 { // The sweep finds the damage before any read.
						damaged.applyRandomSteps(random, 5)
						damaged.destageAll()
					}
					damaged.verifyPrefix(int64(len(s.history)))
				})
			}
		}
	}
}

// listCorruptBlocks returns the blocks that give an error. AllocationStatus must not call one a hole, or a scrub would skip it.
func (s *simulatedStore) listCorruptBlocks() (corrupt []BlockNumber) {
	versions := make([]Change, simulatedBlockCount)
	require.NoError(s.t, s.ReadVersions(make([]byte, s.Size()), 0, versions))
	for _, actual := range versions {
		if actual.Kind == ChangeInvalidate {
			corrupt = append(corrupt, actual.Block)
			if allocation, err := s.AllocationStatus(base.NewRange(actual.Block.Offset(), blockSize)); err != nil || !allocation.IsAllocated {
				s.t.Fatalf("corrupt block %d has allocation %+v and error %v", actual.Block, allocation, err)
			}
		}
	}
	return corrupt
}

func TestLostWritesToEveryTableAndTheDataNeverGiveOldData(t *testing.T) {
	t.Parallel()
	corruptCount := 0
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			s, old := newAgedStore(t, random)
			disk := s.disk.KillProcess()
			for _, file := range metadataFiles[:2+random.IntN(3)] {
				damageFile(random, disk, old, file.name, file.pageCount)
			}
			for index := range int64(simulatedBlockCount) {
				outdated := old.copyBlock(homeFileName, index)
				disk.damageBlock(homeFileName, index, func(block []byte) { copy(block, outdated) })
			}
			for s = s.reopen(disk); len(s.history) < 70; s.applyRandomSteps(random, 5) {
				corrupt := s.listCorruptBlocks()
				corruptCount += len(corrupt)
				s.verifyPrefix(0, corrupt...)
			}
			s.saveAll()
			s.destageAll()
			if s.verifyPrefix(0); len(s.ListDamagedRanges()) > 0 {
				t.Errorf("ranges %v are damaged after an overwrite", s.ListDamagedRanges())
			}
		})
	}
	if corruptCount == 0 {
		t.Error("no block was lost")
	}
}

func TestOneDamagedBlockUnderTwoDamagedTablesKeepsItsChecksum(t *testing.T) {
	t.Parallel()
	for _, block := range []BlockNumber{0, 100, BlocksPerRegion - 1} {
		s := newSimulatedStore(t)
		s.saveAll()
		s.destageAll()
		var expected, actual [1]Change
		require.NoError(t, s.ReadVersions(nil, block, expected[:]))
		disk := s.disk.KillProcess()
		for name, index := range map[string]int64{tableFileNames[0]: 0, tableFileNames[1]: 0, homeFileName: int64(block)} {
			disk.damageBlock(name, index, func(content []byte) { clear(content) })
		}
		s = s.reopen(disk)
		if corrupt := s.listCorruptBlocks(); !slices.Equal(corrupt, []BlockNumber{block}) {
			t.Errorf("%d blocks are corrupt, expected only block %d", len(corrupt), block)
		}
		if require.NoError(t, s.ReadVersions(nil, block, actual[:])); actual[0].Checksum != expected[0].Checksum {
			t.Errorf("block %d has checksum %#x, expected %#x", block, actual[0].Checksum, expected[0].Checksum)
		}
	}
}

func TestUnreadableEntriesAreListedOnlyIfTheirRegionHasChanged(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 4)
	s.destageAll()
	s.saveChange(ChangeWrite, 0, 1)
	s.saveChange(ChangeWrite, 3, 1)
	s.failReads(tableFileNames[0], tableFileNames[1], homeFileName)
	for since, expected := range map[Sequence][]BlockNumber{0: {0, 1, 2, 3}, 1: {0, 3}} {
		var listed []BlockNumber
		require.NoError(t, s.ListChanges(since, base.DeviceRange{End: 4 * blockSize}, func(change Change) error {
			listed = append(listed, change.Block)
			return nil
		}))
		if !slices.Equal(listed, expected) {
			t.Errorf("blocks %v are listed since record %d, expected %v", listed, since, expected)
		}
	}
}

func TestLostEntriesAreListedAfterARestart(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 2, 1)
	s.loseWritesToFiles(tableFileNames[0], tableFileNames[1], homeFileName)
	s.disk.damageBlock(homeFileName, 2, func(block []byte) { clear(block) }) // The parity corrects only one block.
	s.saveChange(ChangeWrite, 1, 1)
	s.destageAll()
	s = s.reopen(s.disk.applyCrash(dropBlock))
	if actual := s.ListDamagedRanges(); !slices.Equal(actual, []base.DeviceRange{{End: regionSize}}) {
		t.Errorf("damaged ranges are %v, expected the first region", actual)
	}
	s.verifyPrefix(4, 0, 2)
	for since, expected := range map[Sequence]bool{3: true, 4: false} {
		isListed := false
		require.NoError(t, s.ListChanges(since, base.DeviceRange{End: blockSize}, func(Change) error { isListed = true; return nil }))
		if isListed != expected {
			t.Errorf("the lost entry is listed since record %d: %t, expected %t", since, isListed, expected)
		}
	}
}

func TestVerifierRestoresTheSecondCopyOfTheTable(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveAll()
	s.destageAll()
	s.disk.damageBlock(tableFileNames[1], 2, zeroBytes)
	s.verifyNextPages(new(tableVerifier))
	if !bytes.Equal(s.disk.copyBlock(tableFileNames[0], 2), s.disk.copyBlock(tableFileNames[1], 2)) {
		t.Error("the copies differ")
	}
}

func TestTransientReadErrorsLoseNoBlock(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{tableFileNames[:1], tableFileNames[:], {tableFileNames[0], tableFileNames[1], homeFileName}, {logFileName}} {
		s := newSimulatedStore(t)
		s.saveAll()
		s.destageAll()
		s.saveChange(ChangeWrite, 0, 1)
		s.failReads(names...)
		s.destageDurable()
		s.sweeper.readFailure.start, s.destager.readFailure.start = time.Unix(1, 0), time.Unix(1, 0)
		s.destageDurable()
		var versions [1]Change
		if err := s.ReadVersions(nil, 1, versions[:]); err == nil && versions[0].Kind != ChangeWrite {
			t.Errorf("while %v are unreadable, block 1 has version %+v", names, versions[0])
		}
		s.disk.SetAccessHook(nil)
		s.destageAll()
		s.mayHaveRebuiltEntries = true
		s.verifyPrefix(4)
	}
}

// fillLog overwrites blocks of the last region until less than a segment of the log is free.
func (s *simulatedStore) fillLog() {
	for s.log.limit-s.log.head >= slotsPerSegment {
		s.saveChange(ChangeWrite, simulatedBlockCount-BlocksPerRegion, BlocksPerRegion)
	}
}

func TestFullLogGivesUpOnlyAPermanentlyUnreadableSlot(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 3)
	s.fillLog()
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessRead && access.FileName == logFileName && access.Offset <= 2*blockSize && 2*blockSize < access.Offset+access.Length {
			return syscall.EIO
		}
		return nil
	})
	if s.destageDurable(); s.log.tail > 0 {
		t.Fatal("the slot was freed at its first read error")
	}
	s.destager.readFailure.start = time.Now().Add(-permanentErrorDuration)
	s.destageAll()
	s.verifyPrefix(s.savedCount.Load(), 1)
}

func TestFullLogOnAnUnreadableDiskFailsTheStoreAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 3)
	s.fillLog()
	s.sweepDurable()
	s.failReads(append(checkpointFileNames[:], logFileName)...)
	s.destager.readFailure.start = time.Now().Add(-permanentErrorDuration)
	_, err := s.freeTail(minSegmentCount)
	require.ErrorIs(t, err, ErrFailed)
	s.reopen(s.disk.KillProcess()).verifyPrefix(s.savedCount.Load())
}

func TestLaterFormatIsRefused(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*simulatedStore){
		"version": func(s *simulatedStore) { s.changeCheckpointByte(8, formatVersion+1) },
		"feature": func(s *simulatedStore) { s.changeCheckpointByte(12, knownFeatures+1) },
		"kind": func(s *simulatedStore) {
			s.appendChange(ChangeWrite, 0, 1)
			s.mutex.Lock()
			s.log.segments.getEntry(1).target += uint64(ChangeInvalidate)
			s.mutex.Unlock()
			syncStore(t, s)
		},
	} {
		s := newSimulatedStore(t)
		change(s)
		if _, err := Open(Options{Size: s.Size(), SimulatedDisk: s.disk.KillProcess(), DiscardsCorruptLog: true}); !errors.Is(err, errUnknownFormat) {
			t.Errorf("with an unknown %s, Open returned %v", name, err)
		}
	}
}

// changeCheckpointByte changes one copy, and keeps it intact.
func (s *simulatedStore) changeCheckpointByte(offset int, value byte) {
	s.disk.damageBlock(checkpointFileNames[0], 0, func(block []byte) {
		block[offset] = value
		putLeadingChecksum(block[:byteOrder.Uint32(block[4:])])
	})
}

func TestDiscardedLogKeepsTheOtherBlocks(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(s *simulatedStore, lastFrame position, restoreCheckpoints func()){
		"frame": func(s *simulatedStore, lastFrame position, _ func()) {
			s.disk.damageBlock(logFileName, s.log.segments.getOffset(lastFrame)/blockSize, zeroBytes)
		},
		"truncated log": func(s *simulatedStore, lastFrame position, _ func()) {
			require.NoError(t, s.logFile.truncate(s.log.segments.getOffset(lastFrame)))
		},
		"checkpoints":          func(s *simulatedStore, _ position, _ func()) { s.damagePages(checkpointFileNames[:], zeroBytes) },
		"outdated checkpoints": func(_ *simulatedStore, _ position, restoreCheckpoints func()) { restoreCheckpoints() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulatedStore(t)
			s.saveChange(ChangeWrite, 0, 1)
			s.destageAll()
			restoreCheckpoints := s.savePages(checkpointFileNames[:]...)
			for s.log.head < (minSegmentCount+1)*slotsPerSegment {
				s.saveAll()
				s.destageAll()
			}
			s.RaiseFlushCounter(7)
			require.NoError(t, s.SetAnnotation([]byte{1}))
			lastFrame := s.log.head
			s.saveChange(ChangeWrite, 0, 1)
			require.NoError(t, s.writeCheckpoint(nil))
			damage(s, lastFrame, restoreCheckpoints)

			options := Options{Size: s.Size(), SimulatedDisk: s.disk.KillProcess()}
			_, err := Open(options)
			require.ErrorIs(t, err, ErrLogCorrupt)
			options.DiscardsCorruptLog = true
			discarded, err := Open(options)
			require.NoError(t, err)
			crashed := options.SimulatedDisk.applyCrash(dropBlock)
			require.NoError(t, discarded.Close())

			s = s.reopen(crashed)
			if head := s.GetHead(); head.FlushCounter != 0 || len(s.GetAnnotation()) > 0 {
				t.Errorf("the store has head %+v and annotation %v", head, s.GetAnnotation())
			}
			s.saveChange(ChangeWrite, 0, 1)
			s.verifyPrefix(0)
			s.destageAll()
			s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(s.savedCount.Load())
		})
	}
}

func TestEveryAccessIsTimed(t *testing.T) {
	t.Parallel()
	disk, accessCount := NewSimulatedDisk(), new(atomic.Int64)
	disk.SetAccessHook(func(access SimulatedAccess) error {
		if accessCount.Load() == 0 {
			t.Errorf("access %+v is not timed", access)
		}
		return nil
	})
	store, err := Open(Options{Size: regionSize, IsNew: true, SimulatedDisk: disk, BeginAccess: func() func() {
		accessCount.Add(1)
		return func() { accessCount.Add(-1) }
	}})
	require.NoError(t, err)
	buffer := make([]byte, regionSize)
	require.NoError(t, errors.Join(store.Write(buffer, 0), store.Deallocate(base.DeviceRange{End: blockSize})))
	drainLog(t, store.(*engine))
	require.NoError(t, errors.Join(store.Read(buffer, 0), store.Close()))
}
