package metadata

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// placementWeightSize is the size of an image that counts like one more file on its home unit.
	placementWeightSize = 1 << 30
	// One part in headroomDivisor of each unit is allocated last, because a fuller unit has only short free runs.
	headroomDivisor = 16
	// One part in layerHeadroomDivisor of a unit with layers is allocated only if no unit has more, because overwrites cannot spill.
	layerHeadroomDivisor = 5
)

// spillPolicy says when an allocation leaves its preferred unit.
type spillPolicy uint8

const (
	spillWithoutHeadroom spillPolicy = iota
	// spillWhenFull is for a relocation, which would otherwise move data back to its source.
	spillWhenFull
)

func (f File) getPlacementWeight() int64 {
	if !f.IsImage || f.HomeUnit == 0 || f.IsSnapshot() {
		return 0
	}
	return int64(min(f.Size, MaxUnitSize) / placementWeightSize)
}

// assignHomeUnit gives file a home unit if it has none. An ordinary file gets
// one at its first layout or write, so that an empty file depends on no unit.
func (s *State) assignHomeUnit(file *File) error {
	if file.HomeUnit != 0 {
		return nil
	}
	unit, err := s.selectHomeUnit()
	if err != nil {
		return err
	}
	s.setHomeUnit(file, unit.ID)
	s.files.Set(file.ID, *file)
	return s.checkUnitReady(unit)
}

// selectHomeUnit returns the unit with the most free space per file and per GiB of image size, discounted by load, preferring
// units in service, and among those the ones with all of their copies and with headroom.
func (s *State) selectHomeUnit() (Unit, error) { return s.selectHomeAmong(s.listAllocatableUnits()) }

func (s *State) selectHomeAmong(candidates []Unit) (Unit, error) {
	if len(candidates) == 0 {
		return Unit{}, fmt.Errorf("%w: no unit accepts allocations", ErrNoSpace)
	}
	return slices.MaxFunc(candidates, func(a, b Unit) int { return cmp.Compare(s.getPlacementScore(a, 0), s.getPlacementScore(b, 0)) }), nil
}

// getPlacementScore counts addedWeight for the files that unit is about to get.
func (s *State) getPlacementScore(unit Unit, addedWeight uint64) uint64 {
	weight := unit.HomeFileCount + 1 + addedWeight
	if s.GetClusterVersion() >= base.ClusterVersion2 {
		weight += uint64(s.tallies.imageWeights.Get(unit.ID))
	}
	score := s.discountByLoad(unit.ID, s.GetUnitSpace(unit.ID).Free()/weight)
	if unit.Status == UnitInService {
		score += MaxUnitSize
		if s.GetClusterVersion() >= base.ClusterVersion8 && !unit.IsDegraded() && s.hasHeadroom(unit.ID) {
			score += MaxUnitSize
		}
	}
	return score
}

func (s *State) hasHeadroom(id base.UnitID) bool {
	space := s.GetUnitSpace(id)
	return space.Free() > space.Total/headroomDivisor
}

// LacksLayerHeadroom reports whether a unit has layers, and little space for their overwrites.
func (s *State) LacksLayerHeadroom(id base.UnitID) bool {
	space := s.GetUnitSpace(id)
	return space.Free() <= space.Total/layerHeadroomDivisor && s.HasLayers(id)
}

// setHomeUnit changes file.HomeUnit, where 0 means none. The caller stores file. A snapshot allocates nothing, so it is not counted.
func (s *State) setHomeUnit(file *File, id base.UnitID) {
	if file.IsSnapshot() {
		file.HomeUnit = id
		return
	}
	if previous, found := s.units.Get(file.HomeUnit); found {
		previous.HomeFileCount--
		s.units.Set(previous.ID, previous)
	}
	if next, found := s.units.Get(id); found {
		next.HomeFileCount++
		s.units.Set(id, next)
	}
	file.HomeUnit = id
	if load, found := s.fileLoads.Get(file.ID); found {
		s.storeLoad(*file, load)
	}
}

func (s *State) listAllocatableUnits() []Unit {
	return slices.DeleteFunc(s.units.Values(), func(unit Unit) bool { return !unit.acceptsAllocations() })
}

// getPlacement returns the preferred unit for the start of r, and how many bytes belong there.
func (s *State) getPlacement(file File, r base.FileRange) (base.UnitID, uint64) {
	if !file.Placement.Striped {
		return file.HomeUnit, min(r.Length(), maxExtentLength)
	}
	units, stripeSize := s.units.Keys(), file.getExtentSize(r.End)
	stripeIndex := uint64(r.Start)/stripeSize + uint64(file.ID)
	return units[stripeIndex%uint64(len(units))], min(r.Length(), stripeSize-uint64(r.Start)%stripeSize)
}

// selectUnit returns a ready unit with zeroed space for length bytes. That is preferred if it has headroom, also for its layers. Otherwise
// it is a unit with headroom, or else with a whole run, or else with any space. Of those it prefers one that the file
// already depends on, and then the emptiest. A unit with fewer current copies comes last, and never for a relocation.
func (s *State) selectUnit(file File, preferred base.UnitID, length uint64, policy spillPolicy) (base.UnitID, error) {
	canHold := func(unit Unit) bool {
		return unit.acceptsAllocations() && (!file.IsLayered() || unit.checkSupportsLayers() == nil)
	}
	hasFreeSpace := func(candidate base.UnitID) bool {
		unit, _ := s.units.Get(candidate)
		return canHold(unit) && s.IsUnitReady(unit) && s.GetUnitSpace(candidate).Free() > 0 && (policy != spillWhenFull || s.checkKeepsCopies(file, unit) == nil)
	}
	hasHeadroom := func(candidate base.UnitID) bool { return s.hasHeadroom(candidate) && hasFreeSpace(candidate) }
	hasWholeRun := func(candidate base.UnitID) bool {
		return hasFreeSpace(candidate) && s.HasZeroedRun(candidate, min(uint64(1)<<bits.Len64(length-1), DefaultExtentSize))
	}
	criteria := []func(base.UnitID) bool{hasHeadroom, hasWholeRun, hasFreeSpace}
	if s.GetClusterVersion() >= base.ClusterVersion8 {
		criteria = slices.Insert(criteria, 0, func(candidate base.UnitID) bool { return !s.LacksLayerHeadroom(candidate) && hasHeadroom(candidate) })
	}
	if policy == spillWhenFull || s.GetClusterVersion() < base.ClusterVersion2 {
		criteria = criteria[len(criteria)-1:]
	}
	selected := preferred
	if !criteria[0](selected) {
		candidates, index := s.listSpillUnits(file.ID, preferred), -1
		for _, isSuitable := range s.preferEqualCopies(preferred, criteria) {
			if index < 0 {
				index = slices.IndexFunc(candidates, isSuitable)
			}
		}
		switch {
		case index >= 0:
			selected = candidates[index]
		case slices.ContainsFunc(s.units.Values(), func(unit Unit) bool { return canHold(unit) && s.GetUnitSpace(unit.ID).Free() > 0 }):
			return 0, fmt.Errorf("%w: every unit in service is full, or has fewer current copies than the data to move", ErrUnitUnavailable)
		default:
			return 0, s.getShortageError()
		}
	}
	if s.free.Zeroed.GetTotal(selected) == 0 {
		return 0, fmt.Errorf("%w on unit %d", ErrZeroingPending, selected)
	}
	return selected, nil
}

// listSpillUnits returns all units in the order in which a file should use them. It may repeat some.
func (s *State) listSpillUnits(id base.FileID, preferred base.UnitID) []base.UnitID {
	others := s.units.Keys()
	slices.SortStableFunc(others, func(a, b base.UnitID) int {
		return cmp.Compare(s.GetUnitSpace(b).Free(), s.GetUnitSpace(a).Free())
	})
	return slices.Concat([]base.UnitID{preferred}, s.usage.Keys(id), others)
}
