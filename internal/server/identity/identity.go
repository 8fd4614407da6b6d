// Package identity is the leader's record of who belongs to the cluster: the id
// of its history, the disk of each node, and the hosts of other histories.
package identity

import (
	"context"
	"log/slog"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/wait"
)

const pollInterval = 100 * time.Millisecond

// Run gives an upgraded cluster its history id, and logs each node's disk, until the term of leader ends.
func Run(ctx context.Context, leader *metastore.Leader, raft *replication.Node, manager *units.Manager, logger *slog.Logger) {
	for ctx.Err() == nil {
		err := recordChanges(leader, raft, manager)
		if err != nil && ctx.Err() == nil {
			logger.Warn("cannot record the identity of the cluster's nodes", "error", err)
		}
		wait.Sleep(ctx, pollInterval)
	}
}

func recordChanges(leader *metastore.Leader, raft *replication.Node, manager *units.Manager) (err error) {
	var unitRecords []metadata.Unit
	leader.View(func(state *metadata.State) { unitRecords = state.ListUnits() })
	if leader.GetHistory().ID == base.NoHistoryID {
		_, err = metastore.Propose(leader, metadata.AssignHistory{ID: base.NewHistoryID()})
		return err
	}
	command := metadata.RecordDisks{Disks: append(listServerDisks(raft), listReplicaDisks(unitRecords, manager)...)}
	var hasChanges bool
	leader.View(func(state *metadata.State) { hasChanges = command.ChangesState(state) })
	if hasChanges {
		_, err = metastore.Propose(leader, command)
	}
	return err
}

// listServerDisks leaves out the id of a server that has not joined, such as a foreign node.
func listServerDisks(raft *replication.Node) (disks []metadata.NodeDisk) {
	for _, member := range raft.Status().Members {
		disk := metadata.NodeDisk{Node: member.Name}
		if member.IsCaughtUp {
			disk.ID = raft.GetDiskID(member.Member)
		}
		disks = append(disks, disk)
	}
	return disks
}

func listReplicaDisks(unitRecords []metadata.Unit, manager *units.Manager) (disks []metadata.NodeDisk) {
	for _, unit := range unitRecords {
		if unit.ThirdParty {
			continue
		}
		for _, replica := range unit.Replicas {
			disk := metadata.NodeDisk{Node: replica.Name}
			if status := manager.GetReplicaStatus(unit.ID, replica.Name); status != nil {
				disk.ID = status.DiskID
			}
			disks = append(disks, disk)
		}
	}
	return disks
}
