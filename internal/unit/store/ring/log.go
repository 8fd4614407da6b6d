package ring

import (
	"iter"
	"sync"
)

// logCursors divide the log. None is after the next, in the order of the fields.
type logCursors struct {
	// tail is the start of the log: the home blocks of all earlier changes are durable.
	tail position
	// destaged is the start of the indexed changes: earlier ones are read from home.
	destaged position
	// swept is the end of the changes that the durable table reflects, or that the sweep has skipped. The table may reflect later ones.
	swept position
	// durable is the end of the frames that survive a power loss.
	durable position
	// sealed is the end of the frames that have a header. The open frame, if any, starts there.
	sealed position
	// head is the next slot to use.
	head position
	// limit is the end of the segments that all copies of the checkpoint list.
	limit position
}

type segment struct {
	number segmentNumber
	// maxNumber is at least the number of each entry.
	maxNumber Sequence
	entries   [slotsPerSegment]entry
	// digest is the checksum of the entries in [digestStart, digestEnd). checkpointer.mutex guards all three.
	digest                 Checksum
	digestStart, digestEnd position
}

// updateDigest computes the digest of [start, end), which lies in the segment and is durable.
func (s *segment) updateDigest(start, end position) Checksum {
	buffer := digestBuffers.Get().(*[summarySize]byte)
	defer digestBuffers.Put(buffer)
	s.digest, s.digestStart, s.digestEnd = ComputeChecksum(appendEntries(buffer[:0], s.entries[start.slot():][:end-start])), start, end
	return s.digest
}

var digestBuffers = sync.Pool{New: func() any { return new([summarySize]byte) }}

// logState is the description of the log in memory. It does no I/O.
type logState struct {
	logCursors
	// segments hold the positions from the start of the segment of tail.
	segments segmentList
	// blocks has the last change of each block, unless that is a deallocation.
	blocks        blockIndex
	deallocations deallocationIndex
	// deallocatedBlockCount sums the indexed deallocations.
	deallocatedBlockCount uint64
}

// segmentList maps positions to segments. A copy stays valid for the positions that are not freed.
type segmentList struct {
	start position
	list  []*segment
}

func (l segmentList) end() position { return l.start + position(len(l.list))*slotsPerSegment }

func (l segmentList) getSegment(p position) *segment { return l.list[(p-l.start)/slotsPerSegment] }

func (l segmentList) getEntry(p position) *entry { return &l.getSegment(p).entries[p.slot()] }

// getOffset returns the offset of a slot in the log file.
func (l segmentList) getOffset(p position) int64 {
	return l.getSegment(p).number.offset() + int64(p.slot())*blockSize
}

// listChanges yields the changes in [start, end).
func (l segmentList) listChanges(start, end position) iter.Seq2[position, *entry] {
	return func(yield func(position, *entry) bool) {
		for p := start; p < end; p++ {
			if next := l.getEntry(p); next.isChange() && !yield(p, next) {
				return
			}
		}
	}
}

// describeSegments returns the segments of a checkpoint with the cursors tail and durable.
func (l segmentList) describeSegments(tail, durable position) []segmentState {
	states := make([]segmentState, len(l.list))
	for index, listed := range l.list {
		states[index].number = listed.number
	}
	for start := tail; start < durable; start = start.segmentEnd() {
		listed, end := l.getSegment(start), min(start.segmentEnd(), durable)
		if listed.digestStart != start || listed.digestEnd != end {
			listed.updateDigest(start, end)
		}
		states[(start-l.start)/slotsPerSegment].digest = listed.digest
	}
	return states
}

func (l *logState) checkInvariants() {
	assert(l.segments.start == l.tail.segmentStart() && l.tail <= l.destaged && l.destaged <= l.swept &&
		l.durable <= l.sealed && l.sealed <= l.head && l.head <= l.limit && l.limit <= l.segments.end(),
		"the cursors of the log are in order")
}

// findChange returns the position of the last change of block, if that is in the log.
func (l *logState) findChange(block BlockNumber) (position, bool) {
	found, isFound := l.blocks.getPosition(block, l.head)
	if isFound || len(l.deallocations) == 0 {
		return found, isFound
	}
	return l.deallocations.getPosition(block)
}

// indexChange makes added, which is at p, the last change of its blocks. Unless added is a deallocation,
// it returns the write or invalidation that was the last change, if any.
func (l *logState) indexChange(p position, added *entry) (replaced *entry) {
	if added.kind() != ChangeDeallocate {
		if previous, isFound := l.blocks.swapPosition(added.block(), p); isFound {
			replaced = l.segments.getEntry(previous)
			replaced.successorDistance = uint32(p - previous)
		}
		return replaced
	}
	for block := added.block(); block < added.endBlock(); block++ {
		previous, isFound := l.blocks.getPosition(block, p)
		if isFound {
			l.segments.getEntry(previous).successorDistance = uint32(p - previous)
			l.blocks.removeBlock(block)
		}
	}
	l.deallocations.addDeallocation(deallocation{added.block(), added.endBlock(), p})
	l.deallocatedBlockCount += uint64(added.endBlock() - added.block())
	return nil
}

// advanceDestaged removes the changes before end from the indexes.
func (l *logState) advanceDestaged(end position) {
	for _, removed := range l.segments.listChanges(l.destaged, end) {
		l.blocks.prefetchWord(removed.block())
	}
	for p, removed := range l.segments.listChanges(l.destaged, end) {
		if removed.kind() == ChangeDeallocate {
			l.deallocations.removeOldest(removed.block().region(), p)
			l.deallocatedBlockCount -= uint64(removed.endBlock() - removed.block())
		} else if removed.successorDistance == 0 {
			l.blocks.removeBlock(removed.block())
		}
	}
	l.destaged = end
}

func (l *logState) buildIndexes() {
	const prefetchDistance = 16
	l.blocks.initialize(int(l.head-l.destaged) / slotsPerLiveBlock)
	l.deallocations = deallocationIndex{}
	for p, added := range l.segments.listChanges(l.destaged, l.head) {
		l.blocks.prefetchWord(l.segments.getEntry(min(p+prefetchDistance, l.head-1)).block())
		l.indexChange(p, added)
	}
}

// isSuperseded reports whether the block of the change at p changes again before end.
func (e *entry) isSuperseded(p, end position) bool {
	return e.successorDistance != 0 && p+position(e.successorDistance) < end
}

func (l segmentList) getSuccessor(p position, change *entry) *entry {
	return l.getEntry(p + position(change.successorDistance))
}

// canSkipSweep reports whether the change at p may leave the log without entering the table. It needs a successor before horizon,
// which tells a rebuild as much about the table's version of the block (rule 5g), and no claim on the reserve.
func (l segmentList) canSkipSweep(p, horizon position) bool {
	change := l.getEntry(p)
	if change.isFirstWrite() || !change.isSuperseded(p, horizon) {
		return false
	}
	successor := l.getSuccessor(p, change)
	return successor.kind() != ChangeDeallocate && successor.previousChecksum == change.previousChecksum
}

// needsDestaging reports false if the change at p has a successor that no crash can lose (rule 5b). Until a sweep has
// applied that successor, a rebuild of the table needs this change's checksum, which a deallocation does not keep,
// and neither does the successor of an isOnlyChecksumSource (rule 5c).
func (l *logState) needsDestaging(p position, change *entry) bool {
	durable := l.durable
	if !hasRule(ruleSkipOnlyForDurable) {
		durable = l.head
	}
	if !change.isSuperseded(p, durable) {
		return true
	}
	if change.isOnlyChecksumSource {
		return !l.isReplacedInTable(p, change)
	}
	if change.isSuperseded(p, l.swept) {
		return false
	}
	successor := l.segments.getSuccessor(p, change)
	return successor.kind() == ChangeDeallocate && !successor.isSwept
}

// isReplacedInTable reports whether the table has a later change of the block that is before the cursor swept.
// If not, the sweep has skipped all of those, so no round writes one of them home together with the change at p.
func (l *logState) isReplacedInTable(p position, change *entry) bool {
	for change.isSuperseded(p, l.swept) {
		p, change = p+position(change.successorDistance), l.segments.getSuccessor(p, change)
		if change.isSwept || change.isOnlyChecksumSource {
			return true
		}
	}
	return false
}
