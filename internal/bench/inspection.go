package bench

import (
	"context"

	"github.com/fencefs/fencefs/internal/bench/host"
)

// inspectImages has random hosts, as readers or as tools, read random images beside their running owners.
func (r *runner) inspectImages(ctx context.Context, eventIndex int) error {
	event, p := r.Workload.Events[eventIndex], r.placement
	err := r.waitForEvent(ctx, event, 0)
	if err != nil {
		return err
	}
	hosts, err := p.chooseHosts(ctx, r.Workload.HostCount)
	if err != nil {
		return err
	}
	images := p.claimImages(r.countEventImages(event), func(*image) bool { return true })
	r.logger.Printf("%s: %d images", event.Action, len(images))
	return forEachConcurrently(images, func(index int, claimed *image) error {
		defer p.releaseImage(claimed)
		verbs := []host.Verb{host.OpenTool, host.OpenReader}
		return r.inspectImage(ctx, claimed, hosts[index%len(hosts)], verbs[(eventIndex+index)%len(verbs)])
	})
}

func (r *runner) inspectImage(ctx context.Context, claimed *image, hostIndex int, openVerb host.Verb) error {
	inspector, err := r.openImage(ctx, claimed, hostIndex, openVerb)
	if err != nil {
		return err
	}
	reply, err := r.executeVerbs(ctx, claimed.owner, host.TakeCheckpoint)
	if err == nil && !reply.WasKilled {
		_, err = r.executeCommand(ctx, host.Command{Verb: host.Inspect, Attachment: inspector, Checkpoint: reply.Checkpoint})
	}
	if err == nil {
		_, err = r.executeVerbs(ctx, inspector, host.Close)
	}
	return err
}
