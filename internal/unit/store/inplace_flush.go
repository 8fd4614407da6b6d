package store

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
)

// flusher is the part of Store that depends on whether the files are on tmpfs.
type flusher interface {
	Flush(waiter FlushWaiter) (base.FlushCounter, bool)
	FlushCounter() base.FlushCounter
	RaiseFlushCounter(minimum base.FlushCounter)
}

// memoryFlusher flushes files on tmpfs, where a write is at once as durable
// as it will ever be. Its counter is a word of a mapped file.
type memoryFlusher struct{ counter *atomic.Uint64 }

func (f memoryFlusher) Flush(FlushWaiter) (base.FlushCounter, bool) {
	return f.FlushCounter(), true
}

func (f memoryFlusher) FlushCounter() base.FlushCounter { return base.FlushCounter(f.counter.Load()) }

func (f memoryFlusher) RaiseFlushCounter(minimum base.FlushCounter) {
	for {
		current := f.counter.Load()
		if current >= uint64(minimum) || f.counter.CompareAndSwap(current, uint64(minimum)) {
			return
		}
	}
}

// groupFlusher serves all flushes that arrive during one commit with the next commit.
type groupFlusher struct {
	// commit makes all completed writes and counter durable.
	commit func(counter base.FlushCounter) error

	mutex          sync.Mutex
	durableCounter base.FlushCounter
	minimumCounter base.FlushCounter
	waiters        []FlushWaiter
	isRunning      bool
	// failure is permanent: Linux marks pages clean when their writeback fails,
	// so a second fdatasync would succeed without saving them.
	failure error
}

func (f *groupFlusher) Flush(waiter FlushWaiter) (base.FlushCounter, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiters = append(f.waiters, waiter)
	if !f.isRunning {
		f.isRunning = true
		go f.serveWaiters()
	}
	return 0, false
}

func (f *groupFlusher) serveWaiters() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.waiters) > 0 {
		waiters, counter := f.waiters, max(f.durableCounter, f.minimumCounter)
		f.waiters = nil
		if f.failure == nil {
			var err error
			runUnlocked(&f.mutex, func() { err = f.commit(counter) })
			if err != nil {
				f.failure = fmt.Errorf("%w: %w", ErrFailed, err)
			} else {
				f.durableCounter = counter
			}
		}
		counter, failure := f.durableCounter, f.failure
		runUnlocked(&f.mutex, func() { completeFlushes(waiters, counter, failure) })
	}
	f.isRunning = false
}

func (f *groupFlusher) FlushCounter() base.FlushCounter {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.durableCounter
}

func (f *groupFlusher) RaiseFlushCounter(minimum base.FlushCounter) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.minimumCounter = max(f.minimumCounter, minimum)
}

func completeFlushes(waiters []FlushWaiter, counter base.FlushCounter, err error) {
	for _, waiter := range waiters {
		waiter.CompleteFlush(counter, err)
	}
}

// runUnlocked releases mutex, which the caller holds, for the duration of action.
func runUnlocked(mutex *sync.Mutex, action func()) {
	mutex.Unlock()
	defer mutex.Lock()
	action()
}
