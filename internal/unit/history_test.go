package unit_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

var firstHistory = base.History{ID: 1}

func TestForeignLeaderChangesNothing(t *testing.T) {
	for _, history := range []base.History{firstHistory, {}} {
		u := unittest.StartUnitInHistory(t, 1, history)
		host := registerKey(t, u, 1)
		host.saveBlocks(0, 1, 1)

		foreignLeader := *u
		foreignLeader.History, foreignLeader.Term = base.History{ID: 2}, 100
		foreignLeader.Request.Identity.MinimumFlushCounter, foreignLeader.Request.HighestKey, foreignLeader.Request.Admissions = 1<<62, 100, control.Admissions{}
		requireError(t, foreignLeader.Reconcile(0), control.ErrOtherHistory)
		requireError(t, foreignLeader.GetClient(0).Admit(t.Context(), u.Request.Admissions), control.ErrOtherHistory)
		requireError(t, foreignLeader.GetClient(0).Withdraw(t.Context(), nil), control.ErrOtherHistory)
		_, err := foreignLeader.GetClient(0).SwitchHistory(t.Context(), control.SwitchRequest{})
		requireError(t, err, control.ErrOtherHistory)

		host.saveBlocks(1, 1, 1)
		if status := u.GetStatus(0); status.NewestTerm != u.Term || status.HighestKey != unittest.HostCount || status.QuarantineReason != "" {
			t.Errorf("the unit has taken a term, a key or a verdict from a foreign leader: %+v", status)
		}
	}
}

// The predecessor's leader and hosts keep running beside the restore.
func TestSwitchEndsEveryKeyAndLeaderOfThePredecessor(t *testing.T) {
	u := unittest.StartUnitInHistory(t, 1, firstHistory)
	u.Term = 50
	u.Converge()
	oldHost, predecessor := registerKey(t, u, 1), *u
	oldHost.saveBlocks(0, 1, 1)

	u.History, u.Term = base.NewSuccessorHistory(firstHistory), 2
	switchHistory := func() {
		_, err := u.GetClient(0).SwitchHistory(t.Context(), control.SwitchRequest{Watermark: 2})
		require.NoError(t, err)
	}
	switchHistory()
	err := oldHost.runCommand(newWrite(0, 1, 2))
	if err == nil {
		t.Fatal("a host of the predecessor wrote after the switch")
	}
	getPrimary(u).Stop()
	getPrimary(u).Start()
	predecessor.Term++
	requireError(t, predecessor.Reconcile(0), control.ErrOtherHistory)

	u.Converge()
	requireError(t, logIn(t, u, 1).runCommand(newWrite(0, 1, 2)), scsi.ErrReservationConflict)
	requireError(t, logIn(t, u, 2).Register(t.Context(), 2), scsi.ErrReservationConflict)
	newHost := registerKey(t, u, 3)
	switchHistory() // A repetition ends nothing.
	newHost.requireBlocks(0, 1, 1)
}

func TestUpgradeAssignsTheHistoryWithoutEndingASession(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host, deposed := registerKey(t, u, 1), *u
	u.History = base.History{ID: 1, IsUpgraded: true}
	require.NoError(t, u.Reconcile(u.Record.PrimaryIndex))
	host.saveBlocks(0, 1, 1)
	requireError(t, deposed.Reconcile(u.Record.PrimaryIndex), control.ErrOtherHistory)
	for _, process := range u.Processes {
		process.Stop()
		process.Start()
	}
	if history := u.GetStatus(u.Record.PrimaryIndex).History; history.ID != u.History.ID {
		t.Errorf("history = %v after a restart, expected %v", history.ID, u.History.ID)
	}
	u.Converge()
}

// Two histories assign the same epoch to the same pair.
func TestSecondaryRefusesThePrimaryOfAnotherHistory(t *testing.T) {
	u := unittest.StartUnitInHistory(t, 2, firstHistory)
	u.Record = base.ReplicaSet{Epoch: u.Record.Epoch + 1, PrimaryIndex: u.Record.PrimaryIndex}
	primaryIndex, secondaryIndex, restored := u.Record.PrimaryIndex, 1-u.Record.PrimaryIndex, *u
	restored.History = base.NewSuccessorHistory(firstHistory)
	_, err := restored.GetClient(secondaryIndex).SwitchHistory(t.Context(), control.SwitchRequest{})
	require.NoError(t, err)
	require.NoError(t, restored.Reconcile(secondaryIndex))
	require.NoError(t, u.Reconcile(primaryIndex))
	time.Sleep(time.Second)
	if state := u.GetStatus(primaryIndex).Mirror.State; state != control.MirrorAlone {
		t.Errorf("the primary is %s, expected %s", state, control.MirrorAlone)
	}
}

// The substitute disk issues a higher flush counter, which stays in the runtime directory.
func TestCounterOfAnotherDiskIsNoEvidence(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	process, savedDirectory := getPrimary(u), filepath.Join(t.TempDir(), "data")
	registerKey(t, u, 1).saveBlocks(0, 1, 1)
	process.Stop()
	require.NoError(t, os.Rename(process.Settings.DataDirectory, savedDirectory))
	foreignLeader := *u
	for range 3 {
		process.Start()
		foreignLeader.Request.Identity.Designator = u.GetStatus(0).Designator
		foreignLeader.Converge()
		process.Stop()
	}
	require.NoError(t, os.RemoveAll(process.Settings.DataDirectory))
	require.NoError(t, os.Rename(savedDirectory, process.Settings.DataDirectory))
	process.Start()
	if status := u.GetStatus(0); status.QuarantineReason != "" || status.Mirror.IsProvenCurrent {
		t.Fatalf("QuarantineReason = %q and IsProvenCurrent = %t, expected neither", status.QuarantineReason, status.Mirror.IsProvenCurrent)
	}
	u.Converge()
	logIn(t, u, 1).requireBlocks(0, 1, 1)
}

// The state file, which stores the verdict, stays in place.
func TestVerdictEndsWhenTheStoreReturns(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	process := getPrimary(u)
	storeDirectory, savedDirectory := filepath.Join(process.Settings.DataDirectory, "store"), filepath.Join(t.TempDir(), "store")
	registerKey(t, u, 1).saveBlocks(0, 1, 1)
	process.Stop()
	require.NoError(t, os.Rename(storeDirectory, savedDirectory))
	for range 2 {
		process.Start()
		requireError(t, u.Reconcile(0), control.ErrQuarantined)
		process.Stop()
	}
	require.NoError(t, os.RemoveAll(storeDirectory))
	require.NoError(t, os.Rename(savedDirectory, storeDirectory))
	process.Start()
	require.NoError(t, u.Reconcile(0))
	logIn(t, u, 1).requireBlocks(0, 1, 1)
}

func TestFlippedBitInTheRuntimeCounterIsNoEvidence(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	process := getPrimary(u)
	path := filepath.Join(process.Settings.RuntimeDirectory, "flush-counter.v2")
	for _, byteIndex := range []int{0, 7, 8, 15} {
		process.Stop()
		witness, err := os.ReadFile(path)
		require.NoError(t, err)
		witness[byteIndex] ^= 0x40
		require.NoError(t, os.WriteFile(path, witness, 0o600))
		process.Start()
		require.NoError(t, u.Reconcile(0))
	}
}

func TestUpgradedUnitRefusesTheReuseLogRestoreOfAnEarlierRelease(t *testing.T) {
	u := unittest.StartUnitInHistory(t, 1, firstHistory)
	u.Request.PermitsRecords = true
	u.Converge()
	u.History = base.NewSuccessorHistory(firstHistory)
	request := control.SwitchRequest{RestorePoint: control.RestorePoint{Term: u.Term}}
	if _, err := u.GetClient(0).SwitchHistory(t.Context(), request); err == nil || u.GetStatus(0).History.ID != firstHistory.ID {
		t.Fatalf("the switch returned %v, expected a refusal", err)
	}
	request.HasCheckedLabels = true
	_, err := u.GetClient(0).SwitchHistory(t.Context(), request)
	require.NoError(t, err)
}
