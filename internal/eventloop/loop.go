// Package eventloop runs the handlers of all of a process's data-path
// descriptors on one goroutine.
//
// At moderate load, wake-ups cost more than requests. Go's poller adds to them: it
// always asks for EPOLLOUT, which a Unix socket raises whenever its peer reads, and
// each goroutine beyond the first that it readies wakes another thread. The loop has
// its own epoll set, and wait.go says how it waits for that. While handlers
// need most of a core, each runs on a goroutine of its own instead.
// See journal/decisions/event-loop.md.
package eventloop

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 128
	// The loop is parallel for a loadInterval if handlers ran for parallelLoadPercent of the previous one.
	loadInterval        = 5 * time.Millisecond
	parallelLoadPercent = 75
	// The runtime rounds handlerStackSize up to 16 KiB, the largest stack that it caches for each processor.
	handlerStackSize = 10 << 10
)

// loop is the process's epoll set.
type loop struct {
	descriptor    int
	runtimePoller int
	yieldFile     syscall.RawConn // An eventfd in Go's poller.
	startTime     time.Time
	busyTime      atomic.Int64 // Nanoseconds in handlers since intervalStart.
	// hasWokenGoroutine asks a loop that waits directly to yield its processor.
	hasWokenGoroutine atomic.Bool

	mutex     sync.Mutex
	watches   []*Watch // Indexed by descriptor.
	isInRound bool
	deferred  []func()

	// Owned by the loop's goroutine.
	ready             []*Watch // Those whose requestCount the loop has raised from 0.
	spareDeferred     []func()
	intervalStart     time.Duration
	isParallel        bool
	roundEndTime      time.Duration
	rateIntervalStart time.Duration
	roundCount        float64 // Since rateIntervalStart.
	isFrequent        bool
	events            [maxEventCount]unix.EpollEvent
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
	runtimePoller, err := findRuntimePoller()
	if err != nil {
		return nil, err
	}
	yieldDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	yieldFile, _ := os.NewFile(uintptr(yieldDescriptor), "yield").SyscallConn() // It fails only for a nil file.
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	l := &loop{descriptor: descriptor, runtimePoller: runtimePoller, yieldFile: yieldFile, startTime: time.Now()}
	processLoop.Store(l)
	go l.run()
	return l, nil
}

func (l *loop) getTime() time.Duration { return time.Since(l.startTime) }

// runRound calls the handlers of events and the unfinished ones, then what they deferred.
func (l *loop) runRound(events []unix.EpollEvent) (isIdle bool) {
	startTime := l.getTime()
	l.updateParallelism(startTime)
	l.updateRate(startTime)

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
				w.workingSet.Prefetch()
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
	l.roundEndTime = l.getTime()
	l.busyTime.Add(int64(l.roundEndTime - startTime))
	return len(events) < maxEventCount && len(l.ready) == 0
}

// dispatchCall returns false if w needs another call in the next round.
func (l *loop) dispatchCall(w *Watch) (isDone bool) {
	if l.isParallel {
		StartGoroutine(w.runUntilIdle)
		return true
	}
	return w.callHandler()
}

func (l *loop) runDeferred() {
	l.mutex.Lock()
	functions := l.deferred
	l.deferred, l.isInRound = l.spareDeferred, false
	l.mutex.Unlock()
	for _, function := range functions {
		function()
	}
	clear(functions)
	l.spareDeferred = functions[:0]
}

func (l *loop) updateParallelism(now time.Duration) {
	if elapsed := now - l.intervalStart; elapsed >= loadInterval {
		busyTime := time.Duration(l.busyTime.Swap(0))
		l.intervalStart, l.isParallel = now, busyTime > elapsed/100*parallelLoadPercent && runtime.GOMAXPROCS(0) > 1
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
	StartGoroutine(function)
}

// StartGoroutine is a go statement for the data path: a loop that waits directly yields its processor to the goroutine.
func StartGoroutine(function func()) {
	go func() {
		growStack(0)
		function()
	}()
	if l := processLoop.Load(); l != nil {
		l.hasWokenGoroutine.Store(true)
	}
}

// growStack gives a new goroutine the stack that a handler needs. The runtime unwinds every frame when it copies a
// stack, so growing inside a handler took a fifth of a busy agent's time.
//
//go:noinline
func growStack(index int) byte {
	var frame [handlerStackSize]byte
	return frame[index]
}
