package client

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// canModify reports whether addWriter has nothing to do for file.
func (n *inode) canModify(file *File) bool {
	return file.isWriter && (n.hasTakenImage || !file.isImage())
}

// addWriter prepares the log for the writes of a File, and takes the image if it is one.
func (n *inode) addWriter(request *Request) error {
	file := request.file
	writers := append(slices.Clip(n.writers), file)
	if file.isImage() {
		if err := n.takeImageForWrite(file); err != nil {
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

// takeImageForWrite makes a handoff one request where it can: a read-write
// LAYOUTGET under the attachment's open stateid takes the image and lists its
// extents. If that is refused, takeImage tells why.
func (n *inode) takeImageForWrite(file *File) error {
	if !n.hasTakenImage && n.layoutStateID.IsZero() && !n.mustMediate(n.mediateWritesUntil) {
		err := n.fetchLayout(file, nfsclient.LayoutRequest{Mode: base.IOModeReadWrite, Range: base.FileRange{End: unlimitedGrantSize}})
		if n.hasTakenImage = err == nil; err == nil || isTransient(err) {
			return err
		}
	}
	return n.takeImage(file)
}

// takeImage makes file the writing attachment, which bars all older ones (safety rule 8).
func (n *inode) takeImage(file *File) error {
	if n.hasTakenImage && !file.isWriter { // A write layout belongs to one attachment.
		if err := n.returnAllLayouts(); err != nil {
			return err
		}
	}
	n.forgetLayout(base.WholeFile())
	session, layoutKey := n.epoch.session, n.epoch.key
	if n.client.config.DisableDirectIO {
		layoutKey = 0
	}
	if err := session.Companion.TakeImage(n.client.lifetime, session.ClientID, layoutKey, n.id, file.attachment); err != nil {
		return fmt.Errorf("take image: %w", err)
	}
	n.hasTakenImage = true
	if layoutKey != 0 {
		n.unnamedGrant = &unnamedGrant{file: file}
	}
	return nil
}
