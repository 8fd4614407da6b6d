package ring

import (
	"slices"
	"time"
)

// sizeRefusal is the last time that the file system had no space for the store, and the segments that the log then had. engine.mutex guards it.
type sizeRefusal struct {
	time         time.Time
	segmentCount int
}

// measureSizeRange also updates e.goal.
func (e *engine) measureSizeRange() sizeRange {
	usedBytes, availableBytes := e.measureSpace()
	availableBytes = LimitAvailableBytes(availableBytes, usedBytes, e.options.SpaceShare)
	dataBytes := e.home.measureDataBytes()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	count := len(e.log.segments.list)
	demand := logDemand{
		capacity: e.options.Size, storedData: dataBytes + uint64(e.reserve.pendingBytes), freeSpace: availableBytes + uint64(count)*segmentStride,
		newData: uint64(e.reserve.pendingBytes), liveBlockCount: e.log.blocks.count, sweptRegionCount: e.loggedRegionCount,
		isMapped: e.device.isMapped(), isIdle: e.log.head < e.goal.idleLimit, isImporting: e.log.isImporting(), logRatio: e.options.LogRatio,
	}
	if time.Since(e.refusal.time) < refusalDuration {
		demand.freeSpace = min(demand.freeSpace, uint64(e.refusal.segmentCount)*segmentStride)
	}
	size := demand.computeSizeRange()
	e.goal.isOversized, e.goal.mayRelocate = count > size.upper, size.mayRelocate
	return size
}

// isImporting reports whether most of the last slotsPerSegment slots have first writes.
func (l *logState) isImporting() bool {
	firstWriteCount := 0
	for _, change := range l.segments.listChanges(l.head-min(l.head-l.tail, slotsPerSegment), l.head) {
		if change.isFirstWrite() {
			firstWriteCount++
		}
	}
	return firstWriteCount > slotsPerSegment/2
}

func (e *engine) recordRefusal() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.refusal = sizeRefusal{time.Now(), len(e.log.segments.list)}
}

// changeAllocation calls change once for each run of adjacent segments, because each call waits for the commits in flight.
func changeAllocation(segments []*segment, change func(offset, length int64) error) error {
	numbers := listSegmentNumbers(segments)
	slices.Sort(numbers)
	for len(numbers) > 0 {
		count := 1
		for count < len(numbers) && numbers[count] == numbers[0]+segmentNumber(count) {
			count++
		}
		if err := change(numbers[0].offset(), int64(count)*segmentStride); err != nil {
			return err
		}
		numbers = numbers[count:]
	}
	return nil
}

func listSegmentNumbers(segments []*segment) []segmentNumber {
	numbers := make([]segmentNumber, len(segments))
	for index, listed := range segments {
		numbers[index] = listed.number
	}
	return numbers
}

// growLog adds count segments, or none on a full file system. They are allocated durably before a checkpoint lists them.
func (e *engine) growLog(count int) (hasGrown bool, err error) {
	var added []*segment
	for number := uint(0); len(added) < count; number++ {
		if !e.destager.allocatedSegments.Test(number) {
			e.destager.allocatedSegments.Set(number)
			added = append(added, &segment{number: segmentNumber(number)})
		}
	}
	if refusal := changeAllocation(added, e.logFile.allocate); refusal != nil {
		e.options.Logger.Info("the log of the store cannot grow", "error", refusal)
		e.releaseSegments(added)
		e.recordRefusal()
		return false, nil
	}
	if err = e.logFile.sync(); err != nil {
		return false, err
	}
	return true, e.writeCheckpoint(func(*checkpointHeader) { e.log.segments.list = append(e.log.segments.list, added...) })
}

// releaseSegments punches segments that no copy of the checkpoint lists.
func (e *engine) releaseSegments(released []*segment) {
	e.logReleaseError(changeAllocation(released, e.logFile.punchHole))
	for _, unused := range released {
		e.destager.allocatedSegments.Clear(uint(unused.number))
	}
}

// countKeptSegments returns the size of the log once its tail is at end. Above maxCount it keeps only the free segments
// that writes soon need, and at most half of those that it frees, so that it shrinks even under the fastest writes.
func (l *logState) countKeptSegments(end position, maxCount int) int {
	count, freedCount := len(l.segments.list), int((end-l.segments.start)/slotsPerSegment)
	neededCount := int((l.head.segmentEnd() + computeFreeTarget(count) - end.segmentStart()) / slotsPerSegment)
	return min(count, max(maxCount, min(neededCount, count-(freedCount+1)/2)))
}

// advanceTail moves the segments before end to the end of the list, and removes and returns those that the log does not keep.
func (l *logState) advanceTail(end position, maxCount int) (released []*segment) {
	freedCount, keptCount := (end-l.segments.start)/slotsPerSegment, l.countKeptSegments(end, maxCount)
	list := slices.Concat(l.segments.list[freedCount:], l.segments.list[:freedCount])
	l.tail, l.segments = end, segmentList{end.segmentStart(), slices.Clone(list[:keptCount])}
	l.limit = min(l.limit, l.segments.end())
	return list[keptCount:]
}
