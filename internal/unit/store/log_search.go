package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
)

// An entry is unresolved if two tables are damaged, or one was before it had a copy. The headers of the
// log then tell which of its values describe a real write, and a peer's copy of the block can confirm that one.

// headerSearch keeps the results of searches, because each reads every header.
type headerSearch struct {
	mutex          sync.Mutex                    // Held during a search. It precedes logStore.mutex.
	resultsByBlock map[blockNumber]*searchResult // Guarded by logStore.mutex.
}

// searchResult has the logged writes of a block that agree with any value of entry.
type searchResult struct {
	entry  indexEntry
	writes []location
}

func (s *logStore) MatchesChecksum(content []byte, offset base.DeviceOffset) (bool, error) {
	if _, err := Sync(s); err != nil { // The index then has the block's last change.
		return false, err
	}
	var entry indexEntry
	number, isZero := blockAt(offset), bytes.Equal(content, zeroBlock[:])
	var flipCount, segmentCount int
	if err := s.accessIndex(func() error {
		entry, segmentCount = s.index.loadEntry(number), len(s.segments.states)
		if len(s.index.listUnresolvedBlocks(number.region())) == 1 { // Among many, some are one bit off by chance.
			flipCount = 1
		}
		return nil
	}); err != nil {
		return false, err
	}
	hasContent := func(stored location) bool {
		if stored == holeLocation {
			return isZero
		}
		return stored != invalidLocation && storedBlock{number, stored, content}.isIntact()
	}
	if stored, isResolved := entry.resolveLocation(); isResolved {
		return hasContent(stored), nil
	}
	if entry.location == holeLocation && entry.tag == 0 {
		return isZero, nil // The copy and the peer may both have missed a deallocation.
	}
	isMatch := func(stored location) bool {
		return hasContent(stored) && entry.admitsOnly(stored, flipCount, segmentCount)
	}
	if slices.ContainsFunc([]location{holeLocation, entry.location, entry.copied.decodeLocation()}, isMatch) {
		return true, nil
	}
	writes, err := s.findLoggedWrites(number, entry)
	return slices.ContainsFunc(writes, isMatch) && !slices.ContainsFunc(writes, func(stored location) bool { return !hasContent(stored) }), err
}

func (x *logIndex) listUnresolvedBlocks(region uint32) (numbers []blockNumber) {
	for number := blockNumber(region) * blocksPerRegion; number.region() == region; number++ {
		if _, isResolved := x.loadEntry(number).resolveLocation(); !isResolved {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// findLoggedWrites returns searchResult.writes. One search serves all unresolved entries of a region.
func (s *logStore) findLoggedWrites(number blockNumber, entry indexEntry) ([]location, error) {
	if writes, found := s.findSearchResult(number, entry); found {
		return writes, nil
	}
	s.search.mutex.Lock()
	defer s.search.mutex.Unlock()
	if writes, found := s.findSearchResult(number, entry); found {
		return writes, nil
	}
	results, segmentCount := map[blockNumber]*searchResult{}, 0
	err := s.accessIndex(func() error {
		for _, neighbor := range s.index.listUnresolvedBlocks(number.region()) {
			results[neighbor] = &searchResult{entry: s.index.loadEntry(neighbor)}
		}
		results[number], segmentCount = &searchResult{entry: entry}, len(s.segments.states)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for segment := (victim{number: 1, content: newAlignedBuffer(segmentSize)}); int(segment.number) < segmentCount; segment.number++ {
		err := s.visitLoggedWrites(&segment, func(c change) {
			if r := results[c.block]; r != nil && r.entry.hasAnyValueOf(newIndexEntry(c.location)) {
				r.writes = append(r.writes, c.location)
			}
		})
		if err != nil {
			s.options.Logger.Warn("cannot search a segment for damaged table entries", "segment", segment.number, "error", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(s.search.resultsByBlock, results)
	return results[number].writes, nil
}

func (s *logStore) findSearchResult(number blockNumber, entry indexEntry) (writes []location, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result := s.search.resultsByBlock[number]; result != nil && result.entry == entry {
		return result.writes, true
	}
	return nil, false
}

func (e indexEntry) hasAnyValueOf(other indexEntry) bool {
	return e.location == other.location || e.copied == other.copied || e.tag == other.tag
}
