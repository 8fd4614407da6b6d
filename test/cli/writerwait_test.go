package cli_test

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startWriter starts one unit with replicaCount replicas, and a guest that has written to it.
func startWriter(t *testing.T, replicaCount int) (operator, *testcluster.Guest) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: replicaCount, AgentCount: 1})
	o.CreateImage("vm1", 16*config.MiB)
	guest := testcluster.StartGuest(t, o.Agents[0].NBDSocket, "vm1", 1)
	guest.WaitForProgress()
	return o, guest
}

// saveThroughOpenExport saves data at offset 0 of image name, and leaves its connection open.
func saveThroughOpenExport(t *testing.T, socket, name string, data []byte) *nbd.Client {
	export, err := nbd.Dial(newTimeoutContext(t), nbd.ClientConfig{Network: "unix", Address: socket, ExportName: name})
	require.NoError(t, err)
	result := make(chan error, 1)
	export.Submit(nbd.Call{Command: nbd.CommandWrite, Length: int64(len(data)), IsFUA: true, Data: data, OnComplete: func(err error) { result <- err }})
	require.NoError(t, <-result)
	return export
}

func TestRebootedSoleReplicaWaitsForASilentWriter(t *testing.T) {
	o, guest := startWriter(t, 1)
	require.NoError(t, o.Agents[0].Pause())
	o.rebootNodes(o.Units[0])
	o.waitForStatusText(`hosts ["host0"]`)
	o.Servers[0].Kill() // A new leader waits too.
	o.startNodes(o.Servers[0])
	o.waitForStatusText(`hosts ["host0"]`)

	require.NoError(t, o.Agents[0].Resume())
	guest.WaitForProgress()
	o.RequireHealthy()
}

func TestRebootedSoleReplicaNeedsTrustIfAWriterHasLostItsReceipts(t *testing.T) {
	o, guest := startWriter(t, 1)
	guest.Stop()
	for _, name := range []string{"vm2", "vm3"} { // The trust does not outlast a reboot.
		data := generateData(1, mebibyte)
		o.CreateImage(name, config.MiB)
		export := saveThroughOpenExport(t, o.Agents[0].NBDSocket, name, data)
		o.Units[0].Kill()
		o.Agents[0].Kill()
		require.NoError(t, errors.Join(o.Agents[0].ClearRuntimeDirectory(), o.Agents[0].Start()))
		o.rebootNodes(o.Units[0])
		_ = export.Close(newTimeoutContext(t))
		o.waitForStatusText(`hosts ["host0"]`)
		requireText(t, o.diagnose(), "unit recheck --trust-disk unit0")
		o.continueFromDisks()
		o.RequireHealthy()
		requireImageContents(t, o.CLI, name, data)
	}
	guest.VerifyAll(o.Agents[0].NBDSocket)
}

func TestRebootedReplicaWaitsForASilentWriterIfItsPeerIsEmpty(t *testing.T) {
	o, guest := startWriter(t, 2)
	require.NoError(t, errors.Join(o.Agents[0].Pause(), o.Servers[0].Pause()))
	o.eraseNodes(o.Units[0])
	o.rebootNodes(o.Units...)
	require.NoError(t, o.Servers[0].Resume())
	o.waitForStatusText(`hosts ["host0"]`)
	require.NoError(t, o.Agents[0].Resume())
	guest.WaitForProgress()
}

func TestUnitWithAnotherWitnessDoesNotWaitForASilentWriter(t *testing.T) {
	t.Run("mirror", func(t *testing.T) {
		o, _ := startWriter(t, 2)
		require.NoError(t, errors.Join(o.Agents[0].Pause(), o.Servers[0].Pause())) // The in-sync set cannot shrink meanwhile.
		o.rebootNodes(o.Units...)
		require.NoError(t, o.Servers[0].Resume())
		o.importImage("vm2", "unit0", generateData(1, mebibyte))
		require.NoError(t, o.Agents[0].Resume())
	})
	t.Run("runtime directory", func(t *testing.T) {
		o, _ := startWriter(t, 1)
		require.NoError(t, o.Agents[0].Pause())
		o.Units[0].Kill()
		o.startNodes(o.Units[0])
		o.importImage("vm2", "unit0", generateData(1, mebibyte))
		require.NoError(t, o.Agents[0].Resume())
	})
}

func TestTrustingADiskRenewsTheContentIDsOfItsSnapshots(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 1, AgentCount: 1})
	o.importImage("vm", "unit0", generateData(1, mebibyte))
	o.RunCLI("snapshot", "create", "vm@base")
	getContentID := func() base.ContentID {
		return testcluster.CallAdmin(o.Cluster, admin.ListSnapshots, admin.ListSnapshotsRequest{Name: "vm"})[0].ContentID
	}
	previousID := getContentID()
	export := saveThroughOpenExport(t, o.Agents[0].NBDSocket, "vm", generateData(2, mebibyte))
	o.Units[0].Kill()
	o.Agents[0].Kill()
	require.NoError(t, errors.Join(o.Agents[0].ClearRuntimeDirectory(), o.Agents[0].Start()))
	o.rebootNodes(o.Units[0])
	_ = export.Close(newTimeoutContext(t))
	o.waitForStatusText(`hosts ["host0"]`)
	o.continueFromDisks()
	if getContentID() == previousID {
		t.Errorf("the snapshot has kept its content id %s", previousID)
	}
}
