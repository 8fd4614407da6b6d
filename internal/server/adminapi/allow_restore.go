package adminapi

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

func (l leader) allowRestore(ctx context.Context, request admin.NameRequest) (admin.LastChange, error) {
	file, err := l.lookupImage(request.Name)
	if err == nil {
		file, err = coordinator.ProposeExclusive(ctx, l.Coordinator, "allow restore", file.ID, metadata.AllowRestore{File: file.ID})
	}
	if errors.Is(err, metadata.ErrClusterVersion) {
		err = newConflictError(admin.CodeUpgradeRequired, "allow-restore needs cluster version %d; until the upgrade is complete, use the export name %q", base.ClusterVersion7, request.Name+"//incoming")
	}
	content := file.Content
	change := admin.LastChange{Generation: content.Generation.Number, Origin: content.Origin, IsShared: !file.IsImage}
	if content.StartTime != 0 {
		change.StartTime = content.StartTime.Time()
	}
	if content.EndTime != 0 {
		change.EndTime = content.EndTime.Time()
	}
	return change, err
}
