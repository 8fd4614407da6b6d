package adminapi

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (l leader) rebalanceUnits(_ context.Context, request admin.RebalanceRequest) ([]admin.Relocation, error) {
	var files []metadata.File
	names, relocations := map[base.FileID]string{}, []admin.Relocation{}
	for name, file := range l.scanImages {
		if names[file.ID] == "" { // An ordinary file may have several names.
			files, names[file.ID] = append(files, file), name
		}
	}
	for _, move := range l.PlanRebalance(l.state, files) {
		relocations = append(relocations, l.describeRelocation(names[move.File], move.File, move.Destination))
		if request.IsDryRun {
			continue
		}
		err := l.planRelocation(move.File, move.Destination)
		if err != nil {
			return nil, err
		}
	}
	return relocations, nil
}

// planRelocation ignores a file that has been deleted since the request began.
func (l leader) planRelocation(file base.FileID, destination base.UnitID) error {
	err := propose(l, metadata.PlanRelocation{File: file, Destination: destination})
	if errors.Is(err, metadata.ErrStaleFile) {
		return nil
	}
	return err
}

func (l leader) describeRelocation(name string, file base.FileID, destination base.UnitID) admin.Relocation {
	return admin.Relocation{Image: name, Unit: l.getUnitName(destination), RemainingBytes: l.state.GetBytesOutsideUnit(file, destination)}
}

func (l leader) listRelocations(context.Context, admin.Empty) ([]admin.Relocation, error) {
	relocations := []admin.Relocation{}
	for name, file := range l.scanImages {
		if file.DestinationUnit != 0 {
			relocations = append(relocations, l.describeRelocation(name, file.ID, file.DestinationUnit))
		}
	}
	return relocations, nil
}

func (l leader) cancelRelocations(context.Context, admin.Empty) error {
	for _, file := range l.state.ListPlannedRelocations() {
		err := l.planRelocation(file.ID, 0)
		if err != nil {
			return err
		}
	}
	return nil
}
