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
	cluster *localcluster.Cluster
	logger  *log.Logger
	faults  *Timeline
	// beforeFault lets the caller read a node's counters while it still answers.
	beforeFault func(context.Context, *node)
	landings    map[*node]*landingRecord

	mutex     sync.Mutex
	random    *rand.Rand
	isClaimed map[*node]bool
	healTimes map[*node]time.Time
}

// NewInjector returns an injector that draws victims from random, and records their faults in faults.
func NewInjector(
	cluster *localcluster.Cluster, random *rand.Rand, logger *log.Logger, faults *Timeline, beforeFault func(context.Context, *localcluster.Node),
) *Injector {
	i := &Injector{
		cluster: cluster, logger: logger, faults: faults, beforeFault: beforeFault, random: random,
		landings: map[*node]*landingRecord{}, isClaimed: map[*node]bool{}, healTimes: map[*node]time.Time{},
	}
	for _, unit := range cluster.Units {
		i.landings[unit] = new(landingRecord)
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
			if err == nil {
				err = wait.UntilTime(ctx, event.GetHealTime(endTime))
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
	i.beforeFault(ctx, victim)
	if record := i.landings[victim]; record != nil && action != workload.StallUnitQueue {
		record.hadFault = true
	}
	i.logger.Printf("%s: %s", action, victim.Name)
	endFault := i.faults.BeginFault(victim.Name)
	return func() error {
		defer i.releaseNodes(claimed)
		defer endFault()
		i.logger.Printf("end of %s: %s", action, victim.Name)
		return runSteps(ctx, victim, steps.heal)
	}, runSteps(ctx, victim, steps.inject)
}
