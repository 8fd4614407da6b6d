package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// chunkSize is the unit of comparison and copying, in bytes.
	chunkSize = 64 << 10
	// concurrentChunkCount hides the latency of the disks and the network.
	concurrentChunkCount = 32
	// progressInterval bounds the work that an interrupted resynchronization repeats.
	progressInterval = 2 * time.Second

	// A few bad sectors must not leave the whole unit with one copy. After maxReadRetryCount
	// attempts, a resynchronization therefore finishes without up to maxUnreadableBlockCount blocks.
	maxReadRetryCount       = 10
	maxUnreadableBlockCount = 16384
	minReadRetryInterval    = time.Second
	maxReadRetryInterval    = 10 * time.Minute
)

var chunkBuffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// resynchronize makes the secondary's data equal to the primary's while hosts write.
//
// Once link is installed, every change reaches both replicas, so a byte can
// differ only if it has not changed since then. A comparison therefore needs no
// lock: a concurrent change can cause a needless copy, but cannot hide a stale byte.
func (v *Volume) resynchronize(ctx context.Context, link *link) error {
	changes := v.changes.Load()
	if changes == nil {
		changes = newChangeMap(v.store.Size())
	}
	unlock := v.locks.excludeChanges(v.getBounds())
	// The marks are below the issued counter, so that copyChunkIfDifferent does not take them for changes.
	stale := changes.markStaleRanges(v.getBounds(), checkpoint{link.PeerName, link.peerCounter}, v.issuedCounter.Add(1)-1)
	v.changes.Store(changes)
	v.link.Store(link)
	unlock()

	for _, extent := range stale { // The secondary may need the space of its stale data.
		if err := v.sendHoles(ctx, link, extent); err != nil {
			return err
		}
	}
	for retryCount := 0; ; {
		err := v.copyRanges(ctx, link, stale)
		if err != nil {
			return err
		}
		if count := v.unreadableBlocks.countBlocks(); count > maxUnreadableBlockCount || count > 0 && retryCount < maxReadRetryCount {
			retryCount++
			wait.Sleep(ctx, minReadRetryInterval)
			stale = v.unreadableBlocks.takeRanges()
			continue
		}
		// Let the secondary write its backlog before any host has to wait for it.
		stale, err = v.flushSecondary(link, 0)
		if err != nil {
			return err
		}
		if len(stale) == 0 {
			v.resyncOffset.Store(v.store.Size())
			return nil
		}
	}
}

// copyRanges makes the secondary's copy of ranges, the only stale ones, equal to the primary's.
// It advances the checkpoint as it goes, so that the next stream continues where this one ends.
func (v *Volume) copyRanges(ctx context.Context, link *link, ranges []base.DeviceRange) (err error) {
	walk := chunkWalk{
		volume:         v,
		bytesPerSecond: v.options.ResyncBytesPerSecond,
		visitHole:      func(hole base.DeviceRange) { link.Enqueue(stream.NewRangeMessage(stream.TypeDeallocate, hole)) }, // For reported ranges.
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			base.RaiseCounter(&v.resyncOffset, uint64(chunk.Start))
			return v.synchronizeChunk(link, chunk, buffer)
		},
	}
	changes := v.changes.Load()
	changes.markRanges(ranges, v.issuedCounter.Add(1)-1) // The checkpoint may have passed those that are repeated.
	for {
		ranges, err = walk.runUntil(ctx, time.Now().Add(progressInterval), ranges)
		if err != nil || len(ranges) == 0 {
			return err
		}
		// Until the secondary has all data, its counter is below the primary's, and one that the primary never had (see store.PeerHistory).
		counter := v.issuedCounter.Add(1)
		if err := WaitFor(v.Flush); err != nil {
			return err
		}
		damaged, err := v.flushSecondary(link, counter)
		if err != nil {
			return err
		}
		ranges = append(damaged, ranges...)
		changes.markRanges(ranges, counter)
		changes.advanceCheckpoint(checkpoint{link.PeerName, counter})
	}
}

// flushSecondary returns the ranges in which the secondary has found corrupt blocks.
func (v *Volume) flushSecondary(link *link, counter uint64) ([]base.DeviceRange, error) {
	reply, err := link.call(stream.Message{Type: stream.TypeFlush, Value: counter})
	return stream.DecodeRanges(reply.Payload, v.getBounds()), err
}

// retryUnreadableBlocks copies those that have become readable, until link ends.
func (v *Volume) retryUnreadableBlocks(ctx context.Context, link *link) {
	for interval := minReadRetryInterval; ; interval = min(2*interval, maxReadRetryInterval) {
		select {
		case <-link.ended:
			return
		case <-time.After(interval):
		}
		ranges := v.unreadableBlocks.takeRanges()
		if len(ranges) == 0 {
			continue
		}
		err := v.newScrubWalk(ctx, v.options.ResyncBytesPerSecond).run(ctx, slices.Clone(ranges)...)
		if err == nil {
			_, err = v.flushSecondary(link, 0)
		}
		if err != nil {
			v.unreadableBlocks.addRanges(ranges...)
		}
	}
}

// Scrub verifies the stored data from offset on, until deadline, and returns the offset that it has
// reached. With a synchronized secondary it verifies that copy too, and repairs either replica from the other.
func (v *Volume) Scrub(ctx context.Context, offset base.DeviceOffset, deadline time.Time, bytesPerSecond uint64) (base.DeviceOffset, error) {
	end := v.getBounds().End
	remaining, err := v.newScrubWalk(ctx, bytesPerSecond).runUntil(ctx, deadline, []base.DeviceRange{{Start: offset, End: end}})
	if len(remaining) > 0 {
		return remaining[0].Start, err
	}
	return end, err
}

func (v *Volume) newScrubWalk(ctx context.Context, bytesPerSecond uint64) *chunkWalk {
	logFailure := func(extent base.DeviceRange, err error) {
		if err != nil && ctx.Err() == nil && !errors.Is(err, errLinkLost) {
			v.options.Logger.Error("scrub cannot verify a range", "offset", extent.Start, "length", extent.Length(), "error", err)
		}
	}
	return &chunkWalk{
		volume:         v,
		bytesPerSecond: bytesPerSecond,
		visitHole: func(hole base.DeviceRange) {
			if link := v.requiredLink.Load(); link != nil {
				logFailure(hole, v.sendHoles(ctx, link, hole))
			}
		},
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			if link := v.requiredLink.Load(); link != nil {
				logFailure(chunk, v.synchronizeChunk(link, chunk, buffer))
			} else {
				logFailure(chunk, v.Read(buffer, chunk.Start))
			}
			v.Statistics.ScrubbedBytes.Add(chunk.Length())
			return nil
		},
	}
}

// chunkWalk visits the chunks that hold data, several at a time and at a limited rate.
type chunkWalk struct {
	volume         *Volume
	bytesPerSecond uint64
	// visitHole may be given a range that has been written since it was found
	// empty. Those parts are then visited as chunks afterwards.
	visitHole  func(hole base.DeviceRange)
	visitChunk func(chunk base.DeviceRange, buffer []byte) error
	limiter    *rate.Limiter // Shared by successive runs.
}

func (w *chunkWalk) run(ctx context.Context, ranges ...base.DeviceRange) error {
	_, err := w.runUntil(ctx, time.Time{}, ranges)
	return err
}

// runUntil returns the parts of ranges, which it overwrites, that it has not visited by a non-zero deadline.
func (w *chunkWalk) runUntil(ctx context.Context, deadline time.Time, ranges []base.DeviceRange) ([]base.DeviceRange, error) {
	if w.limiter == nil {
		w.limiter = rate.NewLimiter(rate.Limit(w.bytesPerSecond), concurrentChunkCount*chunkSize)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentChunkCount)
	for len(ranges) > 0 && (deadline.IsZero() || time.Now().Before(deadline)) {
		remaining := &ranges[0]
		if remaining.IsEmpty() {
			ranges = ranges[1:]
			continue
		}
		skippedLength, err := w.skipHole(*remaining)
		if remaining.Start += base.DeviceOffset(skippedLength); skippedLength > 0 {
			continue
		}
		if err := cmp.Or(err, w.limiter.WaitN(ctx, chunkSize)); err != nil {
			return nil, cmp.Or(group.Wait(), err)
		}
		chunk := base.NewRange(remaining.Start, chunkSize).Intersect(*remaining)
		remaining.Start = chunk.End
		group.Go(func() error {
			buffer := chunkBuffers.Get().(*[chunkSize]byte)
			defer chunkBuffers.Put(buffer)
			return w.visitChunk(chunk, buffer[:chunk.Length()])
		})
	}
	return ranges, group.Wait()
}

// skipHole visits the hole at the start of extent, if any, and returns the length that was still empty afterwards.
func (w *chunkWalk) skipHole(extent base.DeviceRange) (uint64, error) {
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
