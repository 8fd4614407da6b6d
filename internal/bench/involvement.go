package bench

import (
	"context"
	"fmt"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/host"
)

// loadHomeUnits fills r.imagesByUnit before the load, because a fault may leave no leader to ask.
func (r *runner) loadHomeUnits(ctx context.Context) error {
	if r.cluster == nil {
		return nil
	}
	listed, err := admin.ListImages.Call(ctx, r.admin, admin.ListImagesRequest{})
	if err != nil {
		return fmt.Errorf("list images: %w", err)
	}
	homeUnits := map[string]string{}
	for _, entry := range listed {
		homeUnits[entry.Name] = entry.HomeUnit
	}
	r.imagesByUnit = map[string][]int{}
	for _, created := range r.placement.images {
		unit := homeUnits[created.Name]
		r.imagesByUnit[unit] = append(r.imagesByUnit[unit], created.Index)
	}
	return nil
}

// markImagesInvolved leaves the images with imageIndexes out of the uninvolved latencies from now on.
func (r *runner) markImagesInvolved(ctx context.Context, imageIndexes ...int) {
	if len(imageIndexes) == 0 {
		return
	}
	r.placement.update(func() {
		for _, index := range imageIndexes {
			r.placement.images[index].isInvolved = true
		}
	})
	if err := r.forEachMachine(func(_ int, machine host.Remote) error { return machine.MarkImagesInvolved(ctx, imageIndexes) }); err != nil {
		r.abort(err)
	}
}
