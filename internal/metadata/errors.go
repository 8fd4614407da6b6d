package metadata

import "errors"

// Commands and queries return these errors, usually wrapped with the values
// involved. The comments name the corresponding NFS4ERR status.
var (
	ErrStaleFile    = errors.New("file no longer exists")     // STALE
	ErrNotFound     = errors.New("not found")                 // NOENT
	ErrExists       = errors.New("already exists")            // EXIST
	ErrNotDirectory = errors.New("not a directory")           // NOTDIR
	ErrIsDirectory  = errors.New("is a directory")            // ISDIR
	ErrIsSymlink    = errors.New("is a symbolic link")        // SYMLINK
	ErrWrongType    = errors.New("wrong file type")           // WRONG_TYPE
	ErrNotEmpty     = errors.New("directory is not empty")    // NOTEMPTY
	ErrBadName      = errors.New("invalid name")              // BADNAME
	ErrNameTooLong  = errors.New("name is too long")          // NAMETOOLONG
	ErrTooManyLinks = errors.New("too many links")            // MLINK
	ErrInvalid      = errors.New("invalid argument")          // INVAL
	ErrFileTooLarge = errors.New("file is too large")         // FBIG
	ErrNoSpace      = errors.New("no space left in the pool") // NOSPC
	ErrLimit        = errors.New("state limit reached")       // NOSPC; LAYOUTUNAVAILABLE for a layout

	ErrStaleClient = errors.New("unknown client id")              // STALE_CLIENTID
	ErrClientBusy  = errors.New("client still has state")         // CLIENTID_BUSY
	ErrClientInUse = errors.New("client has another principal")   // CLID_INUSE
	ErrNotSame     = errors.New("client verifier differs")        // NOT_SAME
	ErrPermission  = errors.New("operation not permitted")        // PERM
	ErrBadSession  = errors.New("unknown session")                // BADSESSION
	ErrMisordered  = errors.New("sequence number is misordered")  // SEQ_MISORDERED
	ErrReclaimDone = errors.New("reclaim is already complete")    // COMPLETE_ALREADY
	ErrBadStateID  = errors.New("unknown stateid")                // BAD_STATEID
	ErrOldStateID  = errors.New("stateid has been superseded")    // OLD_STATEID
	ErrShareDenied = errors.New("share reservation conflict")     // SHARE_DENIED
	ErrLocked      = errors.New("a share reservation denies I/O") // LOCKED
	ErrOpenMode    = errors.New("open lacks the access mode")     // OPENMODE
	ErrLocksHeld   = errors.New("stateid still holds locks")      // LOCKS_HELD

	ErrBadLayout         = errors.New("range is not valid for a layout")            // BADLAYOUT
	ErrLayoutUnavailable = errors.New("client must use mediated I/O")               // LAYOUTUNAVAILABLE
	ErrTooManyExtents    = errors.New("required range exceeds the extent limit")    // TOOSMALL
	ErrFenced            = errors.New("client's key has been fenced")               // EXPIRED; cured by RenewKey
	ErrOwnershipLost     = errors.New("another writer has taken the file or range") // ACCESS; permanent
	ErrPinned            = errors.New("image is pinned")                            // ACCESS
	ErrNotAttached       = errors.New("client is not attached to the image")        // ACCESS
	ErrHostRemoved       = errors.New("host has been removed")                      // ACCESS
	ErrInUse             = errors.New("in use")                                     // FILE_OPEN
	ErrQuarantined       = errors.New("unit is quarantined")                        // DELAY, or IO for an administrator

	// These are temporary (DELAY): the command can succeed after a later one has been applied.
	ErrUnitUnavailable = errors.New("unit is not in service")
	ErrZeroingPending  = errors.New("free space has not been zeroed yet")
	ErrSpacePending    = errors.New("space has not returned to the pool yet")
	ErrRelocating      = errors.New("file's extents are being relocated")
	ErrTruncating      = errors.New("file's truncation has not finished")
	ErrRollingBack     = errors.New("image's rollback has not finished")
	ErrStaleTail       = errors.New("bytes beyond the file's size have not been zeroed yet")

	// ErrLayered refuses an operation on a file or unit that has layers, and a snapshot of one that cannot have them (PERM).
	ErrLayered = errors.New("not possible with snapshots")
	// ErrCleanupPending delays the relocation of an image until its deleted snapshots and clones are merged.
	ErrCleanupPending = errors.New("deleted snapshots or clones are still being merged")
	// ErrLayersChanged rejects a step that was decided on outdated layers.
	ErrLayersChanged = errors.New("layers have changed")

	// ErrShrinkRefused rejects a ResizeImage that would discard data without AllowShrink.
	ErrShrinkRefused = errors.New("shrinking was not allowed")

	// ErrStaleEpoch rejects a mirror change that was decided on an outdated configuration.
	ErrStaleEpoch = errors.New("mirror state has changed")
	// ErrClusterVersion rejects a command or a field that the cluster version does not enable yet.
	ErrClusterVersion = errors.New("the cluster has not been upgraded")
	// ErrInternal reports a command that panicked. It has changed nothing, on any server.
	ErrInternal = errors.New("internal error in a metadata command")
	// ErrUnknownFormat reports an entry or snapshot that this release cannot
	// decode. A replica that gets it from Apply must stop, or it would diverge.
	ErrUnknownFormat = errors.New("unknown metadata format")
)

// IsTemporary reports whether a command that failed with err only has to wait
// for the server's background work. A *ConflictError needs a recall instead.
func IsTemporary(err error) bool {
	return errors.Is(err, ErrUnitUnavailable) || errors.Is(err, ErrZeroingPending) || errors.Is(err, ErrSpacePending) ||
		errors.Is(err, ErrRelocating) || errors.Is(err, ErrTruncating) || errors.Is(err, ErrStaleTail) || errors.Is(err, ErrRollingBack) ||
		errors.Is(err, ErrCleanupPending)
}
