package writeback

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/retention"
)

// Batch is the records between two flushes. Batches are pipelined, and retire
// strictly in order: a batch is durable once all its commands have returned
// GOOD, its layout update is committed, and every earlier batch is durable.
// Only then are its records released and its waiters returned (safety rule 10).
type Batch[W any] struct {
	onComplete     CompletionFunc[W]
	commands       extentio.CommandList
	units          []base.UnitID // Those that need a flush.
	pendingCount   int           // Commands, or the layout commit, in flight.
	failure        Failure
	end            retention.Sequence
	update         Update
	waiters        []W
	changesStorage bool
}

// Failure is the worst result in a batch.
type Failure uint8

const (
	FailureNone Failure = iota
	// FailureRejected is a command or commit that would fail again.
	FailureRejected
	// FailureUnsettled is one that a recovery settles and repeats.
	FailureUnsettled
)

// Update is what LAYOUTCOMMIT has to tell the server. It is empty for overwrites.
type Update struct {
	Extents extentio.Map    // Written for the first time.
	Size    base.FileOffset // The new size, or 0.
}

func (u *Update) isEmpty() bool { return len(u.Extents) == 0 && u.Size == 0 }

// absorb moves the contents of other into u.
func (u *Update) absorb(other *Update) {
	for _, extent := range other.Extents {
		u.Extents.Insert(extent)
	}
	u.Size, *other = max(u.Size, other.Size), Update{}
}

// Complete implements initiator.Completer.
func (b *Batch[W]) Complete(command *initiator.Command, err error) { b.onComplete(b, command, err) }

// End returns the sequence after the last record of a batch whose flush has been sent.
func (b *Batch[W]) End() retention.Sequence { return b.end }

// NeedsCommit reports whether the batch has a layout update.
func (b *Batch[W]) NeedsCommit() bool { return !b.update.isEmpty() }

// ClearUpdate follows a successful commit.
func (b *Batch[W]) ClearUpdate() { b.update = Update{} }

// GetUnit returns the unit of command, which must belong to b.
func (b *Batch[W]) GetUnit(command *initiator.Command) base.UnitID {
	commands := b.commands.Commands()
	return commands[slices.IndexFunc(commands, func(other *extentio.Command) bool { return &other.Command == command })].Unit
}

func (b *Batch[W]) isFlushed() bool { return b.pendingCount == 0 && b.failure == FailureNone }

func (b *Batch[W]) addUnit(unit base.UnitID) {
	if !slices.Contains(b.units, unit) {
		b.units = append(b.units, unit)
	}
}

// addUnits marks the units of a zeroing. Zeroing a hole takes no command, but its flush proves that the key is live.
func (b *Batch[W]) addUnits(extents extentio.Map, fileRange base.FileRange) {
	for extent := range extents.Clip(fileRange) {
		b.addUnit(extent.Unit)
	}
}

func (b *Batch[W]) adoptCommands(commands []*extentio.Command, isOrdered bool) {
	for _, command := range commands {
		command.Completer, command.Ordered = b, command.Ordered || isOrdered
	}
	b.pendingCount += len(commands)
}

func (l *Log[W]) newBatch() *Batch[W] {
	last := len(l.free) - 1
	if last < 0 {
		return &Batch[W]{onComplete: l.onComplete}
	}
	b := l.free[last]
	l.free = l.free[:last]
	return b
}

// listBatches returns the batches that are not durable, oldest first.
func (l *Log[W]) listBatches() []*Batch[W] { return append(slices.Clip(l.flushing), l.open) }

// AddWrittenExtent makes the open batch commit an extent that is written for the first time.
func (l *Log[W]) AddWrittenExtent(extent base.Extent) { l.open.update.Extents.Insert(extent) }

// ExtendFile makes the open batch commit a size of at least size.
func (l *Log[W]) ExtendFile(size base.FileOffset) { l.open.update.Size = max(l.open.update.Size, size) }

// NeedsCommit reports whether saving the records takes a LAYOUTCOMMIT.
func (l *Log[W]) NeedsCommit() bool {
	return l.open.NeedsCommit() || slices.ContainsFunc(l.flushing, (*Batch[W]).NeedsCommit)
}

// WaitForSentFlush adds waiter to the batch of the latest flush. It reports false if that is already durable.
func (l *Log[W]) WaitForSentFlush(waiter W) bool {
	if len(l.flushing) == 0 {
		return false
	}
	b := l.flushing[len(l.flushing)-1]
	b.waiters = append(b.waiters, waiter)
	return true
}

// WaitForNextFlush adds waiter to the open batch.
func (l *Log[W]) WaitForNextFlush(waiter W) { l.open.waiters = append(l.open.waiters, waiter) }

// IsFlushAwaited reports whether the open batch has a waiter.
func (l *Log[W]) IsFlushAwaited() bool { return len(l.open.waiters) > 0 }

// ListWaiters returns those of all batches, oldest first.
func (l *Log[W]) ListWaiters() (waiters []W) {
	for _, b := range l.listBatches() {
		waiters = append(waiters, b.waiters...)
	}
	return waiters
}

// Fail records the failure of a command or commit of b. Neither b nor a later batch retires before a recovery.
func (l *Log[W]) Fail(b *Batch[W], failure Failure) {
	b.failure = max(b.failure, failure)
	l.RequireRecovery()
}

// GetFailure returns the worst of all batches.
func (l *Log[W]) GetFailure() (failure Failure) {
	for _, b := range l.listBatches() {
		failure = max(failure, b.failure)
	}
	return failure
}

// CountCompletion follows the end of a command or commit of b, and reports whether that was its last in flight.
func (l *Log[W]) CountCompletion(b *Batch[W]) (isLast bool) {
	if b.pendingCount--; b.pendingCount > 0 {
		return false
	}
	if len(l.flushing) == 0 { // So b is the open batch.
		l.acknowledgedEnd = l.sentEnd
	}
	return true
}

// GetFlushedBatch returns the oldest batch if its flushes have succeeded and no commit
// is in flight, and otherwise nil. It needs StartCommit if NeedsCommit holds, or else Retire.
func (l *Log[W]) GetFlushedBatch() *Batch[W] {
	if len(l.flushing) == 0 || !l.flushing[0].isFlushed() {
		return nil
	}
	return l.flushing[0]
}

// StartCommit returns the update of the oldest batch, to which it moves those of the flushed batches behind it.
// CountCompletion must follow the commit.
func (l *Log[W]) StartCommit() Update {
	oldest := l.flushing[0]
	for _, b := range l.flushing[1:] {
		if !b.isFlushed() {
			break
		}
		oldest.update.absorb(&b.update)
	}
	oldest.pendingCount++
	return oldest.update
}

// Retire releases the records of the oldest batch. Its result, the waiters, is valid until the next flush.
func (l *Log[W]) Retire() (waiters []W) {
	b := l.flushing[0]
	l.flushing, l.free = slices.Delete(l.flushing, 0, 1), append(l.free, b)
	l.records.Release(b.end)
	b.commands.Reset()
	waiters = b.waiters
	b.units, b.waiters, b.changesStorage = b.units[:0], b.waiters[:0], false
	return waiters
}

// DropBatches forgets what has been sent and what needs a commit, and returns the waiters. Nothing may be in flight.
func (l *Log[W]) DropBatches() (waiters []W) {
	waiters = l.ListWaiters()
	l.flushing, l.open = nil, l.newBatch()
	l.holdAllRecords()
	return waiters
}

// Rewind holds all records again, in one batch with all waiters and layout updates. Nothing may be in flight.
// units are those that the records lie on.
func (l *Log[W]) Rewind(units []base.UnitID) {
	var update Update
	for _, b := range l.listBatches() {
		update.absorb(&b.update)
	}
	sentEnd := l.sentEnd
	waiters := l.DropBatches()
	l.open.waiters, l.open.update = waiters, update
	if mutation.IsDisabled(mutation.ReplayUnsyncedWrites) {
		l.sentEnd, l.open.units = sentEnd, units
	}
}
