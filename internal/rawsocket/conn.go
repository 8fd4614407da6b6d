// Package rawsocket does socket I/O for the data path without notifying the Go
// scheduler.
//
// Package net treats every read and write as a call that may block: it wakes
// the runtime's monitor thread, which hands the processor to another thread if
// the call lasts about 20 µs. A loopback write of one batch lasts that long,
// and those wake-ups lengthen the latency tail. The sockets are non-blocking, so
// raw system calls are safe; waiting goes through Go's poller or package eventloop.
package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/eventloop"
)

// maxVectorCount is IOV_MAX.
const maxVectorCount = 1024

// Conn is a net.Conn for one reader and one writer at a time. Over a
// connection that exposes no descriptor, it uses that connection's own methods.
type Conn struct {
	net.Conn
	raw syscall.RawConn // Nil without a descriptor.

	moveMutex sync.Mutex        // Orders MoveToLoop with Close and Control.
	socket    *eventloop.Socket // Equal to raw after MoveToLoop, and nil before.

	// The callbacks are bound once, and their arguments and results live here,
	// so that no call allocates.
	receive     func(fd uintptr) bool
	readBuffer  []byte
	readCount   int
	readErrno   syscall.Errno
	mustNotWait bool

	send       func(fd uintptr) bool
	unsent     [][]byte
	mayWait    bool
	writeErrno syscall.Errno
	vectors    []unix.Iovec
	single     [1][]byte
	joined     []byte
}

// New wraps conn, unless it is a Conn already.
func New(conn net.Conn) *Conn {
	if c, ok := conn.(*Conn); ok {
		return c
	}
	c := &Conn{Conn: conn}
	c.receive, c.send = c.receiveOnce, c.sendUnsent
	if provider, ok := conn.(syscall.Conn); ok {
		c.raw, _ = provider.SyscallConn() // On failure raw is nil, and conn reports the cause.
	}
	return c
}

// Read implements io.Reader.
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.raw == nil || len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	c.readBuffer = buffer
	err := c.raw.Read(c.receive)
	c.readBuffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.readErrno == unix.EAGAIN:
		return 0, errWouldBlock
	case c.readErrno != 0:
		return 0, os.NewSyscallError("recvfrom", c.readErrno)
	case c.readCount == 0:
		return 0, io.EOF
	}
	return c.readCount, nil
}

func (c *Conn) receiveOnce(fd uintptr) bool {
	count, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, fd,
		uintptr(unsafe.Pointer(&c.readBuffer[0])), uintptr(len(c.readBuffer)), 0, 0, 0)
	c.readCount, c.readErrno = int(count), errno
	return errno != unix.EAGAIN || c.mustNotWait
}

// Write implements io.Writer.
func (c *Conn) Write(buffer []byte) (int, error) {
	c.single[0] = buffer
	if err := c.WriteBuffers(c.single[:]); err != nil {
		return len(buffer) - len(c.single[0]), err
	}
	return len(buffer), nil
}

// WriteBuffers writes all of buffers in order. It modifies the outer slice.
func (c *Conn) WriteBuffers(buffers [][]byte) error {
	if c.raw != nil {
		_, err := c.writeRaw(buffers, true)
		return err
	}
	c.joined = c.joined[:0]
	for _, buffer := range buffers {
		c.joined = append(c.joined, buffer...)
	}
	_, err := c.Conn.Write(c.joined)
	return err
}

// TryWriteBuffers writes as much of buffers as the socket takes without
// waiting, and returns the rest. It modifies the outer slice.
func (c *Conn) TryWriteBuffers(buffers [][]byte) ([][]byte, error) {
	if c.raw == nil {
		return buffers, nil
	}
	return c.writeRaw(buffers, false)
}

func (c *Conn) writeRaw(buffers [][]byte, mayWait bool) ([][]byte, error) {
	c.unsent, c.mayWait, c.writeErrno = buffers, mayWait, 0
	err := c.raw.Write(c.send)
	if err == nil && c.writeErrno != 0 {
		err = os.NewSyscallError("sendmsg", c.writeErrno)
	}
	return c.unsent, err
}

func (c *Conn) sendUnsent(fd uintptr) bool {
	for len(c.unsent) > 0 {
		c.vectors = c.vectors[:0]
		for _, buffer := range c.unsent[:min(len(c.unsent), maxVectorCount)] {
			vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
			vector.SetLen(len(buffer))
			c.vectors = append(c.vectors, vector)
		}
		message := unix.Msghdr{Iov: &c.vectors[0]}
		message.SetIovlen(len(c.vectors))
		count, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
		if errno == unix.EAGAIN {
			return !c.mayWait
		}
		if errno != 0 {
			c.writeErrno = errno
			break
		}
		c.unsent = skipBytes(c.unsent, int(count))
	}
	return true
}

func skipBytes(buffers [][]byte, count int) [][]byte {
	for len(buffers) > 0 && len(buffers[0]) <= count {
		count -= len(buffers[0])
		buffers = buffers[1:]
	}
	if count > 0 {
		buffers[0] = buffers[0][count:]
	}
	return buffers
}
