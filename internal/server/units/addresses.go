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
	"github.com/fencefs/fencefs/internal/wait"
)

// addressCheckInterval exceeds the time after which a new leader knows which replicas are silent.
const addressCheckInterval = failureTimeout + 2*pollInterval

// FollowAddresses records the configured addresses of each replica that is silent at its recorded
// ones and answers at those with its disk, until ctx ends. An outdated configuration therefore changes nothing.
func (m *Manager) FollowAddresses(ctx context.Context, configured []config.UnitReplica) {
	replicasByName := map[string]metadata.Replica{}
	for _, replica := range configured {
		replicasByName[replica.Name] = NewReplica(replica)
	}
	logLimiter := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, addressCheckInterval) {
		var group errgroup.Group
		for _, unit := range m.listUnits() {
			if !unit.ThirdParty {
				group.Go(func() error { return m.adoptAddresses(ctx, unit, replicasByName) })
			}
		}
		err := group.Wait()
		if err != nil && ctx.Err() == nil {
			logLimiter.Do(func() { m.config.Logger.Warn("cannot adopt a replica's configured address", "error", err) })
		}
	}
}

// adoptAddresses moves the replicas of unit in one command, so that neither appears to have failed.
func (m *Manager) adoptAddresses(ctx context.Context, unit metadata.Unit, replicasByName map[string]metadata.Replica) (err error) {
	command := metadata.SetReplicaAddresses{Unit: unit.ID}
	for _, recorded := range unit.Replicas {
		configured, isConfigured := replicasByName[recorded.Name]
		if !isConfigured || configured == recorded || m.GetReplicaStatus(unit.ID, recorded.Name) != nil {
			continue
		}
		inspectionError := m.checkMovedReplica(ctx, configured, unit)
		if inspectionError == nil {
			command.Replicas = append(command.Replicas, configured)
		}
		err = errors.Join(err, inspectionError)
	}
	if len(command.Replicas) > 0 {
		_, err = metastore.Propose(m.leader, command)
	}
	return err
}

// checkMovedReplica compares disk ids, because a removed replica of the same name may still run at an outdated address.
func (m *Manager) checkMovedReplica(ctx context.Context, configured metadata.Replica, unit metadata.Unit) error {
	status, err := m.inspectNewReplica(ctx, configured, unit.UnitSpec)
	if err != nil {
		return err
	}
	// The recorded id may be that of an empty start at the old address. A removed replica has an earlier epoch.
	set, identity := getAssignedSet(unit), control.Identity{Designator: control.Designator(unit.Designator), MinimumFlushCounter: unit.FlushCounter}
	if status.Mirror.Epoch == set.Epoch && control.HasCurrentData(set, identity, &status) {
		return nil
	}
	for _, disk := range m.leader.Clone().ListDisks() {
		if disk.Node == configured.Name && disk.ID != status.DiskID {
			return fmt.Errorf("replica %q at %s has another disk; to use it, run 'fencefs unit remove-replica' and 'add-replica'",
				configured.Name, configured.ControlAddress)
		}
	}
	return nil
}
