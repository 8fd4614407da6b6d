package rawsocket

import (
	"bufio"
	"errors"

	"github.com/fencefs/fencefs/internal/eventloop"
)

// errWouldBlock is the result of a read on the event loop that found no data.
var errWouldBlock = errors.New("socket has no data")

// MoveToLoop makes c wait in the process's event loop. No read or write may be
// running. Afterwards c has no deadlines, and the wrapped connection is closed.
// Without a descriptor, or if the process can open no other, c stays as it is.
func (c *Conn) MoveToLoop() {
	c.moveMutex.Lock()
	defer c.moveMutex.Unlock()
	if c.raw == nil || c.socket != nil {
		return
	}
	socket, err := eventloop.NewSocket(c.raw)
	if err == nil {
		_ = c.Conn.Close()
		c.raw, c.socket = socket, socket
	}
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.moveMutex.Lock()
	defer c.moveMutex.Unlock()
	if c.socket != nil {
		return c.socket.Close()
	}
	return c.Conn.Close()
}

// Control calls function with the descriptor, unless c is closed or has none.
func (c *Conn) Control(function func(descriptor uintptr)) error {
	c.moveMutex.Lock()
	defer c.moveMutex.Unlock()
	if c.raw == nil {
		return errors.ErrUnsupported
	}
	return c.raw.Control(function)
}

// NewLoopReceiver returns a function for the goroutine that reads c through reader.
// The function lends reader to the event loop, which calls consume after each read.
// consume handles the complete messages in reader without blocking, and returns false
// if the next one needs the goroutine. The function returns then, and also after an error
// or a read that fills the buffer. It returns at once if c is not on the loop.
func (c *Conn) NewLoopReceiver(reader *bufio.Reader, consume func() bool) func() {
	if c.socket == nil {
		return func() {}
	}
	handler := func() bool {
		if c.socket.HasHangup() {
			return false
		}
		c.mustNotWait = true
		_, err := reader.Peek(reader.Buffered() + 1)
		c.mustNotWait = false
		if err != nil {
			return errors.Is(err, errWouldBlock)
		}
		isDrained := reader.Buffered() < reader.Size()
		return consume() && isDrained
	}
	return func() { c.socket.Delegate(&handler) }
}
