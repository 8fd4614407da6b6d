package agent

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
)

// QEMU reconnects an NBD node only at its next request, and keeps the node's old socket until then, or until it deletes
// the node. So that socket proves that a node exists beside the open connections, also to the next agent.

// qemuNode is a connection of a system QEMU that has not ended with NBD_CMD_DISC.
type qemuNode struct {
	Socket unixSocketID `json:"socket"` // The client's end.
	// IsUnguarded means that the node is known not to be the target of a block job.
	IsUnguarded bool `json:"is_unguarded,omitempty"`
}

type nodeRecord struct {
	attachmentKey
	Nodes []qemuNode `json:"nodes"`
}

// listNodes returns the recorded nodes, by whether the client still has their sockets.
func (a *attachment) listNodes() (existing, closed []qemuNode) {
	record, _ := a.table.records.nodes.load(a.key.getStoreKey()) // It is missing unless a system QEMU has connected.
	for _, node := range record.Nodes {
		if node.Socket.exists() {
			existing = append(existing, node)
		} else {
			closed = append(closed, node)
		}
	}
	return existing, closed
}

// identifyNode precedes the addition of c to an attachment.
func (c *connection) identifyNode() (err error) {
	if !c.peer.isSystemQEMU {
		return nil
	}
	controlError := c.conn.Control(func(descriptor uintptr) { c.node.Socket, err = identifyPeerSocket(int(descriptor)) })
	return cmp.Or(controlError, err)
}

// addNodeLocked follows the addition of c. QEMU flushes a writable node before it deletes
// that, which ends with NBD_CMD_DISC. So c is the reconnection of one whose socket is closed.
func (a *attachment) addNodeLocked(c *connection) {
	if !c.peer.isSystemQEMU || a.disk != nil {
		return
	}
	_, closed := a.listNodes()
	c.node.IsUnguarded = !c.isAdopted && len(closed) > 0 && !slices.ContainsFunc(closed, func(node qemuNode) bool { return !node.IsUnguarded })
	if a.hasOtherNode(c) {
		a.recordHotPlug()
	}
	a.replaceNodeLocked(c, c.node)
}

// removeNodeLocked follows NBD_CMD_DISC.
func (a *attachment) removeNodeLocked(c *connection) {
	if c.peer.isSystemQEMU {
		a.recordHotPlug()
		a.replaceNodeLocked(c)
	}
}

// recordUnguardedNode spares the reconnections of c a guard.
func (a *attachment) recordUnguardedNode(c *connection) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if slices.Contains(a.listConnections(), c) {
		a.replaceNodeLocked(c, qemuNode{c.node.Socket, true})
	}
}

// replaceNodeLocked also forgets the nodes whose sockets are closed.
func (a *attachment) replaceNodeLocked(c *connection, replacements ...qemuNode) {
	if c.node.Socket == (unixSocketID{}) {
		return
	}
	nodes, _ := a.listNodes()
	nodes = append(slices.DeleteFunc(nodes, func(node qemuNode) bool { return node.Socket == c.node.Socket }), replacements...)
	a.logFailure("cannot record the NBD nodes of a QEMU", a.table.records.nodes.save(nodeRecord{a.key, nodes}))
}

// hasOtherNode reports whether the client has a node other than that of c, connected or not.
func (a *attachment) hasOtherNode(c *connection) bool {
	nodes, _ := a.listNodes()
	return a.hasOtherOpenConnection(c) || slices.ContainsFunc(nodes, func(node qemuNode) bool { return node.Socket != c.node.Socket })
}

// recordUnpluggedNodes keeps a new disk from resuming a, if QEMU has deleted all its nodes while they were disconnected.
func (a *attachment) recordUnpluggedNodes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing, closed := a.listNodes(); a.phase == phaseActive && len(existing) == 0 && len(closed) > 0 {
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
