package reusewriter

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Link is the leader's connection to one unit.
type Link interface {
	HasDataSession() bool
	// ZeroRanges returns once ranges durably read as zeros.
	ZeroRanges(unit metadata.Unit, ranges []base.DeviceRange) error
	// EncodeLogEnd returns the block that follows a new record.
	EncodeLogEnd(unit metadata.Unit) []byte
	RecordOmission(ctx context.Context, unit metadata.Unit, omission control.Omission) error
	// RecordOldMetadata reports that the log is ahead of the metadata.
	RecordOldMetadata()
	LogFailure(ctx context.Context, message string, err error)
}

// Writer appends to the reuse log of one unit during one term.
type Writer struct {
	*Cluster
	id     base.UnitID
	link   Link
	device extentio.Map
	frees  *freeQueue
	// zeroingLock is held during a zeroing batch. It precedes lock.
	zeroingLock *semaphore.Weighted
	zeroingState

	// lock guards the remaining fields, and is held from reading the unit's ZeroingCount until it has advanced.
	lock *semaphore.Weighted
	// isEndKnown is false while a record may exist that the metadata does not count.
	isEndKnown bool
	// openRecord is the latest open record of this term. It may have been closed since.
	openRecord reuselog.Record
}

// NewWriter returns the writer of unit id, which device maps whole. lock guards the blocks of its log.
func (c *Cluster) NewWriter(id base.UnitID, link Link, device extentio.Map, lock *semaphore.Weighted) *Writer {
	return &Writer{
		Cluster: c, id: id, link: link, device: device, lock: lock, frees: newFreeQueue(), zeroingLock: semaphore.NewWeighted(1),
		zeroingState: zeroingState{isCommitCopied: map[reuselog.Move]bool{}},
	}
}

// Run writes the records that no request writes, until ctx ends. It returns at once if the archive is active.
func (w *Writer) Run(ctx context.Context) {
	if w.isClosed() {
		return
	}
	var group sync.WaitGroup
	for _, run := range []func(context.Context){w.confirmFrees, w.recordLateCommits, w.recordMissedRemovals} {
		group.Go(func() { run(ctx) })
	}
	group.Wait()
}

var errReuseLogClosed = errors.New("the archive has replaced the reuse log")

// CountInterruptedRecord returns unit with a ZeroingCount that is the next sequence number. The caller holds the lock of the log's blocks.
func (w *Writer) CountInterruptedRecord(unit metadata.Unit, run runner) (_ metadata.Unit, err error) {
	if w.isEndKnown || w.isClosed() {
		return unit, nil
	}
	if err = w.findEnd(unit, run); err == nil {
		unit, _, err = w.getUnit(w.id)
	}
	return unit, err
}

// begin locks the log for the writer of a record, who then calls end. It fails with errReuseLogClosed once the archive is active.
func (w *Writer) begin(ctx context.Context, run runner) (unit metadata.Unit, err error) {
	if err = w.lock.Acquire(ctx, 1); err != nil {
		return unit, err
	}
	if unit, _, err = w.getUnit(w.id); err == nil {
		unit, err = w.CountInterruptedRecord(unit, run)
	}
	if err == nil && w.isClosed() {
		err = errReuseLogClosed
	}
	if err != nil {
		w.end()
	}
	return unit, err
}

func (w *Writer) end() { w.lock.Release(1) }

// findEnd counts the record of an interrupted batch, whose ranges may be zeroed
// already, so that it is not overwritten. There can be only one such record.
func (w *Writer) findEnd(unit metadata.Unit, run runner) error {
	var uncountedCount uint64
	for unit.ZeroingCount > 0 && uncountedCount < 2 { // A new unit can hold the log of an earlier cluster.
		block, sequence := make([]byte, reuselog.RecordSize), unit.ZeroingCount+uncountedCount
		err := run(func(ctx context.Context, sessions extentio.Sessions) error {
			return sessions.Read(ctx, w.device, reuselog.GetRecordOffset(unit, sequence), block)
		})
		if err != nil && scsi.GetSense(err).Key != scsi.MediumError {
			return err
		}
		if record, isValid := reuselog.DecodeUnitRecord(unit, block); !isValid || record.Sequence < sequence {
			break
		}
		uncountedCount++
	}
	switch uncountedCount {
	case 0:
		w.isEndKnown = true
		return nil
	case 1:
		return w.commit(metadata.MarkZeroed{Unit: unit.ID})
	default: // Writing here would destroy the records with which a restore repairs the metadata.
		w.link.RecordOldMetadata()
		return fmt.Errorf("the reuse log of unit %q is ahead of record %d, so the metadata is old; see 'fencefs recover'", unit.Name, unit.ZeroingCount)
	}
}

// write durably stores record, which the caller then commits.
func (w *Writer) write(unit metadata.Unit, record reuselog.Record, run runner) error {
	w.isEndKnown = false
	return run(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		list.AddWrite(w.device, reuselog.GetRecordOffset(unit, record.Sequence), w.encodeRecord(unit, record))
		list.AddWrite(w.device, reuselog.GetRecordOffset(unit, record.Sequence+1), w.link.EncodeLogEnd(unit))
		list.AddFlush(unit.ID)
		return sessions.Execute(ctx, list.Commands())
	})
}

func (w *Writer) commit(command metadata.Command[metadata.None]) error {
	_, err := metastore.Propose(w.leader, command)
	w.isEndKnown = err == nil
	return err
}

func (w *Writer) encodeRecord(unit metadata.Unit, record reuselog.Record) []byte {
	if unit.Incarnation != 0 || unit.RestoredLog.RecordCount > 0 {
		record.Extension.Incarnation, record.Extension.History = unit.Incarnation, w.leader.GetHistory().ID
	}
	return record.Encode()
}

// selectOpenRanges returns those of ranges that may be zeroed without a new record.
func (w *Writer) selectOpenRanges(unit metadata.Unit, ranges []base.DeviceRange) (selected []base.DeviceRange) {
	if w.openRecord.IsOpen() && unit.OpenRecordCount == 1 && w.openRecord.Sequence == unit.GetReuseLogStart() {
		_, selected = w.openRecord.AddBatch(ranges, unit.OpenBatchCount)
	}
	return selected
}

// writeSpare precedes recordBatch. It adds the spare of a new open record to unit, or on a full disk makes the record closed.
func (w *Writer) writeSpare(unit *metadata.Unit, batch *metadata.MarkZeroed) error {
	if batch.Record != metadata.RecordOpen {
		return nil
	}
	switch err := w.writeAndCount(*unit, reuselog.Record{}, w.units.RunWrite); {
	case err == nil:
		unit.ZeroingCount++
	case errors.Is(err, metadata.ErrNoSpace):
		batch.Record = metadata.RecordClosed
	default:
		return err
	}
	return nil
}

// recordBatch makes the record of batch durable.
func (w *Writer) recordBatch(unit metadata.Unit, batch metadata.MarkZeroed) error {
	if batch.Record == metadata.RecordExisting {
		w.openRecord, _ = w.openRecord.AddBatch(batch.Ranges, unit.OpenBatchCount)
		return w.rewriteOpenRecord(unit)
	}
	if batch.Record == metadata.RecordOpen {
		w.openRecord, _ = reuselog.Record{Sequence: unit.ZeroingCount}.AddBatch(batch.Ranges, 0)
		return w.write(unit, w.openRecord, w.units.RunWrite)
	}
	return w.write(unit, reuselog.Record{Sequence: unit.ZeroingCount, Ranges: batch.Ranges}, w.units.RunWrite)
}

// rewriteOpenRecord durably stores openRecord in its spare, and then in its own slot.
func (w *Writer) rewriteOpenRecord(unit metadata.Unit) error {
	spare := w.openRecord
	spare.Sequence, spare.Extension.IsSpare = spare.Sequence-1, true
	for _, record := range [...]reuselog.Record{spare, w.openRecord} {
		err := w.units.RunWrite(func(ctx context.Context, sessions extentio.Sessions) error {
			var list extentio.CommandList
			list.AddWrite(w.device, reuselog.GetRecordOffset(unit, record.Sequence), w.encodeRecord(unit, record))
			list.AddFlush(unit.ID)
			return sessions.Execute(ctx, list.Commands())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// appendRecord adds a record that zeroes nothing. It does not wait for a unit that is down.
func (w *Writer) appendRecord(ctx context.Context, record reuselog.Record) error {
	run := func(operation Operation) error { return w.units.RunUnsettled(ctx, operation) }
	unit, err := w.begin(ctx, run)
	if errors.Is(err, errReuseLogClosed) {
		return nil
	} else if err != nil {
		return err
	}
	defer w.end()
	share := reuselog.MoveRecordShare
	if len(record.Moves) > 0 && record.Moves[0].Length == 0 { // A record has either moves or commits.
		share = reuselog.CommitRecordShare
	}
	var hasBudget bool
	w.leader.View(func(state *metadata.State) { hasBudget = reuselog.HasRecordBudget(state, unit, share, time.Now()) })
	if !hasBudget {
		return fmt.Errorf("the reuse log of unit %q has no record to spare for a backup of the last day; try again later", unit.Name)
	}
	return w.writeAndCount(unit, record, run)
}

// writeAndCount gives a record that zeroes nothing the next sequence number.
func (w *Writer) writeAndCount(unit metadata.Unit, record reuselog.Record, run runner) error {
	record.Sequence = unit.ZeroingCount
	err := w.write(unit, record, run)
	if err != nil {
		return err
	}
	command := metadata.MarkZeroed{Unit: unit.ID}
	if len(unit.UnrecordedCommits) > 0 {
		command.Commits = record.ResolveUnits(nil).Commits
	}
	return w.commit(command)
}
