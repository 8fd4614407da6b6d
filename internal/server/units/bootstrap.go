package units

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/config"
)

// CheckUnused fails if one of replicas answers, and has served a cluster.
// The servers' disks are then missing, not new.
func (c Config) CheckUnused(ctx context.Context, replicas []config.UnitReplica) error {
	ctx, cancel := context.WithTimeout(ctx, failureTimeout)
	defer cancel()
	var group errgroup.Group
	for _, replica := range replicas {
		group.Go(func() error {
			client := c.NewControlClient(0, NewReplica(replica))
			defer client.HTTP.CloseIdleConnections()
			status, _ := client.GetStatus(ctx) // A silent replica is inspected when its unit is added.
			if status.NewestTerm == 0 {
				return nil
			}
			return fmt.Errorf("replica %q holds the data of a cluster; mount the servers' disks, restore a backup with 'fencefs server restore', "+
				"or empty the data directory of every replica", replica.Name)
		})
	}
	return group.Wait()
}
