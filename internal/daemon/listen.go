package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"
)

const (
	httpHeaderTimeout  = 10 * time.Second
	httpRequestTimeout = 30 * time.Second
	httpIdleTimeout    = 2 * time.Minute
	maxHTTPHeaderBytes = 16 << 10
	maxHTTPConnections = 1024
)

// Listen opens a TCP listener. Its errors name the configuration key that holds address.
func Listen(key, address string) (net.Listener, error) { return listenOn(realNetwork{}, key, address) }

// Listen is the function Listen on the network of n.
func (n *Node) Listen(key, address string) (net.Listener, error) {
	return listenOn(n.Machine.Network, key, address)
}

func listenOn(network Network, key, address string) (net.Listener, error) {
	listener, err := network.Listen(address)
	switch {
	case errors.Is(err, unix.EADDRINUSE):
		return nil, fmt.Errorf("%s %s: %w; stop the process that listens there or choose another port", key, address, unix.EADDRINUSE)
	case errors.Is(err, unix.EADDRNOTAVAIL):
		return nil, fmt.Errorf("%s %s: %w; use an address of this machine", key, address, unix.EADDRNOTAVAIL)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return listener, nil
}

// RunHTTPServer serves handler on listener until ctx ends, and then returns nil.
// For mutual TLS, wrap listener with tls.NewListener.
func (n *Node) RunHTTPServer(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := n.newHTTPServer(handler)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (n *Node) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: httpHeaderTimeout,
		ReadTimeout:       httpRequestTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHTTPHeaderBytes,
		ConnState:         newConnectionLimiter(maxHTTPConnections),
		ErrorLog:          slog.NewLogLogger(n.Logger.Handler(), slog.LevelWarn),
	}
}
