package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// An entry is unresolved if two tables are damaged, or one was before it had a copy. Its values cannot
// tell a damaged sector from a lost write: each may be garbage, or describe an earlier or a later version.
//
// Invariant: a peer's copy is accepted only if a value of the entry describes it, and there is a proof that no
// later version was saved. Either no other value can describe a version; or the peer has all that was saved before
// Open, and the block has not changed since; or the log has every record after that version, or after the peer's last flush.

// headerSearch keeps the results of searches, because each reads every header.
type headerSearch struct {
	mutex          sync.Mutex                    // Held during a search. It precedes logStore.mutex.
	resultsByBlock map[blockNumber]*searchResult // Guarded by logStore.mutex.
	// unresolvedAtOpen has the blocks whose entry Open could not resolve, until they change. It is guarded by logStore.mutex.
	unresolvedAtOpen roaring64.Bitmap
}

// forgetBlock follows a change to a block with an unresolved entry.
func (h *headerSearch) forgetBlock(number blockNumber) {
	delete(h.resultsByBlock, number)
	h.unresolvedAtOpen.Remove(uint64(number))
}

// searchResult is what the log says about a block with an unresolved entry, or a CRC.
type searchResult struct {
	entry indexEntry
	peer  PeerHistory // Only its counters.
	// writes are the logged writes that a value of entry describes.
	writes []location
	// newest is the result of the newest change in the log, that of record newestSequence. Every block starts as a hole.
	newest         location
	newestSequence sequenceNumber
	// isNewestCurrent says that the log has every later record.
	isNewestCurrent bool
	// peerHasMissingRecords says that every record which the log has lost precedes the peer's last flush.
	peerHasMissingRecords bool
	// lastChangeSequence is that of the newest write or deallocation in the log. With isUnchangedSincePeerFlush, none follows that flush.
	lastChangeSequence        sequenceNumber
	isUnchangedSincePeerFlush bool
	// currentWrite is the record whose data slot the entry names, unless the cleaner has moved the block.
	currentWrite recordSummary
}

func (s *logStore) MatchesChecksum(content []byte, offset base.DeviceOffset, peer PeerHistory) (bool, error) {
	if _, err := Sync(s); err != nil { // The index then has the block's last change.
		return false, err
	}
	var entry indexEntry
	number, isZero := blockAt(offset), bytes.Equal(content, zeroBlock[:])
	var flipCount, segmentCount int
	var isPeerCurrent bool
	if err := s.accessIndex(func() error {
		entry, segmentCount = s.index.loadEntry(number), len(s.segments.states)
		isPeerCurrent = peer.HasVersionOfOpen && s.search.unresolvedAtOpen.Contains(uint64(number))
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
		return stored != invalidLocation && peer.isVersion(s.options.hasher, content, ring.Checksum(stored.getBlockChecksum(number)))
	}
	if stored, isResolved := entry.resolveLocation(); isResolved {
		if isMatch := hasContent(stored); isMatch || !ring.HasCRC(content, ring.Checksum(stored.getBlockChecksum(number))) || peer.FlushCounter == 0 {
			return isMatch, nil
		}
		result, err := s.searchHeaders(number, entry, peer) // A CRC counts if the peer has had that version.
		return err == nil && result.isUnchangedSincePeerFlush, err
	}
	isMatch := func(stored location) bool {
		return hasContent(stored) && (isPeerCurrent && stored != holeLocation || entry.admitsOnly(stored, flipCount, segmentCount))
	}
	candidates := []location{holeLocation, entry.location, entry.copied.decodeLocation()}
	if slices.ContainsFunc(candidates, isMatch) {
		return true, nil
	}
	result, err := s.searchHeaders(number, entry, peer)
	if err != nil {
		return false, err
	}
	isPeerCurrent = isPeerCurrent || result.peerHasMissingRecords
	hasOtherWrite := slices.ContainsFunc(result.writes, func(stored location) bool { return !hasContent(stored) })
	switch {
	case result.isNewestCurrent:
		return entry.hasAnyValueOf(result.newest) && hasContent(result.newest), nil
	case slices.ContainsFunc(append(candidates, result.writes...), isMatch):
		return isPeerCurrent || !hasOtherWrite, nil
	default: // A zeroed sector would also confirm a deallocation that only the peer received.
		return isPeerCurrent && isZero && entry.hasAnyValueOf(holeLocation) && !hasOtherWrite, nil
	}
}

func (x *logIndex) listUnresolvedBlocks(region uint32) (numbers []blockNumber) {
	for number := blockNumber(region) * blocksPerRegion; number.region() == region; number++ {
		if _, isResolved := x.loadEntry(number).resolveLocation(); !isResolved {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// searchHeaders reads the whole log once for all entries of a region.
func (s *logStore) searchHeaders(number blockNumber, entry indexEntry, peer PeerHistory) (*searchResult, error) {
	peer = PeerHistory{FlushCounter: peer.FlushCounter, FirstSharedCounter: peer.FirstSharedCounter}
	if result := s.findSearchResult(number, entry, peer); result != nil {
		return result, nil
	}
	s.search.mutex.Lock()
	defer s.search.mutex.Unlock()
	if result := s.findSearchResult(number, entry, peer); result != nil {
		return result, nil
	}
	scan, segmentCount := headerScan{region: number.region(), flushes: flushScan{peer: peer}, results: map[blockNumber]*searchResult{}}, 0
	err := s.accessIndex(func() error {
		for neighbor := blockNumber(scan.region) * blocksPerRegion; neighbor.region() == scan.region; neighbor++ {
			scan.results[neighbor] = &searchResult{entry: s.index.loadEntry(neighbor)}
		}
		scan.results[number], scan.lastSequence, segmentCount = &searchResult{entry: entry}, s.durable.sequence, len(s.segments.states)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for segment := (victim{number: 1, content: newAlignedBuffer(segmentSize)}); int(segment.number) < segmentCount; segment.number++ {
		if err := s.visitHeaders(&segment, scan.addHeader); err != nil {
			s.options.Logger.Warn("cannot search a segment for damaged table entries", "segment", segment.number, "error", err)
		}
	}
	lastGap := scan.findLastGap()
	lastShared := scan.flushes.findLastSharedSequence(&scan.foundSequences)
	for _, result := range scan.results {
		result.isNewestCurrent = result.newestSequence > lastGap || lastGap == 0
		result.peer, result.peerHasMissingRecords = peer, lastShared > lastGap
		result.isUnchangedSincePeerFlush = result.peerHasMissingRecords && result.lastChangeSequence <= lastShared || scan.flushes.isSharedWrite(result.currentWrite, lastShared)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(s.search.resultsByBlock, scan.results)
	return scan.results[number], nil
}

func (s *logStore) findSearchResult(number blockNumber, entry indexEntry, peer PeerHistory) *searchResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result := s.search.resultsByBlock[number]; result != nil && result.entry == entry && result.peer == peer {
		return result
	}
	return nil
}

// headerScan collects the results for one region from the records up to lastSequence, in any order.
type headerScan struct {
	region       uint32
	results      map[blockNumber]*searchResult
	lastSequence sequenceNumber
	flushes      flushScan
	// A sequence number is ambiguous if a crash has left a torn commit with it.
	foundSequences, ambiguousSequences roaring64.Bitmap
}

func (h *headerScan) addHeader(header recordHeader) {
	if header.sequence > h.lastSequence {
		return
	}
	if !h.foundSequences.CheckedAdd(uint64(header.sequence)) {
		h.ambiguousSequences.Add(uint64(header.sequence))
	}
	h.flushes.addHeader(header)
	for _, c := range header.changes {
		for number := c.block; c.block.region() == h.region && number < c.block+blockNumber(c.blockCount); number++ {
			result := h.results[number]
			if result == nil {
				continue
			}
			if c.kind == changeWrite && result.entry.hasAnyValueOf(c.location) {
				result.writes = append(result.writes, c.location)
			}
			if stored, _ := result.entry.resolveLocation(); c.kind == changeWrite && c.location == stored && header.sequence != 0 {
				result.currentWrite = summarizeRecord(header)
			}
			if c.kind != changeRelocate {
				result.lastChangeSequence = max(result.lastChangeSequence, header.sequence)
			}
			if header.sequence >= max(1, result.newestSequence) { // The cleaner's own records have 0.
				result.newest, result.newestSequence = c.location, header.sequence
			}
		}
	}
}

// findLastGap returns the highest sequence number that is missing or ambiguous, or 0.
func (h *headerScan) findLastGap() sequenceNumber {
	sequence := uint64(h.lastSequence)
	for sequence > 0 && h.foundSequences.Contains(sequence) && !h.ambiguousSequences.Contains(sequence) {
		sequence--
	}
	return sequenceNumber(sequence)
}
