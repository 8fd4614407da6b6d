package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

const (
	// chunkSize is the unit of comparison, in bytes.
	chunkSize = 64 << 10
	// concurrentChunkCount hides the latency of the disks and the network.
	concurrentChunkCount = 32
)

var chunkBuffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// chunkContent is the result of a read that did not exclude changes.
type chunkContent struct {
	extent base.DeviceRange
	data   []byte
	// startCounter is the issued flush counter before the read. 0 says that the read failed.
	startCounter uint64
}

// synchronizeChunk makes the secondary's copy of chunk, which may have corrupt blocks, equal to the primary's.
func (v *Volume) synchronizeChunk(ctx context.Context, link *link, chunk base.DeviceRange, buffer []byte) error {
	content := chunkContent{chunk, buffer, v.issuedCounter.Load()}
	if v.verifyRange(buffer, chunk.Start, v.repairBlock) != nil {
		return link.protocol.copyChunk(ctx, chunkContent{extent: chunk, data: buffer})
	}
	return compareChunk(ctx, link, content)
}

// compareChunk copies the intact content to the secondary, unless that has the same.
func compareChunk(ctx context.Context, link *link, content chunkContent) error {
	digest := sha256.Sum256(content.data)
	comparison := stream.NewRangeMessage(stream.TypeCompare, content.extent)
	comparison.Payload = digest[:]
	if reply, err := link.call(comparison); err != nil || reply.Value == 1 {
		return err
	}
	return link.protocol.copyChunk(ctx, content)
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
				logFailure(hole, link.protocol.copyHoles(ctx, hole))
			}
		},
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			if link := v.requiredLink.Load(); link != nil {
				logFailure(chunk, v.synchronizeChunk(ctx, link, chunk, buffer))
			} else {
				logFailure(chunk, v.verifyRange(buffer, chunk.Start, v.repairBlockForHost))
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
