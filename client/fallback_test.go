package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

// Only the first login at the partitioned primary ends before the fallback, so a client that needs a second one never saves.
func TestOneFailedLoginAtAPartitionedPrimaryCausesTheFallback(t *testing.T) {
	t.Parallel()
	// The server gets a quarter of a login's duration to answer, and a loaded machine needs the full 2 s.
	const firstLoginDuration = 8 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, ConfigureServer: preventFences})
	cluster.RequireHealthy()
	host := startHost(t, cluster, client.Config{})
	host.crash()
	var partitionedPortal atomic.Value
	var hasDialed atomic.Bool
	host.config.DialUnit = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != partitionedPortal.Load() {
			return host.unitGate.WrapDialer(host.dial)(ctx, network, address)
		}
		if !hasDialed.Swap(true) {
			wait.Sleep(t.Context(), firstLoginDuration)
		} else {
			for host.Statistics().RejoinCount == 0 && wait.Sleep(t.Context(), time.Millisecond) {
			}
		}
		return nil, errors.New("the primary is partitioned")
	}
	host.connect()
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)

	for _, replica := range testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units[0].Replicas {
		if replica.IsPrimary {
			partitionedPortal.Store(replica.ISCSIAddress)
		}
	}
	host.unitGate.Hold()
	file.save(0, secondData)
	file.requireData(0, secondData)
	if statistics := host.Statistics(); statistics.MediatedWriteBytes == 0 {
		t.Errorf("expected a mediated write: %+v", statistics)
	}
}

func TestUnitOutageForAllHostsRetiresNoKey(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	gateURL := strings.TrimSuffix(cluster.Units[0].MetricsURL, "/metrics") + control.HostGatePath
	require.NoError(t, netfault.SetHeld(t.Context(), gateURL, true))
	waitForWrite := file.start(client.Request{Operation: client.OperationWrite, Data: secondData})
	waitForSync := file.start(client.Request{Operation: client.OperationSync})
	time.Sleep(4 * time.Second) // Longer than a failed login, and shorter than the timeout of the leader's session.
	require.NoError(t, netfault.SetHeld(t.Context(), gateURL, false))
	require.NoError(t, errors.Join(waitForWrite(), waitForSync()))
	if count := host.Statistics().RejoinCount; count != 0 {
		t.Errorf("the host replaced its key %d times, expected 0", count)
	}
}
