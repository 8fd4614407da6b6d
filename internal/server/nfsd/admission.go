package nfsd

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/tunnel"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// Limits on connections.
const (
	maxConnections          = 8192
	maxConnectionsPerHost   = 128
	maxHandshakes           = 4096
	maxHandshakesPerAddress = 2048 // The hosts of a local cluster share one address.
	handshakeTimeout        = 10 * time.Second
)

// Peer is the authenticated origin of a connection.
type Peer struct {
	// Host is the name in the certificate, or of the stock host with the source address.
	Host string
	// Role is empty on a cleartext connection.
	Role pki.Role
	// source is the address of a cleartext connection's client.
	source netip.Addr
	// isNative means that the connection has called the companion program. A
	// certificate does not prove a native client: Linux 6.5 and later can use TLS.
	isNative bool
	// isRelayed means that a follower carries the connection.
	isRelayed bool
	// origin is the connection of a request.
	origin *coordinator.Origin
}

func (p Peer) hasCertificate() bool { return p.Role != "" }

// identifyPeer negotiates TLS if the peer asks for it, and returns the stream of RPC records.
func (s *Server) identifyPeer(ctx context.Context, transport net.Conn) (net.Conn, Peer, error) {
	source, err := getSourceAddress(transport)
	if err != nil {
		return nil, Peer{}, err
	}
	if err := s.handshakes.acquire(source.String()); err != nil {
		return nil, Peer{}, fmt.Errorf("handshake %w", err)
	}
	defer s.handshakes.release(source.String())
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { transport.Close() })()

	paced := &pacedConn{Conn: transport, ctx: ctx, processors: s.handshakeProcessors}
	stream, err := oncrpc.AcceptTLS(ctx, paced, s.config.Credentials.NewServerConfig(pki.RoleHost, pki.RoleAdmin, pki.RoleServer))
	if paced.stopPacing(); err != nil {
		return nil, Peer{}, err
	}
	secured, isTLS := stream.(*tls.Conn)
	if isTLS {
		identity := pki.GetPeerIdentity(new(secured.ConnectionState()))
		if identity.Role != pki.RoleServer || requestsTunnel(secured) {
			return stream, Peer{Host: identity.Name, Role: identity.Role}, nil
		}
		if source, err = readRelayHeader(stream); err != nil {
			return nil, Peer{}, err
		}
	}
	host, err := s.findStockHost(source)
	return stream, Peer{Host: host, source: source, isRelayed: isTLS}, err
}

func requestsTunnel(stream *tls.Conn) bool {
	return stream.ConnectionState().ServerName == tunnel.ServerName
}

func getSourceAddress(transport net.Conn) (netip.Addr, error) {
	source, err := netip.ParseAddrPort(transport.RemoteAddr().String())
	return source.Addr().Unmap().WithZone(""), err
}

// findStockHost returns the stock host with the longest network prefix that contains source.
func (s *Server) findStockHost(source netip.Addr) (string, error) {
	var hosts []metadata.Host
	s.config.Store.View(func(state *metadata.State) { hosts = state.ListHosts() })
	name, longestMatch := "", -1
	for _, host := range hosts {
		if prefixLength := matchAddress(host, source); prefixLength > longestMatch {
			name, longestMatch = host.Name, prefixLength
		}
	}
	if name == "" {
		return "", fmt.Errorf("%s uses no TLS and belongs to no stock host", source)
	}
	return name, nil
}

// matchAddress returns the length of the longest prefix by which host admits source, or -1.
func matchAddress(host metadata.Host, source netip.Addr) int {
	prefixLength := -1
	for _, address := range host.Addresses {
		network, _ := netip.ParsePrefix(address) // An invalid prefix contains nothing.
		if !host.Removed && network.Contains(source) {
			prefixLength = max(prefixLength, network.Bits())
		}
	}
	return prefixLength
}
