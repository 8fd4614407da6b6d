package nodefault

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
)

// fenceHosts gives `host fence` for up to hostCount hosts, starting at a random one.
func (i *Injector) fenceHosts(ctx context.Context, hostCount int) error {
	seed := i.drawSeed()
	return wait.UntilSuccess(ctx, func() error {
		hosts, err := admin.ListHosts.Call(ctx, i.cluster.Admin, admin.Page{})
		for index := 0; err == nil && index < min(hostCount, len(hosts)); index++ {
			name := hosts[(seed+uint64(index))%uint64(len(hosts))].Name
			i.logger.Printf("%s: %s", workload.FenceHost, name)
			endFault := i.faults.BeginFault(name)
			_, err = admin.FenceHost.Call(ctx, i.cluster.Admin, admin.NameRequest{Name: name})
			endFault()
		}
		return err
	})
}

// newReplicaRemoval returns a fault that begins with `unit remove-replica`, and ends with `unit add-replica`.
// The replica keeps running on its disk, which is outdated by then. Its mirror may have any fault,
// because the command itself must refuse to remove the only current copy.
func (i *Injector) newReplicaRemoval() faultSteps {
	var addRequest admin.AddUnitReplicaRequest
	// Neither command is idempotent, so each attempt first checks whether an earlier one was applied.
	removeReplica := func(ctx context.Context, victim *node) error {
		replica, err := i.findReplica(ctx, victim)
		if replica != nil {
			addRequest = admin.AddUnitReplicaRequest{Unit: i.getUnitName(victim), Replica: replica.UnitReplica}
			_, err = admin.RemoveUnitReplica.Call(ctx, i.cluster.Admin, admin.RemoveReplicaRequest{Name: victim.Name})
		}
		return err
	}
	addReplica := func(ctx context.Context, victim *node) error {
		replica, err := i.findReplica(ctx, victim)
		if err == nil && replica == nil {
			_, err = admin.AddUnitReplica.Call(ctx, i.cluster.Admin, addRequest)
		}
		return err
	}
	return faultSteps{[]step{retryStep(removeReplica)}, []step{retryStep(addReplica)}}
}

func retryStep(attempt step) step {
	return func(ctx context.Context, victim *node) error {
		return wait.UntilSuccess(ctx, func() error { return attempt(ctx, victim) })
	}
}

// findReplica returns nil if no unit has victim as a replica.
func (i *Injector) findReplica(ctx context.Context, victim *node) (*admin.UnitReplica, error) {
	status, err := i.getStatus(ctx)
	for _, unit := range status.Units {
		index := slices.IndexFunc(unit.Replicas, func(replica admin.UnitReplica) bool { return replica.Name == victim.Name })
		if index >= 0 {
			return &unit.Replicas[index], nil
		}
	}
	return nil, err
}
