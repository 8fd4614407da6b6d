package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func getStatus(cluster *testcluster.Cluster) admin.Status {
	return testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{})
}

func TestOnlyBootstrapFoundsACluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Open(t, testcluster.Options{UnitCount: 1})
	result := make(chan error, 1)
	go func() { // It waits for the servers.
		_, err := cluster.TryCLI("bootstrap")
		result <- err
	}()
	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Start())
	}
	require.NoError(t, <-result)
	cluster.RequireHealthy()
	if status := getStatus(cluster); status.History == 0 || len(testcluster.ListClusterWarnings(status)) > 0 {
		t.Errorf("a new cluster has the history %v and the warnings %q", status.History, status.Warnings)
	}
	requireFailure(t, cluster.CLI, "the cluster exists", "bootstrap")

	cluster.RestartWithDisks((*localcluster.Node).HideDisk, cluster.Servers...)
	requireFailure(t, cluster.CLI, "the data directory of every server is empty; mount the data disks, or run 'fencefs bootstrap'", "status")
	requireFailure(t, cluster.CLI, "no log to trust", "server", "trust-disk", "server0")
	requireFailure(t, cluster.CLI, "holds the data of a cluster", "bootstrap")
	cluster.RestartWithDisks((*localcluster.Node).RevealDisk, cluster.Servers[2])
	cluster.Units[0].Kill()
	requireFailure(t, cluster.CLI, "the cluster exists", "bootstrap")
	require.NoError(t, cluster.Units[0].Start())
	cluster.RestartWithDisks((*localcluster.Node).RevealDisk, cluster.Servers[:2]...)
	cluster.RequireHealthy()
}

func TestForeignNodesAreRefusedAndNamed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2, UnitSize: 64 * config.MiB})
	data := generateData(1, mebibyte)
	cluster.RunCLI("image", "import", writeTemporaryFile(t, data), "vm1")
	history := getStatus(cluster).History
	cluster.FoundOnEmptyDisks()
	foreignHistory := getStatus(cluster).History
	for range 2 { // The foreign node gets higher terms and flush counters.
		for _, node := range slices.Concat(cluster.Servers, cluster.Units) {
			node.Kill()
		}
		cluster.StartAll()
	}

	server, replica := cluster.Servers[0], cluster.Units[1]
	server.Kill()
	replica.Kill()
	cluster.RestartWithDisks((*localcluster.Node).SwapDisks, slices.Concat(cluster.Servers[1:], cluster.Units[:1])...)
	require.NoError(t, server.Start())
	require.NoError(t, replica.Start())
	for _, subject := range []string{"server " + server.Name, "replica " + replica.Name} {
		cluster.WaitForWarning(fmt.Sprintf("%s is refused: its disk belongs to history %v, not %v", subject, foreignHistory, history))
	}
	if getStatus(cluster).IsHealthy {
		t.Error("the cluster is healthy with two foreign nodes")
	}

	cluster.RestartWithDisks((*localcluster.Node).SwapDisks, server, replica)
	cluster.RequireHealthy()
	requireImageContents(t, cluster.CLI, "vm1", data)
	if warnings := testcluster.ListClusterWarnings(getStatus(cluster)); len(warnings) > 0 {
		t.Errorf("warnings = %q with every disk back", warnings)
	}
}

func TestPairThatBootedEmptyServesOnceEitherDiskReturns(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, UnitSize: 64 * config.MiB})
	data := generateData(1, mebibyte)
	cluster.RunCLI("image", "import", writeTemporaryFile(t, data), "vm1")
	for _, isPrimaryFirst := range []bool{false, true} {
		replicas := slices.Clone(cluster.Units)
		if getStatus(cluster).Units[0].Replicas[0].IsPrimary != isPrimaryFirst {
			slices.Reverse(replicas)
		}
		cluster.RestartWithDisks((*localcluster.Node).HideDisk, replicas...)
		cluster.WaitForWarning("unit unit0 is quarantined")
		for _, replica := range replicas {
			cluster.RestartWithDisks((*localcluster.Node).RevealDisk, replica)
			testcluster.WaitUntil(t, "the unit is in service", func() bool { return getStatus(cluster).Units[0].State == admin.UnitInService })
			requireImageContents(t, cluster.CLI, "vm1", data)
		}
		cluster.RequireHealthy()
	}
}

func TestEmptyNodeIsReportedUntilAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2, UnitSize: 64 * config.MiB})
	cluster.CreateImage("vm1", config.MiB)
	for _, node := range []*localcluster.Node{cluster.Servers[1], cluster.Units[1]} {
		warning := node.Name + " joined with an empty or replaced data directory"
		cluster.RestartWithDisks((*localcluster.Node).Wipe, node)
		cluster.WaitForWarning(warning)
		cluster.RequireHealthy()
		leader := cluster.GetLeader()
		leader.Stop()
		cluster.StartNode(leader)
		cluster.RequireHealthy()
		requireText(t, cluster.RunCLI("status"), warning)
		requireText(t, cluster.RunCLI("events"), "disk "+node.Name)

		cluster.RunCLI("acknowledge", node.Name)
		if warnings := strings.Join(getStatus(cluster).Warnings, "\n"); strings.Contains(warnings, "joined with") {
			t.Errorf("warnings = %q after the acknowledgement", warnings)
		}
	}
	requireFailure(t, cluster.CLI, `"unit9"`, "acknowledge", "unit9")
}

func TestReplicaOfAnotherUnitIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 2, UnitSize: 64 * config.MiB})
	data, other := generateData(1, mebibyte), cluster.Units[1]
	cluster.RunCLI("image", "import", writeTemporaryFile(t, data), "vm1")
	cluster.RunCLI("image", "relocate", "vm1", "--to", "unit0")
	for range 2 { // Each restart raises the flush counter by at least 2^40.
		other.Stop()
		cluster.StartNode(other)
		cluster.RequireHealthy()
	}
	addReplica := func(replica config.UnitReplica) error {
		_, err := admin.AddUnitReplica.Call(newTimeoutContext(t), cluster.Admin, admin.AddUnitReplicaRequest{Unit: "unit0", Replica: replica})
		return err
	}
	foreign := getStatus(cluster).Units[1].Replicas[0].UnitReplica
	requireText(t, fmt.Sprint(addReplica(foreign)), `belongs to unit "unit1"`)

	// Once its unit is removed, only the process itself can tell what it holds.
	cluster.RunCLI("unit", "remove", "unit1")
	requireText(t, fmt.Sprint(addReplica(foreign)), "serves target")
	other.Stop()
	require.NoError(t, addReplica(foreign))
	require.NoError(t, other.Start())
	cluster.WaitForWarning("replica unit1 is refused: it serves target")
	cluster.RunCLI("unit", "remove-replica", "unit1")
	cluster.RunCLI("acknowledge", "unit0")
	cluster.Units[0].Stop()
	cluster.StartNode(cluster.Units[0])
	cluster.RequireHealthy()
	requireImageContents(t, cluster.CLI, "vm1", data)
}
