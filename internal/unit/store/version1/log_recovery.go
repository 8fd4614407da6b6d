package version1

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Offsets in a record's header. Its checksum is first, and covers the other bytes up to the last change.
const (
	changeCountOffset     = 4
	idOffset              = 8
	nextIDOffset          = 16
	sequenceOffset        = 24
	durableSequenceOffset = 32
	flushCounterOffset    = 40
	slotOffset            = 48
	// The next record is at one of three slots.
	nextSlotsOffset = 52
	changesOffset   = 64
	// A change is its kind (1 byte, 0 for a write), block count (2), block (5) and location (8).
	changeSize = 16
)

// recordHeader is the bytes in use of a header. The checkpoint, in slot 0, is one with ID 0 and no change.
type recordHeader []byte

func (h recordHeader) getWord(offset int) uint64 { return byteOrder.Uint64(h[offset:]) }

type change struct {
	isWrite           bool
	block, blockCount uint64
	location          location
}

func (h recordHeader) listChanges() (changes []change) {
	for encoded := range slices.Chunk(h[changesOffset:], changeSize) {
		word := byteOrder.Uint64(encoded)
		changes = append(changes, change{uint8(word) == 0, word >> 24, uint64(uint16(word >> 8)), location(byteOrder.Uint64(encoded[8:]))})
	}
	return changes
}

// Recover applies the records after the checkpoint to the table, and then writes a checkpoint that ends the log.
func (s logStore) Recover() (base.FlushCounter, error) {
	syncError := s.data.Sync() // A killed process may have left records that are readable but not durable.
	headers, chainError := s.readHeaderChain()
	indexedSequence, err := s.readCounter()
	err = errors.Join(syncError, chainError, err)
	if err != nil {
		return 0, err
	}
	if len(headers) == 0 {
		return 0, errors.New("the checkpoint of the log is corrupt")
	}
	last := headers[len(headers)-1]
	durableSequence := max(last.getWord(durableSequenceOffset), indexedSequence)
	if last.getWord(sequenceOffset) < durableSequence {
		return 0, fmt.Errorf("the log is corrupt: it ends at record %d, but record %d was durable", last.getWord(sequenceOffset), durableSequence)
	}
	for _, header := range headers {
		isTorn := false
		if header.getWord(sequenceOffset) > durableSequence { // Otherwise a bad block is corruption, which a read reports.
			isTorn, err = s.isRecordTorn(header)
		}
		if !isTorn && err == nil {
			last, err = header, s.applyRecord(header)
		}
		if err != nil {
			return 0, err
		}
		if isTorn {
			break
		}
	}
	return base.FlushCounter(last.getWord(flushCounterOffset)), s.writeCheckpoint(last)
}

func (s logStore) readHeaderChain() (headers []recordHeader, err error) {
	for previous := make(recordHeader, changesOffset); ; {
		previous, err = s.readNextHeader(previous)
		if previous == nil {
			return headers, err
		}
		headers = append(headers, previous)
	}
}

// readNextHeader returns nil at the end of the log.
func (s logStore) readNextHeader(previous recordHeader) (recordHeader, error) {
	header := make(recordHeader, blockSize)
	for encodedSlot := range slices.Chunk(previous[nextSlotsOffset:changesOffset], 4) {
		slot := byteOrder.Uint32(encodedSlot)
		_, err := s.data.ReadAt(header, int64(slot)*blockSize)
		if err != nil {
			return nil, err
		}
		end := changesOffset + uint64(byteOrder.Uint32(header[changeCountOffset:]))*changeSize
		if end <= blockSize && byteOrder.Uint32(header) == computeChecksum(header[crc32.Size:end]) &&
			byteOrder.Uint32(header[slotOffset:]) == slot && header.getWord(idOffset) == previous.getWord(nextIDOffset) {
			return header[:end], nil
		}
	}
	return nil, nil
}

func (s logStore) isRecordTorn(header recordHeader) (bool, error) {
	content := make([]byte, blockSize)
	for _, written := range header.listChanges() {
		if !written.isWrite {
			continue
		}
		_, err := s.data.ReadAt(content, int64(written.location.slot())*blockSize)
		if err != nil || !written.location.isChecksumOf(content, written.block) {
			return true, err
		}
	}
	return false, nil
}

func (s logStore) applyRecord(header recordHeader) error {
	for _, applied := range header.listChanges() {
		if applied.block+applied.blockCount > s.blockCount {
			return fmt.Errorf("the log changes block %d of %d", applied.block+applied.blockCount-1, s.blockCount)
		}
		entry, tag := byteOrder.AppendUint64(nil, uint64(applied.location)), byteOrder.AppendUint16(nil, applied.location.computeTag())
		_, err := s.table.WriteAt(slices.Repeat(entry, int(applied.blockCount)), blockSize+int64(applied.block)*entrySize)
		if err == nil {
			_, err = s.auxiliary.WriteAt(slices.Repeat(tag, int(applied.blockCount)), blockSize+int64(applied.block)*tagSize)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeCheckpoint lies in one sector, so it cannot be torn. Its new ID for the next record disowns a torn one.
func (s logStore) writeCheckpoint(last recordHeader) error {
	err := errors.Join(s.table.Sync(), s.auxiliary.Sync())
	if err != nil {
		return err
	}
	checkpoint := slices.Clone(last[:changesOffset])
	clear(checkpoint[:nextIDOffset])
	byteOrder.PutUint64(checkpoint[nextIDOffset:], rand.Uint64())
	byteOrder.PutUint32(checkpoint[slotOffset:], 0)
	byteOrder.PutUint32(checkpoint, computeChecksum(checkpoint[crc32.Size:]))
	_, err = s.data.WriteAt(checkpoint, 0)
	return errors.Join(err, s.data.Sync())
}
