package client

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// startRemapping starts a discard or an allocation, which changes extents in the server.
// In an image it is a call, for which only its own blocks are drained (safety rule 6).
func (n *inode) startRemapping(request *Request) (prerequisite step, isStarted bool) {
	if !n.isImageTaken() || n.log.IsMediated() {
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
	if request.Operation == OperationAllocate {
		n.layeredDiscards.Remove(blocks)
	} else {
		n.recordLayeredDiscards(blocks)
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
	isDrained, mustFlush := n.log.PlanDrain(blocks)
	if mustFlush {
		n.flush()
	}
	return isDrained && !n.reads.conflictsWith(request, blocks)
}

// waitUntilClosed returns at once if channel is nil.
func waitUntilClosed(channel <-chan struct{}) {
	if channel != nil {
		<-channel
	}
}
