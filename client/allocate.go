package client

import "github.com/fencefs/fencefs/internal/base"

// startAllocation sends an allocation through the server, unless the range is known to have storage.
func (n *inode) startAllocation(request *Request) (prerequisite step, isStarted bool) {
	if n.log.IsRejected() {
		return n.planImmediateMutation(request), false
	}
	if !n.canModify(request.file) {
		return n.afterDrain((*inode).addWriter), false
	}
	request.file.run.include(request) // It ends a run of discards, which would free this range again.
	n.discards.RecordUse(request.remaining)
	if !n.cache.IsWritten(request.remaining) || n.log.NeedsCommit() || n.hasLayeredDiscard(request.remaining) { // An extent that is cached as written may be uncommitted.
		return n.startRemapping(request)
	}
	n.complete(request, nil)
	return nil, true
}

// recordLayeredDiscards precedes a deallocation of blocks. The server keeps those that have a handle, but
// frees them after the deletion of a snapshot, unless it learns of a later allocation.
func (n *inode) recordLayeredDiscards(blocks base.FileRange) {
	for extent := range n.cache.Extents.Clip(blocks) {
		if handle, _ := base.SplitAddress(extent.Storage); extent.State != base.NoneData && handle != base.PlainHandle {
			n.layeredDiscards.Insert(base.Extent{Range: extent.Range, State: base.NoneData})
		}
	}
}

func (n *inode) hasLayeredDiscard(fileRange base.FileRange) bool {
	for range n.layeredDiscards.Clip(fileRange) {
		return true
	}
	return false
}
