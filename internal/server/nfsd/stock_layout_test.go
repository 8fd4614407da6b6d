package nfsd

import (
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestLayoutsAreAlignedToLargePages(t *testing.T) {
	const pageSize, chunkSize = 64 << 10, 16 << 10
	_, address := startCluster(t)
	small, large, file := mount(t, address), newTestClient(t, dialFrom(t, "127.0.0.1", address)), newLookup("file")
	large.startSession(func(a *nfsv4.CreateSession4args) { a.CsaBackChanAttrs.CaMaxrequestsize = pageSize })

	// The first extent ends inside the second page. Another file's extent follows it on the unit.
	open := small.openFile(0)
	small.run(file, newWrite(open, 0, strings.Repeat("a", pageSize+chunkSize)))
	small.run(newOpen("other", shareBoth, 0, &nfsv4.Createhow4_UNCHECKED4{}), newWrite(currentStateID, 0, "b"))
	small.run(file, newWrite(open, pageSize+chunkSize, strings.Repeat("a", pageSize)), newClose(open))

	for _, request := range []struct {
		client            *testClient
		mode              nfsv4.Layoutiomode4
		offset, minLength uint64
		expected          base.FileRange // Empty if the request is refused.
	}{
		{small, nfsv4.LAYOUTIOMODE4_READ, 0, base.BlockSize, base.FileRange{End: pageSize + chunkSize}},
		{small, nfsv4.LAYOUTIOMODE4_READ, 0, pageSize, base.FileRange{End: pageSize}},
		{small, nfsv4.LAYOUTIOMODE4_RW, 0, pageSize, base.FileRange{End: pageSize}},
		{small, nfsv4.LAYOUTIOMODE4_READ, pageSize, pageSize, base.FileRange{}},
		{small, nfsv4.LAYOUTIOMODE4_RW, pageSize, pageSize, base.FileRange{}},
		// Linux cuts the minimum length of a read at the size that it has cached.
		{large, nfsv4.LAYOUTIOMODE4_READ, 0, base.BlockSize, base.FileRange{End: pageSize}},
		{large, nfsv4.LAYOUTIOMODE4_READ, 2 * pageSize, chunkSize, base.FileRange{}},
	} {
		open := request.client.openFile(0)
		operation := newLayoutGet(open, func(a *nfsv4.Layoutget4args) {
			a.LogaIomode, a.LogaOffset, a.LogaMinlength, a.LogaLength = request.mode, request.offset, request.minLength, 4*pageSize
		})
		if request.expected.IsEmpty() {
			request.client.expect(nfsv4.NFS4ERR_BADLAYOUT, file, operation)
			continue
		}
		grant := getLastResult[*nfsv4.NfsResop4_OP_LAYOUTGET](request.client.run(file, operation)).Oplayoutget.(*nfsv4.Layoutget4res_NFS4_OK).LogrResok4
		_, extents, err := nfs.DecodeLayout(grant.LogrLayout[0].LoContent.LocBody)
		require.NoError(t, err)
		if len(extents) != 1 || extents[0].Range != request.expected {
			t.Errorf("offset %d, minimum length %d: extents %+v, expected only %+v", request.offset, request.minLength, extents, request.expected)
		}
		request.client.run(file, newLayoutReturn(grant.LogrStateid))
	}
}

func TestLayoutsEndAtTheSizeThatTheClientMayHaveCached(t *testing.T) {
	_, address := startCluster(t)
	c, appender, file := mount(t, address), mount(t, address), newLookup("file")
	open := c.openFile(0)
	// expectLayoutEnd requires that layouts of both modes cover the block before end, and not the next.
	expectLayoutEnd := func(end uint64) {
		t.Helper()
		for _, mode := range []nfsv4.Layoutiomode4{nfsv4.LAYOUTIOMODE4_READ, nfsv4.LAYOUTIOMODE4_RW} {
			c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, func(a *nfsv4.Layoutget4args) { a.LogaIomode, a.LogaOffset = mode, end }))
			reply := c.run(file, newLayoutGet(open, func(a *nfsv4.Layoutget4args) {
				a.LogaIomode, a.LogaOffset, a.LogaLength = mode, end-base.BlockSize, 1<<20
			}))
			grant := getLastResult[*nfsv4.NfsResop4_OP_LAYOUTGET](reply).Oplayoutget.(*nfsv4.Layoutget4res_NFS4_OK).LogrResok4
			expectEqual(t, "end of the layout", grant.LogrLayout[0].LoOffset+grant.LogrLayout[0].LoLength, end)
			c.run(file, newLayoutReturn(grant.LogrStateid))
		}
	}
	c.run(file, newWrite(open, 0, strings.Repeat("a", base.BlockSize+100)))
	expectLayoutEnd(base.BlockSize)

	appender.run(file, newWrite(anonymousStateID, base.BlockSize+100, strings.Repeat("b", 2*base.BlockSize)))
	expectLayoutEnd(base.BlockSize)
	// The client may have padded a page before it learns the new size.
	c.run(file, newGetAttributes(nfs.NewBitmap(nfsv4.FATTR4_SIZE)), newWrite(open, 3*base.BlockSize+100, "a"))
	expectLayoutEnd(base.BlockSize)

	c.run(file, newClose(open))
	open = c.openFile(0)
	expectLayoutEnd(3 * base.BlockSize)

	appender.run(file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 4*base.BlockSize))
	appender.run(file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 2*base.BlockSize), newWrite(anonymousStateID, 2*base.BlockSize, strings.Repeat("b", 3*base.BlockSize)))
	expectLayoutEnd(2 * base.BlockSize)
	c.run(file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 4*base.BlockSize))
	expectLayoutEnd(4 * base.BlockSize)
}

func TestRecalledStockClientIsSentThroughTheServer(t *testing.T) {
	_, address := startCluster(t)
	holder, writer := mount(t, address), mount(t, address)
	_, grant := holder.acquireLayout()
	outcome := writer.startWrite("new")
	<-holder.callbacks
	for _, mode := range []nfsv4.Layoutiomode4{nfsv4.LAYOUTIOMODE4_READ, nfsv4.LAYOUTIOMODE4_RW} {
		holder.expect(nfsv4.NFS4ERR_BADLAYOUT, newLookup("file"), newLayoutGet(grant.LogrStateid, func(a *nfsv4.Layoutget4args) { a.LogaIomode = mode }))
	}
	holder.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	require.NoError(t, <-outcome)
}

func TestOnlyOneClientOfAHostGetsDevices(t *testing.T) {
	cluster, address := startCluster(t)
	first, second := mount(t, address), mount(t, address)
	// newDeviceRequest takes a write layout of name, and returns the GETDEVICEINFO of its device.
	newDeviceRequest := func(c *testClient, name string) nfsv4.NfsArgop4 {
		open := newOpen(name, shareDirect, 0, &nfsv4.Createhow4_UNCHECKED4{})
		reply := c.run(open, newSetAttribute(nfsv4.FATTR4_SIZE, 0, base.BlockSize), newLayoutGet(currentStateID, nil))
		grant := getLastResult[*nfsv4.NfsResop4_OP_LAYOUTGET](reply).Oplayoutget.(*nfsv4.Layoutget4res_NFS4_OK).LogrResok4
		key, extents, err := nfs.DecodeLayout(grant.LogrLayout[0].LoContent.LocBody)
		require.NoError(t, err)
		c.run(open, newClose(currentStateID))
		return newGetDeviceInfo(base.NewDeviceID(extents[0].Unit, key), 4096)
	}
	firstRequest, secondRequest := newDeviceRequest(first, "other"), newDeviceRequest(second, "file")
	first.run(firstRequest)
	second.expect(nfsv4.NFS4ERR_NOENT, secondRequest)
	second.expect(nfsv4.NFS4ERR_LAYOUTUNAVAILABLE, newLookup("file"), newLayoutGet(second.openFile(0), nil))

	// The fenced client would use its layout under any new key, until it has unmounted.
	testcluster.CallAdmin(cluster, admin.FenceHost, admin.NameRequest{Name: "stock"})
	third := mount(t, address)
	third.expect(nfsv4.NFS4ERR_LAYOUTUNAVAILABLE, newLookup("file"), newLayoutGet(third.openFile(0), nil))
	first.send(nfsv4.NFS4_OK, newDestroySession(first))
	first.send(nfsv4.NFS4_OK, &nfsv4.NfsArgop4_OP_DESTROY_CLIENTID{OpdestroyClientid: nfsv4.DestroyClientid4args{DcaClientid: first.id}})
	third.run(newDeviceRequest(third, "file"))
}

func TestReturnAfterADeviceFailureReleasesNothingBeforeARecall(t *testing.T) {
	_, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	_, grant := c.acquireLayout()
	request := newLayoutReturn(grant.LogrStateid).(*nfsv4.NfsArgop4_OP_LAYOUTRETURN)
	request.Oplayoutreturn.LoraIomode = nfsv4.LAYOUTIOMODE4_RW
	result := getLastResult[*nfsv4.NfsResop4_OP_LAYOUTRETURN](c.run(file, request)).Oplayoutreturn.(*nfsv4.Layoutreturn4res_NFS4_OK).LorrStateid
	kept, isKept := result.(*nfsv4.LayoutreturnStateid_TRUE)
	if !isKept {
		t.Fatal("the layout ended while the client may have its extents cached")
	}
	c.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	testcluster.WaitUntil(t, "a recall ends the layout", func() bool {
		reply := c.run(&nfsv4.NfsArgop4_OP_TEST_STATEID{OptestStateid: nfsv4.TestStateid4args{TsStateids: []nfsv4.Stateid4{kept.LrsStateid}}})
		statuses := getLastResult[*nfsv4.NfsResop4_OP_TEST_STATEID](reply).OptestStateid.(*nfsv4.TestStateid4res_NFS4_OK).TsrResok4.TsrStatusCodes
		return statuses[0] == nfsv4.NFS4ERR_BAD_STATEID
	})
}

func TestBufferedOpenEndsDirectWrites(t *testing.T) {
	_, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	c.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	open, grant := c.acquireLayout()
	c.run(file, newWrite(open, 0, strings.Repeat("a", base.BlockSize)))
	c.openFileWith(shareRead, 0) // It cannot dirty a page.
	c.run(file, newLayoutGet(grant.LogrStateid, nil))

	open = c.openFileWith(shareBoth, 0).Stateid
	c.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newLayoutGet(grant.LogrStateid, nil))
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, nil))
	c.run(file, newLayoutGet(open, func(a *nfsv4.Layoutget4args) { a.LogaIomode = nfsv4.LAYOUTIOMODE4_READ }))
	open = c.openFile(0)
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, nil))
	c.run(file, newClose(open))

	open = c.openFile(0)
	c.run(file, newWriteLock(open, 0, base.BlockSize), newLayoutGet(open, nil))
}

func TestOnlyAHostWithAnInitiatorNameIsOfferedALayoutType(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	expectLayoutTypes := func(expected ...uint32) {
		t.Helper()
		reply := c.run(newGetAttributes(nfs.NewBitmap(nfsv4.FATTR4_FS_LAYOUT_TYPES)))
		var encoded xdr.Encoder
		encoded.PutUint32s(expected)
		expectEqual(t, "fs_layout_types", getLastResult[*nfsv4.NfsResop4_OP_GETATTR](reply).Opgetattr.(*nfsv4.Getattr4res_NFS4_OK).Resok4.ObjAttributes.AttrVals, []byte(encoded))
	}
	expectLayoutTypes()
	applyCommand(server, metadata.PutHost{Name: "127.0.0.1", Stock: true, Addresses: []string{"127.0.0.1/32"}, InitiatorName: "iqn.2027-01.test:stock"})
	expectLayoutTypes(uint32(nfs.LayoutTypeSCSI))
}

func TestChangeAttributeVariesBesideAStockWriter(t *testing.T) {
	_, address := startCluster(t)
	writer, reader, file := mount(t, address), mount(t, address), newLookup("file")
	isChanging := func(c *testClient) bool {
		var values [2]string
		for index := range values {
			reply := c.run(file, newGetAttributes(nfs.NewBitmap(nfsv4.FATTR4_CHANGE)))
			values[index] = string(getLastResult[*nfsv4.NfsResop4_OP_GETATTR](reply).Opgetattr.(*nfsv4.Getattr4res_NFS4_OK).Resok4.ObjAttributes.AttrVals)
		}
		return values[0] != values[1]
	}
	open, _ := writer.acquireLayout()
	expectEqual(t, "variation for the reader and the writer", []bool{isChanging(reader), isChanging(writer)}, []bool{true, false})
	writer.run(file, newClose(open))
	expectEqual(t, "variation after the close", isChanging(reader), false)
}
