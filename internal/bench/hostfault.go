package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/bench/writerwait"
)

// hostVerbs holds the verbs that begin and end each host fault.
var hostVerbs = map[workload.Action]struct{ inject, heal host.Verb }{
	workload.KillHost:                 {host.Kill, host.Restart},
	workload.PauseHost:                {host.Pause, host.Resume},
	workload.PartitionHostFromServers: {host.PartitionFromServers, host.HealPartition},
	workload.PartitionHostFromUnits:   {host.PartitionFromUnits, host.HealPartition},
}

// runHostFault disables victims, and has other hosts take their images over.
func (r *runner) runHostFault(ctx context.Context, event workload.Event, victims []int) error {
	if err := r.waitForEvent(ctx, event, preparationPeriod); err != nil {
		return err
	}
	if err := r.placement.reserveHosts(ctx, victims, min(event.HostCount, 1)); err != nil {
		return err
	}
	r.placement.markInvolved(victims)
	var destinations []int
	if event.HostCount > 0 {
		var err error
		if destinations, err = r.placement.chooseHosts(ctx, event.HostCount); err != nil {
			return err
		}
	}
	for _, victim := range victims {
		r.startEventTask(func() error { return r.disableHost(ctx, event, victim, destinations) })
	}
	return nil
}

func (r *runner) disableHost(ctx context.Context, event workload.Event, victim int, destinations []int) error {
	images, err := r.gatherImages(ctx, event, victim)
	if err != nil {
		return err
	}
	if len(destinations) == 0 {
		for _, claimed := range images {
			r.placement.releaseImage(claimed)
		}
		images = nil
	}
	kind := takeover
	if event.Action == workload.PartitionHostFromUnits {
		kind = declaredTakeover
	}
	startTakeovers, err := r.prepareMoves(ctx, images, destinations, kind)
	if err := errors.Join(err, r.waitForEvent(ctx, event, 0)); err != nil {
		return err
	}
	if err := forEachConcurrently(images, func(_ int, claimed *image) error {
		_, err := r.executeVerbs(ctx, claimed.owner, host.Depose)
		return err
	}); err != nil {
		return err
	}
	r.logger.Printf("%s: %s, %d images to %d hosts", event.Action, getHostName(victim), len(images), len(destinations))
	endFault := r.faults.BeginFault(r.getClientName(victim))
	heal, err := r.injectHostFault(ctx, event.Action, victim)
	if err != nil {
		return err
	}
	startTakeovers()
	if err := errors.Join(wait.UntilTime(ctx, event.GetHealTime(r.endTime)), r.waitBeforeHealing(ctx)); err != nil {
		return err
	}
	r.logger.Printf("end of %s: %s", event.Action, getHostName(victim))
	if err := heal(); err != nil {
		return err
	}
	endFault()
	r.placement.releaseHost(victim)
	return r.recoverOrphans(ctx, victim)
}

// gatherImages claims the images of victim, after migrating to it as many as the event needs.
func (r *runner) gatherImages(ctx context.Context, event workload.Event, victim int) ([]*image, error) {
	p := r.placement
	isHeld := func(candidate *image) bool { return candidate.owner.HostIndex == victim && !p.isOrphan(candidate) }
	if event.ImageCount == nil {
		return p.claimImages(len(p.images), isHeld), nil
	}
	held := p.claimImages(*event.ImageCount, isHeld)
	added := p.claimImages(*event.ImageCount-len(held), p.hasHealthyOwner)
	return slices.Concat(held, added), forEachIndex(len(added), maxConcurrentPreparations, func(index int) error {
		return r.moveImage(ctx, added[index], victim, preparation)
	})
}

// maxConcurrentPreparations keeps the gathering of images from being a storm of its own.
const maxConcurrentPreparations = 16

// injectHostFault applies action to the process of a host and to its agent, if it has one.
func (r *runner) injectHostFault(ctx context.Context, action workload.Action, victim int) (heal func() error, err error) {
	p, verbs := r.placement, hostVerbs[action]
	target := host.Attachment{HostIndex: victim, RestartCount: p.getHost(victim).restartCount}
	applyVerb := func(verb host.Verb) (err error) {
		if !r.UseAgents || verbs.heal != host.HealPartition {
			_, err = r.executeVerbs(ctx, target, verb)
		}
		return err
	}
	if action == workload.KillHost {
		r.killedHosts.Store(r.getClientName(victim), true)
	}
	healAgent := func() error { return nil }
	if r.UseAgents {
		if healAgent, err = r.injector.InjectFault(ctx, action, r.cluster.Agents[victim]); err != nil {
			return nil, err
		}
	}
	err = applyVerb(verbs.inject)
	p.update(func() {
		p.hosts[victim].isDisabled, p.hosts[victim].disableTime = action != workload.PartitionHostFromUnits, time.Now()
	})
	return func() error {
		p.update(func() { p.hosts[victim].isDisabled = false })
		if action == workload.KillHost {
			target.RestartCount++
		}
		defer p.update(func() { p.hosts[victim].restartCount = target.RestartCount })
		return errors.Join(healAgent(), applyVerb(verbs.heal))
	}, err
}

// trustDisksOfKilledHosts ends the wait of a rebooted unit for hosts that the run has killed, until ctx ends. It leaves a cluster of others alone.
func (r *runner) trustDisksOfKilledHosts(ctx context.Context) {
	isKilled := func(name string) bool {
		_, found := r.killedHosts.Load(name)
		return found
	}
	hasKills := slices.ContainsFunc(r.Workload.Events, func(event workload.Event) bool { return event.Action == workload.KillHost })
	for hasKills && r.cluster != nil && wait.UntilTime(ctx, time.Now().Add(time.Second)) == nil {
		if units, _ := writerwait.TrustDisks(ctx, r.admin, isKilled); len(units) > 0 { // A failure is retried.
			r.logger.Printf("trusted the disks of %q, whose writers were killed", units)
		}
	}
}

// recoverOrphans makes a restarted host take the images that nobody took from its previous process.
func (r *runner) recoverOrphans(ctx context.Context, hostIndex int) error {
	p := r.placement
	return p.waitUntil(ctx, func() (isDone bool) {
		isDone = true
		for _, candidate := range p.images {
			switch {
			case candidate.owner.HostIndex != hostIndex || !p.isOrphan(candidate):
			case candidate.isClaimed:
				isDone = false
			default:
				candidate.isClaimed = true
				r.startTask(func() error {
					defer p.releaseImage(candidate)
					return r.moveImage(ctx, candidate, hostIndex, takeover)
				})
			}
		}
		return isDone
	})
}
