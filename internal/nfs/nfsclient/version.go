package nfsclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// ErrOldCluster means that the leader does not serve base.MinClusterVersion.
var ErrOldCluster = errors.New("the cluster has a server or unit of a release before " + base.MinRelease + "; upgrade those first")

// checkClusterVersion fails with ErrOldCluster for such a leader. The version only rises, so one success settles it.
func (c *Connection) checkClusterVersion(ctx context.Context, server companion.Client) error {
	if c.isVersionChecked.Load() {
		return nil
	}
	version, err := server.GetClusterVersion(ctx)
	if errors.Is(err, oncrpc.ErrProcedureUnavailable) || err == nil && version < base.MinClusterVersion {
		c.history.refusalLog.Do(func() { c.config.Logger.Error("refusing the leader", "error", ErrOldCluster) })
		return ErrOldCluster
	} else if err != nil {
		return fmt.Errorf("get the cluster version: %w", err)
	}
	c.isVersionChecked.Store(true)
	return nil
}
