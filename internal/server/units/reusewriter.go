package units

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/wait"
)

// ageBackups counts the time for which the backups have been protected, until ctx ends.
func (m *Manager) ageBackups(ctx context.Context) {
	for wait.Sleep(ctx, metadata.BackupAgingInterval) {
		if slices.ContainsFunc(m.leader.Clone().ListProtectedBackups(time.Now()), func(backup metadata.Backup) bool { return backup.AgeLimit != 0 }) {
			_, _ = metastore.Propose(m.leader, metadata.AgeBackups{Elapsed: metadata.BackupAgingInterval}) // A failure only extends the protection.
		}
	}
}

// isZeroingPaced reports whether freed space of unit waits in order to keep a backup restorable.
func isZeroingPaced(state *metadata.State, unit metadata.Unit) bool {
	return state.GetUnitSpace(unit.ID).Dirty > 0 && !reuselog.HasRecordBudget(state, unit, reuselog.OpenRecordShare, time.Now())
}

// reuseWriter appends to the reuse log of one unit during one term.
type reuseWriter struct {
	*Manager
	id base.UnitID
	// isAheadOfMetadata is set for the rest of the term once the log has shown the metadata to be old.
	isAheadOfMetadata atomic.Bool
	// lock guards the remaining fields, and is held from reading the unit's ZeroingCount until it has advanced.
	lock *semaphore.Weighted
	// isEndKnown is false while a record may exist that the metadata does not count.
	isEndKnown bool
	// openRecord is the latest open record of this term. It may have been closed since.
	openRecord reuselog.Record
}

// runner is Manager.RunWrite, or a function like it.
type runner func(Operation) error

var errReuseLogClosed = errors.New("the archive has replaced the reuse log")

// lockSlots locks the blocks of the log, which also hold the stamps and the label. Unless it fails, the caller calls end.
func (w *reuseWriter) lockSlots(ctx context.Context) (unit metadata.Unit, err error) {
	err = w.lock.Acquire(ctx, 1)
	if err != nil {
		return unit, err
	}
	if unit, _, err = w.getUnit(w.id); err != nil {
		w.end()
	}
	return unit, err
}

// lockEnd is lockSlots after which the ZeroingCount of unit is the next sequence number.
func (w *reuseWriter) lockEnd(ctx context.Context, run runner) (unit metadata.Unit, err error) {
	unit, err = w.lockSlots(ctx)
	if err != nil || w.isEndKnown || w.isClosed() {
		return unit, err
	}
	if err = w.findEnd(unit, run); err == nil {
		unit, _, err = w.getUnit(w.id)
	}
	if err != nil {
		w.end()
	}
	return unit, err
}

// begin is lockEnd for the writer of a record. It fails with errReuseLogClosed once the archive is active.
func (w *reuseWriter) begin(ctx context.Context, run runner) (metadata.Unit, error) {
	unit, err := w.lockEnd(ctx, run)
	if err == nil && w.isClosed() {
		w.end()
		return unit, errReuseLogClosed
	}
	return unit, err
}

func (w *reuseWriter) isClosed() bool { return w.leader.GetArchive().Phase == metadata.ArchiveActive }

func (w *reuseWriter) end() { w.lock.Release(1) }

// findEnd counts the record of an interrupted batch, whose ranges may be zeroed
// already, so that it is not overwritten. There can be only one such record.
func (w *reuseWriter) findEnd(unit metadata.Unit, run runner) error {
	var uncountedCount uint64
	for unit.ZeroingCount > 0 && uncountedCount < 2 { // A new unit can hold the log of an earlier cluster.
		block, sequence := make([]byte, reuselog.RecordSize), unit.ZeroingCount+uncountedCount
		err := run(func(ctx context.Context, sessions extentio.Sessions) error {
			return sessions.Read(ctx, mapDevice(unit.ID), reuselog.GetRecordOffset(unit, sequence), block)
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
		w.isAheadOfMetadata.Store(true)
		return fmt.Errorf("the reuse log of unit %q is ahead of record %d, so the metadata is old; see 'fencefs recover'", unit.Name, unit.ZeroingCount)
	}
}

// write durably stores record, which the caller then commits.
func (w *reuseWriter) write(unit metadata.Unit, record reuselog.Record, run runner) error {
	w.isEndKnown = false
	return run(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		list.AddWrite(mapDevice(unit.ID), reuselog.GetRecordOffset(unit, record.Sequence), w.encodeRecord(unit, record))
		list.AddWrite(mapDevice(unit.ID), reuselog.GetRecordOffset(unit, record.Sequence+1), w.encodeLogEnd(unit))
		list.AddFlush(unit.ID)
		return sessions.Execute(ctx, list.Commands())
	})
}

func (w *reuseWriter) commit(command metadata.Command[metadata.None]) error {
	_, err := metastore.Propose(w.leader, command)
	w.isEndKnown = err == nil
	return err
}

func (w *reuseWriter) encodeRecord(unit metadata.Unit, record reuselog.Record) []byte {
	if unit.Incarnation != 0 || unit.RestoredLog.RecordCount > 0 {
		record.Extension.Incarnation, record.Extension.History = unit.Incarnation, w.leader.GetHistory().ID
	}
	return record.Encode()
}

// selectOpenRanges returns those of ranges that may be zeroed without a new record.
func (w *reuseWriter) selectOpenRanges(unit metadata.Unit, ranges []base.DeviceRange) (selected []base.DeviceRange) {
	if w.openRecord.IsOpen() && unit.OpenRecordCount == 1 && w.openRecord.Sequence == unit.GetReuseLogStart() {
		_, selected = w.openRecord.AddBatch(ranges, unit.OpenBatchCount)
	}
	return selected
}

// writeSpare precedes recordBatch. It adds the spare of a new open record to unit, or on a full disk makes the record closed.
func (w *reuseWriter) writeSpare(unit *metadata.Unit, batch *metadata.MarkZeroed) error {
	if batch.Record != metadata.RecordOpen {
		return nil
	}
	switch err := w.writeAndCount(*unit, reuselog.Record{}, w.RunWrite); {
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
func (w *reuseWriter) recordBatch(unit metadata.Unit, batch metadata.MarkZeroed) error {
	if batch.Record == metadata.RecordExisting {
		w.openRecord, _ = w.openRecord.AddBatch(batch.Ranges, unit.OpenBatchCount)
		return w.rewriteOpenRecord(unit)
	}
	if batch.Record == metadata.RecordOpen {
		w.openRecord, _ = reuselog.Record{Sequence: unit.ZeroingCount}.AddBatch(batch.Ranges, 0)
		return w.write(unit, w.openRecord, w.RunWrite)
	}
	return w.write(unit, reuselog.Record{Sequence: unit.ZeroingCount, Ranges: batch.Ranges}, w.RunWrite)
}

// rewriteOpenRecord durably stores openRecord in its spare, and then in its own slot.
func (w *reuseWriter) rewriteOpenRecord(unit metadata.Unit) error {
	spare := w.openRecord
	spare.Sequence, spare.Extension.IsSpare = spare.Sequence-1, true
	for _, record := range [...]reuselog.Record{spare, w.openRecord} {
		err := w.RunWrite(func(ctx context.Context, sessions extentio.Sessions) error {
			var list extentio.CommandList
			list.AddWrite(mapDevice(unit.ID), reuselog.GetRecordOffset(unit, record.Sequence), w.encodeRecord(unit, record))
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
func (w *reuseWriter) appendRecord(ctx context.Context, record reuselog.Record) error {
	run := func(operation Operation) error { return w.RunUnsettled(ctx, operation) }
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
func (w *reuseWriter) writeAndCount(unit metadata.Unit, record reuselog.Record, run runner) error {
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

// RunUnsettled runs an operation that reads, or that writes only blocks that no file
// maps. It fails as soon as a session is lost, and closes its sessions when ctx ends.
// A write may land after a failure, but not after the next login to its unit.
func (m *Manager) RunUnsettled(ctx context.Context, operation Operation) error {
	operation = m.withConfirmation(ctx, operation)
	err := m.RunRead(func(termContext context.Context, sessions extentio.Sessions) error {
		var stops []func() bool
		defer func() {
			for _, stop := range stops {
				stop()
			}
		}()
		return operation(termContext, func(sessionContext context.Context, id base.UnitID) (*initiator.Session, error) {
			session, err := sessions(sessionContext, id)
			err = cmp.Or(err, context.Cause(ctx))
			if err == nil {
				stops = append(stops, context.AfterFunc(ctx, session.Close))
			}
			return session, err
		})
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", metadata.ErrUnitUnavailable, context.Cause(ctx))
	}
	return err
}
