package client_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// startPlainUnit returns a cluster whose only unit admits every key, and that unit's portal.
func startPlainUnit(t *testing.T) (cluster *testcluster.Cluster, portal string) {
	t.Parallel()
	cluster = testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: -1, ConfigureServer: preventFences})
	portal = unittest.StartStandalone(t).Settings.ISCSIAddress
	cluster.RunCLI("unit", "add", "plain", "--url", "iscsi://"+portal+"/"+unittest.TargetName+"/0")
	return cluster, portal
}

// disguisedConn renames the private login key, so that a fencefs unit appears as a third-party target.
type disguisedConn struct{ net.Conn }

func (c disguisedConn) Write(data []byte) (int, error) {
	return c.Conn.Write(bytes.ReplaceAll(data, []byte(iscsi.KeyFlushReceipt), []byte(strings.ToUpper(iscsi.KeyFlushReceipt))))
}

func TestKeyThatIsFencedBeforeItsRegistrationIsNotUsed(t *testing.T) {
	cluster, portal := startPlainUnit(t)
	for _, hasEarlierSession := range []bool{false, true} {
		host, tap := startHost(t, cluster, client.Config{}), &commandTap{}
		host.openFile(host.createFile(imageOptions)).save(0, firstData)
		establishKey := client.NewKeyEstablisher(host.Client, 1)
		logIn := func() error {
			session, err := initiator.Login(newContext(t), initiator.Config{
				InitiatorName: "iqn.2027-01.test:" + host.name, TargetName: unittest.TargetName, Portals: []string{portal},
				Dial: tap.wrapDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := host.dial(ctx, network, address)
					return disguisedConn{conn}, err
				}),
			})
			require.NoError(t, err)
			defer session.Close()
			return establishKey(session)
		}
		if hasEarlierSession {
			require.NoError(t, logIn())
		}
		tap.interceptNext(scsi.OpPersistentReserveOut, func(*iscsi.Header) { host.fence() })
		require.ErrorIs(t, logIn(), companion.ERR_KEY_REVOKED)
	}
}

func TestLoginThatReachesAnotherLogicalUnitIsNotUsed(t *testing.T) {
	cluster, _ := startPlainUnit(t)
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
