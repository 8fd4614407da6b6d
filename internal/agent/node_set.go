package agent

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// QEMU reconnects an NBD node only at its next request, and keeps the node's old socket until then, or until it deletes the node.
// Nothing tells a reconnection from a new node, so no connection is matched to an earlier one. See journal/decisions/users-of-an-image.md.

const (
	// nodeRetryTimeout exceeds the 16 s between QEMU's attempts to reconnect.
	nodeRetryTimeout = 20 * time.Second
	// The timeouts of a node are counted in polls, so that they exclude a pause of the agent or of QEMU.
	nodePollInterval = time.Second
	retryPollCount   = int(nodeRetryTimeout / nodePollInterval)
	// connectPollCount exceeds the time from the close of a socket to QEMU's first attempt, which follows at once.
	connectPollCount = 5
	// maxNodeCount bounds the unidentified nodes of a client that keeps reconnecting.
	maxNodeCount = 64
)

// nodeState is what is known about the node of a connection, in ascending order of certainty that it exists.
type nodeState int

const (
	nodeAbsent       nodeState = iota
	nodeRetrying               // Its socket is closed: it has reconnected, has been deleted, or connects within nodeRetryTimeout.
	nodeUnidentified           // Its socket is unknown.
	nodePresent                // The client has its socket.
)

// qemuNode is a connection of a system QEMU that has not ended with NBD_CMD_DISC.
type qemuNode struct {
	// Socket is the client's end. If that is unknown it has no Inode, and the Cookie of the agent's end.
	Socket unixSocketID `json:"socket"`
	// IsSuspect means that it opened a writable export beside another node, and has not passed its mirrorGuard.
	IsSuspect bool `json:"is_suspect,omitempty"`
	// isClosed means that this agent has found the socket closed, pollCount polls ago.
	isClosed  bool
	pollCount int
	// mayHaveFailed means that it was closed when this agent began to accept connections, or refused one.
	mayHaveFailed bool
}

func (n qemuNode) isUnidentified() bool { return n.Socket.Inode == 0 }

type nodeRecord struct {
	attachmentKey
	Nodes []qemuNode `json:"nodes"`
}

// nodeSet has the nodes of one attachment, and records them for the next agent. It is safe for concurrent use.
type nodeSet struct {
	records store[nodeRecord]
	key     attachmentKey

	mutex sync.Mutex
	nodes []qemuNode
}

// load continues the set of the previous agent. Without a record, as after release 0.4.0, the client may have any node.
func (s *nodeSet) load() {
	record, err := s.records.load(s.key.getStoreKey())
	if s.nodes = record.Nodes; err != nil {
		s.nodes = []qemuNode{{}}
	}
}

func (s *nodeSet) updateStatesLocked() {
	for index, node := range s.nodes {
		s.nodes[index].isClosed = node.isClosed || !node.isUnidentified() && !node.Socket.exists()
	}
}

// poll forgets the nodes that would have connected by now. It is called once in each nodePollInterval.
func (s *nodeSet) poll() error {
	return s.update(func(nodes []qemuNode) []qemuNode {
		mayConnectLate := sync.OnceValue(s.key.Peer.mayConnectLate)
		for index, node := range nodes {
			if nodes[index].pollCount = 0; node.isClosed && !mayConnectLate() {
				nodes[index].pollCount = node.pollCount + 1
			}
		}
		return slices.DeleteFunc(nodes, func(node qemuNode) bool { return node.pollCount > retryPollCount })
	})
}

// nodeSummary describes some nodes of a set.
type nodeSummary struct {
	state nodeState // The highest.
	// mayReconnect means that a node is retrying or unidentified.
	mayReconnect, hasSuspect bool
	// mayAwaitRetry means that an attempt of a retrying node may have failed, and mayBeConnecting that its first one may still come.
	mayAwaitRetry, mayBeConnecting bool
	nodeCount                      int
}

func (s nodeSummary) merge(other nodeSummary) nodeSummary {
	return nodeSummary{
		max(s.state, other.state), s.mayReconnect || other.mayReconnect, s.hasSuspect || other.hasSuspect,
		s.mayAwaitRetry || other.mayAwaitRetry, s.mayBeConnecting || other.mayBeConnecting, s.nodeCount + other.nodeCount,
	}
}

// summarizeOthers describes the nodes other than that of socket, which may be nil. Those of connected are present, even if unidentified.
func (s *nodeSet) summarizeOthers(socket *unixSocketID, connected ...unixSocketID) (summary nodeSummary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateStatesLocked()
	for _, node := range s.nodes {
		state := nodePresent
		switch {
		case socket != nil && node.Socket == *socket:
			continue
		case slices.Contains(connected, node.Socket):
		case node.isUnidentified():
			state = nodeUnidentified
		case node.isClosed:
			state = nodeRetrying
		}
		summary = summary.merge(nodeSummary{state, state != nodePresent, node.IsSuspect, node.mayHaveFailed, node.isClosed && node.pollCount < connectPollCount, 1})
	}
	return summary
}

// restartRetryTimeouts follows a refused handshake, or a time without a listener. A retrying node then sleeps before its next attempt.
func (s *nodeSet) restartRetryTimeouts() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateStatesLocked()
	for index, node := range s.nodes {
		s.nodes[index].pollCount, s.nodes[index].mayHaveFailed = 0, node.isClosed
	}
}

// add keeps a node that the previous agent has recorded.
func (s *nodeSet) add(added qemuNode) error {
	return s.update(func(nodes []qemuNode) []qemuNode {
		if slices.ContainsFunc(nodes, func(node qemuNode) bool { return node.Socket == added.Socket }) {
			return nodes
		}
		if index := slices.IndexFunc(nodes, qemuNode.isUnidentified); index >= 0 && added.isUnidentified() && len(nodes) >= maxNodeCount {
			nodes = slices.Delete(nodes, index, index+1)
		}
		return append(nodes, added)
	})
}

func (s *nodeSet) remove(socket unixSocketID) error {
	return s.update(func(nodes []qemuNode) []qemuNode {
		return slices.DeleteFunc(nodes, func(node qemuNode) bool { return node.Socket == socket })
	})
}

// recordWriter follows modifications that no block job has sent. The node of socket
// is then the process's disk, and is known from now on, so it replaces the unidentified ones.
func (s *nodeSet) recordWriter(socket unixSocketID) error {
	return s.update(func(nodes []qemuNode) []qemuNode {
		index := slices.IndexFunc(nodes, func(node qemuNode) bool { return node.Socket == socket })
		if index < 0 {
			return nodes
		}
		nodes[index].IsSuspect = false
		return slices.DeleteFunc(nodes, func(node qemuNode) bool { return node.isUnidentified() && node.Socket != socket })
	})
}

// update leaves no outdated record after a failure.
func (s *nodeSet) update(change func([]qemuNode) []qemuNode) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateStatesLocked()
	nodes := change(slices.Clone(s.nodes))
	isRecorded := slices.EqualFunc(nodes, s.nodes, func(a, b qemuNode) bool { return a.Socket == b.Socket && a.IsSuspect == b.IsSuspect })
	if s.nodes = nodes; isRecorded {
		return nil
	}
	if err := s.records.save(nodeRecord{s.key, nodes}); err != nil {
		return errors.Join(err, s.records.remove(s.key.getStoreKey()))
	}
	return nil
}
