package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// LayerTransfer names the units whose tables may lack the rows of a file's layers, although those have handles there.
// No extent is read through a new or leaving handle. The file gets no new layer until FinishLayerTransfer.
type LayerTransfer struct {
	// Joining must get all rows, before a relocation writes to them.
	Joining []base.UnitID
	// Leaving must lose all rows, after a relocation has moved the last extent or was abandoned. A unit in both lists only leaves.
	Leaving []base.UnitID
	// EndsInheritance follows the flattening of a clone. Leaving then has all units of its parent.
	EndsInheritance bool
}

// GetLayerTransfer returns the unfinished transfer of a file.
func (s *State) GetLayerTransfer(id base.FileID) (LayerTransfer, bool) {
	return s.layerTransfers.Get(id)
}

// ListLayerTransfers returns the files that have a LayerTransfer.
func (s *State) ListLayerTransfers() []base.FileID { return s.layerTransfers.Keys() }

// ListTransferRows returns the rows of a file's layers on unit, parents first.
func (s *State) ListTransferRows(id base.FileID, unit base.UnitID) (rows []base.LayerRow) {
	for _, layer := range s.ListLayers(id) {
		state := base.LayerLive
		if layer.Status == LayerRemoving {
			state = base.LayerDeleted
		}
		rows = append(rows, s.ListLayerRows(state, layer.ID)[unit]...)
	}
	return rows
}

// isTransferring reports whether the table of unit may lack the rows of a file, or have them deleted.
func (s *State) isTransferring(id base.FileID, unit base.UnitID) bool {
	transfer, _ := s.layerTransfers.Get(id)
	return slices.Contains(transfer.Joining, unit) || slices.Contains(transfer.Leaving, unit)
}

// checkLayersAtRest precedes the addition of a child to a layer of image.
func (s *State) checkLayersAtRest(image base.FileID) error {
	_, isRelocating := s.relocations.Get(image)
	if _, hasTransfer := s.layerTransfers.Get(image); isRelocating || hasTransfer {
		return ErrRelocating
	}
	return nil
}

// joinUnit gives all layers of a file a handle on unit.
func (s *State) joinUnit(id base.FileID, unit base.UnitID) error {
	transfer, _ := s.layerTransfers.Get(id)
	for _, layer := range s.ListLayers(id) {
		if _, found := layer.FindHandle(unit); found {
			continue
		}
		if _, err := s.assignHandles(layer, []base.UnitID{unit}); err != nil {
			return err
		}
		if !slices.Contains(transfer.Joining, unit) {
			transfer.Joining = append(slices.Clip(transfer.Joining), unit)
			s.layerTransfers.Set(id, transfer)
		}
	}
	return nil
}

// leaveUnusedTargets follows an abandoned relocation, so that a failed destination does not block the image.
func (s *State) leaveUnusedTargets(relocation Relocation) {
	image, _ := s.files.Get(relocation.File)
	transfer, _ := s.layerTransfers.Get(image.ID)
	parentUnits := s.listParentUnits(image)
	for _, move := range relocation.Moves {
		unit := move.Target.Unit
		_, hasHandle := s.GetLayer(image.Layering.Layer).FindHandle(unit)
		_, hasStorage := s.usage.Get(image.ID, unit)
		isInherited := slices.Contains(parentUnits, unit)
		if hasHandle && !hasStorage && !isInherited && !slices.Contains(transfer.Leaving, unit) {
			transfer.Leaving = append(slices.Clip(transfer.Leaving), unit)
			s.layerTransfers.Set(image.ID, transfer)
		}
	}
}

// FinishLayerTransfer follows the durable change of the tables of a LayerTransfer.
type FinishLayerTransfer struct {
	File base.FileID
}

// It returns None only because Command requires a result.
var _ Command[None] = FinishLayerTransfer{}

func (c FinishLayerTransfer) apply(s *State) (None, error) {
	transfer, found := s.layerTransfers.Get(c.File)
	if !found {
		return None{}, fmt.Errorf("%w: file %d has no transfer", ErrLayersChanged, c.File)
	}
	s.layerTransfers.Delete(c.File)
	for _, unit := range transfer.Leaving {
		s.dropFileHandles(c.File, unit)
	}
	if file, _ := s.findFileOrDeleted(c.File); file.IsClone() && transfer.EndsInheritance {
		s.detachFromParent(file)
	}
	return None{}, nil
}

func (s *State) dropFileHandles(id base.FileID, unit base.UnitID) {
	for _, layer := range s.ListLayers(id) {
		if handle, found := layer.FindHandle(unit); found {
			s.layersByHandle.Delete(unit, handle)
			layer.Handles = slices.DeleteFunc(slices.Clone(layer.Handles), func(assigned UnitHandle) bool { return assigned.Unit == unit })
			s.layers.Set(layer.ID, layer)
		}
	}
	if !s.HasLayers(unit) {
		s.layerBytes.Delete(unit)
	}
}

// detachFromParent makes roots of the oldest layers of a flattened clone, which shares no unit with its parent.
func (s *State) detachFromParent(clone File) {
	parent := s.GetLayer(clone.Layering.Parent)
	for _, layer := range s.ListLayers(clone.ID) {
		if layer.Parent == parent.ID {
			s.setLayerParent(layer.ID, 0)
		}
	}
	clone.Layering.Parent, clone.InheritedFrom = 0, 0
	if clone.IsLayered() && clone.Layering.PlainFrom == 0 { // Its last snapshot has been merged meanwhile.
		s.setLayerStatus(clone.Layering.Layer, LayerHidden, 0)
		clone.Layering = Layering{}
	}
	for _, files := range [...]*table.Map[base.FileID, File]{&s.files, &s.deletedFiles, &s.hiddenFiles} {
		if _, found := files.Get(clone.ID); found {
			files.Set(clone.ID, clone)
		}
	}
	s.requestCleanup(parent.File)
}
