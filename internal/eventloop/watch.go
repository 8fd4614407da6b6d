package eventloop

import (
	"os"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/cpucache"
	"golang.org/x/sys/unix"
)

const inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET

// Watch calls a handler after each arrival of input on a descriptor.
type Watch struct {
	loop       *loop
	descriptor int
	workingSet cpucache.Set
	// requestCount counts the requests for a call that no finished call has
	// covered. Whoever raises it from 0 calls the handler until it is 0 again.
	requestCount atomic.Int64
	hasHangup    atomic.Bool

	handlerMutex sync.Mutex // Held during a call.
	handler      func()     // Nil after Close.
}

// NewWatch adds descriptor to the loop, edge-triggered. The caller keeps it open
// until Close. Calls of handler never overlap, may be spurious, and must not block.
// The first may precede the return of NewWatch. The loop prefetches workingSet, which may be nil, before a call.
func NewWatch(descriptor int, handler func(), workingSet cpucache.Set) (*Watch, error) {
	w := &Watch{descriptor: descriptor, handler: handler, workingSet: workingSet}
	err := w.register()
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Watch) register() error {
	l, err := getLoop()
	if err != nil {
		return err
	}
	w.loop = l
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err = w.controlEvents(unix.EPOLL_CTL_ADD, inputEvents)
	if err != nil {
		return err
	}
	l.watches = append(l.watches, make([]*Watch, max(0, w.descriptor+1-len(l.watches)))...)
	l.watches[w.descriptor] = w
	return nil
}

func (w *Watch) unregister() {
	w.loop.mutex.Lock()
	defer w.loop.mutex.Unlock()
	if w.loop.watches[w.descriptor] == w {
		w.loop.watches[w.descriptor] = nil
		_ = w.controlEvents(unix.EPOLL_CTL_DEL, 0) // It fails only for a descriptor that is not in the set.
	}
}

func (w *Watch) controlEvents(operation int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(w.descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(w.loop.descriptor, operation, w.descriptor, &event))
}

// Close returns once the handler has been called for the last time. The handler must not call it.
func (w *Watch) Close() {
	w.unregister()
	w.handlerMutex.Lock()
	defer w.handlerMutex.Unlock()
	w.handler = nil
}

// Trigger requests a call of the handler. A handler that has more than a short
// batch of work calls it and returns, so that the other descriptors are served in between.
func (w *Watch) Trigger() {
	isFirst := w.requestCall()
	if isFirst {
		StartGoroutine(w.runUntilIdle)
	}
}

// requestCall returns true if its caller must now call the handler until the watch is idle.
func (w *Watch) requestCall() (isFirst bool) { return w.requestCount.Add(1) == 1 }

func (w *Watch) runUntilIdle() {
	for isIdle := false; !isIdle; {
		startTime := w.loop.getTime()
		isIdle = w.callHandler()
		w.loop.busyTime.Add(int64(w.loop.getTime() - startTime))
	}
}

func (w *Watch) callHandler() (isIdle bool) {
	coveredCount := w.requestCount.Load()
	w.handlerMutex.Lock()
	if w.handler != nil {
		w.handler()
	}
	w.handlerMutex.Unlock()
	return w.requestCount.Add(-coveredCount) == 0
}
