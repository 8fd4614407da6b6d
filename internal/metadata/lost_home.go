package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// HasLostHome reports whether file waits for a home unit that holds none of its data.
func (s *State) HasLostHome(file File) bool {
	home, found := s.units.Get(file.HomeUnit)
	return found && !slices.Contains(s.listStorageUnits(file), file.HomeUnit) && !s.IsUnitReady(home)
}

// LeaveLostHome gives a file another home if HasLostHome. Every live layout
// conflicts. So does a revoked one until the old home has preempted its key, because that unit validates reads of holes.
type LeaveLostHome struct {
	File base.FileID
	// IsUnitRemoval says that the operator gives up the old home, so no fence waits for it.
	IsUnitRemoval bool
}

var _ Command[None] = LeaveLostHome{}

func (c LeaveLostHome) apply(s *State) (None, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil || !s.HasLostHome(file) {
		return None{}, err
	}
	err = s.checkNoLiveLayouts(c.File)
	if err != nil {
		return None{}, err
	}
	for _, fence := range s.fences.Values() {
		if _, hasLayout := s.layouts.Get(c.File, fence.Key); hasLayout && !c.IsUnitRemoval && slices.Contains(fence.PendingUnits, file.HomeUnit) {
			return None{}, fmt.Errorf("%w: the home unit has not fenced host %q; start that unit, or stop it permanently and run 'fencefs unit remove'", ErrUnitUnavailable, fence.Host)
		}
	}
	candidates := s.listStorageUnits(file)
	if unit, err := s.selectHomeUnit(); err == nil && unit.ID != file.HomeUnit {
		candidates = append(candidates, unit.ID)
	}
	s.moveHome(&file, append(candidates, 0)[0]) // Without any, the first write selects one.
	for _, fence := range s.fences.Values() {
		s.advanceFence(fence)
	}
	return None{}, nil
}
