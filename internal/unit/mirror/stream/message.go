// Package stream carries messages between the replicas of a pair, authenticated and encrypted. It knows no roles and no store.
package stream

import (
	"encoding/binary"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	headerSize     = 32
	maxPayloadSize = 64 << 20
)

// Type is that of a Message.
type Type uint32

// The messages of the stream. A request with a non-zero id gets a TypeReply with that id.
const (
	// TypeHello opens a stream: offset is the unit's size, value the epoch and
	// payload the unit's identity. The reply has the secondary's flush counter as
	// value and, if Transport.IsSpread, Merger.ID as offset. Or it has the reason for a refusal as payload.
	TypeHello Type = iota + 1
	TypeHeartbeat
	// TypeReply with id 0 says that the secondary has stored a state, and that a later one is queued.
	TypeReply
	TypeWrite
	TypeDeallocate
	// TypeInvalidate marks a block as corrupt, unless it has the checksum that is the optional payload.
	TypeInvalidate
	// TypeState carries the unit's state as payload.
	TypeState
	// TypeFlush has the primary's flush counter as value, or 0 at the end of a resynchronization.
	// The reply's payload has ranges, from EncodeRanges, that the primary has to send again.
	TypeFlush
	TypeConfirm
	// TypeCompare has the SHA-256 digest of a range as payload. The reply's value is 1 if it matches.
	TypeCompare
	// TypeFetch asks for the data of a range. The reply is empty if that is unreadable. Its value is 1, and its offset
	// ReadFailed, or else the stored checksum of the first block. Releases up to 0.4.0 send offset 0.
	TypeFetch
	// TypeBaseline has the id of a new lineage as offset, and its lowest possible sequence as value. The reply has the sequence.
	// It is sent only to a secondary whose reply to the hello had the offset NeedsBaseline.
	TypeBaseline

	// The following replace TypeWrite, TypeDeallocate and TypeInvalidate if Transport.CarriesRecords. Package records encodes them.

	// TypeRecord has a store's record, or copies. Its value is the sequence, or 0 for copies.
	TypeRecord
	// TypeFollow has the primary's head as value, and its lineage as payload. The reply has the secondary's.
	TypeFollow
	// TypeListChanges asks which blocks of a range have a number above its payload. The reply has ranges, up to its offset.
	TypeListChanges
	// TypeListAllocated asks which blocks of a range have data, with the same reply.
	TypeListAllocated
	// TypeProgress says that all copies below offset have been sent, or all of them if its value is 1.
	TypeProgress
	// TypeDurable has the primary's durable sequence as its value, and the reply the lower of that and the secondary's.
	TypeDurable

	// TypeJoin opens a further connection of a stream with Transport.IsSpread. Its offset is that of the reply to the hello.
	// The secondary answers with heartbeats, or closes the connection.
	TypeJoin
	// typeBatch has messages as payload. In such a stream, all that the primary sends after the hello's reply is in batches. Their ids count from 1.
	typeBatch

	// TypeChecksumKey precedes the reply to a hello that has the primary's key. Its value is the key of the checksums that the secondary expects in records.
	TypeChecksumKey
)

// keepsConnection is the value of a typeBatch if the next one follows on the same connection.
const keepsConnection = 1

// ReadFailed is the offset of the reply to a TypeFetch if the disk gave an error, which may be transient.
const ReadFailed = 1 << 32

// IsComplete is the offset of a TypeChecksumKey if the secondary has every change before the flush with its counter.
const IsComplete = 1

// NeedsBaseline is the offset of the reply to a hello if the secondary would accept records, but the stream carries none.
const NeedsBaseline = 1

const (
	encodedRangeSize = 16
	// MaxRangeCount is the number of ranges that EncodeRanges keeps exactly.
	MaxRangeCount = 1 << 16
)

// EncodeRanges joins the last of ranges, which ascend, if there are too many for one message.
func EncodeRanges(ranges []base.DeviceRange) (encoded []byte) {
	for index, extent := range ranges[:min(len(ranges), MaxRangeCount)] {
		if index == MaxRangeCount-1 {
			extent.End = ranges[len(ranges)-1].End
		}
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(extent.Start)), uint64(extent.End))
	}
	return encoded
}

// DecodeRanges returns the parts of the encoded ranges that are within bounds.
func DecodeRanges(encoded []byte, bounds base.DeviceRange) (ranges []base.DeviceRange) {
	for ; len(encoded) >= encodedRangeSize; encoded = encoded[encodedRangeSize:] {
		extent := base.DeviceRange{Start: base.DeviceOffset(binary.BigEndian.Uint64(encoded)), End: base.DeviceOffset(binary.BigEndian.Uint64(encoded[8:]))}
		if extent = extent.Intersect(bounds); !extent.IsEmpty() {
			ranges = append(ranges, extent)
		}
	}
	return ranges
}

// Message is a change, a request or a reply. In those that name a range, Value is its length.
type Message struct {
	Type    Type
	ID      uint64
	Offset  base.DeviceOffset
	Value   uint64
	Payload []byte
}

// NewRangeMessage returns a message that names extent.
func NewRangeMessage(messageType Type, extent base.DeviceRange) Message {
	return Message{Type: messageType, Offset: extent.Start, Value: extent.Length()}
}

// NewWriteMessage returns a TypeWrite that refers to data.
func NewWriteMessage(data []byte, offset base.DeviceOffset) Message {
	return Message{Type: TypeWrite, Offset: offset, Value: uint64(len(data)), Payload: data}
}

// GetRange returns the range that the message names.
func (m *Message) GetRange() base.DeviceRange { return base.NewRange(m.Offset, m.Value) }

// AppendTo encodes the message.
func (m *Message) AppendTo(buffer []byte) []byte {
	return append(m.AppendHeader(buffer, len(m.Payload)), m.Payload...)
}

// AppendHeader is AppendTo for a caller that appends payloadSize bytes itself.
func (m *Message) AppendHeader(buffer []byte, payloadSize int) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(m.Type))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(payloadSize))
	buffer = binary.BigEndian.AppendUint64(buffer, m.ID)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(m.Offset))
	return binary.BigEndian.AppendUint64(buffer, m.Value)
}

// decodeHeader returns the message that encoded starts with, without its payload, and the size of both.
func decodeHeader(encoded []byte) (header Message, size int) {
	return Message{
		Type:   Type(binary.BigEndian.Uint32(encoded)),
		ID:     binary.BigEndian.Uint64(encoded[8:]),
		Offset: base.DeviceOffset(binary.BigEndian.Uint64(encoded[16:])),
		Value:  binary.BigEndian.Uint64(encoded[24:]),
	}, headerSize + int(binary.BigEndian.Uint32(encoded[4:]))
}

// Reader splits a stream into messages. It copies only those that span chunks.
type Reader struct {
	// readChunk returns the next bytes of the stream, which are valid until its next call.
	readChunk func() ([]byte, error)
	unparsed  []byte // The rest of the current chunk.
	joined    []byte
}

// NewReader returns a Reader of the results of readChunk.
func NewReader(readChunk func() ([]byte, error)) *Reader { return &Reader{readChunk: readChunk} }

// ReadMessage returns the next message, whose payload is valid until the next call.
func (r *Reader) ReadMessage() (Message, error) {
	encoded, err := r.readBytes(headerSize)
	if err != nil {
		return Message{}, err
	}
	message, size := decodeHeader(encoded)
	if size-headerSize > maxPayloadSize {
		return Message{}, fmt.Errorf("mirror message of %d bytes exceeds %d", size-headerSize, maxPayloadSize)
	}
	message.Payload, err = r.readBytes(size - headerSize)
	return message, err
}

func (r *Reader) readBytes(count int) (data []byte, err error) {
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

// PeekWrites fills extents with the ranges of the next writes in the current chunk. It
// returns those, and the number of messages up to the last one that it has examined.
func (r *Reader) PeekWrites(extents []base.DeviceRange) (_ []base.DeviceRange, messageCount int) {
	writeCount := 0
	for rest := r.unparsed; len(rest) >= headerSize && writeCount < len(extents); messageCount++ {
		header, size := decodeHeader(rest)
		if header.Type == TypeWrite {
			extents[writeCount] = header.GetRange()
			writeCount++
		}
		rest = rest[min(size, len(rest)):]
	}
	return extents[:writeCount], messageCount
}
