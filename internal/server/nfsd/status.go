package nfsd

import (
	"errors"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// statusTable maps errors to statuses. The first match wins.
type statusTable []struct {
	err    error
	status nfsv4.Nfsstat4
}

var commonStatuses = statusTable{
	{xdr.ErrMalformed, nfsv4.NFS4ERR_BADXDR},

	{metadata.ErrStaleFile, nfsv4.NFS4ERR_STALE},
	{metadata.ErrNotFound, nfsv4.NFS4ERR_NOENT},
	{metadata.ErrExists, nfsv4.NFS4ERR_EXIST},
	{metadata.ErrNotDirectory, nfsv4.NFS4ERR_NOTDIR},
	{metadata.ErrIsDirectory, nfsv4.NFS4ERR_ISDIR},
	{metadata.ErrIsSymlink, nfsv4.NFS4ERR_SYMLINK},
	{metadata.ErrWrongType, nfsv4.NFS4ERR_WRONG_TYPE},
	{metadata.ErrNotEmpty, nfsv4.NFS4ERR_NOTEMPTY},
	{metadata.ErrBadName, nfsv4.NFS4ERR_BADNAME},
	{metadata.ErrNameTooLong, nfsv4.NFS4ERR_NAMETOOLONG},
	{metadata.ErrTooManyLinks, nfsv4.NFS4ERR_MLINK},
	{metadata.ErrInvalid, nfsv4.NFS4ERR_INVAL},
	{metadata.ErrFileTooLarge, nfsv4.NFS4ERR_FBIG},
	{coordinator.ErrSpaceReturning, nfs.StatusSpaceReturning},
	{metadata.ErrNoSpace, nfsv4.NFS4ERR_NOSPC},
	{metadata.ErrLimit, nfsv4.NFS4ERR_NOSPC},
	{metadata.ErrInUse, nfsv4.NFS4ERR_FILE_OPEN},

	{metadata.ErrStaleClient, nfsv4.NFS4ERR_STALE_CLIENTID},
	{metadata.ErrClientBusy, nfsv4.NFS4ERR_CLIENTID_BUSY},
	{metadata.ErrClientInUse, nfsv4.NFS4ERR_CLID_INUSE},
	{metadata.ErrNotSame, nfsv4.NFS4ERR_NOT_SAME},
	{metadata.ErrBadSession, nfsv4.NFS4ERR_BADSESSION},
	{metadata.ErrMisordered, nfsv4.NFS4ERR_SEQ_MISORDERED},
	{metadata.ErrReclaimDone, nfsv4.NFS4ERR_COMPLETE_ALREADY},
	{metadata.ErrBadStateID, nfsv4.NFS4ERR_BAD_STATEID},
	{metadata.ErrOldStateID, nfsv4.NFS4ERR_OLD_STATEID},
	{metadata.ErrShareDenied, nfsv4.NFS4ERR_SHARE_DENIED},
	{metadata.ErrLocked, nfsv4.NFS4ERR_LOCKED},
	{metadata.ErrOpenMode, nfsv4.NFS4ERR_OPENMODE},
	{metadata.ErrLocksHeld, nfsv4.NFS4ERR_LOCKS_HELD},
	{metadata.ErrBadLayout, nfsv4.NFS4ERR_BADLAYOUT},
	{metadata.ErrFenced, nfsv4.NFS4ERR_EXPIRED},

	{metadata.ErrPermission, nfsv4.NFS4ERR_PERM},
	{metadata.ErrLayered, nfsv4.NFS4ERR_PERM},
	{metadata.ErrOwnershipLost, nfsv4.NFS4ERR_ACCESS},
	{metadata.ErrLiveMember, nfsv4.NFS4ERR_ACCESS},
	{metadata.ErrPinned, nfsv4.NFS4ERR_ACCESS},
	{metadata.ErrNotAttached, nfsv4.NFS4ERR_ACCESS},
	{metadata.ErrHostRemoved, nfsv4.NFS4ERR_ACCESS},

	{metadata.ErrMembersUnknown, nfsv4.NFS4ERR_DELAY},
	{oncrpc.ErrClosed, nfsv4.NFS4ERR_DELAY}, // Only a retransmission sees it.
	{coordinator.ErrDelay, nfsv4.NFS4ERR_DELAY},
	{coordinator.ErrOverloaded, nfsv4.NFS4ERR_DELAY},
	{coordinator.ErrRecallConflict, nfsv4.NFS4ERR_DELAY},
}

// wrongTypeStatuses is for the operations that have one status for every file that is not regular.
var wrongTypeStatuses = statusTable{
	{metadata.ErrIsDirectory, nfsv4.NFS4ERR_WRONG_TYPE},
	{metadata.ErrIsSymlink, nfsv4.NFS4ERR_WRONG_TYPE},
}

// translate returns the nfs.Error that t has for err, or else err.
func (t statusTable) translate(err error) error {
	for _, entry := range t {
		if errors.Is(err, entry.err) {
			return nfs.Error(entry.status)
		}
	}
	return err
}

// getStatus returns the status of an operation that ended with err.
func getStatus(err error) nfsv4.Nfsstat4 {
	if err == nil {
		return nfsv4.NFS4_OK
	}
	if status, isStatus := errors.AsType[nfs.Error](commonStatuses.translate(err)); isStatus {
		return nfsv4.Nfsstat4(status)
	}
	if _, isDenied := errors.AsType[*metadata.LockDeniedError](err); isDenied {
		return nfsv4.NFS4ERR_DENIED
	}
	if metadata.IsTemporary(err) || errors.Is(err, metadata.ErrQuarantined) { // The right disk ends a quarantine.
		return nfsv4.NFS4ERR_DELAY
	}
	return nfsv4.NFS4ERR_IO
}
