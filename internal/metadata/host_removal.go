package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// listHostRemovals includes the hosts that were added again, whose earlier credentials stay revoked.
func (s *State) listHostRemovals() (removals []HostRemoval) {
	for _, host := range s.hosts.Values() {
		if host.SecretGeneration > 0 {
			removals = append(removals, HostRemoval{host.Name, host.SecretGeneration})
		}
	}
	return removals
}

// queueHostRemovals makes the leader add removals to the reuse log of every unit, from cluster version 4 on.
func (s *State) queueHostRemovals(removals ...HostRemoval) {
	if len(removals) == 0 || s.GetClusterVersion() < base.ClusterVersion4 || s.IsArchiveActive() {
		return
	}
	isReplaced := func(earlier HostRemoval) bool {
		return slices.ContainsFunc(removals, func(removal HostRemoval) bool { return removal.Name == earlier.Name })
	}
	for _, unit := range s.units.Values() {
		unit.UnrecordedRemovals = append(slices.DeleteFunc(slices.Clone(unit.UnrecordedRemovals), isReplaced), removals...)
		s.units.Set(unit.ID, unit)
	}
}

// ConfirmRemovalRecord records that the reuse log of Unit has Removal.
type ConfirmRemovalRecord struct {
	Unit    base.UnitID
	Removal HostRemoval
}

func (c ConfirmRemovalRecord) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		var remaining []HostRemoval
		for _, removal := range unit.UnrecordedRemovals {
			if removal != c.Removal {
				remaining = append(remaining, removal)
			}
		}
		unit.UnrecordedRemovals = remaining
		return nil
	})
}
