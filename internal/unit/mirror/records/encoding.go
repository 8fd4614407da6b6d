// Package records is the part of the protocol fencefs-mirror/3 that keeps two ring stores equal.
//
// The primary sends the records of its store as they are, with their numbers and checksums, so the secondary
// neither reads nor computes anything to apply a write, if it has the same checksum key. A new stream first copies the blocks that either replica
// has changed since their last common record, which package lineage finds. Roles, barriers, repairs and
// scrubs are those of package mirror. test/models/lineage has a scenario for each ordering rule.
package records

import (
	"encoding/binary"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/lineage"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// In the payload of a stream.TypeRecord, each change has a header. A write's block follows its header.
const changeHeaderSize = 24

// The record of a write fits one frame, with space for the header of its message.
const _ uint = stream.MaxUnsplitSize - (ring.MaxWriterChanges+1)*changeHeaderSize - ring.MaxWriterChanges*base.BlockSize - changeHeaderSize

var byteOrder = binary.BigEndian

// appendRecord encodes record as a stream.TypeRecord.
func appendRecord(buffer []byte, record ring.Record) []byte {
	buffer = (&stream.Message{Type: stream.TypeRecord, Value: uint64(record.Sequence)}).AppendHeader(buffer, measurePayload(record.Changes))
	for index := range record.Changes {
		change := &record.Changes[index]
		buffer = byteOrder.AppendUint16(buffer, uint16(change.Kind))
		buffer = byteOrder.AppendUint16(buffer, change.BlockCount)
		buffer = byteOrder.AppendUint32(buffer, uint32(change.Checksum))
		buffer = byteOrder.AppendUint64(buffer, uint64(change.Block))
		buffer = byteOrder.AppendUint64(buffer, uint64(change.Number))
		if change.Kind == ring.ChangeWrite {
			buffer = append(buffer, change.Data[:base.BlockSize]...)
		}
	}
	return buffer
}

func measurePayload(changes []ring.Change) int {
	return len(changes)*changeHeaderSize + measureData(changes)
}

// measureData returns the bytes of the blocks that changes write.
func measureData(changes []ring.Change) (size int) {
	for index := range changes {
		if changes[index].Kind == ring.ChangeWrite {
			size += base.BlockSize
		}
	}
	return size
}

// decodeRecord decodes a stream.TypeRecord into changes[:0]. The result refers to message.Payload. The store validates it.
func decodeRecord(message *stream.Message, changes []ring.Change) (ring.Record, error) {
	record := ring.Record{Head: ring.Head{Sequence: ring.Sequence(message.Value)}, Changes: changes[:0]}
	for rest := message.Payload; len(rest) > 0; {
		size := changeHeaderSize
		if len(rest) >= size && ring.ChangeKind(byteOrder.Uint16(rest)) == ring.ChangeWrite {
			size += base.BlockSize
		}
		if len(rest) < size || len(record.Changes) == ring.MaxRecordChanges {
			return record, fmt.Errorf("record %d of %d bytes is malformed at change %d", message.Value, len(message.Payload), len(record.Changes))
		}
		record.Changes = append(record.Changes, ring.Change{
			Kind:       ring.ChangeKind(byteOrder.Uint16(rest)),
			BlockCount: byteOrder.Uint16(rest[2:]),
			Checksum:   ring.Checksum(byteOrder.Uint32(rest[4:])),
			Block:      ring.BlockNumber(byteOrder.Uint64(rest[8:])),
			Number:     ring.Sequence(byteOrder.Uint64(rest[16:])),
			Data:       rest[changeHeaderSize:size],
		})
		rest = rest[size:]
	}
	return record, nil
}

// encodePosition returns a stream.TypeFollow, or the reply to one.
func encodePosition(position store.Position) stream.Message {
	return stream.Message{Type: stream.TypeFollow, Value: uint64(position.Head), Payload: position.Encode()}
}

func decodePosition(message stream.Message) (position store.Position, err error) {
	position.Head = ring.Sequence(message.Value)
	position.Lineage, err = lineage.Decode(message.Payload)
	return position, err
}
