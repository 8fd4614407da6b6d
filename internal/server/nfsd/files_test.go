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
	c.expect(nfsv4.NFS4ERR_EXIST, newOpen("file", shareRead, 0, &nfsv4.Createhow4_EXCLUSIVE4{}))
	c.expect(nfsv4.NFS4ERR_PERM, newLookup("file"), newSetAttribute(nfsv4.FATTR4_MODE, 0o666))
	c.expect(nfsv4.NFS4ERR_PERM, newRemove("file")) // The root directory is sticky.

	c.credential.Groups = []uint32{0}
	c.expect(nfsv4.NFS4ERR_OPENMODE, newOpen("file", shareRead, 0, unchecked), newWrite(currentStateID, 0, "x"))
	c.expect(nfsv4.NFS4ERR_OPENMODE, newOpen("file", shareRead, 0, unchecked), newLayoutGet(currentStateID, nil))
	c.expect(nfsv4.NFS4ERR_ACCESS, newOpen("file", shareBoth, 0, unchecked))
}

func TestCreateModes(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	exclusive := &nfsv4.Createhow4_EXCLUSIVE4{Createverf: [8]byte{1}}
	c.run(newOpen("file", shareBoth, 0, exclusive), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 4096))
	c.run(newOpen("file", shareBoth, 0, exclusive), newVerify(nfsv4.FATTR4_SIZE, 0, 4096))
	c.expect(nfsv4.NFS4ERR_EXIST, newOpen("file", shareBoth, 0, &nfsv4.Createhow4_EXCLUSIVE4{}))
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
