package agent_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/virtio"
)

func TestLimitFollowsTheImage(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	_, err := cluster.TryCLI("image", "limit", imageName, "--bandwidth", "200")
	requireErrorText(t, err, "at least 64KiB")
	cluster.RunCLI("image", "limit", imageName, "--iops", "20")
	cluster.RunCLI("image", "limit", imageName, "--bandwidth", "1GiB")
	for _, agent := range cluster.Agents {
		startTime := time.Now()
		runTool(t, "qemu-img", "bench", "-f", "raw", "-w", "-c", "41", formatURL(agent, imageName))
		if elapsed := time.Since(startTime); elapsed < 1900*time.Millisecond {
			t.Fatalf("41 writes at 20 IOPS took %v on %s", elapsed, agent.Name)
		}
	}
}

func TestLimitAppliesToARunningVhostUserGuest(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	device, data := dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[0])), bytes.Repeat([]byte{7}, 1<<20)
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, data))
	cluster.RunCLI("image", "limit", imageName, "--bandwidth", "64KiB")
	var result <-chan error
	testcluster.WaitUntil(t, "a write waits for the limit", func() bool {
		result = submitVhostRequest(device, virtio.BlockWrite, 0, data)
		time.Sleep(time.Second)
		return len(result) == 0
	})
	for range 16 { // They take over four minutes at the limit.
		result = submitVhostRequest(device, virtio.BlockWrite, 0, data)
	}
	cluster.RunCLI("image", "limit", imageName, "--bandwidth", "0")
	testcluster.WaitUntil(t, "the queued writes complete", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	requireVhostData(t, device, 0, data)
}
