package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

func (s *service) CompanionV1ListFileUnits(_ context.Context, arguments *companion.DiskArguments) (*companion.UnitIdsResult, error) {
	result := &companion.UnitIdsResult{}
	result.Status = s.serve(arguments.Client, func(c caller) (err error) {
		c.View(func(state *metadata.State) {
			var file metadata.File
			if file, err = state.GetFile(base.FileID(arguments.File)); err != nil {
				return
			}
			units := state.ListFileUnits(file)
			for _, unit := range units[:min(len(units), companion.MAX_UNIT_COUNT)] {
				result.Units = append(result.Units, uint32(unit))
			}
		})
		return err
	})
	return result, nil
}
