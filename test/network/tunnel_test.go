package network_test

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/tunnel"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestHostTunnelsOnlyTLSToTheLeader(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, ConfigureServer: func(server *config.Server) {
		server.StockHosts = []config.StockHost{{Name: "stock", Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}}
	}})
	openTunnel := func(getDestination func(leader *localcluster.Node) string) (net.Conn, error) {
		leader := cluster.GetLeader()
		relay := slices.DeleteFunc(slices.Clone(cluster.Servers), func(server *localcluster.Node) bool { return server == leader })[0].NFSAddress
		dialer := tunnel.Dialer{TLS: cluster.NewHostTLSConfig("alpha"), ListRelays: func(string) []string { return []string{relay} }}
		dialer.DialDirect = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != relay {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		return dialer.DialContext(ctx, "tcp", getDestination(leader))
	}

	conn, err := openTunnel(func(*localcluster.Node) string { return cluster.Units[0].ControlAddress })
	if err == nil {
		conn.Close()
		t.Error("a host got a tunnel to a unit's control port")
	}

	var stream net.Conn
	testcluster.WaitUntil(t, "a follower relays to the leader", func() bool {
		stream, err = openTunnel(func(leader *localcluster.Node) string { return leader.NFSAddress })
		return err == nil
	})
	cleartext := oncrpc.NewConn(stream)
	defer cleartext.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	_, err = cleartext.Call(ctx, oncrpc.Procedure{Program: nfs.ProgramNumber, Version: nfs.ProgramVersion}, nil)
	require.ErrorIs(t, err, oncrpc.ErrClosed)
}
