package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/metadata"
)

// agingImagesPerUnit keeps the concurrent requests within a unit's reserve of zeroed space.
const agingImagesPerUnit = 2

// ageImages allocates extents_per_image. No guest interface can allocate without writing.
func (r *runner) ageImages(ctx context.Context) error {
	if r.Workload.ExtentsPerImage == 0 {
		return nil
	}
	r.logger.Printf("allocating %d extents per image", r.Workload.ExtentsPerImage)
	startTime, images := time.Now(), r.placement.images
	return forEachIndex(len(images), agingImagesPerUnit*r.Workload.UnitCount, func(index int) error {
		err := r.allocateExtents(ctx, images[index])
		if err != nil {
			return fmt.Errorf("allocate the extents of image %s: %w", images[index].Name, err)
		}
		if count := index + 1; count%maxConcurrentImages == 0 || count == len(images) {
			r.logger.Printf("allocated the extents of about %d images in %v", count, time.Since(startTime).Round(time.Second))
		}
		return nil
	})
}

func (r *runner) allocateExtents(ctx context.Context, aged *image) error {
	// The first write to a partial last extent allocates it.
	offsets := slices.DeleteFunc(r.Workload.NewGeometry(aged.Index).ListExtentOffsets(), func(offset base.FileOffset) bool {
		return int64(offset)+workload.ExtentSize > r.Workload.ImageSize()
	})
	for chunk := range slices.Chunk(offsets, metadata.MaxPreallocatedExtents) {
		_, err := admin.PreallocateImage.Call(ctx, r.admin, admin.PreallocateImageRequest{Name: aged.Name, Offsets: chunk})
		if err != nil {
			return err
		}
		r.reportProgress()
	}
	return nil
}
