package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// fileKind tells whether a File has an attachment.
type fileKind uint8

const (
	// kindUnknown lasts until the server has answered the first attempt to attach.
	kindUnknown fileKind = iota
	// kindUnattached is an ordinary file, or any File with OpenOptions.ReadOnly.
	kindUnattached
	kindImage
)

// attachment is what one File knows about its part in the ownership of an image
// (safety rule 8). The servers decide; only ROLE_REVOKED is final.
type attachment struct {
	id   base.AttachmentID
	role companion.Role
	// isCurrent means that role was learned under a layout that the client has held ever
	// since. The server recalls that layout, or fences its key, before it changes the role.
	isCurrent bool

	// These describe the File's latest take, and are valid while it is inode.holder.
	takeCount      uint64
	isWriteThrough bool
	nextCheckTime  time.Time // When a write next asks whether a destination is still attached.
}

func (f *File) isImage() bool { return f.kind == kindImage }

func (f *File) hasRole(role companion.Role) bool { return f.isImage() && f.attachment.role == role }

func (f *File) newReference(e *session.Epoch) companion.AttachmentReference {
	return companion.AttachmentReference{
		Client: uint64(e.Server.ClientID), Key: uint64(e.Key), File: uint64(f.inode.id), Attachment: uint64(f.attachment.id),
	}
}

// openAndAttach completes a Client.Open of a file that had the given size.
func (f *File) openAndAttach(ctx context.Context, size base.FileOffset, options OpenOptions) error {
	err := f.openLock.Acquire(ctx, 1)
	if err != nil {
		return newPathError("open", f.name, context.Cause(ctx))
	}
	defer f.openLock.Release(1)
	if err := f.inode.waitForCloses(ctx, f.owner, nil); err != nil {
		return newPathError("open", f.name, err)
	}
	return retry.Do(ctx, func() error {
		err := f.waitFor(ctx, f.newInternalRequest(operationOpen, int64(size), 0))
		if err == nil && options.ResumeWrites {
			err = newPathError("open", f.name, f.checkRetainedWrites())
		}
		if err == nil {
			err = newPathError("open", f.name, f.attachOnce(ctx, options))
		}
		if err == nil && f.inode.hasReader() {
			err = newPathError("open", f.name, f.inode.client.callServer(ctx, func(session *nfsclient.Session) error { return f.checkReaders(ctx, session) }))
		}
		if err == nil {
			err = newPathError("open", f.name, f.checkGeneration(options.ExpectedGeneration))
		}
		return err
	})
}

// attachOnce attaches a File that is open, unless that is done. It is not a step: the server
// may need this inode to save an ended member's writes, or to return a layout, before it answers.
func (f *File) attachOnce(ctx context.Context, options OpenOptions) (err error) {
	n := f.inode
	n.mutex.Lock()
	session, kind := f.session, f.kind
	n.mutex.Unlock()
	if session == nil {
		return fs.ErrClosed
	}
	var result companion.RoleResult
	if kind == kindUnknown && options.RequireConsistentReads {
		result, err = session.Companion.OpenConsistent(ctx, session.ClientID, n.id, []byte(f.owner), options.newIntent())
	} else if kind == kindUnknown {
		result, err = session.Companion.OpenAttachment(ctx, session.ClientID, n.id, []byte(f.owner), options.newIntent())
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case kind != kindUnknown:
	case f.isClosed: // By Client.Close.
		return fs.ErrClosed
	case errors.Is(err, companion.ERR_NOT_IMAGE):
		f.kind = kindUnattached
	case errors.Is(err, companion.ERR_IN_USE), errors.Is(err, companion.ERR_PINNED):
		return fmt.Errorf("the image belongs to host %q: %w", result.Host, err)
	case err != nil:
		return fmt.Errorf("attach image: %w", err)
	default:
		f.recordAttachment(result)
	}
	if options.RequireWritable {
		return f.writeRefusal
	}
	return nil
}

// recordAttachment stores the result of the first attach.
func (f *File) recordAttachment(result companion.RoleResult) {
	f.kind, f.attachment = kindImage, attachment{id: base.AttachmentID(result.Attachment), role: result.Role}
	if result.Role != companion.ROLE_READ_ONLY {
		return
	}
	cause := ErrInUse
	if result.IsPinnedElsewhere {
		cause = ErrPinned
	}
	f.writeRefusal = fmt.Errorf("%w: opened read-only: %w (host %q)", fs.ErrPermission, cause, result.Host)
}

// resumeAttachment binds an existing attachment to the open of f in session, and learns its role.
// It is called by a step.
func (f *File) resumeAttachment(session *nfsclient.Session) error {
	n := f.inode
	result, err := session.Companion.RebindAttachment(n.client.lifetime, session.ClientID, n.id, []byte(f.owner))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case errors.Is(err, companion.ERR_NOT_IMAGE):
		f.kind = kindUnattached
	case err != nil && !errors.Is(err, companion.ERR_BARRED):
		return fmt.Errorf("attach image: %w", err)
	case f.kind == kindUnknown:
		f.recordAttachment(result)
	case err == nil && base.AttachmentID(result.Attachment) != f.attachment.id:
		f.attachment.role = companion.ROLE_REVOKED
	default:
		f.attachment.role = result.Role
	}
	return nil
}

// checkRole is the step that learns the present role of a request's File.
func (n *inode) checkRole(request *Request) error {
	file, e := request.file, n.epoch
	result, err := e.Server.Companion.CheckAttachment(n.client.lifetime, file.newReference(e), false)
	if err != nil {
		return fmt.Errorf("check attachment: %w", err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	file.attachment.role = result.Role
	file.attachment.isCurrent = n.isImageTaken() || !n.cache.StateID.IsZero()
	return nil
}

// startRoleCheck precedes a read under a layout. Beside the holder it uses a call, which does not
// stop the holder's requests while no server answers. If that settles nothing, checkRole follows.
func (n *inode) startRoleCheck(request *Request) (prerequisite step, isStarted bool) {
	if !n.isImageTaken() || request.hasCheckedRole {
		return (*inode).checkRole, false
	}
	file, e, reference := request.file, n.epoch, request.file.newReference(n.epoch)
	var result companion.RoleResult
	return n.blockOnAttempt(request, func() (err error) {
		result, err = e.Server.Companion.CheckAttachment(n.client.lifetime, reference, false)
		return err
	}, func(err error) {
		if err == nil {
			file.attachment.role, file.attachment.isCurrent = result.Role, n.isImageTaken()
		} else {
			request.hasCheckedRole = true
		}
	})
}

// checkWritable is checkRole that fails unless the File holds the image or may take it.
func (n *inode) checkWritable(request *Request) error {
	err := n.checkRole(request)
	if err == nil && (request.file.hasRole(companion.ROLE_YIELDED) || request.file.hasRole(companion.ROLE_REVOKED)) {
		return ErrOwnershipLost
	}
	return err
}

// endAttachment follows the CLOSE of f. Its error is transient.
func (f *File) endAttachment(e *session.Epoch) (err error) {
	client := f.inode.client
	switch {
	case f.kind == kindUnattached:
	case f.isAnonymous || f.mustDetach:
		err = e.Server.Companion.DetachImage(client.lifetime, e.Server.ClientID, f.inode.id, []byte(f.owner))
	case f.isImage() && client.config.IsOwnerLive == nil && !f.isOnlyForReplay:
		err = e.Server.Companion.ReleaseAttachment(client.lifetime, f.newReference(e))
	}
	if !retry.IsTransient(err) { // The server no longer has the attachment.
		return nil
	}
	return err
}
