package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/history"
)

// relocateImages moves one batch of extents of random images to a random unit.
// It does not keep them claimed, so they may migrate or be deleted meanwhile.
func (r *runner) relocateImages(ctx context.Context, eventIndex int) error {
	event, p := r.Workload.Events[eventIndex], r.placement
	if err := r.waitForEvent(ctx, event, 0); err != nil {
		return err
	}
	var status admin.Status
	if err := wait.UntilSuccess(ctx, func() (err error) {
		status, err = admin.GetStatus.Call(ctx, r.admin, admin.Empty{})
		return err
	}); err != nil {
		return err
	}
	unitName := status.Units[r.Workload.NewRandom("relocation", eventIndex).IntN(len(status.Units))].Name
	images := p.claimImages(r.countEventImages(event), func(*image) bool { return true })
	r.logger.Printf("%s: %d images to %s", event.Action, len(images), unitName)
	return forEachConcurrently(images, func(_ int, claimed *image) error {
		relocation := history.Relocation{Image: claimed.ID, StartTime: time.Now()}
		request := admin.RelocateImageRequest{Name: claimed.Name, Unit: unitName}
		p.releaseImage(claimed)
		if err := callUntilApplied(ctx, r.admin, admin.RelocateImage, request, http.StatusNotFound); err != nil {
			return fmt.Errorf("relocate image %s to %s: %w", request.Name, unitName, err)
		}
		relocation.EndTime = time.Now()
		p.update(func() { p.relocations = append(p.relocations, relocation) })
		return nil
	})
}
