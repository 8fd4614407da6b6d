package client

import (
	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/client/internal/writeback"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/wait"
)

// This file sends the commands and commits that inode.log asks for, and reports their results to it.

type batch = writeback.Batch[*Request]

func (n *inode) startSync(request *Request) {
	if n.flush(); !n.log.WaitForSentFlush(request) {
		n.complete(request, request.err)
	}
}

func (n *inode) sendHeldRecords() { n.enqueueRecords(n.log.TakeHeldCommands(n.cache.Extents)) }

func (n *inode) flush() { n.enqueueRecords(n.log.TakeFlushCommands(n.cache.Extents)) }

func (n *inode) enqueueRecords(commands []*extentio.Command, dataSize int) {
	n.links.Enqueue(commands)
	n.inFlightCount += len(commands)
	n.client.counters.directWriteBytes.Add(uint64(dataSize))
}

// completeBatchCommand is the writeback.CompletionFunc of the log.
func (n *inode) completeBatchCommand(b *batch, command *initiator.Command, err error) {
	n.mutex.Lock()
	switch {
	case err == nil:
	case scsi.IsRejection(err): // It concerns no other file, so the session stays.
		n.log.Fail(b, writeback.FailureRejected)
	default:
		n.log.Fail(b, writeback.FailureUnsettled)
		n.epoch.CheckRevocation(err)
		// The unit may have dropped other files' cached writes too. Ending the session makes them replay.
		n.links.Find(b.GetUnit(command)).Session.Close()
	}
	n.countCompletionAndUnlock(b)
}

func (n *inode) countCompletionAndUnlock(b *batch) {
	n.inFlightCount--
	if !n.log.CountCompletion(b) {
		n.mutex.Unlock()
		return
	}
	for oldest := n.log.GetFlushedBatch(); oldest != nil; oldest = n.log.GetFlushedBatch() {
		if oldest.NeedsCommit() {
			n.inFlightCount++
			go n.commitBatch(oldest, n.log.StartCommit(), n.epoch, n.cache.StateID)
		} else {
			n.recordSavedWrites(oldest.End())
			n.completeAll(n.log.Retire(), nil)
		}
	}
	n.advanceAndUnlock()
}

func (n *inode) commitBatch(b *batch, update writeback.Update, e *session.Epoch, stateID nfsclient.StateID) {
	ranges := make([]base.FileRange, len(update.Extents))
	for index, extent := range update.Extents {
		ranges[index] = extent.Range
	}
	err := e.Server.CommitLayout(e.Lifetime, n.id, stateID, ranges, update.Size)
	e.CheckRevocation(err)
	isRejected := nfsclient.HasStatus(err, nfsv4.NFS4ERR_NOSPC) // No unit accepts the metadata archive.
	if retry.IsTransient(err) {
		wait.Sleep(e.Lifetime, serverRetryDelay)
	} else if err != nil && !isRejected {
		// The server and this client disagree about the layout. A new key resets both.
		e.Revoke(err)
	}

	n.mutex.Lock()
	if err == nil {
		n.committedSize = max(n.committedSize, update.Size)
		b.ClearUpdate()
	} else if e.Lifetime.Err() != nil {
		n.log.Fail(b, writeback.FailureUnsettled)
	} else if isRejected {
		n.log.Fail(b, writeback.FailureRejected)
	}
	n.countCompletionAndUnlock(b)
}
