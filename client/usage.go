package client

import (
	"context"
	"errors"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

var errNotStarted = errors.New("the client has not loaded its retention logs yet")

// getUsage tells the leader whether the user of an attachment has ended (safety rule 8).
func (c *Client) getUsage(ctx context.Context, id base.FileID, owner string) (companion.Usage, error) {
	if !c.hasStarted.Load() {
		return 0, errNotStarted
	}
	usage, isAnonymous := c.getFileUsage(id, owner)
	switch {
	case isAnonymous || c.config.IsOwnerLive == nil:
		return usage, nil
	case c.config.IsOwnerLive(ctx, uint64(id), strings.TrimPrefix(owner, base.ReaderOwnerPrefix)):
		return companion.USAGE_LIVE, nil
	}
	usage, _ = c.getFileUsage(id, owner) // IsOwnerLive may have waited for an Open.
	if usage == companion.USAGE_LIVE {
		return companion.USAGE_ENDING, nil
	}
	return usage, nil
}

// getFileUsage returns the usage that the Files of owner show.
func (c *Client) getFileUsage(id base.FileID, owner string) (usage companion.Usage, isAnonymous bool) {
	c.mutex.Lock()
	n := c.inodes[id]
	c.mutex.Unlock()
	usage = companion.USAGE_ENDED
	if n == nil {
		return usage, false
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, file := range n.files {
		if file.owner != owner {
			continue
		}
		if file.openCount > 0 && !file.isOnlyForReplay {
			return companion.USAGE_LIVE, file.isAnonymous
		}
		usage, isAnonymous = companion.USAGE_ENDING, file.isAnonymous
	}
	return usage, isAnonymous
}

// hasUserEnded reports whether nobody waits for the writes of f.
func (f *File) hasUserEnded() bool {
	c := f.inode.client
	f.inode.mutex.Lock()
	isDraining := f.isDraining
	f.inode.mutex.Unlock()
	return isDraining || !f.isAnonymous && c.config.IsOwnerLive != nil && !c.config.IsOwnerLive(c.lifetime, f.ID(), f.owner)
}
