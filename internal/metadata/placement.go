package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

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

// selectHomeUnit returns the unit with the most free space per file, preferring units in service.
func (s *State) selectHomeUnit() (Unit, error) {
	candidates := s.listAllocatableUnits()
	if len(candidates) == 0 {
		return Unit{}, fmt.Errorf("%w: no unit accepts allocations", ErrNoSpace)
	}
	getScore := func(unit Unit) uint64 {
		score := s.GetUnitSpace(unit.ID).Free() / (unit.HomeFileCount + 1)
		if unit.Status == UnitInService {
			score += MaxUnitSize
		}
		return score
	}
	return slices.MaxFunc(candidates, func(a, b Unit) int { return cmp.Compare(getScore(a), getScore(b)) }), nil
}

// setHomeUnit changes file.HomeUnit, where 0 means none. The caller stores file.
func (s *State) setHomeUnit(file *File, id base.UnitID) {
	if previous, found := s.units.Get(file.HomeUnit); found {
		previous.HomeFileCount--
		s.units.Set(previous.ID, previous)
	}
	if next, found := s.units.Get(id); found {
		next.HomeFileCount++
		s.units.Set(id, next)
	}
	file.HomeUnit = id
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

// selectUnit returns a ready unit with zeroed space. If preferred is full it
// spills, first to a unit that the file already depends on, then to the emptiest.
func (s *State) selectUnit(id base.FileID, preferred base.UnitID) (base.UnitID, error) {
	hasFreeSpace := func(candidate base.UnitID) bool {
		unit, _ := s.units.Get(candidate)
		return unit.acceptsAllocations() && s.IsUnitReady(unit) && s.GetUnitSpace(candidate).Free() > 0
	}
	selected := preferred
	if !hasFreeSpace(selected) {
		others := s.units.Keys()
		slices.SortStableFunc(others, func(a, b base.UnitID) int {
			return cmp.Compare(s.GetUnitSpace(b).Free(), s.GetUnitSpace(a).Free())
		})
		candidates := append(s.usage.Keys(id), others...)
		index := slices.IndexFunc(candidates, hasFreeSpace)
		switch {
		case index >= 0:
			selected = candidates[index]
		case s.getAllocatableBytes() > 0:
			return 0, fmt.Errorf("%w: every unit in service is full", ErrUnitUnavailable)
		default:
			return 0, ErrNoSpace
		}
	}
	if s.zeroed.getTotal(selected) == 0 {
		return 0, fmt.Errorf("%w on unit %d", ErrZeroingPending, selected)
	}
	return selected, nil
}
