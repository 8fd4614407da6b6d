package vhostuser

import (
	"slices"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/virtio"
)

// noSpaceRetryInterval is the time between the attempts of a request that fails with ENOSPC.
const noSpaceRetryInterval = 500 * time.Millisecond

func (q *queue) completeRequest(r *request, errno syscall.Errno) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.budget.releaseBytes(r.getBudgetBytes())
	q.accessMemory(func() { q.deliverResult(r, errno) })
	q.activeCount--
	q.checkDrained()
}

func (q *queue) deliverResult(r *request, errno syscall.Errno) {
	if r.bounce.storage != nil {
		r.releaseBounceBuffer(errno == 0 && q.state != queueClosed)
	}
	switch {
	case q.state == queueClosed:
	case errno == syscall.ENOSPC:
		q.delayRequest(r)
	case errno == 0 && len(r.remainingBuffers) > 0:
		r.selectNextPart()
		q.retried = append(q.retried, r)
		q.watch.Trigger()
	default:
		r.finish(convertErrno(errno))
		q.retireFinished(r)
	}
	if !q.isCorked {
		q.publish()
	}
}

func convertErrno(errno syscall.Errno) virtio.BlockStatus {
	if errno == 0 {
		return virtio.BlockStatusOK
	}
	return virtio.BlockStatusIOError
}

// delayRequest hides a lack of space from the guest. virtio-blk has no status for it, QEMU cannot
// pause a vhost-user guest, and an I/O error makes a file system drop data that it has accepted.
func (q *queue) delayRequest(r *request) {
	q.delayed = append(q.delayed, r)
	if len(q.delayed) == 1 {
		time.AfterFunc(noSpaceRetryInterval, q.retryDelayedRequests)
	}
}

// HasDelayedRequest reports whether a request waits for its next attempt. It does not wait for the handling of a message.
func (s *Session) HasDelayedRequest() bool {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.rings, func(r *ring) bool { return r.queue != nil && r.queue.hasDelayedRequest() })
}

func (q *queue) hasDelayedRequest() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.delayed) > 0
}

func (q *queue) retryDelayedRequests() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.state >= queueStopping {
		return
	}
	q.accessMemory(func() {
		q.retireAllFinished()
		q.publish()
	})
	q.retried, q.delayed = append(q.retried, q.delayed...), nil
	q.watch.Trigger()
}

func (q *queue) mayReorder() bool { return !q.isUntracked && !q.backend.MustCompleteInOrder() }

// retireAllFinished releases the requests that finished behind a delayed one while they had to complete in order.
func (q *queue) retireAllFinished() {
	for r := q.pending.newer; r != &q.pending && q.mayReorder(); r = r.newer {
		if r.isFinished {
			q.retireRequest(r)
		}
	}
}

// retireFinished gives a used element to finished, unless it must wait for older requests, and to those that have waited for it.
func (q *queue) retireFinished(finished *request) {
	if finished.older != &q.pending && q.mayReorder() {
		q.retireRequest(finished)
	}
	for q.pending.newer.isFinished {
		q.retireRequest(q.pending.newer)
	}
}

func (q *queue) retireRequest(r *request) {
	*r.statusByte = byte(r.status)
	q.ring.StoreUsed(q.usedIndex, r.head, uint32(r.chain.writableBytes))
	if q.log != nil {
		for _, written := range r.chain.writableRanges {
			q.log.markRange(written)
		}
		q.markUsedRing(q.ring.GetUsedOffset(q.usedIndex), virtio.UsedElementSize)
	}
	q.usedIndex++
	r.older.newer, r.newer.older = r.newer, r.older
	q.isPending[r.head], q.highestUsed = false, max(q.highestUsed, r.sequence)
	q.free = append(q.free, r)
}

func (q *queue) markUsedRing(offset, length int) {
	q.log.markRange(guestRange{q.usedAddress + virtio.GuestAddress(offset), uint64(length)})
}

// publish makes the stored used elements visible, and interrupts the guest if it has asked for that.
func (q *queue) publish() {
	oldIndex := q.publishedIndex
	if oldIndex == q.usedIndex || q.state == queueClosed {
		return
	}
	if q.log != nil { // Also beforehand, in case this process is killed before the second mark.
		q.markUsedRing(0, virtio.RingHeaderSize)
	}
	q.ring.UsedIndex.Store(q.usedIndex)
	if q.log != nil {
		q.markUsedRing(0, virtio.RingHeaderSize)
	}
	q.publishedIndex = q.usedIndex
	q.inflight.clearPublished(&q.ring, oldIndex, q.usedIndex)
	if q.hasEventIndex && virtio.NeedsNotification(q.ring.UsedEvent.Load(), oldIndex, q.usedIndex) ||
		!q.hasEventIndex && q.ring.AvailableFlags.Load()&virtio.AvailableNoInterrupt == 0 {
		q.call.signal()
	}
}

// isOrdered reports whether the requests that the guest has seen complete are a prefix of those that it has made.
// The used index then describes the queue fully, without the inflight table, which QEMU does not migrate.
func (q *queue) isOrdered() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.accessMemory(q.publish)
	return (len(q.recovered) == 0 || q.recovered[0].sequence > q.highestUsed) &&
		(q.pending.newer == &q.pending || q.pending.newer.sequence > q.highestUsed)
}
