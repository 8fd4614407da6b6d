package client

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
	if !n.cache.IsWritten(request.remaining) || n.log.NeedsCommit() { // An extent that is cached as written may be uncommitted.
		return n.startRemapping(request)
	}
	n.complete(request, nil)
	return nil, true
}
