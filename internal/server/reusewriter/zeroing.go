package reusewriter

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

const (
	// openRecordInterval is the shortest time between the open records of a zeroing.
	openRecordInterval = time.Second
	// lowReserve is the zeroed space below which the zeroing gets an overdue record.
	lowReserve = 256 << 20
	// maxFreeZeroingBytes bounds the pending frees that one batch zeroes.
	maxFreeZeroingBytes = 1 << 30
)

// zeroingState belongs to the caller of ZeroBatch.
type zeroingState struct {
	// recordTime is when the last batch with a new record began.
	recordTime time.Time
	// hasCheckedLog is set once this term has compared the end of the log with the metadata.
	hasCheckedLog bool
	// isCommitCopied has the result of copyUnrecordedCommits for each commit that it has attempted.
	isCommitCopied map[reuselog.Move]bool
}

// planBatch returns the batch that the reuse log permits in place of ranges. It may be empty.
//
// A batch that fits into the open record takes no other. Once a guest has used many records
// since a backup, new ones stay open, and blocks that no longer fit wait for the next.
func (w *Writer) planBatch(state *metadata.State, unit metadata.Unit, ranges []base.DeviceRange) metadata.MarkZeroed {
	batch, now := metadata.MarkZeroed{Unit: unit.ID, Ranges: ranges}, time.Now()
	covered := w.selectOpenRanges(unit, ranges)
	if len(covered) < len(ranges) && (reuselog.HasRecordBudget(state, unit, reuselog.ClosedRecordShare, now) || w.isRecordOverdue(state, unit, now)) {
		return batch
	}
	if len(covered) == len(ranges) || now.Sub(w.recordTime) < openRecordInterval || !reuselog.HasRecordBudget(state, unit, reuselog.OpenRecordShare, now) {
		batch.Ranges, batch.Record = covered, metadata.RecordExisting
	} else if len(ranges) <= reuselog.MaxRangesPerOpenRecord {
		batch.Record = metadata.RecordOpen
	}
	return batch
}

// isRecordOverdue reports whether unit is short of zeroed space, and the ring has released a record since the zeroing's
// last. That record goes to the zeroing even if moves have taken the log beyond OpenRecordShare, which lasts for hours.
func (w *Writer) isRecordOverdue(state *metadata.State, unit metadata.Unit, now time.Time) bool {
	recordInterval := 2 * metadata.BackupProtectionTime / time.Duration(reuselog.GetRecordCapacity(unit.Size))
	earlier := unit
	earlier.ZeroingCount -= 2 // The zeroing's own open record and its spare can pass OpenRecordShare.
	return state.GetUnitSpace(unit.ID).Zeroed < lowReserve && now.Sub(w.recordTime) >= recordInterval &&
		!reuselog.HasRecordBudget(state, earlier, reuselog.OpenRecordShare, now) && reuselog.HasRecordBudget(state, unit, reuselog.OverdueRecordShare, now)
}

// ZeroBatch zeroes as much of ranges as the log permits, and calls onStart first if that is any. It needs no
// range hold: no file owns dirty space, and only its one caller ends that state.
func (w *Writer) ZeroBatch(ctx context.Context, ranges []base.DeviceRange, onStart func()) error {
	if len(ranges) == 0 && w.hasCheckedLog {
		return nil
	}
	// A pending free must never name allocatable blocks, since its confirmation erases them.
	err := w.waitForUnitFrees(ctx, w.id, w.leader.Clone().GetLastFreeNumber(), true)
	if err == nil {
		err = w.zeroingLock.Acquire(ctx, 1)
	}
	if err != nil {
		return err
	}
	defer w.zeroingLock.Release(1)
	if len(ranges) > 0 {
		w.copyUnrecordedCommits(ctx)
	}
	unit, err := w.begin(ctx, w.units.RunWrite)
	if err != nil {
		return err
	}
	unlockLog := sync.OnceFunc(w.end)
	defer unlockLog()
	w.hasCheckedLog = true
	batch := w.planBatch(w.leader.Clone(), unit, ranges)
	if len(batch.Ranges) == 0 {
		return nil
	}
	onStart()
	if err := w.writeSpare(&unit, &batch); err != nil {
		return err
	}
	if batch.Record != metadata.RecordExisting {
		w.recordTime = time.Now()
	}
	return w.recordAndZero(unit, batch, unlockLog)
}

// recordAndZero makes the record durable first, or a restore could take the zeroed
// source of a move for the file's data. On a full disk, only the zeroing frees space for it.
func (w *Writer) recordAndZero(unit metadata.Unit, batch metadata.MarkZeroed, unlockLog func()) error {
	recordErr := w.recordBatch(unit, batch)
	if recordErr == nil {
		return w.countAndZero(unit, batch, unlockLog)
	}
	if !errors.Is(recordErr, metadata.ErrNoSpace) {
		return recordErr
	}
	err := w.link.ZeroRanges(unit, batch.Ranges)
	if err == nil {
		err = w.recordBatch(unit, batch)
	}
	if err != nil {
		return err
	}
	return w.commit(batch)
}

// countAndZero unlocks the log before it zeroes. That can take seconds, and discards wait for the log.
func (w *Writer) countAndZero(unit metadata.Unit, batch metadata.MarkZeroed, unlockLog func()) error {
	err := w.commit(metadata.MarkZeroed{Unit: unit.ID, Record: batch.Record})
	unlockLog()
	if err == nil {
		err = w.link.ZeroRanges(unit, batch.Ranges)
	}
	if err == nil {
		_, err = metastore.Propose(w.leader, metadata.MarkZeroed{Unit: unit.ID, Ranges: batch.Ranges, Record: metadata.RecordNone})
	}
	return err
}
