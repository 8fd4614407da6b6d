package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/history"
)

// snapshot must have the writes of checkpoint, and none after newestWrite.
type snapshot struct {
	name        string // IMAGE@SNAP.
	checkpoint  history.Checkpoint
	newestWrite history.WriteID
}

// snapshotImages takes one snapshot each of random images, at equal intervals over the event's duration.
func (r *runner) snapshotImages(ctx context.Context, eventIndex int) error {
	event, p := r.Workload.Events[eventIndex], r.placement
	if err := r.waitForEvent(ctx, event, 0); err != nil {
		return err
	}
	imageIndexes := r.Workload.NewRandom("snapshots", eventIndex).Perm(len(p.images))[:r.countEventImages(event)]
	startTime, duration := time.Now(), time.Until(event.GetHealTime(r.endTime))
	r.logger.Printf("%s: %d images", event.Action, len(imageIndexes))
	err := forEachConcurrently(imageIndexes, func(index, imageIndex int) error {
		if err := wait.UntilTime(ctx, startTime.Add(duration/time.Duration(len(imageIndexes))*time.Duration(index))); err != nil {
			return err
		}
		chosen := p.images[imageIndex]
		if err := p.waitUntil(ctx, func() bool {
			isFree := !chosen.isClaimed
			chosen.isClaimed = true
			return isFree
		}); err != nil {
			return err
		}
		defer p.releaseImage(chosen)
		return r.createSnapshot(ctx, chosen, admin.JoinSnapshotName(chosen.Name, fmt.Sprint("event", eventIndex)))
	})
	if err == nil {
		r.logger.Printf("%s: done after %v", event.Action, time.Since(startTime).Round(time.Millisecond))
	}
	return err
}

func (r *runner) createSnapshot(ctx context.Context, claimed *image, name string) error {
	before, err := r.executeVerbs(ctx, claimed.owner, host.TakeCheckpoint)
	if err != nil {
		return err
	}
	request := admin.CreateSnapshotsRequest{Names: []string{name}, Verifier: rand.Uint64() | 1}
	if err := wait.UntilSuccess(ctx, func() error {
		_, err := admin.CreateSnapshots.Call(ctx, r.admin, request)
		return err
	}); err != nil {
		return fmt.Errorf("create snapshot %s: %w", name, err)
	}
	after, err := r.executeVerbs(ctx, claimed.owner, host.TakeCheckpoint)
	if before.WasKilled { // The owner's process died during its open, so only its predecessors have written.
		before.Checkpoint = history.NewEmptyCheckpoint(claimed.owner.Epoch)
		after = before
	}
	claimed.snapshots = append(claimed.snapshots, snapshot{name, before.Checkpoint, after.Checkpoint.LastIssued})
	return err
}

// verifySnapshots reads the working set of each snapshot of claimed. It repeats a read whose host was killed.
func (r *runner) verifySnapshots(ctx context.Context, claimed *image) error {
	for remaining := claimed.snapshots; len(remaining) > 0; {
		hosts, err := r.placement.chooseHosts(ctx, 1)
		if err != nil {
			return err
		}
		reader := r.newAttachment(claimed, hosts[0])
		reader.Image.Name = remaining[0].name
		reply, err := r.executeVerbs(ctx, reader, host.OpenReader)
		if reply.WasRefused {
			return fmt.Errorf("a reader was refused snapshot %s", reader.Image.Name)
		}
		if reader.Handle = reply.Handle; err == nil {
			command := host.Command{Verb: host.Inspect, Attachment: reader, Checkpoint: remaining[0].checkpoint, NewestWrite: remaining[0].newestWrite}
			reply, err = r.executeCommand(ctx, command)
		}
		if err == nil {
			_, err = r.executeVerbs(ctx, reader, host.Close)
		}
		if err != nil {
			return err
		}
		if !reply.WasKilled {
			remaining = remaining[1:]
		}
	}
	return nil
}

func (r *runner) deleteSnapshots(ctx context.Context, claimed *image) error {
	for _, deleted := range claimed.snapshots {
		if err := callUntilApplied(ctx, r.admin, admin.DeleteSnapshot, admin.SnapshotRequest{Name: deleted.name, Force: true}, http.StatusNotFound); err != nil {
			return fmt.Errorf("delete snapshot %s: %w", deleted.name, err)
		}
	}
	claimed.snapshots = nil
	return nil
}
