package target

import (
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/rawsocket"
)

// eventLoop serves many sessions from one thread and its own epoll instance.
type eventLoop struct {
	epoll    int
	sessions sync.Map // By descriptor.
}

type polledSession struct {
	*Session
	result chan error
}

var lastLoopIndex atomic.Uint32

var getEventLoops = sync.OnceValue(func() []*eventLoop {
	loops := make([]*eventLoop, runtime.GOMAXPROCS(0))
	runtime.GOMAXPROCS(len(loops) + 1) // An idle processor keeps the runtime from retaking those of the loops.
	for index := range loops {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			panic(err)
		}
		loops[index] = &eventLoop{epoll: epoll}
		go loops[index].run()
	}
	return loops
})

func (l *eventLoop) run() {
	runtime.LockOSThread()
	events := make([]unix.EpollEvent, 128)
	for {
		count, _ := unix.EpollWait(l.epoll, events, -1)
		for _, event := range events[:max(count, 0)] {
			value, _ := l.sessions.Load(int(event.Fd))
			session := value.(polledSession)
			if err := session.serveBatch(); err != nil {
				_ = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_DEL, int(event.Fd), nil)
				session.result <- err
			}
		}
	}
}

func (s *Session) serveBatch() error {
	err := s.receiver.fillBuffer()
	for err == nil {
		var request pdu
		if request, err = s.receiver.parsePDU(); request.header == nil {
			break
		}
		err = s.handleRequest(request)
	}
	s.executeBatch()
	if s.receiver.start == s.receiver.end {
		s.receiver.start, s.receiver.end = 0, 0
		s.receiver.ReturnBuffer()
	}
	return err
}

// serveInEventLoop takes the socket away from the runtime's poller.
func (s *Session) serveInEventLoop() error {
	conn, isTCP := s.conn.Conn.(*net.TCPConn)
	if !isTCP {
		return s.serveRequests()
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	descriptor := -1
	_ = raw.Control(func(original uintptr) { descriptor, _ = unix.Dup(int(original)) })
	_ = conn.Close()
	defer func() { _ = unix.Close(descriptor) }()
	s.conn = rawsocket.New(descriptorConn{conn, descriptor})
	s.receiver.read = s.conn.NewBorrowingReader(&s.receiver)

	loops := getEventLoops()
	loop, result := loops[int(lastLoopIndex.Add(1))%len(loops)], make(chan error, 1)
	loop.sessions.Store(descriptor, polledSession{s, result})
	if err := unix.EpollCtl(loop.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-s.closed:
		_ = unix.Shutdown(descriptor, unix.SHUT_RDWR)
		return <-result
	}
}

type descriptorConn struct {
	net.Conn
	descriptor int
}

func (c descriptorConn) Read(buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, errno
	case count == 0:
		return 0, io.EOF
	}
	return int(count), nil
}

func (c descriptorConn) Write(data []byte) (int, error) {
	for unsent := data; len(unsent) > 0; {
		count, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(c.descriptor), uintptr(unsafe.Pointer(&unsent[0])), uintptr(len(unsent)), unix.MSG_NOSIGNAL, 0, 0)
		switch errno {
		case 0:
			unsent = unsent[count:]
		case unix.EAGAIN:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(c.descriptor), Events: unix.POLLOUT}}, -1)
		default:
			return 0, errno
		}
	}
	return len(data), nil
}
