package nfsd

import (
	"fmt"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
)

// openInSuperblock opens "file" with the open-owner that Linux sends for the superblock with deviceNumber.
func (c *testClient) openInSuperblock(deviceNumber byte) nfsv4.Stateid4 {
	return c.runOpen(newLinuxOpen(deviceNumber))
}

func newLinuxOpen(deviceNumber byte) *nfsv4.NfsArgop4_OP_OPEN {
	request := newOpen("file", shareDirect, 0, &nfsv4.Createhow4_UNCHECKED4{}).(*nfsv4.NfsArgop4_OP_OPEN)
	request.Opopen.Owner.Owner = append([]byte("open id:"), 0, 0, 0, deviceNumber)
	return request
}

func (c *testClient) runOpen(request *nfsv4.NfsArgop4_OP_OPEN) nfsv4.Stateid4 {
	return getLastResult[*nfsv4.NfsResop4_OP_OPEN](c.run(request)).Opopen.(*nfsv4.Open4res_NFS4_OK).Resok4.Stateid
}

func TestAppendOutdatesTheSizeInAnotherSuperblock(t *testing.T) {
	_, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	first, second := c.openInSuperblock(1), c.openInSuperblock(2)
	c.run(file, newWrite(second, 0, strings.Repeat("b", 2*base.BlockSize)))
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(first, nil))
	c.run(file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 3*base.BlockSize), newClose(second))
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(first, nil))
	c.run(file, newClose(first))
	c.run(file, newLayoutGet(c.openInSuperblock(1), nil))
}

func TestSuperblocksDoNotShareALayout(t *testing.T) {
	_, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	_, grant := c.acquireLayout()
	second := c.openInSuperblock(2)
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(second, nil))
	<-c.callbacks
	c.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	mount(t, address).run(file, newWrite(anonymousStateID, 0, "a")) // It waits for the end of the recall.
	c.run(file, newLayoutGet(second, nil))
	c.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newLayoutGet(grant.LogrStateid, nil))
}

func TestTruncationByPathOutdatesTheSizeOfEveryOpen(t *testing.T) {
	_, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	open := c.openInSuperblock(1)
	c.run(file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 2*base.BlockSize))
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, nil))
	c.run(file, newClose(open))
	c.run(file, newLayoutGet(c.openInSuperblock(1), nil))
}

func TestTruncationMayLeaveTheCachedSizeUnchanged(t *testing.T) {
	for _, isGrownByAnother := range []bool{false, true} {
		t.Run(fmt.Sprint("isGrownByAnother=", isGrownByAnother), func(t *testing.T) {
			_, address := startCluster(t)
			c, file, request := mount(t, address), newLookup("file"), newLinuxOpen(1)
			other := mount(t, address)
			other.run(file, newWrite(other.openFile(0), 0, "a"))
			open := c.runOpen(request)
			if isGrownByAnother {
				other.run(file, newSetAttribute(nfsv4.FATTR4_SIZE, 0, 2*base.BlockSize))
			}
			c.run(file, &nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: nfsv4.Setattr4args{Stateid: open, ObjAttributes: newAttribute(nfsv4.FATTR4_SIZE, 0, 3*base.BlockSize)}})
			c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, nil))
		})
	}
}

func TestDirectAppendWithholdsThePagesInWhichACachedSizeMayEnd(t *testing.T) {
	for name, writes := range map[string][][2]int{
		"InOrder":   {{0, 512}, {512, 3 * base.BlockSize}},
		"Reordered": {{512, 3 * base.BlockSize}, {0, 512}},
	} {
		t.Run(name, func(t *testing.T) {
			_, address := startCluster(t)
			c, file := mount(t, address), newLookup("file")
			open := c.openInSuperblock(1)
			for _, write := range writes {
				c.run(file, newWrite(open, uint64(write[0]), strings.Repeat("a", write[1]-write[0])))
			}
			c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, nil))
			c.run(file, newLayoutGet(open, func(arguments *nfsv4.Layoutget4args) { arguments.LogaOffset = base.BlockSize }))
		})
	}
}

// fcntl(2) can set O_DIRECT after the open.
func TestAppendThroughABufferedOpenWithholdsItsPages(t *testing.T) {
	_, address := startCluster(t)
	c, file, request := mount(t, address), newLookup("file"), newLinuxOpen(1)
	request.Opopen.ShareAccess = shareBoth
	open := c.runOpen(request)
	c.run(file, newWrite(open, 0, strings.Repeat("a", 512)))
	c.run(file, newWrite(open, 512, strings.Repeat("a", 2*base.BlockSize-512)))
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, nil))
}

func TestOvertakenAppendRecallsTheLayoutOfItsLastPage(t *testing.T) {
	_, address := startCluster(t)
	c, file := mount(t, address), newLookup("file")
	open := c.runOpen(newLinuxOpen(1))
	c.run(file, newWrite(open, 512, strings.Repeat("a", 2*base.BlockSize-512)))
	c.run(file, newLayoutGet(open, nil))
	c.callbackStatus.Store(int32(nfsv4.NFS4ERR_NOMATCHING_LAYOUT))
	c.run(file, newWrite(open, 0, strings.Repeat("a", 512)))
	if len(c.callbacks) == 0 {
		t.Fatal("the WRITE was answered before a recall")
	}
	c.expect(nfsv4.NFS4ERR_BADLAYOUT, file, newLayoutGet(open, nil))
}
