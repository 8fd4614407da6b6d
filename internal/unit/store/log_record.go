package store

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"unsafe"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
)

const (
	slotsPerSegment = 1024
	segmentSize     = slotsPerSegment * blockSize

	recordHeaderSize    = 52 + 4*streamCount
	encodedChangeSize   = 16
	maxChangesPerRecord = (blockSize - recordHeaderSize) / encodedChangeSize
	recordBufferSize    = 1 << 20
)

// slot is the index of a block in the log file. Slot 0 holds the checkpoint.
type slot uint32

// segmentNumber is the index of a segment in the log file. Segment 0 holds only the checkpoint.
type segmentNumber uint32

func (s slot) offset() int64          { return int64(s) * blockSize }
func (s slot) segment() segmentNumber { return segmentNumber(s / slotsPerSegment) }

// countRecordCapacity returns how many data blocks fit in a record that starts at s.
func (s slot) countRecordCapacity() int {
	return min(maxChangesPerRecord, slotsPerSegment-1-int(s%slotsPerSegment))
}

// isSegmentEnd reports whether no record fits after one that ends at s.
func (s slot) isSegmentEnd() bool { return s%slotsPerSegment == 0 || s.countRecordCapacity() == 0 }

func (n segmentNumber) firstSlot() slot { return slot(n) * slotsPerSegment }

// location is the index entry of a block: its slot and its checksum.
type location uint64

const (
	holeLocation location = 0
	// invalidLocation is that of a block after InvalidateBlock, or whose entry does not match its tag.
	invalidLocation location = 1
)

// lostSlot is in the location of a block whose data is lost, but whose checksum is known. Segment 0 has no data.
const lostSlot slot = 1

func newLocation(position slot, sum checksum) location { return location(position)<<32 | location(sum) }

func (l location) slot() slot         { return slot(l >> 32) }
func (l location) checksum() checksum { return checksum(l) }

// computeAddressedChecksum includes number, so that an index entry is not valid for another block.
func computeAddressedChecksum(key datahash.Key, number blockNumber, block []byte) checksum {
	return computeBlockChecksum(key, block) ^ checksum(number)
}

// getBlockChecksum returns the checksum of the block number, whose location is l.
func (l location) getBlockChecksum(number blockNumber) checksum {
	return l.checksum() ^ checksum(number)
}

type changeKind uint8

const (
	// changeWrite points a block at data in the same record.
	changeWrite changeKind = iota
	// changeRelocate points a block at a copy that the cleaner has made durable.
	changeRelocate
	// changeDeallocate gives blocks of one region a location without a slot.
	changeDeallocate
)

// change is one update of the index.
type change struct {
	kind       changeKind
	block      blockNumber
	blockCount uint16 // 1, except for changeDeallocate.
	location   location
}

// sequenceNumber is the position of a record in the order of the log.
type sequenceNumber uint64

// recordLink says where to look for the next record, and how to recognize it.
type recordLink struct {
	heads [streamCount]slot
	// id counts up from a random value of each Open, so neither an earlier record nor stored data in a reused segment can have it.
	id uint64
}

// recordHeader is the first block of a record. The data of its writes follows it.
type recordHeader struct {
	position slot
	id       uint64
	next     recordLink
	sequence sequenceNumber
	// durableSequence is that of a record that was durable before this one was written.
	durableSequence sequenceNumber
	// flushCounter is the store's flush counter once the record is durable.
	flushCounter base.FlushCounter
	changes      []change
}

// encode fills block. The checksum covers only the bytes in use, so a header
// without changes lies in one sector and cannot be torn.
func (h *recordHeader) encode(block []byte) {
	order := binary.LittleEndian
	encoded := order.AppendUint32(block[:crc32.Size], uint32(len(h.changes)))
	encoded = order.AppendUint64(order.AppendUint64(encoded, h.id), h.next.id)
	encoded = order.AppendUint64(order.AppendUint64(encoded, uint64(h.sequence)), uint64(h.durableSequence))
	encoded = order.AppendUint64(encoded, uint64(h.flushCounter))
	encoded = order.AppendUint32(encoded, uint32(h.position))
	for _, head := range h.next.heads {
		encoded = order.AppendUint32(encoded, uint32(head))
	}
	for _, c := range h.changes {
		encoded = order.AppendUint64(encoded, uint64(c.block)<<24|uint64(c.blockCount)<<8|uint64(c.kind))
		encoded = order.AppendUint64(encoded, uint64(c.location))
	}
	order.PutUint32(block, uint32(computeChecksum(encoded[crc32.Size:])))
	clear(block[len(encoded):blockSize])
}

// decodeRecordHeader reports whether block, which was read from position, is an intact header.
func decodeRecordHeader(block []byte, position slot) (h recordHeader, isValid bool) {
	order := binary.LittleEndian
	end := recordHeaderSize + uint64(order.Uint32(block[4:]))*encodedChangeSize
	if end > blockSize || checksum(order.Uint32(block)) != computeChecksum(block[crc32.Size:end]) {
		return h, false
	}
	h.id, h.next.id = order.Uint64(block[8:]), order.Uint64(block[16:])
	h.sequence, h.durableSequence = sequenceNumber(order.Uint64(block[24:])), sequenceNumber(order.Uint64(block[32:]))
	h.flushCounter = base.FlushCounter(order.Uint64(block[40:]))
	h.position = slot(order.Uint32(block[48:]))
	for index := range h.next.heads {
		h.next.heads[index] = slot(order.Uint32(block[52+4*index:]))
	}
	h.changes = slices.Grow(h.changes, int(end-recordHeaderSize)/encodedChangeSize)
	for encoded := block[recordHeaderSize:end]; len(encoded) > 0; encoded = encoded[encodedChangeSize:] {
		word := order.Uint64(encoded)
		h.changes = append(h.changes, change{
			kind: changeKind(word), blockCount: uint16(word >> 8), block: blockNumber(word >> 24),
			location: location(order.Uint64(encoded[8:])),
		})
	}
	return h, h.position == position
}

// newAlignedBuffer returns memory that O_DIRECT accepts.
func newAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+blockSize)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%blockSize:][:size]
}
