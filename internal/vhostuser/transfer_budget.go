package vhostuser

import (
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/eventloop"
)

// maxActiveBytes keeps one guest from filling the queue to a unit, which all images of a host share.
const maxActiveBytes = 2 * maxTransferBytes

// transferBudget counts the getBudgetBytes of the requests that the queues of one session have submitted.
type transferBudget struct {
	activeBytes atomic.Int64

	mutex   sync.Mutex
	waiters map[*eventloop.Watch]struct{}
}

// getBudgetBytes returns 0 for a write without a bounce buffer. A write may wait for a server, and
// reaches a unit only through the client's retention log, which has its own limit.
func (r *request) getBudgetBytes() int64 {
	if r.operation.Operation == block.Write && !r.queue.hasHugePages {
		return 0
	}
	return r.getTransferBytes()
}

// hasCapacity reports whether another request may follow unchargedBytes.
func (b *transferBudget) hasCapacity(unchargedBytes int64) bool {
	return b.activeBytes.Load()+unchargedBytes < maxActiveBytes
}

// triggerWithCapacity triggers watch as soon as b has capacity.
func (b *transferBudget) triggerWithCapacity(watch *eventloop.Watch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasCapacity(0) {
		watch.Trigger()
		return
	}
	if b.waiters == nil {
		b.waiters = map[*eventloop.Watch]struct{}{}
	}
	b.waiters[watch] = struct{}{}
}

func (b *transferBudget) releaseBytes(byteCount int64) {
	remainingBytes := b.activeBytes.Add(-byteCount)
	if remainingBytes >= maxActiveBytes || remainingBytes+byteCount < maxActiveBytes {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for watch := range b.waiters {
		watch.Trigger()
	}
	clear(b.waiters)
}
