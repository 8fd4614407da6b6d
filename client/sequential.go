package client

import "github.com/fencefs/fencefs/internal/base"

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
}

// include ends the run with request. Including the same request again changes nothing.
func (r *sequentialRun) include(request *Request) {
	if request.wasBlocked && request.Operation == OperationWrite && r.operation == OperationWrite {
		return // The run has grown by the writes behind it.
	}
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
