package faults

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A follower is reverted while the other is behind and the leader is down. The two form a quorum without the allocations of vm0.
func TestRevertedServerGrantsNoExtentTwice(t *testing.T) {
	t.Parallel()
	revertFollower(t, func(*testcluster.Cluster) {})
}

// Only a leader can refill the empty replica, so the servers must not wait for its mark.
func TestRevertedServerHealsBesideAnEmptyPrimary(t *testing.T) {
	t.Parallel()
	revertFollower(t, func(cluster *testcluster.Cluster) {
		// The first replica of a new pair is its primary.
		cluster.RestartWithDisks((*localcluster.Node).Wipe, cluster.FindNode("unit0a"), cluster.FindNode("unit1a"))
	})
}

// The reverted pair's entry of a later term must not keep the only complete log from leading.
func TestRevertedServerHealsAfterAllServersReboot(t *testing.T) {
	t.Parallel()
	revertFollower(t, func(cluster *testcluster.Cluster) {
		cluster.RestartWithDisks((*localcluster.Node).Wipe, cluster.FindNode("unit1a"))
		cluster.RestartWithDisks((*localcluster.Node).ClearRuntimeDirectory, cluster.Servers...)
	})
}

// revertFollower calls beforeHealing while the servers wait for the one that has every mark.
func revertFollower(t *testing.T, beforeHealing func(*testcluster.Cluster)) {
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 2, UnitReplicaCount: 2, AgentCount: 2})
	cluster.CreateImage("vm0", config.GiB)
	cluster.CreateImage("vm1", config.GiB)
	cluster.RequireHealthy()
	leader := cluster.GetLeader()
	followers := slices.DeleteFunc(slices.Clone(cluster.Servers), func(server *localcluster.Node) bool { return server == leader })
	reverted, lagging := followers[0], followers[1]
	second := testcluster.StartGuest(t, cluster.Agents[1].NBDSocket, "vm1", 1)
	lagging.Kill()
	require.NoError(t, reverted.TakeSnapshot(t.Context()))
	first := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "vm0", 2)
	first.WaitForProgress()

	leader.Kill()
	require.NoError(t, reverted.RevertToSnapshot())
	for _, follower := range followers {
		require.NoError(t, follower.Start())
	}
	testcluster.WaitUntil(t, "status names the server to start", func() bool {
		output, err := cluster.TryCLI("status")
		return err != nil && strings.Contains(output+err.Error(), "start "+leader.Name)
	})
	beforeHealing(cluster)
	require.NoError(t, leader.Start())
	cluster.RequireHealthy()
	first.WaitForProgress()
	second.WaitForProgress()
	first.VerifyAll(cluster.Agents[1].NBDSocket)
	second.VerifyAll(cluster.Agents[0].NBDSocket)
	cluster.RunCLI("check")
}

func TestRevertedFollowerUnderLoad(t *testing.T) {
	runWorkload(t, "smoke", "duration_s=8", "allocations_per_minute=3000", `events=[{"at_s": 1, "action": "revert_follower", "duration_s": 2}]`)
}

func TestBackupNeedsEveryServerOrEveryUnit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.RequireHealthy()
	startBackup := func() <-chan error {
		path, result := filepath.Join(t.TempDir(), "backup"), make(chan error, 1)
		go func() {
			_, err := cluster.TryCLI("backup", path)
			result <- err
		}()
		return result
	}
	leaderIndex := slices.Index(cluster.Servers, cluster.GetLeader())
	cluster.Servers[(leaderIndex+1)%len(cluster.Servers)].Kill()
	require.NoError(t, <-startBackup())
	require.NoError(t, cluster.Units[0].Pause())
	backup := startBackup()
	select {
	case err := <-backup:
		t.Fatalf("the backup ended with error %v, expected it to wait", err)
	case <-time.After(2 * time.Second):
	}
	require.NoError(t, cluster.Units[0].Resume())
	require.NoError(t, <-backup)
}
