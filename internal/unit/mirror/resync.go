package mirror

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// A few bad sectors must not leave the whole unit with one copy. After maxReadRetryCount
	// attempts, a resynchronization therefore finishes without up to maxUnreadableBlockCount blocks.
	maxReadRetryCount       = 10
	maxUnreadableBlockCount = 16384
	minReadRetryInterval    = time.Second
	maxReadRetryInterval    = 10 * time.Minute
	// excludedFlushInterval separates the flushes of an excluded secondary, by which the leader judges its disk.
	excludedFlushInterval = 100 * time.Millisecond
)

// protocol is how the primary gets its data to the secondary on one stream.
type protocol interface {
	// copyStaleData installs the link, starts to forward changes, and copies all that may have differed until then.
	copyStaleData(ctx context.Context) error
	// copyRanges copies ranges again, after copyStaleData.
	copyRanges(ctx context.Context, ranges []base.DeviceRange) error
	// requireChanges reports whether every change since copyStaleData was forwarded. If so, every later one will be.
	requireChanges() bool
	// forwardsWithoutWaiting reports whether every change since copyStaleData was forwarded, and none can wait for the secondary.
	forwardsWithoutWaiting() bool

	// forwardChange and forwardFailedChange follow the store's result. The first is called with the range locks shared.
	forwardChange(change stream.Message)
	forwardFailedChange(change stream.Message)
	// noteFlush reports that the secondary has completed a flush barrier.
	noteFlush(counter uint64)

	// copyChunk replaces the secondary's copy of a chunk that differs. It may overwrite content.data.
	copyChunk(ctx context.Context, content chunkContent) error
	// copyHoles deallocates on the secondary the parts of extent that are holes on the primary.
	copyHoles(ctx context.Context, extent base.DeviceRange) error
	// end follows the end of the stream.
	end()
}

// SetPeerExcluded keeps a secondary that is not in sync from becoming so. It still gets the records, unawaited.
// It has no effect on a synchronized pair, or without record replication.
func (v *Volume) SetPeerExcluded(isExcluded bool) { v.isPeerExcluded.Store(isExcluded) }

// resynchronize makes the secondary's data equal to the primary's while hosts write.
func (v *Volume) resynchronize(ctx context.Context, link *link) error {
	err := link.protocol.copyStaleData(ctx)
	for retryCount := 0; err == nil; {
		if count := v.unreadableBlocks.countBlocks(); count > maxUnreadableBlockCount || count > 0 && retryCount < maxReadRetryCount {
			retryCount++
			wait.Sleep(ctx, minReadRetryInterval)
			err = v.copyUnreadableBlocks(func(ranges []base.DeviceRange) error { return link.protocol.copyRanges(ctx, ranges) })
			continue
		}
		// Let the secondary write its backlog before any host has to wait for it.
		var damaged []base.DeviceRange
		switch damaged, err = v.flushSecondary(link, 0); {
		case err != nil:
		case len(damaged) > 0:
			err = link.protocol.copyRanges(ctx, damaged)
		case v.isPeerExcluded.Load() && link.protocol.forwardsWithoutWaiting():
			wait.Sleep(ctx, excludedFlushInterval) // The end of ctx closes the link.
		case link.protocol.requireChanges():
			v.tableFailureTimes.Clear()
			v.resyncOffset.Store(v.store.Size())
			return nil
		default:
			err = link.protocol.copyStaleData(ctx)
		}
	}
	return err
}

// reportUncopiedBlock notes a block that the primary cannot read or repair when the secondary needs it.
func (v *Volume) reportUncopiedBlock(corruption *store.ChecksumError) error {
	block := base.NewRange(corruption.Offset, base.BlockSize)
	if corruption.ReadError != nil {
		v.unreadableBlocks.addRanges(block)
		v.readErrorLog.Do(func() {
			v.options.Logger.Error("cannot read a block that the secondary lacks; retrying", "error", corruption)
		})
	} else {
		v.options.Logger.Error("a corrupt block is lost until it is overwritten", "offset", block.Start, "error", errNoIntactCopy)
	}
	return v.options.Owner.RecordUncopiedBlock()
}

// copyUnreadableBlocks passes them to copyRanges, if there are any, and keeps them for the next attempt if that fails.
func (v *Volume) copyUnreadableBlocks(copyRanges func([]base.DeviceRange) error) (err error) {
	ranges := v.unreadableBlocks.takeRanges()
	if len(ranges) > 0 {
		err = copyRanges(slices.Clone(ranges))
	}
	if err != nil {
		v.unreadableBlocks.addRanges(ranges...)
	}
	return err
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
		_ = v.copyUnreadableBlocks(func(ranges []base.DeviceRange) error {
			err := v.newScrubWalk(ctx, v.options.ResyncBytesPerSecond).run(ctx, ranges...)
			if err == nil {
				_, err = v.flushSecondary(link, 0)
			}
			return err
		})
	}
}
