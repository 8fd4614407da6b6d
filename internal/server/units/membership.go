package units

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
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
	status, err := m.inspectNewReplica(ctx, replicas[0], metadata.UnitSpec{TargetName: settings.TargetName})
	if err != nil {
		return err
	}
	for _, secondary := range replicas[1:] { // It may join later.
		_, err := m.inspectNewReplica(ctx, secondary, metadata.UnitSpec{TargetName: settings.TargetName})
		if errors.Is(err, metadata.ErrInvalid) {
			return err
		}
	}
	spec := metadata.UnitSpec{Name: settings.Name, Size: reuselog.GetAllocatableSize(status.SizeBytes), TargetName: status.TargetName, Designator: status.Designator[:]}
	_, err = metastore.Propose(m.leader, metadata.AddUnit{UnitSpec: spec, Replicas: replicas})
	return err
}

// AddReplica adds a secondary to unit. It may start later.
func (m *Manager) AddReplica(ctx context.Context, unit metadata.Unit, settings config.UnitReplica) error {
	replica := NewReplica(settings)
	_, err := m.inspectNewReplica(ctx, replica, unit.UnitSpec)
	if !errors.Is(err, metadata.ErrInvalid) {
		_, err = metastore.Propose(m.leader, metadata.AddReplica{Unit: unit.ID, Replica: replica})
	}
	return err
}

// inspectNewReplica refuses, with ErrInvalid, a replica that another unit lists, or that holds any
// data but that of unit. A new unit is zeroed and a new secondary overwritten, which would destroy that data.
func (m *Manager) inspectNewReplica(ctx context.Context, replica metadata.Replica, unit metadata.UnitSpec) (control.Status, error) {
	for _, other := range m.listUnits() {
		isListed := slices.ContainsFunc(other.Replicas, func(listed metadata.Replica) bool { return listed.Name == replica.Name })
		if isListed && other.Name != unit.Name && !other.ThirdParty {
			return control.Status{}, fmt.Errorf("%w: replica %q belongs to unit %q", metadata.ErrInvalid, replica.Name, other.Name)
		}
	}
	client := m.config.NewControlClient(m.leader.Term(), replica)
	defer client.HTTP.CloseIdleConnections()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return status, fmt.Errorf("replica %q does not answer at %s: %w", replica.Name, client.Address, err)
	}
	belongsToUnit := bytes.Equal(status.Designator[:], unit.Designator) || bytes.Equal(status.AssignedDesignator[:], unit.Designator)
	switch refusal := explainRefusal(status, unit.TargetName, m.leader.GetHistory(), m.leader.GetClusterVersion()); {
	case status.TargetName == unit.TargetName && status.NewestTerm != 0 && !belongsToUnit:
		err = fmt.Errorf("%w: replica %q holds the data of a cluster; keep it with 'fencefs server restore', or empty its data and runtime directories",
			metadata.ErrInvalid, replica.Name)
	case refusal != "":
		err = fmt.Errorf("%w: replica %q is refused: %s", metadata.ErrInvalid, replica.Name, refusal)
	}
	return status, err
}

// AddInitialUnits adds those of units that are missing, and waits for each to answer.
func (m *Manager) AddInitialUnits(ctx context.Context, units []config.LogicalUnit) error {
	if err := m.startArchive(); err != nil { // Before its first unit, a cluster needs no reuse log.
		return err
	}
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
