package unit_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func requireCopiedBlocks(t *testing.T, u *unittest.Unit, expected uint64) {
	t.Helper()
	if copied := u.GetStatus(u.Record.PrimaryIndex).Mirror.CopiedBytes / base.BlockSize; copied != expected {
		t.Errorf("the primary has copied %d blocks, expected %d", copied, expected)
	}
}

func requireEqualMembers(t *testing.T, u *unittest.Unit) {
	t.Helper()
	expected, err := getPrimary(u).Faults.GetDigest(t.Context())
	require.NoError(t, err)
	for _, index := range u.Record.ListInSyncSecondaries() {
		actual, err := u.Processes[index].Faults.GetDigest(t.Context())
		require.NoError(t, err)
		if actual != expected {
			t.Errorf("replica %d has digest %x, but the primary has %x", index, actual, expected)
		}
	}
}

func TestFormerPrimaryReceivesOnlyTheChangesOfBothReplicas(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 2048, 1)
	u.Processes[1].Stop() // It stays in sync, because nothing is flushed.
	require.NoError(t, host.runCommand(newWrite(2046, 4, 3)))
	u.Processes[0].Stop()
	u.Processes[1].Start()
	u.Converge()
	logIn(t, u, 1).saveBlocks(100, 16, 2)

	u.Processes[0].Start()
	u.Converge()
	requireCopiedBlocks(t, u, 16+2) // The other two blocks become holes again.
	requireEqualMembers(t, u)
}

func TestPowerLossOfAllReplicasCopiesNoSavedBlock(t *testing.T) {
	u := unittest.StartUnit(t, 3)
	registerKey(t, u, 1).saveBlocks(0, 2048, 1)
	for _, process := range u.Processes {
		cyclePower(t, process)
	}
	u.Converge()
	requireCopiedBlocks(t, u, 0)
	requireEqualMembers(t, u)
	logIn(t, u, 1).requireBlocks(0, 2048, 1)
}

func TestInterruptedCopyResumesAfterBothReplicasRestart(t *testing.T) {
	const blockCount = 4096
	u := unittest.StartUnit(t, 2)
	registerKey(t, u, 1).saveBlocks(0, blockCount, 1)
	restartPrimary := func(resyncRate config.Size) {
		u.Processes[0].Stop()
		u.Processes[0].Settings.ResyncRate = resyncRate
		u.Processes[0].Start()
	}
	u.Processes[1].Stop()
	restartPrimary(512 * config.KiB)
	u.Converge()
	wipeDisk(t, u.Processes[1])
	require.NoError(t, u.Reconcile(1))
	testcluster.WaitUntil(t, "a part is copied", func() bool { return u.GetStatus(0).Mirror.ResyncOffset >= 3<<20 })
	cyclePower(t, u.Processes[1])
	logIn(t, u, 1).saveBlocks(0, 1, 2) // In the part that is already copied.

	restartPrimary(config.GiB)
	u.Converge()
	if copied := u.GetStatus(0).Mirror.CopiedBytes / base.BlockSize; copied >= blockCount {
		t.Errorf("the second attempt copied %d of %d blocks", copied, blockCount)
	}
	requireEqualMembers(t, u)
}

func TestSurvivorStaysInSyncAndMatchesTheNewPrimary(t *testing.T) {
	for _, promotedIndex := range []int{1, 2} {
		u := unittest.StartUnit(t, 3)
		host := registerKey(t, u, 1)
		host.saveBlocks(0, 300, 1)
		savedCounter := u.GetStatus(1).Mirror.LocalFlushCounter
		u.Processes[2].Stop()
		require.NoError(t, host.runCommand(newWrite(300, 2, 2)))
		flush := host.startCommand(newFlush())
		testcluster.WaitUntil(t, "replica 1 has the write", func() bool { return u.GetStatus(1).Mirror.LocalFlushCounter > savedCounter })
		u.Processes[0].Stop()
		if <-flush == nil {
			t.Fatal("a flush succeeded without replica 2")
		}
		u.Processes[2].Start()
		require.NoError(t, u.Reconcile(2))

		u.Record = u.Record.BeginEpochKeeping(promotedIndex, func(index int) bool { return index != 0 })
		require.NoError(t, u.Reconcile(3-promotedIndex))
		if u.GetStatus(3 - promotedIndex).Mirror.IsResynchronizing {
			t.Error("the survivor calls itself out of sync")
		}
		u.Converge()
		requireEqualMembers(t, u)
		failOver(u)
		logIn(t, u, 1).requireBlocks(0, 300, 1)
	}
}

func TestReadIsConfirmedByEveryMember(t *testing.T) {
	u := unittest.StartUnit(t, 3)
	stale := registerKey(t, u, 1)
	u.Record = u.Record.BeginEpoch(2)
	require.NoError(t, u.Reconcile(2))
	if <-stale.startCommand(newRead(0, 1)) == nil {
		t.Error("a deposed primary answered a read that only replica 1 confirmed")
	}
}

func TestRestartedReplicaDoesNotLeadSurvivors(t *testing.T) {
	u := unittest.StartUnit(t, 3)
	u.Record = u.Record.BeginEpochKeeping(1, func(index int) bool { return index == 2 })
	require.NoError(t, u.Reconcile(2))
	cyclePower(t, u.Processes[1])
	requireError(t, u.Reconcile(1), control.ErrEpochEnded)
}
