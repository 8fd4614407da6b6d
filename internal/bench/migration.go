package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/history"
)

const (
	// staleWriterPeriod is how long a healed host keeps using the images that it has lost.
	staleWriterPeriod = 500 * time.Millisecond
	// The sources of a storm stay open for minRetirementDelay, and then retire one per retirementInterval.
	// Probing and closing one costs more than its handoff, and is the checker's work, not the workload's.
	minRetirementDelay = 500 * time.Millisecond
	retirementInterval = 5 * time.Millisecond
)

// runMigrations moves random images to random hosts, evenly spaced in time so that a run has a predictable number.
// It starts none after loadContext has ended.
func (r *runner) runMigrations(ctx, loadContext context.Context) error {
	if r.Workload.MigrationsPerHour == 0 {
		return nil
	}
	p, interval := r.placement, 3600/r.Workload.MigrationsPerHour
	for at := interval/2 - float64(r.Workload.Warmup); at < float64(r.Workload.Duration); at += interval {
		err := wait.UntilTime(loadContext, r.origin.Add(time.Duration(at*float64(time.Second))))
		if err != nil {
			return context.Cause(ctx)
		}
		destinations, err := p.chooseHosts(ctx, 1)
		if err != nil {
			return err
		}
		for _, claimed := range p.claimImages(1, func(candidate *image) bool {
			return p.hasHealthyOwner(candidate) && candidate.owner.HostIndex != destinations[0]
		}) {
			r.startTask(func() error {
				defer p.releaseImage(claimed)
				return r.moveImage(ctx, claimed, destinations[0], handoff)
			})
		}
	}
	return nil
}

// moveKind says how the old owner of an image behaves, and how the move is measured.
type moveKind int

const (
	// In a handoff the old owner stops and syncs first, but stays open.
	handoff moveKind = iota
	// A preparation is a handoff that sets up an event, and is not measured.
	preparation
	// In a takeover the old owner is not told, and the successor opens the image as a guest.
	takeover
	// A declaredTakeover is a takeover from a host that still reaches the servers, so the successor is a destination.
	declaredTakeover
)

func (k moveKind) isTakeover() bool { return k == takeover || k == declaredTakeover }

// successor is the attachment that an image moves to.
type successor struct {
	host.Attachment
	// openLatency is how long its open took, if that counts as part of the move.
	openLatency time.Duration
	opening     host.Reply
	// openTime is when its open began.
	openTime time.Time
}

// moveImage makes destination the owner of an image that the caller has claimed.
func (r *runner) moveImage(ctx context.Context, claimed *image, destination int, kind moveKind) error {
	next, err := r.openSuccessor(ctx, claimed, destination, kind)
	if err != nil {
		return err
	}
	return r.switchOwner(ctx, claimed, next, kind, 0)
}

// openSuccessor repeats a refused takeover, as a guest, until the faults that can cause a refusal have long ended.
func (r *runner) openSuccessor(ctx context.Context, claimed *image, destination int, kind moveKind) (next successor, err error) {
	verb, startTime := host.OpenIncoming, time.Now()
	if kind == takeover {
		verb = host.Open
	}
	for ; ; verb = host.Open {
		next.Attachment = r.newAttachment(claimed, destination)
		next.opening, err = r.executeVerbs(ctx, next.Attachment, verb)
		if next.opening.WasRefused {
			err = r.checkRefusal(claimed, next.Attachment, startTime)
		}
		if err != nil || !next.opening.WasRefused || !kind.isTakeover() {
			break
		}
		if time.Since(r.endTime) > progressTimeout {
			return next, fmt.Errorf("%s is still refused image %s", getHostName(destination), claimed.Name)
		}
	}
	next.Handle, next.openTime = next.opening.Handle, startTime
	if kind.isTakeover() {
		next.openLatency = time.Since(startTime)
	}
	return next, err
}

func (r *runner) newAttachment(claimed *image, hostIndex int) host.Attachment {
	claimed.lastEpoch++
	return host.Attachment{
		HostIndex: hostIndex, RestartCount: r.placement.getHost(hostIndex).restartCount, Image: claimed.Image, Epoch: claimed.lastEpoch,
	}
}

// openImage opens the next attachment. If its host is killed, later commands report that.
func (r *runner) openImage(ctx context.Context, claimed *image, hostIndex int, verb host.Verb) (host.Attachment, error) {
	attachment := r.newAttachment(claimed, hostIndex)
	reply, err := r.executeVerbs(ctx, attachment, verb)
	attachment.Handle = reply.Handle
	return attachment, err
}

// switchOwner makes next take the image. If its host is killed meanwhile, another host does.
func (r *runner) switchOwner(ctx context.Context, claimed *image, next successor, kind moveKind, retirementDelay time.Duration) error {
	if next.opening.WasRefused {
		r.logger.Printf("the migration of image %s was refused, and it stays on %s", claimed.Name, getHostName(claimed.owner.HostIndex))
		r.placement.update(func() { r.placement.refusedMigrationCount++ })
		return nil
	}
	previous, hasReturnedLayout := claimed.owner, false
	if !kind.isTakeover() {
		reply, err := r.executeVerbs(ctx, previous, host.Stop)
		if err != nil {
			return err
		}
		if reply.WasKilled {
			kind, hasReturnedLayout = takeover, r.hasReturnedLayout(ctx, claimed, next)
		}
	}
	claimed.predecessors = append(claimed.predecessors, previous)
	if kind.isTakeover() && next.opening.IsDestination && len(r.Machine.VhostUserAgents) > 0 {
		// A destination cannot start while the ring of a live member runs, so this is a migration.
		startTime := time.Now()
		for _, predecessor := range claimed.predecessors {
			if _, err := r.executeVerbs(ctx, predecessor, host.Stop); err != nil {
				return err
			}
		}
		next.openLatency += time.Since(startTime)
	}
	r.placement.update(func() { claimed.owner = next.Attachment })
	reply, err := r.executeVerbs(ctx, next.Attachment, host.Take)
	switch {
	case err != nil || reply.HasFailed: // The journal holds the unexpected error of a failed request.
		return err
	case reply.WasKilled:
		destinations, err := r.placement.chooseHosts(ctx, 1)
		if err != nil {
			return err
		}
		return r.moveImage(ctx, claimed, destinations[0], takeover)
	}
	r.recordMove(previous, next.Attachment, kind, next.openLatency+reply.Latency, hasReturnedLayout)
	return r.supersedePredecessors(ctx, claimed, time.Now().Add(retirementDelay))
}

// hasReturnedLayout reports whether the killed owner of an image outlived the start of next's open, which recalls
// its layout, and the leader shows that it has taken no other since. Such an owner cannot write, and needs no fence.
func (r *runner) hasReturnedLayout(ctx context.Context, claimed *image, next successor) bool {
	if source := r.placement.getHost(claimed.owner.HostIndex); source.isDisabled && source.disableTime.Before(next.openTime) {
		return false
	}
	details, err := admin.GetImage.Call(ctx, r.admin, admin.NameRequest{Name: claimed.Name})
	return err == nil && !slices.ContainsFunc(details.Layouts, func(layout admin.Layout) bool { return len(layout.WriteRanges) > 0 })
}

func (r *runner) recordMove(previous, next host.Attachment, kind moveKind, latency time.Duration, hasReturnedLayout bool) {
	p := r.placement
	p.update(func() {
		switch {
		case kind.isTakeover():
			if p.takeoverLatency.Record(latency); !p.images[next.Image.Index].isInvolved {
				p.uninvolvedTakeoverLatency.Record(latency)
			}
			if source := p.hosts[previous.HostIndex]; source.isDisabled && time.Since(source.disableTime) > latency && !hasReturnedLayout {
				p.forcedTakeovers = append(p.forcedTakeovers, history.Takeover{Image: next.Image.ID, OldEpoch: previous.Epoch, NewEpoch: next.Epoch})
			}
		case kind == handoff && time.Now().After(r.origin):
			p.handoffLatency.Record(latency)
		}
	})
}

// supersedePredecessors tells the checker that the owner has saved its first
// write. Each earlier owner then tries to use the image, as soon as it can run after retirementTime.
func (r *runner) supersedePredecessors(ctx context.Context, claimed *image, retirementTime time.Time) error {
	span := r.Workload.NewGeometry(claimed.Index).GetFirstWrite(claimed.owner.Epoch)
	for _, predecessor := range claimed.predecessors {
		if _, err := r.executeCommand(ctx, host.Command{Verb: host.Supersede, Attachment: predecessor, Span: span}); err != nil {
			return err
		}
		r.placement.update(func() { claimed.retiringCount++ })
		r.startTask(func() error {
			defer r.placement.update(func() { claimed.retiringCount-- })
			return r.retireAttachment(ctx, predecessor, span, retirementTime)
		})
	}
	claimed.predecessors = nil
	return nil
}

func (r *runner) retireAttachment(ctx context.Context, attachment host.Attachment, span history.Span, retirementTime time.Time) error {
	if healed := r.placement.getHost(attachment.HostIndex).healed; healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
		retirementTime = time.Now().Add(staleWriterPeriod)
	}
	if err := wait.UntilTime(ctx, retirementTime); err != nil {
		return err
	}
	for _, verb := range []host.Verb{host.Stop, host.Probe, host.Close} {
		if _, err := r.executeCommand(ctx, host.Command{Verb: verb, Attachment: attachment, Span: span}); err != nil {
			return err
		}
	}
	return nil
}
