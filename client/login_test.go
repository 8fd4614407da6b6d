package client_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// startPlainUnit returns a cluster whose only unit admits every key.
func startPlainUnit(t *testing.T) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: -1, ConfigureServer: preventFences})
	portal := unittest.StartStandalone(t).Settings.ISCSIAddress
	cluster.RunCLI("unit", "add", "plain", "--url", "iscsi://"+portal+"/"+unittest.TargetName+"/0")
	return cluster
}

// disguisedConn renames the private login key, so that a fencefs unit appears as a third-party target.
// It also changes the ISID, so that no login of the server's fence ends the session. Each Write has one PDU.
type disguisedConn struct{ net.Conn }

func (c disguisedConn) Write(data []byte) (int, error) {
	data = bytes.ReplaceAll(data, []byte(iscsi.KeyFlushReceipt), []byte(strings.ToUpper(iscsi.KeyFlushReceipt)))
	if header := (*iscsi.Header)(data); header.Opcode() == iscsi.OpLoginRequest {
		*header.ISID() = iscsi.ISID{}
	}
	return c.Conn.Write(data)
}

// ignoredEvents lets a session.Manager learn of a fence only from its own calls.
type ignoredEvents struct{ *session.Manager }

func (ignoredEvents) RecallLayout(nfsclient.Recall) {}
func (ignoredEvents) RevokeKey(base.Key, error)     {}

func TestKeyThatIsFencedBeforeItsRegistrationIsNotUsed(t *testing.T) {
	cluster := startPlainUnit(t)
	for _, hasEarlierSession := range []bool{false, true} {
		host, tap := &testHost{t: t, cluster: cluster, name: newName("host")}, &commandTap{}
		logger := slog.New(slog.NewTextHandler(t.Output(), nil))
		manager := session.NewManager(t.Context(), session.Config{
			Logger: logger,
			DialUnit: tap.wrapDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := host.dial(ctx, network, address)
				return disguisedConn{conn}, err
			}),
		})
		connection, err := nfsclient.Dial(newContext(t), nfsclient.Config{
			Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig(host.name), Dial: host.dial,
			Owner: host.name, Handler: ignoredEvents{manager}, Logger: logger,
		})
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		require.NoError(t, manager.Join(newContext(t), connection, 1))
		if hasEarlierSession {
			earlier, err := manager.GetEpoch().GetUnitSession(1)
			require.NoError(t, err)
			earlier.Close()
			<-earlier.Done()
		}
		tap.delayNext(scsi.OpPersistentReserveOut, host.fence)
		_, err = manager.GetEpoch().GetUnitSession(1)
		require.ErrorIs(t, err, companion.ERR_KEY_REVOKED)
		require.Equal(t, manager.GetEpoch().IsRevoked(), true)
	}
}

func TestLoginThatReachesAnotherLogicalUnitIsNotUsed(t *testing.T) {
	cluster := startPlainUnit(t)
	otherPortal := unittest.StartStandalone(t).Settings.ISCSIAddress
	host := startHost(t, cluster, client.Config{})
	require.NoError(t, host.Close(newContext(t)))
	host.config.DialUnit = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return host.dial(ctx, network, otherPortal)
	}
	host.connect()
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, firstData)
}
