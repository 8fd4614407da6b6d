package cli_test

import (
	"os/exec"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
)

// startAgentLoad writes and flushes a new image vm1 through the first agent until the test ends.
func startAgentLoad(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	qemuImg := testcluster.RequireTool(t, "qemu-img")
	cluster.RunCLI("image", "create", "vm1", "--size", "16MiB")
	load := exec.CommandContext(t.Context(), qemuImg, "bench", "-w", "-f", "raw", "-d", "1", "-c", "100000000", "--flush-interval", "1",
		"nbd+unix:///vm1?socket="+cluster.Agents[0].NBDSocket)
	require.NoError(t, localcluster.StartChild(load))
	t.Cleanup(func() { _ = load.Wait() })
}

func TestTopShowsTheBusyImageHostAndUnit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, AgentCount: 1})
	startAgentLoad(t, cluster)
	isBusiest := func(activities []top.Activity, name string) bool {
		return len(activities) > 0 && activities[0].Name == name && activities[0].Write.BytesPerSecond > 0 && activities[0].Sync.MeanLatencySeconds > 0
	}
	testcluster.WaitUntil(t, "top shows the load", func() bool {
		report := queryJSON[top.Report](t, cluster.CLI, "top", "--interval", "500ms")
		return isBusiest(report.Images, "vm1") && isBusiest(report.Hosts, "host0") && isBusiest(report.Units, "unit0")
	})
	requireText(t, cluster.RunCLI("top", "--interval", "100ms"), "IMAGE WRITES/S")
}
