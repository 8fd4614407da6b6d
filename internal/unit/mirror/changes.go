package mirror

import (
	"encoding/binary"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// In the payload of a recordChanges, each change has a header. A write's block follows its header.
const changeHeaderSize = 24

// appendStoreRecord encodes sealed as a recordChanges.
func appendStoreRecord(buffer []byte, sealed store.Record) []byte {
	start := len(buffer)
	buffer = (&record{recordType: recordChanges, value: uint64(sealed.Sequence)}).appendTo(buffer)
	for index := range sealed.Changes {
		change := &sealed.Changes[index]
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(change.Kind))
		buffer = binary.BigEndian.AppendUint16(buffer, change.BlockCount)
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(change.Checksum))
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(change.Block))
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(change.Number))
		if change.Kind == store.ChangeWrite {
			buffer = append(buffer, change.Data[:base.BlockSize]...)
		}
	}
	binary.BigEndian.PutUint32(buffer[start+payloadSizeOffset:], uint32(len(buffer)-start-recordHeaderSize))
	return buffer
}

// decodeStoreRecord decodes a recordChanges, and reuses changes. The result refers to message.payload.
func decodeStoreRecord(message *record, changes []store.Change) (store.Record, error) {
	sealed := store.Record{Head: store.Head{Sequence: store.Sequence(message.value)}, Changes: changes[:0]}
	for rest := message.payload; len(rest) > 0; {
		size := changeHeaderSize
		if len(rest) >= size && store.ChangeKind(binary.BigEndian.Uint16(rest)) == store.ChangeWrite {
			size += base.BlockSize
		}
		if len(rest) < size || len(sealed.Changes) == store.MaxRecordChanges {
			return sealed, fmt.Errorf("record %d of %d bytes is malformed at change %d", message.value, len(message.payload), len(sealed.Changes))
		}
		sealed.Changes = append(sealed.Changes, store.Change{
			Kind:       store.ChangeKind(binary.BigEndian.Uint16(rest)),
			BlockCount: binary.BigEndian.Uint16(rest[2:]),
			Checksum:   store.Checksum(binary.BigEndian.Uint32(rest[4:])),
			Block:      store.BlockNumber(binary.BigEndian.Uint64(rest[8:])),
			Number:     store.Sequence(binary.BigEndian.Uint64(rest[16:])),
			Data:       rest[changeHeaderSize:size],
		})
		rest = rest[size:]
	}
	return sealed, nil
}
