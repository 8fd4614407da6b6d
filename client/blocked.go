package client

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

// A request that waits for a call is blocked, and later requests pass it unless they
// must follow it. Those are blocked too. So the result of every request is the one that it
// would have had if all had started in the order of submission.

// maxBlockedCount bounds the cost of the search for conflicts. Beyond it, no request passes.
const maxBlockedCount = 256

// block moves a request that is in no queue behind the other blocked ones, if there is room.
func (n *inode) block(request *Request) (prerequisite step, isStarted bool) {
	if len(n.blocked) >= maxBlockedCount {
		return nil, false
	}
	n.blocked, request.wasBlocked = append(n.blocked, request), true
	return nil, true
}

// requeueBlockedRequests lets the blocked requests be examined again, in the order of submission.
func (n *inode) requeueBlockedRequests() {
	for _, request := range slices.Backward(n.blocked) {
		n.waiting.pushFront(request)
	}
	clear(n.blocked)
	n.blocked, n.mustRetryBlocked = n.blocked[:0], false
}

// mustFollowRead reports whether request would change the result of a read in flight.
// A unit or the server may reorder the two, and the read may have to be repeated.
func (n *inode) mustFollowRead(request *Request) bool {
	if request.Operation == operationTruncate {
		return n.reads.conflictsWith(request, base.WholeFile())
	}
	if !request.isMutation() {
		return false
	}
	changed := extentio.AlignOutward(request.remaining, base.BlockSize)
	if len(n.reads.mediated) > 0 && n.mayGrowFile(request) { // The server ends such a read at the size that it finds.
		changed.Start = 0
	}
	return n.reads.conflictsWith(request, changed)
}

// mayGrowFile trusts the known size only under a layout, which a truncation recalls.
func (n *inode) mayGrowFile(request *Request) bool {
	if request.Operation != OperationWrite || request.file.isImage() || request.remaining.IsEmpty() {
		return false
	}
	_, isCached := n.cache.Extents.Find(request.remaining.End - 1)
	return !isCached || request.remaining.End > n.committedSize
}

// mayPassRead reports whether earlier, which waits for a server, is a read by another user of the image of r.
// Like one on another host, it may return newer data, and must not stop the holder during an outage.
func (r *Request) mayPassRead(earlier *Request) bool {
	return r.file.isImage() && earlier.file != r.file && !earlier.isMutation()
}

// repeatRead puts a read that has failed ahead of all other requests. It has started, so no earlier one conflicts with it.
func (n *inode) repeatRead(request *Request) {
	n.blocked, n.mustRetryBlocked = slices.Insert(n.blocked, 0, request), true
}

// mustStayBlocked reports whether request waits for its call, or for a blocked request.
func (n *inode) mustStayBlocked(request *Request) bool {
	if request.call != nil && request.call.state != callApplied {
		return true
	}
	return !request.isFinished && n.conflictsWithBlocked(request)
}

// conflictsWithBlocked reports whether request has to follow a blocked request.
func (n *inode) conflictsWithBlocked(request *Request) bool {
	blocks := extentio.AlignOutward(request.remaining, base.BlockSize)
	isBarrier, isMutation := request.isBarrier(), request.isMutation()
	return slices.ContainsFunc(n.blocked, func(earlier *Request) bool {
		switch {
		case isBarrier || earlier.isBarrier():
			return true
		case request.Operation == OperationSync:
			return earlier.isMutation() && (!request.IsPartial || earlier.getSubmittedRange().Overlaps(request.getSubmittedRange()))
		case request.mayPassRead(earlier):
			return false
		default:
			return (isMutation || earlier.isMutation()) && earlier.remaining.Overlaps(blocks)
		}
	})
}

// isBarrier reports whether r is ordered with every other request. A mutation of an ordinary file is, because it may change the size.
func (r *Request) isBarrier() bool {
	return r.Operation == operationClose && !r.isBackgroundClose || r.Operation == operationTruncate || r.isMutation() && !r.file.isImage()
}
