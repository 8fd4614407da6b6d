package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// RelocationDemand compares what the move of a layered image copies with the free space of its targets.
type RelocationDemand struct {
	// ExtentBytes includes the inherited extents that are flattened.
	ExtentBytes, FreeBytes uint64
	// Layers have overwrites on Sources that go to the pool of a target. MaxPoolBytes is the recorded size of the sources' pools.
	Layers       []LayerID
	Sources      []base.UnitID
	MaxPoolBytes uint64
}

// GetRelocationDemand returns the zero value unless command starts the relocation or flattening of a layered image, other
// than for a drain. After a batch, the sources' pools still have some of what has been copied.
func (s *State) GetRelocationDemand(command BeginRelocation) (demand RelocationDemand) {
	image, _ := s.files.Get(command.File)
	r := s.newLayeredRelocation(command, image)
	isFirst := r.Flattens && image.InheritedFrom == 0 || r.Destination != 0 && r.Destination != image.HomeUnit
	if !isFirst || r.Unit != 0 || !image.IsLayered() || s.CheckLayeredRelocation(command) != nil {
		return demand
	}
	demand.ExtentBytes = s.GetRemainingBytes(command)
	for _, unit := range s.listAllocatableUnits() {
		if !r.mustLeave(unit.ID) && unit.checkSupportsLayers() == nil {
			demand.FreeBytes += s.GetUnitSpace(unit.ID).Free()
		}
	}
	if image.IsClone() && !r.Flattens { // The overwrites of inherited extents stay, and no unit counts them apart.
		return demand
	}
	demand.Layers = s.layersByFile.Keys(image.ID)[1:] // The oldest version goes to the extents themselves.
	for _, unit := range s.listHandleUnits(image) {
		if r.mustLeave(unit) {
			demand.Sources, demand.MaxPoolBytes = append(demand.Sources, unit), demand.MaxPoolBytes+s.GetLayerBytes(unit)
		}
	}
	return demand
}

// CheckRelocationFits fails if demand exceeds the free space. poolBytes has the data of each layer on its sources.
func (s *State) CheckRelocationFits(demand RelocationDemand, poolBytes map[LayerID]uint64) error {
	requiredBytes := demand.ExtentBytes
	for _, id := range demand.Layers {
		requiredBytes += poolBytes[id]
	}
	if requiredBytes > demand.FreeBytes {
		const format = "%w: the image needs %d bytes with its snapshots and inherited data, and its destination has %d free"
		return fmt.Errorf(format, s.getShortageError(), requiredBytes, demand.FreeBytes)
	}
	return nil
}
