package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"io/fs"
	"slices"
	"strings"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// File is an open file or image.
//
// Many hosts may write disjoint ranges of an ordinary file at once. An image
// has one holder at a time, which only a migration or the operator can take it
// from while it is live. See OpenOptions, and docs/ownership.md for the whole rule.
type File struct {
	// Constant.
	inode       *inode
	name        string
	owner       string
	isAnonymous bool
	isReadOnly  bool                // It was opened with OpenOptions.ReadOnly.
	openLock    *semaphore.Weighted // Held by each Open.

	closed     chan struct{}
	closeError error // Set before closed is closed.

	// Guarded by inode.mutex.
	session         *nfsclient.Session // In which the file is open, or nil.
	stateID         nfsclient.StateID
	kind            fileKind
	attachment      attachment // Valid for kindImage.
	writeRefusal    error      // Why the File can never write, or nil.
	isWriter        bool       // Listed in inode.writers.
	isOnlyForReplay bool       // It holds the log of an earlier process, and its Owner has not opened it.
	wasOpened       bool       // An Open has returned it.
	isDraining      bool       // It holds the rejected records of a closed File: see drain.go.
	mustDetach      bool       // Client.Detach was called while it was draining.
	pendingCount    int        // Requests that have not completed.
	observer        Observer
	deferredHandoff *uint64 // The fingerprint of a RecordHandoff whose sync was rejected, or nil.
	run             sequentialRun
	isClosed        bool
	lossError       error // Why completed writes were dropped.
	openCount       int   // 0 once the close request is queued.
	hasGeneration   bool
	generation      uint64 // That of its first OPEN: see generation.go.
	// readerGeneration is that of the first Open of a File with writeRefusal, and otherwise nil.
	readerGeneration *uint64
}

// Open opens an existing file or image. While an Owner has it open, opening it
// again returns the same File, and each Open needs its own Close.
func (c *Client) Open(ctx context.Context, name string, options OpenOptions) (*File, error) {
	attributes, err := c.findFile(ctx, name, options)
	if err == nil {
		err = options.validate(uint64(attributes.File))
	}
	if err != nil {
		return nil, newPathError("open", name, err)
	}
	file, err := c.acquireFile(attributes, name, options)
	if err != nil {
		return nil, newPathError("open", name, err)
	}
	loggedIn := file.startLogins()
	err = file.openAndAttach(ctx, attributes.Size, options)
	if err == nil && options.RequireHandoff {
		err = file.awaitHandoff(ctx)
	}
	if err != nil {
		if file.release() == 0 { // Otherwise Client.Close could report the same error again.
			select {
			case <-file.closed:
			case <-ctx.Done():
			}
		}
		return nil, err
	}
	file.waitForLogins(ctx, loggedIn)
	file.recordOpen()
	return file, nil
}

func (c *Client) findFile(ctx context.Context, name string, options OpenOptions) (attributes nfsclient.Attributes, err error) {
	if !options.OpensByID {
		return c.resolvePath(ctx, name)
	}
	err = c.callServer(ctx, func(session *nfsclient.Session) (err error) {
		attributes, err = session.GetAttributes(ctx, base.FileID(options.ExpectedID))
		return err
	})
	return attributes, err
}

// acquireFile fails once Close has begun, because that would miss the File.
func (c *Client) acquireFile(attributes nfsclient.Attributes, name string, options OpenOptions) (*File, error) {
	c.closeMutex.RLock()
	defer c.closeMutex.RUnlock()
	if c.isClosing {
		return nil, fs.ErrClosed
	}
	return c.acquireInode(attributes.File, attributes.Size).acquireFile(name, options), nil
}

// acquireFile returns the open File of the owner, or a new one. It consumes a reference to n.
func (n *inode) acquireFile(name string, options OpenOptions) *File {
	if options.ReadOnly && options.Owner != "" {
		options.Owner = base.ReaderOwnerPrefix + options.Owner
	}
	n.mutex.Lock()
	for _, file := range n.files {
		if file.owner == options.Owner && file.openCount > 0 {
			file.openCount++
			file.isOnlyForReplay, file.observer = false, cmp.Or(options.Observer, file.observer)
			n.mutex.Unlock()
			n.client.releaseInode(n)
			return file
		}
	}
	defer n.mutex.Unlock()
	return n.addFile(name, options)
}

func (n *inode) addFile(name string, options OpenOptions) *File {
	file := &File{
		inode:       n,
		name:        name,
		owner:       cmp.Or(options.Owner, base.AnonymousOwnerPrefix+rand.Text()),
		isAnonymous: options.Owner == "" || strings.HasPrefix(options.Owner, base.AnonymousOwnerPrefix),
		isReadOnly:  options.ReadOnly,
		closed:      make(chan struct{}),
		openLock:    semaphore.NewWeighted(1),
		observer:    options.Observer,
		openCount:   1,
	}
	if options.ReadOnly {
		file.kind, file.writeRefusal = kindUnattached, fs.ErrPermission
	}
	n.files = append(n.files, file)
	return file
}

// checkAccess finishes a request that the state of f decides.
func (f *File) checkAccess(request *Request) {
	isModifying := request.isMutation() || request.Operation == operationTruncate
	switch {
	case f.isClosed:
		request.finish(fs.ErrClosed)
	case request.cancellation != nil && isClosed(request.cancellation):
		request.finish(context.Canceled)
	case f.lossError != nil:
		request.finish(f.lossError)
	case f.writeRefusal != nil && isModifying:
		request.finish(f.writeRefusal)
	case f.hasRole(companion.ROLE_REVOKED):
		request.finish(ErrOwnershipLost)
	}
}

// detectBarring translates the status with which NFS operations refuse a revoked attachment or reader.
func (f *File) detectBarring(err error) error {
	if (f.isImage() || f.isReadOnly) && nfsclient.HasStatus(err, nfsv4.NFS4ERR_ACCESS) {
		return companion.ERR_BARRED
	}
	return err
}

// startOpen precedes a request of a File that is not open in the current NFS session. A new File beside
// others uses a call, which does not stop their requests while no server answers. If that fails, openFile follows.
func (n *inode) startOpen(request *Request) (prerequisite step, isStarted bool) {
	file, session := request.file, n.epoch.Server
	isNew := request.Operation == operationOpen && !file.isImage() && file.readerGeneration == nil && !slices.Contains(n.writers, file) && n.findDrainingFile(file.owner) == nil
	if !isNew || len(n.files) == 1 || file.mayWriteOrdinaryFile() || request.hasOpenFailed {
		return (*inode).openFile, false
	}
	var stateID nfsclient.StateID
	return n.blockOnAttempt(request, func() (err error) {
		if err = file.checkLossMarker(); err == nil {
			stateID, err = session.Open(n.client.lifetime, n.id, file.owner, file.isReadOnly)
		}
		return err
	}, func(err error) {
		if err == nil {
			file.recordStateID(session, stateID)
		} else {
			request.hasOpenFailed = true
		}
	})
}

// mayWriteOrdinaryFile is false if f is read-only, or the file is known to be an image.
func (f *File) mayWriteOrdinaryFile() bool {
	return !f.isReadOnly && !slices.ContainsFunc(f.inode.files, (*File).isImage)
}

// openFile is the step for a File that is not open in the current NFS session.
func (n *inode) openFile(request *Request) error {
	if err := request.file.checkLossMarker(); err != nil {
		return err
	}
	n.mutex.Lock()
	predecessor := n.findDrainingFile(request.file.owner)
	n.mutex.Unlock()
	if predecessor != nil {
		return n.adoptRejectedRecords(request, predecessor)
	}
	return request.file.open()
}

// open opens f, and resumes its attachment if it has had one. It is idempotent, and is called by a step.
func (f *File) open() error {
	n := f.inode
	session := n.epoch.Server
	n.mutex.Lock()
	needsGeneration := f.mayWriteOrdinaryFile()
	isReopenedReader := f.isReadOnly && f.readerGeneration != nil
	n.mutex.Unlock()
	stateID, err := session.Open(n.client.lifetime, n.id, f.owner, f.isReadOnly)
	var generation uint64
	if err == nil && needsGeneration {
		generation, err = f.fetchGeneration(session)
	} else if err == nil && isReopenedReader {
		err = f.checkReaders(n.client.lifetime, session)
	}
	if err != nil {
		return err
	}
	n.mutex.Lock()
	if needsGeneration {
		n.recordGeneration(f, generation)
	}
	mustResume := f.isImage() && !f.hasRole(companion.ROLE_REVOKED) || f.kind == kindUnknown && slices.Contains(n.writers, f)
	n.mutex.Unlock()
	if mustResume {
		err = f.resumeAttachment(session)
	}
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	f.recordStateID(session, stateID)
	return nil
}

func (f *File) recordStateID(session *nfsclient.Session, stateID nfsclient.StateID) {
	stateID.Sequence = 0 // Always the current version (RFC 8881 §8.2.2).
	f.session, f.stateID = session, stateID
}
