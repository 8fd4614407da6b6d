package records

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// Receiver is the secondary's end of one stream. It does not touch the connection, and a record
// needs nothing but its message, so receiving and decrypting can run ahead on other goroutines.
type Receiver struct {
	Store store.Store
	Log   store.RecordLog
	// Key is that of the checksums in the records: the store's own, or datahash.NoKey.
	Key datahash.Key
	// ShouldInvalidate decides whether block, which the primary cannot read, must become unreadable here too.
	ShouldInvalidate func(block base.DeviceRange, checksum uint32) (bool, error)

	changes []ring.Change // Reused for each record.
	// isAttached is set by the first numbered record. Before it come only the holes of Sender.sendHoles, which the pass sends again.
	// That record is never dropped, because the stream has no backlog then.
	isAttached bool
}

// ApplyRecord appends a stream.TypeRecord. The calls are made one at a time, in the order of the stream.
func (r *Receiver) ApplyRecord(message *stream.Message) error {
	record, err := decodeRecord(message, r.changes)
	if err != nil {
		return err
	}
	r.changes, r.isAttached = record.Changes, r.isAttached || record.Sequence > 0
	accepted := record.Changes[:0]
	for _, change := range record.Changes {
		isAccepted := true
		if change.Kind == ring.ChangeInvalidate {
			if isAccepted, err = r.ShouldInvalidate(store.GetChangeRange(change), uint32(change.Checksum)); err != nil {
				return err
			}
		}
		if change.Kind == ring.ChangeDeallocate && !r.isAttached {
			if isAccepted, err = r.hasData(store.GetChangeRange(change)); err != nil {
				return err
			}
		}
		if change.Kind == ring.ChangeWrite && r.Key == datahash.NoKey {
			if change.Checksum, err = r.replaceCRC(change); err != nil {
				return err
			}
		}
		if isAccepted {
			accepted = append(accepted, change)
		}
	}
	record.Changes = accepted
	return r.Log.AppendRecord(record)
}

// hasData reports whether a deallocation of extent, which lies in one region, frees space. Any other can need space, for its change number.
func (r *Receiver) hasData(extent base.DeviceRange) (bool, error) {
	first, err := r.Store.AllocationStatus(extent)
	return first.IsAllocated || first.Length < extent.Length(), err
}

// replaceCRC returns the store's own checksum for a write that has a CRC-32C.
func (r *Receiver) replaceCRC(write ring.Change) (ring.Checksum, error) {
	if !ring.HasCRC(write.Data, write.Checksum) {
		return 0, fmt.Errorf("the block for offset %d does not have the CRC of its record", write.Block.Offset())
	}
	key, err := r.Store.GetHasher().PrepareWrite()
	return ring.ComputeBlockChecksum(key, write.Data), err
}

// AnswerRequest returns the reply to request, once all records before it are applied. Later ones may be applied meanwhile.
func (r *Receiver) AnswerRequest(request stream.Message) (stream.Message, error) {
	switch {
	case request.Type == stream.TypeFollow:
		position, err := decodePosition(request)
		if err == nil {
			position, err = r.Log.Follow(position)
		}
		return encodePosition(position), err
	case request.Type == stream.TypeListChanges && len(request.Payload) == 8:
		changed, err := listChanges(r.Log, request.GetRange(), ring.Sequence(byteOrder.Uint64(request.Payload)))
		return changed.encode(), err
	case request.Type == stream.TypeListAllocated:
		allocated, err := listAllocated(r.Store, request.GetRange())
		return allocated.encode(), err
	case request.Type == stream.TypeProgress:
		return stream.Message{}, r.Log.SaveProgress(request.Offset, request.Value == 1)
	case request.Type == stream.TypeDurable:
		common := min(ring.Sequence(request.Value), r.Log.GetDurableHead().Sequence)
		r.Log.RaiseMirroredSequence(common)
		return stream.Message{Value: uint64(common)}, nil
	default:
		return stream.Message{}, fmt.Errorf("a request of type %d with %d bytes is malformed", request.Type, len(request.Payload))
	}
}
