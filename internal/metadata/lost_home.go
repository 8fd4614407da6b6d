package metadata

import "github.com/fencefs/fencefs/internal/base"

// HasLostHome reports whether file waits for a home unit that holds none of its data.
func (s *State) HasLostHome(file File) bool {
	home, found := s.units.Get(file.HomeUnit)
	_, hasStorage := s.usage.Get(file.ID, file.HomeUnit)
	return found && !hasStorage && !s.IsUnitReady(home)
}

// LeaveLostHome gives a file another home if HasLostHome. Every live layout
// conflicts. A revoked one no longer waits for the old home, where it can write nothing.
type LeaveLostHome struct {
	File base.FileID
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
	candidates := s.usage.Keys(c.File)
	if unit, err := s.selectHomeUnit(); err == nil && unit.ID != file.HomeUnit {
		candidates = append(candidates, unit.ID)
	}
	s.moveHome(&file, append(candidates, 0)[0]) // Without any, the first write selects one.
	for _, fence := range s.fences.Values() {
		s.advanceFence(fence)
	}
	return None{}, nil
}
