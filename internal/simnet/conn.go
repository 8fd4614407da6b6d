package simnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// windowSize is the number of written and unread bytes at which Write blocks.
const windowSize = 4 << 20

type segmentKind int

const (
	dataSegment segmentKind = iota
	keepaliveSegment
	finSegment
	resetSegment
)

type segment struct {
	kind                  segmentKind
	data                  []byte
	sendTime, arrivalTime time.Time
}

// conn is one end of a connection.
type conn struct {
	process *Process
	host    *Host
	address netip.AddrPort
	peer    *conn
	changed sync.Cond // Signals whatever a Read or Write waits for.

	unsent      []segment
	unsentBytes int
	// isDelivering is set while a call of deliverSegments is scheduled, or c is in Network.stalled.
	isDelivering    bool
	deliveryTimeout time.Duration

	received bytes.Buffer
	hasEOF   bool
	isClosed bool
	// failure is set once the kernel has forgotten the connection.
	failure error

	readDeadline, writeDeadline deadline
}

type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (d *deadline) hasPassed() bool { return !d.time.IsZero() && !time.Now().Before(d.time) }

func newConn(process *Process, address netip.AddrPort) *conn {
	c := &conn{process: process, host: process.host, address: address}
	c.changed.L = process.changed.L
	c.host.conns = append(c.host.conns, c)
	return c
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch c.process.waitWhilePaused(); {
		case c.isClosed || c.process.isKilled:
			return 0, c.wrapError("read", net.ErrClosed)
		case c.readDeadline.hasPassed():
			return 0, c.wrapError("read", os.ErrDeadlineExceeded)
		case c.received.Len() > 0 || len(buffer) == 0:
			if c.received.Len()+c.peer.unsentBytes >= windowSize {
				c.peer.changed.Broadcast()
			}
			return c.received.Read(buffer)
		case c.hasEOF:
			return 0, io.EOF
		case c.failure != nil:
			return 0, c.wrapError("read", c.failure)
		}
		c.changed.Wait()
	}
}

func (c *conn) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch c.process.waitWhilePaused(); {
		case c.isClosed || c.process.isKilled:
			return 0, c.wrapError("write", net.ErrClosed)
		case c.writeDeadline.hasPassed():
			return 0, c.wrapError("write", os.ErrDeadlineExceeded)
		case c.failure != nil:
			return 0, c.wrapError("write", c.failure)
		case c.unsentBytes+c.peer.received.Len() < windowSize:
			c.sendSegment(dataSegment, slices.Clone(data))
			return len(data), nil
		}
		c.changed.Wait()
	}
}

func (c *conn) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.process.waitWhilePaused()
	c.closeLocked()
	return nil
}

func (c *conn) closeLocked() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.changed.Broadcast()
	switch {
	case c.failure != nil:
	case c.received.Len() > 0: // RFC 2525 §2.17.
		c.received.Reset()
		c.sendReset()
	default:
		c.sendSegment(finSegment, nil)
	}
}

// abort makes the kernel forget c, and drops what c has not delivered.
func (c *conn) abort(cause error) {
	c.failure, c.unsent, c.unsentBytes = cause, nil, 0
	c.host.conns = slices.DeleteFunc(c.host.conns, func(other *conn) bool { return other == c })
	c.changed.Broadcast()
}

func (c *conn) sendReset() {
	if c.failure == nil {
		c.abort(net.ErrClosed)
	}
	c.sendSegment(resetSegment, nil)
}

func (c *conn) scheduleKeepalive() {
	time.AfterFunc(c.host.drawDuration(keepaliveInterval), func() {
		c.changed.L.Lock()
		defer c.changed.L.Unlock()
		if c.failure == nil {
			c.sendSegment(keepaliveSegment, nil)
		}
	})
}

func (c *conn) sendSegment(kind segmentKind, data []byte) {
	now, latency := time.Now(), c.host.drawLatency(c.peer.host)
	c.unsent = append(c.unsent, segment{kind, data, now, now.Add(latency)})
	c.unsentBytes += len(data)
	if !c.isDelivering {
		c.isDelivering = true
		time.AfterFunc(latency, c.deliverSegments)
	}
}

// deliverSegments hands the peer the segments that have arrived, in order, and schedules the next call.
func (c *conn) deliverSegments() {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for len(c.unsent) > 0 {
		next := c.unsent[0]
		if delay := time.Until(next.arrivalTime); delay > 0 {
			time.AfterFunc(delay, c.deliverSegments)
			return
		}
		if !c.host.hasRoute(c.peer.host) {
			c.host.network.stalled = append(c.host.network.stalled, c)
			c.startDeliveryTimer(next.sendTime)
			return
		}
		c.unsent, c.unsentBytes = c.unsent[1:], c.unsentBytes-len(next.data)
		c.peer.receiveSegment(next)
	}
	c.isDelivering = false
}

func (c *conn) startDeliveryTimer(sendTime time.Time) {
	if c.deliveryTimeout == 0 {
		return
	}
	time.AfterFunc(time.Until(sendTime.Add(c.deliveryTimeout)), func() {
		c.changed.L.Lock()
		defer c.changed.L.Unlock()
		if c.failure == nil && len(c.unsent) > 0 && c.unsent[0].sendTime.Equal(sendTime) {
			c.abort(syscall.ETIMEDOUT)
			c.peer.scheduleKeepalive()
		}
	})
}

func (c *conn) receiveSegment(arrived segment) {
	switch {
	case arrived.kind == resetSegment:
		if c.failure == nil {
			c.abort(syscall.ECONNRESET)
		}
	case c.failure != nil || c.isClosed && arrived.kind == dataSegment:
		c.sendReset()
	case arrived.kind == finSegment && c.isClosed && len(c.unsent) == 0:
		c.abort(net.ErrClosed)
		c.peer.abort(net.ErrClosed)
	default:
		c.hasEOF = c.hasEOF || arrived.kind == finSegment
		c.received.Write(arrived.data)
		c.changed.Broadcast()
	}
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.address) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer.address) }

func (c *conn) SetDeadline(expiry time.Time) error {
	return errors.Join(c.SetReadDeadline(expiry), c.SetWriteDeadline(expiry))
}

func (c *conn) SetReadDeadline(expiry time.Time) error { return c.setDeadline(&c.readDeadline, expiry) }
func (c *conn) SetWriteDeadline(expiry time.Time) error {
	return c.setDeadline(&c.writeDeadline, expiry)
}

func (c *conn) setDeadline(d *deadline, expiry time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	if d.time = expiry; !expiry.IsZero() {
		d.timer = time.AfterFunc(time.Until(expiry), func() {
			c.changed.L.Lock()
			defer c.changed.L.Unlock()
			c.changed.Broadcast()
		})
	}
	return nil
}
