package nfsd

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func applyCommand[R any](server *testServer, command metadata.Command[R]) R {
	server.t.Helper()
	result, err := metastore.Propose(server.getTerm().coordinator.Leader, command)
	require.NoError(server.t, err)
	return result
}

// lockFirstByte opens or creates name, and returns the stateid of a write lock on it.
func (c *testClient) lockFirstByte(name string) nfsv4.Stateid4 {
	c.t.Helper()
	reply := c.run(newOpen(name, shareBoth, 0, &nfsv4.Createhow4_UNCHECKED4{}), newWriteLock(currentStateID, 0, 1))
	return getLastResult[*nfsv4.NfsResop4_OP_LOCK](reply).Oplock.(*nfsv4.Lock4res_NFS4_OK).Resok4.LockStateid
}

func TestLockConflictRevokesOnlyTheLapsedOwnersStateOfThatFile(t *testing.T) {
	server := startTestServer(t)
	server.leaseTime = time.Nanosecond
	server.failOver()
	holder, reader, contender := mount(t, server.address), mount(t, server.address), mount(t, server.address)
	contested, unrelated, open := holder.lockFirstByte("file"), holder.lockFirstByte("other"), reader.openFile(0)
	testcluster.WaitUntil(t, "the lease has ended", func() bool {
		return server.getTerm().coordinator.GetSilenceTime(base.ClientID(holder.id)) >= server.leaseTime
	})
	contender.lockFirstByte("file")
	holder.expect(nfsv4.NFS4ERR_BAD_STATEID, newLookup("file"), newWrite(contested, 0, ""))
	holder.run(newLookup("other"), newWrite(unrelated, 0, ""))
	reader.run(newLookup("file"), newWrite(open, 0, ""))
}

func TestExpiredClientCannotRecoverItsOpenOfARevokedImage(t *testing.T) {
	server := startTestServer(t)
	c, image := mount(t, server.address), applyCommand(server, metadata.CreateImage{Directory: metadata.RootID, Name: "file"})
	c.openFile(0)
	applyCommand(server, metadata.RevokeAttachments{File: image.ID})
	applyCommand(server, metadata.ExpireClient{Client: base.ClientID(c.id)})
	c.startSession(nil)
	c.expect(nfsv4.NFS4ERR_STALE, newLookup("file"), &nfsv4.NfsArgop4_OP_OPEN{Opopen: nfsv4.Open4args{
		ShareAccess: shareBoth, Openhow: &nfsv4.Openflag4_default{}, Claim: &nfsv4.OpenClaim4_CLAIM_FH{},
	}})
	c.openFile(0)
}

func TestRecoveryByNameIsRefusedForEachOwner(t *testing.T) {
	server := startTestServer(t)
	c, image := mount(t, server.address), applyCommand(server, metadata.CreateImage{Directory: metadata.RootID, Name: "file"})
	newOpenByName := func(owner string) nfsv4.NfsArgop4 {
		return &nfsv4.NfsArgop4_OP_OPEN{Opopen: nfsv4.Open4args{
			ShareAccess: shareBoth, Owner: nfsv4.StateOwner4{Owner: []byte("open id:" + owner)},
			Openhow: &nfsv4.Openflag4_default{}, Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: "file"},
		}}
	}
	first, second := newOpenByName("0000first"), newOpenByName("0000second")
	c.run(first)
	c.run(second)
	applyCommand(server, metadata.RevokeAttachments{File: image.ID})
	applyCommand(server, metadata.ExpireClient{Client: base.ClientID(c.id)})
	c.startSession(nil)
	c.expect(nfsv4.NFS4ERR_STALE, first)
	c.expect(nfsv4.NFS4ERR_STALE, second)
	c.run(first) // Only a new open is repeated.
}

func TestRetransmissionOnAnExpiredSessionFailsIfItHasChangedAFile(t *testing.T) {
	file, create := newLookup("file"), &nfsv4.Createhow4_UNCHECKED4{}
	openExisting := &nfsv4.NfsArgop4_OP_OPEN{Opopen: nfsv4.Open4args{
		ShareAccess: shareBoth, Openhow: &nfsv4.Openflag4_default{}, Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: "file"},
	}}
	for name, test := range map[string]struct {
		operations                      []nfsv4.NfsArgop4
		expected, expectedWithoutRecord nfsv4.Nfsstat4
	}{
		"empty write": {[]nfsv4.NfsArgop4{file, newWrite(anonymousStateID, 0, "")}, nfsv4.NFS4ERR_BADSESSION, nfsv4.NFS4ERR_IO},
		"truncation":  {[]nfsv4.NfsArgop4{file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 0)}, nfsv4.NFS4ERR_IO, nfsv4.NFS4ERR_IO},
		"removal":     {[]nfsv4.NfsArgop4{newRemove("file")}, nfsv4.NFS4ERR_IO, nfsv4.NFS4ERR_IO},
		"creation":    {[]nfsv4.NfsArgop4{newOpen("new", shareBoth, 0, create)}, nfsv4.NFS4ERR_IO, nfsv4.NFS4ERR_IO},
		"lock":        {[]nfsv4.NfsArgop4{newOpen("file", shareBoth, 0, create), newWriteLock(currentStateID, 0, 1)}, nfsv4.NFS4ERR_BADSESSION, nfsv4.NFS4ERR_IO},
		"open":        {[]nfsv4.NfsArgop4{openExisting}, nfsv4.NFS4ERR_BADSESSION, nfsv4.NFS4ERR_BADSESSION},
		"lookup":      {[]nfsv4.NfsArgop4{file}, nfsv4.NFS4ERR_BADSESSION, nfsv4.NFS4ERR_BADSESSION},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t)
			c := mount(t, server.address)
			c.openFile(0)
			request := c.newRequest(test.operations...)
			c.send(nfsv4.NFS4_OK, request...)
			applyCommand(server, metadata.ExpireClient{Client: base.ClientID(c.id)})
			c.send(test.expected, request...)
			c.expect(nfsv4.NFS4ERR_BADSESSION, test.operations...) // The slot's next request has had no effect.

			newTestClient(t, dialFrom(t, "127.0.0.2", server.address)).send(test.expectedWithoutRecord, request...)
			other := mount(t, server.address)
			for range 128 { // These evict the record.
				applyCommand(server, metadata.ExpireClient{Client: base.ClientID(other.id)})
				other.startSession(nil)
			}
			c.send(test.expectedWithoutRecord, request...)
		})
	}
}

func TestRetransmissionOfAnInterruptedWriteFailsAfterAnExpiry(t *testing.T) {
	server := startTestServer(t)
	c, file := mount(t, server.address), applyCommand(server, metadata.CreateImage{Directory: metadata.RootID, Name: "file", Shared: true})
	request := c.newRequest(newLookup("file"), newWrite(anonymousStateID, 0, "a"))
	id := metadata.RequestID{Session: c.sequence.SaSessionid, Slot: c.sequence.SaSlotid, Sequence: c.sequence.SaSequenceid, OperationIndex: uint32(len(request) - 1)}
	_, err := coordinator.Propose(server.getTerm().coordinator, id, metadata.BeginWrite{File: file.ID, Remaining: metadata.RangeSet{{End: 1}}})
	require.NoError(t, err)
	server.failOver()
	applyCommand(server, metadata.ExpireClient{Client: base.ClientID(c.id)})
	c.attach(dialFrom(t, "127.0.0.1", server.address))
	for range 2 { // Its reply can be lost too.
		c.send(nfsv4.NFS4ERR_IO, request...)
	}
}

func TestFilehandleOfAnotherHistoryIsStale(t *testing.T) {
	server := startTestServer(t)
	server.config.Store.BeginHistory(base.History{ID: 0x1234_5678_9abc})
	c := mount(t, server.address)
	c.openFile(0)
	handle := getLastResult[*nfsv4.NfsResop4_OP_GETFH](c.run(newLookup("file"), &nfsv4.NfsArgop4_OP_GETFH{})).Opgetfh.(*nfsv4.Getfh4res_NFS4_OK).Resok4.Object
	putFilehandle := &nfsv4.NfsArgop4_OP_PUTFH{Opputfh: nfsv4.Putfh4args{Object: handle}}
	c.run(putFilehandle, newGetAttributes(nil))
	server.config.Store.BeginHistory(base.History{ID: 0xfedc_ba98_7654})
	c.expect(nfsv4.NFS4ERR_STALE, putFilehandle, newGetAttributes(nil))
}

func TestBlockedDrainDelaysNoLeaseRenewal(t *testing.T) {
	server := startTestServer(t)
	c, current := mount(t, server.address), server.getTerm()
	deleted := current.findLoadedSession(c.sequence.SaSessionid)
	applyCommand(server, metadata.ExpireClient{Client: base.ClientID(c.id)})
	require.NoError(t, deleted.runOperation(func() error {
		var hasReturned atomic.Bool
		go func() {
			current.maintainSessions()
			hasReturned.Store(true)
		}()
		testcluster.WaitUntil(t, "maintainSessions returns while an operation of a deleted session runs", hasReturned.Load)
		return nil
	}))
	testcluster.WaitUntil(t, "the session is unloaded", func() bool { return current.findLoadedSession(deleted.id) == nil })
}
