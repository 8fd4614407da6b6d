package unit_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func skipWithInPlaceEngine(t *testing.T, process *unittest.Process) {
	if !isRingSelected() && store.IsMemoryBacked(process.Settings.DataDirectory) {
		t.Skip("the temporary directory is on tmpfs")
	}
}

// skipWithoutLogEngine is for the proofs that the log engine needs after damage to two tables. ring_damage_test.go has the ring's equivalents.
func skipWithoutLogEngine(t *testing.T) {
	if isRingSelected() || store.IsMemoryBacked(t.TempDir()) {
		t.Skip("the test damages the tables of the log engine")
	}
}

// listCheckpointFiles returns the files that start with a copy of the checkpoint.
func listCheckpointFiles() []string {
	if isRingSelected() {
		return []string{"checkpoint-0", "checkpoint-1", "checkpoint-2"}
	}
	return []string{"log"}
}

// zeroSector damages a file of the store.
func zeroSector(t *testing.T, process *unittest.Process, fileName string, offset int64) {
	skipWithInPlaceEngine(t, process)
	file, err := os.OpenFile(getStorePath(process, fileName), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, base.SectorSize), offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// zeroUncopiedSector damages a table as if before an upgrade, so that only the peer can repair it.
func zeroUncopiedSector(t *testing.T, process *unittest.Process, fileName string, offset int64) {
	copies, err := os.OpenFile(filepath.Join(process.Settings.DataDirectory, "store", "copies.v1"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = copies.Write(make([]byte, 1<<17))
	require.NoError(t, errors.Join(err, copies.Close()))
	zeroSector(t, process, fileName, offset)
}

func TestReplicaWithACorruptLogIsResynchronized(t *testing.T) {
	for damagedIndex := range 2 {
		u := unittest.StartUnit(t, 2)
		registerKey(t, u, 1).saveBlocks(0, 2000, 1)
		damaged := u.Processes[damagedIndex]
		damaged.Stop()
		for _, fileName := range listCheckpointFiles() {
			zeroSector(t, damaged, fileName, 0)
		}
		damaged.Start()
		if damagedIndex == 1 {
			waitUntilBlocked(t, u)
		}
		u.Converge()
		logIn(t, u, 1).saveBlocks(0, 1000, 2)
		u.Processes[1-damagedIndex].Stop()
		damaged.Stop()
		damaged.Start()
		u.Converge()
		reader := logIn(t, u, 1)
		reader.requireBlocks(0, 1000, 2)
		reader.requireBlocks(1000, 1000, 1)
	}
}

func TestDamagedTableOfAPromotedReplicaIsRepaired(t *testing.T) {
	skipWithoutLogEngine(t)
	for _, fileName := range []string{"index", "tags"} {
		u := unittest.StartUnit(t, 2)
		registerKey(t, u, 1).saveBlocks(0, 300, 1)
		failOver(u)
		logIn(t, u, 1).saveBlocks(299, 1, 2)
		zeroUncopiedSector(t, u.Processes[1], fileName, base.BlockSize)
		u.Processes[0].Start()
		failOver(u)
		reader := logIn(t, u, 1)
		reader.requireBlocks(0, 299, 1)
		reader.requireBlocks(299, 1, 2)
	}
}

func TestDamagedTableOfAReturningSecondaryIsRepaired(t *testing.T) {
	skipWithoutLogEngine(t)
	u := unittest.StartUnit(t, 2)
	registerKey(t, u, 1).saveBlocks(0, 300, 1)
	u.Processes[1].Stop()
	u.Converge()
	zeroUncopiedSector(t, u.Processes[1], "index", base.BlockSize)
	u.Processes[1].Start()
	failOver(u)
	logIn(t, u, 1).requireBlocks(0, 300, 1)
}

func TestSecondaryStopsAfterAFailedFlush(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host, secondary := registerKey(t, u, 1), u.Processes[1]
	require.NoError(t, secondary.Faults.SetFaults(t.Context(), control.Faults{HasFlushErrors: true}))
	host.startCommand(newFlush())
	require.ErrorIs(t, secondary.Wait(), syscall.EIO)
}

func TestDamagedTableOfARestartedPrimaryIsRepaired(t *testing.T) {
	skipWithoutLogEngine(t)
	for _, isOrderly := range []bool{false, true} {
		u := unittest.StartUnit(t, 2)
		registerKey(t, u, 1).saveBlocks(0, 300, 1)
		u.Processes[1].Stop()
		u.Converge()
		if isOrderly {
			logIn(t, u, 1).saveBlocks(0, 1, 2)
		} else {
			require.NoError(t, u.Processes[0].Faults.CutPower(t.Context(), 1))
		}
		u.Processes[0].Stop()
		zeroUncopiedSector(t, u.Processes[0], "index", base.BlockSize)
		u.Processes[0].Start()
		u.Processes[1].Start()
		u.Converge()
		reader := logIn(t, u, 1)
		reader.requireBlocks(1, 299, 1)
		if isOrderly {
			requireError(t, reader.runCommand(newRead(0, 1)), scsi.SenseUnrecoveredReadError.Err())
		}
	}
}

func TestOnlyReplicaInSyncServesOnceItsLogIsReadable(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	u.Processes[1].Stop()
	u.Converge()
	registerKey(t, u, 1).saveBlocks(0, 1, 1)
	primary := getPrimary(u)
	primary.Stop()
	skipWithInPlaceEngine(t, primary)
	for _, changeProcess := range []func(){primary.Start, u.Converge} {
		for _, fileName := range listCheckpointFiles() { // The second round restores the checkpoint.
			testcluster.FlipBit(t, getStorePath(primary, fileName), 200)
			testcluster.FlipBit(t, getStorePath(primary, fileName), 201)
		}
		changeProcess()
	}
	logIn(t, u, 1).requireBlocks(0, 1, 1)
}

func TestUnitStartsWithAFlippedBitInItsState(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, process := reserveUnit(t, u), getPrimary(u)
	registerKey(t, u, 1).saveBlocks(0, 1, 1)
	require.NoError(t, leader.preemptKey(1))
	process.Stop()
	testcluster.FlipBit(t, filepath.Join(process.Settings.DataDirectory, "state"), 1000)
	process.Start()
	u.Converge()
	requireError(t, logIn(t, u, 1).Register(t.Context(), 1), scsi.ErrReservationConflict)
	registerKey(t, u, 2).requireBlocks(0, 1, 1)
}

func crashProcess(t *testing.T, process *unittest.Process) {
	require.NoError(t, process.Faults.CutPower(t.Context(), 1))
	process.Stop()
}

func TestDamagedTableOfACrashedPrimaryIsRepaired(t *testing.T) {
	skipWithoutLogEngine(t)
	u := unittest.StartUnit(t, 2)
	primary := u.Processes[0]
	registerKey(t, u, 1).saveBlocks(0, 300, 1)
	u.Processes[1].Stop()
	for blockIndex := range 2 {
		u.Converge()
		logIn(t, u, 1).saveBlocks(blockIndex, 1, 2)
		crashProcess(t, primary)
		primary.Start()
	}
	zeroUncopiedSector(t, primary, "index", base.BlockSize)
	u.Processes[1].Start()
	failOver(u)
	reader := logIn(t, u, 1)
	reader.requireBlocks(2, 298, 1)
	for blockIndex := range 2 {
		requireError(t, reader.runCommand(newRead(blockIndex, 1)), scsi.SenseUnrecoveredReadError.Err())
	}
}

func TestPeerThatLacksAFlushIsUsedForRepairsUnlessItIsOld(t *testing.T) {
	skipWithoutLogEngine(t)
	for _, witness := range []string{"None", "Leader", "RuntimeDirectory"} {
		t.Run(witness, func(t *testing.T) {
			u := unittest.StartUnit(t, 2)
			primary, secondary := u.Processes[0], u.Processes[1]
			registerKey(t, u, 1).saveBlocks(0, 2, 1)
			u.Request.Identity.MinimumFlushCounter = u.GetStatus(0).FlushCounter
			restoreDisk := func(bool) { secondary.Start() }
			if witness == "None" { // The flush is never acknowledged.
				host := logIn(t, u, 1)
				primary.SetMirrorHeld(true)
				host.startCommand(newFlush())
				testcluster.WaitUntil(t, "the primary is ahead", func() bool {
					return u.GetStatus(0).Mirror.LocalFlushCounter > u.Request.Identity.MinimumFlushCounter
				})
			} else {
				restoreDisk = backUpDisk(t, secondary)
				waitUntilBlocked(t, u)
				u.Converge()
				logIn(t, u, 1).saveBlocks(0, 2, 2)
			}
			if witness == "Leader" {
				u.Request.Identity.MinimumFlushCounter = u.GetStatus(0).FlushCounter
			}
			crashProcess(t, primary)
			zeroUncopiedSector(t, primary, "index", base.BlockSize)
			secondary.Stop()
			primary.Start()
			u.Converge()
			restoreDisk(witness == "Leader")
			u.Converge()
			if reader := logIn(t, u, 1); witness == "None" {
				reader.requireBlocks(0, 2, 1)
			} else {
				requireError(t, reader.runCommand(newRead(0, 1)), scsi.SenseUnrecoveredReadError.Err())
			}
		})
	}
}

func TestPartlyResynchronizedEmptyPeerIsNotUsedForRepairs(t *testing.T) {
	skipWithoutLogEngine(t)
	const blockCount = 8192
	u := unittest.StartUnit(t, 2)
	primary, secondary := u.Processes[0], u.Processes[1]
	registerKey(t, u, 1).saveBlocks(0, blockCount, 1)
	secondary.Stop()
	u.Converge()
	primary.Stop()
	defaultRate := primary.Settings.ResyncRate
	primary.Settings.ResyncRate = 128 << 10
	primary.Start()
	u.Converge()
	wipeDisk(t, secondary)
	require.NoError(t, u.Reconcile(1))
	testcluster.WaitUntil(t, "the secondary has a flush counter", func() bool { return u.GetStatus(1).Mirror.LocalFlushCounter > 0 })
	crashProcess(t, primary)
	zeroUncopiedSector(t, primary, "index", base.BlockSize+8*blockCount-base.SectorSize)
	primary.Settings.ResyncRate = defaultRate
	primary.Start()
	u.Converge()
	requireError(t, logIn(t, u, 1).runCommand(newRead(blockCount-1, 1)), scsi.SenseUnrecoveredReadError.Err())
}

// Each case leaves an unflushed write of block 0 on one replica. Block 256 has the same damage, and no such write.
func TestRepairNeitherAddsNorRemovesAnUnflushedWrite(t *testing.T) {
	skipWithoutLogEngine(t)
	for name, test := range map[string]struct{ holderIndex, survivorIndex int }{
		"OnDeposedPrimary": {0, 1}, "OnRestartedPrimary": {0, 0}, "OnPromotedSecondary": {1, 1}, "OnReturningSecondary": {1, 0},
	} {
		for fileName, entrySize := range map[string]int64{"index": 8, "tags": 2} {
			t.Run(name+"/"+fileName, func(t *testing.T) {
				u := unittest.StartUnit(t, 2)
				primary, survivor := u.Processes[0], u.Processes[test.survivorIndex]
				host := registerKey(t, u, 1)
				host.saveBlocks(0, 257, 1)
				if test.holderIndex == 0 {
					primary.SetMirrorHeld(true)
				}
				require.NoError(t, primary.Faults.SetFaults(t.Context(), control.Faults{IsCacheVolatile: test.holderIndex == 1}))
				require.NoError(t, host.runCommand(newWrite(0, 1, 2)))
				if test.holderIndex == 1 {
					host.requireBlocks(0, 1, 2) // The secondary has applied it.
				}
				crashProcess(t, primary)
				u.Processes[1].Stop()
				survivor.Start()
				u.Converge()
				reader := logIn(t, u, 1)
				require.NoError(t, reader.runCommand(newRead(0, 1)))

				zeroUncopiedSector(t, survivor, fileName, base.BlockSize)
				zeroUncopiedSector(t, survivor, fileName, base.BlockSize+256*entrySize)
				u.Processes[1-test.survivorIndex].Start()
				u.Converge()
				requireError(t, reader.runCommand(newRead(0, 1)), scsi.SenseUnrecoveredReadError.Err())
				reader.requireBlocks(256, 1, 1)
				reader.requireBlocks(1, 255, 1)
			})
		}
	}
}

func TestScatteredChangesStayExactAcrossARestart(t *testing.T) {
	skipWithoutLogEngine(t)
	u := unittest.StartUnit(t, 2)
	registerKey(t, u, 1).saveBlocks(0, 4, 1)
	u.Processes[1].Stop()
	u.Converge()
	host := logIn(t, u, 1)
	for index := range 5000 {
		require.NoError(t, host.runCommand(newWrite(4*index, 1, 2)))
	}
	u.Processes[0].Stop()
	zeroUncopiedSector(t, u.Processes[0], "index", base.BlockSize)
	u.Processes[0].Start()
	u.Processes[1].Start()
	u.Converge()
	logIn(t, u, 1).requireBlocks(1, 3, 1)
}
