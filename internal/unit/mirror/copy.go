package mirror

import (
	"crypto/sha256"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// chunkContent is the result of a read that did not exclude changes.
type chunkContent struct {
	extent base.DeviceRange
	data   []byte
	// startCounter is the issued flush counter before the read.
	startCounter uint64
}

func (v *Volume) readChunk(extent base.DeviceRange, buffer []byte) (chunkContent, error) {
	content := chunkContent{extent, buffer, v.issuedCounter.Load()}
	return content, v.Read(buffer, extent.Start)
}

// copyChunkIfDifferent makes the secondary's copy of a chunk equal to the primary's. It may overwrite content.data.
func (v *Volume) copyChunkIfDifferent(link *link, content chunkContent) error {
	digest := sha256.Sum256(content.data)
	comparison := newRangeRecord(recordCompare, content.extent)
	comparison.payload = digest[:]
	if reply, err := link.call(comparison); err != nil || reply.value == 1 {
		return err
	}
	defer v.locks.excludeChanges(content.extent)()
	if changes := v.changes.Load(); changes == nil || changes.hasChangedSince(content.extent, content.startCounter) {
		return v.sendRange(link, content.extent, content.data, v.store.Read)
	}
	// Reading again would hold the lock, which hosts and neighboring chunks wait for, across disk reads.
	return v.sendRange(link, content.extent, content.data, func([]byte, base.DeviceOffset) error { return nil })
}

// copyRange sends the content of extent to the secondary. buffer has the length of extent.
func (v *Volume) copyRange(link *link, extent base.DeviceRange, buffer []byte) error {
	defer v.locks.excludeChanges(extent)()
	return v.sendRange(link, extent, buffer, v.store.Read)
}

// readFunc fills buffer with the content at offset.
type readFunc func(buffer []byte, offset base.DeviceOffset) error

// sendRange is copyRange for a caller that excludes changes. It calls read with the matching parts of buffer.
func (v *Volume) sendRange(link *link, extent base.DeviceRange, buffer []byte, read readFunc) error {
	for remaining := extent; !remaining.IsEmpty(); {
		change, err := v.readPrefixAsChange(remaining, buffer[remaining.Start-extent.Start:], read)
		if err != nil {
			return err
		}
		link.enqueue(change)
		v.copiedBytes.Add(uint64(len(change.payload)))
		remaining.Start = change.getRange().End
	}
	return nil
}

// readPrefixAsChange returns a change that reproduces a non-empty prefix of extent.
func (v *Volume) readPrefixAsChange(extent base.DeviceRange, buffer []byte, read readFunc) (record, error) {
	run, err := v.store.AllocationStatus(extent)
	if err != nil || !run.IsAllocated {
		return newRangeRecord(recordDeallocate, base.NewRange(extent.Start, run.Length)), err
	}
	err = read(buffer[:run.Length], extent.Start)
	corruption, isCorrupt := errors.AsType[*store.ChecksumError](err)
	switch {
	case !isCorrupt || v.requiredLink.Load() != nil:
		return newWriteRecord(buffer[:run.Length], extent.Start), err
	case corruption.Offset > extent.Start:
		return v.readPrefixAsChange(base.DeviceRange{Start: extent.Start, End: corruption.Offset}, buffer, read)
	}
	// The secondary's copy may be stale, so it must give an error too.
	return newRangeRecord(recordInvalidate, base.NewRange(extent.Start, base.BlockSize)), nil
}
