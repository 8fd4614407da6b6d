package vhostuser

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/cpucache"
	"github.com/fencefs/fencefs/internal/eventloop"
	"github.com/fencefs/fencefs/internal/virtio"
)

const (
	// One Submit has at most maxBatchSize requests, and ends at the write that reaches maxBatchBytes. So
	// a guest with a deep queue refills it while the rest is served, and does not delay other guests.
	maxBatchSize  = 64
	maxBatchBytes = 256 << 10
)

// queueSettings are the parts of a queue that the front end can change while it runs.
type queueSettings struct {
	disk          disk
	call          eventFile
	hasEventIndex bool
	log           dirtyLog
	// usedAddress is the guest's address of the used ring, for log.
	usedAddress virtio.GuestAddress
}

// queue serves one running ring. The event loop calls handleKick, and the goroutine on
// which the device completes a request also publishes it.
type queue struct {
	// Constant.
	backend           Backend
	memory            guestMemory
	ring              virtio.Ring
	inflight          inflightTable
	watch             *eventloop.Watch
	budget            *transferBudget
	mayFault          bool
	gathersWrites     bool
	isUntracked       bool // inflight is private, so only in-order completion survives a reconnection.
	wasOrdered        bool // No request that follows a recovered one has completed before the start.
	reportFault       func(error)
	backendWorkingSet cpucache.Set
	// submitMutex is shared by a session's queues, and taken without mutex. Otherwise one queue's goroutine
	// completes the writes of another, which is no longer corked and so publishes each by itself.
	submitMutex *sync.Mutex
	// hasNewRequest is set once the available index differs from initialAvailableEnd, its value at the start.
	hasNewRequest        *atomic.Bool
	initialAvailableEnd  uint16
	initialUsedEvent     uint16
	hasInheritedRequests bool
	drained              chan struct{} // Closed once the queue is stopping and activeCount is 0.

	// Used only by handleKick.
	batch []*block.Request
	// batchBytes counts the readable buffers of batch, and batchTransferBytes its charge to budget.
	batchBytes, batchTransferBytes int64

	mutex sync.Mutex
	queueSettings
	state queueState
	// isCorked means that handleKick is submitting, and publishes afterwards.
	isCorked bool
	// The free-running indices. The used elements from publishedIndex to usedIndex are stored, but not visible yet.
	availableIndex, usedIndex, publishedIndex uint16
	recovered                                 []inflightRequest // Served before the available ring.
	// pending is the head of the circular list of the requests that have no used element. pending.newer is the oldest.
	pending      request
	isPending    []bool // By head descriptor.
	activeCount  int    // Requests that the device has.
	free         []*request
	lastSequence sequence
	// highestUsed is the newest request that has a used element, or may have one.
	highestUsed sequence
	// The delayed requests have failed with ENOSPC. A timer moves them to retried, which is served first,
	// and also has the transfers that wait for the submission of their next part.
	delayed, retried []*request
}

type queueState uint8

const (
	queueRunning queueState = iota
	// queueBroken takes no more requests, because the guest has violated the ring's protocol.
	queueBroken
	// queueStopping submits nothing, and waits for the device.
	queueStopping
	// queueClosed no longer accesses the ring.
	queueClosed
)

// start continues from the ring's used index and the inflight table. It ignores the base that
// the front end has set, which is that used index, and says nothing about out-of-order completions.
func (q *queue) start(kick eventFile) error {
	q.usedIndex, q.initialAvailableEnd = q.ring.UsedIndex.Load(), q.ring.AvailableIndex.Load()
	q.initialUsedEvent, q.hasInheritedRequests = q.ring.UsedEvent.Load(), q.usedIndex != q.initialAvailableEnd
	recovered, err := q.inflight.recoverRequests(&q.ring, q.usedIndex)
	if err != nil {
		return err
	}
	q.recovered, q.publishedIndex, q.availableIndex = recovered, q.usedIndex, q.usedIndex+uint16(len(recovered))
	if len(recovered) > 0 {
		q.lastSequence = recovered[len(recovered)-1].sequence
	}
	if !q.wasOrdered {
		q.highestUsed = q.lastSequence // Later requests may have completed before the restart.
	}
	q.pending.older, q.pending.newer, q.isPending = &q.pending, &q.pending, make([]bool, q.ring.Size)
	q.drained = make(chan struct{})
	q.mutex.Lock() // handleKick uses q.watch.
	defer q.mutex.Unlock()
	q.watch, err = eventloop.NewWatch(int(kick), q.handleKick, q.listWorkingSet())
	if err != nil {
		return err
	}
	q.call.signal() // The previous back end may have been killed between a publication and its signal.
	q.watch.Trigger()
	return nil
}

// listWorkingSet returns what every call of handleKick accesses, whatever the request.
func (q *queue) listWorkingSet() cpucache.Set {
	return slices.Concat(cpucache.ListLines(q), q.ring.ListWorkingSet(), cpucache.ListLines(q.inflight.header), cpucache.ListLines(q.hasNewRequest),
		cpucache.ListLines(q.budget), cpucache.ListLines(&q.isPending[0]), cpucache.ListLines(&q.memory[0]), q.backendWorkingSet)
}

// handleKick never reads the eventfd, because the loop is edge-triggered.
func (q *queue) handleKick() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.state == queueRunning {
		q.accessMemory(q.serveRing)
	}
}

func (q *queue) serveRing() {
	q.serveBatch()
	if q.state != queueRunning {
		return
	}
	isIdle := q.requestKick()
	if !isIdle {
		q.budget.triggerWithCapacity(q.watch, q.mayFault)
	}
}

// requestKick asks the driver to report its next request, and returns false if there is one already.
func (q *queue) requestKick() (isIdle bool) {
	if len(q.retried) > 0 || len(q.recovered) > 0 || q.ring.AvailableIndex.Load() != q.availableIndex {
		return false
	}
	if !q.hasEventIndex {
		return true
	}
	q.ring.AvailableEvent.Store(q.availableIndex)
	if q.log != nil {
		q.markUsedRing(virtio.RingHeaderSize+virtio.UsedElementSize*int(q.ring.Size), virtio.EventIndexSize)
	}
	return q.ring.AvailableIndex.Load() == q.availableIndex
}

// serveBatch submits the ring's next requests. It releases the mutex meanwhile.
func (q *queue) serveBatch() {
	if last := len(q.free) - 1; last >= 0 {
		cpucache.PrefetchObject(q.free[last])
		cpucache.PrefetchSlice(q.batch[:min(1, cap(q.batch))])
	}
	q.batch = q.batch[:0]
	err := q.takeRequests()
	if err != nil {
		q.state = queueBroken
		q.reportFault(err)
	}
	if len(q.batch) > 0 {
		q.activeCount += len(q.batch)
		q.budget.activeBytes.Add(q.batchTransferBytes)
		q.isCorked = true
		q.mutex.Unlock()
		q.submitMutex.Lock()
		q.backend.Submit(q.batch)
		q.submitMutex.Unlock()
		q.mutex.Lock()
		q.isCorked = false
	}
	q.publish()
}

func (q *queue) takeRequests() error {
	availableEnd := q.ring.AvailableIndex.Load()
	if availableEnd-q.availableIndex > q.ring.Size {
		return fmt.Errorf("the available index jumped from %d to %d in a queue of %d entries", q.availableIndex, availableEnd, q.ring.Size)
	}
	if availableEnd != q.initialAvailableEnd && !q.hasNewRequest.Load() {
		q.hasNewRequest.Store(true)
	}
	q.batchBytes, q.batchTransferBytes = 0, 0
	for range maxBatchSize {
		var next inflightRequest
		switch {
		case q.batchBytes >= maxBatchBytes, !q.budget.hasCapacity(q.batchTransferBytes, q.mayFault):
			return nil
		case len(q.retried) > 0:
			q.addToBatch(q.retried[0])
			q.retried = q.retried[1:]
			continue
		case len(q.recovered) > 0:
			next, q.recovered = q.recovered[0], q.recovered[1:]
		case q.availableIndex != availableEnd:
			q.lastSequence++
			next = inflightRequest{q.ring.LoadAvailable(q.availableIndex), q.lastSequence}
			q.availableIndex++
		default:
			return nil
		}
		err := q.takeRequest(next)
		if err != nil {
			return fmt.Errorf("request at descriptor %d: %w", next.head, err)
		}
	}
	return nil
}

// identifyRequest precedes the update of the inflight table for next, whose entry is the tag among all queues.
func (q *queue) identifyRequest(operation *block.Request, next inflightRequest) {
	entry := &q.inflight.entries[next.head]
	operation.Tag, operation.Identity = uint64(uintptr(unsafe.Pointer(entry))), 0
	if !q.isUntracked {
		operation.Identity = uint64(next.sequence)<<16 | uint64(next.head)
	}
	if *entry == next.sequence {
		operation.Flags |= block.Resubmitted
	}
}

func (q *queue) takeRequest(next inflightRequest) error {
	var r *request
	if last := len(q.free) - 1; last >= 0 {
		r, q.free = q.free[last], q.free[:last]
	} else {
		r = &request{queue: q}
		r.operation.Completer, r.chain.buffers, r.chain.writableRanges = r, r.firstBuffers[:0], r.firstRanges[:0]
	}
	err := r.chain.load(q.memory, q.ring.Descriptors, next.head)
	if err == nil && q.isPending[next.head] {
		err = errHeadInFlight
	}
	if err == nil {
		err = r.decode(&q.disk)
	}
	if err != nil {
		return err
	}
	q.identifyRequest(&r.operation, next)
	r.inflightRequest, q.inflight.entries[next.head], q.isPending[next.head] = next, next.sequence, true
	r.older, r.newer = q.pending.older, &q.pending
	r.older.newer, r.newer.older = r, r
	if r.isFinished {
		q.retireFinished(r)
	} else {
		q.addToBatch(r)
	}
	return nil
}

func (q *queue) addToBatch(r *request) {
	if (q.mayFault || q.gathersWrites && r.operation.Operation == block.Write && len(r.operation.Buffers) > 1) && r.getTransferBytes() > 0 {
		r.acquireBounceBuffer()
	}
	q.batch = append(q.batch, &r.operation)
	q.batchBytes, q.batchTransferBytes = q.batchBytes+r.chain.readableBytes, q.batchTransferBytes+r.getBudgetBytes()
}

// updateSettings applies to every request that is published afterwards.
func (q *queue) updateSettings(settings queueSettings) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if settings.call != q.call {
		settings.call.signal() // Nobody may have read the last signal of the old one.
	}
	q.queueSettings = settings
}

// beginStop makes the queue submit nothing more. Unless mayPublish is set, it also stops accessing the ring.
func (q *queue) beginStop(mayPublish bool) {
	defer q.watch.Close()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.state < queueStopping {
		q.state = queueStopping
		q.checkDrained()
	}
	if !mayPublish {
		q.state = queueClosed
	}
}

func (q *queue) checkDrained() {
	if q.activeCount == 0 && q.state >= queueStopping {
		close(q.drained)
	}
}

// waitUntilStopped follows beginStop. After a success, nothing accesses the guest's memory for this
// queue. The requests that are still pending stay in the inflight table, and the next start repeats them.
func (q *queue) waitUntilStopped(ctx context.Context) error {
	select {
	case <-q.drained:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
