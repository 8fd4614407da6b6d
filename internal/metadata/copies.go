package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A unit can be degraded at any time, so each batch of a relocation checks its targets again.

// checkKeepsCopies fails while a move to target would leave file with fewer current copies.
// A unit that is declared with one copy is a valid target, except for a conversion, which promises as many as before.
func (s *State) checkKeepsCopies(file File, target Unit) error {
	if target.Mirror.IsRedundant() || s.GetClusterVersion() < base.ClusterVersion8 {
		return nil
	}
	for _, id := range s.ListFileUnits(file) {
		source, _ := s.units.Get(id)
		if source.Mirror.IsRedundant() && target.IsDegraded() || source.Conversion == ConversionDrained && len(source.Replicas) > len(target.Replicas) {
			return fmt.Errorf("%w: unit %q has only one current copy, so the data stays on unit %q until a destination has two", ErrUnitUnavailable, target.Name, source.Name)
		}
	}
	return nil
}

// selectTargets returns those of units to which file may move now. It fails if that excludes them all.
func (s *State) selectTargets(file File, units []Unit) ([]Unit, error) {
	targets := slices.DeleteFunc(slices.Clone(units), func(unit Unit) bool { return s.checkKeepsCopies(file, unit) != nil })
	if len(targets) == 0 && len(units) > 0 {
		return nil, s.checkKeepsCopies(file, units[0])
	}
	return targets, nil
}

// preferEqualCopies returns criteria for a spill from home: first each for the units that have as many current copies, and then for all.
func (s *State) preferEqualCopies(home base.UnitID, criteria []func(base.UnitID) bool) (ordered []func(base.UnitID) bool) {
	if unit, _ := s.units.Get(home); s.GetClusterVersion() >= base.ClusterVersion8 {
		for _, isSuitable := range criteria {
			ordered = append(ordered, func(id base.UnitID) bool {
				candidate, _ := s.units.Get(id)
				return (id == home || !candidate.IsDegraded() && len(candidate.Replicas) >= len(unit.Replicas)) && isSuitable(id)
			})
		}
	}
	return append(ordered, criteria...)
}
