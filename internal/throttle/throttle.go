// Package throttle holds the requests of one user of an image to its limits.
package throttle

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

// minTimerDelay makes a high limit release its requests in batches.
const minTimerDelay = time.Millisecond

// Sink receives the requests that a Throttle releases.
type Sink interface {
	// Start is block.Device.Submit.
	Start(requests []*block.Request)
}

type queuedRequest struct {
	*block.Request
	sink       Sink
	submitTime time.Time
}

// Throttle delays requests. Reads start in order, and so do modifications. A flush is never delayed or counted,
// because it covers only completed requests. The zero value has no limits. It is safe for concurrent use.
type Throttle struct {
	// isActive is false while there is neither a limit nor an unreleased request.
	isActive           atomic.Bool
	delayedNanoseconds atomic.Int64

	mutex           sync.Mutex
	limits          base.Limits
	buckets         []bucket
	queues          [directionCount][]queuedRequest
	released        []queuedRequest // They start in this order, before those of queues.
	suspensionCount int
	isReleasing     bool // A goroutine is in releaseAndUnlock.
	timer           *time.Timer
}

// GetTotalDelay returns the sum of the times that released requests have waited.
func (t *Throttle) GetTotalDelay() time.Duration { return time.Duration(t.delayedNanoseconds.Load()) }

// SetLimits applies limits at once, to the queued requests too. New limits start with their whole burst.
func (t *Throttle) SetLimits(limits base.Limits) {
	t.mutex.Lock()
	if limits != t.limits {
		t.limits, t.buckets = limits, newBuckets(limits)
	}
	t.releaseAndUnlock()
}

// Suspend delays no request until resume is called. Those requests still count, so later ones wait for them.
func (t *Throttle) Suspend() (resume func()) {
	addSuspensions := func(count int) {
		t.mutex.Lock()
		t.suspensionCount += count
		t.releaseAndUnlock()
	}
	addSuspensions(1)
	return func() { addSuspensions(-1) }
}

// ReleaseQueued starts the waiting requests before any that is submitted later. They still count.
func (t *Throttle) ReleaseQueued() {
	t.mutex.Lock()
	t.suspensionCount++
	t.releaseDueRequests()
	t.suspensionCount--
	t.releaseAndUnlock()
}

// Submit passes requests to sink, now or later. It does not block or keep the slice.
func (t *Throttle) Submit(sink Sink, requests []*block.Request) {
	if !t.isActive.Load() {
		sink.Start(requests)
		return
	}
	t.mutex.Lock()
	now := time.Now()
	for _, request := range requests {
		switch queued := (queuedRequest{request, sink, now}); request.Operation {
		case block.Flush:
			t.released = append(t.released, queued)
		case block.Read:
			t.queues[directionRead] = append(t.queues[directionRead], queued)
		default:
			t.queues[directionWrite] = append(t.queues[directionWrite], queued)
		}
	}
	t.releaseAndUnlock()
}

func (t *Throttle) handleTimer() {
	t.mutex.Lock()
	t.releaseAndUnlock()
}

// releaseAndUnlock calls the sinks without the mutex, because a completion may submit again.
func (t *Throttle) releaseAndUnlock() {
	defer t.mutex.Unlock()
	if t.isReleasing {
		return
	}
	t.isReleasing = true
	dueTime := t.releaseDueRequests()
	for ; len(t.released) > 0; dueTime = t.releaseDueRequests() {
		sink, batch := t.takeBatch()
		t.mutex.Unlock()
		sink.Start(batch)
		t.mutex.Lock()
	}
	t.isReleasing = false
	t.isActive.Store(len(t.buckets) > 0) // Without buckets, every request was due.
	switch delay := max(time.Until(dueTime), minTimerDelay); {
	case dueTime.IsZero():
	case t.timer == nil:
		t.timer = time.AfterFunc(delay, t.handleTimer)
	default:
		t.timer.Reset(delay)
	}
}

// takeBatch removes the first released requests that have one sink.
func (t *Throttle) takeBatch() (sink Sink, batch []*block.Request) {
	for sink = t.released[0].sink; len(t.released) > 0 && t.released[0].sink == sink; t.released = t.released[1:] {
		batch, t.released[0] = append(batch, t.released[0].Request), queuedRequest{}
	}
	return sink, batch
}

// releaseDueRequests charges the due requests, and moves them to released. It returns
// the time at which the next one is due, or the zero time if none is queued.
func (t *Throttle) releaseDueRequests() (dueTime time.Time) {
	for now := time.Now(); ; {
		selected, dueTime := t.selectQueue(now)
		if dueTime.IsZero() || dueTime.After(now) {
			return dueTime
		}
		queue := &t.queues[selected]
		next := (*queue)[0]
		for index := range t.buckets {
			if b := &t.buckets[index]; b.appliesTo[selected] {
				b.chargeRequest(next.Request, now)
			}
		}
		t.delayedNanoseconds.Add(int64(now.Sub(next.submitTime)))
		(*queue)[0] = queuedRequest{}
		t.released, *queue = append(t.released, next), (*queue)[1:]
	}
}

// selectQueue returns the queue whose first request is due first, and that time. Of two that are due, the older one wins.
func (t *Throttle) selectQueue(now time.Time) (selected direction, selectedTime time.Time) {
	for candidate, queue := range t.queues {
		if len(queue) == 0 {
			continue
		}
		dueTime := now
		for _, b := range t.buckets {
			if t.suspensionCount == 0 && b.appliesTo[candidate] && b.dueTime.After(dueTime) {
				dueTime = b.dueTime
			}
		}
		if selectedTime.IsZero() || dueTime.Before(selectedTime) || dueTime.Equal(selectedTime) && queue[0].submitTime.Before(t.queues[selected][0].submitTime) {
			selected, selectedTime = direction(candidate), dueTime
		}
	}
	return selected, selectedTime
}
