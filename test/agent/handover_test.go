package agent_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// The clients of these tests never reconnect, like the QEMU of libvirt 9.0.

// startTransfer returns a function that waits for the result.
func startTransfer(client *nbd.Client, command nbd.Command, offset int64, data []byte) (wait func() error) {
	result := make(chan error, 1)
	client.Submit(nbd.Call{Command: command, Offset: offset, Length: int64(len(data)), Data: data, OnComplete: func(err error) { result <- err }})
	return func() error { return <-result }
}

func TestClientWithoutReconnectionOutlivesAgentRestartsUnderLoad(t *testing.T) {
	const regionSize = 2 << 20
	cluster := startCluster(t, 64*config.MiB)
	agent := cluster.Agents[0]
	guest, err := dialSocket(t, attachSocket(cluster, agent, imageName), "")
	require.NoError(t, err)
	require.NoError(t, startTransfer(guest, nbd.CommandFlush, 0, nil)()) // A handshake is not handed over.
	var workers sync.WaitGroup
	stopped := make(chan struct{})
	for index, length := range []int{512, 4096, 4096, 100_000, 1 << 20, regionSize} {
		workers.Go(func() {
			for pattern, isLast := byte(1), false; !isLast; pattern++ {
				select {
				case <-stopped:
					isLast = true
				default:
				}
				offset, expected, actual := int64(index)*regionSize, bytes.Repeat([]byte{pattern}, length), make([]byte, length)
				err := errors.Join(startTransfer(guest, nbd.CommandWrite, offset, expected)(), startTransfer(guest, nbd.CommandRead, offset, actual)())
				if err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("a write and a read of %d bytes returned %v and pattern %d, expected %d", length, err, actual[0], pattern)
					return
				}
			}
		})
	}
	defer workers.Wait()
	defer close(stopped)
	for range 4 {
		agent.StopWithTimeout(testcluster.Timeout)
		cluster.StartNode(agent)
		require.NoError(t, startTransfer(guest, nbd.CommandFlush, 0, nil)())
	}
}

func TestHandoverKeepsRequestsThatAnOutageDelays(t *testing.T) {
	cluster, agent, guest := startAttachedCluster(t)
	expected, actual := bytes.Repeat([]byte{7}, 4096), make([]byte, 4096)
	require.NoError(t, startTransfer(guest, nbd.CommandWrite, 0, actual)())
	require.NoError(t, startTransfer(guest, nbd.CommandFlush, 0, nil)())
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Pause())
	}
	require.NoError(t, startTransfer(guest, nbd.CommandWrite, 0, expected)()) // Before the pause, the agent could save it by itself.
	flushResult := make(chan error, 1)
	guest.Submit(nbd.Call{Command: nbd.CommandFlush, OnComplete: func(err error) { flushResult <- err }})
	for range 2 {
		agent.StopWithTimeout(testcluster.Timeout)
		require.NoError(t, agent.Start())
		testcluster.WaitUntil(t, "the agent handles SIGTERM", func() bool { return agent.CheckReadiness(t.Context()) == nil })
	}
	if len(flushResult) > 0 {
		t.Fatalf("the flush has returned %v while all units were paused", <-flushResult)
	}
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Resume())
	}
	require.NoError(t, <-flushResult)
	require.NoError(t, startTransfer(guest, nbd.CommandRead, 0, actual)())
	require.Equal(t, actual, expected)
}

func TestHandoverCreatesNoAttachment(t *testing.T) {
	cluster, agent, guest := startAttachedCluster(t)
	require.NoError(t, startTransfer(guest, nbd.CommandWrite, 0, make([]byte, 512))())
	agent.StopWithTimeout(testcluster.Timeout)
	paths, err := filepath.Glob(filepath.Join(agent.DataDirectory, "attachments", "*.json"))
	require.NoError(t, err)
	require.Equal(t, len(paths), 1)
	require.NoError(t, os.Remove(paths[0]))
	cluster.StartNode(agent)
	requireErrorText(t, startTransfer(guest, nbd.CommandWrite, 0, make([]byte, 512))(), "ended")
}

// The next agent cannot reach a keeper whose socket is deleted, so only the end of the connection lets the client reconnect.
func TestHandoverEndsConnectionAfterDeletionOfRuntimeDirectory(t *testing.T) {
	cluster, agent, guest := startAttachedCluster(t)
	require.NoError(t, startTransfer(guest, nbd.CommandFlush, 0, nil)())
	agent.StopWithTimeout(testcluster.Timeout)
	result := make(chan error, 1)
	guest.Submit(nbd.Call{Command: nbd.CommandFlush, OnComplete: func(err error) { result <- err }})
	require.NoError(t, os.RemoveAll(agent.RuntimeDirectory))
	cluster.StartNode(agent)
	testcluster.WaitUntil(t, "the keeper closes the connection", func() bool { return len(result) > 0 })
	requireErrorText(t, <-result, "ended")
}
