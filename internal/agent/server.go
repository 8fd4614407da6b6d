package agent

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/agent/keeper"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	acceptRetryInterval = 100 * time.Millisecond
	// refusalLogBurst covers a few starts of a QEMU, which tries four times. Only the log has the cause of a vhost-user refusal.
	refusalLogBurst = 16
)

// server accepts and serves the connections of all the agent's sockets.
type server struct {
	ctx         context.Context // Ends with the agent.
	attachments *attachmentTable
	guests      *guestTable
	keeper      *keeper.Client // Set by listen.
	memory      *nbd.MemoryBudget
	limits      limits
	logger      *slog.Logger

	ready           chan struct{} // Closed by startAccepting.
	goroutines      sync.WaitGroup
	connectionCount atomic.Int64
	refusalCount    atomic.Uint64
	refusalLog      *rate.Limiter
}

func newServer(ctx context.Context, attachments *attachmentTable, limits limits, logger *slog.Logger) *server {
	return &server{
		ctx: ctx, attachments: attachments, guests: attachments.guests, limits: limits, logger: logger,
		memory:     nbd.NewMemoryBudget(sharedMemorySize, reserveMemorySize),
		ready:      make(chan struct{}),
		refusalLog: rate.NewLimiter(rate.Every(errorLogInterval), refusalLogBurst),
	}
}

// listen creates every socket.
func (s *server) listen(settings config.Agent, node *daemon.Node) (*socketTable, error) {
	s.keeper = newKeeperClient(node.RuntimeDirectory)
	sockets := newSocketTable(s, NewSocketDirectory(settings), node.DataDirectory)
	control, err := listenInRuntimeDirectory(node.RuntimeDirectory, controlSocketName)
	if err != nil {
		return nil, err
	}
	s.goroutines.Go(func() { s.acceptConnections(control, nil, newControlHandler(s, sockets)) })

	listener, err := listenUnix(settings.NBDSocket, socketModeUser)
	if err != nil {
		return nil, err
	}
	s.serveSocket(listener, nil)
	held := s.keeper.Adopt() // Before a new connection is passed to the keeper.
	if err = sockets.restore(); err != nil {
		return sockets, err
	}
	s.goroutines.Go(func() {
		select {
		case connections := <-held:
			s.adoptConnections(connections, sockets, settings.NBDSocket)
		case <-s.ctx.Done():
		}
	})
	return sockets, nil
}

// startAccepting lets the sockets serve their clients.
func (s *server) startAccepting() { close(s.ready) }

// waitUntilReady returns false if the agent ends before startAccepting.
func (s *server) waitUntilReady() bool {
	select {
	case <-s.ready:
		return true
	case <-s.ctx.Done():
		return false
	}
}

// wait returns once every socket and connection is closed, which follows the end of s.ctx.
func (s *server) wait() { s.goroutines.Wait() }

// serveSocket serves clients until listener is closed. socket is nil for the socket of all images.
func (s *server) serveSocket(listener *net.UnixListener, socket *imageSocket) {
	serve := func(conn *net.UnixConn) { s.serveConnection(conn, socket) }
	if socket != nil && socket.Protocol == ProtocolVhostUser {
		serve = func(conn *net.UnixConn) { s.serveVhostConnection(conn, nil, nil, socket, false) }
	}
	s.goroutines.Go(func() { s.acceptConnections(listener, socket, serve) })
}

// acceptConnections survives a lack of descriptors or memory, which passes when other connections end.
// socket is nil unless listener serves one image.
func (s *server) acceptConnections(listener *net.UnixListener, socket *imageSocket, serve func(*net.UnixConn)) {
	defer closeListener(listener)
	defer context.AfterFunc(s.ctx, func() { closeListener(listener) })()
	isVhostUser := socket != nil && socket.Protocol == ProtocolVhostUser // It accepts at once, so that the keeper gets its connections.
	if !isVhostUser && !s.waitUntilReady() {
		return
	}
	for {
		conn, err := listener.AcceptUnix()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.reportRefusal(err)
			wait.Sleep(s.ctx, acceptRetryInterval)
		case socket == nil || s.screenUser(conn, socket):
			s.goroutines.Go(func() { serve(conn) })
		}
	}
}

// screenUser closes conn unless socket admits its user, and reports whether it does.
func (s *server) screenUser(conn *net.UnixConn, socket *imageSocket) bool {
	err := socket.checkUser(conn)
	if err != nil {
		_ = conn.Close()
		s.reportRefusal(err)
	}
	return err == nil
}

func (s *server) reportRefusal(err error) {
	s.refusalCount.Add(1)
	if s.refusalLog.Allow() {
		s.logger.Warn("refused a connection", "error", err)
	}
}

func (s *server) serveConnection(conn *net.UnixConn, socket *imageSocket) {
	c, err := s.admitConnection(conn, socket)
	if err != nil {
		_ = conn.Close()
		s.reportRefusal(err)
		return
	}
	c.serveNBD(func() error { return nbd.Serve(s.ctx, c.conn, c, s.memory) })
}

// serveNBD follows admitConnection.
func (c *connection) serveNBD(serve func() error) {
	defer c.releaseSlots()
	s, err := c.server, serve()
	c.finishDrain() // Its handshake may have failed.
	if s.ctx.Err() != nil {
		return
	}
	if c.opened != nil {
		c.opened.removeConnection(c, err == nil)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		s.logger.Warn("NBD connection failed", "pid", c.peer.PID, "error", err)
	}
}
