package nbd

import (
	"context"
	"sync"

	"github.com/fencefs/fencefs/internal/eventloop"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

// replyQueue owns the requests of one connection: it bounds and recycles them,
// and writes their replies in batches.
type replyQueue struct {
	ctx          context.Context // Ends with the server.
	isStructured bool
	sender       rawsocket.Sender
	send         func() // Bound once, so that deferring it does not allocate.

	mutex         sync.Mutex
	released      sync.Cond // Signalled when requests are recycled, and by wakeWaiter.
	pendingCount  int       // Requests whose reply is not yet written.
	pendingLength int       // The sum of their len(Data).
	memory        memoryAccount
	free          []*request
	completed     []*request
	sending       []*request
	buffers       [][]byte
	isCorked      bool // The reader is submitting, and will send afterwards.
	isSending     bool
	pending       request // The head of the circular list of the requests of pendingCount. pending.newer is the oldest.
	// unsent is what the socket's close at the end of ctx has kept from the client. hasLostReply means that another write has failed.
	unsent       []byte
	hasLostReply bool
}

func newReplyQueue(ctx context.Context, socket *rawsocket.Conn, isStructured bool, budget *MemoryBudget) *replyQueue {
	q := &replyQueue{ctx: ctx, isStructured: isStructured, memory: memoryAccount{budget: budget}}
	q.released.L, q.pending.older, q.pending.newer = &q.mutex, &q.pending, &q.pending
	q.sender = rawsocket.Sender{Conn: socket, BuildBatch: q.buildBatch, HandleUnsent: q.recordUnsent, HandleError: func(error) { _ = socket.Close() }}
	q.send = func() { q.sender.Send(q.buildBatch()) }
	return q
}

// tryNewRequest accounts for a request that will carry dataLength bytes, or returns
// nil for lack of memory. It also reports whether the connection has now reached a limit.
func (q *replyQueue) tryNewRequest(dataLength int) (r *request, isFull bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	memory, isCharged := q.memory.tryCharge(computeChargeSize(dataLength))
	if !isCharged {
		return nil, false
	}
	return q.newRequestLocked(dataLength, memory)
}

// fitsAllowance reports whether the next request with dataLength bytes needs no
// shared memory and reaches no limit. Only a new request can make that false.
func (q *replyQueue) fitsAllowance(dataLength int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.memory.usedAllowanceSize+computeChargeSize(dataLength) <= connectionAllowance &&
		q.pendingCount+1 < maxPendingCount && q.pendingLength+dataLength < maxPendingLength
}

// waitForNewRequest is tryNewRequest that waits for memory until ctx ends. Every pending request must have been submitted.
func (q *replyQueue) waitForNewRequest(ctx context.Context, dataLength int) (r *request, isFull bool) {
	q.memory.budget.waitCount.Add(1)
	var memory charge
	size, isCharged := computeChargeSize(dataLength), false
	q.waitUntil(ctx, func(q *replyQueue) bool {
		memory, isCharged = q.memory.tryCharge(size)
		return isCharged || q.isEmpty()
	})
	if !isCharged {
		var err error
		memory, err = q.memory.budget.chargeReserve(ctx, size)
		if err != nil {
			return nil, false
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.newRequestLocked(dataLength, memory)
}

// newUnchargedRequest ignores all limits.
func (q *replyQueue) newUnchargedRequest(dataLength int) (r *request, isFull bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.newRequestLocked(dataLength, charge{})
}

func (q *replyQueue) newRequestLocked(dataLength int, memory charge) (r *request, isFull bool) {
	q.pendingCount++
	q.pendingLength += dataLength
	if last := len(q.free) - 1; last >= 0 {
		r, q.free = q.free[last], q.free[:last]
	} else {
		r = &request{replies: q}
	}
	r.charge, r.older, r.newer = memory, q.pending.older, &q.pending
	r.older.newer, r.newer.older = r, r
	return r, !q.hasCapacity()
}

func (q *replyQueue) releaseLocked(r *request) {
	q.pendingCount--
	q.pendingLength -= len(r.data[0])
	r.older.newer, r.newer.older = r.newer, r.older
	r.older, r.newer = nil, nil
	r.releaseData()
	q.memory.release(r.charge)
}

// dropPayload frees the buffer of a truncated write, which the socket's buffer does not bound.
func (q *replyQueue) dropPayload(r *request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pendingLength -= len(r.data[0])
	r.releaseData()
}

func (q *replyQueue) hasCapacity() bool {
	return q.pendingCount < maxPendingCount && q.pendingLength < maxPendingLength
}

func (q *replyQueue) isEmpty() bool { return q.pendingCount == 0 && !q.isSending }

// waitUntil blocks until condition, which runs under the mutex, holds or ctx ends. It reports whether it holds.
// wakeWaiter must follow the end of ctx.
func (q *replyQueue) waitUntil(ctx context.Context, condition func(*replyQueue) bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for !condition(q) {
		if ctx.Err() != nil {
			return false
		}
		q.released.Wait()
	}
	return true
}

func (q *replyQueue) wakeWaiter() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.released.Signal()
}

// cork holds replies back until uncork.
func (q *replyQueue) cork() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isCorked = true
}

func (q *replyQueue) uncork() {
	q.mutex.Lock()
	q.isCorked = false
	q.sendAndUnlock(false)
}

func (q *replyQueue) add(r *request) {
	q.mutex.Lock()
	q.completed = append(q.completed, r)
	q.sendAndUnlock(len(q.completed) < q.pendingCount)
}

// sendAndUnlock starts writing the completed requests. With isMoreExpected it
// defers that, so that a burst of completions shares a write.
func (q *replyQueue) sendAndUnlock(isMoreExpected bool) {
	if q.isCorked || q.isSending {
		q.mutex.Unlock()
		return
	}
	q.isSending = true
	q.mutex.Unlock()
	if isMoreExpected {
		eventloop.Defer(q.send)
	} else {
		q.send()
	}
}

// buildBatch recycles the requests of the previous batch and returns the next.
func (q *replyQueue) buildBatch() [][]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, r := range q.sending {
		q.releaseLocked(r)
	}
	q.free = append(q.free, q.sending[:min(len(q.sending), maxFreeCount-len(q.free))]...)
	clear(q.sending)
	q.released.Signal()

	q.sending, q.completed = q.completed, q.sending[:0]
	clear(q.buffers)
	q.buffers = q.buffers[:0]
	for _, r := range q.sending {
		q.buffers = append(q.buffers, r.header)
		if r.command == CommandRead && r.errno == Success {
			q.buffers = append(q.buffers, r.data[0])
		}
	}
	q.isSending = len(q.buffers) > 0
	return q.buffers
}
