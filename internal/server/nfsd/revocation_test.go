package nfsd

import (
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

func dialWithCertificate(t *testing.T, server *testServer, host string) *testClient {
	config := server.authority.IssueCredentials(pki.RoleHost, host).NewClientConfig(pki.RoleServer, "")
	transport, err := oncrpc.StartTLS(t.Context(), dialFrom(t, "127.0.0.3", server.address), nfs.ProgramNumber, nfs.ProgramVersion, config)
	require.NoError(t, err)
	return newTestClient(t, transport)
}

func TestMountOverTLSDoesNotMakeAHostOperatorDefined(t *testing.T) {
	server := startTestServer(t)
	dialWithCertificate(t, server, "host0").startSession(nil)
	host, err := server.config.Store.Clone().GetHost("host0")
	require.NoError(t, err)
	expectEqual(t, "IsOperatorDefined", host.IsOperatorDefined(), false)
	expectEqual(t, "initiator name", server.getTerm().coordinator.Units.GetHostLogin(host).Name, "iqn.2027-01.io.fencefs:host.host0")
}

func TestAddingARemovedHostDoesNotReviveItsCertificate(t *testing.T) {
	const name = "127.0.0.1"
	server := startTestServer(t)
	revoked, leader := dialWithCertificate(t, server, name), server.getTerm().coordinator.Leader
	revoked.startSession(nil)
	_, err := metastore.Propose(leader, metadata.RemoveHost{Name: name})
	require.NoError(t, err)
	_, err = metastore.Propose(leader, metadata.PutHost{Name: name, Stock: true, Addresses: []string{name + "/32"}})
	require.NoError(t, err)

	revoked.send(nfsv4.NFS4ERR_ACCESS, newExchangeID("owner", 0))
	revoked.sequence = mount(t, server.address).sequence
	revoked.expect(nfsv4.NFS4ERR_BADSESSION)
}

func TestConnectionLosesAccessWithItsAddress(t *testing.T) {
	const name = "127.0.0.1"
	server := startTestServer(t)
	c := mount(t, server.address)
	_, err := metastore.Propose(server.getTerm().coordinator.Leader, metadata.PutHost{Name: name, Stock: true, Addresses: []string{"192.0.2.7/32"}})
	require.NoError(t, err)
	c.expect(nfsv4.NFS4ERR_BADSESSION)
	c.send(nfsv4.NFS4ERR_ACCESS, newExchangeID("owner", 0))
}
