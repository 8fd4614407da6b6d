// Package writeback makes the completed writes of one file durable.
//
// A write completes once it is a dirty record in the log. It stays buffered there so
// that it can travel with the next flush. The records between two flushes are a batch.
// Batches are pipelined, and retire strictly in order: a batch is durable once all its
// commands have returned GOOD, its layout update is committed, and every earlier batch
// is durable. Only then are its records released and its waiters completed (safety rule 10).
//
// A Pipeline has no lock, goroutine, clock or socket. It asks its Driver for each
// effect and is told the result, so the client and the simulation run the same code.
package writeback

import (
	"iter"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/client/layout"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/retention"
)

const (
	// maxBufferedSize is the amount of data at which waiting for a sync no longer saves a socket write.
	maxBufferedSize = 256 << 10
	// flushesPerLog is the number of flushes that are under way when a log fills without a sync.
	flushesPerLog = 4
	// maxOverlapScanCount keeps the cost of a write constant in a file that rarely syncs.
	maxOverlapScanCount = 128
)

// Driver performs the effects of a Pipeline. Its methods must not block, or call the Pipeline.
type Driver[Waiter any] interface {
	// NewCompleter returns the completer of all commands of batch, which passes their results to FinishCommand.
	NewCompleter(batch *Batch[Waiter]) initiator.Completer
	// EnqueueCommands sends commands in order. Until a recovery, all those for one unit must use one session.
	EnqueueCommands(commands []*extentio.Command)
	// StartCommit sends a LAYOUTCOMMIT, and passes its result to FinishCommit. size is 0 if it is unchanged.
	StartCommit(batch *Batch[Waiter], ranges []base.FileRange, size base.FileOffset)
	// CompleteWaiter reports that the records before waiter are durable, or why they are not.
	CompleteWaiter(waiter Waiter, err error)
}

// Pipeline is the write-back state of one file. A Waiter is a request that waits for records to be durable.
type Pipeline[Waiter any] struct {
	driver           Driver[Waiter]
	cache            *layout.Cache // In StateDirect it maps every record as it did at Append.
	maxUnflushedSize int

	state     State
	rejection error // Why the server could not save the records, or nil.

	// log.Start() <= flushedEnd <= sentEnd <= log.End(). A flush has been sent for the
	// records before flushedEnd, and the records from sentEnd on are buffered.
	log                         retention.Log
	flushedEnd, sentEnd         retention.Sequence
	acknowledgedEnd             retention.Sequence // No record before it has a command in flight.
	unflushedSize, bufferedSize int
	unflushedUnits              []base.UnitID // Those that the open batch has used.

	openBatch       *Batch[Waiter]   // Gets the records from flushedEnd on.
	flushingBatches []*Batch[Waiter] // Oldest first.
	freeBatches     base.FreeList[*Batch[Waiter]]
	flushingSize    int // The sum of the batches' flushingSize.
	inFlightCount   int // The sum of the batches' pendingCount.
	commitCount     int // The batches with isCommitting.

	size          base.FileOffset // Includes dirty records.
	committedSize base.FileOffset // Last known at the server.
}

// Initialize prepares a pipeline without a log, for a file of the given size whose logs hold logCapacity bytes.
func (p *Pipeline[Waiter]) Initialize(driver Driver[Waiter], cache *layout.Cache, size base.FileOffset, logCapacity int) {
	*p = Pipeline[Waiter]{driver: driver, cache: cache, maxUnflushedSize: logCapacity / flushesPerLog, size: size, committedSize: size}
	p.openBatch = p.newBatch()
}

// IsClean reports whether there is no dirty record.
func (p *Pipeline[Waiter]) IsClean() bool { return p.log.IsEmpty() }

// IsQuiescent reports whether no command or commit is in flight.
func (p *Pipeline[Waiter]) IsQuiescent() bool { return p.inFlightCount == 0 }

// HasUnflushedRecords reports whether a Sync would send a flush of its own.
func (p *Pipeline[Waiter]) HasUnflushedRecords() bool { return p.flushedEnd != p.log.End() }

// OutstandingSize returns the data that a unit has yet to flush. It does not wait for a server.
func (p *Pipeline[Waiter]) OutstandingSize() int {
	if p.state != StateDirect {
		return 0
	}
	return p.unflushedSize + p.flushingSize
}

// End returns the sequence that the next record will get.
func (p *Pipeline[Waiter]) End() retention.Sequence { return p.log.End() }

// IsDurable reports whether the records before end have been released.
func (p *Pipeline[Waiter]) IsDurable(end retention.Sequence) bool { return p.log.Start() >= end }

// IsSent reports whether no record before end is buffered.
func (p *Pipeline[Waiter]) IsSent(end retention.Sequence) bool { return p.sentEnd >= end }

// Records yields the dirty records, oldest first.
func (p *Pipeline[Waiter]) Records() iter.Seq[retention.Record] { return p.log.All() }

// IsDirty reports whether a record overlaps fileRange.
func (p *Pipeline[Waiter]) IsDirty(fileRange base.FileRange) bool {
	_, hasOverlap := p.log.FindOverlap(fileRange, p.log.Start(), p.log.End())
	return hasOverlap
}

// ShrinkLog releases the memory of an empty log.
func (p *Pipeline[Waiter]) ShrinkLog() error { return p.log.Shrink() }

// Append buffers a record of the sectors of plan. Without data it is a zeroing. The last paddingSize bytes
// of data do not extend the file. After retention.ErrFull, the completion of a batch makes space.
func (p *Pipeline[Waiter]) Append(plan layout.Plan, data []byte, paddingSize uint32) error {
	record := retention.Record{Range: plan.Sectors(), Data: data, PaddingSize: paddingSize}
	if data != nil && !plan.IsWritable() {
		panic("writeback: the plan of a write names no writable storage")
	}
	err := p.log.Append(record)
	if err != nil {
		p.Flush()
		return err
	}
	if data != nil {
		extent, mustCommit := p.cache.MarkWritten(plan)
		if mustCommit {
			p.openBatch.update.extents.Insert(extent)
		}
		if end := getDataEnd(record); end > p.committedSize {
			p.size = max(p.size, end)
			p.openBatch.update.size = max(p.openBatch.update.size, end)
		}
	}
	p.bufferedSize += len(data)
	p.unflushedSize += len(data)
	if p.unflushedSize >= p.maxUnflushedSize || p.log.End()-p.flushedEnd >= retention.MaxRecordCount/flushesPerLog {
		p.Flush()
	} else if p.bufferedSize >= maxBufferedSize {
		p.SendBuffered()
	}
	return nil
}

// SendBuffered enqueues the commands of the buffered records, in StateDirect. One that
// overlaps an earlier record is ORDERED, because a target may reorder other commands.
func (p *Pipeline[Waiter]) SendBuffered() {
	if p.state != StateDirect {
		return
	}
	extents, list := p.cache.Extents(), &p.openBatch.commands
	for ; p.sentEnd < p.log.End(); p.sentEnd++ {
		record := p.log.Get(p.sentEnd)
		var commands []*extentio.Command
		if record.Data != nil {
			commands = list.AddWrite(extents, record.Range.Start, record.Data)
			p.requireFlush(commands[0].Unit) // A write lies inside one extent.
		} else {
			commands = list.AddZeroing(extents, record.Range)
			p.requireFlushes(record.Range) // Zeroing a hole takes no command, but its flush proves that the key is live.
		}
		_, hasOverlap := p.findUnacknowledgedOverlap(record.Range, p.sentEnd)
		p.enqueueCommands(commands, hasOverlap)
	}
	p.bufferedSize = 0
}

// SendBufferedZeroings precedes a merge into the cache. A zeroing must use the extents, and so the
// sessions, that it was accepted with. The extent of a write is writable, and no merge changes it.
func (p *Pipeline[Waiter]) SendBufferedZeroings() {
	for sequence := p.sentEnd; sequence < p.log.End(); sequence++ {
		if p.log.Get(sequence).Data == nil {
			p.SendBuffered()
			return
		}
	}
}

// PrepareRead sends the records that a read of sectors must observe, and reports whether the read must be ORDERED.
func (p *Pipeline[Waiter]) PrepareRead(sectors base.FileRange) (isOrdered bool) {
	sequence, hasOverlap := p.findUnacknowledgedOverlap(sectors, p.log.End())
	if hasOverlap && sequence >= p.sentEnd {
		p.SendBuffered()
	}
	return hasOverlap
}

// findUnacknowledgedOverlap returns the newest record before end that a command
// on fileRange may have to follow. Beyond maxOverlapScanCount it assumes that there is one.
func (p *Pipeline[Waiter]) findUnacknowledgedOverlap(fileRange base.FileRange, end retention.Sequence) (retention.Sequence, bool) {
	count := end - max(p.acknowledgedEnd, p.log.Start())
	start := end - min(count, maxOverlapScanCount)
	if sequence, hasOverlap := p.log.FindOverlap(fileRange, start, end); hasOverlap {
		return sequence, true
	}
	return start - 1, count > maxOverlapScanCount
}

func (p *Pipeline[Waiter]) requireFlush(unit base.UnitID) {
	if !slices.Contains(p.unflushedUnits, unit) {
		p.unflushedUnits = append(p.unflushedUnits, unit)
	}
}

func (p *Pipeline[Waiter]) requireFlushes(fileRange base.FileRange) {
	for extent := range p.cache.Extents().Clip(fileRange) {
		p.requireFlush(extent.Unit)
	}
}

// Flush ends the open batch, if it has records, with a flush of each unit that they went to. It acts only in StateDirect.
func (p *Pipeline[Waiter]) Flush() {
	if !p.HasUnflushedRecords() || p.state != StateDirect {
		return
	}
	p.SendBuffered()
	for _, unit := range p.unflushedUnits {
		p.enqueueCommands(p.openBatch.commands.AddFlush(unit), true)
	}
	p.openBatch.end, p.flushedEnd = p.log.End(), p.log.End()
	p.openBatch.flushingSize, p.flushingSize = p.unflushedSize, p.flushingSize+p.unflushedSize
	p.unflushedSize, p.unflushedUnits = 0, p.unflushedUnits[:0]
	p.flushingBatches = append(p.flushingBatches, p.openBatch)
	p.openBatch = p.newBatch()
	p.startCommit()
}

// Sync completes waiter once every record is durable. It requires StateDirect.
func (p *Pipeline[Waiter]) Sync(waiter Waiter) {
	p.AddWaiter(waiter)
	p.Flush()
}

// AddWaiter is Sync that leaves the flush to FlushForWaiters, so that several waiters share one.
func (p *Pipeline[Waiter]) AddWaiter(waiter Waiter) {
	switch {
	case p.HasUnflushedRecords():
		p.openBatch.waiters = append(p.openBatch.waiters, waiter)
	case len(p.flushingBatches) > 0:
		newest := p.flushingBatches[len(p.flushingBatches)-1]
		newest.waiters = append(newest.waiters, waiter)
	default:
		p.driver.CompleteWaiter(waiter, nil)
	}
}

// FlushForWaiters sends the flush that AddWaiter has deferred, if any.
func (p *Pipeline[Waiter]) FlushForWaiters() {
	if len(p.openBatch.waiters) > 0 {
		p.Flush()
	}
}

// StartDraining reports whether no record or layout commit uses blocks. Otherwise it sends the flush that they need.
func (p *Pipeline[Waiter]) StartDraining(blocks base.FileRange) (isDrained bool) {
	sequence, hasRecord := p.log.FindOverlap(blocks, p.log.Start(), p.log.End())
	updatesBlocks := func(batch *Batch[Waiter]) bool { return batch.update.overlaps(blocks) }
	if hasRecord && sequence >= p.flushedEnd || updatesBlocks(p.openBatch) {
		p.Flush()
		return false
	}
	return !hasRecord && !slices.ContainsFunc(p.flushingBatches, updatesBlocks)
}
