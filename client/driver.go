package client

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/client/writeback"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/wait"
)

type batch = writeback.Batch[*Request]

// pipelineDriver implements writeback.Driver. Its methods are called with the inode's mutex.
type pipelineDriver struct{ inode *inode }

func (d pipelineDriver) NewCompleter(b *batch) initiator.Completer {
	return initiator.CompleterFunc(func(command *initiator.Command, err error) { d.inode.finishCommand(b, command, err) })
}

func (d pipelineDriver) EnqueueCommands(commands []*extentio.Command) {
	d.inode.sessions.Enqueue(commands)
}

func (d pipelineDriver) StartCommit(b *batch, ranges []base.FileRange, size base.FileOffset) {
	n, e, stateID := d.inode, d.inode.epoch, d.inode.layoutStateID
	go func() {
		outcome := e.commitLayout(n.id, stateID, ranges, size)
		n.mutex.Lock()
		n.pipeline.FinishCommit(b, outcome)
		n.advanceAndUnlock()
	}()
}

func (d pipelineDriver) CompleteWaiter(request *Request, err error) { d.inode.complete(request, err) }

func (n *inode) finishCommand(b *batch, command *initiator.Command, err error) {
	n.mutex.Lock()
	outcome := writeback.OutcomeSucceeded
	switch {
	case err == nil:
	case scsi.IsRejection(err): // It concerns no other file, so the session stays.
		outcome = writeback.OutcomeRejected
	default:
		outcome = writeback.OutcomeUnknown
		n.epoch.checkRevocation(err)
		// The unit may have dropped other files' cached writes too. Ending the session makes them replay.
		n.sessions.Get(b.FindUnit(command)).Close()
	}
	wasLast := n.pipeline.FinishCommand(b, outcome)
	if wasLast {
		n.advanceAndUnlock()
	} else {
		n.mutex.Unlock()
	}
}

// commitLayout performs one LAYOUTCOMMIT. After a transient error it returns late, so that the next attempt backs off.
func (e *epoch) commitLayout(id base.FileID, stateID nfsclient.StateID, ranges []base.FileRange, size base.FileOffset) writeback.Outcome {
	err := e.session.CommitLayout(e.lifetime, id, stateID, ranges, size)
	e.checkRevocation(err)
	switch {
	case err == nil:
		return writeback.OutcomeSucceeded
	case isTransient(err):
		wait.Sleep(e.lifetime, serverRetryDelay)
	default: // The server and this client disagree about the layout. A new key resets both.
		e.revoke(err)
	}
	if e.lifetime.Err() != nil {
		return writeback.OutcomeUnknown
	}
	return writeback.OutcomeRejected
}
