package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
)

// chunkSize is the unit of comparison, in bytes.
const chunkSize = 64 << 10

var chunkBuffers = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Scrub verifies all stored data. On a primary it verifies the copies
// of the synchronized secondaries too, and repairs any replica from another.
func (v *Volume) Scrub(ctx context.Context, bytesPerSecond uint64) error {
	return v.walkChunks(ctx, bytesPerSecond, func(chunk base.DeviceRange, buffer []byte) error {
		err := v.Read(buffer, chunk.Start)
		p := v.primary.Load()
		for _, link := range p.sequencer.links.list() {
			if err == nil && link.getPhase() >= phaseCurrent {
				err = p.copyIfDifferent(link, chunk, buffer)
			}
		}
		if err != nil {
			v.options.Logger.Error("scrub cannot verify a range", "offset", chunk.Start, "length", chunk.Length(), "error", err)
		}
		v.Statistics.ScrubbedBytes.Add(chunk.Length())
		return nil
	})
}

// copyIfDifferent needs no lock: a concurrent change can only cause a needless copy.
func (p *primary) copyIfDifferent(link *link, chunk base.DeviceRange, content []byte) error {
	digest := sha256.Sum256(content)
	comparison := newRangeRecord(recordCompare, chunk)
	comparison.payload = digest[:]
	reply, err := link.call(comparison)
	if err == nil && reply.value == 0 {
		page := changePage{ranges: []base.DeviceRange{chunk}, end: chunk.End}
		_, err = p.copyBlocks(link, slices.Collect(page.allBlocks))
	}
	return err
}

// walkChunks visits the chunks that hold data, several at a time and at a limited rate. buffer has the length of chunk.
func (v *Volume) walkChunks(ctx context.Context, bytesPerSecond uint64, visit func(chunk base.DeviceRange, buffer []byte) error) error {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), concurrentReadCount*chunkSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentReadCount)
	for remaining := v.getBounds(); !remaining.IsEmpty(); {
		run, err := v.store.AllocationStatus(remaining)
		if err == nil && !run.IsAllocated {
			remaining.Start += base.DeviceOffset(run.Length)
			continue
		}
		err = cmp.Or(err, limiter.WaitN(ctx, chunkSize))
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		chunk := base.NewRange(remaining.Start, chunkSize).Intersect(remaining)
		remaining.Start = chunk.End
		group.Go(func() error {
			buffer := chunkBuffers.Get().(*[chunkSize]byte)
			defer chunkBuffers.Put(buffer)
			return visit(chunk, buffer[:chunk.Length()])
		})
	}
	return group.Wait()
}
