// Package upgrade raises the cluster version once every server and every unit
// replica supports it, so that nodes can be upgraded one at a time in any order.
package upgrade

import (
	"context"
	"log/slog"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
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

// Run returns when the cluster has the newest version, or the term of leader has ended.
func Run(ctx context.Context, leader *metastore.Leader, raft *replication.Node, manager *units.Manager, logger *slog.Logger) {
	_ = leader.WaitUntil(ctx, pollInterval, func() bool { // It fails only because the term has ended.
		state := leader.Clone()
		if state.GetClusterVersion() == base.NewestClusterVersion {
			return true
		}
		if len(ListPendingNodes(state, raft, manager)) > 0 {
			return false
		}
		_, err := metastore.Propose(leader, metadata.RaiseClusterVersion{Version: base.NewestClusterVersion})
		if err == nil {
			logger.Info("raised the cluster version", "version", base.NewestClusterVersion)
		}
		return err == nil
	})
}
