package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// layerTable is the layer table of one unit.
type layerTable struct {
	unit     base.UnitID
	byHandle map[base.LayerHandle]base.LayerRow
	byLayer  map[LayerID]base.LayerRow
	// isOld is set by a restore if the disk precedes the state.
	isOld bool
}

func newLayerTable(unit base.UnitID, rows []base.LayerRow) layerTable {
	t := layerTable{unit: unit, byHandle: map[base.LayerHandle]base.LayerRow{}, byLayer: map[LayerID]base.LayerRow{}}
	for _, row := range rows {
		t.byHandle[row.Handle], t.byLayer[LayerID(row.Generation)] = row, row
	}
	return t
}

func (t layerTable) hasRow(id LayerID) bool { return t.byLayer[id].State != base.LayerAbsent }

// getParent returns the layer of the parent of row, or 0.
func (t layerTable) getParent(row base.LayerRow) LayerID {
	return LayerID(t.byHandle[row.Parent].Generation)
}

// findAncestor returns the nearest among layer id and its ancestors that isMatch accepts, or the zero Layer.
func (s *State) findAncestor(id LayerID, isMatch func(Layer) bool) Layer {
	layer := s.GetLayer(id)
	for layer.ID != 0 && !isMatch(layer) {
		layer = s.GetLayer(layer.Parent)
	}
	return layer
}

// hasExpectedParent allows for the erasure of an ancestor, which changes the rows of its children first.
func (s *State) hasExpectedParent(t layerTable, row base.LayerRow, layer Layer) bool {
	actual := t.getParent(row)
	return actual == s.findAncestor(layer.Parent, func(ancestor Layer) bool {
		return ancestor.ID == actual || t.hasRow(ancestor.ID) && t.byLayer[ancestor.ID].State != base.LayerDeleted
	}).ID
}

// isRowRequired reports whether every state that a leader can leave has the row of layer, which has a handle on the unit of t.
func (s *State) isRowRequired(t layerTable, layer Layer) bool {
	if layer.Status == LayerPrepared || layer.Status == LayerRemoving || s.isTransferring(layer.File, t.unit) {
		return false
	}
	for id := range s.layersByParent.Scan(layer.ID) {
		child := s.GetLayer(id)
		if _, hasHandle := child.FindHandle(t.unit); hasHandle && (t.hasRow(id) || s.isRowRequired(t, child)) {
			return true
		}
	}
	image, _ := s.findFileOrDeleted(layer.File)
	if layer.Status == LayerHidden || layer.Snapshot != 0 || image.Layering.RollbackTarget != 0 {
		return layer.Snapshot != 0
	}
	// An abandoned snapshot leaves a head with a handle on a further unit, through which no extent is read.
	for extent := range s.scanCommitted(image, allBlocks) {
		if handle, _ := base.SplitAddress(extent.Storage); extent.Unit == t.unit && handle != base.PlainHandle {
			return true
		}
	}
	_, isChild := s.GetLayer(layer.Parent).FindHandle(t.unit)
	return isChild
}

// LayerMismatch is a difference between the state and a unit's layer table that no operation in progress explains.
type LayerMismatch struct {
	File  base.FileID
	Layer LayerID
	Cause string
}

func (m LayerMismatch) String() string {
	return fmt.Sprintf("layer %d of file %d %s", m.Layer, m.File, m.Cause)
}

// CompareLayerTable returns the mismatches of rows, the whole layer table of unit.
func (s *State) CompareLayerTable(unit base.UnitID, rows []base.LayerRow) (mismatches []LayerMismatch) {
	t := newLayerTable(unit, rows)
	for _, row := range rows {
		var cause string
		layer := s.GetLayer(LayerID(row.Generation))
		switch handle, _ := layer.FindHandle(unit); {
		case handle != row.Handle || layer.File != row.File:
			cause = fmt.Sprintf("has handle %d, which the metadata has not given it", row.Handle)
		case s.isTransferring(layer.File, unit):
			continue
		case row.State == base.LayerDeleted && layer.Status < LayerHidden: // A restore hides a layer whose removal has begun.
			cause = "is deleted, but the metadata uses it"
		case row.PageCount > 0 && layer.Status == LayerPrepared:
			cause = "has been written, but the metadata has only prepared it"
		case !s.hasExpectedParent(t, row, layer):
			cause = fmt.Sprintf("has parent %d, but the metadata has %d", t.getParent(row), layer.Parent)
		default:
			continue
		}
		mismatches = append(mismatches, LayerMismatch{row.File, LayerID(row.Generation), cause})
	}
	for handle, id := range s.layersByHandle.Scan(unit) {
		row, isUsed := t.byHandle[handle]
		if layer := s.GetLayer(id); LayerID(row.Generation) != id && (isUsed || s.isRowRequired(t, layer)) {
			mismatches = append(mismatches, LayerMismatch{layer.File, id, fmt.Sprintf("has no row at its handle %d", handle)})
		}
	}
	return mismatches
}
