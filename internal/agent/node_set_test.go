package agent

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

// addTestNode returns the function with which the client closes the node's socket.
func addTestNode(t *testing.T, nodes *nodeSet) (_ unixSocketID, closeSocket func()) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	socket, err := identifyPeerSocket(descriptors[0])
	require.NoError(t, err)
	require.NoError(t, unix.Close(descriptors[0]))
	require.NoError(t, nodes.add(qemuNode{Socket: socket}))
	return socket, func() { require.NoError(t, unix.Close(descriptors[1])) }
}

func requireOtherNodes(t *testing.T, nodes *nodeSet, socket unixSocketID, expected nodeState) {
	t.Helper()
	if actual := nodes.summarizeOthers(&socket).state; actual != expected {
		t.Fatalf("the other nodes have state %d, expected %d", actual, expected)
	}
}

func restartNodeSet(previous *nodeSet) *nodeSet {
	nodes := &nodeSet{records: previous.records}
	nodes.load()
	return nodes
}

func pollNodes(t *testing.T, nodes *nodeSet, count int) {
	for range count {
		require.NoError(t, nodes.poll())
	}
}

func TestClosedNodeCountsUntilItsRetriesHaveEnded(t *testing.T) {
	nodes := &nodeSet{records: store[nodeRecord]{t.TempDir()}}
	_, closeDisk := addTestNode(t, nodes)
	nodes = restartNodeSet(nodes)
	second, closeSecond := addTestNode(t, nodes)
	defer closeSecond()
	pollNodes(t, nodes, 2*retryPollCount)
	requireOtherNodes(t, nodes, second, nodePresent)

	closeDisk()
	for _, interrupt := range []func(){func() { nodes.restartRetryTimeouts() }, func() { nodes = restartNodeSet(nodes) }, func() {}} {
		requireOtherNodes(t, nodes, second, nodeRetrying)
		pollNodes(t, nodes, retryPollCount)
		requireOtherNodes(t, nodes, second, nodeRetrying)
		interrupt()
	}
	pollNodes(t, nodes, 1)
	requireOtherNodes(t, nodes, second, nodeAbsent)
}

func TestClosedNodeOfAStoppedProcessIsNotForgotten(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "infinity")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	signal := func(signal unix.Signal, event int) {
		require.NoError(t, command.Process.Signal(signal))
		require.NoError(t, unix.Waitid(unix.P_PID, command.Process.Pid, new(unix.Siginfo), event, nil))
	}
	nodes := &nodeSet{records: store[nodeRecord]{t.TempDir()}, key: attachmentKey{Peer: process{PID: command.Process.Pid}}}
	_, closeDisk := addTestNode(t, nodes)
	closeDisk()
	signal(unix.SIGSTOP, unix.WSTOPPED)
	pollNodes(t, nodes, 2*retryPollCount)
	signal(unix.SIGCONT, unix.WCONTINUED)
	pollNodes(t, nodes, retryPollCount)
	requireOtherNodes(t, nodes, unixSocketID{}, nodeRetrying)
	pollNodes(t, nodes, 1)
	requireOtherNodes(t, nodes, unixSocketID{}, nodeAbsent)
}

func TestMissingNodeRecordCountsAsANodeUntilOneWrites(t *testing.T) {
	nodes := restartNodeSet(&nodeSet{records: store[nodeRecord]{t.TempDir()}})
	socket, closeSocket := addTestNode(t, nodes)
	defer closeSocket()
	nodes = restartNodeSet(nodes)
	requireOtherNodes(t, nodes, socket, nodeUnidentified)
	require.NoError(t, nodes.recordWriter(socket))
	requireOtherNodes(t, restartNodeSet(nodes), socket, nodeAbsent)
}
