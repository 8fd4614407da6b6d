package nfsd

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// writeVerifier never changes, because every WRITE is durable before its reply.
const writeVerifier = 1

func (c *compound) newRequester(attachment base.AttachmentID) coordinator.Requester {
	requester := coordinator.Requester{Requester: metadata.Requester{Client: c.client.ID, Attachment: attachment}, Request: c.getRequestID()}
	if !c.client.Stock {
		requester.Origin, requester.Key = c.peer.origin, c.replayKey
	}
	return requester
}

// authorizeIO checks that the current file is regular and that stateID permits
// access to it. Before it permits a write, it clears the privilege bits.
func (c *compound) authorizeIO(stateID nfsv4.Stateid4, access metadata.ShareMode) (coordinator.Requester, error) {
	var attachment base.AttachmentID
	err := c.viewCurrentFile(func(state *metadata.State, file metadata.File) (err error) {
		attachment, err = c.checkIOStateID(state, file, stateID, access)
		return cmp.Or(file.CheckRegular(), err)
	})
	if err == nil && access == metadata.ShareWrite {
		err = c.clearPrivilegeBits()
	}
	requester := c.newRequester(attachment)
	if c.client.Stock {
		requester.PageSize = c.getPageSize(metadata.GetLayout{Mode: base.IOModeRead})
	}
	return requester, err
}

// isSpecialStateID reports whether stateID permits I/O without an open (RFC 8881 §8.2.3).
func isSpecialStateID(stateID nfsv4.Stateid4) bool {
	return stateID == anonymousStateID || stateID == bypassStateID
}

// checkIOStateID accepts an open, lock or special stateid (RFC 8881 §9.1.2). Any open permits
// reading unless another denies it, because a client reads a page to change a part of it.
func (c *compound) checkIOStateID(state *metadata.State, file metadata.File, stateID nfsv4.Stateid4, access metadata.ShareMode) (base.AttachmentID, error) {
	if isSpecialStateID(stateID) {
		return 0, cmp.Or(c.user.checkDataAccess(file, access), state.CheckShareAccess(file.ID, access))
	}
	switch info, err := c.resolveStateID(state, stateID); {
	case err != nil:
		return 0, err
	case info.Kind == metadata.KindLayout:
		return 0, metadata.ErrBadStateID
	case access&^info.Access == metadata.ShareWrite:
		return 0, metadata.ErrOpenMode
	case access&^info.Access == metadata.ShareRead && state.IsAccessDenied(file.ID, metadata.ShareRead, c.client.ID):
		return 0, metadata.ErrLocked
	default:
		return info.Attachment, nil
	}
}

// clearPrivilegeBits clears the set-user-ID and set-group-ID bits of the current file, as write(2) does.
func (c *compound) clearPrivilegeBits() error {
	if c.user.isRoot() {
		return nil
	}
	var update metadata.Attributes
	err := c.viewCurrentFile(func(_ *metadata.State, file metadata.File) error {
		if bits := c.user.getPrivilegeBits(file); bits != 0 {
			update.Mode = new(file.Mode &^ bits)
		}
		return nil
	})
	if update.Mode != nil {
		_, err = coordinator.Propose(c.coordinator, metadata.RequestID{}, metadata.SetAttributes{File: c.current.file, Attributes: update})
	}
	return err
}

// readFile is READ (RFC 8881 §18.22). The data is read straight into the reply.
func (c *compound) readFile(arguments *nfsv4.Read4args) error {
	if _, err := c.authorizeIO(arguments.Stateid, metadata.ShareRead); err != nil {
		return err
	}
	const headerSize = 2 * wordSize
	maxCount := int(min(arguments.Count, nfs.MaxIOSize))
	err := c.request.ReserveReply(len(c.results) + maxCount)
	if err != nil {
		return err
	}
	c.results = slices.Grow(c.results, headerSize+maxCount+wordSize)
	data := c.results[len(c.results)+headerSize : len(c.results)+headerSize+maxCount]
	count, isAtEnd, err := c.coordinator.ReadFile(c.session.lifetime, c.current.file, base.FileOffset(arguments.Offset), data)
	// The data may be that of a write that has revoked the reader meanwhile.
	if _, lateError := c.authorizeIO(arguments.Stateid, metadata.ShareRead); errors.Is(lateError, metadata.ErrOwnershipLost) {
		return lateError
	}
	c.results.PutBool(isAtEnd)
	c.results.PutOpaque(data[:count]) // The source is the destination, so nothing is copied.
	return err
}

// writeFile is WRITE (RFC 8881 §18.32). It also runs the WRITEs that directly
// follow with the same stateid, so that they share one flush of the unit. If
// that fails, the first one fails, and any of them may have been written.
func (c *compound) writeFile() error {
	const writeResultSize = 4 * wordSize
	stateID, first := decodeWrite(c.arguments)
	if err := cmp.Or(c.arguments.Err(), c.checkReplySize(writeResultSize)); err != nil {
		return err
	}
	segments := []coordinator.Segment{first}
	for range c.operationCount - c.resultCount {
		lookahead := *c.arguments
		if nfsv4.NfsOpnum4(lookahead.Uint32()) != nfsv4.OP_WRITE {
			break
		}
		nextStateID, next := decodeWrite(&lookahead)
		if lookahead.Err() != nil || nextStateID != stateID || c.checkReplySize(writeResultSize+len(segments)*(resultHeaderSize+writeResultSize)) != nil {
			break
		}
		segments, *c.arguments = append(segments, next), lookahead
	}

	requester, err := c.authorizeIO(stateID, metadata.ShareWrite)
	if err != nil {
		return err
	}
	if err := c.coordinator.WriteFile(c.session.lifetime, requester, c.current.file, segments); err != nil {
		return err
	}
	for index, segment := range segments {
		if index > 0 {
			c.beginResult(nfsv4.OP_WRITE)
			c.recordOutcome(nfsv4.OP_WRITE, nfsv4.NFS4_OK, nil)
		}
		c.results.PutUint32(uint32(len(segment.Data)))
		c.results.PutUint32(uint32(nfsv4.FILE_SYNC4))
		c.results.PutUint64(writeVerifier)
	}
	return nil
}

// decodeWrite decodes WRITE4args without copying the data.
func decodeWrite(decoder *xdr.Decoder) (nfsv4.Stateid4, coordinator.Segment) {
	stateID, offset := decodeStateID(decoder), base.FileOffset(decoder.Uint64())
	decoder.Uint32() // The requested stability.
	return stateID, coordinator.Segment{Offset: offset, Data: decoder.Opaque(oncrpc.MaxRecordSize)}
}

// commitWrites is COMMIT (RFC 8881 §18.3).
func (c *compound) commitWrites(*nfsv4.Commit4args) error {
	c.results.PutUint64(writeVerifier)
	return c.checkRegularFile()
}

// allocateRange is ALLOCATE (RFC 7862 §15.1). For a native client it keeps the size, which another host may have just reduced.
func (c *compound) allocateRange(arguments *nfsv4.Allocate4args) error {
	if !c.client.Stock {
		return c.changeAllocation(arguments.AaStateid, arguments.AaOffset, arguments.AaLength, c.coordinator.ReserveRange)
	}
	return c.changeAllocation(arguments.AaStateid, arguments.AaOffset, arguments.AaLength, c.coordinator.AllocateRange)
}

// deallocateRange is DEALLOCATE (RFC 7862 §15.4).
func (c *compound) deallocateRange(arguments *nfsv4.Deallocate4args) error {
	return c.changeAllocation(arguments.DaStateid, arguments.DaOffset, arguments.DaLength, c.coordinator.DeallocateRange)
}

func (c *compound) changeAllocation(
	stateID nfsv4.Stateid4, offset, length uint64,
	change func(context.Context, coordinator.Requester, base.FileID, base.FileRange) error,
) error {
	fileRange, err := parseRange(offset, length)
	if err != nil {
		return err
	}
	requester, err := c.authorizeIO(stateID, metadata.ShareWrite)
	if err != nil {
		return wrongTypeStatuses.translate(err)
	}
	requester.NeedsWriteLayout = c.needsWriteLayout && requester.Attachment != 0
	return change(c.session.lifetime, requester, c.current.file, fileRange)
}

// seekContent is SEEK (RFC 7862 §15.11).
func (c *compound) seekContent(arguments *nfsv4.Seek4args) error {
	findsData := arguments.SaWhat == nfsv4.NFS4_CONTENT_DATA
	if !findsData && arguments.SaWhat != nfsv4.NFS4_CONTENT_HOLE {
		return nfs.Error(nfsv4.NFS4ERR_UNION_NOTSUPP)
	}
	var size uint64
	offset, isFinal := base.FileOffset(arguments.SaOffset), false
	for !isFinal { // Commands are applied between the steps, and one may revoke the reader.
		err := c.viewCurrentFile(func(state *metadata.State, file metadata.File) error {
			_, err := c.checkIOStateID(state, file, arguments.SaStateid, metadata.ShareRead)
			if err := cmp.Or(file.CheckRegular(), err); err != nil {
				return err
			}
			if arguments.SaOffset >= file.Size {
				return nfs.Error(nfsv4.NFS4ERR_NXIO)
			}
			size = file.Size
			offset, isFinal = state.Seek(file, offset, findsData)
			return nil
		})
		if err != nil {
			return err
		}
	}
	c.results.PutBool(uint64(offset) >= size)
	c.results.PutUint64(uint64(offset))
	return nil
}
