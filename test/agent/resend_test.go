package agent_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/virtio"
)

func startClusterWithSharedImage(t *testing.T) *testcluster.Cluster {
	cluster := startCluster(t, config.MiB)
	cluster.RunCLI("image", "delete", imageName)
	cluster.RunCLI("image", "create", imageName, "--size", "64MiB", "--shared")
	return cluster
}

func TestResubmittedVhostUserWriteReplacesNoLaterWrite(t *testing.T) {
	cluster := startClusterWithSharedImage(t)
	agent := cluster.Agents[0]
	device, other := dialVhostDevice(t, attachVhostSocket(cluster, agent)), dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[1]))
	newBlock := func(value byte) []byte { return bytes.Repeat([]byte{value}, 4096) }
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, newBlock(1)))
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Pause())
	}
	write := submitVhostRequest(device, virtio.BlockWrite, 0, newBlock(2))
	requireWaiting(t, write)
	require.NoError(t, agent.Pause())
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Resume())
	}
	require.NoError(t, <-submitVhostRequest(other, virtio.BlockWrite, 0, newBlock(3)))
	agent.Kill()
	cluster.StartNode(agent)
	if <-write == nil {
		t.Error("the resubmitted write has succeeded; expected an I/O error")
	}
	requireVhostData(t, other, 0, newBlock(3))
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, newBlock(2)))
	requireVhostData(t, other, 0, newBlock(2))
	require.NoError(t, device.Close(t.Context()))
	require.NoError(t, other.Close(t.Context()))
}

func TestUncontendedWritesToASharedImageSurviveAgentRestarts(t *testing.T) {
	const writerCount, regionSize, writeSize = 8, 8 << 20, 24 << 10
	cluster := startClusterWithSharedImage(t)
	agent := cluster.Agents[0]
	device := dialVhostDevice(t, attachVhostSocket(cluster, agent))
	var writers sync.WaitGroup
	var writeCount atomic.Int64
	var isStopping atomic.Bool
	for writer := range int64(writerCount) {
		writers.Go(func() {
			for index := int64(0); !isStopping.Load(); index++ {
				offset := writer*regionSize + index%(regionSize/writeSize)*writeSize
				data, actual := bytes.Repeat(fmt.Appendf(nil, "%8d", index), writeSize/8), make([]byte, writeSize)
				writeError := <-submitVhostRequest(device, virtio.BlockWrite, offset, data)
				readError := <-submitVhostRequest(device, virtio.BlockRead, offset, actual)
				if writeError != nil || readError != nil || !bytes.Equal(actual, data) {
					t.Errorf("offset %d: write error %v, read error %v, equal %v", offset, writeError, readError, bytes.Equal(actual, data))
				}
				writeCount.Add(1)
			}
		})
	}
	waitForWrites := func() {
		expectedCount := writeCount.Load() + 200
		testcluster.WaitUntil(t, "the guest writes", func() bool { return writeCount.Load() > expectedCount })
	}
	for _, stopAgent := range []func(){agent.Kill, agent.Stop, agent.Kill, agent.Kill} {
		waitForWrites()
		stopAgent()
		cluster.StartNode(agent)
	}
	waitForWrites()
	isStopping.Store(true)
	writers.Wait()
	require.NoError(t, device.Close(t.Context()))
}
