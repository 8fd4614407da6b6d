package client

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

// maxFileSize keeps every offset representable as an int64.
const maxFileSize = math.MaxInt64

// Operation is the kind of a Request.
type Operation uint8

const (
	// OperationRead fills Data from Offset. It observes every write that
	// completed before it was submitted. A read that reaches past the end of
	// the file completes with io.EOF, and ByteCount tells how much it read.
	OperationRead Operation = iota + 1
	// OperationWrite writes Data at Offset. In an image it completes once space is allocated and the client
	// has retained a copy; only a later sync makes it durable. In an ordinary file it completes once it is durable.
	OperationWrite
	// OperationSync completes once every write, discard and zeroing that was
	// submitted before it, and that did not fail, is durable.
	OperationSync
	// OperationDiscard makes Length bytes from Offset read as zeros, and
	// releases their storage.
	OperationDiscard
	// OperationWriteZeroes makes Length bytes from Offset read as zeros. It
	// allocates no extents, and frees none without MayDeallocate.
	OperationWriteZeroes
	// OperationAllocate gives storage to the holes in Length bytes from Offset, so
	// that writes there cannot fail with ErrNoSpace. It changes no data and no size.
	OperationAllocate

	// The remaining operations exist so that they are ordered with the others.
	operationOpen
	operationListRegions
	operationTruncate
	operationClose
	operationReturnLayouts
)

var operationNames = map[Operation]string{
	OperationRead: "read", OperationWrite: "write", OperationSync: "sync",
	OperationDiscard: "discard", OperationWriteZeroes: "write zeroes", OperationAllocate: "allocate",
	operationOpen: "open", operationListRegions: "list regions", operationTruncate: "truncate", operationClose: "close",
	operationReturnLayouts: "return layouts",
}

func (o Operation) String() string { return cmp.Or(operationNames[o], "invalid operation") }

// Request is one asynchronous operation. From Submit until OnComplete is
// called, the request and its Data belong to the client; then both may be reused.
type Request struct {
	Operation Operation
	// Offset is the first byte of the operation. It needs no alignment.
	Offset int64
	// Data is the source of a write or the destination of a read.
	Data []byte
	// Length is the byte count of a discard, a zeroing or an allocation.
	Length int64
	// IsPartial lets the sync of an image omit the mutations that have not completed, except
	// for those that overlap Length bytes from Offset. That suffices for a write with FUA.
	IsPartial bool
	// MayDeallocate lets the close of an image free what a zeroing of at least 1 MiB has left unwritten.
	MayDeallocate bool
	// Progress, unless nil, records how much of a write, discard or zeroing of an ordinary file may have taken effect.
	// To repeat a request whose result was lost, submit it again with the same Progress, in this process or in the next
	// one with the same RetentionDirectory. It then replaces no later write, and fails with ErrOutcomeUnknown if it might.
	// Later writes of the same host are protected only if they have a Progress too.
	Progress *Progress
	// OwnMutations are other requests of the same writer, which a repetition may replace.
	OwnMutations []Mutation
	// OnComplete is called exactly once, possibly before Submit returns. Calls
	// for one File never overlap. It may call Submit, and must not block.
	OnComplete func(request *Request, err error)

	requestState
}

// requestState is the client's progress on a Request. inode.mutex guards it.
type requestState struct {
	next *Request // Link of the one requestQueue that holds the request.
	file *File
	// remaining is the part of a mutation that is not yet retained, or the
	// part of a read that lies inside the file.
	remaining         base.FileRange
	isSizeCurrent     bool // The file size was fetched after Submit.
	hasListedExtents  bool // A layout was requested for it, although it goes through the server.
	hasCheckedRole    bool // A call has asked for the role of its File.
	hasOpenFailed     bool // A call has failed to open its File.
	recordCount       int  // Of the part of a mutation that has been retained.
	isDeallocation    bool // It is a discard that goes to the server, and its range may have been widened.
	isIsolated        bool // It must not share a compound with other writes.
	isConfirmed       bool // It is a sync, or a read of holes, that needs no further proof (safety rule 12).
	isBackgroundClose bool // It is a close that other Files' requests may pass.
	ownsProgress      bool // Progress describes this attempt, and no unresolved earlier one.
	lacksSpace        bool // An attempt has failed for lack of space that is being freed.
	isFinished        bool // Finished while waiting; err is its result.
	err               error

	fetchedSize *base.FileOffset // The result of startSizeCheck, or nil.
	saved       extentio.Map     // The bytes that failed attempts through the server have changed.

	// Valid with isDeallocation.
	unwidenedStart base.FileOffset
	takeCount      uint64 // Of the File's attachment when the range was widened.

	call       *call // The call that it is blocked on, or nil.
	ownsCall   bool  // The call was started for it, so the call's error is its own.
	wasBlocked bool

	cancellation <-chan struct{} // Closed when a blocking caller has left.
	regions      []Region        // Result of operationListRegions.
}

// ByteCount returns the number of bytes that a completed read or write transferred.
func (r *Request) ByteCount() int {
	switch {
	case r.err == nil:
		return len(r.Data)
	case errors.Is(r.err, io.EOF):
		return int(r.remaining.Length())
	}
	return 0
}

// initialize resets the client's state. An invalid request is left finished, with its error.
func (r *Request) initialize(file *File) {
	r.requestState = requestState{file: file}
	switch r.Operation {
	case OperationSync:
		if r.IsPartial {
			r.setLength(r.Length) // It only validates the range.
			r.remaining = base.FileRange{}
		}
	case OperationRead, OperationWrite:
		r.setLength(int64(len(r.Data)))
	case OperationDiscard, OperationWriteZeroes, OperationAllocate:
		r.setLength(r.Length)
	default:
		r.finish(fmt.Errorf("operation %d: %w", r.Operation, errors.ErrUnsupported))
	}
}

func (r *Request) setLength(length int64) {
	if r.Offset < 0 || length < 0 || length > maxFileSize-r.Offset {
		r.finish(fmt.Errorf("offset %d, length %d: %w", r.Offset, length, ErrOutOfRange))
		return
	}
	r.remaining = base.NewRange(base.FileOffset(r.Offset), uint64(length))
}

// getSubmittedRange returns the range of a mutation or a partial sync.
func (r *Request) getSubmittedRange() base.FileRange {
	if r.Operation == OperationWrite {
		return base.NewRange(base.FileOffset(r.Offset), uint64(len(r.Data)))
	}
	return base.NewRange(base.FileOffset(r.Offset), uint64(r.Length))
}

// finish sets the result of a request that is still waiting.
func (r *Request) finish(err error) { r.isFinished, r.err = true, err }

// getData returns the part of Data for fileRange, or nil if r is a discard or a zeroing.
func (r *Request) getData(fileRange base.FileRange) []byte {
	if r.isZeroing() {
		return nil
	}
	return r.Data[int64(fileRange.Start)-r.Offset:][:fileRange.Length()]
}

func (r *Request) isZeroing() bool {
	return r.Operation == OperationDiscard || r.Operation == OperationWriteZeroes
}

func (r *Request) isMutation() bool {
	return r.Operation == OperationWrite || r.isZeroing() || r.Operation == OperationAllocate
}

// requestQueue is a FIFO linked through the requests, so that queueing does not allocate.
type requestQueue struct{ head, tail *Request }

func (q *requestQueue) isEmpty() bool { return q.head == nil }

func (q *requestQueue) push(request *Request) {
	request.next = nil
	q.pushAll(&requestQueue{request, request})
}

func (q *requestQueue) pushFront(request *Request) {
	if q.isEmpty() {
		q.tail = request
	}
	request.next, q.head = q.head, request
}

// pushAll moves the requests of other to the end of q.
func (q *requestQueue) pushAll(other *requestQueue) {
	switch {
	case other.isEmpty():
		return
	case q.isEmpty():
		q.head = other.head
	default:
		q.tail.next = other.head
	}
	q.tail, *other = other.tail, requestQueue{}
}

// list returns the requests in order.
func (q *requestQueue) list() (requests []*Request) {
	for request := q.head; request != nil; request = request.next {
		requests = append(requests, request)
	}
	return requests
}

// popAll is list that empties q.
func (q *requestQueue) popAll() []*Request {
	requests := q.list()
	*q = requestQueue{}
	return requests
}

// pop removes and returns the first request, or nil.
func (q *requestQueue) pop() *Request {
	request := q.head
	if request != nil {
		q.head = request.next
	}
	return request
}
