package mirror

import (
	"encoding/binary"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	recordHeaderSize = 32
	maxPayloadSize   = 64 << 20
)

type recordType uint32

// The records of the stream. A request with a non-zero id gets a recordReply with that id.
const (
	// recordHello opens a stream: offset is the unit's size, value the epoch and
	// payload from encodeIdentity. The reply has the secondary's flush counter as
	// value, or the reason for a refusal as payload.
	recordHello recordType = iota + 1
	recordHeartbeat
	recordReply
	recordWrite
	recordDeallocate
	// recordInvalidate marks a block as corrupt, unless it has the checksum that is the optional payload.
	recordInvalidate
	// recordState carries the unit's state as payload.
	recordState
	// recordFlush has the primary's flush counter as value, or 0 at the end of a resynchronization.
	// The reply's payload has ranges, from encodeRanges, that the primary has to send again.
	recordFlush
	recordConfirm
	// recordCompare has the SHA-256 digest of a range as payload. The reply's value is 1 if it matches.
	recordCompare
	// recordFetch asks for the data of a range. The reply is empty if that is unreadable. Its value is unverifiedCopy.
	recordFetch
)

const encodedRangeSize = 16

// encodeRanges joins the last of ranges, which ascend, if there are too many for one record.
func encodeRanges(ranges []base.DeviceRange) (encoded []byte) {
	const maxCount = 1 << 16
	for index, extent := range ranges[:min(len(ranges), maxCount)] {
		if index == maxCount-1 {
			extent.End = ranges[len(ranges)-1].End
		}
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(extent.Start)), uint64(extent.End))
	}
	return encoded
}

// decodeRanges returns the parts of the encoded ranges that are within bounds.
func decodeRanges(encoded []byte, bounds base.DeviceRange) (ranges []base.DeviceRange) {
	for ; len(encoded) >= encodedRangeSize; encoded = encoded[encodedRangeSize:] {
		extent := base.DeviceRange{Start: base.DeviceOffset(binary.BigEndian.Uint64(encoded)), End: base.DeviceOffset(binary.BigEndian.Uint64(encoded[8:]))}
		if extent = extent.Intersect(bounds); !extent.IsEmpty() {
			ranges = append(ranges, extent)
		}
	}
	return ranges
}

// record is one message. In those that name a range, value is its length.
type record struct {
	recordType recordType
	id         uint64
	offset     base.DeviceOffset
	value      uint64
	payload    []byte
}

func newRangeRecord(recordType recordType, extent base.DeviceRange) record {
	return record{recordType: recordType, offset: extent.Start, value: extent.Length()}
}

func newWriteRecord(data []byte, offset base.DeviceOffset) record {
	return record{recordType: recordWrite, offset: offset, value: uint64(len(data)), payload: data}
}

func (r *record) getRange() base.DeviceRange { return base.NewRange(r.offset, r.value) }

// applyTo runs a recordWrite or a recordDeallocate.
func (r *record) applyTo(destination store.Store) error {
	if r.recordType == recordWrite {
		return destination.Write(r.payload, r.offset)
	}
	return destination.Deallocate(r.getRange())
}

func (r *record) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.recordType))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(r.payload)))
	buffer = binary.BigEndian.AppendUint64(buffer, r.id)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.offset))
	buffer = binary.BigEndian.AppendUint64(buffer, r.value)
	return append(buffer, r.payload...)
}

// decodeHeader returns the record that encoded starts with, without its payload, and the size of both.
func decodeHeader(encoded []byte) (header record, size int) {
	return record{
		recordType: recordType(binary.BigEndian.Uint32(encoded)),
		id:         binary.BigEndian.Uint64(encoded[8:]),
		offset:     base.DeviceOffset(binary.BigEndian.Uint64(encoded[16:])),
		value:      binary.BigEndian.Uint64(encoded[24:]),
	}, recordHeaderSize + int(binary.BigEndian.Uint32(encoded[4:]))
}

// recordReader splits a stream into records. It copies only those that span chunks.
type recordReader struct {
	// readChunk returns the next bytes of the stream, which are valid until its next call.
	readChunk func() ([]byte, error)
	unparsed  []byte // The rest of the current chunk.
	joined    []byte
}

// readRecord returns the next record, whose payload is valid until the next call.
func (r *recordReader) readRecord() (record, error) {
	encoded, err := r.readBytes(recordHeaderSize)
	if err != nil {
		return record{}, err
	}
	message, size := decodeHeader(encoded)
	if size-recordHeaderSize > maxPayloadSize {
		return record{}, fmt.Errorf("mirror record of %d bytes exceeds %d", size-recordHeaderSize, maxPayloadSize)
	}
	message.payload, err = r.readBytes(size - recordHeaderSize)
	return message, err
}

func (r *recordReader) readBytes(count int) (data []byte, err error) {
	for r.joined = r.joined[:0]; len(r.joined)+len(r.unparsed) < count; {
		r.joined = append(r.joined, r.unparsed...)
		r.unparsed, err = r.readChunk()
		if err != nil {
			return nil, err
		}
	}
	count -= len(r.joined)
	data, r.unparsed = r.unparsed[:count:count], r.unparsed[count:]
	if len(r.joined) > 0 {
		r.joined = append(r.joined, data...)
		return r.joined, nil
	}
	return data, nil
}

// peekWrites fills extents with the ranges of the next writes in the current chunk. It
// returns those, and the number of records up to the last one that it has examined.
func (r *recordReader) peekWrites(extents []base.DeviceRange) (_ []base.DeviceRange, recordCount int) {
	writeCount := 0
	for rest := r.unparsed; len(rest) >= recordHeaderSize && writeCount < len(extents); recordCount++ {
		header, size := decodeHeader(rest)
		if header.recordType == recordWrite {
			extents[writeCount] = header.getRange()
			writeCount++
		}
		rest = rest[min(size, len(rest)):]
	}
	return extents[:writeCount], recordCount
}
