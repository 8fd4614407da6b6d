package reusewriter

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// WaitForPendingFrees returns once the reuse logs have the selected discards and truncations; see metadata.PendingFree. It waits
// for a unit that is down. Only a cluster that has had a backup also waits for one that has begun to reject every write since ProbeFrees.
func (c *Cluster) WaitForPendingFrees(ctx context.Context, isSelected func(metadata.PendingFree) bool) error {
	state := c.leader.Clone()
	for id, last := range state.FindLastFrees(isSelected) {
		if err := c.waitForUnitFrees(ctx, id, last, state.HasHadBackup()); err != nil {
			return err
		}
	}
	return nil
}

// waitForUnitFrees waits until unit id has no pending free up to last, or without awaitsAcceptance until it rejects them.
func (c *Cluster) waitForUnitFrees(ctx context.Context, id base.UnitID, last metadata.FreeNumber, awaitsAcceptance bool) error {
	for c.hasPendingFree(id, last) {
		attempt := &freeAttempt{}
		if w, found := c.units.FindWriter(id); found {
			attempt = w.frees.requestAttempt()
		}
		if !c.hasPendingFree(id, last) {
			return nil
		}
		select {
		case <-attempt.done:
			if !awaitsAcceptance && scsi.IsRejection(attempt.err) && c.leader.Context().Err() == nil {
				return nil
			}
		case <-time.After(pollInterval):
		case <-c.leader.Context().Done():
			return metastore.ErrTermEnded
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (c *Cluster) hasPendingFree(id base.UnitID, last metadata.FreeNumber) (isPending bool) {
	c.leader.View(func(state *metadata.State) { isPending = state.HasPendingFree(id, last) })
	return isPending
}

// freeAttempt is one call of confirmFreeBatch. err is valid once done is closed.
type freeAttempt struct {
	done chan struct{}
	err  error
}

// freeQueue connects the waiters of one unit with its confirmFrees loop.
type freeQueue struct {
	wake    chan struct{}
	mutex   sync.Mutex
	current *freeAttempt
	// isRejected is set if the unit has rejected the latest attempt.
	isRejected atomic.Bool
	probeCalls singleflight.Group
}

func newFreeQueue() *freeQueue {
	return &freeQueue{wake: make(chan struct{}, 1), current: &freeAttempt{done: make(chan struct{})}}
}

// requestAttempt wakes the loop, and returns the attempt that ends next.
func (q *freeQueue) requestAttempt() *freeAttempt {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return q.current
}

func (q *freeQueue) finishAttempt(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.current.err = err
	q.isRejected.Store(scsi.IsRejection(err))
	close(q.current.done)
	q.current = &freeAttempt{done: make(chan struct{})}
}

// confirmFrees ends the pending frees of the unit, oldest first, until ctx ends.
func (w *Writer) confirmFrees(ctx context.Context) {
	for ctx.Err() == nil {
		wake := w.frees.wake
		if unit, isReady, _ := w.getUnit(w.id); isReady && w.link.HasDataSession() && w.hasPendingFree(w.id, math.MaxUint64) {
			w.recordCommits(ctx, unit.UnrecordedCommits) // Without them, a restore replaces a freed target by its source.
			err := w.confirmFreeBatch(ctx)
			w.frees.finishAttempt(err)
			if err == nil {
				continue
			}
			w.link.LogFailure(ctx, "cannot record a discard or truncation on the unit", err)
			wake = nil
		}
		select {
		case <-wake:
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
}

// confirmFreeBatch records the oldest pending frees. If the ring or the disk
// takes no record, it zeroes their blocks, which a restore then maps without their data.
func (w *Writer) confirmFreeBatch(ctx context.Context) error {
	unit, err := w.begin(ctx, w.units.RunWrite)
	if err != nil {
		return err
	}
	defer w.end()
	state := w.leader.Clone()
	ranges, last := state.ListPendingFrees(w.id, reuselog.MaxRangesPerRecord, math.MaxUint64)
	if batch := (metadata.MarkZeroed{Ranges: ranges, Record: w.selectFreeRecord(state, unit, ranges)}); batch.Record != metadata.RecordNone {
		recordErr := w.writeSpare(&unit, &batch)
		if recordErr == nil {
			recordErr = w.recordBatch(unit, batch)
		}
		if recordErr == nil {
			return w.commit(metadata.ConfirmFrees{Unit: w.id, Last: last, Record: batch.Record})
		}
	}
	ranges, last = state.ListPendingFrees(w.id, reuselog.MaxRangesPerRecord, maxFreeZeroingBytes)
	if err := w.link.ZeroRanges(unit, ranges); err != nil {
		return err
	}
	_, err = metastore.Propose(w.leader, metadata.ConfirmFrees{Unit: w.id, Last: last, Record: metadata.RecordNone})
	return err
}

// selectFreeRecord prefers an open record, so that the ring advances with the count of ranges, and not of requests.
func (w *Writer) selectFreeRecord(state *metadata.State, unit metadata.Unit, ranges []base.DeviceRange) metadata.RecordKind {
	switch {
	case len(ranges) == 0:
		return metadata.RecordNone
	case len(w.selectOpenRanges(unit, ranges)) == len(ranges):
		return metadata.RecordExisting
	case !reuselog.HasRecordBudget(state, unit, reuselog.FreeRecordShare, time.Now()):
		return metadata.RecordNone
	case len(ranges) > reuselog.MaxRangesPerOpenRecord/2:
		return metadata.RecordClosed
	default:
		return metadata.RecordOpen
	}
}
