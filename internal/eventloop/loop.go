// Package eventloop runs the handlers of all of a process's data-path
// descriptors on one goroutine.
//
// At moderate load, wake-ups cost more than requests. Go's poller adds to them: it
// always asks for EPOLLOUT, which a Unix socket raises whenever its peer reads, and
// each goroutine beyond the first that it readies wakes another thread. The loop has
// its own epoll set, which is a single descriptor in Go's poller unless the process calls
// DedicateProcessor. While handlers need most of a core, each runs on a goroutine of its own instead.
// See journal/event-loop.md.
package eventloop

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 128
	// The loop is parallel for a loadInterval if handlers ran for parallelLoadPercent of the previous one.
	loadInterval        = 5 * time.Millisecond
	parallelLoadPercent = 75
)

// loop is the process's epoll set.
type loop struct {
	descriptor              int
	dedicatedProcessorCount int
	startTime               time.Time
	busyTime                atomic.Int64 // Nanoseconds in handlers since intervalStart.

	mutex     sync.Mutex
	watches   []*Watch // Indexed by descriptor.
	isInRound bool
	deferred  []func()

	// Owned by the loop's goroutine.
	events        [maxEventCount]unix.EpollEvent
	ready         []*Watch // Those whose requestCount the loop has raised from 0.
	spareDeferred []func()
	roundStart    time.Duration
	intervalStart time.Duration
	isParallel    bool
}

var (
	startMutex  sync.Mutex
	processLoop atomic.Pointer[loop]
)

// getLoop starts the loop at the first call that succeeds. It never ends.
func getLoop() (*loop, error) {
	startMutex.Lock()
	defer startMutex.Unlock()
	if l := processLoop.Load(); l != nil {
		return l, nil
	}
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &loop{descriptor: descriptor, startTime: time.Now()}
	err = l.start(processWaitMode)
	if err != nil {
		return nil, err
	}
	processLoop.Store(l)
	return l, nil
}

// runUntilIdle runs rounds, the first for events, until one leaves no work.
func (l *loop) runUntilIdle(events []unix.EpollEvent) {
	l.runRound(events)
	for len(events) == maxEventCount || len(l.ready) > 0 {
		events = l.pollEvents(0)
		l.runRound(events)
	}
}

// runRound calls the handlers of the ready descriptors, then what they deferred.
func (l *loop) runRound(events []unix.EpollEvent) {
	l.roundStart = time.Since(l.startTime)
	l.updateParallelism(l.roundStart)

	l.mutex.Lock()
	l.isInRound = !l.isParallel
	for _, event := range events {
		if w := l.watches[event.Fd]; w != nil {
			if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
				w.hasHangup.Store(true)
			}
			isFirst := w.requestCall()
			if isFirst {
				l.ready = append(l.ready, w)
			}
		}
	}
	l.mutex.Unlock()

	unfinished := l.ready[:0]
	for _, w := range l.ready {
		isDone := l.dispatchCall(w)
		if !isDone {
			unfinished = append(unfinished, w)
		}
	}
	clear(l.ready[len(unfinished):])
	l.ready = unfinished
	l.runDeferred()
	l.addBusyTime(l.roundStart)
}

// dispatchCall returns false if w needs another call in the next round.
func (l *loop) dispatchCall(w *Watch) (isDone bool) {
	if l.isParallel {
		go w.runUntilIdle()
		return true
	}
	return w.callHandler()
}

// runDeferred ends the round once no function remains, including those that deferred functions add.
func (l *loop) runDeferred() {
	for {
		l.mutex.Lock()
		functions := l.deferred
		l.deferred, l.isInRound = l.spareDeferred, len(functions) > 0
		l.mutex.Unlock()
		l.spareDeferred = functions[:0]
		if len(functions) == 0 {
			return
		}
		for _, function := range functions {
			function()
		}
		clear(functions)
	}
}

func (l *loop) addBusyTime(startTime time.Duration) {
	l.busyTime.Add(int64(time.Since(l.startTime) - startTime))
}

func (l *loop) updateParallelism(now time.Duration) {
	if elapsed := now - l.intervalStart; elapsed >= loadInterval {
		busyTime := time.Duration(l.busyTime.Swap(0))
		l.intervalStart, l.isParallel = now, busyTime > elapsed/100*parallelLoadPercent && runtime.GOMAXPROCS(0) > 1+l.dedicatedProcessorCount
	}
}

// Defer calls function after the handlers of the current round, so that their
// output shares a system call. Outside a round it starts a goroutine. function must not block.
func Defer(function func()) {
	if l := processLoop.Load(); l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.isInRound {
			l.deferred = append(l.deferred, function)
			return
		}
	}
	go function()
}
