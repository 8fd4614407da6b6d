package metadata

import (
	"github.com/fencefs/fencefs/internal/base"
)

// newRestoreInput returns an input in which every unit is present.
func (f *fixture) newRestoreInput(records map[base.UnitID][]ReuseRecord) RestoreInput {
	input := RestoreInput{Units: map[base.UnitID]RestoredUnit{}}
	for _, unit := range f.ListUnits() {
		input.Units[unit.ID] = RestoredUnit{Records: records[unit.ID], Replicas: unit.Replicas, Mirror: unit.Mirror}
	}
	return input
}
