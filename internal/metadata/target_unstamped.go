package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Some saved writes to a third-party unit have no stamp of their writer: those from before cluster version 8, and those whose stamp
// the target has rejected. Until the leader's next stamp covers them, only an operator can end the wait of a restarted target.

// unstampedWriterName stands for the writer of a RecordUnstampedWrite.
const unstampedWriterName = "(a server)"

// EndedLayout is the latest end of a write layout whose holder had no stamps, and the TargetState.EndedLayoutCount after it.
// Without a File, it stands for all earlier writes of Host.
type EndedLayout struct {
	Host   string
	Key    base.Key
	File   base.FileID
	Number uint64
}

func (t *TargetState) addUnstampedLayout(added EndedLayout) {
	t.EndedLayoutCount++
	added.Number = t.EndedLayoutCount
	others := slices.DeleteFunc(slices.Clone(t.UnstampedLayouts), func(ended EndedLayout) bool { return ended.Key == added.Key && ended.File == added.File })
	t.UnstampedLayouts = append(others, added)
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

func (s *State) mayWriteUnstamped(unit Unit, key base.Key) bool {
	if !unit.ThirdParty || s.GetClusterVersion() < base.ClusterVersion8 {
		return unit.ThirdParty
	}
	_, hasSlot := unit.Target.FindSlot(key)
	return key <= unit.Target.LastUnstampedKey && !hasSlot
}

// recordUnstampedLayout follows a return or release of layout, which is on file.
func (s *State) recordUnstampedLayout(file File, layout Layout) {
	if counts := s.CountUnits(); !s.recordsWriters() || counts.Own == counts.Total {
		return
	}
	for _, id := range s.ListFileUnits(file) {
		if unit, _ := s.units.Get(id); s.mayWriteUnstamped(unit, layout.Key) {
			unit.Target.addUnstampedLayout(EndedLayout{Host: layout.Host, Key: layout.Key, File: file.ID})
			s.units.Set(id, unit)
		}
	}
}

func (s *State) recordLastUnstampedKeys() {
	for _, unit := range s.units.Values() {
		if unit.ThirdParty {
			unit.Target.LastUnstampedKey = s.last.Key
			s.units.Set(unit.ID, unit)
		}
	}
}

// ListUnstampedWriters returns the hosts that may have saved a write on unit which no stamp covers. A host can occur repeatedly.
func (s *State) ListUnstampedWriters(id base.UnitID) (hosts []string) {
	unit, _ := s.units.Get(id)
	for _, ended := range unit.Target.UnstampedLayouts {
		hosts = append(hosts, ended.Host)
	}
	for file := range s.scanUnitFiles(id) {
		for key, layout := range s.layouts.Scan(file.ID) {
			if len(layout.Write) > 0 && !layout.Stock && s.mayWriteUnstamped(unit, key) {
				hosts = append(hosts, layout.Host)
			}
		}
	}
	return hosts
}
