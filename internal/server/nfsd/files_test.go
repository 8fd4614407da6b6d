package nfsd

import (
	"fmt"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/nfs"
)

func TestEveryAdvertisedAttributeHasAValue(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	for number := range readableAttributes.All() {
		result := getLastResult[*nfsv4.NfsResop4_OP_GETATTR](c.run(newGetAttributes(nfs.NewBitmap(number, nfsv4.FATTR4_ACL))))
		attributes := result.Opgetattr.(*nfsv4.Getattr4res_NFS4_OK).Resok4.ObjAttributes
		if mask := nfs.Bitmap(attributes.Attrmask); len(attributes.AttrVals) == 0 || !mask.Contains(number) || mask.Contains(nfsv4.FATTR4_ACL) {
			t.Errorf("attribute %d: %+v", number, attributes)
		}
	}
	c.expect(nfsv4.NFS4ERR_INVAL, newGetAttributes(nfs.NewBitmap(nfsv4.FATTR4_TIME_MODIFY_SET)))
	c.run(newSetAttribute(nfsv4.FATTR4_TIME_MODIFY_SET, 1, 0, 1234, 5), newVerify(nfsv4.FATTR4_TIME_MODIFY, 0, 1234, 5))
	c.expect(nfsv4.NFS4ERR_NOT_SAME, newVerify(nfsv4.FATTR4_TIME_MODIFY, 0, 1234, 6))
}

func TestReadDirectoryResumesAfterARemovedEntry(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	var expected, listed []string
	for index := range 20 {
		expected = append(expected, fmt.Sprint("entry", index))
		c.run(newCreateDirectory(expected[index]))
	}
	c.expect(nfsv4.NFS4ERR_TOOSMALL, newReadDirectory(0, 32))
	for cookie, isComplete := uint64(0), false; !isComplete; {
		const maxCount = 200
		page := getLastResult[*nfsv4.NfsResop4_OP_READDIR](c.run(newReadDirectory(cookie, maxCount))).Opreaddir.(*nfsv4.Readdir4res_NFS4_OK).Resok4
		if page.GetEncodedSizeBytes() > maxCount {
			t.Errorf("page has %d bytes, expected at most %d", page.GetEncodedSizeBytes(), maxCount)
		}
		for entry := page.Reply.Entries; entry != nil; entry = entry.Nextentry {
			listed, cookie = append(listed, entry.Name), entry.Cookie
			c.run(newRemove(entry.Name))
		}
		isComplete = page.Reply.Eof
	}
	expectEqual(t, "listing", listed, expected)
}

func TestPermissionsAreEnforcedByTheServer(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	unchecked := &nfsv4.Createhow4_UNCHECKED4{}
	c.run(newCreateDirectory("closed"), newSetAttribute(nfsv4.FATTR4_MODE, 0o700))
	c.run(newOpen("file", shareRead, 0, unchecked), newSetAttribute(nfsv4.FATTR4_MODE, 0o640))

	c.credential.UID, c.credential.GID = 1000, 1000
	for _, operation := range []nfsv4.NfsArgop4{newLookup("a"), newCreateDirectory("a"), newReadDirectory(0, 4096), newOpen("a", shareRead, 0, unchecked)} {
		c.expect(nfsv4.NFS4ERR_ACCESS, newLookup("closed"), operation)
	}
	for _, operation := range []nfsv4.NfsArgop4{
		newRead(anonymousStateID, 0, 1), newWrite(bypassStateID, 0, "x"),
		newSetAttribute(nfsv4.FATTR4_SIZE, 0, 1), newSetAttribute(nfsv4.FATTR4_TIME_MODIFY_SET, 0),
	} {
		c.expect(nfsv4.NFS4ERR_ACCESS, newLookup("file"), operation)
	}
	c.expect(nfsv4.NFS4ERR_ACCESS, newOpen("file", shareRead, 0, unchecked))
	c.expect(nfsv4.NFS4ERR_EXIST, newOpen("file", shareRead, 0, newExclusiveCreation(0, nfsv4.Fattr4{})))
	c.expect(nfsv4.NFS4ERR_PERM, newLookup("file"), newSetAttribute(nfsv4.FATTR4_MODE, 0o666))
	c.expect(nfsv4.NFS4ERR_PERM, newRemove("file")) // The root directory is sticky.

	c.credential.Groups = []uint32{0}
	c.expect(nfsv4.NFS4ERR_OPENMODE, newOpen("file", shareRead, 0, unchecked), newWrite(currentStateID, 0, "x"))
	c.expect(nfsv4.NFS4ERR_OPENMODE, newOpen("file", shareRead, 0, unchecked), newLayoutGet(currentStateID, nil))
	c.expect(nfsv4.NFS4ERR_ACCESS, newOpen("file", shareBoth, 0, unchecked))
}

func TestCreateModes(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	exclusive := newExclusiveCreation(1, nfsv4.Fattr4{})
	c.run(newOpen("file", shareBoth, 0, exclusive), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 4096))
	c.run(newOpen("file", shareBoth, 0, exclusive), newVerify(nfsv4.FATTR4_SIZE, 0, 4096))
	c.expect(nfsv4.NFS4ERR_EXIST, newOpen("file", shareBoth, 0, newExclusiveCreation(2, nfsv4.Fattr4{})))
	c.expect(nfsv4.NFS4ERR_INVAL, newOpen("other", shareBoth, 0, newExclusiveCreation(1, newAttribute(nfsv4.FATTR4_ACL, 0))))
	c.expect(nfsv4.NFS4ERR_INVAL, newOpen("other", shareBoth, 0, &nfsv4.Createhow4_EXCLUSIVE4{}))
	c.expect(nfsv4.NFS4ERR_EXIST, newOpen("file", shareBoth, 0, &nfsv4.Createhow4_GUARDED4{}))
	truncating := &nfsv4.Createhow4_UNCHECKED4{Createattrs: newAttribute(nfsv4.FATTR4_SIZE, 0, 0)}
	c.run(newOpen("file", shareBoth, 0, truncating), newVerify(nfsv4.FATTR4_SIZE, 0, 0))
}

func TestSharesAndLocksExcludeOtherClients(t *testing.T) {
	server := startTestServer(t)
	holder, other, file := mount(t, server.address), mount(t, server.address), newLookup("file")
	denying := holder.openFile(shareWrite)
	other.expect(nfsv4.NFS4ERR_SHARE_DENIED, newOpen("file", shareWrite, 0, &nfsv4.Createhow4_UNCHECKED4{}))
	other.expect(nfsv4.NFS4ERR_LOCKED, file, newWrite(anonymousStateID, 0, "x"))
	holder.run(file, newClose(denying))
	holder.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newRead(denying, 0, 1))

	holderOpen, otherOpen := holder.openFile(0), other.openFile(0)
	holder.run(file, newWriteLock(holderOpen, 10, nfsv4.NFS4_UINT64_MAX))
	other.expect(nfsv4.NFS4ERR_INVAL, file, newWriteLock(otherOpen, 10, nfsv4.NFS4_UINT64_MAX-1))
	denied := getLastResult[*nfsv4.NfsResop4_OP_LOCK](other.expect(nfsv4.NFS4ERR_DENIED, file, newWriteLock(otherOpen, 0, 11))).
		Oplock.(*nfsv4.Lock4res_NFS4ERR_DENIED).Denied
	expectEqual(t, "conflicting lock", []uint64{denied.Offset, denied.Length, denied.Owner.Clientid}, []uint64{10, nfsv4.NFS4_UINT64_MAX, holder.id})
	holder.run(file, newClose(holderOpen))
	other.run(file, newWriteLock(otherOpen, 0, 11))
}

func TestWriteOnlyOpenDoesNotBypassDenyRead(t *testing.T) {
	server := startTestServer(t)
	holder, writer, file := mount(t, server.address), mount(t, server.address), newLookup("file")
	denying, writeOnly := holder.openFile(shareRead), writer.openFileWith(shareWrite, 0).Stateid
	writer.expect(nfsv4.NFS4ERR_LOCKED, file, newRead(writeOnly, 0, 1))
	for _, mode := range []nfsv4.Layoutiomode4{nfsv4.LAYOUTIOMODE4_READ, nfsv4.LAYOUTIOMODE4_RW} {
		writer.expect(nfsv4.NFS4ERR_LAYOUTUNAVAILABLE, file, newLayoutGet(writeOnly, func(a *nfsv4.Layoutget4args) { a.LogaIomode = mode }))
	}
	holder.run(file, newClose(denying))
	writer.expect(nfsv4.NFS4ERR_NXIO, file, &nfsv4.NfsArgop4_OP_SEEK{Opseek: nfsv4.Seek4args{SaStateid: writeOnly}})
}

func TestCurrentStateIDStandsForTheLatestVersionExceptInClose(t *testing.T) {
	c, open := mount(t, startTestServer(t).address), newOpen("file", shareBoth, 0, &nfsv4.Createhow4_UNCHECKED4{})
	withOldStateID := func(operation nfsv4.NfsArgop4) []nfsv4.NfsArgop4 {
		return []nfsv4.NfsArgop4{open, &nfsv4.NfsArgop4_OP_SAVEFH{}, &nfsv4.NfsArgop4_OP_PUTROOTFH{}, open, &nfsv4.NfsArgop4_OP_RESTOREFH{}, operation}
	}
	c.run(withOldStateID(newWriteLock(currentStateID, 0, 1))...)
	c.expect(nfsv4.NFS4ERR_OLD_STATEID, withOldStateID(newClose(currentStateID))...)
}

func TestLockNeedsTheKindOfStateIDThatItsLockerNames(t *testing.T) {
	c, file := mount(t, startTestServer(t).address), newLookup("file")
	open := c.openFile(0)
	newExistingOwnerLock := func(id nfsv4.Stateid4) nfsv4.NfsArgop4 {
		return &nfsv4.NfsArgop4_OP_LOCK{Oplock: nfsv4.Lock4args{
			Locktype: nfsv4.READ_LT, Length: 1, Locker: &nfsv4.Locker4_FALSE{LockOwner: nfsv4.ExistLockOwner4{LockStateid: id}},
		}}
	}
	c.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newExistingOwnerLock(open))
	c.expect(nfsv4.NFS4ERR_BAD_STATEID, file, newWriteLock(open, 0, 1), newWriteLock(currentStateID, 0, 1))
	c.run(file, newWriteLock(open, 0, 1), newExistingOwnerLock(currentStateID))
}

func TestEveryDelegationRequestGetsAReason(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	for bits, expected := range map[uint32]nfsv4.OpenDelegationType4{
		0:                                        nfsv4.OPEN_DELEGATE_NONE,
		nfsv4.OPEN4_SHARE_ACCESS_WANT_READ_DELEG: nfsv4.OPEN_DELEGATE_NONE_EXT,
		nfsv4.OPEN4_SHARE_ACCESS_WANT_PUSH_DELEG_WHEN_UNCONTENDED: nfsv4.OPEN_DELEGATE_NONE_EXT,
	} {
		expectEqual(t, fmt.Sprintf("delegation type for %#x", bits), c.openFileWith(shareRead|bits, 0).Delegation.GetDelegationType(), expected)
	}
}

func TestSeekReportsTheEndOfTheFile(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	c.openFile(0)
	reply := c.run(newLookup("file"), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 100), &nfsv4.NfsArgop4_OP_SEEK{Opseek: nfsv4.Seek4args{SaWhat: nfsv4.NFS4_CONTENT_DATA}})
	expectEqual(t, "search for data in a hole", getLastResult[*nfsv4.NfsResop4_OP_SEEK](reply).Opseek.(*nfsv4.Seek4res_NFS4_OK).Resok4, nfsv4.SeekRes4{SrEof: true, SrOffset: 100})
}

func TestOperationsOnTheWrongFileGiveTheSpecifiedStatus(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	c.run(newCreateSymlink("link", "target"))
	c.run(newCreateDirectory("empty"))
	c.run(newCreateDirectory("full"), newCreateDirectory("entry"))
	for _, name := range []string{"link", "empty"} {
		c.expect(nfsv4.NFS4ERR_WRONG_TYPE, newLookup(name), newLayoutGet(anonymousStateID, nil))
		c.expect(nfsv4.NFS4ERR_WRONG_TYPE, newLookup(name), &nfsv4.NfsArgop4_OP_ALLOCATE{Opallocate: nfsv4.Allocate4args{AaLength: 1}})
		c.expect(nfsv4.NFS4ERR_WRONG_TYPE, newLookup(name), &nfsv4.NfsArgop4_OP_DEALLOCATE{Opdeallocate: nfsv4.Deallocate4args{DaLength: 1}})
	}
	c.expect(nfsv4.NFS4ERR_NOTDIR, newLookup("link"), &nfsv4.NfsArgop4_OP_SECINFO{Opsecinfo: nfsv4.Secinfo4args{Name: "a"}})
	c.expect(nfsv4.NFS4ERR_EXIST, &nfsv4.NfsArgop4_OP_SAVEFH{}, &nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "empty", Newname: "full"}})
	c.expect(nfsv4.NFS4ERR_INVAL, newCreateSymlink("latin", "caf\xe9"))
}
