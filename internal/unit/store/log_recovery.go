package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"
)

// recoverState replays the log into the index, and rebuilds the state in memory.
func (s *logStore) recoverState(previousSize uint64) (err error) {
	if previousSize == 0 {
		for index := range s.durable.next.heads {
			s.durable.next.heads[index] = segmentNumber(1 + index).firstSlot()
		}
		err = s.disk.allocate(s.log, 0, segmentSize, (fixedSegmentCount+1)*segmentSize)
	} else {
		err = s.replayLog()
	}
	if err != nil {
		return err
	}
	// A new record ID disowns whatever a torn commit left at the head.
	s.durable.next.id = rand.Uint64()
	s.next, s.nextSequence = s.durable.next, s.durable.sequence+1
	s.raisedCounter, s.sealedCounter = s.durable.flushCounter, s.durable.flushCounter
	if err := s.writeCheckpoint(s.durable); err != nil {
		return err
	}
	return s.rebuildSegments()
}

func (s *logStore) replayLog() error {
	// A killed process may have left records that are readable but not durable.
	if err := s.disk.sync(s.log); err != nil {
		return err
	}
	headers, err := s.readHeaderChain()
	if err != nil {
		return err
	}
	if len(headers) == 0 {
		return errors.New("the checkpoint of the log is corrupt")
	}
	last := headers[len(headers)-1]
	durableSequence := max(last.durableSequence, sequenceNumber(s.index.locations.header.counter.Load()))
	if last.sequence < durableSequence {
		return fmt.Errorf("the log is corrupt: it ends at record %d, but record %d was durable", last.sequence, durableSequence)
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
		if err := s.disk.readAt(s.log, block, position.offset()); err != nil {
			return header, false, err
		}
		if header, isValid := decodeRecordHeader(block, position); isValid && header.id == link.id {
			return header, true, nil
		}
	}
	return header, false, nil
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
	for _, head := range s.next.heads {
		if int(head.segment()) >= len(t.states) {
			return fmt.Errorf("the log was truncated to %d bytes", logSize)
		}
		t.states[head.segment()].pinCount = 1
	}
	if err := s.scanIndex(); err != nil {
		return err
	}
	for number := segmentNumber(len(t.states) - 1); number > 0; number-- {
		if t.states[number].isUsed() {
			continue
		}
		dataOffset, err := s.log.seek(number.firstSlot().offset(), unix.SEEK_DATA)
		if err != nil {
			return err
		}
		if dataOffset < (number + 1).firstSlot().offset() {
			t.free = append(t.free, number)
		} else {
			t.unallocated = append(t.unallocated, number)
		}
	}
	return s.restoreReserve()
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
	t := &s.segments
	for region := range s.index.locations.scanPages(s.indexedRegions.ToArray()) {
		for index := range blockNumber(blocksPerRegion) {
			stored := s.index.getLocation(blockNumber(region)*blocksPerRegion + index)
			if number := stored.slot().segment(); number != 0 && int(number) < len(t.states) {
				t.states[number].liveCount++
				t.liveBlockCount++
			}
		}
	}
	return nil
}
