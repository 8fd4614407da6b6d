package store

import "math/bits"

// tag is a hash of a location. Only that of a hole is 0.
type tag uint16

const tagsPerWord = tableEntrySize / 2

func (l location) computeTag() tag {
	if l == holeLocation {
		return 0
	}
	return max(1, tag(uint64(l)*goldenRatio>>48))
}

// locationCopy is a location XOR copyMask, so that a zeroed sector does not pass for holes.
type locationCopy uint64

const (
	copyMask                 = goldenRatio
	missingCopy locationCopy = 0
)

func (c locationCopy) decodeLocation() location { return location(c ^ copyMask) }

// indexEntry is what the three tables of a logIndex hold for one block.
type indexEntry struct {
	location location
	copied   locationCopy
	tag      tag
}

func newIndexEntry(stored location) indexEntry {
	return indexEntry{stored, locationCopy(stored) ^ copyMask, stored.computeTag()}
}

// resolveLocation returns the only location on which two tables agree, or else invalidLocation and false.
func (e indexEntry) resolveLocation() (_ location, isResolved bool) {
	copied, hasCopy := e.copied.decodeLocation(), e.copied != missingCopy
	if hasCopy && copied == e.location {
		return copied, true
	}
	switch isLocationTagged, isCopyTagged := e.location.computeTag() == e.tag, hasCopy && copied.computeTag() == e.tag; {
	case isLocationTagged == isCopyTagged:
	case isCopyTagged:
		return copied, true
	case e.location != holeLocation || !hasCopy || bits.OnesCount64(uint64(copied)) == 1 || copied.slot() == 0:
		// Two zeroed sectors agree too, so they outvote only a copy that is one bit from a hole or has no slot.
		return e.location, true
	}
	return invalidLocation, false
}

// admitsOnly reports whether each value of e is that of candidate within flipCount bits, is a missing copy, or is beyond a log
// of segmentCount segments. Any other may describe a later version, if a table has lost a write. Zeros describe a deallocation.
// A tag is too short to identify candidate by itself unless it is exact: one in 4,096 is one bit from that of a hole.
func (e indexEntry) admitsOnly(candidate location, flipCount, segmentCount int) bool {
	isNear := func(stored location) bool { return bits.OnesCount64(uint64(stored^candidate)) <= flipCount }
	admits := func(stored location) bool { return isNear(stored) || int(stored.slot().segment()) >= segmentCount }
	if !isNear(e.location) && !isNear(e.copied.decodeLocation()) {
		flipCount = 0
	}
	return admits(e.location) && (e.copied == missingCopy || admits(e.copied.decodeLocation())) &&
		bits.OnesCount16(uint16(e.tag^candidate.computeTag())) <= flipCount
}

// hasAnyValueOf reports whether at least one table describes stored.
func (e indexEntry) hasAnyValueOf(stored location) bool {
	other := newIndexEntry(stored)
	return e.location == other.location || e.copied == other.copied || e.tag == other.tag
}
