package writeback

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/retention"
)

// maxCommitCount bounds the layout commits of one file in flight. Later updates share the next one.
const maxCommitCount = 2

// Batch is the records between two flushes.
type Batch[Waiter any] struct {
	completer    initiator.Completer
	commands     extentio.CommandList
	pendingCount int // Commands and the layout commit in flight.
	isCommitting bool
	outcome      Outcome // The worst of its commands.
	flushingSize int     // Its data, from Flush until its commands have completed.
	end          retention.Sequence
	update       layoutUpdate
	waiters      []Waiter
}

// Outcome is the result of a command or a commit. A greater value is worse.
type Outcome uint8

const (
	// OutcomeSucceeded has taken effect.
	OutcomeSucceeded Outcome = iota
	// OutcomeRejected has ended without effect. A command would fail again, and a commit is repeated.
	OutcomeRejected
	// OutcomeUnknown may still take effect. A recovery drains and repeats it.
	OutcomeUnknown
)

// layoutUpdate is what LAYOUTCOMMIT has to tell the server. It is empty for overwrites.
type layoutUpdate struct {
	extents extentio.Map    // Written for the first time.
	size    base.FileOffset // The new size, or 0.
}

func (u *layoutUpdate) isEmpty() bool { return len(u.extents) == 0 && u.size == 0 }

func (u *layoutUpdate) overlaps(blocks base.FileRange) bool {
	return slices.ContainsFunc(u.extents, func(extent base.Extent) bool { return extent.Range.Overlaps(blocks) })
}

// absorb moves the contents of other into u.
func (u *layoutUpdate) absorb(other *layoutUpdate) {
	for _, extent := range other.extents {
		u.extents.Insert(extent)
	}
	u.size, *other = max(u.size, other.size), layoutUpdate{}
}

// FindUnit returns the unit that command, which belongs to b, was sent to.
func (b *Batch[Waiter]) FindUnit(command *initiator.Command) base.UnitID {
	commands := b.commands.Commands()
	return commands[slices.IndexFunc(commands, func(candidate *extentio.Command) bool { return &candidate.Command == command })].Unit
}

func (b *Batch[Waiter]) isFlushed() bool { return b.pendingCount == 0 && b.outcome == OutcomeSucceeded }

// HasLayoutUpdate reports whether saving the records needs a LAYOUTCOMMIT.
func (p *Pipeline[Waiter]) HasLayoutUpdate() bool {
	hasUpdate := func(batch *Batch[Waiter]) bool { return !batch.update.isEmpty() }
	return hasUpdate(p.openBatch) || slices.ContainsFunc(p.flushingBatches, hasUpdate)
}

func (p *Pipeline[Waiter]) newBatch() *Batch[Waiter] {
	batch, isReused := p.freeBatches.Pop()
	if !isReused {
		batch = &Batch[Waiter]{}
		batch.completer = p.driver.NewCompleter(batch)
	}
	return batch
}

// enqueueCommands sends commands of the open batch.
func (p *Pipeline[Waiter]) enqueueCommands(commands []*extentio.Command, isOrdered bool) {
	extentio.PrepareCommands(commands, p.openBatch.completer, isOrdered)
	p.openBatch.pendingCount += len(commands)
	p.inFlightCount += len(commands)
	p.driver.EnqueueCommands(commands)
}

// FinishCommand takes the outcome of a command of batch, and reports whether it was the last one in flight.
func (p *Pipeline[Waiter]) FinishCommand(batch *Batch[Waiter], outcome Outcome) (wasLast bool) {
	if outcome != OutcomeSucceeded {
		batch.outcome = max(batch.outcome, outcome)
		p.Interrupt()
	}
	p.inFlightCount--
	batch.pendingCount--
	if batch.pendingCount > 0 {
		return false
	}
	p.flushingSize, batch.flushingSize = p.flushingSize-batch.flushingSize, 0
	if len(p.flushingBatches) == 0 { // So batch is the open one.
		p.acknowledgedEnd = p.sentEnd
	}
	for len(p.flushingBatches) > 0 && p.flushingBatches[0].isFlushed() && p.flushingBatches[0].update.isEmpty() {
		p.retireOldestBatch()
	}
	p.startCommit()
	return true
}

// FinishCommit takes the outcome of the commit of batch.
func (p *Pipeline[Waiter]) FinishCommit(batch *Batch[Waiter], outcome Outcome) {
	batch.isCommitting = false
	p.commitCount--
	switch outcome {
	case OutcomeSucceeded:
		p.committedSize, batch.update = max(p.committedSize, batch.update.size), layoutUpdate{}
	case OutcomeRejected:
		outcome = OutcomeSucceeded // The batch keeps its update for the next commit.
	}
	p.FinishCommand(batch, outcome)
	p.startCommit()
}

func (p *Pipeline[Waiter]) retireOldestBatch() {
	batch := p.flushingBatches[0]
	p.flushingBatches = slices.Delete(p.flushingBatches, 0, 1)
	p.log.Release(batch.end)
	p.completeWaiters(batch, nil)
	batch.commands.Reset()
	p.freeBatches.Push(batch)
}

func (p *Pipeline[Waiter]) completeWaiters(batch *Batch[Waiter], result error) {
	for _, waiter := range batch.waiters {
		p.driver.CompleteWaiter(waiter, result)
	}
	batch.waiters = slices.Delete(batch.waiters, 0, len(batch.waiters))
}

// startCommit sends one commit for the flushing batches that need one, on behalf of the oldest of them.
//
// New extents are zeroed (safety rule 11), so their commit exposes no stale data and travels
// beside the flush. A new size waits for the flush, or a crash could leave zeros for an append.
func (p *Pipeline[Waiter]) startCommit() {
	if p.commitCount == maxCommitCount {
		return
	}
	var oldest *Batch[Waiter]
	isPrefixFlushed := true
	for _, batch := range p.flushingBatches {
		isPrefixFlushed = isPrefixFlushed && batch.isFlushed()
		if batch.outcome != OutcomeSucceeded || batch.update.size != 0 && !isPrefixFlushed {
			break
		}
		switch {
		case batch.isCommitting || batch.update.isEmpty():
		case oldest == nil:
			oldest = batch
		default:
			oldest.update.absorb(&batch.update)
		}
	}
	if oldest == nil {
		return
	}
	ranges := make([]base.FileRange, len(oldest.update.extents))
	for index, extent := range oldest.update.extents {
		ranges[index] = extent.Range
	}
	oldest.isCommitting = true
	oldest.pendingCount++
	p.inFlightCount++
	p.commitCount++
	p.driver.StartCommit(oldest, ranges, oldest.update.size)
}
