package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
)

// errLogCorrupt matches the error of a recovery that cannot find every durable record.
var errLogCorrupt = errors.New("the log is corrupt")

func newMissingRecordError(last, durable sequenceNumber) error {
	return fmt.Errorf("%w: it ends at record %d, but record %d was durable", errLogCorrupt, last, durable)
}

// correctRecordHeader is decodeRecordHeader for the header of record id with one flipped
// bit. CRC-32C has a Hamming distance of 4 at this length, so the correction is unique.
func correctRecordHeader(block []byte, position slot, id uint64) (header recordHeader, isValid bool) {
	if bits.OnesCount64(binary.LittleEndian.Uint64(block[8:])^id) > 1 {
		return header, false
	}
	for bit := 0; bit < 8*blockSize && !isValid; bit++ {
		block[bit/8] ^= 1 << (bit % 8)
		header, isValid = decodeRecordHeader(block, position)
		block[bit/8] ^= 1 << (bit % 8)
	}
	return header, isValid
}

// checkEndOfLog fails if a later header states that the record after s.durable was
// durable. Such a header follows a head, or is in a segment that was free.
func (s *logStore) checkEndOfLog() error {
	buffer := newAlignedBuffer(segmentSize)
	for _, head := range s.durable.next.heads {
		if _, err := s.searchLaterRecords(buffer[head.offset()%segmentSize:], head); err != nil {
			return err
		}
	}
	for _, number := range s.segments.free {
		isFound, err := s.searchLaterRecords(buffer[:blockSize], number.firstSlot())
		if isFound && err == nil {
			_, err = s.searchLaterRecords(buffer, number.firstSlot())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// searchLaterRecords is checkEndOfLog for the readable slots from first that fit in buffer.
func (s *logStore) searchLaterRecords(buffer []byte, first slot) (isFound bool, err error) {
	isLoaded := s.readInChunks(buffer, first.offset()) == nil
	for index := range len(buffer) / blockSize {
		block, position := sliceBlock(buffer, index), first+slot(index)
		if !isLoaded && s.disk.readAt(s.log, block, position.offset()) != nil {
			continue
		}
		// Hosts never learn an id, so their data cannot pass for a header.
		header, isValid := decodeRecordHeader(block, position)
		if !isValid || header.sequence <= s.durable.sequence || header.id-s.durable.next.id != uint64(header.sequence-s.durable.sequence-1) {
			continue
		}
		if header.durableSequence > s.durable.sequence {
			return true, newMissingRecordError(s.durable.sequence, header.durableSequence)
		}
		isFound = true
	}
	return isFound, nil
}

func (s *logStore) GetLogCorruption() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(s.failure, errLogCorrupt) {
		return s.failure
	}
	return nil
}

// DiscardCorruptLog keeps the index as it is, and starts an empty log in free segments.
func (s *logStore) DiscardCorruptLog() error {
	// s.failure excludes every access but FlushCounter, which does not read s.durable meanwhile.
	s.durable = recordHeader{}
	logSize, err := s.log.seek(0, io.SeekEnd)
	if err == nil {
		err = s.log.truncate(max(logSize, segmentSize))
	}
	if err == nil {
		err = s.index.accessTables(s.rebuildSegments)
	}
	if err == nil {
		err = s.allocateSegments(streamCount - len(s.segments.free))
	}
	if err != nil {
		return err
	}
	for index := range s.durable.next.heads {
		s.durable.next.heads[index] = s.segments.takeFree().firstSlot()
	}
	// The sequence continues, because the index keeps its header.
	err = s.index.accessTables(func() error { s.durable.sequence = s.index.getDurableSequence(); return nil })
	if err == nil {
		err = s.startLog()
	}
	if err == nil {
		s.clearLogCorruption()
	}
	return err
}

func (s *logStore) RetryLogRecovery() error {
	err := s.index.accessTables(func() error { return s.recoverState(s.options.Size) })
	if err == nil {
		s.clearLogCorruption()
	}
	return err
}

func (s *logStore) clearLogCorruption() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = nil
	s.startMaintenance()
}
