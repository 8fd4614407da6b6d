package mirror

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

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
	// recordInvalidate marks a block as corrupt.
	recordInvalidate
	// recordState carries the unit's state as payload.
	recordState
	// recordFlush has the primary's flush counter as value.
	recordFlush
	recordConfirm
	// recordCompare has the SHA-256 digest of a range as payload. The reply's value is 1 if it matches.
	recordCompare
	// recordFetch asks for the data of a range. The reply is empty if that is unreadable.
	recordFetch
)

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

// readFrom replaces r with the next record, reusing its payload buffer.
func (r *record) readFrom(reader io.Reader) error {
	header := slices.Grow(r.payload[:0], recordHeaderSize)[:recordHeaderSize]
	if _, err := io.ReadFull(reader, header); err != nil {
		return err
	}
	payloadSize := int(binary.BigEndian.Uint32(header[4:]))
	if payloadSize > maxPayloadSize {
		return fmt.Errorf("mirror record of %d bytes exceeds %d", payloadSize, maxPayloadSize)
	}
	*r = record{
		recordType: recordType(binary.BigEndian.Uint32(header)),
		id:         binary.BigEndian.Uint64(header[8:]),
		offset:     base.DeviceOffset(binary.BigEndian.Uint64(header[16:])),
		value:      binary.BigEndian.Uint64(header[24:]),
		payload:    slices.Grow(header[:0], payloadSize)[:payloadSize],
	}
	_, err := io.ReadFull(reader, r.payload)
	return err
}
