package client

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

const (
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
	freedEnd  base.FileOffset // Its discards before this offset have gone to the server.
}

// include ends the run with request. Including the same request again changes nothing.
func (r *sequentialRun) include(request *Request) {
	if request.wasBlocked && request.Operation == OperationWrite && r.operation == OperationWrite {
		return // The run has grown by the writes behind it.
	}
	isContinued := request.remaining.Start == r.fileRange.End
	isIncluded := request.remaining.End == r.fileRange.End && r.fileRange.Covers(request.remaining)
	if request.Operation != r.operation || !isContinued && !isIncluded {
		r.operation, r.fileRange.Start, r.freedEnd = request.Operation, request.remaining.Start, 0
	}
	r.fileRange.End = request.remaining.End
}

func (r *sequentialRun) getPreallocationSize() base.FileOffset {
	size := min(r.fileRange.Length()/preallocationDivisor, maxPreallocationSize)
	return base.FileOffset(size / preallocationStepSize * preallocationStepSize)
}

// getUnfreedRange returns the discards of the run that have not gone to the server. If they complete
// a default extent it returns all of that, because an aged image frees no part of one.
func (r *sequentialRun) getUnfreedRange() base.FileRange {
	unfreed := base.FileRange{Start: max(r.fileRange.Start, r.freedEnd), End: r.fileRange.End}
	extent := extentio.AlignOutward(base.NewRange(unfreed.Start, 1), preallocationStepSize)
	if !unfreed.IsEmpty() && r.fileRange.Covers(extent) {
		unfreed.Start = extent.Start
	}
	return unfreed
}
