package nodefault

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
)

const (
	statusTimeout = 3 * time.Second
	// statusLag is how long after a fault the leader's status may still describe the time before it.
	statusLag = 3 * time.Second
)

// selector returns alternative claims. Each is a victim, followed by the nodes
// that must stay free of faults while it has one.
type selector func(context.Context) ([][]*node, error)

func selectNode(victim *node) selector { return selectAny([]*node{victim}) }

func selectAny(candidates []*node) selector {
	return func(context.Context) ([][]*node, error) { return slices.Collect(slices.Chunk(candidates, 1)), nil }
}

// listSelectors returns a selector for each victim of event.
func (i *Injector) listSelectors(event workload.Event) (selectors []selector) {
	var selectVictim selector
	switch event.Action {
	case workload.KillAllServers, workload.PowerCycleAllServers:
		for _, server := range i.cluster.Servers {
			selectors = append(selectors, selectNode(server))
		}
		return selectors
	case workload.BootAllServersEmpty:
		selectVictim = func(context.Context) ([][]*node, error) { return [][]*node{i.cluster.Servers}, nil }
	case workload.KillAgent, workload.DropAgentPackets:
		selectVictim = selectAny(i.cluster.Agents)
	case workload.KillLeader, workload.PauseLeader, workload.PartitionLeader, workload.DropLeaderPackets, workload.SlowLeaderDisk:
		selectVictim = i.selectByStatus(func(status admin.Status) [][]*node { return [][]*node{{i.cluster.FindNode(status.Leader)}} })
	case workload.WipeFollower:
		selectVictim = i.selectByStatus(i.listRedundantFollowers)
	case workload.RevertFollower:
		selectVictim = i.selectByStatus(i.listWholeQuorum)
	case workload.WipeUnitReplica, workload.DestroyUnitReplica, workload.RollBackUnitReplica, workload.FlipUnitReplicaBits:
		selectVictim = i.selectByStatus(func(status admin.Status) [][]*node { return i.listRedundantReplicas(status, !event.IsOnSecondary) })
	default:
		selectVictim = i.selectReplica(!event.IsOnSecondary)
	}
	return slices.Repeat([]selector{selectVictim}, event.VictimCount)
}

func (i *Injector) getStatus(ctx context.Context) (admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := admin.GetStatus.Call(ctx, i.cluster.Admin, admin.Empty{})
	if err == nil {
		i.recordMembership(status)
	}
	return status, err
}

func (i *Injector) selectByStatus(listClaims func(admin.Status) [][]*node) selector {
	return func(ctx context.Context) ([][]*node, error) {
		status, err := i.getStatus(ctx)
		if err != nil {
			return nil, err
		}
		return listClaims(status), nil
	}
}

func isMirrored(replica *node) bool { return replica.Name != replica.Unit }

func (i *Injector) selectReplica(isPrimary bool) selector {
	if units := i.cluster.Units; !isMirrored(units[0]) {
		return selectAny(units) // Without mirrors, no leader is needed to choose.
	}
	return i.selectByStatus(func(status admin.Status) (claims [][]*node) {
		for _, unit := range status.Units {
			for _, replica := range unit.Replicas {
				if replica.IsPrimary == isPrimary {
					claims = append(claims, []*node{i.cluster.FindNode(replica.Name)})
				}
			}
		}
		return claims
	})
}

// listRedundantFollowers keeps the loss of a server's disk inside the fault
// model: every other server holds the log.
func (i *Injector) listRedundantFollowers(status admin.Status) (claims [][]*node) {
	for _, server := range status.Servers {
		candidate := i.cluster.FindNode(server.Name)
		if !server.IsCaughtUp || server.Role == "learner" || !i.isSettled(candidate) {
			return nil
		}
		if server.Name != status.Leader {
			claims = append(claims, []*node{candidate})
		}
	}
	return claims[:1] // Two concurrent events thus never choose different followers.
}

// listRedundantReplicas keeps the loss of a replica's disk inside the fault
// model: its mirror is in sync, and stays so until the replica restarts.
func (i *Injector) listRedundantReplicas(status admin.Status, isPrimary bool) (claims [][]*node) {
	if slices.ContainsFunc(i.cluster.Servers, func(server *node) bool { return !i.isSettled(server) }) {
		return nil // A new leader may not yet have logged that a mirror stream has ended.
	}
	for _, unit := range status.Units {
		var pair []*node
		for _, replica := range unit.Replicas {
			if candidate := i.cluster.FindNode(replica.Name); replica.IsUp && replica.IsInSync && i.isSettled(candidate) {
				pair = append(pair, candidate)
			}
		}
		if unit.Replicas[0].IsPrimary != isPrimary {
			slices.Reverse(pair)
		}
		if len(pair) == 2 {
			claims = append(claims, pair)
		}
	}
	return claims
}

func (i *Injector) waitUntilInSync(ctx context.Context, unitName string) error {
	isBehind := func(replica admin.UnitReplica) bool { return !replica.IsUp || !replica.IsInSync }
	return wait.UntilSuccess(ctx, func() error {
		status, err := i.getStatus(ctx)
		for _, unit := range status.Units {
			if unit.Name == unitName && slices.ContainsFunc(unit.Replicas, isBehind) {
				return errors.New("the pair is not in sync")
			}
		}
		return err
	})
}

func (i *Injector) isSettled(candidate *node) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return !i.isClaimed[candidate] && time.Since(i.healTimes[candidate]) > statusLag
}

// claimNodes waits until one of the claims of selectVictim is free, and takes it.
func (i *Injector) claimNodes(ctx context.Context, selectVictim selector) (claimed []*node, err error) {
	err = wait.UntilSuccess(ctx, func() error {
		claims, err := selectVictim(ctx)
		if err != nil {
			return err
		}
		i.mutex.Lock()
		defer i.mutex.Unlock()
		claims = slices.DeleteFunc(claims, func(claim []*node) bool {
			return slices.ContainsFunc(claim, func(candidate *node) bool { return i.isClaimed[candidate] })
		})
		if len(claims) == 0 {
			return errors.New("every candidate has another fault or is recovering from one")
		}
		claimed = claims[i.random.IntN(len(claims))]
		for _, member := range claimed {
			i.isClaimed[member] = true
		}
		return nil
	})
	return claimed, err
}

func (i *Injector) releaseNodes(claimed []*node) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, member := range claimed {
		i.isClaimed[member], i.healTimes[member] = false, time.Now()
	}
}
