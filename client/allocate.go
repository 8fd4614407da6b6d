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
	if !n.cache.IsWritten(request.remaining) || n.log.NeedsCommit() || n.hasLayeredExtent(request.remaining) { // An extent that is cached as written may be uncommitted.
		return n.startRemapping(request)
	}
	n.complete(request, nil)
	return nil, true
}

// hasLayeredExtent reports whether a cached extent of fileRange has a handle. The server keeps such an extent
// at a discard, but frees it after the deletion of a snapshot, unless it learns of a later allocation.
func (n *inode) hasLayeredExtent(fileRange base.FileRange) bool {
	for extent := range n.cache.Extents.Clip(fileRange) {
		if handle, _ := base.SplitAddress(extent.Storage); handle != base.PlainHandle {
			return true
		}
	}
	return false
}
