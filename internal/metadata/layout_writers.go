package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// ListUnitWriteLayouts returns the layouts under which a host may have written to unit, revoked ones included. It scans all layouts.
func (s *State) ListUnitWriteLayouts(unit base.UnitID) (layouts []Layout) {
	var keys []base.Key
	for _, client := range s.ListKeyHolders() {
		keys = append(keys, client.Key)
	}
	for _, key := range append(keys, s.fences.Keys()...) {
		for _, layout := range s.ListKeyLayouts(key) {
			if file, _ := s.findFileOrDeleted(layout.File); len(layout.Write) > 0 && slices.Contains(s.ListFileUnits(file), unit) {
				layouts = append(layouts, layout)
			}
		}
	}
	return layouts
}
