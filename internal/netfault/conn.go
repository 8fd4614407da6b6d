package netfault

import (
	"net"
	"os"
	"sync"
	"time"
)

// sendBufferSize is the number of held bytes above which Write blocks.
const sendBufferSize = 1 << 20

// WrapConn returns a connection whose traffic, in both directions, passes through g.
func (g *Gate) WrapConn(conn net.Conn) net.Conn {
	if g == nil {
		return conn
	}
	return &gatedConn{Conn: conn, gate: g, changed: make(chan struct{})}
}

// WriteBuffers is buffers.WriteTo(conn), except that it remains one writev
// call when conn passes through a Gate.
func WriteBuffers(conn net.Conn, buffers *net.Buffers) (int64, error) {
	if gated, ok := conn.(*gatedConn); ok {
		return gated.writeBuffers(buffers)
	}
	return buffers.WriteTo(conn)
}

type gatedConn struct {
	net.Conn
	gate *Gate

	readMutex    sync.Mutex // Serializes Read and guards the next two fields.
	received     []byte     // Arrived during a partition and not yet returned.
	receiveError error      // Follows received.

	mutex         sync.Mutex
	changed       chan struct{} // Closed and replaced when a field below changes.
	readDeadline  time.Time
	writeDeadline time.Time
	unsent        []byte
	isDelivering  bool // deliverAfterRelease is running and owns the writing side.
	isClosed      bool
}

func (c *gatedConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if len(c.received) == 0 && c.receiveError == nil {
		count, err := c.Conn.Read(buffer)
		if err == nil && !c.gate.IsHeld() {
			return count, nil
		}
		c.received, c.receiveError = append(c.received, buffer[:count]...), err
	}
	c.mutex.Lock()
	err := c.waitUntil(func() bool { return !c.gate.IsHeld() || os.IsTimeout(c.receiveError) }, &c.readDeadline)
	c.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	count := copy(buffer, c.received)
	if c.received = c.received[count:]; len(c.received) == 0 {
		err, c.receiveError = c.receiveError, nil
	}
	return count, err
}

func (c *gatedConn) Write(data []byte) (int, error) {
	count, err := c.writeBuffers(&net.Buffers{data})
	return int(count), err
}

func (c *gatedConn) writeBuffers(buffers *net.Buffers) (int64, error) {
	c.mutex.Lock()
	if err := c.waitUntil(func() bool { return len(c.unsent) < sendBufferSize }, &c.writeDeadline); err != nil {
		c.mutex.Unlock()
		return 0, err
	}
	if !c.startDeliveryIfHeld() {
		c.mutex.Unlock()
		return WriteBuffers(c.Conn, buffers)
	}
	defer c.mutex.Unlock()
	previousSize := len(c.unsent)
	for _, buffer := range *buffers {
		c.unsent = append(c.unsent, buffer...)
	}
	*buffers = nil
	return int64(len(c.unsent) - previousSize), nil
}

// Close fails local calls at once. The peer sees it after the held bytes.
func (c *gatedConn) Close() error {
	return c.update(func() error {
		c.isClosed = true
		if c.startDeliveryIfHeld() {
			return c.Conn.SetDeadline(time.Unix(1, 0))
		}
		return c.Conn.Close()
	})
}

func (c *gatedConn) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

func (c *gatedConn) SetReadDeadline(deadline time.Time) error {
	return c.update(func() error {
		c.readDeadline = deadline
		return c.Conn.SetReadDeadline(deadline)
	})
}

func (c *gatedConn) SetWriteDeadline(deadline time.Time) error {
	return c.update(func() error {
		c.writeDeadline = deadline
		if c.isDelivering {
			return nil // Bytes that Write has accepted have no deadline.
		}
		return c.Conn.SetWriteDeadline(deadline)
	})
}

// update runs change under c.mutex, unless c is closed, and wakes blocked calls.
func (c *gatedConn) update(change func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	defer c.wakeWaiters()
	return change()
}

func (c *gatedConn) wakeWaiters() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// waitUntil blocks until isReady holds, c is closed or *deadline passes.
// The caller holds c.mutex, which is released while waiting.
func (c *gatedConn) waitUntil(isReady func() bool, deadline *time.Time) error {
	for {
		var released <-chan struct{}
		partition := c.gate.released.Load()
		if partition != nil {
			released = *partition
		}
		var expired <-chan time.Time
		switch {
		case c.isClosed:
			return net.ErrClosed
		case isReady():
			return nil
		case partition != c.gate.released.Load():
			continue
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			return os.ErrDeadlineExceeded
		case !deadline.IsZero():
			expired = time.After(time.Until(*deadline))
		}
		changed := c.changed
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-released:
		case <-expired:
		}
		c.mutex.Lock()
	}
}

// startDeliveryIfHeld reports whether output must go through c.unsent, and
// makes sure that it is delivered in that case. The caller holds c.mutex.
func (c *gatedConn) startDeliveryIfHeld() bool {
	if !c.isDelivering && c.gate.IsHeld() {
		c.isDelivering = true
		go c.deliverAfterRelease()
	}
	return c.isDelivering
}

// deliverAfterRelease sends the held bytes, then the held close. It ignores
// errors because they persist: the next Read or Write reports them.
func (c *gatedConn) deliverAfterRelease() {
	for {
		c.gate.waitForRelease(nil)
		c.mutex.Lock()
		data := c.unsent
		c.unsent = nil
		c.wakeWaiters()
		if len(data) == 0 {
			break
		}
		_ = c.Conn.SetWriteDeadline(time.Time{})
		c.mutex.Unlock()
		_, _ = c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	c.isDelivering = false
	_ = c.Conn.SetWriteDeadline(c.writeDeadline)
	if c.isClosed {
		c.Conn.Close()
	}
}
