package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// A guest on vhost-user migrates without a flush, even while its agent is dead. So its destination
// opens only once the source may vanish at any time, and takes only once the source has stopped (safety rule 8).

const (
	// handoffQueryTimeout bounds one answer to the leader, which asks again.
	handoffQueryTimeout = time.Second
	// handoffTimeout is how long a destination's Open waits for a source that is not ready yet.
	handoffTimeout = 10 * time.Second
)

// Observer is the user of a File whose guest can move to a destination with OpenOptions.RequireHandoff.
// Its methods may be called concurrently, and before Open returns.
type Observer interface {
	// PrepareHandoff reports whether the guest could continue elsewhere if this process ended at any later time,
	// provided that its completed writes were saved. That must stay so until File.HasDestination returns false.
	PrepareHandoff(ctx context.Context) bool
	// IsRunning reports whether the guest can send requests.
	IsRunning() bool
	// HandleResize is a hint to call File.FetchSize. It must not block.
	HandleResize()
}

// FingerprintObserver is an Observer that confirms the stop of its guest to File.FetchFingerprint.
type FingerprintObserver interface {
	Observer
	// GetFingerprint identifies the state in which the guest has stopped. hasStopped is false
	// if the guest runs, or if a copy of its memory may lack something that this user has stored there.
	GetFingerprint() (fingerprint uint64, hasStopped bool)
}

// SpaceObserver is an Observer whose guest's requests can wait for space.
type SpaceObserver interface {
	Observer
	// IsWaitingForSpace makes a destination fail at once if PrepareHandoff returns false.
	IsWaitingForSpace() bool
}

// getFingerprint is FingerprintObserver.GetFingerprint for any Observer, or none.
func (f *File) getFingerprint() (fingerprint uint64, hasStopped bool) {
	observer := f.getObserver()
	if extended, ok := observer.(FingerprintObserver); ok {
		return extended.GetFingerprint()
	}
	return 0, observer == nil || !observer.IsRunning()
}

// getObserver returns nil for a nil File too.
func (f *File) getObserver() Observer {
	if f == nil {
		return nil
	}
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	return f.observer
}

func (f *File) isInRole(role companion.Role) bool {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	return f.hasRole(role)
}

// callForAttachment repeats a call about the attachment of f. It is not a step, so I/O continues while there is no leader.
func (f *File) callForAttachment(ctx context.Context, call func(companion.Client, companion.AttachmentReference) error) error {
	return retry.Do(ctx, func() error {
		current, err := f.inode.client.sessions.WaitForEpoch(ctx)
		if err != nil {
			return err
		}
		f.inode.mutex.Lock()
		reference := f.newReference(current)
		f.inode.mutex.Unlock()
		return call(current.Server.Companion, reference)
	})
}

// checkHandoff succeeds at once unless f is a destination.
func (f *File) checkHandoff(ctx context.Context, stage companion.HandoffStage) error {
	if !f.isInRole(companion.ROLE_DESTINATION) {
		return nil
	}
	err := f.callForAttachment(ctx, func(server companion.Client, reference companion.AttachmentReference) error {
		_, err := server.CheckHandoff(ctx, reference, stage)
		return err
	})
	f.updateDestinationRole(err, stage == companion.HANDOFF_START)
	return err
}

// updateDestinationRole follows a call that may have revoked a destination, or with isTake made it the holder.
func (f *File) updateDestinationRole(err error, isTake bool) {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	switch {
	case !f.hasRole(companion.ROLE_DESTINATION): // A step has learned a newer role.
	case errors.Is(err, companion.ERR_NO_HANDOFF), errors.Is(err, companion.ERR_BARRED):
		f.attachment.role = companion.ROLE_REVOKED
	case err == nil && isTake:
		f.attachment.role = companion.ROLE_HOLDER
	}
}

// IsDestination reports whether the File has joined the image's members, and is not known to have taken or lost it.
func (f *File) IsDestination() bool { return f.isInRole(companion.ROLE_DESTINATION) }

// FetchFingerprint returns what the FingerprintObserver of the previous attachment has reported, or 0, for a File with
// RequireHandoff that has not run its guest. A destination is revoked, with ErrNoHandoff, unless that attachment confirms its stop.
func (f *File) FetchFingerprint(ctx context.Context) (fingerprint uint64, err error) {
	err = f.callForAttachment(ctx, func(server companion.Client, reference companion.AttachmentReference) (err error) {
		fingerprint, err = server.GetFingerprint(ctx, reference)
		return err
	})
	f.updateDestinationRole(err, false)
	return fingerprint, newPathError("fetch fingerprint", f.name, err)
}

// HasAttachment is false for an ordinary file, and for a File with OpenOptions.ReadOnly. Neither takes part in a handoff.
func (f *File) HasAttachment() bool {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	return f.isImage()
}

// awaitHandoff completes an Open with RequireHandoff.
func (f *File) awaitHandoff(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, handoffTimeout, fmt.Errorf("%w within %v", ErrNoHandoff, handoffTimeout))
	defer cancel()
	return newPathError("open", f.name, f.checkHandoff(ctx, companion.HANDOFF_JOIN))
}

// TakeOver makes a destination the holder before it runs the guest, and does nothing for another File.
// If a live older member is running the guest, the File is revoked instead, with ErrNoHandoff.
func (f *File) TakeOver(ctx context.Context) error {
	return newPathError("take over", f.name, f.checkHandoff(ctx, companion.HANDOFF_START))
}

// HasDestination asks the servers whether a destination is attached to the image.
func (f *File) HasDestination(ctx context.Context) (hasDestination bool, err error) {
	if f.IsReadOnly() {
		return false, nil
	}
	err = f.callForAttachment(ctx, func(server companion.Client, reference companion.AttachmentReference) error {
		result, err := server.CheckAttachment(ctx, reference, false)
		hasDestination = result.IsWriteThrough
		return err
	})
	return hasDestination, newPathError("check attachment", f.name, err)
}

// RecordHandoff syncs a File whose guest has ended as Observer.PrepareHandoff requires. Until the image
// is taken again, that guest can then open it with RequireHandoff. Only Close may follow.
// It does nothing if a FingerprintObserver does not confirm the guest's stop.
// After ErrWriteRejected, this Client records it once the File is closed and its writes are saved, unless the Owner opens the image first.
func (f *File) RecordHandoff(ctx context.Context) error {
	fingerprint, hasStopped := uint64(0), true
	if observer, ok := f.getObserver().(FingerprintObserver); ok {
		fingerprint, hasStopped = observer.GetFingerprint()
	}
	if !hasStopped || !f.mayRecordHandoff() {
		return nil
	}
	err := f.Sync(ctx)
	if errors.Is(err, ErrWriteRejected) {
		f.inode.mutex.Lock()
		f.deferredHandoff = &fingerprint
		f.inode.mutex.Unlock()
	}
	if errors.Is(err, ErrOwnershipLost) { // A destination has taken the image.
		return nil
	}
	if err != nil {
		return err
	}
	return newPathError("record handoff", f.name, f.callForAttachment(ctx, func(server companion.Client, reference companion.AttachmentReference) error {
		return server.RecordHandoff(ctx, reference, fingerprint)
	}))
}

// mayRecordHandoff reports whether f is the holder, or has been released with rejected records, whose replay takes the image again.
func (f *File) mayRecordHandoff() bool {
	n := f.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return f.hasRole(companion.ROLE_HOLDER) || f.hasRole(companion.ROLE_CANDIDATE) && n.log.IsRejected() && n.writers[0] == f
}

// recordDeferredHandoff precedes the CLOSE of a File that has no records left. Its error is transient.
func (f *File) recordDeferredHandoff(e *session.Epoch) error {
	f.inode.mutex.Lock()
	fingerprint, reference := f.deferredHandoff, f.newReference(e)
	if f.lossError != nil {
		fingerprint = nil
	}
	f.inode.mutex.Unlock()
	if fingerprint == nil {
		return nil
	}
	// The server ignores or refuses it unless f is still the holder.
	if err := e.Server.Companion.RecordHandoff(f.inode.client.lifetime, reference, *fingerprint); retry.IsTransient(err) {
		return err
	}
	return nil
}

// FetchSize asks the servers for the size of the file, without delaying its other requests.
func (f *File) FetchSize(ctx context.Context) (size int64, err error) {
	err = f.inode.client.callServer(ctx, func(session *nfsclient.Session) error {
		attributes, err := session.GetAttributes(ctx, f.inode.id)
		size = int64(attributes.Size)
		return err
	})
	return size, newPathError("stat", f.name, err)
}

// findOpenFile returns the File that owner has opened and not closed, or nil.
func (c *Client) findOpenFile(id base.FileID, owner string) *File {
	c.mutex.Lock()
	n := c.inodes[id]
	c.mutex.Unlock()
	if n == nil {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, file := range n.files {
		if file.owner == owner && file.openCount > 0 && !file.isOnlyForReplay {
			return file
		}
	}
	return nil
}

func (s serverEvents) GetUsage(ctx context.Context, id base.FileID, owner string) (companion.Usage, error) {
	return s.client.getUsage(ctx, id, owner)
}

func (c *Client) reportFileChange(id base.FileID) {
	if notify := c.config.OnFileChange; notify != nil {
		notify(uint64(id))
	}
}

func (s serverEvents) HandleChange(id base.FileID, owner string) {
	s.client.reportFileChange(id)
	if observer := s.client.findOpenFile(id, owner).getObserver(); observer != nil {
		observer.HandleResize()
	}
}

func (s serverEvents) QueryHandoff(ctx context.Context, id base.FileID, owner string, stage companion.HandoffStage) companion.HandoffAnswer {
	file := s.client.findOpenFile(id, owner)
	switch observer := file.getObserver(); {
	case stage == companion.HANDOFF_START && observer != nil && observer.IsRunning():
		return companion.HANDOFF_REFUSED
	case stage == companion.HANDOFF_START:
		return companion.HANDOFF_READY
	case file != nil:
		return file.prepareHandoff(ctx)
	}
	return s.answerWithoutFile(ctx, id, owner)
}

func (s serverEvents) QueryFingerprint(ctx context.Context, id base.FileID, owner string) companion.FingerprintAnswer {
	file := s.client.findOpenFile(id, owner)
	if file == nil {
		return companion.FingerprintAnswer{Answer: s.answerWithoutFile(ctx, id, owner)}
	}
	fingerprint, hasStopped := file.getFingerprint()
	if !hasStopped {
		return companion.FingerprintAnswer{Answer: companion.HANDOFF_REFUSED}
	}
	return companion.FingerprintAnswer{Answer: companion.HANDOFF_READY, Fingerprint: fingerprint}
}

// answerWithoutFile answers for an attachment that has no open File.
func (s serverEvents) answerWithoutFile(ctx context.Context, id base.FileID, owner string) companion.HandoffAnswer {
	usage, err := s.client.getUsage(ctx, id, owner)
	if err == nil && usage == companion.USAGE_ENDED {
		return companion.HANDOFF_REFUSED
	}
	return companion.HANDOFF_PENDING // It is being resumed, or closed.
}

// prepareHandoff follows the recall that has made a holder write-through. That recall
// leaves rejected records unsaved, and a fenced holder has not seen it, so a sync is still needed.
func (f *File) prepareHandoff(ctx context.Context) companion.HandoffAnswer {
	ctx, cancel := context.WithTimeout(ctx, handoffQueryTimeout)
	defer cancel()
	observer := f.getObserver()
	if observer != nil && !observer.PrepareHandoff(ctx) {
		if extended, ok := observer.(SpaceObserver); ok && extended.IsWaitingForSpace() {
			return f.refuseHandoff(ErrNoSpace)
		}
		return companion.HANDOFF_PENDING
	}
	err := f.Sync(ctx)
	switch {
	case err == nil && (observer != nil || !f.isInRole(companion.ROLE_DESTINATION)):
		return companion.HANDOFF_READY
	case err != nil && ctx.Err() != nil:
		return companion.HANDOFF_PENDING
	default:
		return f.refuseHandoff(err)
	}
}

func (f *File) refuseHandoff(cause error) companion.HandoffAnswer {
	f.inode.client.config.Logger.Warn("refusing a migration's destination", "file", f.name, "error", cause)
	return companion.HANDOFF_REFUSED
}
