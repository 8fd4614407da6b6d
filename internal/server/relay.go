package server

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/tunnel"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/pki"
)

// newUnitDialer returns a dialer that reaches a unit through another server if this one cannot.
func (s *server) newUnitDialer() *tunnel.Dialer {
	return &tunnel.Dialer{DialDirect: s.dial, TLS: s.node.Credentials.NewClientConfig(pki.RoleServer, ""), ListRelays: s.listRelays}
}

func (s *server) listRelays(string) (addresses []string) {
	if s.raft == nil { // A restore runs without raft.
		return nil
	}
	for _, member := range s.raft.Status().Members {
		if member.Name != s.settings.Name && member.IsCaughtUp {
			addresses = append(addresses, member.NFSAddress)
		}
	}
	return addresses
}

// dialForPeer connects a host only to the leader, and a server only to a unit.
func (s *server) dialForPeer(ctx context.Context, peer pki.Identity, destination string) (net.Conn, error) {
	isAllowed := destination != "" && destination == s.getRemoteLeaderAddress()
	if peer.Role == pki.RoleServer {
		var unit metadata.Unit
		unit, isAllowed = s.findUnitAt(destination)
		if unit.ThirdParty {
			ctx = pathmtu.WithoutProbe(ctx)
		}
	}
	if !isAllowed {
		return nil, fmt.Errorf("destination %q is not allowed", destination)
	}
	return s.dial(ctx, "tcp", destination)
}

func (s *server) findUnitAt(address string) (metadata.Unit, bool) {
	var units []metadata.Unit
	s.store.View(func(state *metadata.State) { units = state.ListUnits() })
	for _, unit := range units {
		if slices.ContainsFunc(unit.Replicas, func(replica metadata.Replica) bool {
			return address == replica.Portal || address == replica.ControlAddress
		}) {
			return unit, true
		}
	}
	return metadata.Unit{}, false
}
