package nfsd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

func (s *Server) handleConnection(ctx context.Context, transport net.Conn) {
	defer transport.Close()
	scope := s.scope.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(scope.lifetime, cancel)()
	defer context.AfterFunc(ctx, func() { transport.Close() })()
	// A load balancer's health check connects and closes.
	if err := s.serveConnection(ctx, scope, transport); err != nil && ctx.Err() == nil && !errors.Is(err, io.EOF) {
		s.refusalCount.Inc()
		s.warn("NFS connection refused", "address", transport.RemoteAddr().String(), "error", err)
	}
}

// serveConnection returns an error if it refuses the connection, and nil when an admitted one ends.
func (s *Server) serveConnection(ctx context.Context, scope *termScope, transport net.Conn) error {
	stream, peer, err := s.identifyPeer(ctx, transport)
	if err != nil {
		return err
	}
	err = s.hosts.connections.acquire(peer.Host)
	if err != nil {
		return fmt.Errorf("connection %w", err)
	}
	defer s.hosts.connections.release(peer.Host)
	s.connectionCount.Inc()
	defer s.connectionCount.Dec()

	if secured, isTLS := stream.(*tls.Conn); isTLS && requestsTunnel(secured) {
		return s.config.Relay.Serve(ctx, stream, pki.Identity{Name: peer.Host, Role: peer.Role})
	}
	if !peer.hasCertificate() && !peer.isRelayed && s.relayIfFollowing(ctx, stream) {
		return nil
	}
	if t := scope.term.Load(); t != nil {
		t.coordinator.ObserveConnection()
	}
	err = s.hosts.getPeer(peer.Host).NewConn(stream, s.newPrograms(scope, peer)...).Wait()
	s.config.Logger.Debug("NFS connection ended", "host", peer.Host, "error", err)
	return nil
}

// newPrograms returns the RPC programs of one connection.
func (s *Server) newPrograms(scope *termScope, peer Peer) []oncrpc.Program {
	var isNative atomic.Bool
	var conn atomic.Pointer[oncrpc.Conn] // Handlers can run before NewConn has returned it.
	origin := coordinator.NewOrigin(func() error { return pingClient(conn.Load()) })
	programs := []oncrpc.Program{{
		Number: nfs.ProgramNumber, Version: nfs.ProgramVersion,
		Handle: func(ctx context.Context, request *oncrpc.Request) ([]byte, error) {
			sender := peer
			conn.CompareAndSwap(nil, request.Conn)
			sender.isNative, sender.origin = isNative.Load(), origin
			return s.handleCall(ctx, scope, sender, request)
		},
	}}
	if !peer.hasCertificate() {
		return programs
	}
	companion := s.config.NewCompanion(peer)
	return append(programs, oncrpc.Program{
		Number: companion.Number, Version: companion.Version,
		Handle: func(ctx context.Context, request *oncrpc.Request) ([]byte, error) {
			isNative.Store(true)
			return companion.Handle(ctx, request)
		},
	})
}

// handleCall runs a COMPOUND. If this server cannot answer it as the leader, it
// closes the connection, which makes the client retransmit.
func (s *Server) handleCall(ctx context.Context, scope *termScope, peer Peer, request *oncrpc.Request) (reply []byte, err error) {
	if request.Procedure != nfs.CompoundProcedure {
		return nil, oncrpc.ErrProcedureUnavailable
	}
	err = coordinator.ErrTermEnded
	if t := s.waitForTerm(ctx, scope); t != nil {
		reply, err = t.runCompound(peer, request)
	}
	if errors.Is(err, coordinator.ErrTermEnded) {
		request.Conn.Close()
	}
	return reply, err
}
