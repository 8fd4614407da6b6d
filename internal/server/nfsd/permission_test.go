package nfsd

import (
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

func TestHardLinksAreRestricted(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	_, err := coordinator.Propose(server.getTerm().coordinator, metadata.RequestID{}, metadata.CreateImage{Directory: metadata.RootID, Name: "image"})
	require.NoError(t, err)
	newLink := func(name, newName string) []nfsv4.NfsArgop4 {
		return []nfsv4.NfsArgop4{
			newLookup(name), &nfsv4.NfsArgop4_OP_SAVEFH{}, &nfsv4.NfsArgop4_OP_PUTROOTFH{}, &nfsv4.NfsArgop4_OP_LINK{Oplink: nfsv4.Link4args{Newname: newName}},
		}
	}
	c.expect(nfsv4.NFS4ERR_PERM, newLink("image", "link")...)
	c.openFile(0)
	for mode, expected := range map[uint32]nfsv4.Nfsstat4{
		0o644: nfsv4.NFS4ERR_PERM, 0o4666: nfsv4.NFS4ERR_PERM, 0o2676: nfsv4.NFS4ERR_PERM, 0o666: nfsv4.NFS4_OK,
	} {
		c.credential.UID = 0
		c.run(newLookup("file"), newSetAttribute(nfsv4.FATTR4_MODE, mode))
		c.credential.UID = 1000
		c.expect(expected, newLink("file", "link")...)
	}
}
