package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// Close syncs the File and, for the last Open of it, closes it. If ctx ends
// first, both go on in the background. After ErrWriteRejected the File is closed, and the
// Client keeps trying to save its writes until another writer replaces them or takes the image.
func (f *File) Close(ctx context.Context) error {
	switch openCount := f.release(); {
	case openCount < 0:
		return newPathError("close", f.name, fs.ErrClosed)
	case openCount > 0:
		if err := f.Sync(ctx); !errors.Is(err, fs.ErrClosed) {
			return err
		}
	}
	select {
	case <-f.closed:
		return f.closeError
	case <-ctx.Done():
		return newPathError("close", f.name, context.Cause(ctx))
	}
}

// release undoes one Open, and returns how many remain, or -1 if there was none.
func (f *File) release() int {
	f.inode.mutex.Lock()
	defer f.inode.advanceAndUnlock()
	if f.openCount == 0 {
		return -1
	}
	if f.openCount--; f.openCount == 0 {
		f.inode.waiting.push(f.newCloseRequest())
	}
	return f.openCount
}

// startClosingFiles queues the close of every File, and returns those that are not closed yet.
func (n *inode) startClosingFiles() []*File {
	n.mutex.Lock()
	defer n.advanceAndUnlock()
	n.isClientClosing = true
	for _, file := range n.files {
		if file.openCount > 0 || file.isDraining {
			file.openCount, file.isDraining = 0, false
			n.waiting.push(file.newCloseRequest())
		}
	}
	return slices.Clone(n.files)
}

func (f *File) newCloseRequest() *Request {
	n := f.inode
	request := f.newInternalRequest(operationClose, 0, 0)
	request.OnComplete = func(_ *Request, err error) {
		n.mutex.Lock()
		n.removeFile(f)
		if f.mustDetach {
			err = cmp.Or(err, n.client.removeMarkers(n.id, f.owner))
		} else if f.wasOpened && !n.isClientClosing {
			err = cmp.Or(err, n.client.removeSyncMarker(n.id, f.owner))
		}
		n.mutex.Unlock()
		n.client.releaseInode(n)
		f.closeError = err
		close(f.closed)
	}
	f.pendingCount++
	return request
}

func (n *inode) removeFile(file *File) {
	n.files = slices.DeleteFunc(n.files, func(other *File) bool { return other == file })
}

// closeFile is the step of Close, once the inode is drained.
func (n *inode) closeFile(request *Request) error {
	file := request.file
	n.mutex.Lock()
	file.isClosed = true
	n.mutex.Unlock()
	// The layouts stay only for another File's writes.
	if len(n.writers) == 0 || slices.Contains(n.writers, file) {
		for n.discards.HasDeferred() {
			_ = n.freeDeferredRanges(nil)
		}
		if err := n.fetchLayoutStateID(); err != nil { // Later it would wait for the deallocation without a timeout.
			return err
		}
		n.freeUnusedRanges()
		if err := n.returnAllLayouts(); err != nil {
			return err
		}
		n.mutex.Lock()
		err := n.closeLog()
		n.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	err := file.closeOnServer(n.epoch)
	if err != nil {
		return err
	}
	request.finish(file.lossError)
	return nil
}

// closeOnServer ends the open and the attachment of a closed File. Its error is
// transient: any other means that the server no longer has the state.
func (f *File) closeOnServer(e *session.Epoch) error {
	n := f.inode
	// The servers keep a lost open without an attachment until its owner opens the file again.
	outlivesSession := f.kind == kindUnattached && f.session != nil
	if outlivesSession && f.session != e.Server {
		if stateID, err := e.Server.Open(n.client.lifetime, n.id, f.owner, true); retry.IsTransient(err) {
			return err
		} else if err == nil {
			n.mutex.Lock()
			f.recordStateID(e.Server, stateID)
			n.mutex.Unlock()
		}
	}
	if f.session == e.Server {
		if err := f.recordDeferredHandoff(e); err != nil {
			return err
		}
		if err := e.Server.Close(n.client.lifetime, n.id, f.stateID); nfsclient.HasStatus(err, nfsv4.NFS4ERR_DELAY) || outlivesSession && errors.Is(err, nfsclient.ErrSessionExpired) {
			return err
		}
		n.mutex.Lock()
		f.session = nil
		n.mutex.Unlock()
	}
	return f.endAttachment(e)
}

// canCloseInBackground reports whether file has no part in the log, and leaves the layouts to
// another File. That File's requests must not wait for the server because of this close.
func (n *inode) canCloseInBackground(file *File) bool {
	if n.holder == file || slices.Contains(n.writers, file) || n.unnamedGrant != nil && n.unnamedGrant.file == file {
		return false
	}
	sharesOpenOwner := func(other *File) bool { return other != file && other.owner == file.owner }
	staysOpen := func(other *File) bool { return other.openCount > 0 && other.session == n.epoch.Server }
	return slices.ContainsFunc(n.files, staysOpen) && !slices.ContainsFunc(n.files, sharesOpenOwner)
}

// startBackgroundClose is closeFile without a step. It follows only the requests of its own File.
func (n *inode) startBackgroundClose(request *Request) (prerequisite step, isStarted bool) {
	file, c := request.file, n.client
	if file.pendingCount > 1 {
		request.isBackgroundClose, n.mustRetryBlocked = true, true
		return n.block(request)
	}
	file.isClosed = true
	go func() {
		err := retry.Do(c.lifetime, func() error {
			e, err := c.sessions.WaitForEpoch(c.lifetime)
			if err != nil {
				return err
			}
			return file.closeOnServer(e)
		})
		n.mutex.Lock()
		n.complete(request, cmp.Or(err, file.lossError))
		n.advanceAndUnlock()
	}()
	return nil, true
}

// waitForCloses returns once no File of owner is being closed. If one is draining then,
// it calls handleDraining, which may be nil, under the mutex.
func (n *inode) waitForCloses(ctx context.Context, owner string, handleDraining func(*File) error) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isClosing := func(file *File) bool { return file.owner == owner && file.openCount == 0 && !file.isDraining }
	for index := slices.IndexFunc(n.files, isClosing); index >= 0 && err == nil; index = slices.IndexFunc(n.files, isClosing) {
		closed := n.files[index].closed
		n.mutex.Unlock()
		select {
		case <-closed:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		n.mutex.Lock()
	}
	if draining := n.findDrainingFile(owner); err == nil && draining != nil && handleDraining != nil {
		return handleDraining(draining)
	}
	return err
}

// Detach ends the attachment of a named Owner, which must be closed. It forgets
// that the Owner was revoked, so call it only once the Owner cannot return.
// After ErrWriteRejected, this Client ends the attachment once its writes are saved or dropped.
func (c *Client) Detach(ctx context.Context, name, owner string) error {
	attributes, err := c.resolvePath(ctx, name)
	if err == nil {
		n := c.acquireInode(attributes.File, attributes.Size)
		defer c.releaseInode(n)
		err = n.waitForCloses(ctx, owner, func(draining *File) error {
			draining.mustDetach = true
			return fmt.Errorf("deferred, because %w", ErrWriteRejected)
		})
	}
	if err == nil {
		err = c.callServer(ctx, func(session *nfsclient.Session) error {
			return session.Companion.DetachImage(ctx, session.ClientID, attributes.File, []byte(owner))
		})
	}
	if err == nil || errors.Is(err, companion.ERR_NOT_IMAGE) {
		err = c.removeMarkers(attributes.File, owner)
	}
	return newPathError("detach", name, err)
}
