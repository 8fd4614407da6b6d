package nfsd

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startCluster starts real servers and a unit. It returns the NFS address of a
// follower, so these tests also cover the relay.
func startCluster(t *testing.T) (*testcluster.Cluster, string) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime.Duration = server.IdleFenceTimeout.Duration
		server.StockHosts = []config.StockHost{{
			Name: "stock", Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, InitiatorName: "iqn.2027-01.test:stock",
		}}
	}})
	follower := cluster.Servers[0]
	if follower == cluster.GetLeader() {
		follower = cluster.Servers[1]
	}
	testcluster.WaitUntil(t, "the follower knows the stock host", func() bool {
		_, err := newTestClient(t, dialFrom(t, "127.0.0.1", follower.NFSAddress)).trySend()
		return err == nil
	})
	return cluster, follower.NFSAddress
}

// acquireLayout creates "file" with one block and returns its open stateid and a write layout.
func (c *testClient) acquireLayout() (nfsv4.Stateid4, nfsv4.Layoutget4resok) {
	open := c.openFile(0)
	reply := c.run(newLookup("file"), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 4096), newLayoutGet(open, nil))
	return open, getLastResult[*nfsv4.NfsResop4_OP_LAYOUTGET](reply).Oplayoutget.(*nfsv4.Layoutget4res_NFS4_OK).LogrResok4
}

// startWrite sends a WRITE to "file" and returns a channel for its outcome.
func (c *testClient) startWrite(data string) <-chan error {
	return c.startRequest(newLookup("file"), newWrite(anonymousStateID, 0, data))
}

func (c *testClient) readFile(offset uint64, count uint32) nfsv4.Read4resok {
	reply := c.run(newLookup("file"), newRead(anonymousStateID, offset, count))
	return getLastResult[*nfsv4.NfsResop4_OP_READ](reply).Opread.(*nfsv4.Read4res_NFS4_OK).Resok4
}

func TestWritesOfOneCompoundApplyInOrder(t *testing.T) {
	_, address := startCluster(t)
	c := mount(t, address)
	open := c.openFile(0)
	reply := c.run(newLookup("file"), newWrite(open, 2, "aaaaa"), newWrite(open, 3, "bb"), newWrite(anonymousStateID, 4, "c"), &nfsv4.NfsArgop4_OP_COMMIT{})
	expectEqual(t, "result count", len(reply.Resarray), 7)
	expectEqual(t, "whole file", c.readFile(0, 1<<31), nfsv4.Read4resok{Eof: true, Data: []byte("\x00\x00abcaa")})
	expectEqual(t, "middle of the file", c.readFile(3, 1), nfsv4.Read4resok{Data: []byte("b")})
	c.expect(nfsv4.NFS4ERR_FBIG, newLookup("file"), newWrite(open, nfsv4.NFS4_UINT64_MAX-1, "xyz"))
}

func TestLargeAndBatchedWrites(t *testing.T) {
	_, address := startCluster(t)
	c, file := newTestClient(t, dialFrom(t, "127.0.0.1", address)), newLookup("file")
	c.startSession(func(a *nfsv4.CreateSession4args) { a.CsaForeChanAttrs.CaMaxresponsesizeCached = 150 })
	open := c.openFile(0)

	// The cache has space for the results of two writes, so the third must not run.
	c.sequence.SaCachethis = true
	reply := c.expect(nfsv4.NFS4ERR_REP_TOO_BIG_TO_CACHE, file, newWrite(open, 0, "a"), newWrite(open, 1, "b"), newWrite(open, 2, "c"))
	expectEqual(t, "result count", len(reply.Resarray), 6)
	c.sequence.SaCachethis = false
	expectEqual(t, "data", c.readFile(0, 3).Data, []byte("ab"))

	c.run(file, newWrite(open, 0, strings.Repeat("x", nfs.MaxIOSize)+"y"))
	expectEqual(t, "data beyond maxwrite", c.readFile(nfs.MaxIOSize, 1).Data, []byte("y"))
}

func TestRequestWithUncachedReplyDoesNotRunAgain(t *testing.T) {
	_, address := startCluster(t)
	c, other := mount(t, address), mount(t, address)
	open := c.openFile(0)
	request := c.newRequest(newLookup("file"), newWrite(open, 0, strings.Repeat("a", 2*maxCachedReplySize)), newRead(open, 0, 2*maxCachedReplySize))
	c.send(nfsv4.NFS4_OK, request...)
	require.NoError(t, <-other.startWrite("b"))
	expectEqual(t, "result count", len(c.send(nfsv4.NFS4ERR_RETRY_UNCACHED_REP, request...).Resarray), 2)
	expectEqual(t, "data", c.readFile(0, 2).Data, []byte("ba"))
}

func TestLayoutOperationsValidateTheirStateID(t *testing.T) {
	_, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	open, ended := c.acquireLayout()
	c.run(file, newLayoutReturn(ended.LogrStateid))
	_, held := c.acquireLayout()
	withoutSequence := nfsv4.Stateid4{Other: held.LogrStateid.Other}
	c.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newLayoutGet(withoutSequence, nil))
	for _, id := range []nfsv4.Stateid4{withoutSequence, ended.LogrStateid, open} {
		c.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newLayoutReturn(id))
	}
	c.expect(nfsv4.NFS4ERR_INVAL, newBulkReturn(nfsv4.LAYOUTRETURN4_ALL, true))
	c.send(nfsv4.NFS4ERR_NOFILEHANDLE, c.newRequest()[0], newBulkReturn(nfsv4.LAYOUTRETURN4_FSID, false))

	// The return of the last range leaves no current stateid.
	reply := c.expect(nfsv4.NFS4ERR_BAD_STATEID,
		newOpen("file", shareDirect, 0, &nfsv4.Createhow4_UNCHECKED4{}), newLayoutReturn(held.LogrStateid), newRead(currentStateID, 0, 1))
	expectEqual(t, "result count", len(reply.Resarray), 5)

	reader := mount(t, address)
	readOnly := reader.openFileWith(shareRead, 0).Stateid
	reply = reader.expect(nfsv4.NFS4ERR_BADLAYOUT,
		file, newLayoutGet(readOnly, func(a *nfsv4.Layoutget4args) { a.LogaIomode = nfsv4.LAYOUTIOMODE4_READ }), newLayoutCommit(currentStateID))
	expectEqual(t, "result count", len(reply.Resarray), 5)
}

func TestLayoutReturnIsRetransmittedAfterAFailover(t *testing.T) {
	cluster, address := startCluster(t)
	c := mount(t, address)
	_, grant := c.acquireLayout()
	request := c.newRequest(newLookup("file"), newLayoutReturn(grant.LogrStateid))
	c.send(nfsv4.NFS4_OK, request...)
	c.reconnectAfterFailover(t, cluster, address)
	c.send(nfsv4.NFS4_OK, request...)
}

func TestQueuedLayoutRequestRespectsALaterDenyMode(t *testing.T) {
	_, address := startCluster(t)
	holder, requester, file := mount(t, address), mount(t, address), newLookup("file")
	holder.acquireLayout()
	outcome := requester.startRequest(file, newLayoutGet(requester.openFileWith(shareDirect&^shareRead, 0).Stateid, nil))
	<-holder.callbacks
	holder.openFile(shareRead)
	holder.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	if err := <-outcome; !errors.Is(err, nfs.Error(nfsv4.NFS4ERR_LAYOUTUNAVAILABLE)) {
		t.Errorf("queued LAYOUTGET: error = %v, expected NFS4ERR_LAYOUTUNAVAILABLE", err)
	}
}

func TestLayoutOfAStockClient(t *testing.T) {
	cluster, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	open, grant := c.acquireLayout()
	key, extents, err := nfs.DecodeLayout(grant.LogrLayout[0].LoContent.LocBody)
	if err != nil || len(extents) != 1 || extents[0].State != base.ReadWriteData || extents[0].Range != (base.FileRange{End: 4096}) {
		t.Fatalf("extents %+v, error %v; expected committed storage up to the size", extents, err)
	}
	device := base.NewDeviceID(extents[0].Unit, key)
	tooSmall := getLastResult[*nfsv4.NfsResop4_OP_GETDEVICEINFO](c.expect(nfsv4.NFS4ERR_TOOSMALL, newGetDeviceInfo(device, 8)))
	minCount := tooSmall.Opgetdeviceinfo.(*nfsv4.Getdeviceinfo4res_NFS4ERR_TOOSMALL).GdirMincount
	info := getLastResult[*nfsv4.NfsResop4_OP_GETDEVICEINFO](c.run(newGetDeviceInfo(device, minCount))).Opgetdeviceinfo.(*nfsv4.Getdeviceinfo4res_NFS4_OK)
	expectEqual(t, "size of GETDEVICEINFO4resok", info.GdirResok4.GetEncodedSizeBytes(), int(minCount))
	mount(t, address).expect(nfsv4.NFS4ERR_NOENT, newGetDeviceInfo(device, 4096))

	for expected, configure := range map[nfsv4.Nfsstat4]func(*nfsv4.Layoutget4args){
		nfsv4.NFS4ERR_BADLAYOUT:          func(a *nfsv4.Layoutget4args) { a.LogaOffset = 4096 },
		nfsv4.NFS4ERR_BADIOMODE:          func(a *nfsv4.Layoutget4args) { a.LogaIomode = nfsv4.LAYOUTIOMODE4_ANY },
		nfsv4.NFS4ERR_UNKNOWN_LAYOUTTYPE: func(a *nfsv4.Layoutget4args) { a.LogaLayoutType = nfsv4.LAYOUT4_BLOCK_VOLUME },
		nfsv4.NFS4ERR_INVAL:              func(a *nfsv4.Layoutget4args) { a.LogaLength = 1 },
		nfsv4.NFS4ERR_TOOSMALL:           func(a *nfsv4.Layoutget4args) { a.LogaMaxcount = 64 },
		nfsv4.NFS4ERR_BAD_STATEID:        func(a *nfsv4.Layoutget4args) { a.LogaStateid = anonymousStateID },
	} {
		c.expect(expected, file, newLayoutGet(open, configure))
	}

	// A return that answers no recall, such as after a device error, takes effect at once.
	c.run(file, newLayoutReturn(grant.LogrStateid))
	c.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newLayoutGet(grant.LogrStateid, nil))

	open, grant = c.acquireLayout()
	testcluster.CallAdmin(cluster, admin.FenceHost, admin.NameRequest{Name: "stock"})
	c.run(file, newLayoutCommit(grant.LogrStateid))
	c.expect(nfsv4.NFS4ERR_NOENT, newGetDeviceInfo(device, 4096))
	c.expect(nfsv4.NFS4ERR_LAYOUTUNAVAILABLE, file, newLayoutGet(open, nil))
}

func TestStockLayoutIsRecalledAgainAfterItsReturn(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	_, grant := holder.acquireLayout()
	outcome := writer.startWrite("new")

	// receiveRecall skips repetitions of earlier recalls.
	receiveRecall := func(after nfsv4.Stateid4) nfsv4.Stateid4 {
		for {
			callback := <-holder.callbacks
			id := callback.Argarray[1].(*nfsv4.NfsCbArgop4_OP_CB_LAYOUTRECALL).Opcblayoutrecall.CloraRecall.(*nfsv4.Layoutrecall4_LAYOUTRECALL4_FILE).LorLayout.LorStateid
			if id.Seqid == after.Seqid+1 {
				sequence := callback.Argarray[0].(*nfsv4.NfsCbArgop4_OP_CB_SEQUENCE).Opcbsequence
				expectEqual(t, "referring calls", sequence.CsaReferringCallLists, []nfsv4.ReferringCallList4{{
					RclSessionid: holder.sequence.SaSessionid, RclReferringCalls: []nfsv4.ReferringCall4{{RcSequenceid: holder.sequence.SaSequenceid}},
				}})
				return id
			}
		}
	}
	reply := holder.run(newLookup("file"), newLayoutReturn(receiveRecall(grant.LogrStateid)))
	returned := getLastResult[*nfsv4.NfsResop4_OP_LAYOUTRETURN](reply).Oplayoutreturn.(*nfsv4.Layoutreturn4res_NFS4_OK).LorrStateid
	receiveRecall(returned.(*nfsv4.LayoutreturnStateid_TRUE).LrsStateid)
	expectEqual(t, "data before NFS4ERR_NOMATCHING_LAYOUT", holder.readFile(0, 3).Data, make([]byte, 3))

	holder.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	require.NoError(t, <-outcome)
	expectEqual(t, "data after it", holder.readFile(0, 3).Data, []byte("new"))
}

func TestDestroySessionEndsItsQueuedWrite(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	open, grant := holder.acquireLayout()
	outcome := writer.startWrite("new")
	<-holder.callbacks
	writer.send(nfsv4.NFS4_OK, newDestroySession(writer))
	holder.run(newLookup("file"), newClose(open), newLayoutReturn(grant.LogrStateid))
	if err := <-outcome; !errors.Is(err, nfs.Error(nfsv4.NFS4ERR_BADSESSION)) {
		t.Errorf("queued write: error = %v, expected NFS4ERR_BADSESSION", err)
	}
	expectEqual(t, "data", holder.readFile(0, 3).Data, make([]byte, 3))
}
