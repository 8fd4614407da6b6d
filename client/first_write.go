package client

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// The first writes of an image that wait at the same time share one call and one log entry.
// A write joins such a batch once. If it still lacks storage afterwards, for whatever
// reason, it sends its own LAYOUTGET and gets its own error. See journal/first-writes.md.

// maxConcurrentAllocations bounds the batches of one image in flight. The next one grows meanwhile.
const maxConcurrentAllocations = 2

// allocationBatch is an ALLOCATE_EXTENTS call that has not been sent yet.
type allocationBatch struct {
	call
	ranges []base.FileRange
}

// canJoinAllocation requires the layout's stateid, which the commit needs and the reply lacks.
func (n *inode) canJoinAllocation(request *Request) bool {
	return request.Operation == OperationWrite && !request.hasJoinedAllocation && n.isImageTaken() && n.unnamedGrant == nil && !n.layoutStateID.IsZero()
}

// joinAllocation blocks a write on the open batch.
func (n *inode) joinAllocation(request *Request) (prerequisite step, isStarted bool) {
	if n.openAllocation == nil || len(n.openAllocation.ranges) == companion.MAX_RANGE_COUNT {
		n.openAllocation = n.newAllocationBatch()
		n.addCall(&n.openAllocation.call)
		go n.runCall(&n.openAllocation.call, n.epoch, n.callDelay)
	}
	joined := n.openAllocation
	joined.ranges = append(joined.ranges, request.remaining)
	joined.expected = append(joined.expected, extentio.AlignOutward(request.remaining, preallocationStepSize))
	request.call, request.hasJoinedAllocation = &joined.call, true
	return n.block(request)
}

func (n *inode) newAllocationBatch() *allocationBatch {
	b := &allocationBatch{}
	e, reference, deallocationDone := n.epoch, n.holder.newReference(n.epoch), n.deallocationDone
	var extents extentio.Map
	b.run = func() (err error) {
		waitUntilClosed(deallocationDone)
		n.allocationSlots <- struct{}{}
		defer func() { <-n.allocationSlots }()
		n.mutex.Lock()
		if n.openAllocation == b {
			n.openAllocation = nil
		}
		n.mutex.Unlock()
		extents, err = e.session.Companion.AllocateExtents(n.client.lifetime, reference, b.ranges)
		return err
	}
	b.apply = func() {
		n.pipeline.SendBufferedZeroings()
		for _, extent := range extents {
			n.cache.Merge(&b.Call, extentio.Map{extent})
		}
	}
	return b
}
