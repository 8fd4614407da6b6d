// Package upgrade raises the cluster version once every server, every unit replica
// and every connected client supports it, so that nodes can be upgraded one at a time in any order.
package upgrade

import (
	"context"
	"log/slog"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const pollInterval = 200 * time.Millisecond

// ListPendingNodes names the servers and replicas that are silent, or whose release lacks the newest version.
func ListPendingNodes(state *metadata.State, raft *replication.Node, manager *units.Manager) (names []string) {
	for _, member := range raft.Status().Members {
		if !member.IsCaughtUp || raft.GetSupportedVersion(member.Member) < base.NewestClusterVersion {
			names = append(names, member.Name)
		}
	}
	return append(names, listReplicas(state, manager, func(status *control.Status) bool {
		return status == nil || status.SupportedVersion < base.NewestClusterVersion
	})...)
}

// ListOutdatedReplicas names the replicas whose release lacks the cluster's version, and so its fixes.
func ListOutdatedReplicas(state *metadata.State, manager *units.Manager) []string {
	return listReplicas(state, manager, func(status *control.Status) bool {
		return status != nil && status.SupportedVersion.OrFirst() < state.GetClusterVersion()
	})
}

// listReplicas names the replicas of the cluster's own units that isSelected accepts. A silent one has a nil status.
func listReplicas(state *metadata.State, manager *units.Manager, isSelected func(*control.Status) bool) (names []string) {
	for _, unit := range state.ListUnits() {
		for _, replica := range unit.Replicas {
			if !unit.ThirdParty && isSelected(manager.GetReplicaStatus(unit.ID, replica.Name)) {
				names = append(names, replica.Name)
			}
		}
	}
	return names
}

// Run returns when the cluster has the newest version, or the term of c has ended.
func Run(ctx context.Context, c *coordinator.Coordinator, raft *replication.Node, logger *slog.Logger) {
	raise := func() error {
		_, err := metastore.Propose(c.Leader, metadata.RaiseClusterVersion{Version: base.NewestClusterVersion})
		if err == nil {
			logger.Info("raised the cluster version", "version", base.NewestClusterVersion)
		}
		return err
	}
	_ = c.WaitUntil(ctx, pollInterval, func() bool { // It fails only because the term has ended.
		state := c.Clone()
		return state.GetClusterVersion() == base.NewestClusterVersion ||
			len(ListPendingNodes(state, raft, c.Units)) == 0 && c.RunWithoutOlderClients(raise)
	})
}
