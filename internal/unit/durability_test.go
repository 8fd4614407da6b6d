package unit_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func cyclePower(t *testing.T, process *unittest.Process) {
	require.NoError(t, process.Faults.CutPower(t.Context(), 1))
	process.Stop()
	process.Start()
}

func corruptBlock(t *testing.T, process *unittest.Process, blockIndex base.DeviceOffset) {
	require.NoError(t, process.Faults.Corrupt(t.Context(), base.NewRange(blockIndex*base.BlockSize, base.BlockSize)))
}

func TestFlushCoversAWriteThatStillAwaitsItsData(t *testing.T) {
	const blockCount = 1024 // More than fits in a command PDU.
	u := unittest.StartUnit(t, 1)
	host := registerKey(t, u, 1)
	require.NoError(t, getPrimary(u).Faults.SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
	host.startCommand(newWrite(0, blockCount, 1))
	require.NoError(t, host.runCommand(newFlush()))
	cyclePower(t, getPrimary(u))
	u.Converge()
	logIn(t, u, 1).requireBlocks(0, blockCount, 1)
}

func TestDiskFailures(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	host, process := registerKey(t, u, 1), getPrimary(u)
	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
	requireError(t, host.runCommand(newWrite(0, 1, 1)), scsi.SenseSpaceAllocationFailed.Err())
	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{HasIOErrors: true}))
	requireError(t, host.runCommand(newWrite(0, 1, 1)), scsi.SenseWriteError.Err())
	clearFaults(t, u)

	host.saveBlocks(0, 1, 1)
	corruptBlock(t, process, 0)
	requireError(t, host.runCommand(newRead(0, 1)), scsi.SenseUnrecoveredReadError.Err())

	neighbor := registerKey(t, u, 2)
	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{HasFlushErrors: true}))
	requireError(t, host.runCommand(newFlush()), initiator.ErrSessionLost)
	<-neighbor.Done()
	if process.Wait() == nil {
		t.Error("the unit exited without an error after a failed flush")
	}
}

func TestOldDiskIsQuarantined(t *testing.T) {
	for _, witness := range []string{"runtime directory", "leader", "host"} {
		t.Run(witness, func(t *testing.T) {
			u := unittest.StartUnit(t, 1)
			process := getPrimary(u)
			registerKey(t, u, 1).saveBlocks(0, 1, 1)
			restore := backUpDisk(t, process)
			u.Converge()
			host := logIn(t, u, 1)
			host.saveBlocks(0, 1, 2)
			config := newLoginConfig(process, 1)
			config.FlushReceipt = host.FlushReceipt()

			restore(witness != "runtime directory")
			switch witness {
			case "leader":
				u.Request.Identity.MinimumFlushCounter = config.FlushReceipt.Counter
			case "host":
				u.Converge()
				neighbor := registerKey(t, u, 2)
				for range 10 { // More flushes than were lost.
					neighbor.saveBlocks(100, 1, 1)
				}
				requireLoginError(t, config, iscsi.LoginServiceUnavailable)
				<-neighbor.Done()
			}
			requireError(t, u.Reconcile(0), control.ErrQuarantined)

			process.Stop()
			process.Start()
			u.Request.Identity.MinimumFlushCounter = 0
			requireError(t, u.Reconcile(0), control.ErrQuarantined)
		})
	}
}

func TestForgedReceiptCausesNoQuarantine(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 1, 1)
	issued := host.FlushReceipt()
	for _, forged := range []base.FlushReceipt{
		{Counter: issued.Counter + 1000, Signature: issued.Signature},
		{Counter: 1, Signature: issued.Signature}, // In the gap of the first start.
		control.ReceiptKey{}.NewSigner().SignCounter(issued.Counter + 1000),
	} {
		config := newLoginConfig(getPrimary(u), 2)
		config.FlushReceipt = forged
		logInWith(t, config, 2)
		host.requireBlocks(0, 1, 1)
	}
}

func TestPreemptMakesTheVictimsWritesDurable(t *testing.T) {
	for name, replicaCount := range map[string]int{"unmirrored": 1, "mirrored": 2} {
		t.Run(name, func(t *testing.T) {
			const blockCount = 64
			u := unittest.StartUnit(t, replicaCount)
			leader, victim := reserveUnit(t, u), registerKey(t, u, 1)
			for _, process := range u.Processes {
				require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
			}
			for blockIndex := range blockCount {
				require.NoError(t, victim.runCommand(newWrite(blockIndex, 1, 1)))
			}
			require.NoError(t, leader.preemptKey(1))
			registerKey(t, u, 2).requireBlocks(0, blockCount, 1)

			for _, process := range u.Processes {
				cyclePower(t, process)
			}
			u.Converge()
			logIn(t, u, 2).requireBlocks(0, blockCount, 1)
		})
	}
}

func TestEmptyDiskIsQuarantined(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	wipeDisk(t, getPrimary(u))
	requireError(t, u.Reconcile(0), control.ErrQuarantined)
	requireLoginError(t, newLoginConfig(getPrimary(u), 1), iscsi.LoginServiceUnavailable)
}

func TestStandaloneRegistrationsPersistOnlyWithAPTPL(t *testing.T) {
	process := unittest.StartStandalone(t)
	for flags, expected := range [][]base.Key{0: nil, scsi.FlagAPTPL: {7}} {
		cdb, parameters := scsi.NewReserveOut(scsi.Register, 0, 0, 7)
		parameters[20] = byte(flags)
		require.NoError(t, logInWith(t, newLoginConfig(process, 7), 7).runCommand(&initiator.Command{CDB: cdb, Output: parameters}))
		process.Stop()
		process.Start()
		keys, err := logInWith(t, newLoginConfig(process, 7), 7).ReadKeys(t.Context())
		if err != nil || !slices.Equal(keys, expected) {
			t.Errorf("APTPL %d: keys after a restart = %v, %v; expected %v", flags, keys, err, expected)
		}
	}
}

// In testdata/v1, the leader of term 1 holds the reservation, key 1 is preempted and key 2 is registered.
func TestOpensStateFormatVersion1(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	process := getPrimary(u)
	process.Stop()
	require.NoError(t, os.RemoveAll(process.Settings.DataDirectory))
	require.NoError(t, os.RemoveAll(process.Settings.RuntimeDirectory))
	require.NoError(t, os.CopyFS(process.Settings.DataDirectory, os.DirFS("testdata/v1")))
	process.Start()
	u.Request.Identity.Designator = u.GetStatus(0).Designator
	u.Converge()
	requireError(t, logIn(t, u, 1).Register(t.Context(), 1), scsi.ErrReservationConflict)
	logIn(t, u, 2).saveBlocks(0, 1, 1)
}

// testdata/runtime-v1 has flush counter 2^62.
func TestOpensRuntimeFormatVersion1(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	process := getPrimary(u)
	process.Stop()
	require.NoError(t, os.RemoveAll(process.Settings.RuntimeDirectory))
	require.NoError(t, os.CopyFS(process.Settings.RuntimeDirectory, os.DirFS("testdata/runtime-v1")))
	process.Start()
	if reason := u.GetStatus(0).QuarantineReason; !strings.Contains(reason, fmt.Sprint(uint64(1<<62))) {
		t.Errorf("quarantine reason = %q, expected it to name flush counter 2^62", reason)
	}
}

func TestRuntimeDirectoryOfAnEarlierBootProvesNothing(t *testing.T) {
	const bootIDOffset = 16
	u := unittest.StartUnit(t, 1)
	process := getPrimary(u)
	for _, hasRebooted := range []bool{false, true} {
		process.Stop()
		if hasRebooted {
			file, err := os.OpenFile(filepath.Join(process.Settings.RuntimeDirectory, "flush-counter.v2"), os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("earlier"), bootIDOffset)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		process.Start()
		if isProven := u.GetStatus(0).Mirror.IsProvenCurrent; isProven == hasRebooted {
			t.Errorf("IsProvenCurrent = %t with hasRebooted = %t", isProven, hasRebooted)
		}
	}
}

func TestLoginPresentsBothReceipts(t *testing.T) {
	for _, isLeadersLost := range []bool{false, true} {
		u := unittest.StartUnit(t, 1)
		restore := backUpDisk(t, getPrimary(u))
		u.Converge()
		host := registerKey(t, u, 1)
		host.saveBlocks(0, 1, 1)
		restore(true)
		u.Converge()
		neighbor := registerKey(t, u, 2)
		neighbor.saveBlocks(1, 1, 1)

		config := newLoginConfig(getPrimary(u), 1)
		config.FlushReceipt, config.LeaderReceipt = host.FlushReceipt(), neighbor.FlushReceipt()
		if isLeadersLost {
			config.FlushReceipt, config.LeaderReceipt = config.LeaderReceipt, config.FlushReceipt
		}
		requireLoginError(t, config, iscsi.LoginServiceUnavailable)
	}
}

func TestFlushCounterDoesNotCrossAGapThatIsNotSaved(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	counter, secondary := u.GetStatus(1).Mirror.LocalFlushCounter, u.Processes[1]
	sparePath := filepath.Join(secondary.Settings.DataDirectory, "state.spare")
	require.NoError(t, errors.Join(os.Remove(sparePath), os.Mkdir(sparePath, 0o700)))
	u.Record = u.Record.BeginEpoch(1)
	if u.Reconcile(1) == nil || secondary.Wait() == nil {
		t.Fatal("the replica was promoted although it cannot save its state")
	}
	require.NoError(t, os.Remove(sparePath))
	secondary.Start()
	if actual := u.GetStatus(1).Mirror.LocalFlushCounter; actual != counter {
		t.Errorf("flush counter = %d, expected %d", actual, counter)
	}
}
