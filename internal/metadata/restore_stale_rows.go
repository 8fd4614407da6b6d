package metadata

import (
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// An old disk has the rows of the files that have left its unit since, by a relocation, a flattening or a deletion. Nothing
// is read through them, so they say nothing about those files' layers. The restore repeats the LayerTransfer that erased them.

// findStaleFiles returns the files of which the old table t has only such rows.
func (l *layerRestore) findStaleFiles(t layerTable) map[base.FileID]bool {
	isStale, isFlattened := map[base.FileID]bool{}, map[base.FileID]bool{}
	for _, row := range t.byLayer {
		if parentFile := t.byHandle[row.Parent].File; parentFile != 0 && parentFile != row.File {
			isFlattened[row.File] = l.isFlattenedOnUnit(row.File, t.unit)
		}
	}
	for id, row := range t.byLayer {
		wasStale, isChecked := isStale[row.File]
		isStale[row.File] = id <= l.lastKnownLayer && (wasStale || !isChecked && (isFlattened[row.File] || l.hasLeftUnit(row.File, t.unit)))
	}
	for hasChanged := true; hasChanged; { // A row that stays needs its ancestors.
		hasChanged = false
		for _, row := range t.byLayer {
			if parentFile := t.byHandle[row.Parent].File; !isStale[row.File] && isStale[parentFile] {
				isStale[parentFile], hasChanged = false, true
			}
		}
	}
	return isStale
}

// detachReturnedClones takes the handles on the unit of the old table t from each clone that has rows there, has been flattened since, and
// has no storage there that the disk has. Its rows are then stale. They would otherwise put its layers under those of its former template again.
func (l *layerRestore) detachReturnedClones(t layerTable) {
	for _, id := range slices.Sorted(maps.Keys(t.byLayer)) {
		row := t.byLayer[id]
		file, isFound := l.files.Get(row.File)
		if parentFile := t.byHandle[row.Parent].File; !isFound || file.IsClone() || parentFile == 0 || parentFile == row.File || id > l.lastKnownLayer {
			continue
		}
		family := []base.FileID{row.File}
		for index := 0; index < len(family); index++ {
			family = append(family, l.listCloneOwners(family[index])...)
		}
		if slices.ContainsFunc(family, func(member base.FileID) bool {
			_, hasStorage := l.usage.Get(member, t.unit)
			_, hasTransfer := l.layerTransfers.Get(member)
			return hasStorage || hasTransfer
		}) {
			continue
		}
		for _, member := range family {
			l.dropFileHandles(member, t.unit)
		}
	}
}

// isFlattenedOnUnit reports whether a former clone descends from no other file, and has no layer beyond unit. Its old rows would bring back
// those of its template. Without them it has no layer left, and reads its extents there as a plain image.
func (s *State) isFlattenedOnUnit(id base.FileID, unit base.UnitID) bool {
	file, isFound := s.files.Get(id)
	return isFound && !file.IsClone() && !slices.ContainsFunc(s.ListLayers(id), func(layer Layer) bool {
		return layer.Parent != 0 && s.GetLayer(layer.Parent).File != id || !slices.Equal(layer.ListUnits(), []base.UnitID{unit})
	})
}

// hasLeftUnit reports whether a file has neither storage nor a handle on unit. A clone has the handles of its template.
func (s *State) hasLeftUnit(id base.FileID, unit base.UnitID) bool {
	_, hasStorage := s.usage.Get(id, unit)
	return !hasStorage && !slices.ContainsFunc(s.ListLayers(id), func(layer Layer) bool { return slices.Contains(layer.ListUnits(), unit) })
}

// reserveStaleHandles keeps new heads from getting the handles of l.staleRows.
func (l *layerRestore) reserveStaleHandles() {
	for unit, rows := range l.staleRows {
		for _, row := range rows {
			l.layersByHandle.Set(unit, row.Handle, LayerID(row.Generation))
		}
	}
}

// scheduleStaleRowErasure gives each stale row its layer, or a hidden one that nothing descends from, and lets that leave the unit.
func (l *layerRestore) scheduleStaleRowErasure() {
	l.reserveStaleHandles()
	for _, unit := range slices.Sorted(maps.Keys(l.staleRows)) {
		for _, row := range l.staleRows[unit] {
			layer, isKnown := l.layers.Get(LayerID(row.Generation))
			if !isKnown {
				layer = Layer{ID: LayerID(row.Generation), File: row.File, Status: LayerHidden}
				l.layersByFile.Set(row.File, layer.ID, None{})
				l.requestCleanup(row.File)
			}
			layer.Handles = append(slices.Clip(layer.Handles), UnitHandle{unit, row.Handle})
			l.layers.Set(layer.ID, layer)
			if transfer, _ := l.layerTransfers.Get(row.File); !slices.Contains(transfer.Leaving, unit) {
				transfer.Leaving = append(slices.Clip(transfer.Leaving), unit)
				l.layerTransfers.Set(row.File, transfer)
			}
		}
	}
}
