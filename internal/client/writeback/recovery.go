package writeback

import "github.com/fencefs/fencefs/internal/mutation"

// The methods in this file require an interrupted pipeline that is quiescent.

// IsRejected reports whether a unit or the server has rejected a record, and no command has an unknown outcome.
func (p *Pipeline[Waiter]) IsRejected() bool {
	outcome := p.openBatch.outcome
	for _, batch := range p.flushingBatches {
		outcome = max(outcome, batch.outcome)
	}
	return outcome == OutcomeRejected || p.rejection != nil
}

// Replay ends StateReplaying. It sends all records again, in order, as one batch.
func (p *Pipeline[Waiter]) Replay() {
	p.changeState(StateReplaying, StateDirect)
	sentEnd := p.sentEnd
	p.mergeBatches()
	for ; mutation.IsDisabled(mutation.ReplayUnsyncedWrites) && p.sentEnd < sentEnd; p.sentEnd++ {
		p.requireFlushes(p.log.Get(p.sentEnd).Range)
	}
	p.Flush()
}

// FinishRecovery releases all records and completes the waiters. loss is nil if the
// server has saved the records, and otherwise the reason why they are dropped.
func (p *Pipeline[Waiter]) FinishRecovery(loss error) {
	if loss != nil {
		p.size = p.committedSize
	}
	p.log.Release(p.log.End())
	p.cancelBatches(loss)
	p.rejection = nil
	p.setStateUnlessFailed(StateDirect)
}

// KeepRejected ends a recovery whose records the server has rejected. It fails the waiters, and enters StateMediated.
func (p *Pipeline[Waiter]) KeepRejected(cause error) {
	p.cancelBatches(cause)
	for record := range p.log.All() { // After a restart, nothing else knows how far they extend the file.
		if record.Data != nil {
			p.size = max(p.size, getDataEnd(record))
		}
	}
	p.rejection = cause
	p.setStateUnlessFailed(StateMediated)
}

// Abandon follows a CloseLog that has left the records to a later process, and fails the waiters.
func (p *Pipeline[Waiter]) Abandon(cause error) {
	p.cancelBatches(cause)
	p.endMediation()
}

// mergeBatches replaces all batches by an open one that has their waiters and layout updates, and has sent nothing.
func (p *Pipeline[Waiter]) mergeBatches() {
	merged := p.newBatch()
	for _, batch := range append(p.flushingBatches, p.openBatch) {
		merged.waiters = append(merged.waiters, batch.waiters...)
		merged.update.absorb(&batch.update)
	}
	p.flushingBatches, p.openBatch = nil, merged
	p.rewind()
}

func (p *Pipeline[Waiter]) cancelBatches(result error) {
	p.mergeBatches()
	p.openBatch.update = layoutUpdate{}
	p.completeWaiters(p.openBatch, result)
}

// rewind makes every record buffered.
func (p *Pipeline[Waiter]) rewind() {
	p.flushedEnd, p.sentEnd, p.acknowledgedEnd = p.log.Start(), p.log.Start(), 0
	p.unflushedSize, p.bufferedSize, p.unflushedUnits = 0, 0, nil
}
