package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/nodefault"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/localcluster"
)

func (r *runner) setUpImages(ctx context.Context) error {
	r.startPhase("create", "creating %d images", r.Workload.ImageCount)
	err := r.forEachImage(func(created *image) error { return r.createImage(ctx, created) })
	if err == nil {
		err = r.ageImages(ctx)
	}
	if err != nil {
		return err
	}
	r.startPhase("prefill", "prefilling")
	owners := r.chooseFirstOwners()
	return r.forEachImage(func(created *image) error {
		return r.startImage(ctx, created, owners[created.Index], host.Prefill, host.Start)
	})
}

// chooseFirstOwners spreads the images evenly, except that a victim starts with
// those that its event needs. Migrating hundreds to it under load could delay the event.
func (r *runner) chooseFirstOwners() []int {
	w := r.Workload
	owners, heldCounts := make([]int, w.ImageCount), make([]int, w.HostCount)
	for index := range owners {
		owners[index] = index % w.HostCount
		heldCounts[owners[index]]++
	}
	victims := slices.Concat(r.hostVictims...)
	movable := slices.DeleteFunc(w.NewRandom("owners").Perm(w.ImageCount), func(index int) bool { return slices.Contains(victims, owners[index]) })
	for index, event := range w.Events {
		for _, victim := range r.hostVictims[index] {
			for ; event.ImageCount != nil && heldCounts[victim] < *event.ImageCount && len(movable) > 0; heldCounts[victim]++ {
				owners[movable[0]], movable = victim, movable[1:]
			}
		}
	}
	return owners
}

func (r *runner) createImage(ctx context.Context, created *image) error {
	if r.admin == nil {
		return nil
	}
	request := admin.CreateImageRequest{Name: created.Name, SizeBytes: uint64(r.Workload.ImageSize())}
	err := callUntilApplied(ctx, r.admin, admin.CreateImage, request, http.StatusConflict)
	if err != nil {
		return fmt.Errorf("create image %s: %w", created.Name, err)
	}
	r.reportProgress()
	return nil
}

// startImage opens a new image on a host and applies verbs.
func (r *runner) startImage(ctx context.Context, created *image, hostIndex int, verbs ...host.Verb) error {
	owner, err := r.openImage(ctx, created, hostIndex, host.Open)
	if err != nil {
		return err
	}
	r.placement.update(func() { created.owner = owner })
	if reply, err := r.executeVerbs(ctx, owner, verbs...); err != nil || !reply.WasKilled {
		return err
	}
	return r.moveImage(ctx, created, hostIndex, takeover)
}

func (r *runner) deleteImage(ctx context.Context, deleted *image) error {
	if err := r.deleteSnapshots(ctx, deleted); err != nil {
		return err
	}
	err := callUntilApplied(ctx, r.admin, admin.DeleteImage, admin.DeleteImageRequest{Name: deleted.Name, Force: true}, http.StatusNotFound)
	if err != nil {
		return fmt.Errorf("delete image %s: %w", deleted.Name, err)
	}
	r.reportProgress()
	return nil
}

// callUntilApplied repeats a call across failovers. A refusal with
// appliedStatusCode means that nothing remains to be done.
func callUntilApplied[Request, Response any](ctx context.Context, client *admin.Client, endpoint admin.Endpoint[Request, Response], request Request, appliedStatusCode int) error {
	return wait.UntilSuccess(ctx, func() error {
		_, err := endpoint.Call(ctx, client, request)
		if refusal, ok := errors.AsType[*admin.Error](err); ok && refusal.StatusCode == appliedStatusCode {
			return nil
		}
		return err
	})
}

// recreateImage replaces a claimed image by an empty one on the same host.
func (r *runner) recreateImage(ctx context.Context, claimed *image) error {
	if err := r.detachImage(ctx, claimed); err != nil {
		return err
	}
	if err := r.verifySnapshots(ctx, claimed); err != nil {
		return err
	}
	if err := r.deleteImage(ctx, claimed); err != nil {
		return err
	}
	r.markImagesInvolved(ctx, claimed.Index) // It may get any home unit.
	claimed.Image, claimed.lastEpoch = newImageIdentity(claimed.Index), 0
	err := r.createImage(ctx, claimed)
	if err != nil {
		return err
	}
	return r.startImage(ctx, claimed, claimed.owner.HostIndex, host.Start)
}

// detachImage is closeImage before a deletion. NBD_CMD_DISC has no reply, so an
// agent that is killed meanwhile keeps the image in use until the host's process exits.
func (r *runner) detachImage(ctx context.Context, claimed *image) error {
	closeClaimed := func() error { return r.closeImage(ctx, claimed) }
	if r.cluster == nil || !r.UseAgents {
		return closeClaimed()
	}
	return r.injector.RunWithoutFault(ctx, r.cluster.Agents[claimed.owner.HostIndex], closeClaimed)
}

func (r *runner) closeImage(ctx context.Context, claimed *image) error {
	for _, attachment := range append(claimed.predecessors, claimed.owner) {
		if _, err := r.executeVerbs(ctx, attachment, host.Stop, host.Close); err != nil {
			return err
		}
	}
	claimed.predecessors = nil
	return nil
}

// closeImages stops all images at once, because the latency of their last syncs is measured.
func (r *runner) closeImages(ctx context.Context) error {
	r.startPhase("close", "syncing and closing")
	if err := forEachConcurrently(r.placement.images, func(_ int, running *image) error {
		_, err := r.executeVerbs(ctx, running.owner, host.Stop)
		return err
	}); err != nil {
		return err
	}
	return r.forEachImage(func(stopped *image) error { return r.closeImage(ctx, stopped) })
}

// readBackImages reads each image on the host after its last owner, and then its snapshots.
func (r *runner) readBackImages(ctx context.Context) error {
	r.startPhase("read_back", "reading back")
	return r.forEachImage(func(written *image) error {
		reader, err := r.openImage(ctx, written, (written.owner.HostIndex+1)%r.Workload.HostCount, host.OpenReadOnly)
		if err == nil {
			_, err = r.executeVerbs(ctx, reader, host.ReadBack, host.Close)
		}
		if err == nil {
			err = r.verifySnapshots(ctx, written)
		}
		return err
	})
}

// removeImages deletes the images, unless they vanish with a cluster that had no
// event. After events it checks that the metadata is consistent, that mirrors
// are identical, and that no space has leaked.
func (r *runner) removeImages(ctx context.Context) error {
	deleteAll := func(ctx context.Context) error {
		r.startPhase("delete", "deleting the images")
		return r.forEachImage(func(deleted *image) error { return r.deleteImage(ctx, deleted) })
	}
	switch {
	case r.cluster == nil && r.admin != nil:
		return deleteAll(ctx)
	case len(r.Workload.Events) == 0:
		return nil
	}
	for _, step := range []func(context.Context) error{r.cluster.WaitUntilHealthy, r.checkConsistency, r.compareReplicas, deleteAll, r.waitUntilPoolIsEmpty} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) checkConsistency(ctx context.Context) error {
	var report admin.CheckReport
	err := wait.UntilSuccess(ctx, func() (err error) {
		report, err = admin.CheckCluster.Call(ctx, r.admin, admin.Empty{})
		return err
	})
	if err == nil && !report.IsConsistent {
		return fmt.Errorf("the cluster is inconsistent: %s", strings.Join(report.Problems, "; "))
	}
	return err
}

func (r *runner) compareReplicas(ctx context.Context) error {
	if r.UnitReplicaCount < 2 {
		return nil
	}
	replicasByUnit, err := r.injector.ListReplicas(ctx)
	if err != nil {
		return err
	}
	return forEachConcurrently(slices.Collect(maps.Values(replicasByUnit)), func(_ int, pair []*localcluster.Node) error {
		defer r.reportProgress()
		return nodefault.WaitUntilEqual(ctx, pair[0], pair[1])
	})
}

func (r *runner) waitUntilPoolIsEmpty(ctx context.Context) error {
	return wait.UntilSuccess(ctx, func() error {
		status, err := admin.GetStatus.Call(ctx, r.admin, admin.Empty{})
		if err == nil && status.AllocatedBytes > 0 {
			return fmt.Errorf("space has leaked: %d bytes are allocated after every image was deleted", status.AllocatedBytes)
		}
		return err
	})
}
