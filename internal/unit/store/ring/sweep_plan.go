package ring

import (
	"math"
	"runtime"

	"github.com/RoaringBitmap/roaring/v2"
)

// sweepPlan describes the sweep in progress. The checkpoint has it before the sweep writes a page,
// so the first sweep after a crash includes every region of the interrupted one (rule 5h). The zero value demands a complete sweep.
type sweepPlan struct {
	AllowsPartial bool
	// End is where the sweep leaves the cursor swept, or 0 between sweeps.
	End position
	// Horizon is the end of the durable successors for which it skips a change.
	Horizon position
}

// beginSweep plans a sweep. A complete one takes every change up to the head.
//
// A partial one selects the regions with a change shortly after the cursor swept that cannot be skipped, and takes
// all changes of those up to the head. So a page is written only when the tail nears its oldest live change,
// and never while its blocks are overwritten within the log.
func (e *engine) beginSweep(isPartial bool) error {
	s := &e.sweeper
	checkpointSize := e.checkpoints.getSize()
	e.mutex.Lock()
	cursors, plan, maxPageCount := e.log.logCursors, e.sweepPlan, math.MaxInt
	isPartial = isPartial && plan.AllowsPartial && cursors.head < cursors.limit
	if plan.End <= cursors.swept || !hasRule(ruleRepeatInterruptedSweep) {
		plan.End, plan.Horizon = (cursors.swept + computeSweepLength(len(e.log.segments.list))).segmentStart(), cursors.durable
		maxPageCount = computeSweepPageLimit(cursors, checkpointSize)
	}
	e.mutex.Unlock()
	s.start, s.appliedCount = cursors.swept, 0
	if isPartial && plan.End < cursors.durable {
		var selected *roaring.Bitmap
		selected, plan.End = e.selectRegions(s.start, plan, maxPageCount)
		e.takeChanges(selected)
		s.end = plan.End
	} else {
		e.takeChanges(nil)
		s.end, plan = s.reflected, sweepPlan{}
	}
	s.keys = sortByRegion(s.keys)
	pageCount := 0
	for keys := s.keys; len(keys) > 0; keys = keys[countRegionKeys(keys, 1):] {
		pageCount++
	}
	e.mutex.Lock()
	s.window, e.sweepPlan = e.getSweepWindow(), plan
	e.recentPageCount = max(pageCount, e.recentPageCount*7/8)
	e.mutex.Unlock()
	// No recovery may end the log before a position in the table (rule 5a).
	if hasRule(ruleDestageOnlyDurable) {
		if _, err := Sync(e); err != nil {
			return err
		}
	}
	e.waitForReaders()
	return e.writeCheckpoint(nil) // It has the plan, and the current roots, to which the pages refer.
}

// selectRegions returns the regions whose pages must be written before the changes in [start, end) leave the log.
// end is plan.End, or that of the segment with which they reach maxCount.
func (e *engine) selectRegions(start position, plan sweepPlan, maxCount int) (selected *roaring.Bitmap, end position) {
	selected = roaring.New()
	for end = start; end < plan.End && selected.GetCardinality() < uint64(maxCount); end = end.segmentEnd() {
		e.mutex.Lock()
		for p, change := range e.log.segments.listChanges(end, end.segmentEnd()) {
			if !change.isSwept && !e.log.segments.canSkipSweep(p, plan.Horizon) {
				selected.Add(uint32(change.block().region()))
			}
		}
		e.mutex.Unlock()
		runtime.Gosched() // A writer that Unlock has woken would otherwise find the mutex taken again, for 1 ms.
	}
	return selected, end
}

// takeChanges makes keys of the changes of the selected regions, or of all if that is nil. It follows the head, and sets
// sweeper.reflected to it without releasing e.mutex, so each later change knows whether its predecessor enters the table (rule 5g).
func (e *engine) takeChanges(selected *roaring.Bitmap) {
	s := &e.sweeper
	s.keys, s.deallocations = []sweepKey{}, nil
	var loggedRegions roaring.Bitmap
	var matches []position
	findMatches := func(segments segmentList, start, end position) {
		matches = matches[:0]
		for p, change := range segments.listChanges(start, end) {
			region := uint32(change.block().region())
			if loggedRegions.Add(region); selected == nil || !change.isSwept && selected.Contains(region) {
				matches = append(matches, p)
			}
		}
	}
	log, start := &e.log, s.start
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for ; start.segmentEnd() < log.head; start = start.segmentEnd() {
		segments := log.segments
		e.mutex.Unlock()
		findMatches(segments, start, start.segmentEnd())
		e.mutex.Lock()
		s.takeMatches(segments, matches)
	}
	findMatches(log.segments, start, log.head)
	s.takeMatches(log.segments, matches)
	if hasRule(ruleDestageOnlyDurable) {
		e.sealFrame(frameEndsRecord)
	}
	s.reflected, e.loggedRegionCount = log.head, int(loggedRegions.GetCardinality())
	// The next sweep may follow without any write. Its pages need another position, or their loss would not show (rule 5i).
	// Only this takes the last free slot.
	if selected != nil && hasRule(ruleUniqueSweepPosition) {
		e.openFrame()
		e.sealFrame(frameEndsRecord)
	}
}

// takeMatches requires engine.mutex.
func (s *sweeper) takeMatches(segments segmentList, matches []position) {
	for _, p := range matches {
		change := segments.getEntry(p)
		key := sweepKey(change.block().region())<<32 | sweepKey(p-s.start)
		if change.isFirstWrite() && !change.isSwept {
			s.keys = append(s.keys, key|reserveClaimFlag)
		} else if change.successorDistance == 0 {
			s.keys = append(s.keys, key)
		}
		if change.kind() == ChangeDeallocate {
			s.deallocations = append(s.deallocations, change)
		} else {
			change.isSwept = true
		}
	}
}

// wasSwept reports at Open whether the table reflects the change at p. A record with a later position than its root is from an interrupted sweep.
func (e *engine) wasSwept(p position, change *entry) bool {
	if p < e.log.swept && !e.log.segments.canSkipSweep(p, e.log.durable) {
		return true
	}
	region := change.block().region()
	owner := e.home.getOwner(region)
	record := owner.getRecord(region)
	return p < record.position && record.position <= owner.getRoot(e.home.layout.getGroup(region)).position
}

// sweepKey is a region and the distance of a change from the start of the sweep. It sorts by page, and then by age.
type sweepKey uint64

// reserveClaimFlag marks a first write whose space the reserve still holds.
const reserveClaimFlag sweepKey = 1 << 31

func (k sweepKey) region() regionNumber { return regionNumber(k >> 32) }
func (k sweepKey) distance() position   { return position(k & positionMask) }

// sortByRegion is a stable radix sort, which overwrites keys. A comparison sort kept a processor for milliseconds.
func sortByRegion(keys []sweepKey) []sweepKey {
	var usedBits sweepKey
	for _, key := range keys {
		usedBits |= key
	}
	sorted := make([]sweepKey, len(keys))
	for shift := 32; usedBits>>shift != 0; shift += 8 {
		var starts [1 + 1<<8]int
		for _, key := range keys {
			starts[1+int(uint8(key>>shift))]++
		}
		for digit := range 1 << 8 {
			starts[digit+1] += starts[digit]
		}
		for _, key := range keys {
			digit := uint8(key >> shift)
			sorted[starts[digit]] = key
			starts[digit]++
		}
		keys, sorted = sorted, keys
	}
	return keys
}

// countRegionKeys returns the length of the prefix of keys that covers regionCount regions, or all.
func countRegionKeys(keys []sweepKey, regionCount int) (count int) {
	for ; count < len(keys); count++ {
		if count > 0 && keys[count].region() != keys[count-1].region() {
			if regionCount--; regionCount == 0 {
				break
			}
		}
	}
	return count
}
