// Package writeback tracks the unsynced writes of one file from their copy to their release: which
// are held, sent and flushed, and how they are saved. It builds SCSI commands, but sends none.
package writeback

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/cpucache"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/retention"
)

const (
	// maxHeldSize is the amount of data at which waiting for a sync no longer saves a socket write.
	maxHeldSize = 256 << 10
	// flushesPerLog is the number of flushes that are under way when a log fills without a sync.
	flushesPerLog = 4
	// maxOverlapScanCount keeps the cost of a write constant in a file that rarely syncs.
	maxOverlapScanCount = 128
	// shrinkTimeout is how long a log stays unused before it releases its memory.
	shrinkTimeout = 10 * time.Second
)

// Log is the retained records of a file. W is a request that waits until some are durable.
// It is not safe for concurrent use.
type Log[W any] struct {
	State
	records    retention.Log
	capacity   int
	onComplete CompletionFunc[W]

	// Start() <= flushedEnd <= sentEnd <= End(). A flush has been sent for the
	// records before flushedEnd, and the records from sentEnd on are held.
	flushedEnd, sentEnd     retention.Sequence
	acknowledgedEnd         retention.Sequence // No record before it has a command in flight.
	unflushedSize, heldSize int

	open     *Batch[W]   // Gets the records from flushedEnd on.
	flushing []*Batch[W] // Oldest first.
	free     []*Batch[W]

	endAtLastTick  retention.Sequence
	lastActiveTick time.Time
}

// CompletionFunc receives the result of each command that a Log has built.
type CompletionFunc[W any] func(*Batch[W], *initiator.Command, error)

// NewLog returns an empty Log, which needs Open before its first record. capacity is that of its records, in bytes.
func NewLog[W any](capacity int, onComplete CompletionFunc[W]) Log[W] {
	l := Log[W]{capacity: capacity, onComplete: onComplete}
	l.open = l.newBatch()
	return l
}

// Open gives a new or closed Log the storage of records, all of which count as held.
func (l *Log[W]) Open(records retention.Log) {
	l.records = records
	l.holdAllRecords()
}

// Close is retention.Log.Close. It leaves the State and the batches.
func (l *Log[W]) Close() error {
	defer l.holdAllRecords()
	return l.records.Close()
}

// Rewrite replaces the records, none of which may have a command in flight.
func (l *Log[W]) Rewrite(records []retention.Record) error {
	if err := l.records.Rewrite(records); err != nil {
		return fmt.Errorf("rewrite the retention log: %w", err)
	}
	l.holdAllRecords()
	return nil
}

func (l *Log[W]) holdAllRecords() {
	l.flushedEnd, l.sentEnd, l.acknowledgedEnd = l.Start(), l.Start(), 0
}

// These methods are those of retention.Log.

func (l *Log[W]) Start() retention.Sequence                        { return l.records.Start() }
func (l *Log[W]) End() retention.Sequence                          { return l.records.End() }
func (l *Log[W]) IsEmpty() bool                                    { return l.records.IsEmpty() }
func (l *Log[W]) Get(sequence retention.Sequence) retention.Record { return l.records.Get(sequence) }
func (l *Log[W]) All() iter.Seq[retention.Record]                  { return l.records.All() }
func (l *Log[W]) FindOverlap(fileRange base.FileRange, start, end retention.Sequence) (retention.Sequence, bool) {
	return l.records.FindOverlap(fileRange, start, end)
}

// Prefetch precedes a write or a flush.
func (l *Log[W]) Prefetch() {
	l.records.Prefetch()
	cpucache.PrefetchObject(l.open)
}

// IsPersistent reports whether the log, which must be open, has a label for a later process.
func (l *Log[W]) IsPersistent() bool { return len(l.records.Label()) > 0 }

// Append copies a record. Unless it goes through the server, Hold must follow.
func (l *Log[W]) Append(record retention.Record) error { return l.records.Append(record) }

// Action is what the records of a Log need without waiting for a sync.
type Action uint8

const (
	ActionNone Action = iota
	// ActionSend asks for TakeHeldCommands.
	ActionSend
	// ActionFlush asks for TakeFlushCommands.
	ActionFlush
)

// Hold adds the latest record, which lies inside extent and has dataSize bytes of data, to the open batch.
func (l *Log[W]) Hold(dataSize int, extent base.Extent) Action {
	l.open.changesStorage = l.open.changesStorage || extent.State != base.NoneData
	l.heldSize += dataSize
	l.unflushedSize += dataSize
	switch {
	case l.unflushedSize >= l.capacity/flushesPerLog || l.End()-l.flushedEnd >= retention.MaxRecordCount/flushesPerLog:
		return ActionFlush
	case l.heldSize >= maxHeldSize:
		return ActionSend
	}
	return ActionNone
}

// TakeHeldCommands returns the commands of the held records, which the caller must send, and the size of
// their data. One that overlaps an earlier record is ORDERED, because a target may reorder other commands.
func (l *Log[W]) TakeHeldCommands(extents extentio.Map) (commands []*extentio.Command, dataSize int) {
	b := l.open
	first := len(b.commands.Commands())
	for ; l.sentEnd < l.End() && !l.IsMediated(); l.sentEnd++ {
		record := l.Get(l.sentEnd)
		if record.Data != nil {
			commands = b.commands.AddWrite(extents, record.Range.Start, record.Data)
			b.addUnit(commands[0].Unit) // A write lies inside one extent.
		} else {
			commands = b.commands.AddZeroing(extents, record.Range)
			b.addUnits(extents, record.Range)
		}
		hasOverlap := l.countUnacknowledged(l.sentEnd) > maxOverlapScanCount
		if !hasOverlap {
			_, hasOverlap = l.findUnacknowledgedOverlap(record.Range, l.sentEnd, maxOverlapScanCount)
		}
		b.adoptCommands(commands, hasOverlap)
		dataSize += len(record.Data)
	}
	l.heldSize = 0
	return b.commands.Commands()[first:], dataSize
}

// TakeFlushCommands is TakeHeldCommands that also ends the open batch, with a flush of each unit that its
// records went to. It does nothing if that batch has no record, or during a recovery.
func (l *Log[W]) TakeFlushCommands(extents extentio.Map) (commands []*extentio.Command, dataSize int) {
	if l.IsFlushSent() || l.MustRecover() {
		return nil, 0
	}
	b := l.open
	first := len(b.commands.Commands())
	_, dataSize = l.TakeHeldCommands(extents)
	for _, unit := range b.units {
		b.adoptCommands(b.commands.AddFlush(unit), true)
	}
	b.end, l.flushedEnd, l.unflushedSize = l.End(), l.End(), 0
	l.flushing, l.open = append(l.flushing, b), l.newBatch()
	return b.commands.Commands()[first:], dataSize
}

// IsFlushSent reports whether the open batch has no record.
func (l *Log[W]) IsFlushSent() bool { return l.flushedEnd == l.End() }

// ChangesStorage reports whether a record of the open batch lies in an extent, so that its flush goes to a unit with storage of the file.
func (l *Log[W]) ChangesStorage() bool { return l.open.changesStorage }

// countUnacknowledged counts the records before end that may have a command in flight, or are held.
func (l *Log[W]) countUnacknowledged(end retention.Sequence) retention.Sequence {
	return end - max(l.acknowledgedEnd, l.Start())
}

// findUnacknowledgedOverlap returns the newest record before end that a command
// on fileRange may have to follow. Beyond maxScanCount it assumes that there is one.
func (l *Log[W]) findUnacknowledgedOverlap(fileRange base.FileRange, end, maxScanCount retention.Sequence) (retention.Sequence, bool) {
	count := l.countUnacknowledged(end)
	start := end - min(count, maxScanCount)
	if sequence, hasOverlap := l.FindOverlap(fileRange, start, end); hasOverlap {
		return sequence, true
	}
	return start - 1, count > maxScanCount
}

// PlanRead reports whether a read of sectors must be ordered behind a record, and whether that is still held.
// mustScanAll avoids a needless order at the cost of a longer scan.
func (l *Log[W]) PlanRead(sectors base.FileRange, mustScanAll bool) (isOrdered, mustSendHeld bool) {
	maxScanCount := retention.Sequence(maxOverlapScanCount)
	if mustScanAll {
		maxScanCount = retention.MaxRecordCount
	}
	sequence, hasOverlap := l.findUnacknowledgedOverlap(sectors, l.End(), maxScanCount)
	return hasOverlap, hasOverlap && sequence >= l.sentEnd
}

// PlanDrain reports whether no record or layout update uses blocks, and whether one that does lacks a flush.
func (l *Log[W]) PlanDrain(blocks base.FileRange) (isDrained, mustFlush bool) {
	sequence, hasRecord := l.FindOverlap(blocks, l.Start(), l.End())
	updatesBlocks := func(b *Batch[W]) bool {
		return slices.ContainsFunc(b.update.Extents, func(extent base.Extent) bool { return extent.Range.Overlaps(blocks) })
	}
	if hasRecord && sequence >= l.flushedEnd || updatesBlocks(l.open) {
		return false, true
	}
	return !hasRecord && !slices.ContainsFunc(l.flushing, updatesBlocks), false
}

// ReleaseMediated drops all records, which the server has saved.
func (l *Log[W]) ReleaseMediated() {
	l.records.Release(l.End())
	l.flushedEnd, l.sentEnd = l.End(), l.End()
	l.ResetRoute()
}

// ReleaseAll ends a recovery with an empty log, and returns the waiters.
func (l *Log[W]) ReleaseAll() []W {
	l.records.Release(l.End())
	l.EndRecovery()
	l.ResetRoute()
	return l.DropBatches()
}

// IsHoldExpired reports whether a record that was held at the previous Tick still is.
func (l *Log[W]) IsHoldExpired() bool { return l.sentEnd < l.endAtLastTick }

// Tick releases the memory of a log that has been unused for shrinkTimeout.
func (l *Log[W]) Tick(now time.Time) error {
	if l.endAtLastTick != l.End() {
		l.endAtLastTick, l.lastActiveTick = l.End(), now
	} else if now.Sub(l.lastActiveTick) > shrinkTimeout {
		return l.records.Shrink()
	}
	return nil
}
