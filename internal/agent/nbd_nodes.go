package agent

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
)

// QEMU reconnects an NBD node only at its next request, and keeps the node's old socket until then, or until it deletes
// the node. So that socket proves that a node exists beside the open connections, also to the next agent.

// nodeRecord has the client's end of each connection of a system QEMU that has not ended with NBD_CMD_DISC.
type nodeRecord struct {
	attachmentKey
	Sockets []unixSocketID `json:"sockets"`
}

// listNodeSockets returns the recorded sockets that the client has not closed.
func (a *attachment) listNodeSockets() []unixSocketID {
	record, _ := a.table.records.nodes.load(a.key.getStoreKey()) // It is missing unless a system QEMU has connected.
	return slices.DeleteFunc(record.Sockets, func(socket unixSocketID) bool { return !socket.exists() })
}

// identifyNode precedes the addition of c to an attachment.
func (c *connection) identifyNode() (err error) {
	if !c.peer.isSystemQEMU {
		return nil
	}
	controlError := c.conn.Control(func(descriptor uintptr) { c.nodeSocket, err = identifyPeerSocket(int(descriptor)) })
	return cmp.Or(controlError, err)
}

// recordNodeLocked records whether the node of c exists.
func (a *attachment) recordNodeLocked(c *connection, exists bool) {
	if c.peer.isSystemQEMU && (!exists || a.hasOtherNode(c)) {
		a.recordHotPlug()
	}
	if c.nodeSocket == (unixSocketID{}) {
		return
	}
	sockets := slices.DeleteFunc(a.listNodeSockets(), func(socket unixSocketID) bool { return socket == c.nodeSocket })
	if exists {
		sockets = append(sockets, c.nodeSocket)
	}
	a.logFailure("cannot record the NBD nodes of a QEMU", a.table.records.nodes.save(nodeRecord{a.key, sockets}))
}

// hasOtherNode reports whether the client has a node other than that of c, connected or not.
func (a *attachment) hasOtherNode(c *connection) bool {
	return a.hasOtherOpenConnection(c) || slices.ContainsFunc(a.listNodeSockets(), func(socket unixSocketID) bool { return socket != c.nodeSocket })
}

// recordUnpluggedNodes keeps a new disk from resuming a, if QEMU has deleted all its nodes while they were disconnected.
func (a *attachment) recordUnpluggedNodes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	record, _ := a.table.records.nodes.load(a.key.getStoreKey()) // Without one, nothing is known.
	if a.phase == phaseActive && len(record.Sockets) > 0 && !slices.ContainsFunc(record.Sockets, unixSocketID.exists) {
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
