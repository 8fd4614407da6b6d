package agent_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
	"github.com/fencefs/fencefs/internal/virtio"
)

func TestUsageSurvivesClosesMovesAndRestarts(t *testing.T) {
	cluster := startCluster(t, 64*config.MiB)
	var expected base.IOCounters
	waitForUsage := func() {
		t.Helper()
		testcluster.WaitUntil(t, "usage has every request once", func() bool {
			var usages []admin.Usage
			require.NoError(t, json.Unmarshal([]byte(cluster.RunCLI("usage", "--json")), &usages))
			return len(usages) == 1 && usages[0].IOCounters == expected && usages[0].ProvisionedBytes == 64<<20 && usages[0].AllocatedBytes > 0
		})
	}
	for _, agent := range cluster.Agents {
		device := dialVhostDevice(t, attachVhostSocket(cluster, agent))
		runRequests := func() {
			require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, make([]byte, 8192)))
			require.NoError(t, <-submitVhostRequest(device, virtio.BlockFlush, 0, nil))
			require.NoError(t, <-submitVhostRequest(device, virtio.BlockRead, 0, make([]byte, 512)))
			expected = expected.Add(base.IOCounters{WriteCount: 1, WriteBytes: 8192, FlushCount: 1, ReadCount: 1, ReadBytes: 512})
		}
		runRequests()
		waitForUsage()
		leader := cluster.GetLeader()
		leader.Kill()
		cluster.StartNode(leader)
		agent.Kill()
		cluster.StartNode(agent)
		runRequests()
		families, err := top.ScrapeMetrics(t.Context(), strings.TrimPrefix(agent.BaseURL, "http://"))
		require.NoError(t, err)
		if series := families["fencefs_agent_image_latency_seconds"].GetMetric(); len(series) != 3 || series[0].GetHistogram().GetSampleCount() != 1 {
			t.Errorf("the latency histograms are %v, expected one request in each of three", series)
		}
		require.NoError(t, device.Close(t.Context()))
		cluster.RunCLI("agent", "detach", imageName, "--config", agent.ConfigPath)
		waitForUsage()
	}
	if status := testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}); status.ProvisionedBytes != 64<<20 {
		t.Errorf("status has %d provisioned bytes, expected the image's %d", status.ProvisionedBytes, 64<<20)
	}
}
