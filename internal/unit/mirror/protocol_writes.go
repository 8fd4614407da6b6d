package mirror

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

// progressInterval bounds the work that an interrupted resynchronization repeats.
const progressInterval = 2 * time.Second

// writeProtocol is fencefs-mirror/2, which works with any engine. It sends the hosts' writes, and finds stale data by comparing digests.
type writeProtocol struct {
	volume *Volume
	link   *link
}

// copyStaleData needs no lock to compare. Once the link is installed, every change reaches both replicas, so a byte
// can differ only if it has not changed since then: a concurrent change can cause a needless copy, but cannot hide a stale byte.
func (p writeProtocol) copyStaleData(ctx context.Context) error {
	v, link := p.volume, p.link
	changes := v.changes.Load()
	if changes == nil {
		changes = newChangeMap(v.store.Size())
	}
	unlock := v.locks.excludeChanges(v.getBounds())
	// The marks are below the issued counter, so that copyChunk does not take them for changes.
	stale := changes.markStaleRanges(v.getBounds(), checkpoint{link.PeerName, link.peerCounter}, v.issuedCounter.Add(1)-1)
	v.changes.Store(changes)
	v.link.Store(link)
	unlock()

	for _, extent := range stale { // The secondary may need the space of its stale data.
		if err := v.sendHoles(ctx, link, extent); err != nil {
			return err
		}
	}
	return p.copyRanges(ctx, stale)
}

// copyRanges makes the secondary's copy of ranges, the only stale ones, equal to the primary's.
// It advances the checkpoint as it goes, so that the next stream continues where this one ends.
func (p writeProtocol) copyRanges(ctx context.Context, ranges []base.DeviceRange) (err error) {
	v, link := p.volume, p.link
	walk := chunkWalk{
		volume:         v,
		bytesPerSecond: v.options.ResyncBytesPerSecond,
		visitHole:      func(hole base.DeviceRange) { link.Enqueue(stream.NewRangeMessage(stream.TypeDeallocate, hole)) }, // For reported ranges.
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			base.RaiseCounter(&v.resyncOffset, uint64(chunk.Start))
			return v.synchronizeChunk(ctx, link, chunk, buffer)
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

func (writeProtocol) requireChanges() bool { return true }

func (p writeProtocol) forwardChange(change stream.Message) { p.link.Enqueue(change) }

// forwardFailedChange sends the sectors that were changed, or a promotion would revert data that
// a host has read. What cannot be read here has not been read by a host either.
func (p writeProtocol) forwardFailedChange(change stream.Message) {
	v, link := p.volume, p.link
	extent, buffer := change.GetRange(), make([]byte, base.BlockSize)
	first, last, stride := extent.Start/base.BlockSize, (extent.End-1)/base.BlockSize, base.DeviceOffset(1)
	if change.Type == stream.TypeDeallocate { // It writes only to its first and last block.
		_ = v.sendHoles(context.Background(), link, extent)
		stride = max(1, last-first)
	}
	for index := first; index <= last; index += stride {
		_ = v.copyRange(link, base.NewRange(index*base.BlockSize, base.BlockSize), buffer)
	}
}

func (p writeProtocol) noteFlush(counter uint64) {
	p.volume.changes.Load().advanceCheckpoint(checkpoint{p.link.PeerName, counter})
}

func (p writeProtocol) copyChunk(_ context.Context, content chunkContent) error {
	v := p.volume
	defer v.locks.excludeChanges(content.extent)()
	if changes := v.changes.Load(); changes == nil || changes.hasChangedSince(content.extent, content.startCounter) {
		return v.readAndSendRange(p.link, content.extent, content.data)
	}
	// Reading again would hold the lock, which hosts and neighboring chunks wait for, across disk reads.
	return v.sendContent(p.link, content.extent, content.data)
}

func (p writeProtocol) copyHoles(ctx context.Context, extent base.DeviceRange) error {
	return p.volume.sendHoles(ctx, p.link, extent)
}

func (writeProtocol) end() {}

func (writeProtocol) forwardsWithoutWaiting() bool { return false }
