package nfsd

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// nominalFileCapacity is reported as files_total. The number of files is limited only by memory.
const nominalFileCapacity = math.MaxUint32

// readableAttributes is the set that attributeEncoder implements.
var readableAttributes = nfs.NewBitmap(
	nfsv4.FATTR4_SUPPORTED_ATTRS, nfsv4.FATTR4_TYPE, nfsv4.FATTR4_FH_EXPIRE_TYPE, nfsv4.FATTR4_CHANGE, nfsv4.FATTR4_SIZE,
	nfsv4.FATTR4_LINK_SUPPORT, nfsv4.FATTR4_SYMLINK_SUPPORT, nfsv4.FATTR4_NAMED_ATTR, nfsv4.FATTR4_FSID,
	nfsv4.FATTR4_UNIQUE_HANDLES, nfsv4.FATTR4_LEASE_TIME, nfsv4.FATTR4_RDATTR_ERROR, nfsv4.FATTR4_ACLSUPPORT,
	nfsv4.FATTR4_CANSETTIME, nfsv4.FATTR4_CASE_INSENSITIVE, nfsv4.FATTR4_CASE_PRESERVING, nfsv4.FATTR4_CHOWN_RESTRICTED,
	nfsv4.FATTR4_FILEHANDLE, nfsv4.FATTR4_FILEID, nfsv4.FATTR4_FILES_AVAIL, nfsv4.FATTR4_FILES_FREE, nfsv4.FATTR4_FILES_TOTAL,
	nfsv4.FATTR4_HOMOGENEOUS, nfsv4.FATTR4_MAXFILESIZE, nfsv4.FATTR4_MAXLINK, nfsv4.FATTR4_MAXNAME, nfsv4.FATTR4_MAXREAD,
	nfsv4.FATTR4_MAXWRITE, nfsv4.FATTR4_MODE, nfsv4.FATTR4_NO_TRUNC, nfsv4.FATTR4_NUMLINKS, nfsv4.FATTR4_OWNER,
	nfsv4.FATTR4_OWNER_GROUP, nfsv4.FATTR4_RAWDEV, nfsv4.FATTR4_SPACE_AVAIL, nfsv4.FATTR4_SPACE_FREE, nfsv4.FATTR4_SPACE_TOTAL,
	nfsv4.FATTR4_SPACE_USED, nfsv4.FATTR4_TIME_ACCESS, nfsv4.FATTR4_TIME_CREATE, nfsv4.FATTR4_TIME_DELTA,
	nfsv4.FATTR4_TIME_METADATA, nfsv4.FATTR4_TIME_MODIFY, nfsv4.FATTR4_MOUNTED_ON_FILEID, nfsv4.FATTR4_FS_LAYOUT_TYPES,
	nfsv4.FATTR4_LAYOUT_BLKSIZE, nfsv4.FATTR4_SUPPATTR_EXCLCREAT, nfsv4.FATTR4_FS_CHARSET_CAP,
)

// getAttributes is GETATTR (RFC 8881 §18.7).
func (c *compound) getAttributes(arguments *nfsv4.Getattr4args) error {
	selected, err := selectAttributes(arguments.AttrRequest)
	if err != nil {
		return err
	}
	return c.viewCurrentFile(func(state *metadata.State, file metadata.File) error {
		c.encodeAttributes(state, file, selected)
		return nil
	})
}

// verifySame is VERIFY (RFC 8881 §18.31).
func (c *compound) verifySame(arguments *nfsv4.Verify4args) error {
	return c.compareAttributes(arguments.ObjAttributes, nfsv4.NFS4_OK, nfsv4.NFS4ERR_NOT_SAME)
}

// verifyDifferent is NVERIFY (RFC 8881 §18.15).
func (c *compound) verifyDifferent(arguments *nfsv4.Nverify4args) error {
	return c.compareAttributes(arguments.ObjAttributes, nfsv4.NFS4ERR_SAME, nfsv4.NFS4_OK)
}

func (c *compound) compareAttributes(expected nfsv4.Fattr4, sameStatus, differentStatus nfsv4.Nfsstat4) error {
	if err := checkAttributeMask(expected.Attrmask, readableAttributes); err != nil {
		return err
	}
	if nfs.Bitmap(expected.Attrmask).Contains(nfsv4.FATTR4_RDATTR_ERROR) {
		return fmt.Errorf("%w: rdattr_error cannot be compared", metadata.ErrInvalid)
	}
	return c.viewCurrentFile(func(state *metadata.State, file metadata.File) error {
		var actual xdr.Encoder
		c.newAttributeEncoder(&actual, state, file).encodeValues(expected.Attrmask)
		if bytes.Equal(actual, expected.AttrVals) {
			return nfs.CheckStatus(sameStatus)
		}
		return nfs.CheckStatus(differentStatus)
	})
}

// selectAttributes returns the supported part of requested, which must name no write-only attribute.
func selectAttributes(requested nfs.Bitmap) (nfs.Bitmap, error) {
	selected := requested.Intersect(supportedAttributes)
	return selected, checkAttributeMask(selected, readableAttributes)
}

// checkAttributeMask fails unless mask is a subset of allowed.
func checkAttributeMask(mask, allowed nfs.Bitmap) error {
	for number := range mask.All() {
		if !supportedAttributes.Contains(number) {
			return nfs.Error(nfsv4.NFS4ERR_ATTRNOTSUPP)
		}
		if !allowed.Contains(number) {
			return fmt.Errorf("%w: attribute %d is not valid in this operation", metadata.ErrInvalid, number)
		}
	}
	return nil
}

// encodeAttributes appends a fattr4.
func (c *compound) encodeAttributes(state *metadata.State, file metadata.File, selected nfs.Bitmap) {
	c.results.PutUint32s(selected)
	lengthOffset := c.reserveWord()
	c.newAttributeEncoder(&c.results, state, file).encodeValues(selected)
	c.fillWord(lengthOffset, uint32(len(c.results)-lengthOffset-wordSize))
}

// attributeEncoder appends attribute values of one file (RFC 8881 §5.8).
type attributeEncoder struct {
	*xdr.Encoder
	state     *metadata.State
	file      *metadata.File
	leaseTime time.Duration
	client    *metadata.Client
}

// newAttributeEncoder reports a file that a native client may write as modified
// just now. Such a client overwrites and syncs data without telling the server, and
// both caches (by the change attribute) and backup tools (by the times) must notice.
// The end of the layout stores a later time.
func (c *compound) newAttributeEncoder(encoder *xdr.Encoder, state *metadata.State, file metadata.File) attributeEncoder {
	isNativeWriter := func(layout metadata.Layout) bool { return !layout.Stock && len(layout.Write) > 0 }
	isOtherWriter := func(layout metadata.Layout) bool {
		return len(layout.Write) > 0 && layout.Client != c.client.ID && state.GetOpenAccess(layout.Client, file.ID)&metadata.ShareWrite != 0
	}
	if layouts := state.ListFileLayouts(file.ID); slices.ContainsFunc(layouts, isNativeWriter) {
		now := metadata.NewTimestamp(time.Now())
		file.Change, file.ModifyTime, file.ChangeTime = rand.Uint64(), now, now
	} else if slices.ContainsFunc(layouts, isOtherWriter) {
		file.Change = rand.Uint64() // A stock client's writes are saved before its LAYOUTCOMMIT, which sets the times.
	}
	return attributeEncoder{encoder, state, &file, c.coordinator.LeaseTime(), &c.client}
}

func (e attributeEncoder) encodeValues(selected nfs.Bitmap) {
	for number := range selected.All() {
		e.encodeFileValue(number)
		e.encodeFileSystemValue(number)
	}
}

func (e attributeEncoder) encodeFileValue(number int) {
	switch file := e.file; number {
	case nfsv4.FATTR4_TYPE:
		e.PutUint32(uint32(file.Type))
	case nfsv4.FATTR4_CHANGE:
		e.PutUint64(file.Change)
	case nfsv4.FATTR4_SIZE:
		e.PutUint64(file.Size)
	case nfsv4.FATTR4_RDATTR_ERROR:
		e.PutUint32(uint32(nfsv4.NFS4_OK))
	case nfsv4.FATTR4_FILEHANDLE:
		e.PutOpaque(encodeFilehandle(e.state, file.ID, e.client.Stock))
	case nfsv4.FATTR4_FILEID, nfsv4.FATTR4_MOUNTED_ON_FILEID:
		e.PutUint64(uint64(file.ID))
	case nfsv4.FATTR4_MODE:
		e.PutUint32(file.Mode)
	case nfsv4.FATTR4_NUMLINKS:
		e.PutUint32(file.LinkCount)
	case nfsv4.FATTR4_OWNER: // Numeric, as AUTH_SYS allows (RFC 8881 §5.9).
		e.PutString(strconv.FormatUint(uint64(file.UID), 10))
	case nfsv4.FATTR4_OWNER_GROUP:
		e.PutString(strconv.FormatUint(uint64(file.GID), 10))
	case nfsv4.FATTR4_RAWDEV:
		e.PutUint32(file.Device.Major)
		e.PutUint32(file.Device.Minor)
	case nfsv4.FATTR4_SPACE_USED:
		e.PutUint64(e.state.GetReferencedBytes(*file))
	case nfsv4.FATTR4_TIME_ACCESS:
		e.encodeTime(file.AccessTime)
	case nfsv4.FATTR4_TIME_CREATE:
		e.encodeTime(file.CreateTime)
	case nfsv4.FATTR4_TIME_METADATA:
		e.encodeTime(file.ChangeTime)
	case nfsv4.FATTR4_TIME_MODIFY:
		e.encodeTime(file.ModifyTime)
	}
}

func (e attributeEncoder) encodeFileSystemValue(number int) {
	switch number {
	case nfsv4.FATTR4_SUPPORTED_ATTRS:
		e.PutUint32s(supportedAttributes)
	case nfsv4.FATTR4_SUPPATTR_EXCLCREAT:
		e.PutUint32s(settableAttributes)
	case nfsv4.FATTR4_LINK_SUPPORT, nfsv4.FATTR4_SYMLINK_SUPPORT, nfsv4.FATTR4_UNIQUE_HANDLES, nfsv4.FATTR4_CANSETTIME,
		nfsv4.FATTR4_CASE_PRESERVING, nfsv4.FATTR4_CHOWN_RESTRICTED, nfsv4.FATTR4_HOMOGENEOUS, nfsv4.FATTR4_NO_TRUNC:
		e.PutBool(true)
	case nfsv4.FATTR4_NAMED_ATTR, nfsv4.FATTR4_CASE_INSENSITIVE:
		e.PutBool(false)
	case nfsv4.FATTR4_ACLSUPPORT:
		e.PutUint32(0)
	case nfsv4.FATTR4_FH_EXPIRE_TYPE:
		e.PutUint32(nfsv4.FH4_PERSISTENT)
	case nfsv4.FATTR4_FS_CHARSET_CAP:
		e.PutUint32(nfsv4.FSCHARSET_CAP4_ALLOWS_ONLY_UTF8)
	case nfsv4.FATTR4_FSID: // The cluster is one file system.
		e.PutUint64(1)
		e.PutUint64(0)
	case nfsv4.FATTR4_LEASE_TIME:
		e.PutUint32(max(uint32(e.leaseTime/time.Second), 1))
	case nfsv4.FATTR4_FILES_AVAIL, nfsv4.FATTR4_FILES_FREE:
		e.PutUint64(nominalFileCapacity - uint64(e.state.GetStatistics().FileCount))
	case nfsv4.FATTR4_FILES_TOTAL:
		e.PutUint64(nominalFileCapacity)
	case nfsv4.FATTR4_SPACE_AVAIL, nfsv4.FATTR4_SPACE_FREE:
		e.PutUint64(e.state.GetPoolSpace().Free())
	case nfsv4.FATTR4_SPACE_TOTAL:
		e.PutUint64(e.state.GetPoolSpace().Total)
	case nfsv4.FATTR4_MAXFILESIZE:
		e.PutUint64(metadata.MaxFileSize)
	case nfsv4.FATTR4_MAXLINK:
		e.PutUint32(metadata.MaxLinkCount)
	case nfsv4.FATTR4_MAXNAME:
		e.PutUint32(metadata.MaxNameLength)
	case nfsv4.FATTR4_MAXREAD, nfsv4.FATTR4_MAXWRITE:
		e.PutUint64(nfs.MaxIOSize)
	case nfsv4.FATTR4_TIME_DELTA:
		e.encodeTime(metadata.Timestamp(time.Nanosecond))
	case nfsv4.FATTR4_FS_LAYOUT_TYPES:
		e.PutUint32s(e.listLayoutTypes())
	case nfsv4.FATTR4_LAYOUT_BLKSIZE:
		e.PutUint32(base.BlockSize)
	}
}

// listLayoutTypes offers none to a stock host without an initiator name. Linux would load
// its layout driver, whose error handling differs even if every layout is refused.
func (e attributeEncoder) listLayoutTypes() []uint32 {
	if host, _ := e.state.GetHost(e.client.Host); e.client.Stock && host.InitiatorName == "" {
		return nil
	}
	return []uint32{uint32(nfs.LayoutTypeSCSI)}
}

func (e attributeEncoder) encodeTime(timestamp metadata.Timestamp) {
	e.PutUint64(uint64(timestamp.Time().Unix()))
	e.PutUint32(uint32(timestamp.Time().Nanosecond()))
}
