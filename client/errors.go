package client

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// Errors are matched with errors.Is. A missing file gives fs.ErrNotExist, an
// existing one fs.ErrExist, a write to a read-only File fs.ErrPermission, and
// a closed File or Client fs.ErrClosed.
var (
	// ErrOwnershipLost means that another attachment has taken the image. Later writes and
	// syncs fail too. So do reads, unless the File yielded with all its writes saved.
	ErrOwnershipLost = errors.New("image is owned by another attachment")
	// ErrInUse means that another attachment of the image is live.
	ErrInUse = errors.New("image is in use by another attachment")
	// ErrNoHandoff means that the guest's previous attachment may have left writes or requests behind, or still runs it.
	ErrNoHandoff = errors.New("the guest's previous attachment has not handed the image over")
	// ErrDataLost means that an administrator's client needs a quarantined unit, or that completed writes
	// cannot be saved, for example because a unit has returned with an old disk.
	// Once writes are lost, every request on the File fails.
	ErrDataLost = errors.New("data was lost")
	// ErrPinned refuses a write, or a destination, on a host that the image is not pinned to.
	ErrPinned = errors.New("image is pinned to another host")
	// ErrNoSpace means that the pool has no space for a write. The File stays usable.
	ErrNoSpace = errors.New("no space left in the storage pool")
	// ErrWriteRejected means that a sync cannot save completed writes to an image, because the disk
	// under a unit is full (it also matches ErrNoSpace) or has a bad block. The client
	// keeps them, and syncs fail until they are saved, overwritten or discarded.
	ErrWriteRejected = errors.New("completed writes cannot be saved yet")
	// ErrOutcomeUnknown means that a request may or may not have taken effect, and cannot be repeated safely. Either a fence
	// has interrupted a mutation of an ordinary file, and another host has had write access to its blocks since, or the reply was
	// lost with the client's session, which the servers have forgotten. The File stays usable.
	ErrOutcomeUnknown = nfsclient.ErrOutcomeUnknown
	// ErrOutOfRange means a negative offset or length, or a write past the end of an image.
	ErrOutOfRange = errors.New("range is outside the file")
)

var publicErrors = []struct{ cause, public error }{
	{nfs.Error(nfsv4.NFS4ERR_NOENT), fs.ErrNotExist},
	{nfs.Error(nfsv4.NFS4ERR_STALE), fs.ErrNotExist},
	{nfs.Error(nfsv4.NFS4ERR_EXIST), fs.ErrExist},
	{nfs.Error(nfsv4.NFS4ERR_ACCESS), fs.ErrPermission},
	{nfs.Error(nfsv4.NFS4ERR_PERM), fs.ErrPermission},
	{nfs.Error(nfsv4.NFS4ERR_NOSPC), ErrNoSpace},
	{nfs.Error(nfsv4.NFS4ERR_FBIG), ErrOutOfRange},
	{nfs.Error(nfsv4.NFS4ERR_FILE_OPEN), ErrInUse},
	{companion.ERR_NOT_FOUND, fs.ErrNotExist},
	{companion.ERR_EXISTS, fs.ErrExist},
	{companion.ERR_INVALID, fs.ErrInvalid},
	{companion.ERR_ACCESS, fs.ErrPermission},
	{companion.ERR_BARRED, ErrOwnershipLost},
	{companion.ERR_IN_USE, ErrInUse},
	{companion.ERR_NO_HANDOFF, ErrNoHandoff},
	{companion.ERR_PINNED, ErrPinned},
	{companion.ERR_QUARANTINED, ErrDataLost},
}

// translateError adds to a server's status the error that callers match.
func translateError(err error) error {
	for _, entry := range publicErrors {
		if errors.Is(err, entry.cause) && !errors.Is(err, entry.public) {
			return fmt.Errorf("%w (%w)", entry.public, err)
		}
	}
	return err
}
