package cli_test

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startUnitReplica starts a replica that the cluster does not know yet.
func startUnitReplica(t *testing.T, cluster *testcluster.Cluster, unitName, name string) {
	t.Helper()
	node, err := cluster.AddUnitReplica(unitName, name)
	require.NoError(t, err)
	require.NoError(t, node.Start())
	waitUntilListening(t, node)
}

func waitUntilListening(t *testing.T, node *localcluster.Node) {
	t.Helper()
	testcluster.WaitUntil(t, node.Name+" listens", func() bool {
		connection, err := net.Dial("tcp", node.ControlAddress)
		return err == nil && connection.Close() == nil
	})
}

func TestReplaceTheLeaderUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	stopAndVerify := startGuest(t, cluster)
	requireFailure(t, cluster.CLI, "not in the cluster description", "server", "add", "server3")
	addServer(t, cluster, "server3")

	removed := cluster.GetLeader()
	cluster.RunCLI("server", "remove", removed.Name)
	removed.Kill()
	cluster.RequireHealthy()
	if listing := cluster.RunCLI("server", "list"); strings.Contains(listing, removed.Name) || strings.Count(listing, "server") != 3 {
		t.Errorf("after the removal of %s the servers are:\n%s", removed.Name, listing)
	}
	stopAndVerify()
}

func TestDrainAUnitUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	stopAndVerify := startGuest(t, cluster)
	requireFailure(t, cluster.CLI, "drain it first", "unit", "remove", "unit0")
	requireFailure(t, cluster.CLI, "no space left", "unit", "drain", "unit0")

	startUnitReplica(t, cluster, "unit1", "unit1")
	cluster.RunCLI("unit", "add", "unit1")
	cluster.RunCLI("unit", "drain", "unit1", "--no-wait")
	requireText(t, cluster.RunCLI("unit", "list"), "draining")
	cluster.RunCLI("unit", "drain", "unit1", "--cancel")

	cluster.RunCLI("unit", "drain", "unit0")
	cluster.RunCLI("unit", "remove", "unit0")
	cluster.Units[0].Kill()
	stopAndVerify()
	requireText(t, cluster.RunCLI("image", "info", "vm1"), "Home unit: unit1 Units: unit1 Holder")
	cluster.RunCLI("check")
}

func TestReplaceAReplicaUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	stopAndVerify := startGuest(t, cluster)
	requireFailure(t, cluster.CLI, "only in-sync copy", "unit", "remove-replica", "unit0")

	startUnitReplica(t, cluster, "unit0", "unit0b")
	cluster.RunCLI("unit", "add-replica", "unit0b")
	cluster.RequireHealthy()
	requireText(t, cluster.RunCLI("unit", "list"), "unit0b")

	cluster.RunCLI("unit", "remove-replica", "unit0")
	cluster.Units[0].Kill()
	cluster.WaitForWarning("unit unit0 has one copy")
	cluster.RunCLI("acknowledge", "unit0")
	cluster.RequireHealthy()
	stopAndVerify()
}

func TestRotateCertificatesAndRestartEveryNodeUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2, AgentCount: 1})
	// Only a host of the cluster description gets new credentials.
	stopAndVerify := startGuestOnHost(t, cluster, cluster.Agents[0].Name)
	cluster.CreateImage("vm2", 64*config.MiB)
	allocatingGuest := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "vm2", 1)
	requireFailure(t, cluster.CLI, "not in the cluster description", "certificate", "rotate", "missing")
	requireFailure(t, cluster.CLI, `the next stage is "prepare"`, "certificate", "rotate-authority", "switch")
	requireFailure(t, cluster.CLI, `the next stage is "prepare"`, "certificate", "rotate-authority", "finish")
	for _, stage := range []string{"prepare", "switch", "finish"} {
		cluster.RunCLI("certificate", "rotate-authority", stage)
		cluster.RunCLI("status")
	}
	requireFailure(t, cluster.CLI, `the next stage is "prepare"`, "certificate", "rotate-authority", "finish")
	cluster.RunCLI("certificate", "rotate", "--lifetime", "48h")
	type certificate struct {
		ExpiryTime time.Time `json:"expiry_time"`
	}
	for _, rotated := range queryJSON[[]certificate](t, cluster.CLI, "certificate", "list") {
		if time.Until(rotated.ExpiryTime) > 48*time.Hour {
			t.Errorf("a certificate still expires at %v", rotated.ExpiryTime)
		}
	}
	for _, node := range cluster.Nodes() {
		node.Stop()
		cluster.StartAll()
		allocatingGuest.WaitForProgress()
	}
	stopAndVerify()
	allocatingGuest.VerifyAll(cluster.Agents[0].NBDSocket)
	cluster.RunCLI("check")
}

func TestFullPoolRecoversAfterTrimAndAfterAnAddedUnit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitSize: 32 * config.MiB})
	cluster.RunCLI("image", "create", "vm1", "--size", "16TiB")
	file := attachImage(t, cluster, "alpha", "vm1")
	var offset int64
	fillPool := func() {
		t.Helper()
		err := saveData(newTimeoutContext(t), file, []byte("data"), offset)
		require.NoError(t, err)
		for err == nil {
			offset += 1 << 30
			err = saveData(newTimeoutContext(t), file, []byte("data"), offset)
		}
		if !errors.Is(err, client.ErrNoSpace) {
			t.Fatalf("a write to a full pool returned %v", err)
		}
		requireText(t, cluster.RunCLI("status"), "% full; add a unit")
	}
	fillPool()
	require.NoError(t, file.Discard(newTimeoutContext(t), 0, 2<<30))
	fillPool()
	startUnitReplica(t, cluster, "unit1", "unit1")
	cluster.RunCLI("unit", "add", "unit1")
	fillPool()
}

func TestClientsFollowALeaderThatWasAddedLater(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	cluster.RunCLI("image", "create", "vm1", "--size", "1GiB")
	original, file := cluster.Servers[0], attachImage(t, cluster, "alpha", "vm1")
	addServer(t, cluster, "server1")
	addServer(t, cluster, "server2")

	original.Stop()
	cluster.GetLeader()
	cluster.StartNode(original)
	require.NoError(t, saveData(newTimeoutContext(t), file, []byte("needs an allocation"), 0))
}

func addServer(t *testing.T, cluster *testcluster.Cluster, name string) {
	t.Helper()
	node, err := cluster.AddServer(name)
	require.NoError(t, err)
	require.NoError(t, node.Start())
	cluster.RunCLI("server", "add", name)
	cluster.RequireHealthy()
}
