package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestBusyLeaderGetsNoSecondConnection(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, ConfigureServer: preventFences})
	var dialCount atomic.Int32
	connected, err := client.Dial(newContext(t), client.Config{
		Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig(newName("host")),
		DialServer: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	dialCount.Store(0)
	require.NoError(t, cluster.Servers[0].Pause())
	time.Sleep(2 * time.Second) // A heartbeat is overdue after 0.9 s.
	require.NoError(t, cluster.Servers[0].Resume())
	require.NoError(t, connected.Close(newContext(t)))
	require.Equal(t, dialCount.Load(), 0)
}
