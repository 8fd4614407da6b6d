package ring

import (
	"errors"
	"sync"

	"github.com/bits-and-blooms/bitset"
)

// summaryBatchSize summaries are encoded with engine.mutex held.
const summaryBatchSize = 8

// destager keeps free slots ahead of the head, by growing the log or by freeing its tail.
type destager struct {
	mutex sync.Mutex
	destageBatch
	device            pacedDevice
	survivors         []survivor
	allocatedSegments bitset.BitSet
	readFailure       readFailure
	// summarized is the end of the segments that have a summary.
	summarized position
	summaries  []byte
}

// runRound frees or adds some slots, if they are scarce or the goal asks for it.
func (e *engine) runRound() (hasProgress bool, err error) {
	if err = e.summarizeLog(); err != nil {
		return false, err
	}
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	e.mutex.Lock()
	cursors, count, goal, err := e.log.logCursors, len(e.log.segments.list), e.goal, e.failure
	if e.isSweepDue() {
		e.sweepRequests.notify()
	}
	e.mutex.Unlock()
	isShort := cursors.limit-cursors.head < computeFreeTarget(count)
	if err != nil || !isShort && !goal.isOversized && cursors.tail >= goal.drainEnd {
		return false, err
	}
	size := e.measureSizeRange()
	if isShort && count < size.lower {
		hasProgress, err = e.growLog(min(size.lower-count, max(minSegmentCount, int(computeFreeTarget(count)/slotsPerSegment))))
		if hasProgress || err != nil {
			return hasProgress, err
		}
	}
	e.mutex.Lock()
	if e.log.swept == e.log.tail {
		if !e.isSweepDue() {
			e.goal.sweepEnd = e.log.durable
		}
		e.sweepRequests.notify()
	}
	e.mutex.Unlock()
	return e.freeTail(size.upper)
}

// releaseSpace gives back some space of the log, of deallocated blocks, or of claims on clusters that may be allocated already. It reports false if there is none.
func (e *engine) releaseSpace() bool {
	e.recordRefusal()
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	e.mutex.Lock()
	isReleasable := len(e.log.segments.list) > minSegmentCount || e.log.deallocatedBlockCount > 0 || len(e.reserve.claims.counts) > 0
	e.mutex.Unlock()
	if !isReleasable {
		return false
	}
	_, err := Sync(e)
	if cursors, _ := e.getLogSnapshot(); err == nil && cursors.swept == cursors.tail {
		_, err = e.sweepTable(cursors.durable)
	}
	hasProgress := false
	if err == nil {
		hasProgress, err = e.freeTail(minSegmentCount)
	}
	return e.recordFailure(err) == nil && hasProgress
}

// freeTail destages one round of swept changes, and shrinks the log towards maxCount segments.
func (e *engine) freeTail(maxCount int) (hasProgress bool, err error) {
	cursors, segments := e.getLogSnapshot()
	paced := &e.destager.device
	paced.roundDepth = computeRoundDepth(cursors.limit-cursors.head, len(segments.list))
	end := min(cursors.tail.segmentStart()+computeRoundLength(len(segments.list), paced.pacer.depth, e.checkpoints.getSize()), cursors.swept)
	if end > cursors.tail {
		e.mutex.Lock()
		mayRelocate := e.goal.mayRelocate && cursors.tail >= e.goal.drainEnd && len(segments.list) <= maxCount
		e.mutex.Unlock()
		err = e.destageChanges(cursors.tail, end, mayRelocate)
	}
	if errors.Is(err, errPostponed) {
		end, err = cursors.tail, nil
	}
	e.mutex.Lock()
	canShrink := e.log.countKeptSegments(end, maxCount) < len(segments.list)
	e.mutex.Unlock()
	if err != nil || end == cursors.tail && !canShrink {
		return false, e.recordFailure(err)
	}
	e.waitForReaders()
	var released []*segment
	err = e.writeCheckpoint(func(*checkpointHeader) { released = e.log.advanceTail(end, maxCount) })
	if err == nil {
		e.releaseSegments(released)
	}
	return err == nil, err
}

// summarizeLog is writeSummaries unless the log is mapped. Open reads the headers of that one quickly enough.
func (e *engine) summarizeLog() error {
	if e.device.isMapped() {
		return nil
	}
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	return e.writeSummaries()
}

// writeSummaries covers the durable segments that have none.
func (e *engine) writeSummaries() error {
	d := &e.destager
	if d.summaries == nil {
		d.summaries = newAlignedBuffer(summaryBatchSize * summarySize)
	}
	for {
		var writes []transfer
		e.mutex.Lock()
		log, err := &e.log, e.failure
		d.summarized = max(d.summarized, log.segments.start)
		for ; d.summarized.segmentEnd() <= log.durable && len(writes) < summaryBatchSize; d.summarized += slotsPerSegment {
			summary := d.summaries[len(writes)*summarySize:][:summarySize]
			encodeSummary(summary, d.summarized, &log.segments.getSegment(d.summarized).entries)
			writes = append(writes, transfer{file: e.logFile, offset: log.segments.getOffset(d.summarized) + segmentSize, buffer: summary})
		}
		e.mutex.Unlock()
		if err != nil || len(writes) == 0 {
			return err
		}
		e.device.writeBatch(writes)
		e.writtenBytes.Add(uint64(len(writes)) * summarySize)
		if err = getFirstError(writes); err != nil {
			return err
		}
	}
}
