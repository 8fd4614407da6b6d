package mirror

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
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
			base.RaiseCounter(&v.resyncOffset, uint64(chunk.Start))
			read, err := v.readChunk(chunk, buffer)
			if err != nil {
				return v.copyRange(link, chunk, buffer)
			}
			return v.copyChunkIfDifferent(link, read)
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
			read, err := v.readChunk(chunk, buffer)
			if link := v.requiredLink.Load(); link != nil && err == nil {
				err = v.copyChunkIfDifferent(link, read)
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
