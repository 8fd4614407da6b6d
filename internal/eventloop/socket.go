package eventloop

import (
	"cmp"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Socket is a non-blocking socket that waits in the loop and not in Go's poller.
// It implements syscall.RawConn for one reader and one writer at a time.
type Socket struct {
	watch Watch
	// Each channel holds one notification, which may be spurious.
	readable, writable chan struct{}
	isWriterWaiting    atomic.Bool
	delegate           atomic.Pointer[func() bool]
	delegationEnded    chan struct{}

	closeMutex sync.RWMutex // Keeps the descriptor open during a system call.
	isClosed   bool
}

// NewSocket duplicates the descriptor of source. The caller then closes source, which removes it from Go's poller.
func NewSocket(source syscall.RawConn) (*Socket, error) {
	s := &Socket{readable: make(chan struct{}, 1), writable: make(chan struct{}, 1), delegationEnded: make(chan struct{}, 1)}
	s.watch.handler = s.handleEvent
	var duplicateError error
	err := source.Control(func(descriptor uintptr) {
		s.watch.descriptor, duplicateError = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err != nil || duplicateError != nil {
		return nil, cmp.Or(err, os.NewSyscallError("fcntl", duplicateError))
	}
	err = s.watch.register()
	if err != nil {
		_ = unix.Close(s.watch.descriptor)
		return nil, err
	}
	return s, nil
}

func (s *Socket) notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
		s.watch.loop.hasWokenGoroutine.Store(true)
	default:
	}
}

func (s *Socket) handleEvent() {
	if s.isWriterWaiting.Load() {
		s.notify(s.writable)
	}
	handler := s.delegate.Load()
	if handler == nil {
		s.notify(s.readable)
		return
	}
	canContinue := (*handler)()
	if !canContinue {
		s.delegate.Store(nil)
		s.notify(s.delegationEnded)
	}
}

// Delegate makes handler the socket's reader, and blocks until it returns false. handler is
// called at once, after each arrival of input, and after Close. It must not block, and may
// return true only if it has read all input.
func (s *Socket) Delegate(handler *func() bool) {
	s.delegate.Store(handler)
	isFirst := s.watch.requestCall()
	if isFirst {
		s.watch.runUntilIdle()
	}
	<-s.delegationEnded
}

// HasHangup reports whether the end of the input or an error may follow the unread data.
// Otherwise a short read proves that more input will raise a new event.
func (s *Socket) HasHangup() bool { return s.watch.hasHangup.Load() }

// Control implements syscall.RawConn.
func (s *Socket) Control(function func(descriptor uintptr)) error {
	_, err := s.tryCall(func(descriptor uintptr) bool { function(descriptor); return true })
	return err
}

// Read implements syscall.RawConn.
func (s *Socket) Read(function func(descriptor uintptr) bool) error {
	for {
		isDone, err := s.tryCall(function)
		if isDone {
			return err
		}
		<-s.readable
	}
}

// Write implements syscall.RawConn. The socket asks for EPOLLOUT only while it is full.
func (s *Socket) Write(function func(descriptor uintptr) bool) error {
	isDone, err := s.tryCall(function)
	if isDone {
		return err
	}
	s.isWriterWaiting.Store(true)
	defer s.isWriterWaiting.Store(false)
	err = s.setEvents(inputEvents | unix.EPOLLOUT)
	for !isDone && err == nil {
		<-s.writable
		isDone, err = s.tryCall(function)
	}
	return cmp.Or(err, s.setEvents(inputEvents))
}

func (s *Socket) setEvents(events uint32) (err error) {
	closeError := s.Control(func(uintptr) { err = s.watch.controlEvents(unix.EPOLL_CTL_MOD, events) })
	return cmp.Or(closeError, err)
}

func (s *Socket) tryCall(function func(descriptor uintptr) bool) (isDone bool, err error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.isClosed {
		return true, net.ErrClosed
	}
	return function(uintptr(s.watch.descriptor)), nil
}

// Close closes the descriptor and wakes the reader and the writer. A delegated handler may call it.
func (s *Socket) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	s.watch.unregister()
	s.watch.Trigger()
	return os.NewSyscallError("close", unix.Close(s.watch.descriptor))
}
