package nfsclient

import (
	"context"
	"net"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

func TestGetFilehandleFollowsOpenAndCreate(t *testing.T) {
	// The server refuses every request, and its status tells whether GETFH follows SEQUENCE, PUTFH and the operation.
	refuse := func(_ context.Context, request *oncrpc.Request) ([]byte, error) {
		var arguments nfsv4.Compound4args
		if err := nfs.Unmarshal(request.Arguments, &arguments); err != nil {
			return nil, err
		}
		if operations := arguments.Argarray; len(operations) < 4 || operations[3].GetArgop() != nfsv4.OP_GETFH {
			return nfs.Marshal(&nfsv4.Compound4res{Status: nfsv4.NFS4ERR_UNSAFE_COMPOUND})
		}
		return nfs.Marshal(&nfsv4.Compound4res{Status: nfsv4.NFS4ERR_ROFS})
	}
	clientEnd, serverEnd := net.Pipe()
	defer oncrpc.NewConn(serverEnd, oncrpc.Program{Number: nfs.ProgramNumber, Version: nfs.ProgramVersion, Handle: refuse}).Close()
	session := &Session{
		connection: &Connection{leader: oncrpc.NewConn(clientEnd), lifetime: t.Context()},
		id:         make([]byte, nfsv4.NFS4_SESSIONID_SIZE), slots: newSlotTable(1),
	}
	_, openError := session.Open(t.Context(), 1, "owner", false)
	for _, err := range []error{openError, session.CreateFile(t.Context(), 1, "file", 0), session.CreateDirectory(t.Context(), 1, "directory")} {
		if !HasStatus(err, nfsv4.NFS4ERR_ROFS) {
			t.Errorf("error = %v, expected NFS4ERR_ROFS", err)
		}
	}
}
