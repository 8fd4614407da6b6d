package adminapi

import (
	"context"

	"github.com/fencefs/fencefs/internal/admin"
)

func (l leader) spreadSnapshot(ctx context.Context, request admin.NameRequest) (progress admin.SpreadProgress, err error) {
	snapshot, err := l.lookupSnapshot(request.Name)
	if err == nil {
		progress.IsDone, err = l.AdvanceSpread(ctx, snapshot.ID)
	}
	return progress, err
}
