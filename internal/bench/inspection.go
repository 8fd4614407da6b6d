package bench

import (
	"context"
	"fmt"
	"time"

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
	inspector, startTime := r.newAttachment(claimed, hostIndex), time.Now()
	reply, err := r.executeVerbs(ctx, inspector, openVerb)
	hasMemberFault := r.hasMemberFault(claimed, startTime)
	switch {
	case err != nil:
		return err
	case reply.WasRefused && hasMemberFault: // A silent owner has returned and revoked the tool during its open.
		return r.inspectImage(ctx, claimed, hostIndex, host.OpenReader)
	case reply.WasRefused:
		return fmt.Errorf("a tool was refused image %s, although its owner %s had no fault", claimed.Name, getHostName(claimed.owner.HostIndex))
	}
	inspector.Handle = reply.Handle
	reply, err = r.executeVerbs(ctx, claimed.owner, host.TakeCheckpoint)
	if err == nil && !reply.WasKilled {
		_, err = r.executeCommand(ctx, host.Command{Verb: host.Inspect, Attachment: inspector, Checkpoint: reply.Checkpoint, HasMemberFault: hasMemberFault})
	}
	if err == nil {
		_, err = r.executeVerbs(ctx, inspector, host.Close)
	}
	return err
}
