package nfsd

import (
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestBlockedLockIsNotifiedAtTheUnlock(t *testing.T) {
	server := startTestServer(t)
	holder, waiter, file := mount(t, server.address), mount(t, server.address), newLookup("file")
	held := holder.lockFirstByte("file")
	blocking := &nfsv4.NfsArgop4_OP_LOCK{Oplock: nfsv4.Lock4args{Locktype: nfsv4.WRITEW_LT, Length: 1, Locker: &nfsv4.Locker4_TRUE{
		OpenOwner: nfsv4.OpenToLockOwner4{OpenStateid: waiter.openFile(0), LockOwner: nfsv4.StateOwner4{Owner: []byte("owner")}},
	}}}
	waiter.expect(nfsv4.NFS4ERR_DENIED, file, blocking)
	expectEqual(t, "count of files with a waiter", len(server.getTerm().lockWaiters.listFiles()), 1)
	holder.run(file, &nfsv4.NfsArgop4_OP_LOCKU{Oplocku: nfsv4.Locku4args{Locktype: nfsv4.WRITE_LT, LockStateid: held, Length: 1}})

	testcluster.WaitUntil(t, "the waiter gets a callback", func() bool { return len(waiter.callbacks) > 0 })
	notification := (<-waiter.callbacks).Argarray[1].(*nfsv4.NfsCbArgop4_OP_CB_NOTIFY_LOCK).OpcbnotifyLock
	expectEqual(t, "lock-owner", notification.CnlaLockOwner, nfsv4.StateOwner4{Clientid: waiter.id, Owner: []byte("owner")})
	waiter.run(file, blocking)
}
