package client

import (
	"errors"
	"slices"
)

// The close of a File does not drop its rejected records. They pass to a draining File, which no
// program can use, and which keeps the open and the attachment until they are saved, or lost to
// another writer. If the Owner opens the file again first, they pass to its new File.

// startDrainingFile ends the close of a writer whose records cannot be saved for cause.
// It reports false if the Client is closing too.
func (n *inode) startDrainingFile(request *Request, cause error) (isStarted bool) {
	n.client.retainInode(n)
	n.mutex.Lock()
	if isStarted = !n.isClientClosing; isStarted {
		file := request.file
		draining := n.addFile(file.name, OpenOptions{Owner: file.owner})
		draining.isOnlyForReplay, draining.wasOpened = file.isOnlyForReplay, file.wasOpened
		draining.openCount, draining.isDraining = 0, true
		draining.mustDetach, file.mustDetach = file.mustDetach, false
		draining.deferredHandoff, file.deferredHandoff = file.deferredHandoff, nil
		n.replaceWriter(file, draining)
		request.finish(errors.Join(file.lossError, cause))
	}
	n.mutex.Unlock()
	if !isStarted {
		n.client.releaseInode(n)
	}
	return isStarted
}

// replaceWriter closes previous, and gives its open, its attachment and its records to next, which has the same Owner.
func (n *inode) replaceWriter(previous, next *File) {
	next.session, next.stateID, next.kind, next.attachment = previous.session, previous.stateID, previous.kind, previous.attachment
	next.isWriter, next.lossError = previous.isWriter, previous.lossError
	next.generation, next.hasGeneration = previous.generation, previous.hasGeneration
	previous.session, previous.isWriter, previous.isClosed = nil, false, true
	n.writers[slices.Index(n.writers, previous)] = next
	if n.holder == previous {
		n.holder = next
	}
	if n.unnamedGrant != nil && n.unnamedGrant.file == previous {
		n.unnamedGrant.file = next
	}
}

func (n *inode) findDrainingFile(owner string) *File {
	for _, file := range n.files {
		if file.isDraining && file.owner == owner {
			return file
		}
	}
	return nil
}

// adoptRejectedRecords is the step that opens the File of request beside its draining predecessor.
// Another rejection proves that the predecessor has not lost the file. After any other result it is closed first.
func (n *inode) adoptRejectedRecords(request *Request, predecessor *File) error {
	if err := n.saveMediatedLog(request); !errors.Is(err, ErrWriteRejected) {
		return err
	}
	n.mutex.Lock()
	isDraining := predecessor.isDraining // Client.Close may have ended that.
	if isDraining {
		n.replaceWriter(predecessor, request.file)
		n.removeFile(predecessor)
	}
	n.mutex.Unlock()
	if isDraining {
		n.client.releaseInode(n)
	}
	return nil
}

// closeDrainedFiles queues their closes ahead of any open by the same Owner.
func (n *inode) closeDrainedFiles() {
	for _, file := range n.files {
		if file.isDraining && !n.log.IsRejected() {
			file.isDraining = false
			n.requeueBlockedRequests()
			n.waiting.pushFront(file.newCloseRequest())
		}
	}
}
