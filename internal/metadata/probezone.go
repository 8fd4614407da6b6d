package metadata

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
)

// getUnprobedRange returns the storage of a unit that a stock client can access directly.
func (s *State) getUnprobedRange(id base.UnitID) base.DeviceRange {
	unit, _ := s.units.Get(id)
	return base.GetUnprobedRange(unit.Size)
}

// getAllocationBounds returns the storage of unit from which to allocate next:
// its probe zones are included only when no other block is zeroed.
func (s *State) getAllocationBounds(unit base.UnitID) base.DeviceRange {
	unprobed := s.getUnprobedRange(unit)
	if s.GetClusterVersion() >= base.ClusterVersion2 && !s.free.Zeroed.FindFit(unit, base.BlockSize, unprobed).IsEmpty() {
		return unprobed
	}
	return space.WholeUnit()
}
