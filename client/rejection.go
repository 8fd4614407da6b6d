package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/retention"
)

// A unit can reject a write that has already completed: its disk is full, or the
// write covers part of a corrupt block. Repeating it would hang the file. Dropping
// it would let a repeated sync succeed without it. So the records stay in the log,
// which becomes a mediated one, and inode.rejection is set. Until the server has saved them:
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
	failure := n.openBatch.failure
	for _, b := range n.flushingBatches {
		failure = max(failure, b.failure)
	}
	if failure == failureRejected || n.rejection != nil {
		n.isLogMediated = true
		n.invalidateAllExtents()
	}
}

// invalidateAllExtents precedes a replay through the server, which commits other extents than the batches would.
func (n *inode) invalidateAllExtents() {
	n.invalidateExtents(base.WholeFile())
	n.prefetch.reset()
	n.discards = discardPolicy{}
}

// keepRejectedRecords ends a recovery whose replay was rejected, and fails the pending syncs.
func (n *inode) keepRejectedRecords(cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	syncs, _ := n.mergeBatches()
	n.completeAll(&syncs, cause)
	n.mustRecover, n.mustRegrant = false, false
	for record := range n.log.All() { // After a restart, nothing else knows how far they extend the file.
		if record.Data != nil {
			n.size = max(n.size, record.Range.End-base.FileOffset(record.PaddingSize))
		}
	}
	n.recordRejection(cause)
}

func (n *inode) recordRejection(cause error) {
	if n.rejection == nil {
		n.client.config.Logger.Warn("keeping unsynced writes that a unit rejects", "file", n.writers[0].name, "cause", cause)
	}
	n.rejection, n.isLogMediated, n.mediatedSaveTime = cause, true, time.Now().Add(rejectionRetryInterval)
	n.invalidateAllExtents()
}

// resolveRejection ends the step that tried to save the log for request, or for a recall if that is nil.
func (n *inode) resolveRejection(request *Request) error {
	n.mutex.Lock()
	cause, hasRecall, isReading := n.rejection, len(n.recalls) > 0, n.inFlightCount > 0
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
		return n.dropRetainedWrites(cause)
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

func (n *inode) overlapsLog(fileRange base.FileRange) bool {
	_, hasOverlap := n.log.FindOverlap(fileRange, n.log.Start(), n.log.End())
	return hasOverlap
}

// canSupersede reports whether a mutation makes earlier records of its range unnecessary.
// A zeroing does not in an ordinary file, whose size they may extend.
func canSupersede(file *File, isZeroing bool) bool { return !isZeroing || file.isImage() }

// planImmediateMutation returns the step for a mutation while the log has rejected records.
func (n *inode) planImmediateMutation(request *Request) step {
	isAligned := extentio.AlignOutward(request.remaining, base.SectorSize) == request.remaining
	isRemovable := isAligned && canSupersede(request.file, request.isZeroing())
	conflictsWithLog := request.Operation != OperationAllocate && !isRemovable && n.overlapsLog(request.remaining)
	switch {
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
	err := n.mutateThroughServer(request)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err != nil || request.Operation == OperationAllocate || !n.overlapsLog(request.remaining) {
		return err
	}
	var superseded extentio.Map
	superseded.Insert(base.Extent{Range: request.remaining, State: base.NoneData})
	var records []retention.Record
	for _, record := range n.listLiveRecords(request.file) {
		records = appendRemainder(records, record, superseded)
	}
	err = n.log.Rewrite(records)
	if err != nil {
		// The old records would replace the mutation, so it must not count as completed.
		return errors.Join(n.rejection, fmt.Errorf("rewrite the retention log: %w", err))
	}
	n.flushedEnd, n.sentEnd, n.acknowledgedEnd = n.log.Start(), n.log.Start(), 0
	if n.log.IsEmpty() {
		n.rejection, n.isLogMediated = nil, false
	}
	return nil
}

// listLiveRecords returns the records in order, without the whole blocks that later ones replace.
func (n *inode) listLiveRecords(file *File) (records []retention.Record) {
	var superseded extentio.Map
	for _, record := range slices.Backward(slices.Collect(n.log.All())) {
		records = appendRemainder(records, record, superseded)
		blocks := extentio.AlignInward(record.Range, base.BlockSize)
		if !blocks.IsEmpty() && canSupersede(file, record.Data == nil) {
			superseded.Insert(base.Extent{Range: blocks, State: base.NoneData})
		}
	}
	slices.Reverse(records)
	return records
}

// appendRemainder appends the parts of record that lie outside superseded.
func appendRemainder(records []retention.Record, record retention.Record, superseded extentio.Map) []retention.Record {
	for remaining := record.Range; ; {
		gap, hasGap := superseded.FindGap(remaining)
		if !hasGap {
			return records
		}
		records, remaining.Start = append(records, record.Clip(gap)), gap.End
	}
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
		for record := range n.log.All() {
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
