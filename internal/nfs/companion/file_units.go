package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const procedureListFileUnits = 12

// ListFileUnits returns the units that a layout of file would name now. It is only a hint. Releases up to 0.4.0 lack it.
func (c Client) ListFileUnits(ctx context.Context, client base.ClientID, file base.FileID) (units []base.UnitID, err error) {
	var result UnitIdsResult
	err = c.call(ctx, procedureListFileUnits, &DiskArguments{uint64(client), uint64(file)}, &result, &result.Status)
	for _, unit := range result.Units {
		units = append(units, base.UnitID(unit))
	}
	return units, err
}
