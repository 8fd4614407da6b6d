// Package throttle holds the requests of one image to its limits, and measures their long-term rate.
package throttle

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

const (
	// burstTime is the unused time that an image may make up for. Without it, each late timer would lower the rate.
	burstTime = 40 * time.Millisecond
	// minTimerDelay makes a high limit release its requests in batches.
	minTimerDelay = time.Millisecond
)

// Sink receives the requests that a Throttle releases.
type Sink interface {
	// Start is block.Device.Submit.
	Start(requests []*block.Request)
}

type queuedRequest struct {
	sink    Sink
	request *block.Request
}

// Throttle releases requests in the order of submission. Each one delays the next by the time that it
// takes at the stricter limit (the generic cell rate algorithm). The zero value has no limits.
// It is safe for concurrent use.
type Throttle struct {
	// isActive is false while there is neither a limit nor an unreleased request.
	isActive atomic.Bool

	mutex       sync.Mutex
	limits      base.Limits
	dueTime     time.Time // Of the next request.
	queue       []queuedRequest
	isReleasing bool // A goroutine is in releaseAndUnlock.
	timer       *time.Timer
}

// IsActive reports whether requests have to go through Submit. Otherwise the caller may start them itself.
func (t *Throttle) IsActive() bool { return t.isActive.Load() }

// SetLimits applies limits at once, to the queued requests too.
func (t *Throttle) SetLimits(limits base.Limits) {
	t.mutex.Lock()
	if limits != t.limits {
		t.limits, t.dueTime = limits, time.Now()
	}
	t.releaseAndUnlock()
}

// Submit passes requests to sink, now or later. It does not block or keep the slice.
func (t *Throttle) Submit(sink Sink, requests []*block.Request) {
	t.mutex.Lock()
	for _, request := range requests {
		t.queue = append(t.queue, queuedRequest{sink, request})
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
	for {
		sink, batch := t.takeDueRequests()
		if len(batch) == 0 {
			break
		}
		t.mutex.Unlock()
		sink.Start(batch)
		t.mutex.Lock()
	}
	t.isReleasing = false
	t.isActive.Store(len(t.queue) > 0 || t.limits != base.Limits{})
	switch delay := max(time.Until(t.dueTime), minTimerDelay); {
	case len(t.queue) == 0:
	case t.timer == nil:
		t.timer = time.AfterFunc(delay, t.handleTimer)
	default:
		t.timer.Reset(delay)
	}
}

// takeDueRequests removes and charges the due requests at the head of the queue that have one sink.
func (t *Throttle) takeDueRequests() (sink Sink, batch []*block.Request) {
	now := time.Now()
	if earliest := now.Add(-burstTime); t.dueTime.Before(earliest) {
		t.dueTime = earliest
	}
	for _, queued := range t.queue {
		cost := getCost(queued.request, t.limits)
		if cost > 0 && t.dueTime.After(now) || sink != nil && queued.sink != sink {
			break
		}
		sink, batch, t.dueTime = queued.sink, append(batch, queued.request), t.dueTime.Add(cost)
	}
	clear(t.queue[:len(batch)])
	t.queue = t.queue[len(batch):]
	return sink, batch
}

// getCost returns the time that request takes at limits. A flush is free, and a discard or a zeroing transfers nothing.
func getCost(request *block.Request, limits base.Limits) (cost time.Duration) {
	if limits.IOPS > 0 && request.Operation != block.Flush {
		cost = time.Duration(uint64(time.Second) / limits.IOPS)
	}
	if limits.BytesPerSecond > 0 && (request.Operation == block.Read || request.Operation == block.Write) {
		cost = max(cost, time.Duration(uint64(request.Length)*uint64(time.Second)/limits.BytesPerSecond))
	}
	return cost
}
