package ring

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	logFileName = "ring"

	// A segment is slotsPerSegment slots of one block each, and then its summary.
	slotsPerSegment = 1024
	segmentSize     = slotsPerSegment * blockSize
	summarySize     = 6 * blockSize
	segmentStride   = segmentSize + summarySize

	encodedEntrySize = 24
	// A frame is a header slot and one slot for each entry. The header slot holds the header twice.
	frameHeaderSize = 48
	frameCopySize   = blockSize / 2
	maxFrameEntries = (frameCopySize - frameHeaderSize) / encodedEntrySize
)

var byteOrder = binary.LittleEndian

// position counts the slots that the log has used since its creation. No frame crosses a multiple of slotsPerSegment.
type position uint64

func (p position) slot() int              { return int(p % slotsPerSegment) }
func (p position) segmentStart() position { return p - p%slotsPerSegment }
func (p position) segmentEnd() position   { return p.segmentStart() + slotsPerSegment }

// segmentNumber is the index of a segment in the log file.
type segmentNumber uint32

func (n segmentNumber) offset() int64 { return int64(n) * segmentStride }

// entry describes one slot of the log. That of a header slot is zero. Only the slot of a ChangeWrite has data.
type entry struct {
	target   uint64 // The kind (low 7 bits), firstWriteFlag, block count (16) and block (40).
	number   Sequence
	checksum Checksum
	// previousChecksum is that of the block's last earlier version that a sweep has taken, or 0 if that had left the log (rule 5c).
	previousChecksum Checksum
	// successorDistance is 0, or how many slots later the block changes again. It is not stored, and unused for ChangeDeallocate.
	successorDistance uint32
	// relocationCount says how often destaging has appended this version again. It is not stored.
	relocationCount uint8
	// isSwept says that a sweep has taken this change, and for a ChangeDeallocate that this sweep has ended.
	// It stays false if the change is skipped. It is not stored. Once its record is appended, only the sweep changes it.
	isSwept bool
	// isOnlyChecksumSource is set by Open on a write that the table has, and whose checksum the successor lacks (rule 5c).
	isOnlyChecksumSource bool
}

// firstWriteFlag marks a change that fills a hole, and so has a claim on the reserve.
const firstWriteFlag = 0x80

func newEntry(kind ChangeKind, first BlockNumber, blockCount uint16, number Sequence, checksum Checksum) entry {
	return entry{target: uint64(first)<<24 | uint64(blockCount)<<8 | uint64(kind), number: number, checksum: checksum}
}

func (e *entry) kind() ChangeKind      { return ChangeKind(e.target &^ firstWriteFlag) }
func (e *entry) isFirstWrite() bool    { return e.target&firstWriteFlag != 0 }
func (e *entry) block() BlockNumber    { return BlockNumber(e.target >> 24) }
func (e *entry) endBlock() BlockNumber { return e.block() + BlockNumber(uint16(e.target>>8)) }
func (e *entry) isChange() bool        { return e.target != 0 }

func (e *entry) getVersion() version { return version{e.kind(), e.checksum, e.number} }

func appendEntries(encoded []byte, entries []entry) []byte {
	for index := range entries {
		next := &entries[index]
		encoded = byteOrder.AppendUint64(byteOrder.AppendUint64(encoded, next.target), uint64(next.number))
		encoded = byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, uint32(next.checksum)), uint32(next.previousChecksum))
	}
	return encoded
}

func decodeEntries(entries []entry, encoded []byte) {
	for index := range entries {
		next := encoded[index*encodedEntrySize:]
		entries[index] = entry{
			target: byteOrder.Uint64(next), number: Sequence(byteOrder.Uint64(next[8:])),
			checksum: Checksum(byteOrder.Uint32(next[16:])), previousChecksum: Checksum(byteOrder.Uint32(next[20:])),
		}
	}
}

// putLeadingChecksum stores at the start of encoded the checksum of its other bytes.
func putLeadingChecksum(encoded []byte) {
	byteOrder.PutUint32(encoded, uint32(ComputeChecksum(encoded[crc32.Size:])))
}

func hasLeadingChecksum(encoded []byte) bool {
	return Checksum(byteOrder.Uint32(encoded)) == ComputeChecksum(encoded[crc32.Size:])
}

// frameBoundary says whether the log may end after a frame.
type frameBoundary uint16

const (
	frameEndsRecord frameBoundary = iota
	frameSplitsRecord
)

// frameHeader starts the changes of one or more records, or of part of one.
type frameHeader struct {
	start position
	// incarnation is drawn at each Open, so neither a lost frame nor a guest's data can have the current one.
	incarnation uint64
	// durable is a position before which the log was durable when the frame was sealed.
	durable position
	// head is that of the last record that is complete once the frame is durable.
	head     Head
	boundary frameBoundary
	entries  []entry
}

func (h *frameHeader) end() position { return h.start + 1 + position(len(h.entries)) }

func (h *frameHeader) encode(slot []byte) {
	encoded := byteOrder.AppendUint16(byteOrder.AppendUint16(slot[:crc32.Size], uint16(len(h.entries))), uint16(h.boundary))
	for _, field := range [...]uint64{uint64(h.start), h.incarnation, uint64(h.durable), uint64(h.head.Sequence), uint64(h.head.FlushCounter)} {
		encoded = byteOrder.AppendUint64(encoded, field)
	}
	encoded = appendEntries(encoded, h.entries)
	putLeadingChecksum(encoded)
	copy(slot[frameCopySize:], encoded)
}

// decodeFrameHeader returns an intact copy in slot for which isExpected is true.
func decodeFrameHeader(slot []byte, isExpected func(*frameHeader) bool) (frameHeader, bool) {
	for _, encoded := range [...][]byte{slot[:frameCopySize], slot[frameCopySize:]} {
		count := byteOrder.Uint16(encoded[crc32.Size:])
		if count > maxFrameEntries || !hasLeadingChecksum(encoded[:frameHeaderSize+count*encodedEntrySize]) {
			continue
		}
		header := frameHeader{
			start: position(byteOrder.Uint64(encoded[8:])), incarnation: byteOrder.Uint64(encoded[16:]), durable: position(byteOrder.Uint64(encoded[24:])),
			head:     Head{Sequence(byteOrder.Uint64(encoded[32:])), base.FlushCounter(byteOrder.Uint64(encoded[40:]))},
			boundary: frameBoundary(byteOrder.Uint16(encoded[6:])), entries: make([]entry, count),
		}
		decodeEntries(header.entries, encoded[frameHeaderSize:])
		if isExpected(&header) {
			return header, true
		}
	}
	return frameHeader{}, false
}

// A summary repeats the entries of a full and durable segment, so that Open need not read its slots. It is optional.
const summaryHeaderSize = crc32.Size + 8

func encodeSummary(summary []byte, start position, entries *[slotsPerSegment]entry) {
	putLeadingChecksum(appendEntries(byteOrder.AppendUint64(summary[:crc32.Size], uint64(start)), entries[1:]))
}

func decodeSummary(entries *[slotsPerSegment]entry, summary []byte, start position) (isValid bool) {
	summary = summary[:summaryHeaderSize+(slotsPerSegment-1)*encodedEntrySize]
	if position(byteOrder.Uint64(summary[crc32.Size:])) != start || !hasLeadingChecksum(summary) {
		return false
	}
	decodeEntries(entries[1:], summary[summaryHeaderSize:])
	return true
}
