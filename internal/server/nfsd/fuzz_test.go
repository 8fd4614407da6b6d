package nfsd

import (
	"errors"
	"net"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
)

func encodeOperations(t testing.TB, requests ...nfsv4.NfsArgop4) []byte {
	var encoder xdr.Encoder
	for _, request := range requests {
		_, err := request.WriteTo(&encoder)
		require.NoError(t, err)
	}
	return encoder
}

// FuzzCompound runs arbitrary operations on an open file. The reply must be
// well formed, and the metadata must stay consistent.
func FuzzCompound(f *testing.F) {
	root, save := &nfsv4.NfsArgop4_OP_PUTROOTFH{}, &nfsv4.NfsArgop4_OP_SAVEFH{}
	for _, seed := range [][]nfsv4.NfsArgop4{
		{newGetAttributes(readableAttributes), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 8192), newRead(currentStateID, 1, 5)},
		{newWrite(currentStateID, 0, "a"), newWrite(currentStateID, 1, "b")},
		{newWriteLock(currentStateID, 0, 10), &nfsv4.NfsArgop4_OP_LOCKU{Oplocku: nfsv4.Locku4args{Locktype: 1, LockStateid: currentStateID, Length: 5}}},
		{newLayoutGet(currentStateID, nil)}, {newLayoutCommit(currentStateID), newLayoutReturn(currentStateID), newGetDeviceInfo([16]byte{}, 64)},
		{&nfsv4.NfsArgop4_OP_ALLOCATE{}}, {&nfsv4.NfsArgop4_OP_DEALLOCATE{}}, {&nfsv4.NfsArgop4_OP_SEEK{}},
		{save, root, &nfsv4.NfsArgop4_OP_LINK{Oplink: nfsv4.Link4args{Newname: "link"}}, newRemove("file"), newReadDirectory(0, 512)},
		{root, save, newCreateDirectory("a"), &nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "file", Newname: "b"}}},
		{newClose(currentStateID), newExchangeID("other", 0), newCreateSession(2, nil)},
	} {
		f.Add(uint8(len(seed)), encodeOperations(f, seed...), false)
	}
	f.Fuzz(func(t *testing.T, count uint8, encoded []byte, isNative bool) {
		server := newTestServer(t)
		transport, _ := net.Pipe()
		client := newTestClient(t, transport)
		run := func(count uint8, encoded []byte) (reply nfsv4.Compound4res) {
			var arguments xdr.Encoder
			arguments.PutString("")
			arguments.PutUint32(2)
			arguments.PutUint32(uint32(count))
			peer := Peer{Host: "host0", Role: pki.RoleHost, isNative: isNative}
			results, err := server.getTerm().runCompound(peer, &oncrpc.Request{Conn: client.conn, Arguments: append(arguments, encoded...)})
			if !errors.Is(err, xdr.ErrMalformed) {
				require.NoError(t, err)
				reply, err = decodeReply(results)
				require.NoError(t, err)
			}
			return reply
		}
		run(1, encodeOperations(t, newExchangeID("client", 0)))
		created := getLastResult[*nfsv4.NfsResop4_OP_CREATE_SESSION](run(1, encodeOperations(t, newCreateSession(1, nil))))
		client.sequence.SaSessionid = created.OpcreateSession.(*nfsv4.CreateSession4res_NFS4_OK).CsrResok4.CsrSessionid
		prefix := client.newRequest(&nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{}, newOpen("file", shareBoth, 0, &nfsv4.Createhow4_UNCHECKED4{}))
		run(uint8(len(prefix))+count, append(encodeOperations(t, prefix...), encoded...))
		if problems := server.config.Store.Clone().Check(); len(problems) > 0 {
			t.Errorf("the metadata is inconsistent: %v", problems)
		}
	})
}
