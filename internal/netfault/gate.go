// Package netfault simulates silent network partitions inside a process.
//
// While a Gate is held, its connections behave like TCP connections over a
// link that drops every packet: writes succeed until a send buffer is full,
// reads and dials block, a close is not seen by the peer, and nothing reports
// an error. After the release, everything that was held is delivered in order,
// including bytes whose sender has closed the connection since.
package netfault

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/pathmtu"
)

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Gate controls a set of connections. The zero Gate is released. The wrapping
// methods of a nil Gate return their argument, so it costs nothing.
type Gate struct {
	// released is nil unless the gate is held. Release closes the channel.
	released atomic.Pointer[chan struct{}]
}

// Hold starts a partition. Holding a held gate has no effect.
func (g *Gate) Hold() {
	released := make(chan struct{})
	g.released.CompareAndSwap(nil, &released)
}

// Release ends the partition, if there is one.
func (g *Gate) Release() {
	if released := g.released.Swap(nil); released != nil {
		close(*released)
	}
}

// IsHeld reports whether a partition is in effect.
func (g *Gate) IsHeld() bool { return g != nil && g.released.Load() != nil }

// waitForRelease blocks while g is held. It returns false if cancel is closed first.
func (g *Gate) waitForRelease(cancel <-chan struct{}) bool {
	for released := g.released.Load(); released != nil; released = g.released.Load() {
		select {
		case <-*released:
		case <-cancel:
			return false
		}
	}
	return true
}

// DialContext connects like pathmtu.Dial, through g, which may be nil.
func (g *Gate) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return g.WrapDialer(pathmtu.Dial)(ctx, network, address)
}

// WrapDialer returns a dialer that blocks while g is held and whose connections pass through g.
func (g *Gate) WrapDialer(dial DialFunc) DialFunc {
	if g == nil {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if !g.waitForRelease(ctx.Done()) {
			return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return g.WrapConn(conn), nil
	}
}

// WrapListener returns a listener whose connections pass through g.
func (g *Gate) WrapListener(listener net.Listener) net.Listener {
	if g == nil {
		return listener
	}
	return gatedListener{listener, g}
}

type gatedListener struct {
	net.Listener
	gate *Gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.gate.WrapConn(conn), nil
}
