package rawsocket

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unixSendBufferSize lets a large request pass in one write. The kernel caps it at net.core.wmem_max.
const unixSendBufferSize = 1 << 20

// unixConn is a Unix stream socket that wakes nobody when its peer reads.
//
// Linux reports such a socket as writable after every read of its peer, and Go's
// poller always subscribes to that, so each message woke its sender too. The
// poller therefore watches two epoll instances instead of the socket, and the one
// for writing is enabled only while a write waits. See journal/request-shapes.md.
type unixConn struct {
	net.Conn // Closed. It supplies the addresses.

	descriptor         int // Valid until both watchers are closed.
	readable, writable watcher
	close              func() error
}

// watcher runs one operation at a time on a socket, and repeats it whenever the socket has events.
type watcher struct {
	epoll     *os.File
	raw       syscall.RawConn
	operation func(fd uintptr) bool
	attempt   func(epollDescriptor uintptr) bool
}

// Adopt is New for a caller that no longer uses conn itself, not even to close it.
func Adopt(conn net.Conn) *Conn {
	if original, ok := conn.(*net.UnixConn); ok {
		_ = original.SetWriteBuffer(unixSendBufferSize) // Only for speed, as is the replacement.
		if replacement, err := newUnixConn(original); err == nil {
			_ = original.Close()
			return newConn(replacement, replacement.readable.runOperation, replacement.writable.runOperation)
		}
	}
	return New(conn)
}

func newUnixConn(original *net.UnixConn) (*unixConn, error) {
	c := &unixConn{Conn: original}
	var duplicationError error
	if raw, err := original.SyscallConn(); err != nil {
		return nil, err
	} else if err := raw.Control(func(fd uintptr) { c.descriptor, duplicationError = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil || duplicationError != nil {
		return nil, errors.Join(err, duplicationError)
	}
	// Closing a watcher waits for its operation.
	c.close = sync.OnceValue(func() error {
		return errors.Join(c.readable.epoll.Close(), c.writable.epoll.Close(), unix.Close(c.descriptor))
	})
	if err := errors.Join(c.readable.open(c.descriptor, unix.EPOLLIN), c.writable.open(c.descriptor, 0)); err != nil {
		return nil, errors.Join(err, c.close())
	}
	c.readable.attempt = func(uintptr) bool { return c.readable.operation(uintptr(c.descriptor)) }
	var subscribed unix.EpollEvent
	c.writable.attempt = func(epollDescriptor uintptr) bool {
		isDone := c.writable.operation(uintptr(c.descriptor))
		if isSubscribed := subscribed.Events != 0; isSubscribed == isDone {
			subscribed.Events ^= unix.EPOLLOUT
			_ = unix.EpollCtl(int(epollDescriptor), unix.EPOLL_CTL_MOD, c.descriptor, &subscribed) // It allocates nothing, so it cannot fail.
		}
		return isDone
	}
	return c, nil
}

func (w *watcher) open(socket int, events uint32) error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(unix.SetNonblock(descriptor, true), unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: events}))
	w.epoll = os.NewFile(uintptr(descriptor), "epoll")
	if err == nil {
		err = w.epoll.SetReadDeadline(time.Time{}) // It fails unless the poller has accepted the file.
	}
	if err == nil {
		w.raw, err = w.epoll.SyscallConn()
	}
	return err
}

func (w *watcher) runOperation(operation func(fd uintptr) bool) error {
	w.operation = operation
	return w.raw.Read(w.attempt)
}

func (c *unixConn) Close() error { return c.close() }

func (c *unixConn) SetReadDeadline(deadline time.Time) error {
	return c.readable.epoll.SetReadDeadline(deadline)
}

func (c *unixConn) SetWriteDeadline(deadline time.Time) error {
	return c.writable.epoll.SetReadDeadline(deadline)
}

func (c *unixConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}
