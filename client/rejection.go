package client

import (
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/writeback"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/retention"
)

// A unit can reject a completed write to an image: its disk is full, or the
// write covers part of a corrupt block. Repeating it would hang the file. Dropping
// it would let a repeated sync succeed without it. So the records stay in the log,
// which becomes a mediated one, and IsRejected holds. Until the server has saved them:
//
//   - A sync tries them again, and fails with the rejection. While the leader is freeing space for them, it repeats that instead: see returning_space.go.
//   - A mutation goes through the server at once, so it gets its own result and
//     the log does not grow. It removes what it overwrites from the log.
//   - A read of their ranges by their own File gets their data, once the server has confirmed
//     that they can still be saved. Other Files do not see them, since they may never be.
//   - They outlast the close of their File: see drain.go.
//   - The layout is still returned on a recall, so that its unit can be drained.
//     The server accepts the records later only if the attachment still has the image.
//     Such a recall saves nothing, so only the source's failed sync stops a migration.

const (
	// rejectionRetryInterval is the time between attempts that no request causes.
	rejectionRetryInterval = 2 * time.Second
	// deferralRetryInterval replaces it after errReplayDeferred, whose attempts carry no data.
	deferralRetryInterval = 500 * time.Millisecond
)

// mediateRejectedLog starts a recovery. If a unit has rejected a command, and the outcome
// of every other one is known, it moves the log to the server (safety rule 6).
func (n *inode) mediateRejectedLog() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.log.GetFailure() == writeback.FailureRejected || n.log.IsRejected() {
		n.log.Mediate()
		n.invalidateAllExtents()
	}
}

// invalidateAllExtents precedes a replay through the server, which commits other extents than the batches would.
// The saved writes stay: each record has dropped the sectors that it changes.
func (n *inode) invalidateAllExtents() {
	n.cache.Invalidate(base.WholeFile())
	n.calls.markStale(base.WholeFile())
	n.cancelBackgroundWork()
}

// keepRejectedRecords ends a recovery whose replay was rejected, and fails the pending syncs unless cause is transient.
func (n *inode) keepRejectedRecords(cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if waiters := n.log.DropBatches(); retry.IsTransient(cause) {
		for _, request := range slices.Backward(waiters) {
			n.waiting.pushFront(request)
		}
	} else {
		n.completeAll(waiters, cause)
	}
	n.log.EndRecovery()
	n.size = max(n.size, n.log.GetDataEnd()) // After a restart, nothing else knows how far they extend the file.
	n.recordRejection(cause)
}

func (n *inode) recordRejection(cause error) {
	if !n.log.IsRejected() {
		n.client.config.Logger.Warn("keeping unsynced writes that cannot be saved yet", "file", n.writers[0].name, "cause", cause)
	}
	retryInterval := rejectionRetryInterval
	if errors.Is(cause, errReplayDeferred) {
		retryInterval = deferralRetryInterval
	}
	n.log.Reject(cause, time.Now().Add(retryInterval))
	n.invalidateAllExtents()
}

// resolveRejection ends the step that tried to save the log for request, or for a recall if that is nil.
func (n *inode) resolveRejection(request *Request) error {
	n.mutex.Lock()
	cause, hasRecall, isReading := n.log.GetRejection(), len(n.recalls) > 0, n.inFlightCount > 0
	n.mutex.Unlock()
	switch {
	case request == nil && !hasRecall:
		return nil
	case request != nil && (request.Operation != operationClose || retry.IsTransient(cause)):
		return cause
	case isReading:
		return retry.ErrTransient
	case request == nil:
		return n.returnRecalledLayout(nil)
	case !slices.Contains(n.writers, request.file):
		return n.closeFile(request)
	case n.startDrainingFile(request, cause):
		return nil
	case n.client.config.RetentionDirectory != "": // A later client can replay them.
		n.abandonRequests(cause)
		return nil
	default:
		return n.dropRetainedWrites(cause)
	}
}

// planImmediateMutation returns the step for a mutation while the log has rejected records.
func (n *inode) planImmediateMutation(request *Request) step {
	isAligned := extentio.AlignOutward(request.remaining, base.SectorSize) == request.remaining
	conflictsWithLog := request.Operation != OperationAllocate && !isAligned && n.log.Overlaps(request.remaining)
	switch {
	case n.ignoresRejectedRecords(request.file) && n.writers[0].isDraining && n.holder != request.file:
		if n.inFlightCount > 0 {
			return nil
		}
		return (*inode).takeImageForWrite // The next attempt to save the records then drops them.
	case conflictsWithLog || !slices.Contains(n.writers, request.file):
		return (*inode).saveMediatedLog
	case n.inFlightCount > 0: // A discard must not free the storage under a read.
		return nil
	default:
		request.file.run, request.isIsolated = sequentialRun{}, true
		return (*inode).mutateImmediately
	}
}

// mutateImmediately sends a mutation through the server, and removes the records that it replaces.
func (n *inode) mutateImmediately(request *Request) error {
	sent := request.remaining
	err := n.mutateThroughServer(request)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	superseded := extentio.Map{{Range: sent, State: base.NoneData}}
	if err != nil { // The next attempt skips these.
		superseded = slices.Collect(request.saved.Clip(sent))
	}
	replacesRecord := func(extent base.Extent) bool { return n.log.Overlaps(extent.Range) }
	if request.Operation == OperationAllocate || !slices.ContainsFunc(superseded, replacesRecord) {
		return err
	}
	var records []retention.Record
	for _, record := range n.log.ListLiveRecords(request.file.isImage()) {
		records = writeback.AppendRemainder(records, record, superseded)
	}
	if err := n.log.Rewrite(records); err != nil {
		// The old records would replace the mutation, so it must not count as completed.
		request.remaining, request.saved, request.isFinished = sent, nil, false
		return errors.Join(n.log.GetRejection(), err)
	}
	if n.log.IsEmpty() {
		n.log.ResetRoute()
	}
	return err
}

// ignoresRejectedRecords reports whether the log has rejected records that belong to another File of the image.
func (n *inode) ignoresRejectedRecords(file *File) bool {
	return n.log.IsRejected() && n.writers[0] != file
}

// readOverRejectedRecords is the step for a read or a listing that depends on the rejected records.
func (n *inode) readOverRejectedRecords(request *Request) (err error) {
	if requested := request.remaining; request.Operation == operationListRegions {
		request.regions = []Region{{Offset: int64(requested.Start), Length: int64(requested.Length())}}
	} else if err := n.overlayRecords(request); err != nil {
		return err
	}

	// No read is answered from memory alone (safety rule 12).
	file := request.file
	err = n.checkRole(request)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case err != nil:
	case !file.hasRole(companion.ROLE_HOLDER) && !file.hasRole(companion.ROLE_CANDIDATE):
		n.log.RequireRecovery()
	default:
		request.finish(nil)
	}
	return err
}

// overlayRecords fills a read from the records. Only the rest is read through the server, since the blocks under them may be corrupt.
func (n *inode) overlayRecords(request *Request) error {
	for _, gap := range n.log.Overlay(request.remaining, request.getData(request.remaining)) {
		byteCount, err := n.epoch.Server.Read(n.client.lifetime, n.id, request.file.stateID, gap.Range.Start, gap.Data)
		if err != nil {
			return err
		}
		n.client.counters.mediatedReadBytes.Add(uint64(byteCount))
		clear(gap.Data[byteCount:])
	}
	return nil
}
