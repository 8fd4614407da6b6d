package ring

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/require"
)

func zeroBytes(block []byte) { clear(block) }

func flipFirstByte(block []byte) { block[0] ^= 0xff }

// cutPowerInOpen returns the disk after a power loss that has destroyed the first copies of the checkpoint that Open wrote.
func cutPowerInOpen(t *testing.T, disk *SimulatedDisk) *SimulatedDisk {
	disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessSync && slices.Contains(checkpointFileNames[:], access.FileName) && disk.KillProcess().files[access.FileName].durable[0] != nil {
			return syscall.EIO
		}
		return nil
	})
	_, err := openSimulatedEngine(disk, 0)
	require.ErrorIs(t, err, ErrFailed)
	return disk.applyCrash(destroyBlock)
}

func saveAndCutPower(s *simulatedStore) {
	s.saveChange(ChangeWrite, 0, 1)
	s = s.reopen(s.disk.applyCrash(dropBlock))
	s.destageAll()
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(1)
}

// saveAll writes every block, which is more than the slack of the reserve.
func (s *simulatedStore) saveAll() {
	for first := BlockNumber(0); first < simulatedBlockCount; first += BlocksPerRegion {
		s.saveChange(ChangeWrite, first, BlocksPerRegion)
	}
}

func (s *simulatedStore) sweepDurable() {
	s.t.Helper()
	cursors, _ := s.getLogSnapshot()
	_, err := s.sweepTable(cursors.durable)
	require.NoError(s.t, err)
}

// damagePages applies damage to the first page of each of the files.
func (s *simulatedStore) damagePages(names []string, damage func(page []byte)) {
	for _, name := range names {
		s.disk.damageBlock(name, 0, damage)
	}
	s.mayHaveRebuiltEntries = true
}

// savePages returns a function that restores the first page of each of the files, as a lost write would leave it.
func (s *simulatedStore) savePages(names ...string) (restore func()) {
	pages := map[string][]byte{}
	for _, name := range names {
		pages[name] = s.disk.copyBlock(name, 0)
	}
	return func() {
		for name, saved := range pages {
			s.disk.damageBlock(name, 0, func(page []byte) { copy(page, saved) })
		}
		s.mayHaveRebuiltEntries = true
	}
}

var (
	tableFileNames = shardNumber(0).getTableFileNames()
	homeFileName   = shardNumber(0).getHomeFileName()
)

// loseWritesToFiles overwrites block 0, and then reverts the first page of the files.
func (s *simulatedStore) loseWritesToFiles(names ...string) {
	s.saveChange(ChangeWrite, 0, 1)
	s.destageAll()
	restore := s.savePages(names...)
	s.saveChange(ChangeWrite, 0, 1)
	s.destageAll()
	restore()
}

func (s *simulatedStore) requireCorrupt(block BlockNumber) {
	s.t.Helper()
	if _, isCorrupt := errors.AsType[*ChecksumError](s.Read(make([]byte, blockSize), block.Offset())); !isCorrupt {
		s.t.Errorf("block %d does not give a ChecksumError", block)
	}
}

func destageBesideAnUnflushedOverwrite(s *simulatedStore) {
	s.saveChange(ChangeWrite, 0, 1)
	s.appendChange(ChangeWrite, 0, 1)
	s.destageDurable()
	s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(1)
}

// saveUntil writes frames of 64 slots to blocks from 1, so each pass of the log has its headers in the same slots.
func (s *simulatedStore) saveUntil(end position) {
	for s.log.head < end {
		s.saveChange(ChangeWrite, 1, 63-int(s.log.head%64))
	}
}

// ruleScenarios has, for each rule, a sequence of faults that only that rule survives.
var ruleScenarios = map[mutation.Protection]func(s *simulatedStore){
	ruleAcknowledgeDurable: saveAndCutPower,
	ruleCompleteInOrder:    func(s *simulatedStore) { overtakeACommit(s, nil) },
	ruleSyncHomeFirst:      saveAndCutPower,
	ruleDestageOnlyDurable: destageBesideAnUnflushedOverwrite,
	ruleSkipOnlyForDurable: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1)
		s.sweepDurable() // A sweep would flush the overwrite.
		s.appendChange(ChangeWrite, 0, 1)
		s.destageDurable()
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(1)
	},
	ruleCheckIncarnation:   replaceALostFrame,
	ruleSyncRelocations:    relocateAndCutPower,
	ruleRelocateOnlyIntact: relocateACorruptBlockBesideASavedRecord,
	ruleRelocateOnlyLast:   overwriteDuringARelocation,

	ruleInheritTabledChecksum:   skipOverwritesAndDestroyTables,
	ruleRepeatInterruptedSweep:  interruptSweepAndDestroyDirectories,
	ruleUniqueSweepPosition:     loseDirectoryWriteOfSecondSweep,
	ruleVerifySegmentDigest:     loseHeaderOverATornFrame,
	ruleCheckpointAfterRecovery: replaceALostFrame,
	ruleSyncTableFirst: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1) // A rebuilt entry would get the number of the next change.
		s.saveChange(ChangeWrite, 1, 1)
		s = s.reopen(s.disk.applyCrash(dropBlock))
		s.destageAll()
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(2)
	},
	ruleSyncDirectoryFirst: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1)
		s.destageAll()
		s.damagePages(tableFileNames[:], zeroBytes)
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(1)
	},
	ruleReserveBeforeWrite: func(s *simulatedStore) {
		s.saveAll()
		s.disk.SetAvailableBytes(0)
		s.destageAll()
	},
	ruleSyncAllocation: func(s *simulatedStore) {
		s.saveAll()
		s.sweepDurable()
		require.NoError(s.t, errors.Join(s.maintainReserve(), s.maintainReserve(), s.reserve.file.sync(), s.writeCheckpoint(nil)))
		s = s.reopen(s.disk.applyCrash(dropBlock))
		s.disk.SetAvailableBytes(0)
		s.destageAll()
	},
	ruleKeepTabledChecksum: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 4)
		s.sweepDurable()
		s.saveChange(ChangeWrite, 0, 2) // The parity would correct one block.
		s.saveChange(ChangeDeallocate, 2, 1)
		_, err := s.freeTail(minSegmentCount)
		require.NoError(s.t, err)
		s.damagePages(tableFileNames[:], zeroBytes)
		s.reopen(s.disk.KillProcess()).verifyPrefix(3)
	},
	ruleKeepUnreadable: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1)
		s.failReads(logFileName)
		s.destageDurable()
		s.disk.SetAccessHook(nil)
		s.destageAll()
		s.verifyPrefix(1)
	},
	ruleCheckPosition: func(s *simulatedStore) {
		s.saveUntil(4 * slotsPerSegment)
		s.destageDurable()
		s.saveUntil(minSegmentCount * slotsPerSegment)
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(s.savedCount.Load())
	},
	ruleVerifyTailPayload: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1)
		s.disk.damageBlock(logFileName, 1, zeroBytes)
		s.reopen(s.disk.KillProcess()).verifyPrefix(0)
	},
	ruleWaitForOldWrites: func(s *simulatedStore) {
		directory := s.t.TempDir()
		first, err := lockDirectory(directory, time.Minute)
		require.NoError(s.t, err)
		if _, err = lockDirectory(directory, 0); err == nil {
			s.t.Error("two processes have the directory")
		}
		require.NoError(s.t, first.Close())
	},
	ruleSyncBeforeRecovery: func(s *simulatedStore) {
		var killed *SimulatedDisk
		s.saveChange(ChangeWrite, 0, 1)
		s.disk.callBeforeSync(func(string) { killed = s.disk.KillProcess() })
		s.saveChange(ChangeWrite, 0, 1)
		s.reopen(killed).verifyPrefix(2)
		s.reopen(killed.applyCrash(dropBlock)).verifyPrefix(2)
	},
	ruleScanPastBadFrame: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1)
		s.saveChange(ChangeWrite, 1, 1)
		s.disk.damageBlock(logFileName, 1, flipFirstByte)
		s.disk.damageBlock(logFileName, 0, flipFirstByte)
		s.reopen(s.disk.KillProcess()).verifyPrefix(2, 0)
		s.disk.damageBlock(logFileName, 0, zeroBytes)
		if _, err := openSimulatedEngine(s.disk.KillProcess(), 0); err == nil {
			s.t.Error("a store opened without the header of a durable frame")
		}
	},
	ruleCheckpointBeforeReuse: func(s *simulatedStore) {
		s.saveUntil(2 * slotsPerSegment)
		s.disk.callBeforeSync(func(string) {
			if cursors, _ := s.getLogSnapshot(); cursors.limit > s.checkpoints.last.Tail+minSegmentCount*slotsPerSegment {
				s.t.Errorf("frames may reach position %d while the durable tail is %d", cursors.limit, s.checkpoints.last.Tail)
			}
		})
		s.destageDurable()
	},
	ruleWriteEveryCheckpoint: func(s *simulatedStore) {
		s.saveUntil(4 * slotsPerSegment)
		s.sweepDurable()
		_, err := s.freeTail(minSegmentCount)
		require.NoError(s.t, err)
		s.saveUntil(minSegmentCount*slotsPerSegment + 128)
		for _, name := range checkpointFileNames {
			crashed := s.disk.applyCrash(dropBlock)
			crashed.damageBlock(name, 0, flipFirstByte)
			s.reopen(crashed).verifyPrefix(s.savedCount.Load())
		}
	},
	ruleWriteOlderCopyFirst: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1)
		killed := s.disk.KillProcess()
		for _, name := range checkpointFileNames[1:] {
			killed.damageBlock(name, 0, zeroBytes)
		}
		s.reopen(cutPowerInOpen(s.t, killed)).verifyPrefix(1)
	},
	ruleChecksumPerSector: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 2)
		s.destageAll()
		s.disk.damageBlock(tableFileNames[0], 0, func(page []byte) { tablePage(page).setVersions(0, 1, unwrittenVersion) })
		s.verifyPrefix(1)
	},
	ruleCheckSectorAddress: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 2)
		s.saveChange(ChangeDeallocate, BlocksPerRegion, 1)
		s.destageAll()
		misdirected := s.disk.copyBlock(tableFileNames[0], 1)
		s.disk.damageBlock(tableFileNames[0], 0, func(page []byte) { copy(page, misdirected) })
		s.verifyPrefix(2)
	},
	ruleCheckSectorPosition: func(s *simulatedStore) {
		s.loseWritesToFiles(tableFileNames[0], tableFileNames[1], homeFileName)
		s.requireCorrupt(0)
	},
	ruleVerifyRebuiltPage: func(s *simulatedStore) {
		s.loseWritesToFiles(homeFileName)
		s.damagePages(tableFileNames[:], zeroBytes)
		s.requireCorrupt(0)
	},
	ruleVerifyRebuiltRecords: func(s *simulatedStore) {
		s.loseWritesToFiles(tableFileNames[0], tableFileNames[1], homeFileName, directoryFileNames[0], directoryFileNames[1])
		s.reopen(s.disk.KillProcess()).requireCorrupt(0)
	},
	ruleKeepOriginalChecksum: func(s *simulatedStore) {
		require.NoError(s.t, s.Append(Record{Changes: []Change{{Kind: ChangeWrite, BlockCount: 1, Data: zeroBlock[:], Checksum: 1}}}))
		drainLog(s.t, s.engine)
		s.verifyPrefix(0, 0)
	},
	ruleTableDefinesHoles: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 2)
		s.destageDurable()
		s.saveChange(ChangeDeallocate, 0, 1)
		s.disk.SetAccessHook(func(access SimulatedAccess) error {
			if access.Kind == AccessAllocate { // A punch can fail on a full file system.
				return ErrNoSpace
			}
			return nil
		})
		s.destageAll()
		s.verifyPrefix(2)
	},
	rulePunchOnlyIfLast: func(s *simulatedStore) {
		s.saveChange(ChangeWrite, 0, 1)
		s.saveChange(ChangeDeallocate, 0, 1)
		s.saveChange(ChangeWrite, 0, 1)
		s.destageAll()
		s.verifyPrefix(3)
	},
}

// replaceALostFrame loses the first of two unsynced frames, and writes one of the same length in its slots.
func replaceALostFrame(s *simulatedStore) {
	s.appendChange(ChangeWrite, 0, maxFrameEntries+1)
	syncStore(s.t, s)
	s.disk.damageBlock(logFileName, 0, zeroBytes)
	s = s.reopen(s.disk.KillProcess())
	s.saveChange(ChangeWrite, 200, maxFrameEntries)
	s.reopen(s.disk.KillProcess()).verifyPrefix(1)
}

func TestTornRecordIsLostWhole(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, maxFrameEntries+1)
	s.disk.damageBlock(logFileName, maxFrameEntries+1, zeroBytes)
	s.reopen(s.disk.KillProcess()).verifyPrefix(0)
}

func TestHeaderSlotWithCopiesOfTwoIncarnationsIsTorn(t *testing.T) {
	t.Parallel()
	s := newSimulatedStore(t)
	s.saveChange(ChangeWrite, 0, 1)
	lostHeader := s.disk.copyBlock(logFileName, 0)
	s.disk.damageBlock(logFileName, 1, zeroBytes)
	s = s.reopen(s.disk.KillProcess())
	s.saveChange(ChangeWrite, 1, 1)
	s.disk.damageBlock(logFileName, 0, func(slot []byte) { copy(slot, lostHeader[:frameCopySize]) })
	s = s.reopen(s.disk.KillProcess())
	s.reopen(s.disk.KillProcess()).verifyPrefix(0)
}

func TestOrderingRules(t *testing.T) {
	t.Parallel()
	for rule, runScenario := range ruleScenarios {
		t.Run(string(rule), func(t *testing.T) { runScenario(newSimulatedStore(t)) })
	}
}

func TestEachScenarioFailsWithoutItsRule(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "mutation.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-tags=mutation", "-o", binary).CombinedOutput()
	if err != nil {
		t.Fatalf("build the mutation test: %v\n%s", err, output)
	}
	for rule := range ruleScenarios {
		name := "TestOrderingRules/" + string(rule)
		process := exec.CommandContext(t.Context(), binary, "-test.timeout=2m", "-test.run="+name)
		process.Env = append(os.Environ(), mutation.EnvironmentVariable+"="+string(rule))
		output, _ = process.CombinedOutput()
		if !bytes.Contains(output, []byte("--- FAIL: "+name)) {
			t.Errorf("the scenario does not fail without %s:\n%s", rule, output)
		}
	}
}
