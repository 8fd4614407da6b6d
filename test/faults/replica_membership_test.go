package faults

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func startPair(t *testing.T, environment ...string) (cluster *testcluster.Cluster, primary, secondary *localcluster.Node) {
	t.Parallel()
	cluster = testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, Environment: environment})
	return cluster, cluster.Units[0], cluster.Units[1]
}

func countLogRecords(node *localcluster.Node, message string) int {
	return bytes.Count(node.ReadLogTail(math.MaxInt), []byte(message))
}

// waitForLogRecord runs action, and waits until node has logged message once more.
func waitForLogRecord(t *testing.T, node *localcluster.Node, message string, action func()) {
	t.Helper()
	count := countLogRecords(node, message)
	action()
	testcluster.WaitUntil(t, node.Name+" logs "+message, func() bool { return countLogRecords(node, message) > count })
}

func TestReplicaRemovedBeforeItsFirstSynchronizationIsAddedAgain(t *testing.T) {
	cluster, primary, secondary := startPair(t)
	mirrorGate := primary.BaseURL + control.MirrorGatePath
	secondary.Kill()
	require.NoError(t, errors.Join(secondary.Wipe(), netfault.SetHeld(t.Context(), mirrorGate, true)))
	waitForLogRecord(t, secondary, "assuming a role", func() { require.NoError(t, secondary.Start()) })
	testcluster.WaitUntil(t, "the replica is removed", func() bool {
		_, err := cluster.TryCLI("unit", "remove-replica", secondary.Name)
		return err == nil
	})
	cluster.RunCLI("unit", "add-replica", secondary.Name)
	require.NoError(t, netfault.SetHeld(t.Context(), mirrorGate, false))
	cluster.RequireHealthy()
}

// The disk was assigned to a unit of the same name, target and history, but another designator.
func TestSecondaryOfARemovedUnitIsRefusedByItsSuccessor(t *testing.T) {
	cluster, primary, secondary := startPair(t)
	cluster.RunCLI("unit", "drain", "unit0")
	cluster.RunCLI("unit", "remove", "unit0")
	cluster.RestartWithDisks((*localcluster.Node).HideDisk, primary, secondary)
	require.NoError(t, localcluster.WaitUntilAllReady(t.Context(), cluster.Units))
	cluster.RunCLI("unit", "add", "unit0")
	cluster.RequireHealthy()
	cluster.RunCLI("unit", "remove-replica", secondary.Name)
	secondary.Kill()
	require.NoError(t, secondary.RevealDisk())
	cluster.StartNode(secondary)
	if _, err := cluster.TryCLI("unit", "add-replica", secondary.Name); err == nil || !strings.Contains(err.Error(), "holds the data of a cluster") {
		t.Fatalf("unit add-replica returned %v, expected a refusal of the removed unit's disk", err)
	}
}

// The primary serves, but its reconciliation waits first for the save of its state and then for the lost secondary.
// Its store stays readable, because the catch-up copies every block whose durability the replicas had not yet exchanged.
func TestPrimaryThatWasNeverReconciledGetsTheNextEpoch(t *testing.T) {
	// A write to the archive would keep a primary that cannot save its state from reaching that state.
	cluster, primary, secondary := startPair(t, testcluster.WithoutArchive)
	waitForLogRecord(t, primary, "assuming a role", func() { cluster.RunCLI("unit", "remove-replica", secondary.Name) })
	cluster.RunCLI("acknowledge", "unit0")
	cluster.RequireHealthy()

	faults := control.FaultClient{MetricsURL: primary.MetricsURL}
	require.NoError(t, faults.SetFaults(t.Context(), control.Faults{AreStateSavesHeld: true}))
	waitForLogRecord(t, primary, "lost the secondary", func() {
		waitForLogRecord(t, primary, "waiting for the secondary from now on", func() { cluster.RunCLI("unit", "add-replica", secondary.Name) })
		secondary.Kill()
	})
	require.NoError(t, faults.SetFaults(t.Context(), control.Faults{}))
	cluster.StartNode(secondary)
	cluster.RequireHealthy()
}
