package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	// chunkSize is the unit of comparison and copying, in bytes.
	chunkSize = 64 << 10
	// concurrentChunkCount hides the latency of the disks and the network.
	concurrentChunkCount = 32
)

var chunkBuffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// resynchronize makes the secondary's data equal to the primary's while hosts write.
//
// Once link is installed, every change reaches both replicas, so a byte can
// differ only if it has not changed since then. A comparison therefore needs no
// lock: a concurrent change can cause a needless copy, but cannot hide a stale byte.
func (v *Volume) resynchronize(ctx context.Context, link *link, peerCounter uint64) error {
	changes := v.changes.Load()
	if changes == nil {
		changes = newChangeMap(v.store.Size())
	}
	unlock := v.locks.excludeChanges(v.getBounds())
	v.changes.Store(changes)
	v.link.Store(link)
	unlock()

	walk := chunkWalk{
		volume:         v,
		bytesPerSecond: v.options.ResyncBytesPerSecond,
		visitHole:      func(hole base.DeviceRange) { link.enqueue(newRangeRecord(recordDeallocate, hole)) },
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			raiseCounter(&v.resyncOffset, uint64(chunk.Start))
			if v.Read(buffer, chunk.Start) != nil {
				return v.copyChunk(link, chunk, buffer)
			}
			return v.copyChunkIfDifferent(link, chunk, buffer)
		},
	}
	if err := walk.run(ctx, changes.listStaleRanges(v.getBounds(), link.peerName, peerCounter)...); err != nil {
		return err
	}
	v.resyncOffset.Store(v.store.Size())
	// Let the secondary write its backlog before any host has to wait for it.
	_, err := link.call(record{recordType: recordFlush})
	return err
}

// Scrub verifies all stored data. With a synchronized secondary it verifies that
// copy too, and repairs either replica from the other.
func (v *Volume) Scrub(ctx context.Context, bytesPerSecond uint64) error {
	walk := chunkWalk{
		volume:         v,
		bytesPerSecond: bytesPerSecond,
		visitHole:      func(base.DeviceRange) {},
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			err := v.Read(buffer, chunk.Start)
			if link := v.requiredLink.Load(); link != nil && err == nil {
				err = v.copyChunkIfDifferent(link, chunk, buffer)
			}
			if err != nil {
				v.options.Logger.Error("scrub cannot verify a range", "offset", chunk.Start, "length", chunk.Length(), "error", err)
			}
			v.Statistics.ScrubbedBytes.Add(chunk.Length())
			return nil
		},
	}
	return walk.run(ctx, v.getBounds())
}

// copyChunkIfDifferent compares data, which was read from chunk, with the secondary's. It overwrites data.
func (v *Volume) copyChunkIfDifferent(link *link, chunk base.DeviceRange, data []byte) error {
	digest := sha256.Sum256(data)
	comparison := newRangeRecord(recordCompare, chunk)
	comparison.payload = digest[:]
	if reply, err := link.call(comparison); err != nil || reply.value == 1 {
		return err
	}
	return v.copyChunk(link, chunk, data)
}

func (v *Volume) copyChunk(link *link, chunk base.DeviceRange, buffer []byte) error {
	defer v.locks.excludeChanges(chunk)()
	for !chunk.IsEmpty() {
		change, err := v.readPrefixAsChange(chunk, buffer)
		if err != nil {
			return err
		}
		link.enqueue(change)
		v.copiedBytes.Add(uint64(len(change.payload)))
		chunk.Start = change.getRange().End
	}
	return nil
}

// readPrefixAsChange returns a change that reproduces a non-empty prefix of extent.
func (v *Volume) readPrefixAsChange(extent base.DeviceRange, buffer []byte) (record, error) {
	run, err := v.store.AllocationStatus(extent)
	if err != nil || !run.IsAllocated {
		return newRangeRecord(recordDeallocate, base.NewRange(extent.Start, run.Length)), err
	}
	err = v.store.Read(buffer[:run.Length], extent.Start)
	corruption, isCorrupt := errors.AsType[*store.ChecksumError](err)
	switch {
	case !isCorrupt || v.requiredLink.Load() != nil:
		return newWriteRecord(buffer[:run.Length], extent.Start), err
	case corruption.Offset > extent.Start:
		return v.readPrefixAsChange(base.DeviceRange{Start: extent.Start, End: corruption.Offset}, buffer)
	}
	// The secondary's copy may be stale, so it must give an error too.
	return newRangeRecord(recordInvalidate, base.NewRange(extent.Start, base.BlockSize)), nil
}

// chunkWalk visits the chunks that hold data, several at a time and at a limited rate.
type chunkWalk struct {
	volume         *Volume
	bytesPerSecond uint64
	// visitHole may be given a range that has been written since it was found
	// empty. Those parts are then visited as chunks afterwards.
	visitHole  func(hole base.DeviceRange)
	visitChunk func(chunk base.DeviceRange, buffer []byte) error
}

func (w chunkWalk) run(ctx context.Context, ranges ...base.DeviceRange) error {
	limiter := rate.NewLimiter(rate.Limit(w.bytesPerSecond), concurrentChunkCount*chunkSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentChunkCount)
	for _, remaining := range ranges {
		for !remaining.IsEmpty() {
			skippedLength, err := w.skipHole(remaining)
			if remaining.Start += base.DeviceOffset(skippedLength); skippedLength > 0 {
				continue
			}
			if err := cmp.Or(err, limiter.WaitN(ctx, chunkSize)); err != nil {
				return cmp.Or(group.Wait(), err)
			}
			chunk := base.NewRange(remaining.Start, chunkSize).Intersect(remaining)
			remaining.Start = chunk.End
			group.Go(func() error {
				buffer := chunkBuffers.Get().(*[chunkSize]byte)
				defer chunkBuffers.Put(buffer)
				return w.visitChunk(chunk, buffer[:chunk.Length()])
			})
		}
	}
	return group.Wait()
}

// skipHole visits the hole at the start of extent, if any, and returns the length that was still empty afterwards.
func (w chunkWalk) skipHole(extent base.DeviceRange) (uint64, error) {
	run, err := w.volume.store.AllocationStatus(extent)
	if err != nil || run.IsAllocated {
		return 0, err
	}
	hole := base.NewRange(extent.Start, run.Length)
	w.visitHole(hole)
	if run, err = w.volume.store.AllocationStatus(hole); err != nil || run.IsAllocated {
		return 0, err
	}
	return run.Length, nil
}
