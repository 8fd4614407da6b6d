package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// SetMarkWindow lets leaders give Unit a mark inside Window (safety rule 15). Its proposer
// has seen that the unit holds no mark below Window.First. Neither end of a window moves back.
type SetMarkWindow struct {
	Unit   base.UnitID
	Window base.MarkWindow
}

var _ Command[None] = SetMarkWindow{}

func (c SetMarkWindow) apply(s *State) (None, error) {
	if c.Window.First == 0 || c.Window.First > c.Window.Last {
		return None{}, fmt.Errorf("%w: mark window from %d to %d", ErrInvalid, c.Window.First, c.Window.Last)
	}
	_, err := s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.MarkWindow = base.MarkWindow{First: max(unit.MarkWindow.First, c.Window.First), Last: max(unit.MarkWindow.Last, c.Window.Last)}
		return nil
	})
	return None{}, err
}

// ListMarkWindows returns the window of each unit that has one.
func (s *State) ListMarkWindows() map[base.UnitID]base.MarkWindow {
	windows := map[base.UnitID]base.MarkWindow{}
	for id, unit := range s.units.All() {
		if unit.MarkWindow.Last != 0 {
			windows[id] = unit.MarkWindow
		}
	}
	return windows
}

// clearMarkWindows precedes a new log, whose indexes start again.
func (s *State) clearMarkWindows() {
	for _, unit := range s.ListUnits() {
		unit.MarkWindow = base.MarkWindow{}
		s.units.Set(unit.ID, unit)
	}
}
