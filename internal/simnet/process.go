package simnet

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

// synRetryInterval is the initial retransmission timeout of RFC 6298 §2.1.
const synRetryInterval = time.Second

// Process is one run of a program. It implements daemon.Network.
type Process struct {
	host     *Host
	changed  sync.Cond // Signals a change of the fields below.
	isPaused bool
	isKilled bool
}

// SetPaused makes every socket call of p block, whatever its deadline, or ends that.
// The host still accepts connections and receives data, as it does for a stopped process.
func (p *Process) SetPaused(isPaused bool) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	p.isPaused = isPaused
	p.changed.Broadcast()
}

// Kill closes the sockets of p, and makes its later calls fail.
func (p *Process) Kill() {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	p.isKilled = true
	p.changed.Broadcast()
	for _, port := range slices.Sorted(maps.Keys(p.host.listeners)) {
		if l := p.host.listeners[port]; l.process == p {
			l.closeLocked()
		}
	}
	for _, c := range slices.Clone(p.host.conns) {
		if c.process == p {
			c.closeLocked()
		}
	}
}

// CutPower kills p and silences its host until the next Host.StartProcess. Unsent data is lost.
func (p *Process) CutPower() {
	h := p.host
	p.changed.L.Lock()
	h.isPoweredOff = true
	for _, c := range slices.Clone(h.conns) {
		c.abort(net.ErrClosed)
		c.peer.scheduleKeepalive()
	}
	p.changed.L.Unlock()
	p.Kill()
}

func (p *Process) waitWhilePaused() {
	for p.isPaused && !p.isKilled {
		p.changed.Wait()
	}
}

// Listen listens on the port of address, which has the form IP:port.
func (p *Process) Listen(address string) (net.Listener, error) {
	local, err := netip.ParseAddrPort(address)
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	switch {
	case err != nil:
		return nil, err
	case p.isKilled:
		return nil, net.ErrClosed
	case local.Addr() != p.host.address:
		return nil, syscall.EADDRNOTAVAIL
	case p.host.listeners[local.Port()] != nil:
		return nil, syscall.EADDRINUSE
	}
	l := &listener{process: p, address: local}
	l.changed.L = p.changed.L
	p.host.listeners[local.Port()] = l
	return l, nil
}

// DialContext connects to address, which has the form IP:port. Without a route it retries until ctx ends.
func (p *Process) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	for delay := minLatency; err == nil; delay = synRetryInterval {
		if !wait.Sleep(ctx, delay) {
			err = ctx.Err()
			break
		}
		var c *conn
		var roundTripTime time.Duration
		c, roundTripTime, err = p.sendSYN(remote)
		switch hasAnswer := wait.Sleep(ctx, roundTripTime); {
		case c != nil && hasAnswer:
			return c, nil
		case c != nil:
			_ = c.Close()
		}
	}
	return nil, &net.OpError{Op: "dial", Net: network, Addr: net.TCPAddrFromAddrPort(remote), Err: err}
}

// sendSYN returns neither a connection nor an error if the handshake has no route.
func (p *Process) sendSYN(remote netip.AddrPort) (c *conn, roundTripTime time.Duration, err error) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	p.waitWhilePaused()
	source, destination := p.host, p.host.network.hosts[remote.Addr()]
	switch {
	case p.isKilled:
		return nil, 0, net.ErrClosed
	case destination == nil:
		return nil, 0, syscall.EHOSTUNREACH
	case !source.hasRoute(destination) || !destination.hasRoute(source):
		return nil, 0, nil
	}
	roundTripTime = source.drawLatency(destination) + destination.drawLatency(source)
	l := destination.listeners[remote.Port()]
	if l == nil {
		return nil, roundTripTime, syscall.ECONNREFUSED
	}
	source.dialCount++
	c = newConn(p, netip.AddrPortFrom(source.address, uint16(firstEphemeralPort+source.dialCount%firstEphemeralPort)))
	c.peer = newConn(l.process, remote)
	c.peer.peer = c
	l.backlog = append(l.backlog, c.peer)
	l.changed.Broadcast()
	return c, roundTripTime, nil
}

// SetDeliveryTimeout makes dialed, a result of DialContext, fail once a segment has had no route for timeout.
func (p *Process) SetDeliveryTimeout(dialed net.Conn, timeout time.Duration) error {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	dialed.(*conn).deliveryTimeout = timeout
	return nil
}

type listener struct {
	process  *Process
	address  netip.AddrPort
	changed  sync.Cond // Signals a change of the fields below.
	backlog  []*conn
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for l.process.waitWhilePaused(); !l.isClosed; l.process.waitWhilePaused() {
		if len(l.backlog) > 0 {
			c := l.backlog[0]
			l.backlog = l.backlog[1:]
			return c, nil
		}
		l.changed.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.process.host.listeners, l.address.Port())
	for _, c := range l.backlog {
		c.closeLocked()
	}
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
