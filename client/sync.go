package client

import (
	"slices"

	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/retention"
)

// A migration's last flush is what stops a revoked guest from continuing on another host.
// So every sync of an attachment needs proof that it was not revoked when the sync began
// (safety rule 12). Saving its own writes is that proof. A sync that has none, or only zeroings of holes,
// asks a unit whether the key is live, if the role is current, and otherwise asks the server.

// startSyncRequest starts an OperationSync.
func (n *inode) startSyncRequest(request *Request) (prerequisite step, isStarted bool) {
	file := request.file
	if !file.isImage() || file.writeRefusal != nil || file.isWriter && (n.log.IsMediated() || n.log.ChangesStorage()) {
		request.isConfirmed = true
	}
	switch {
	case request.isConfirmed && n.log.IsRejected() && !slices.Contains(n.writers, file):
		n.complete(request, nil)
	case request.isConfirmed && n.log.IsMediated():
		return (*inode).saveMediatedLog, false
	case request.isConfirmed:
		n.startSync(request)
	case !file.attachment.isCurrent || file.hasRole(companion.ROLE_YIELDED):
		return (*inode).confirmSync, false
	default:
		return n.startKeyCheck(request)
	}
	return nil, true
}

// startKeyCheck asks a unit, or else the server.
func (n *inode) startKeyCheck(request *Request) (prerequisite step, isStarted bool) {
	unit, isLinked := n.selectKeyCheckUnit(request.file)
	if !isLinked {
		return (*inode).confirmSync, false
	}
	check := &keyCheck{inode: n, request: request, logEnd: n.log.End()}
	check.commands.AddKeyCheck(unit)
	n.enqueueCommands(check.commands.Commands(), check, false)
	return nil, true
}

// confirmSync is the step that gets the proof from the server.
func (n *inode) confirmSync(request *Request) error {
	return n.confirmWaitingSyncs(request.file, func() error { return n.checkWritable(request) })
}

// confirmWaitingSyncs runs call within a step. Its success is the proof for every sync of file that waits when it starts.
func (n *inode) confirmWaitingSyncs(file *File, call func() error) error {
	n.mutex.Lock()
	syncs := slices.DeleteFunc(n.waiting.list(), func(other *Request) bool { return other.Operation != OperationSync || other.file != file })
	n.mutex.Unlock()
	if err := call(); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, request := range syncs {
		request.isConfirmed = true
	}
	return nil
}

// keyCheck is the command that gets the proof from a unit.
type keyCheck struct {
	inode    *inode
	request  *Request
	logEnd   retention.Sequence // The sync covers the records before it.
	commands extentio.CommandList
}

// Complete implements initiator.Completer.
func (c *keyCheck) Complete(command *initiator.Command, err error) {
	n := c.inode
	n.mutex.Lock()
	n.inFlightCount--
	err = extentio.CheckResult(command, err)
	isFinal := n.checkReadResult(err)
	if isFinal && (err != nil || n.log.Start() >= c.logEnd) {
		n.complete(c.request, err)
	} else {
		c.request.isConfirmed = isFinal
		n.waiting.pushFront(c.request)
	}
	n.advanceAndUnlock()
}
