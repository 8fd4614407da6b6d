package store

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
)

// An entry is unresolved if two tables are damaged, or one was before it had a copy. The headers of the
// log then tell which of its values describe a real write, and a peer's copy of the block can confirm that one.

// headerSearch keeps the results of searches, because each reads every header.
type headerSearch struct {
	mutex          sync.Mutex // Precedes logStore.mutex.
	resultsByBlock map[blockNumber]*searchResult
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
	if err := s.accessIndex(func() error { entry = s.index.loadEntry(number); return nil }); err != nil {
		return false, err
	}
	hasContent := func(stored location) bool {
		return stored != holeLocation && stored != invalidLocation && storedBlock{number, stored, content}.isIntact()
	}
	if stored, isResolved := entry.resolveLocation(); isResolved {
		return hasContent(stored) || stored == holeLocation && isZero, nil
	}
	holeDistance := bits.OnesCount64(uint64(entry.location)) + bits.OnesCount16(uint16(entry.tag))
	switch writes, err := s.findLoggedWrites(number, entry); {
	case err != nil:
		return false, err
	case holeDistance == 0: // The copy may have missed a deallocation.
		return isZero && len(writes) == 0, nil
	case len(writes) == 0: // The block is a hole, or the cleaner has dropped its record.
		return isZero && holeDistance == 1 || hasContent(entry.location) || hasContent(entry.copied.decodeLocation()), nil
	default: // After a lost write of a table, two versions are real, and neither is known to be the last.
		return !slices.ContainsFunc(writes, func(stored location) bool { return !hasContent(stored) }), nil
	}
}

// findLoggedWrites returns searchResult.writes. One search serves all unresolved entries of a region.
func (s *logStore) findLoggedWrites(number blockNumber, entry indexEntry) ([]location, error) {
	s.search.mutex.Lock()
	defer s.search.mutex.Unlock()
	if result := s.search.resultsByBlock[number]; result != nil && result.entry == entry {
		return result.writes, nil
	}
	results, segmentCount := map[blockNumber]*searchResult{}, 0
	err := s.accessIndex(func() error {
		for neighbor := number - number%blocksPerRegion; neighbor.region() == number.region(); neighbor++ {
			if _, isResolved := s.index.loadEntry(neighbor).resolveLocation(); !isResolved {
				results[neighbor] = &searchResult{entry: s.index.loadEntry(neighbor)}
			}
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
	maps.Copy(s.search.resultsByBlock, results)
	return results[number].writes, nil
}

func (e indexEntry) hasAnyValueOf(other indexEntry) bool {
	return e.location == other.location || e.copied == other.copied || e.tag == other.tag
}
