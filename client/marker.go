package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A missing file must never mean that nothing was lost. So while a named Owner has a file open and has
// lost no write, the retention directory holds proof of that at every moment: a log whose label names
// the Owner, or else an empty sync marker. OpenOptions.ResumeWrites requires one of the two.

func (c *Client) getSyncMarkerPath(id base.FileID, owner string) string {
	digest := sha256.Sum256(append(c.bootID[:], owner...)) // On a disk, a power loss can undo a marker's removal.
	return filepath.Join(c.config.RetentionDirectory, fmt.Sprintf("%d-%x.synced", id, digest))
}

// createSyncMarker records that owner has no unsynced write. A failure can only cause a refusal after a restart.
func (c *Client) createSyncMarker(id base.FileID, owner string) {
	if c.config.RetentionDirectory == "" {
		return
	}
	if err := errors.Join(c.restoreRetentionDirectory(), os.WriteFile(c.getSyncMarkerPath(id, owner), nil, 0o600)); err != nil {
		c.config.Logger.Warn("cannot record that an owner has no unsynced writes", "file", id, "error", err)
	}
}

func (c *Client) removeSyncMarker(id base.FileID, owner string) error {
	if c.config.RetentionDirectory == "" {
		return nil
	}
	return ignoreNotExist(os.Remove(c.getSyncMarkerPath(id, owner)))
}

// isOwnerInLog reports whether the log holds all unsynced writes of the Owner of f.
func (f *File) isOwnerInLog() bool {
	isOwner := func(writer *File) bool { return writer.owner == f.owner && writer.lossError == nil }
	return slices.ContainsFunc(f.inode.writers, isOwner) && f.inode.log.IsPersistent()
}

// checkRetainedWrites implements OpenOptions.ResumeWrites.
func (f *File) checkRetainedWrites() error {
	n := f.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if f.wasOpened || f.isOwnerInLog() {
		return nil
	}
	if _, err := os.Stat(n.client.getSyncMarkerPath(n.id, f.owner)); err != nil {
		return fmt.Errorf("%w: unsynced writes of this owner may have been lost from retention directory %q", ErrDataLost, n.client.config.RetentionDirectory)
	}
	return nil
}

// recordOpen ends a successful Open.
func (f *File) recordOpen() {
	n := f.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	f.wasOpened = true
	if !f.isAnonymous && !f.isReadOnly && !f.isClosed && f.lossError == nil && !f.isOwnerInLog() {
		n.client.createSyncMarker(n.id, f.owner)
	}
}

// getLossMarkerPath returns the file whose existence records that writes of
// owner were dropped, so that the owner cannot resume as if they had been
// saved. It is empty without a retention directory.
func (c *Client) getLossMarkerPath(id base.FileID, owner string) string {
	if c.config.RetentionDirectory == "" {
		return ""
	}
	return filepath.Join(c.config.RetentionDirectory, fmt.Sprintf("%d-%x.lost", id, sha256.Sum256([]byte(owner))))
}

func (f *File) createLossMarker() error {
	if path := f.inode.client.getLossMarkerPath(f.inode.id, f.owner); path != "" && !f.isAnonymous {
		return errors.Join(f.inode.client.restoreRetentionDirectory(), os.WriteFile(path, nil, 0o600))
	}
	return nil
}

func (f *File) checkLossMarker() error {
	_, err := os.Stat(f.inode.client.getLossMarkerPath(f.inode.id, f.owner))
	if err == nil {
		return fmt.Errorf("%w: unsynced writes of this owner were dropped", ErrDataLost)
	}
	return ignoreNotExist(err)
}

// removeMarkers follows the detach of owner.
func (c *Client) removeMarkers(id base.FileID, owner string) error {
	return errors.Join(c.removeSyncMarker(id, owner), ignoreNotExist(os.Remove(c.getLossMarkerPath(id, owner))))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
