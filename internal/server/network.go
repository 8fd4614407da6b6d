package server

import (
	"context"
	"net"
	"time"

	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

const (
	// peerDeliveryTimeout ends a Raft connection that still brings keepalives but delivers nothing.
	peerDeliveryTimeout = 2 * time.Second
	// snapshotDeliveryTimeout is longer because it also expires on a zero window, which a recipient
	// advertises while its disk stalls, and because an interrupted transfer starts again.
	snapshotDeliveryTimeout = time.Minute
)

// A server's messages are small and far apart, so waking the Go runtime's monitor
// thread for each would cost more than the message. Its sockets avoid that.

func (s *server) listen(key, address string) (net.Listener, error) {
	listener, err := s.node.Listen(key, address)
	if err != nil {
		return nil, err
	}
	return s.gate.WrapListener(rawListener{listener}), nil
}

func (s *server) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return s.gate.WrapDialer(s.node.Machine.Network.DialContext)(ctx, network, address)
}

func (s *server) newPeerDialer(deliveryTimeout time.Duration) netfault.DialFunc {
	return s.gate.WrapDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := s.node.Machine.Network.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		err = s.node.Machine.Network.SetDeliveryTimeout(conn, deliveryTimeout)
		if err != nil {
			conn.Close()
		}
		return wrapRaw(conn, err)
	})
}

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) { return wrapRaw(l.Listener.Accept()) }

func wrapRaw(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return rawsocket.New(conn), nil
}
