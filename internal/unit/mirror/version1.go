package mirror

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// This file serves a peer of release 0.2.0 during a rolling upgrade. Its stream has one
// connection, and carries single sector-aligned changes without numbers or checksums.

// appendVersion1Changes encodes changes for a secondary of release 0.2.0.
func appendVersion1Changes(buffer []byte, changes []store.Change) []byte {
	recordTypes := [...]recordType{store.ChangeWrite: recordWrite, store.ChangeDeallocate: recordDeallocate, store.ChangeInvalidate: recordInvalidate}
	for _, change := range changes {
		message := newRangeRecord(recordTypes[change.Kind], getChangeRange(change))
		message.payload = change.Data
		buffer = message.appendTo(buffer)
	}
	return buffer
}

// copyToVersion1 sends all holes, and then all blocks. Those include any that a host wrote in a hole meanwhile.
func (r *resynchronization) copyToVersion1(ctx context.Context) error {
	v := r.primary.volume
	_, err := r.primary.sequencer.attachLink(r.link, 0)
	if err != nil {
		return err
	}
	for remaining := v.getBounds(); !remaining.IsEmpty(); {
		run, err := v.store.AllocationStatus(remaining)
		if err != nil {
			return err
		}
		if !run.IsAllocated {
			r.link.enqueue(newRangeRecord(recordDeallocate, base.NewRange(remaining.Start, run.Length)))
		}
		remaining.Start += base.DeviceOffset(run.Length)
	}
	return r.copyChanges(ctx, changeQuery{Extent: v.getBounds(), Before: store.MaxSequence})
}

// applyVersion1Change numbers a change by itself. The secondary has no lineage meanwhile.
func applyVersion1Change(destination store.Store, message *record) error {
	switch message.recordType {
	case recordWrite:
		return store.NewLocalWriter(destination).Write(message.payload, message.offset)
	case recordDeallocate:
		return store.NewLocalWriter(destination).Deallocate(message.getRange())
	default:
		change := store.Change{Kind: store.ChangeInvalidate, Block: store.BlockAt(message.offset), BlockCount: 1}
		return destination.Append(store.Record{Head: store.Head{Sequence: destination.GetHead().Sequence + 1}, Changes: []store.Change{change}})
	}
}
