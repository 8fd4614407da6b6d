package server

import (
	"context"
	"net"
	"time"

	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

// A server's messages are small and far apart, so waking the Go runtime's monitor
// thread for each would cost more than the message. Its sockets avoid that.

func (s *server) listen(key, address string) (net.Listener, error) {
	listener, err := daemon.Listen(key, address)
	if err != nil {
		return nil, err
	}
	return s.gate.WrapListener(rawListener{listener}), nil
}

// dialTimeout ends a dial that outlives its request, as those of net/http do. The kernel
// would keep repeating the SYN at growing intervals, and so notice a repair a minute late.
const dialTimeout = 2 * time.Second

func (s *server) dialPeer(ctx context.Context, network, address string) (net.Conn, error) {
	return s.gate.WrapDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		return wrapRaw((&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address))
	})(ctx, network, address)
}

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) { return wrapRaw(l.Listener.Accept()) }

func wrapRaw(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return rawsocket.New(conn), nil
}
