package client

import (
	"context"

	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// ListSnapshots returns the names of an image's snapshots, oldest first. Open takes each as IMAGE@SNAP, with
// OpenOptions.ReadOnly. If name is itself a snapshot, it returns the other snapshots of that image, and true.
func (c *Client) ListSnapshots(ctx context.Context, name string) (names []string, isSnapshot bool, err error) {
	var result companion.SnapshotsResult
	attributes, err := c.resolvePath(ctx, name)
	if err == nil {
		err = c.callServer(ctx, func(session *nfsclient.Session) (err error) {
			result, err = session.Companion.ListSnapshots(ctx, session.ClientID, attributes.File)
			return err
		})
	}
	return result.Names, result.IsSnapshot, newPathError("list snapshots", name, err)
}
