package nfsd

import (
	"context"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
)

// A stock client cannot find the leader, so a follower relays its connection
// byte for byte, back channel included. The follower connects with its server
// certificate and first sends the client's IP address in 16 bytes, from which
// the leader identifies the host. When the leader changes, the follower closes
// the connection; the client reconnects and retransmits.

const (
	routePollInterval  = 20 * time.Millisecond
	leaderPollInterval = 100 * time.Millisecond
	relayDialTimeout   = time.Second
	// electionTimeout is how long a client is held while no leader is known.
	// Holding it is faster than its delay between attempts to reconnect.
	electionTimeout = 10 * time.Second
)

// waitForTerm returns the term of scope, or nil if another server leads or none is elected in time.
func (s *Server) waitForTerm(ctx context.Context, scope *termScope) *term {
	if scope.term.Load() == nil {
		s.waitForRoute(ctx, func(string) bool { return true })
	}
	return scope.term.Load()
}

// waitForRoute returns once this server leads, tryLeader accepts the address of
// another server that does, or electionTimeout has passed.
func (s *Server) waitForRoute(ctx context.Context, tryLeader func(address string) bool) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	pollUntil(ctx.Done(), routePollInterval, func() bool {
		address := s.config.GetLeaderAddress()
		return s.getTerm() != nil || address != "" && tryLeader(address)
	})
}

// relayIfFollowing carries client to another server for as long as that one
// leads. It returns false if this server leads or can reach no leader.
func (s *Server) relayIfFollowing(ctx context.Context, client net.Conn) (wasRelayed bool) {
	s.waitForRoute(ctx, func(address string) bool {
		leader, err := s.dialLeader(ctx, client, address)
		if err != nil { // The leader may have died unnoticed.
			s.config.Logger.Debug("cannot relay to the leader", "address", address, "error", err)
			return false
		}
		s.relayStreams(ctx, client, leader, address)
		wasRelayed = true
		return true
	})
	return wasRelayed
}

func (s *Server) relayStreams(ctx context.Context, client, leader net.Conn, leaderAddress string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyStream := func(destination, source net.Conn) {
		defer cancel()
		_, _ = io.Copy(destination, source) // The client recovers from any failure by reconnecting.
	}
	go copyStream(leader, client)
	go copyStream(client, leader)
	pollUntil(ctx.Done(), leaderPollInterval, func() bool { return s.config.GetLeaderAddress() != leaderAddress })
	client.Close() // First, because closing a TLS connection to a silent leader can take seconds.
	leader.Close()
}

func (s *Server) dialLeader(ctx context.Context, client net.Conn, leaderAddress string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, relayDialTimeout)
	defer cancel()
	source, err := getSourceAddress(client)
	if err != nil {
		return nil, err
	}
	transport, err := s.config.Dial(ctx, "tcp", leaderAddress)
	if err != nil {
		return nil, err
	}
	leader, err := oncrpc.StartTLS(ctx, transport, nfs.ProgramNumber, nfs.ProgramVersion, s.config.Credentials.NewClientConfig(pki.RoleServer, ""))
	if err != nil {
		return nil, err
	}
	header := source.As16()
	if _, err := leader.Write(header[:]); err != nil {
		transport.Close()
		return nil, err
	}
	return leader, nil
}

func readRelayHeader(stream io.Reader) (netip.Addr, error) {
	var header [16]byte
	_, err := io.ReadFull(stream, header[:])
	return netip.AddrFrom16(header).Unmap(), err
}
