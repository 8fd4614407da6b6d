package units

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// NewReplica converts the configuration of a replica to its replicated form.
func NewReplica(settings config.UnitReplica) metadata.Replica {
	return metadata.Replica{Name: settings.Name, Portal: settings.ISCSIAddress, ControlAddress: settings.ControlAddress, MirrorAddress: settings.MirrorAddress}
}

// AddUnit adds one of the cluster's own units, with the identity and size that its first replica reports.
func (m *Manager) AddUnit(ctx context.Context, settings config.LogicalUnit) error {
	var replicas []metadata.Replica
	for _, replica := range settings.Replicas {
		replicas = append(replicas, NewReplica(replica))
	}
	if len(replicas) == 0 {
		return fmt.Errorf("%w: unit %q has no replica", metadata.ErrInvalid, settings.Name)
	}
	if _, err := m.leader.Clone().LookupUnit(settings.Name); err == nil {
		return fmt.Errorf("unit %q %w", settings.Name, metadata.ErrExists)
	}
	status, err := m.inspectNewReplica(ctx, replicas[0], settings.TargetName)
	if err != nil {
		return err
	}
	for _, secondary := range replicas[1:] { // It may join later.
		if _, err := m.inspectNewReplica(ctx, secondary, settings.TargetName); errors.Is(err, metadata.ErrInvalid) {
			return err
		}
	}
	spec := metadata.UnitSpec{Name: settings.Name, Size: getAllocatableSize(status.SizeBytes), TargetName: status.TargetName, Designator: status.Designator[:]}
	_, err = metastore.Propose(m.leader, metadata.AddUnit{UnitSpec: spec, Replicas: replicas})
	return err
}

// inspectNewReplica refuses a replica that any leader has used. Adding a unit zeroes
// it, so servers that start with empty disks would otherwise destroy every image.
func (m *Manager) inspectNewReplica(ctx context.Context, replica metadata.Replica, targetName string) (control.Status, error) {
	client := m.config.newControlClient(m.leader.Term(), replica)
	defer client.HTTP.CloseIdleConnections()
	status, err := client.GetStatus(ctx)
	switch {
	case err != nil:
		err = fmt.Errorf("replica %q does not answer at %s: %w", replica.Name, client.Address, err)
	case status.TargetName != targetName:
		err = fmt.Errorf("%w: replica %q serves target %q, not %q", metadata.ErrInvalid, replica.Name, status.TargetName, targetName)
	case status.NewestTerm != 0:
		err = fmt.Errorf("%w: replica %q holds the data of a cluster; keep it with 'fencefs server restore', or empty its data and runtime directories",
			metadata.ErrInvalid, replica.Name)
	}
	return status, err
}

// AddInitialUnits adds those of units that are missing, and waits for each to answer.
func (m *Manager) AddInitialUnits(ctx context.Context, units []config.LogicalUnit) error {
	var group errgroup.Group
	for _, unit := range units {
		logLimiter := rate.Sometimes{Interval: 10 * time.Second}
		group.Go(func() error {
			return m.leader.WaitUntil(ctx, pollInterval, func() bool {
				err := m.AddUnit(ctx, unit)
				if err == nil || errors.Is(err, metadata.ErrExists) {
					return true
				}
				logLimiter.Do(func() { m.config.Logger.Warn("waiting for a unit of the new cluster", "unit", unit.Name, "error", err) })
				return false
			})
		})
	}
	return group.Wait()
}
