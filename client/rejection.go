package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/client/writeback"
	"github.com/fencefs/fencefs/internal/extentio"
)

// A unit can reject a write that has already completed: its disk is full, or the
// write covers part of a corrupt block. Repeating it would hang the file. Dropping
// it would let a repeated sync succeed without it. So the records stay in the log,
// which becomes a mediated one, and the pipeline has a Rejection. Until the server has saved them:
//
//   - A sync tries them again, and fails with the rejection.
//   - A mutation goes through the server at once, so it gets its own result and
//     the log does not grow. It removes what it overwrites from the log.
//   - A read of their ranges gets their data.
//   - An image's layout is still returned on a recall, so that its unit can be drained.
//     The server accepts the records later only if the attachment still has the image.
//     Such a recall saves nothing, so only the source's failed sync stops a migration.

const (
	// rejectionRetryInterval is the time between attempts that no request causes.
	rejectionRetryInterval = 2 * time.Second
	// ownerReturnTimeout is how long the rejected records of an earlier process wait for their owner's Open.
	ownerReturnTimeout = 2 * time.Minute
)

// mediateRejectedLog starts a recovery. If a unit has rejected a command, and the outcome
// of every other one is known, it moves the log to the server (safety rule 6).
func (n *inode) mediateRejectedLog() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.pipeline.IsRejected() {
		n.pipeline.Mediate()
		n.invalidateAllExtents()
	}
}

// invalidateAllExtents precedes a replay through the server, which commits other extents than the batches would.
func (n *inode) invalidateAllExtents() {
	n.cache.Invalidate(base.WholeFile())
	n.prefetch.reset()
	n.discards = discardPolicy{}
}

// keepRejectedRecords ends a recovery whose replay was rejected, and fails the pending syncs.
func (n *inode) keepRejectedRecords(cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.recordRejection(cause)
	n.pipeline.KeepRejected(cause)
}

func (n *inode) recordRejection(cause error) {
	if n.pipeline.Rejection() == nil {
		n.client.config.Logger.Warn("keeping unsynced writes that a unit rejects", "file", n.writers[0].name, "cause", cause)
	}
	n.pipeline.SetRejection(cause)
	n.mediatedSaveTime = time.Now().Add(rejectionRetryInterval)
	n.invalidateAllExtents()
}

// resolveRejection ends the step that tried to save the log for request, or for a recall if that is nil.
func (n *inode) resolveRejection(request *Request) error {
	n.mutex.Lock()
	cause, hasRecall, isReading := n.pipeline.Rejection(), len(n.recalls) > 0, !n.isQuiescent()
	n.mutex.Unlock()
	switch {
	case request == nil && !hasRecall:
		return nil
	case request != nil && request.Operation != operationClose:
		return cause
	case isReading:
		return errTransient
	case request == nil && n.writers[0].isImage():
		return n.returnRecalledLayout(nil)
	case request != nil && !slices.Contains(n.writers, request.file):
		return n.closeFile(request)
	case n.client.leavesLogsToSuccessor():
		n.abandonRequests(cause)
		return nil
	default:
		return n.dropDirtyRecords(cause)
	}
}

// leavesLogsToSuccessor reports whether the client is closing, and a later one can replay its logs.
func (c *Client) leavesLogsToSuccessor() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClosing && c.config.RetentionDirectory != ""
}

// releaseAfterReplay closes a File that was opened to replay the log of an earlier process.
func (f *File) releaseAfterReplay() {
	f.Submit(&Request{Operation: OperationSync, OnComplete: func(_ *Request, err error) {
		if errors.Is(err, ErrWriteRejected) {
			time.AfterFunc(ownerReturnTimeout, func() { f.release() })
		} else {
			f.release()
		}
	}})
}

func (f *File) getSizeMode() writeback.SizeMode {
	if f.isImage() {
		return writeback.SizeFixed
	}
	return writeback.SizeVariable
}

// planImmediateMutation returns the step for a mutation while the log has rejected records.
func (n *inode) planImmediateMutation(request *Request) step {
	isAligned := extentio.AlignOutward(request.remaining, base.SectorSize) == request.remaining
	isRemovable := isAligned && request.file.getSizeMode().CanSupersede(request.isZeroing())
	conflictsWithLog := request.Operation != OperationAllocate && !isRemovable && n.pipeline.IsDirty(request.remaining)
	switch {
	case conflictsWithLog || !slices.Contains(n.writers, request.file):
		return (*inode).saveMediatedLog
	case !n.isQuiescent(): // A discard must not free the storage under a read.
		return nil
	default:
		request.file.run, request.isIsolated = sequentialRun{}, true
		return (*inode).mutateImmediately
	}
}

// mutateImmediately sends a mutation through the server, and removes the records that it replaces.
func (n *inode) mutateImmediately(request *Request) error {
	err := n.mutateThroughServer(request)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err != nil || request.Operation == OperationAllocate || !n.pipeline.IsDirty(request.remaining) {
		return err
	}
	err = n.pipeline.RemoveSuperseded(request.remaining, request.file.getSizeMode())
	if err != nil {
		// The old records would replace the mutation, so it must not count as completed.
		return errors.Join(n.pipeline.Rejection(), fmt.Errorf("rewrite the retention log: %w", err))
	}
	return nil
}

// readOverRejectedRecords is the step for a read or a listing that depends on the rejected records.
func (n *inode) readOverRejectedRecords(request *Request) error {
	requested := request.remaining
	if request.Operation == operationListRegions {
		request.regions = []Region{{Offset: int64(requested.Start), Length: int64(requested.Length())}}
	} else {
		data := request.getData(requested)
		byteCount, err := n.epoch.session.Read(n.client.lifetime, n.id, request.file.stateID, requested.Start, data)
		if err != nil {
			return err
		}
		n.client.counters.mediatedReadBytes.Add(uint64(byteCount))
		clear(data[byteCount:]) // The records may extend the file.
		for record := range n.pipeline.Records() {
			if record.Range.Overlaps(requested) {
				part := record.Clip(requested)
				target := request.getData(part.Range)
				clear(target[copy(target, part.Data):])
			}
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	request.finish(nil)
	return nil
}
