package adminapi

import (
	"context"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

func (l leader) preallocateImage(ctx context.Context, request admin.PreallocateImageRequest) error {
	file, err := l.lookupImage(request.Name)
	if err == nil {
		_, err = coordinator.ProposeExclusive(ctx, l.Coordinator, "preallocation", file.ID, metadata.PreallocateExtents{File: file.ID, Offsets: request.Offsets})
	}
	return err
}
