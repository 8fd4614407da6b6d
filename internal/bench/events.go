package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
)

// preparationPeriod is how long before an event its images are gathered on their
// source and opened on their destinations, so that the first writes are due at once.
const preparationPeriod = 2 * time.Second

func (r *runner) runEvent(ctx context.Context, index int) (err error) {
	switch event := r.Workload.Events[index]; {
	case event.VictimCount == 0:
	case event.Action.IsHostFault():
		err = r.runHostFault(ctx, event, r.hostVictims[index])
	case event.Action.IsNodeFault():
		if err = r.waitForEvent(ctx, event, 0); err == nil {
			err = r.injector.RunEvent(ctx, event, r.endTime)
		}
	case event.Action == workload.MigrationStorm:
		err = r.runStorm(ctx, event)
	case event.Action == workload.RelocateImages:
		err = r.relocateImages(ctx, index)
	case event.Action == workload.InspectImages:
		err = r.inspectImages(ctx, index)
	case event.Action == workload.SnapshotImages:
		err = r.snapshotImages(ctx, index)
	default:
		err = r.recreateImages(ctx, event)
	}
	if err != nil {
		return fmt.Errorf("events[%d]: %w", index, err)
	}
	return nil
}

func (r *runner) waitForEvent(ctx context.Context, event workload.Event, leadTime time.Duration) error {
	return wait.UntilTime(ctx, r.origin.Add(event.At.Duration()-leadTime))
}

func (r *runner) countEventImages(event workload.Event) int {
	return *cmp.Or(event.ImageCount, new(max(1, r.Workload.ImageCount/r.Workload.HostCount)))
}

func (r *runner) recreateImages(ctx context.Context, event workload.Event) error {
	if err := r.waitForEvent(ctx, event, 0); err != nil {
		return err
	}
	images := r.placement.claimImages(r.countEventImages(event), func(candidate *image) bool {
		return r.placement.hasHealthyOwner(candidate) && candidate.retiringCount == 0
	})
	r.logger.Printf("%s: %d images", event.Action, len(images))
	return forEachConcurrently(images, func(_ int, claimed *image) error {
		defer r.placement.releaseImage(claimed)
		return r.recreateImage(ctx, claimed)
	})
}

// runStorm prepares later than a simultaneous host fault, and so leaves that fault's victims alone.
func (r *runner) runStorm(ctx context.Context, event workload.Event) error {
	if err := r.waitForEvent(ctx, event, preparationPeriod/2); err != nil {
		return err
	}
	p := r.placement
	destinations, err := p.chooseHosts(ctx, cmp.Or(event.HostCount, r.Workload.HostCount))
	if err != nil {
		return err
	}
	images := p.claimImages(r.countEventImages(event), func(candidate *image) bool {
		return p.hasHealthyOwner(candidate) && !slices.Equal(destinations, []int{candidate.owner.HostIndex})
	})
	startMoves, err := r.prepareMoves(ctx, images, destinations, handoff)
	if err != nil {
		return err
	}
	if err := r.waitForEvent(ctx, event, 0); err != nil {
		return err
	}
	r.logger.Printf("%s: %d images to %d hosts", event.Action, len(images), len(destinations))
	startMoves()
	return nil
}

// prepareMoves assigns claimed images to destinations, round-robin. The function that it returns
// starts all moves, each of which releases its image. A handoff's destination opens beforehand.
// A takeover's opens only then, so that the old owner still has unsynced writes at its fault.
func (r *runner) prepareMoves(ctx context.Context, images []*image, destinations []int, kind moveKind) (startMoves func(), err error) {
	r.placement.markInvolved(destinations)
	successors := make([]successor, len(images))
	openSuccessor := func(index int, claimed *image) (err error) {
		destination := destinations[index%len(destinations)]
		if destination == claimed.owner.HostIndex {
			destination = destinations[(index+1)%len(destinations)]
		}
		successors[index], err = r.openSuccessor(ctx, claimed, destination, kind)
		return err
	}
	if !kind.isTakeover() {
		err = forEachConcurrently(images, openSuccessor)
	}
	return func() {
		for index, claimed := range images {
			r.startTask(func() (err error) {
				defer r.placement.releaseImage(claimed)
				if kind.isTakeover() {
					err = openSuccessor(index, claimed)
				}
				if err != nil {
					return err
				}
				return r.switchOwner(ctx, claimed, successors[index], kind, minRetirementDelay+time.Duration(index)*retirementInterval)
			})
		}
	}, err
}
