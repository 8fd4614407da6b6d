package store

import "cmp"

// streamNumber selects one of the heads at which the log grows. Each later
// stream takes blocks with a shorter expected lifetime. The blocks of a segment
// then become obsolete at about the same time, which leaves less to clean.
type streamNumber int

const mainStream streamNumber = 0

const (
	streamCount = 3
	// streamLifetimeRatio is the ratio between the lifetimes in successive streams.
	streamLifetimeRatio = 4
	// minSeparatedCommitSize is the size of commit, in bytes, from which one
	// disk write for each stream costs less than the cleaning that it saves.
	minSeparatedCommitSize = 256 << 10
)

type stream struct {
	openRecord *record
	// nextSegment is 0, or reserved for when the head leaves its segment, so that sealing cannot fail.
	nextSegment segmentNumber
}

// lifetimeTable holds, for each region, a moving average of the age at which
// its blocks are overwritten. It is only a hint, so regions may share an entry.
type lifetimeTable [65521]float32

func (t *lifetimeTable) getEntry(number blockNumber) *float32 {
	return &t[number.region()%uint32(len(t))]
}

func (t *lifetimeTable) recordLifetime(number blockNumber, age float32) {
	average := t.getEntry(number)
	*average = cmp.Or(*average, age)*15/16 + age/16
}

// selectStream chooses where to write a block. Records are applied in the
// order in which they are sealed, so the block must go into any open record
// that may already have a change of it.
func (s *logStore) selectStream(number blockNumber) streamNumber {
	cached := s.cachedBlocks[number]
	for candidate := range streamNumber(streamCount) {
		if open := s.streams[candidate].openRecord; open != nil && (open.isBarrier || open == cached.record) {
			return candidate
		}
	}
	selected, lifetime := mainStream, *s.lifetimes.getEntry(number)
	if lifetime == 0 || s.lastCommitSize < minSeparatedCommitSize {
		return mainStream
	}
	// Under uniform traffic, every lifetime is about the size of the live data.
	limit := 0.6 * float32(s.segments.liveBlockCount/slotsPerSegment)
	for ; lifetime < limit && selected < streamCount-1; limit /= streamLifetimeRatio {
		selected++
	}
	return selected
}

func selectMainStream() streamNumber { return mainStream }
