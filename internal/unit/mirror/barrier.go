package mirror

import (
	"cmp"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
)

// Barrier is one asynchronous Flush or Confirm. It may be reused once it has passed.
type Barrier struct {
	// OnComplete receives the result of a barrier that did not pass at once. It must not block.
	OnComplete func(error)
	// IsSendDeferred promises a call of Volume.SendBarriers, so that several barriers share one message.
	IsSendDeferred bool
	// IsAlone tells OnComplete that its goroutine has no other barrier to complete, and so has time for a system call.
	IsAlone bool

	volume       *Volume
	counter      uint64       // 0 for a Confirm.
	pendingCount atomic.Int32 // Of the local and the remote part.
	localErr     error
	remoteErr    error
}

// Flush makes every change that has returned durable on each in-sync replica.
// If that needs no waiting, it returns true and does not call OnComplete.
func (v *Volume) Flush(barrier *Barrier) bool {
	// The counter is drawn before requiredLink is read, so a flush that skips the
	// secondary has a lower counter than the first one that waits for it.
	counter := v.drawFlushCounter()
	barrier.volume, barrier.counter, barrier.IsAlone = v, counter, false
	barrier.pendingCount.Store(1)
	if link := v.requiredLink.Load(); link != nil {
		barrier.pendingCount.Store(2)
		link.enqueueBarrier(barrier)
	}
	v.store.RaiseFlushCounter(base.FlushCounter(counter))
	if _, isComplete := v.diskMeter.flush(v.store, barrier); !isComplete || barrier.pendingCount.Add(-1) > 0 {
		return false
	}
	if barrier.remoteErr != nil {
		barrier.OnComplete(barrier.remoteErr)
		return false
	}
	v.options.AcknowledgedCounter.Raise(counter)
	return true
}

func (v *Volume) drawFlushCounter() uint64 {
	if v.issuedCounter.Load() < v.skippedCounter.Load() {
		return uint64(v.store.FlushCounter())
	}
	return v.issuedCounter.Add(1)
}

// Confirm proves that this replica is still the primary. If that needs no
// waiting, it returns true and does not call OnComplete.
func (v *Volume) Confirm(barrier *Barrier) bool {
	link := v.requiredLink.Load()
	if link != nil {
		barrier.volume, barrier.counter = v, 0
		barrier.pendingCount.Store(1)
		link.enqueueBarrier(barrier)
	}
	return link == nil
}

// SendBarriers sends those that have IsSendDeferred. It does not block.
func (v *Volume) SendBarriers() {
	if link := v.requiredLink.Load(); link != nil && link.hasUnsentBarriers() {
		link.SendBacklog()
	}
}

// WaitFor runs Volume.Flush or Volume.Confirm to completion.
func WaitFor(start func(*Barrier) bool) error {
	result := make(chan error, 1)
	if start(&Barrier{OnComplete: func(err error) { result <- err }}) {
		return nil
	}
	return <-result
}

// CompleteFlush implements store.FlushWaiter.
func (b *Barrier) CompleteFlush(_ base.FlushCounter, err error) {
	b.localErr = err
	b.completePart(false)
}

func (b *Barrier) completeRemotePart(err error, isAlone bool) {
	b.remoteErr = err
	b.completePart(isAlone)
}

func (b *Barrier) completePart(isAlone bool) {
	if b.pendingCount.Add(-1) > 0 {
		return
	}
	err := cmp.Or(b.localErr, b.remoteErr)
	if err == nil {
		b.volume.options.AcknowledgedCounter.Raise(b.counter)
	}
	b.IsAlone = isAlone
	b.OnComplete(err)
}
