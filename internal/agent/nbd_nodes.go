package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/wait"
)

const nodeRecordFailure = "cannot record the NBD nodes of a QEMU"

// identifyNode precedes the addition of c to an attachment.
func (c *connection) identifyNode() (err error) {
	if !c.peer.isSystemQEMU {
		return nil
	}
	controlError := c.conn.Control(func(descriptor uintptr) {
		if c.nodeSocket, err = identifyPeerSocket(int(descriptor)); err != nil {
			cookie, _ := unix.GetsockoptUint64(int(descriptor), unix.SOL_SOCKET, unix.SO_COOKIE) // Every socket has one.
			c.nodeSocket = unixSocketID{Cookie: cookie}
		}
	})
	return cmp.Or(controlError, err)
}

// summarizeOtherNodes describes the nodes of the process of a on its image, on any socket, apart from that of c.
func (a *attachment) summarizeOtherNodes(c *connection) (summary nodeSummary, isConnected bool) {
	for _, other := range a.listPeerAttachments() {
		if other.imageID == a.imageID {
			var connected []unixSocketID
			for _, sibling := range other.listConnections() {
				if sibling != c && sibling.isOpen() {
					connected, isConnected = append(connected, sibling.nodeSocket), true
				}
			}
			summary = summary.merge(other.nodes.summarizeOthers(&c.nodeSocket, connected...))
		}
	}
	if isConnected {
		summary.state = nodePresent
	}
	return summary, isConnected
}

// addNodeLocked follows the addition of c.
func (a *attachment) addNodeLocked(c *connection) {
	if !c.peer.isSystemQEMU || a.disk != nil {
		return
	}
	if a.hasOtherOpenConnection(c) || a.nodes.summarizeOthers(&c.nodeSocket).state == nodePresent {
		a.recordHotPlug()
	}
	others, _ := a.summarizeOtherNodes(c)
	a.logFailure(nodeRecordFailure, a.nodes.add(qemuNode{Socket: c.nodeSocket, IsSuspect: others.state == nodePresent && !a.record.IsReadOnly}))
}

// removeNodeLocked follows NBD_CMD_DISC, and returns what remains.
func (a *attachment) removeNodeLocked(c *connection) nodeSummary {
	if !c.peer.isSystemQEMU {
		return nodeSummary{}
	}
	a.recordHotPlug()
	a.logFailure(nodeRecordFailure, a.nodes.remove(c.nodeSocket))
	return a.nodes.summarizeOthers(nil)
}

// watchNodes polls the nodes of a while one of them is disconnected, until ctx ends.
func (a *attachment) watchNodes(ctx context.Context) {
	for {
		if a.nodes.summarizeOthers(nil).nodeCount <= len(a.listConnections()) {
			select {
			case <-ctx.Done():
				return
			case <-a.nodeRequests:
			}
		} else if !wait.Sleep(ctx, nodePollInterval) {
			return
		} else {
			a.pollNodes()
		}
	}
}

// pollNodes ends a once QEMU has deleted its last nodes while they were disconnected, which it does without NBD_CMD_DISC.
// A writable attachment also needs that of another node, because its end would forget a revocation.
func (a *attachment) pollNodes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.phase != phaseActive {
		return
	}
	a.logFailure(nodeRecordFailure, a.nodes.poll())
	nodes := a.nodes.summarizeOthers(nil)
	areDeleted := nodes.state <= nodeRetrying && !nodes.mayAwaitRetry && !nodes.mayBeConnecting
	wasRefused := a.isBarred.Load() || a.file.Load() == nil // The connection of a revokedDevice is no node.
	if areDeleted && len(a.listConnections()) == 0 && (a.record.IsReadOnly || a.isClosed.Load()) && !wasRefused {
		a.removeConnectionLocked(nil, true)
	}
}

// checkReconnectionLocked fails if c, whose socket has another image than a, is a new disk.
func (a *attachment) checkReconnectionLocked(c *connection) error {
	refusal := c.socket.checkImage(a.imageID)
	switch {
	case a.record.ImageID == 0 || a.record.IsUnplugged:
		return refusal
	case c.isAdopted || a.disk != nil, !c.peer.isSystemQEMU && !a.hasOtherOpenConnection(c):
		return nil
	case !c.peer.isSystemQEMU || !a.nodes.summarizeOthers(nil).mayReconnect:
		return refusal
	case time.Now().Before(a.handshakeRetryDeadline):
		a.handshakeRetryDeadline = time.Time{}
		return nil
	}
	// QEMU repeats the refused handshake of a reconnection, and fails the open of a new node.
	a.handshakeRetryDeadline = time.Now().Add(nodeRetryTimeout)
	return fmt.Errorf("%w, and use the path that it prints for a new disk; do not repeat this open", refusal)
}

// recordUnpluggedNodes keeps a new disk from resuming a, if QEMU has deleted all its nodes while they were disconnected.
func (a *attachment) recordUnpluggedNodes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.phase == phaseActive && a.nodes.summarizeOthers(nil).state == nodeRetrying {
		a.logFailure("cannot update an attachment record", a.saveUnpluggedLocked(true))
	}
}

// hotPlugRecord marks a running QEMU that has deleted a node of an export, or has had two.
// Its command line then no longer describes that export's connections. It outlasts the attachment.
type hotPlugRecord struct{ attachmentKey }

// recordHotPlug also removes the records of processes that have exited.
func (a *attachment) recordHotPlug() {
	hotPlugs := a.table.records.hotPlugs
	records, _, _ := hotPlugs.list() // A record that stays only occupies space.
	for _, record := range records {
		if record.Peer.hasExited() {
			_ = hotPlugs.remove(record.getStoreKey())
		}
	}
	a.logFailure("cannot record that a QEMU has changed its NBD nodes", hotPlugs.save(hotPlugRecord{a.key}))
}

func (a *attachment) mayHaveHotPluggedNode() bool {
	_, err := a.table.records.hotPlugs.load(a.key.getStoreKey())
	return !errors.Is(err, fs.ErrNotExist)
}
