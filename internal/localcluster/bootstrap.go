package localcluster

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/atomicfile"
)

// newClusterFileName is an empty file that exists from the creation of the
// directory until its cluster is founded. Servers that are empty later have lost their data.
const newClusterFileName = "bootstrap-pending"

func (c *Cluster) getNewClusterPath() string {
	return filepath.Join(c.options.Directory, newClusterFileName)
}

// BootstrapIfNew founds the cluster of a new directory, whose servers must be running. Start calls it.
func (c *Cluster) BootstrapIfNew(ctx context.Context) error {
	_, err := os.Stat(c.getNewClusterPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err = waitUntil(ctx, c.Servers, func(ctx context.Context) error {
		_, err := c.Admin.Bootstrap(ctx)
		// Servers of release 0.2.0 lack the endpoint, and found a cluster by themselves.
		if refusal, ok := errors.AsType[*admin.Error](err); ok && (refusal.StatusCode == admin.StatusClusterExists || refusal.StatusCode == http.StatusNotFound) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(c.getNewClusterPath()), atomicfile.SyncDirectory(c.options.Directory))
}
