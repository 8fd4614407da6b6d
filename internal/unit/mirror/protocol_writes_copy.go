package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// copyRange sends the content of extent to the secondary. buffer has the length of extent.
func (v *Volume) copyRange(link *link, extent base.DeviceRange, buffer []byte) error {
	defer v.locks.excludeChanges(extent)()
	return v.readAndSendRange(link, extent, buffer)
}

// readAndSendRange is copyRange for a caller that excludes changes.
func (v *Volume) readAndSendRange(link *link, extent base.DeviceRange, buffer []byte) error {
	if extent.IsEmpty() {
		return nil
	}
	err := v.store.Read(buffer[:extent.Length()], extent.Start)
	if err == nil {
		return v.sendContent(link, extent, buffer)
	}
	corruption, isCorrupt := errors.AsType[*store.ChecksumError](err)
	if !isCorrupt {
		return err
	}
	block := base.NewRange(corruption.Offset, base.BlockSize)
	err = v.restoreBlock(link, block.Start)
	if errors.Is(err, errNoIntactCopy) {
		err = v.sendCorruption(link, corruption, err)
	}
	if err != nil {
		return err
	}
	return cmp.Or(
		v.readAndSendRange(link, base.DeviceRange{Start: extent.Start, End: block.Start}, buffer),
		v.readAndSendRange(link, base.DeviceRange{Start: block.End, End: extent.End}, buffer))
}

// sendCorruption keeps the secondary from serving an older version of a block that the primary
// cannot read. The secondary keeps the checksum, which identifies a copy that is readable later.
func (v *Volume) sendCorruption(link *link, corruption *store.ChecksumError, repairError error) error {
	block := base.NewRange(corruption.Offset, base.BlockSize)
	if err := v.reportUncopiedBlock(corruption); err != nil || !errors.Is(repairError, errUnprovenCopy) {
		return err // The secondary's own error may be transient.
	}
	sum, err := v.store.GetChecksum(block.Start)
	if err == nil {
		invalidation := stream.NewRangeMessage(stream.TypeInvalidate, block)
		if sum != store.UnknownChecksum && !errors.Is(repairError, errAmbiguousChecksum) {
			invalidation.Payload = binary.BigEndian.AppendUint32(nil, sum)
		}
		link.Enqueue(invalidation)
	}
	return err
}

// sendHoles deallocates on the secondary the parts of extent that are holes on the primary.
func (v *Volume) sendHoles(ctx context.Context, link *link, extent base.DeviceRange) error {
	for !extent.IsEmpty() && ctx.Err() == nil {
		run, err := v.store.AllocationStatus(extent)
		if candidate := base.NewRange(extent.Start, run.Length); err == nil && !run.IsAllocated {
			unlock := v.locks.excludeChanges(candidate)
			if run, err = v.store.AllocationStatus(candidate); err == nil && !run.IsAllocated {
				link.Enqueue(stream.NewRangeMessage(stream.TypeDeallocate, base.NewRange(extent.Start, run.Length)))
			}
			unlock()
		}
		if err != nil {
			return err
		}
		extent.Start += base.DeviceOffset(run.Length)
	}
	return ctx.Err()
}

// sendContent sends data, the content of extent, with its holes as deallocations. The caller excludes changes.
func (v *Volume) sendContent(link *link, extent base.DeviceRange, data []byte) error {
	for !extent.IsEmpty() {
		run, err := v.store.AllocationStatus(extent)
		if err != nil {
			return err
		}
		change := stream.NewRangeMessage(stream.TypeDeallocate, base.NewRange(extent.Start, run.Length))
		if run.IsAllocated {
			change = stream.NewWriteMessage(data[:run.Length], extent.Start)
		}
		link.Enqueue(change)
		v.copiedBytes.Add(uint64(len(change.Payload)))
		extent.Start, data = change.GetRange().End, data[run.Length:]
	}
	return nil
}
