package units

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// AdoptAddresses records the configured addresses of each replica that is silent at its
// recorded ones and answers at those. An outdated configuration therefore changes nothing.
func (m *Manager) AdoptAddresses(ctx context.Context, configured []config.LogicalUnit) error {
	replicasByName := map[string]metadata.Replica{}
	for _, unit := range configured {
		for _, replica := range unit.Replicas {
			replicasByName[replica.Name] = NewReplica(replica)
		}
	}
	var group errgroup.Group
	for _, unit := range slices.DeleteFunc(m.listUnits(), func(unit metadata.Unit) bool { return unit.ThirdParty }) {
		for _, recorded := range unit.Replicas {
			moved, isConfigured := replicasByName[recorded.Name]
			if isConfigured && moved != recorded && m.GetReplicaStatus(unit.ID, recorded.Name) == nil {
				group.Go(func() error { return m.adoptReplicaAddresses(ctx, unit, moved) })
			}
		}
	}
	return group.Wait()
}

func (m *Manager) adoptReplicaAddresses(ctx context.Context, unit metadata.Unit, moved metadata.Replica) error {
	_, err := m.inspectNewReplica(ctx, moved, unit.UnitSpec)
	if err == nil {
		_, err = metastore.Propose(m.leader, metadata.SetReplicaAddresses{Unit: unit.ID, Replica: moved})
	}
	return err
}
