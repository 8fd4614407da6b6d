package client

import "github.com/fencefs/fencefs/internal/base"

const (
	// minDeallocationSize is the shortest run of discards that goes to the server
	// to free extents. A shorter one is a zeroing, which releases space only inside the unit.
	minDeallocationSize = 1 << 20

	// A run of writes gets space ahead of it: a fraction of its length, in whole steps.
	preallocationDivisor  = 4
	preallocationStepSize = 4 << 20
	maxPreallocationSize  = 64 << 20
)

// sequentialRun is the latest mutations of a File that have one operation and
// each start where the one before ended.
type sequentialRun struct {
	operation Operation
	fileRange base.FileRange
}

// include ends the run with request. Including the same request again changes nothing.
func (r *sequentialRun) include(request *Request) {
	isContinued := request.remaining.Start == r.fileRange.End
	isIncluded := request.remaining.End == r.fileRange.End && r.fileRange.Covers(request.remaining)
	if request.Operation != r.operation || !isContinued && !isIncluded {
		r.operation, r.fileRange.Start = request.Operation, request.remaining.Start
	}
	r.fileRange.End = request.remaining.End
}

func (r *sequentialRun) getPreallocationSize() base.FileOffset {
	size := min(r.fileRange.Length()/preallocationDivisor, maxPreallocationSize)
	return base.FileOffset(size / preallocationStepSize * preallocationStepSize)
}

// planDeallocation reports whether a discard should free extents. On an image it
// widens the request to its run, which no other writer can have touched since.
func (n *inode) planDeallocation(request *Request) bool {
	discarded := request.remaining
	if request.file.isImage() {
		discarded = request.file.run.fileRange
	}
	extent, isCached := n.extents.Find(discarded.Start)
	if discarded.Length() < minDeallocationSize || isCached && extent.State == base.NoneData && extent.Range.Covers(discarded) {
		return false
	}
	request.remaining, request.file.run = discarded, sequentialRun{}
	return true
}
