package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sys/unix"
)

// recoverState replays the log into the index, and rebuilds the state in memory.
func (s *logStore) recoverState(previousSize uint64) (err error) {
	s.segments = segmentTable{} // An earlier attempt may have filled it.
	if previousSize == 0 {
		for index := range s.durable.next.heads {
			s.durable.next.heads[index] = segmentNumber(1 + index).firstSlot()
		}
		err = s.disk.allocate(s.log, 0, segmentSize, (fixedSegmentCount+1)*segmentSize)
	} else {
		err = s.replayLog()
	}
	if err == nil {
		err = s.rebuildSegments()
	}
	if err == nil && previousSize > 0 {
		err = s.checkEndOfLog()
	}
	if err != nil {
		return err
	}
	return s.startLog()
}

// startLog makes s.durable the checkpoint, and prepares for the records after it.
func (s *logStore) startLog() error {
	t := &s.segments
	for index, head := range s.durable.next.heads {
		if t.states[head.segment()].hasHoles && len(t.free) > 0 {
			s.durable.next.heads[index] = t.takeFree().firstSlot()
			t.addPins(head.segment(), -1)
		}
	}
	// A new record ID disowns whatever a torn commit left at the head.
	s.durable.next.id = rand.Uint64()
	s.next, s.nextSequence = s.durable.next, s.durable.sequence+1
	s.raisedCounter, s.sealedCounter = s.durable.flushCounter, s.durable.flushCounter
	if err := s.writeCheckpoint(s.durable); err != nil {
		return err
	}
	if err := s.restoreReserve(); err != nil { // The log may grow only now that no durable entry points beyond its end.
		return err
	}
	if err := s.copyMissingRegions(math.MaxInt); err != nil {
		s.options.Logger.Warn("cannot complete the copy of the index; retrying", "error", err)
	}
	return nil
}

func (s *logStore) replayLog() error {
	// A killed process may have left records that are readable but not durable.
	if err := s.disk.sync(s.log); err != nil {
		return err
	}
	headers, err := s.readHeaderChain()
	if err != nil {
		return fmt.Errorf("%w: a record header may be unreadable: %w", errLogCorrupt, err)
	}
	if len(headers) == 0 {
		return fmt.Errorf("%w: it has no valid checkpoint", errLogCorrupt)
	}
	if err := s.discardOutdatedCopies(headers[0].sequence); err != nil {
		return err
	}
	last := headers[len(headers)-1]
	durableSequence := max(last.durableSequence, s.index.getDurableSequence())
	if last.sequence < durableSequence {
		return newMissingRecordError(last.sequence, durableSequence)
	}
	for _, header := range headers {
		for _, c := range header.changes {
			s.index.prefetchEntry(c.block)
		}
		// In a record that was durable, a bad block is corruption, which Read reports.
		if header.sequence > durableSequence {
			if isTorn, err := s.isRecordTorn(header); isTorn || err != nil {
				return err
			}
		}
		if err := s.applyRecord(header); err != nil {
			return err
		}
	}
	return nil
}

// readHeaderChain returns the checkpoint and the records that follow it.
func (s *logStore) readHeaderChain() (headers []recordHeader, err error) {
	block := newAlignedBuffer(blockSize)
	for link := (recordLink{}); ; {
		header, isFound, err := s.followLink(link, block)
		if !isFound {
			return headers, err
		}
		headers, link = append(headers, header), header.next
	}
}

func (s *logStore) followLink(link recordLink, block []byte) (header recordHeader, isFound bool, err error) {
	for _, position := range link.heads {
		if readErr := s.disk.readAt(s.log, block, position.offset()); readErr != nil {
			err = readErr // The record may be at another head.
			continue
		}
		header, isValid := decodeRecordHeader(block, position)
		if !isValid {
			header, isValid = correctRecordHeader(block, position, link.id)
		}
		if isValid && header.id == link.id {
			return header, true, nil
		}
	}
	return header, false, err
}

func (s *logStore) isRecordTorn(header recordHeader) (bool, error) {
	var blocks []storedBlock
	for _, c := range header.changes {
		if c.kind == changeWrite {
			blocks = append(blocks, storedBlock{c.block, c.location, make([]byte, blockSize)})
		}
	}
	err := s.readVerifiedBlocks(s.log, blocks)
	if mismatch, isMismatch := errors.AsType[*ChecksumError](err); isMismatch && mismatch.ReadError == nil {
		return true, nil
	}
	return false, err
}

func (s *logStore) rebuildSegments() error {
	logSize, err := s.log.seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	t := &s.segments
	*t = segmentTable{states: make([]segment, logSize/segmentSize), takenCount: uint64(logSize / segmentSize)}
	for _, head := range s.durable.next.heads {
		if int(head.segment()) >= len(t.states) {
			return fmt.Errorf("%w: it was truncated to %d bytes", errLogCorrupt, logSize)
		}
		t.states[head.segment()].pinCount = 1
	}
	if err := s.scanIndex(); err != nil {
		return err
	}
	// A seek can cross many segments, so its result is kept until the loop has passed it.
	var dataOffset, holeOffset int64
	for number := segmentNumber(1); int(number) < len(t.states); number++ {
		start, end := number.firstSlot().offset(), number.firstSlot().offset()+segmentSize
		if dataOffset < start {
			dataOffset, err = s.log.seek(start, unix.SEEK_DATA)
		}
		if holeOffset < start && err == nil {
			holeOffset, err = s.log.seek(start, unix.SEEK_HOLE)
		}
		if err != nil {
			return err
		}
		if dataOffset >= end && !t.states[number].isUsed() {
			t.unallocated = append(t.unallocated, number)
			continue
		}
		if holeOffset < end { // A copy of the file has holes where the original was allocated but unwritten.
			err := s.disk.allocate(s.log, 0, start, segmentSize)
			if err != nil && !errors.Is(err, ErrNoSpace) {
				return err
			}
			t.states[number].hasHoles = err != nil
		}
		t.freeIfUnused(number)
	}
	slices.Reverse(t.free) // The lowest segments are taken first.
	slices.Reverse(t.unallocated)
	return nil
}

// restoreReserve allocates the segments that overwrites need. One that has space but was never
// written looks like a hole to SEEK_DATA, so on a full file system each hole has to be tried.
func (s *logStore) restoreReserve() error {
	t, missingCount := &s.segments, s.measureDemand(false).missingCount
	t.unallocated = slices.DeleteFunc(t.unallocated, func(number segmentNumber) bool {
		if missingCount <= 0 || s.disk.allocate(s.log, 0, number.firstSlot().offset(), segmentSize) != nil {
			return false
		}
		t.free, missingCount = append(t.free, number), missingCount-1
		return true
	})
	if err := s.allocateSegments(missingCount); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil
}

// scanIndex counts the live blocks of each segment and fills indexedRegions.
func (s *logStore) scanIndex() error {
	if err := s.index.collectRegions(&s.indexedRegions); err != nil {
		return err
	}
	s.copyOnlyRegions.Or(roaring.AndNot(&s.index.copiedRegions, &s.indexedRegions))
	s.indexedRegions.Or(&s.copyOnlyRegions)
	t := &s.segments
	for region := range s.index.locations.scanPages(s.indexedRegions.ToArray(), s.index.copies.Load()) {
		for index := range blockNumber(blocksPerRegion) {
			block := blockNumber(region)*blocksPerRegion + index
			stored := s.repairLocation(block)
			switch number := stored.slot().segment(); {
			case stored == holeLocation:
			case stored == invalidLocation:
				s.search.unresolvedAtOpen.Add(uint64(block))
				s.damagedRegions.Add(region)
			case number == 0:
				s.damagedRegions.Add(region)
			case int(number) < len(t.states):
				t.states[number].liveCount++
				t.liveBlockCount++
			default: // The log was truncated. When it grows, the entry must not point into a new segment.
				s.index.setLocation(block, newLocation(lostSlot, stored.checksum()))
				s.damagedRegions.Add(region)
			}
		}
	}
	return nil
}
