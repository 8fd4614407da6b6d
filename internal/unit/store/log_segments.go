package store

import (
	"cmp"
	"slices"
)

// A caller takes a free segment only if more than its reserve are available,
// so a full store can still record a Deallocate, and then clean. A round of
// cleaning needs two free segments, and earlier rounds may have half filled two.
const (
	cleanerReserve      = 0
	deallocationReserve = 4
	writeReserve        = 5
)

const (
	maxSegmentCount = 1<<32/slotsPerSegment - 1
	// fixedSegmentCount segments may be impossible to clean: the reserve of a
	// write, two for each stream, and the head of the cleaner.
	fixedSegmentCount = writeReserve + 2*streamCount + 1
	// maxVictimLiveCount keeps the cleaner from copying a segment for next to nothing.
	maxVictimLiveCount = slotsPerSegment * 9 / 10
	// victimSampleSize bounds the candidates that one round of cleaning compares.
	victimSampleSize = 2048
)

// segment is the state of one segment. It is free or unallocated unless it has a live block or a pin.
type segment struct {
	liveCount, pinCount int32
	// takenAt is segmentTable.takenCount when the segment was last taken.
	takenAt uint64
	// hasHoles marks a segment that the file system refused to allocate in full at Open.
	hasHoles bool
}

func (s *segment) isUsed() bool { return s.liveCount > 0 || s.pinCount > 0 }

type filledSegment struct {
	number       segmentNumber
	lastSequence sequenceNumber // Of its last record.
}

// segmentTable tracks the space of the log file. It is rebuilt from the index at Open.
type segmentTable struct {
	states []segment
	// Free segments have disk space; unallocated ones are holes.
	free, unallocated []segmentNumber
	// replayable are pinned because they were filled after the checkpoint.
	replayable        []filledSegment
	replayRecordCount int

	liveBlockCount int64
	takenCount     uint64
	grownAt        uint64 // takenCount when a segment was last allocated.
	// promisedCount free segments are set aside for the round of cleaning in progress.
	promisedCount int
	// unreadable segments are pinned because the cleaner could not read them.
	unreadable []segmentNumber
	// shortageCount counts the rounds of maintenance that found the file system full.
	shortageCount uint64
}

// contains reports whether stored is neither a hole nor a corrupt index entry.
func (t *segmentTable) contains(stored location) bool {
	number := stored.slot().segment()
	return number != 0 && int(number) < len(t.states) && t.states[number].isUsed()
}

// computeAge returns the number of segments taken since, and including, a segment.
func (t *segmentTable) computeAge(number segmentNumber) float32 {
	return float32(t.takenCount - t.states[number].takenAt + 1)
}

func (t *segmentTable) addLiveBlocks(stored location, count int32) {
	if t.contains(stored) {
		t.liveBlockCount += int64(count)
		t.states[stored.slot().segment()].liveCount += count
		t.freeIfUnused(stored.slot().segment())
	}
}

func (t *segmentTable) addPins(number segmentNumber, count int32) {
	t.states[number].pinCount += count
	t.freeIfUnused(number)
}

func (t *segmentTable) freeIfUnused(number segmentNumber) {
	switch state := &t.states[number]; {
	case state.isUsed():
	case state.hasHoles:
		t.unallocated = append(t.unallocated, number)
	default:
		t.free = append(t.free, number)
	}
}

// takeFree returns a free segment with one pin.
func (t *segmentTable) takeFree() segmentNumber {
	number := popLast(&t.free)
	t.takenCount++
	t.states[number] = segment{pinCount: 1, takenAt: t.takenCount}
	return number
}

func (t *segmentTable) countAvailable() int { return len(t.free) - t.promisedCount }
func (t *segmentTable) countAllocated() int { return len(t.states) - 1 - len(t.unallocated) }

// countSurplus returns the allocated segments beyond those that guarantee an
// overwrite, with extraBlockCount more live blocks. The guarantee is that the
// segments that can be cleaned are at most 8/9 live, so one of them is a victim.
func (t *segmentTable) countSurplus(extraBlockCount int) int {
	requiredCount := int((t.liveBlockCount+int64(extraBlockCount))*9/8/slotsPerSegment) + 1
	return t.countAllocated() - fixedSegmentCount - len(t.unreadable) - requiredCount
}

// computeFreeTarget returns enough free segments to last writers through one round of cleaning.
func (t *segmentTable) computeFreeTarget() int {
	return writeReserve + 2 + min((t.countAllocated()-len(t.free))/16, 2*maxVictimCount)
}

// rankVictims returns segments that are worth cleaning, best first, from a
// sample that begins at start. The score is the cost-benefit ratio of
// Rosenblum and Ousterhout's log-structured file system: an old segment is
// cleaned at a higher utilization, because waiting will not empty it.
func (t *segmentTable) rankVictims(start int) (victims []segmentNumber) {
	for index := 0; index < len(t.states) && len(victims) < victimSampleSize; index++ {
		number := (start + index) % len(t.states)
		if state := t.states[number]; state.pinCount == 0 && state.liveCount > 0 && state.liveCount <= maxVictimLiveCount {
			victims = append(victims, segmentNumber(number))
		}
	}
	computeScore := func(number segmentNumber) float32 {
		liveCount := float32(t.states[number].liveCount)
		return t.computeAge(number) * (slotsPerSegment - liveCount) / liveCount
	}
	slices.SortFunc(victims, func(first, second segmentNumber) int { return cmp.Compare(computeScore(second), computeScore(first)) })
	return victims
}
