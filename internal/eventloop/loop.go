// Package eventloop runs the handlers of all of a process's data-path
// descriptors on one goroutine.
//
// At moderate load, wake-ups cost more than requests. Go's poller adds to them: it
// always asks for EPOLLOUT, which a Unix socket raises whenever its peer reads, and
// each goroutine beyond the first that it readies wakes another thread. The loop has
// its own epoll set, which is a single descriptor in Go's poller. While handlers
// need most of a core, each runs on a goroutine of its own instead.
// See journal/decisions/event-loop.md.
package eventloop

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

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
	descriptor int
	startTime  time.Time
	busyTime   atomic.Int64 // Nanoseconds in handlers since intervalStart.

	mutex     sync.Mutex
	watches   []*Watch // Indexed by descriptor.
	isInRound bool
	deferred  []func()

	// Owned by the loop's goroutine.
	events        [maxEventCount]unix.EpollEvent
	ready         []*Watch // Those whose requestCount the loop has raised from 0.
	spareDeferred []func()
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
	_ = unix.SetNonblock(descriptor, true) // This makes NewFile add it to Go's poller, which SetReadDeadline verifies.
	file := os.NewFile(uintptr(descriptor), "epoll")
	err = file.SetReadDeadline(time.Time{})
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("add the event loop to Go's poller: %w", err)
	}
	l := &loop{descriptor: descriptor, startTime: time.Now()}
	processLoop.Store(l)
	go l.run(file)
	return l, nil
}

// run waits in Go's poller whenever a round leaves no work, which lets other goroutines run.
func (l *loop) run(file *os.File) {
	raw, err := file.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool {
			for isIdle := false; !isIdle; {
				isIdle = l.runRound()
			}
			return false
		})
	}
	panic(fmt.Sprint("event loop has ended: ", err))
}

// runRound calls the handlers of the ready descriptors, then what they deferred.
func (l *loop) runRound() (isIdle bool) {
	// Without a timeout the call neither blocks nor returns EINTR.
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&l.events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	startTime := time.Since(l.startTime)
	l.updateParallelism(startTime)

	l.mutex.Lock()
	l.isInRound = !l.isParallel
	for _, event := range l.events[:count] {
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
	l.addBusyTime(startTime)
	return count < maxEventCount && len(l.ready) == 0
}

// dispatchCall returns false if w needs another call in the next round.
func (l *loop) dispatchCall(w *Watch) (isDone bool) {
	if l.isParallel {
		go w.runUntilIdle()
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

func (l *loop) addBusyTime(startTime time.Duration) {
	l.busyTime.Add(int64(time.Since(l.startTime) - startTime))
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
	go function()
}
