package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// isImageTaken reports whether one of the Files is known to hold the image.
func (n *inode) isImageTaken() bool { return n.holder != nil }

// canModify reports whether addWriter has nothing to do for file.
func (n *inode) canModify(file *File) bool {
	return file.isWriter && (n.holder == file || !file.isImage())
}

// addWriter prepares the log for the writes of a File, and takes the image if it is one.
func (n *inode) addWriter(request *Request) error {
	file := request.file
	writers := append(slices.DeleteFunc(slices.Clone(n.writers), func(other *File) bool { return other == file || other.lossError != nil }), file)
	if file.isImage() {
		err := n.takeImageForWrite(request)
		if err != nil {
			return err
		}
		writers = []*File{file}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if file.isWriter {
		return nil
	}
	return n.setWriters(writers)
}

func (n *inode) takeImageForWrite(request *Request) error {
	if n.isImageTaken() && n.holder != request.file {
		// A write layout belongs to one attachment. One that cannot take the image must not disturb it.
		err := n.checkWritable(request)
		if err == nil {
			err = n.returnAllLayouts()
		}
		if err != nil {
			return err
		}
	}
	return n.takeImage(request.file, companion.TAKE_FOR_WRITE)
}

// takeImage makes file the holder, which revokes the other writable attachments (safety rule 8).
func (n *inode) takeImage(file *File, purpose companion.TakePurpose) error {
	n.prepareTake(file)
	ctx, e := n.client.lifetime, n.epoch
	reference, grant := file.newReference(e), &unnamedGrant{file: file}
	if config := &n.client.config; config.DisableDirectIO && config.HoldTimeout < 0 && n.log.IsEmpty() {
		reference.Key, grant = 0, nil // It saves each write before that completes, so it needs no layout.
	}
	result, err := e.Server.Companion.TakeAttachment(ctx, reference, purpose)

	n.mutex.Lock()
	defer n.mutex.Unlock()
	taker := &file.attachment
	if errors.Is(err, companion.ERR_BARRED) {
		taker.role = result.Role
	}
	if err != nil {
		return fmt.Errorf("take image: %w", err)
	}
	taker.role, taker.isCurrent = companion.ROLE_HOLDER, true
	taker.takeCount++
	taker.isWriteThrough, taker.nextCheckTime = result.IsWriteThrough, time.Time{}
	n.holder, n.unnamedGrant, n.mediateReadsUntil = file, grant, time.Time{}
	if grant != nil {
		n.cache.Upgrade()
	}
	return nil
}

// prepareTake keeps the extents of a read layout, which nothing can change before this
// inode returns it. Only a former holder's take can: it commits orphans, which were listed as holes.
func (n *inode) prepareTake(file *File) {
	n.waitForDeallocation() // The new layout would satisfy its condition.
	n.waitForCalls()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cache.PrepareTake(file.hasRole(companion.ROLE_CANDIDATE) || file.hasRole(companion.ROLE_DESTINATION))
	n.cancelBackgroundWork()
	n.invalidateRoles()
}

// errReplayDeferred keeps the records of an ended user like rejected ones. Their replay would
// revoke a live candidate, and dropping them would be needless if that never takes the image.
var errReplayDeferred = fmt.Errorf("%w: another attachment has opened the image since their user ended", ErrWriteRejected)

// retakeImage precedes the replay of the records of file. A holder that has been
// released is a candidate only for as long as nobody else has taken the image.
func (n *inode) retakeImage(file *File) error {
	isReleased := file.hasRole(companion.ROLE_CANDIDATE)
	switch {
	case !file.hasRole(companion.ROLE_HOLDER) && !isReleased && !mutation.IsDisabled(mutation.BarOlderAttachments):
		return ErrOwnershipLost
	case n.holder == file:
		return nil
	case !isReleased && !file.hasUserEnded():
		return n.takeImage(file, companion.TAKE_FOR_REPLAY)
	}
	err := n.takeImage(file, companion.TAKE_FOR_ENDED_REPLAY)
	if errors.Is(err, companion.ERR_IN_USE) {
		return errReplayDeferred
	}
	return err
}

// invalidateRoles follows the loss of a layout, which no longer protects what the Files know about their attachments,
// nor that their runs of discards still read as zeros.
func (n *inode) invalidateRoles() {
	n.holder = nil
	n.rollback.writes = nil
	for _, file := range n.files {
		file.attachment.isCurrent, file.run = false, sequentialRun{}
	}
}
