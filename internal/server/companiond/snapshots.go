package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

func (s *service) CompanionV1ListSnapshots(_ context.Context, arguments *companion.DiskArguments) (*companion.SnapshotsResult, error) {
	result, id := &companion.SnapshotsResult{}, base.FileID(arguments.File)
	result.Status = s.serve(arguments.Client, func(c caller) error {
		c.View(func(state *metadata.State) {
			image := id
			if snapshot, err := state.GetSnapshot(id); err == nil {
				result.IsSnapshot, image = true, snapshot.ImageID
			}
			for _, snapshot := range state.ListSnapshots(image) {
				if snapshot.ID != id {
					result.Names = append(result.Names, snapshot.Name)
				}
			}
		})
		return nil
	}, id)
	return result, nil
}
