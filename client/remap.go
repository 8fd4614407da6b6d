package client

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// startRemapping starts a discard or an allocation, which changes extents in the server.
// In an image it is a call, for which only its own blocks are drained (safety rule 6).
func (n *inode) startRemapping(request *Request) (prerequisite step, isStarted bool) {
	if !n.isImageTaken() || n.isLogMediated {
		return n.afterDrain((*inode).mutateThroughServer), false
	}
	if len(n.recalls) > 0 {
		return nil, false
	}
	blocks := extentio.AlignOutward(request.remaining, base.BlockSize)
	isDrained := n.startDraining(request, blocks)
	if !isDrained {
		n.mustRetryBlocked = true
		return n.block(request)
	}
	n.invalidateExtents(blocks)
	ctx, stateID, fileRange, deallocationDone := n.client.lifetime, request.file.stateID, request.remaining, n.deallocationDone
	session, isAllocation, isWidened := n.epoch.Server, request.Operation == OperationAllocate, request.isWidened()
	return n.blockOnCall(request, &call{mutated: blocks, run: func() error {
		waitUntilClosed(deallocationDone)
		switch {
		case isAllocation:
			return session.Allocate(ctx, n.id, stateID, fileRange)
		case isWidened:
			return session.DeallocateUnderLayout(ctx, n.id, stateID, fileRange)
		default:
			return session.Deallocate(ctx, n.id, stateID, fileRange, nfsclient.MutationOptions{})
		}
	}})
}

// startDraining reports whether no record, layout commit or read uses blocks. Otherwise it sends the flush that they need.
func (n *inode) startDraining(request *Request, blocks base.FileRange) (isDrained bool) {
	sequence, hasRecord := n.log.FindOverlap(blocks, n.log.Start(), n.log.End())
	updatesBlocks := func(b *batch) bool {
		return slices.ContainsFunc(b.update.extents, func(extent base.Extent) bool { return extent.Range.Overlaps(blocks) })
	}
	if hasRecord && sequence >= n.flushedEnd || updatesBlocks(n.openBatch) {
		n.flush()
		return false
	}
	return !hasRecord && !slices.ContainsFunc(n.flushingBatches, updatesBlocks) && !n.isReading(request, blocks)
}

// waitUntilClosed returns at once if channel is nil.
func waitUntilClosed(channel <-chan struct{}) {
	if channel != nil {
		<-channel
	}
}
