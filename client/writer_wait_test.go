package client_test

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func (h *testHost) waitUntilAwaited() {
	h.t.Helper()
	testcluster.WaitUntil(h.t, "the unit waits for "+h.name, func() bool {
		findings, _ := admin.ListFindings.Call(h.t.Context(), h.cluster.Admin, admin.Empty{})
		return len(findings) == 1 && slices.Equal(findings[0].AwaitedHosts, []string{h.name})
	})
}

// requireOldDiskRefused requires that the sole unit is quarantined until it is back on the disk that has secondData in name.
func requireOldDiskRefused(t *testing.T, cluster *testcluster.Cluster, name string) {
	t.Helper()
	waitForQuarantine(t, cluster)
	cluster.RestartWithDisks(rebootOnOtherDisk, cluster.Units...)
	cluster.RequireHealthy()
	startHost(t, cluster, client.Config{}).openReadOnly(name).requireData(0, secondData)
}

// A write to the old disk, also one of the archive, would make the right disk look old too.
func TestLateReceiptQuarantinesAnOldDiskUntilTheRightOneReturns(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	saveAfterDiskCopy(t, cluster, cluster.Units[0], file)
	host.isolate()
	cluster.RestartWithDisks(rebootOnOtherDisk, cluster.Units...)
	cluster.StartNode(cluster.Servers[0])
	host.waitUntilAwaited()

	host.serverGate.Release() // The host does not log in, so only its heartbeat has the receipt.
	waitForQuarantine(t, cluster)
	host.reconnect()
	cluster.RestartWithDisks(rebootOnOtherDisk, cluster.Units...)
	cluster.RequireHealthy()
	file.requireData(0, secondData)
}

func TestRestartedClientPresentsTheReceiptsOfItsPredecessor(t *testing.T) {
	host := startResumableHost(t)
	cluster, file := host.cluster, host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	saveAfterDiskCopy(t, cluster, cluster.Units[0], file)
	host.crash()
	cluster.RestartWithDisks(rebootOnOtherDisk, cluster.Units...)
	cluster.StartNode(cluster.Servers[0])
	host.waitUntilAwaited()

	host.connect()
	host.crash() // The log has the receipts now.
	cluster.Servers[0].Kill()
	cluster.StartNode(cluster.Servers[0])
	requireOldDiskRefused(t, cluster, file.Name())
}

func TestExpiredClientPresentsItsReceipts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime.Duration, server.IdleFenceTimeout.Duration = 2*time.Second, 2*time.Second
	}})
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	cluster.Units[0].Kill()
	host.isolate()
	cluster.RestartWithDisks((*localcluster.Node).ClearRuntimeDirectory, cluster.Units...)
	testcluster.WaitUntil(t, "the client has expired", func() bool {
		return testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).PendingFenceCount > 0
	})
	host.waitUntilAwaited()
	host.reconnect()
	cluster.RequireHealthy()
	file.requireData(0, firstData)
}

// The leader's periodic record of the counter must not be the witness, so each case kills it at once.
func TestEndOfAWriteLayoutLogsItsReceipts(t *testing.T) {
	for name, endLayout := range map[string]func(*testing.T, *testHost, testFile){
		"return": func(t *testing.T, _ *testHost, file testFile) { require.NoError(t, file.Close(newContext(t))) },
		"fence": func(_ *testing.T, host *testHost, _ testFile) {
			host.crash()
			host.fence()
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startOneUnit(t)
			host, replica := startHost(t, cluster, client.Config{}), cluster.Units[0]
			file := host.openFile(host.createFile(imageOptions))
			file.save(0, firstData)
			testcluster.WaitUntil(t, "the unit is zeroed", func() bool { return getUnitStatus(cluster).UnzeroedBytes == 0 })
			require.NoError(t, exec.Command("cp", "-a", replica.DataDirectory, replica.DataDirectory+".hidden").Run())
			file.save(0, secondData)
			endLayout(t, host, file)
			cluster.Servers[0].Kill()
			host.crash()
			cluster.RestartWithDisks(rebootOnOtherDisk, replica)
			cluster.StartNode(cluster.Servers[0])
			requireOldDiskRefused(t, cluster, file.Name())
		})
	}
}
