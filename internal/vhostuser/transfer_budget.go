package vhostuser

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/eventloop"
)

// maxActiveBytes keeps one guest from filling the queue to a unit, which all images of a host share.
const maxActiveBytes = 2 * maxTransferBytes

// stallTimeout is how long a budget must be exhausted before blocked reads stop counting. They reach
// their unit all at once, so a server's ordinary latency must not admit them.
const stallTimeout = time.Second

// transferBudget counts the getBudgetBytes of the requests that the queues of one session have submitted.
type transferBudget struct {
	getBlockedBytes func() int64 // It may be nil.
	activeBytes     atomic.Int64
	isStalled       atomic.Bool // From stallTimeout until no read is blocked.

	mutex      sync.Mutex
	waiters    map[*eventloop.Watch]struct{}
	stallTimer *time.Timer // It runs while there are waiters.
}

// getBudgetBytes returns 0 for a write without a bounce buffer. A write may wait for a server, and
// reaches a unit only through the client's retention log, which has its own limit.
func (r *request) getBudgetBytes() int64 {
	if r.operation.Operation == block.Write && r.bounce.storage == nil {
		return 0
	}
	return r.getTransferBytes()
}

// hasCapacity reports whether another request may follow unchargedBytes. Bounce buffers always count.
func (b *transferBudget) hasCapacity(unchargedBytes int64, hasBounceBuffers bool) bool {
	var blockedBytes int64
	if b.isStalled.Load() {
		if !hasBounceBuffers {
			blockedBytes = b.getBlockedBytes()
		}
		b.isStalled.Store(blockedBytes > 0)
	}
	return b.activeBytes.Load()+unchargedBytes-blockedBytes < maxActiveBytes
}

// triggerWithCapacity triggers watch as soon as b has capacity.
func (b *transferBudget) triggerWithCapacity(watch *eventloop.Watch, hasBounceBuffers bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasCapacity(0, hasBounceBuffers) {
		watch.Trigger()
		return
	}
	if b.waiters == nil {
		b.waiters = map[*eventloop.Watch]struct{}{}
	}
	if len(b.waiters) == 0 {
		b.stallTimer = time.AfterFunc(stallTimeout, func() {
			b.isStalled.Store(b.getBlockedBytes != nil)
			b.triggerWaiters()
		})
	}
	b.waiters[watch] = struct{}{}
}

func (b *transferBudget) releaseBytes(byteCount int64) {
	remainingBytes := b.activeBytes.Add(-byteCount)
	if remainingBytes < maxActiveBytes && remainingBytes+byteCount >= maxActiveBytes || b.isStalled.Load() {
		b.triggerWaiters()
	}
}

func (b *transferBudget) triggerWaiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiters) > 0 {
		b.stallTimer.Stop()
	}
	for watch := range b.waiters {
		watch.Trigger()
	}
	clear(b.waiters)
}
