// Package nodefault injects the faults of a workload into the nodes of a local
// cluster, and collects the units' landing records across their restarts.
package nodefault

import (
	"context"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/localcluster"
)

type node = localcluster.Node

// Injector applies faults to a cluster. Faults may overlap, but each node has at most one at a time.
type Injector struct {
	// WaitBeforeHealing, if set, delays the end of each fault of RunEvent until it returns.
	WaitBeforeHealing func(context.Context) error

	cluster *localcluster.Cluster
	logger  *log.Logger
	faults  *Timeline
	// beforeFault lets the caller read a node's counters while it still answers.
	beforeFault func(ctx context.Context, victim *node, unitName string)
	landings    map[*node]*landingRecord

	mutex     sync.Mutex
	random    *rand.Rand
	isClaimed map[*node]bool
	healTimes map[*node]time.Time
	// unitNames has the unit of each replica.
	unitNames map[*node]string
}

// NewInjector returns an injector that draws victims from random, and records their faults in faults.
func NewInjector(
	cluster *localcluster.Cluster, random *rand.Rand, logger *log.Logger, faults *Timeline, beforeFault func(context.Context, *localcluster.Node, string),
) *Injector {
	i := &Injector{
		cluster: cluster, logger: logger, faults: faults, beforeFault: beforeFault, random: random,
		landings: map[*node]*landingRecord{}, isClaimed: map[*node]bool{}, healTimes: map[*node]time.Time{}, unitNames: map[*node]string{},
	}
	for _, unit := range cluster.Units {
		i.landings[unit], i.unitNames[unit] = &landingRecord{unitName: unit.Unit}, unit.Unit
	}
	for _, spare := range cluster.Spares {
		i.landings[spare] = new(landingRecord)
	}
	return i
}

// RunEvent injects event and heals it, at endTime at the latest. It waits for
// suitable victims, and skips the event if there are none before endTime.
func (i *Injector) RunEvent(ctx context.Context, event workload.Event, endTime time.Time) error {
	if event.Action == workload.FenceHost { // It claims no node, and the host heals it by renewing its key.
		return i.fenceHosts(ctx, event.VictimCount)
	}
	var group errgroup.Group
	selectors := i.listSelectors(event)
	for _, selectVictim := range selectors {
		group.Go(func() error {
			selection, cancel := context.WithDeadline(ctx, endTime)
			defer cancel()
			claimed, err := i.claimNodes(selection, selectVictim)
			if err != nil {
				i.logger.Printf("skipped %s: %v", event.Action, err)
				return context.Cause(ctx)
			}
			heal, err := i.injectClaimed(ctx, event, claimed)
			healTime := event.GetHealTime(endTime)
			if event.Action == workload.DestroyUnitReplica { // The mirror has taken over by then, and may have faults again.
				healTime = time.Now().Add(statusLag)
			}
			if err == nil {
				err = wait.UntilTime(ctx, healTime)
			}
			if err == nil && i.WaitBeforeHealing != nil {
				err = i.WaitBeforeHealing(ctx)
			}
			if err != nil {
				return err
			}
			return heal()
		})
	}
	return group.Wait()
}

// InjectFault applies action to victim, once it has no other fault.
func (i *Injector) InjectFault(ctx context.Context, action workload.Action, victim *localcluster.Node) (heal func() error, err error) {
	claimed, err := i.claimNodes(ctx, selectNode(victim))
	if err != nil {
		return nil, err
	}
	return i.injectClaimed(ctx, workload.Event{Action: action}, claimed)
}

// RunWithoutFault runs action while protected has no fault.
func (i *Injector) RunWithoutFault(ctx context.Context, protected *localcluster.Node, action func() error) error {
	claimed, err := i.claimNodes(ctx, selectNode(protected))
	if err != nil {
		return err
	}
	defer i.releaseNodes(claimed)
	return action()
}

// injectClaimed applies event to the first of claimed. Healing releases them all.
func (i *Injector) injectClaimed(ctx context.Context, event workload.Event, claimed []*node) (heal func() error, err error) {
	action, victim, steps := event.Action, claimed[0], i.getFaultSteps(event)
	i.beforeFault(ctx, victim, i.getUnitName(victim))
	if record := i.landings[victim]; record != nil {
		*record = record.selectUnit(i.getUnitName(victim))
		record.hadFault = record.hadFault || action != workload.StallUnitQueue
	}
	if action == workload.DestroyUnitReplica {
		claimed = claimed[1:] // The victim stays claimed.
	}
	i.logger.Printf("%s: %s", action, victim.Name)
	endFault := i.faults.BeginNodeFault(action, victim.Name)
	return func() error {
		defer i.releaseNodes(claimed)
		defer endFault()
		i.logger.Printf("end of %s: %s", action, victim.Name)
		if err := runSteps(ctx, victim, steps.heal); err != nil && (victim.PID() == 0 || !i.isReplaced(ctx, victim)) {
			return err
		}
		return nil
	}, runSteps(ctx, victim, steps.inject)
}
