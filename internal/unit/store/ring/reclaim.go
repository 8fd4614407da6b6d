package ring

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// summaryBatchSize summaries are encoded with engine.mutex held.
const summaryBatchSize = 8

// destager keeps free slots ahead of the head, by growing the log or by freeing its tail.
type destager struct {
	mutex sync.Mutex
	destageBatch
	survivors         []position
	allocatedSegments bitset.BitSet
	readFailure       readFailure
	// summarized is the end of the segments that have a summary.
	summarized position
	summaries  []byte
}

func (e *engine) runDestager() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	lastHead, idleCount := position(0), 0
	for {
		var err error
		select {
		case <-e.stopped:
			return
		case <-e.destageRequests:
			err = e.reclaimWhile(func(logCursors) bool { return false })
		case <-ticker.C:
			cursors, _ := e.getLogSnapshot()
			idleCount++
			if cursors.head != lastHead {
				lastHead, idleCount = cursors.head, 0
			}
			err = e.runPeriodicWork(cursors, idleCount >= idleIntervalCount)
		}
		if e.recordFailure(err) != nil {
			return
		}
	}
}

func (e *engine) runPeriodicWork(initial logCursors, isIdle bool) error {
	e.mutex.Lock()
	releasesSpace := isDrainWorthwhile(e.log.deallocatedBlockCount, initial.head-initial.tail)
	if isIdle || releasesSpace {
		e.sealFrame(frameEndsRecord)
	}
	e.mutex.Unlock()
	err := e.maintainReserve()
	if last := e.checkpoints.getLast(); err == nil && (last.Durable < initial.durable || last.Swept < initial.swept) {
		err = e.writeCheckpoint(nil)
	}
	if err != nil {
		return err
	}
	return e.reclaimWhile(func(current logCursors) bool {
		return current.tail < initial.head && (releasesSpace || isIdle && current.head == initial.head)
	})
}

// reclaimWhile runs rounds as long as free slots are scarce or isDraining holds, and they make progress.
func (e *engine) reclaimWhile(isDraining func(logCursors) bool) error {
	for {
		select {
		case <-e.stopped:
			return nil
		default:
		}
		err := e.summarizeLog()
		if err != nil {
			return err
		}
		hasProgress, err := e.runRound(isDraining)
		if !hasProgress || err != nil {
			return err
		}
	}
}

func (e *engine) runRound(isDraining func(logCursors) bool) (hasProgress bool, err error) {
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	if err = e.getFailure(); err != nil {
		return false, err
	}
	cursors, segments := e.getLogSnapshot()
	count := len(segments.list)
	isShort := cursors.limit-cursors.head < computeFreeTarget(count)
	if !isShort && !isDraining(cursors) {
		return false, nil
	}
	targetCount := e.measureSegmentTarget(count)
	if isShort && targetCount > count {
		hasProgress, err = e.growLog(min(targetCount-count, int(computeFreeTarget(count)/slotsPerSegment)))
		if hasProgress || err != nil {
			return hasProgress, err
		}
	}
	return e.freeTail(targetCount)
}

// measureSegmentTarget keeps a mapped log at its minimum: random writes cost nothing extra in memory.
func (e *engine) measureSegmentTarget(segmentCount int) int {
	if e.device.isMapped() {
		return minSegmentCount
	}
	homeBytes := e.home.measureDataBytes()
	_, availableBytes := e.measureSpace()
	return computeSegmentTarget(spaceUsage{homeBytes, uint64(segmentCount) * segmentStride, availableBytes}, e.options.LogRatio)
}

// releaseSpace gives the file system some space of the log or of deallocated blocks. It reports false if there is none.
func (e *engine) releaseSpace() bool {
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	e.mutex.Lock()
	count, hasDeallocations := len(e.log.segments.list), e.log.deallocatedBlockCount > 0
	e.mutex.Unlock()
	if count == minSegmentCount && !hasDeallocations {
		return false
	}
	_, err := Sync(e)
	hasProgress := false
	if err == nil {
		hasProgress, err = e.freeTail(minSegmentCount)
	}
	return e.recordFailure(err) == nil && hasProgress
}

// growLog adds up to count segments. It adds none on a full file system.
func (e *engine) growLog(count int) (hasGrown bool, err error) {
	allocated := &e.destager.allocatedSegments
	var added []*segment
	for number := uint(0); len(added) < count; number++ {
		if allocated.Test(number) {
			continue
		}
		if e.logFile.allocate(segmentNumber(number).offset(), segmentStride) != nil {
			e.logReleaseError(e.logFile.punchHole(segmentNumber(number).offset(), segmentStride))
			break
		}
		allocated.Set(number)
		added = append(added, &segment{number: segmentNumber(number)})
	}
	if len(added) == 0 {
		return false, nil
	}
	err = e.logFile.sync()
	if err != nil {
		return false, err
	}
	return true, e.writeCheckpoint(func(*checkpointHeader) { e.log.segments.list = append(e.log.segments.list, added...) })
}

// freeTail destages one round, and shrinks the log towards targetCount segments.
func (e *engine) freeTail(targetCount int) (hasProgress bool, err error) {
	d := &e.destager
	cursors, segments := e.getLogSnapshot()
	end := cursors.tail.segmentStart() + computeRoundLength(len(segments.list))
	if cursors.swept == cursors.tail && cursors.swept < cursors.durable {
		err = e.sweepTable(cursors.swept)
		cursors, _ = e.getLogSnapshot()
	} else if isSweepDue(cursors, len(segments.list)) {
		e.sweepRequests.notify()
	}
	if end = min(end, cursors.swept); err == nil {
		err = e.destageChanges(cursors.tail, end)
	}
	if errors.Is(err, errPostponed) {
		end, err = cursors.tail, nil
	}
	canShrink := len(segments.list) > targetCount && cursors.limit > cursors.head.segmentEnd()+computeFreeTarget(targetCount)
	if err != nil || end == cursors.tail && !canShrink {
		return false, e.recordFailure(err)
	}
	e.waitForReaders()
	var released []*segment
	err = e.writeCheckpoint(func(*checkpointHeader) {
		released, e.reserve.isExhausted = e.log.advanceTail(end, targetCount), false
	})
	if err != nil {
		return false, err
	}
	for _, unused := range released {
		e.logReleaseError(e.logFile.punchHole(unused.number.offset(), segmentStride))
		d.allocatedSegments.Clear(uint(unused.number))
	}
	return true, nil
}

// advanceTail moves the segments before end to the end of the list. It removes
// and returns free segments beyond targetCount, except for those that writes soon need.
func (l *logState) advanceTail(end position, targetCount int) (released []*segment) {
	freedCount := (end - l.segments.start) / slotsPerSegment
	list := slices.Concat(l.segments.list[freedCount:], l.segments.list[:freedCount])
	neededCount := int((l.head.segmentEnd() + computeFreeTarget(targetCount) - end.segmentStart()) / slotsPerSegment)
	keptCount := min(len(list), max(targetCount, neededCount))
	l.tail, l.segments = end, segmentList{end.segmentStart(), slices.Clip(list[:keptCount])}
	l.limit = min(l.limit, l.segments.end())
	return list[keptCount:]
}

// summarizeLog is writeSummaries unless the log is mapped. That one is short, and needs none.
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
