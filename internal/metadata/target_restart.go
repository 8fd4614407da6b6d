package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A third-party target can restart on a copy from after its last stamp. Only the hosts that have written
// since can show that (safety rule 13), so the unit then waits for them, as a rebooted replica does.

// TargetState is what the leaders know about the restarts and the writers of a third-party unit.
type TargetState struct {
	// Generation is a PRgeneration of the target since its last restart, which resets that to 0 (SPC-4 §6.15.2). It is 0 if none is known.
	Generation uint32
	// HasRestarted keeps the unit out of service until ResumeTarget.
	HasRestarted bool
	// UnstampedLayouts are the write layouts that have ended since the last stamp began, oldest first.
	UnstampedLayouts []EndedLayout
	// EndedLayoutCount numbers them.
	EndedLayoutCount uint64
}

// EndedLayout is the latest return or release of a write layout, and the TargetState.EndedLayoutCount after it.
type EndedLayout struct {
	Host   string
	Key    base.Key
	File   base.FileID
	Number uint64
}

// recordUnstampedLayout follows a return or release of layout, which is on file.
func (s *State) recordUnstampedLayout(file File, layout Layout) {
	if !s.recordsWriters() {
		return
	}
	for _, id := range s.ListFileUnits(file) {
		if unit, _ := s.units.Get(id); unit.ThirdParty {
			target := &unit.Target
			target.EndedLayoutCount++
			others := slices.DeleteFunc(slices.Clone(target.UnstampedLayouts), func(ended EndedLayout) bool { return ended.Key == layout.Key && ended.File == file.ID })
			target.UnstampedLayouts = append(others, EndedLayout{layout.Host, layout.Key, file.ID, target.EndedLayoutCount})
			s.units.Set(id, unit)
		}
	}
}

// recordStamp follows a stamp that began after endedLayoutCount layouts had ended, and in a session with generation.
func (t *TargetState) recordStamp(generation uint32, endedLayoutCount uint64) {
	if t.HasRestarted || generation == 0 {
		return
	}
	t.Generation = generation
	t.UnstampedLayouts = slices.DeleteFunc(slices.Clone(t.UnstampedLayouts), func(ended EndedLayout) bool { return ended.Number <= endedLayoutCount })
	if len(t.UnstampedLayouts) == 0 {
		t.UnstampedLayouts = nil
	}
}

// RecordTargetRestart takes a third-party unit out of service until ResumeTarget.
type RecordTargetRestart struct {
	Unit base.UnitID
}

func (c RecordTargetRestart) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Target.HasRestarted = true
		s.setUnitStatus(unit, UnitOutOfService, "its target has restarted")
		return nil
	})
}

// ResumeTarget records that the writers of Unit have found their writes on its disk, or that an operator trusts that.
type ResumeTarget struct {
	Unit base.UnitID
	// Generation is the present one, and is not 0.
	Generation uint32
}

func (c ResumeTarget) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Target = TargetState{Generation: c.Generation, EndedLayoutCount: unit.Target.EndedLayoutCount}
		return nil
	})
}
