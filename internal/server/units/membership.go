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
	client := m.config.newControlClient(m.leader.Term(), replicas[0])
	defer client.HTTP.CloseIdleConnections()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("replica %q does not answer at %s: %w", replicas[0].Name, client.Address, err)
	}
	if status.TargetName != settings.TargetName {
		return fmt.Errorf("%w: replica %q serves target %q, not %q", metadata.ErrInvalid, replicas[0].Name, status.TargetName, settings.TargetName)
	}
	spec := metadata.UnitSpec{Name: settings.Name, Size: getAllocatableSize(status.SizeBytes), TargetName: status.TargetName, Designator: status.Designator[:]}
	_, err = metastore.Propose(m.leader, metadata.AddUnit{UnitSpec: spec, Replicas: replicas})
	return err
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
