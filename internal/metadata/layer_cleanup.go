package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A file whose layers have changed has a row in State.layerCleanups, and the leader then takes these steps:
//
//  1. It removes each hidden layer that has no child, or one of the same file: BeginLayerRemoval, ForgetLayer.
//  2. It copies to their home the blocks of the extents that all viewers read through one layer: ListHomeCopies.
//  3. It frees the discarded extents that are zero in every layer: FreeZeroExtents.
//  4. It drops the handle of the extents that only the head sees: MakeExtentsPlain.
//  5. FinishLayerCleanup ends the layers of an image that has only its head, and frees the extents that no layer sees.
//
// A deleted image whose layers clones still need waits in State.hiddenFiles.

// CleanupNumber changes whenever the cleanup of a file must start again. It is 0 if the file needs none.
type CleanupNumber uint64

func (s *State) requestCleanup(id base.FileID) { s.layerCleanups.Set(id, s.GetCleanupNumber(id)+1) }

// GetCleanupNumber returns the number of the cleanup that a file needs.
func (s *State) GetCleanupNumber(id base.FileID) CleanupNumber {
	number, _ := s.layerCleanups.Get(id)
	return number
}

// ListLayerCleanups returns the files that need a cleanup.
func (s *State) ListLayerCleanups() []base.FileID { return s.layerCleanups.Keys() }

func (s *State) checkCleanupNumber(id base.FileID, expected CleanupNumber) error {
	if actual := s.GetCleanupNumber(id); actual != expected || actual == 0 {
		return fmt.Errorf("%w: file %d needs cleanup %d, not %d", ErrLayersChanged, id, actual, expected)
	}
	return nil
}

// releaseLayer ends the use of its layer by a deleted file without layouts. It reports whether
// the file has become hidden, because its extents must outlast its layers.
func (s *State) releaseLayer(file *File) (isHidden bool) {
	if file.IsLayered() {
		s.setLayerStatus(file.Layering.Layer, LayerHidden, 0)
		file.Layering.Layer, file.Layering.RollbackTarget = 0, 0
		s.deletedFiles.Set(file.ID, *file)
	}
	if !s.layersByFile.HasGroup(file.ID) {
		return false
	}
	s.releaseStorage(file.ID, s.provisional.remove(file.ID, allBlocks))
	s.setHomeUnit(file, 0)
	s.deletedFiles.Delete(file.ID)
	s.hiddenFiles.Set(file.ID, *file)
	s.requestCleanup(file.ID)
	return true
}

// findOnlyChild returns the zero Layer for a leaf.
func (s *State) findOnlyChild(id LayerID) (child Layer, hasAtMostOne bool) {
	for childID := range s.layersByParent.Scan(id) {
		if child.ID != 0 {
			return Layer{}, false
		}
		child = s.GetLayer(childID)
	}
	return child, true
}

// isRemovable is false while the only child may be missing from a unit, which would drop the data instead of merging it.
func (s *State) isRemovable(layer Layer) bool {
	child, hasAtMostOne := s.findOnlyChild(layer.ID)
	owner, _ := s.findFileOrDeleted(layer.File)
	isMergeable := child.File == layer.File && child.Status != LayerPrepared && child.Status != LayerRemoving
	// The head of a rollback is a child of its target, and so descends from no later layer.
	target := owner.Layering.RollbackTarget
	mayHaveNewHead := target != 0 && (layer.ID <= target || s.GetClusterVersion() < base.ClusterVersion8)
	return layer.Status == LayerHidden && hasAtMostOne && (child.ID == 0 || isMergeable) && !mayHaveNewHead
}

// FindRemovableLayer returns the layer of a file to remove next. An interrupted removal comes first, since the
// units may already have given its child another parent. Then children precede parents, which saves their merges.
func (s *State) FindRemovableLayer(id base.FileID) (Layer, bool) {
	layers := s.ListLayers(id)
	if index := slices.IndexFunc(layers, func(layer Layer) bool { return layer.Status == LayerRemoving }); index >= 0 {
		return layers[index], true
	}
	for _, layer := range slices.Backward(layers) {
		if s.isRemovable(layer) {
			return layer, true
		}
	}
	return Layer{}, false
}

// BeginLayerRemoval permits the deletion of the layer that FindRemovableLayer returns on its units.
type BeginLayerRemoval struct {
	Layer LayerID
}

func (c BeginLayerRemoval) apply(s *State) (None, error) {
	if next, found := s.FindRemovableLayer(s.GetLayer(c.Layer).File); !found || next.ID != c.Layer {
		return None{}, fmt.Errorf("%w: layer %d is not the next to remove", ErrLayersChanged, c.Layer)
	}
	s.setLayerStatus(c.Layer, LayerRemoving, 0)
	return None{}, nil
}

// ListLayerExtents returns the next extents, from start on, that a layer sees, with their plain addresses.
func (s *State) ListLayerExtents(id LayerID, start base.FileOffset) (extents []base.Extent) {
	s.tileView(s.getLayerView(id), rangeFrom(start), func(extent base.Extent) bool {
		if extent.State != base.NoneData {
			_, extent.Storage = base.SplitAddress(extent.Storage)
			extents = append(extents, extent.Clip(rangeFrom(start)))
		}
		return len(extents) < maxExtentsPerStep
	})
	return extents
}

// ListSweepRanges returns, in the order to search them, the ranges of a unit in which a layer can have pages outside the extents that it sees.
// Zeroing drops a page, so only a restore leaves one that needs the last range, which is the whole unit.
func (s *State) ListSweepRanges(id LayerID, unitID base.UnitID) (ranges []base.DeviceRange) {
	owner := s.GetLayer(id).File
	template := s.findAncestor(id, func(ancestor Layer) bool { return ancestor.File != owner })
	for _, level := range s.getLayerView(template.ID).levels { // A flattened clone has inherited them.
		for extent := range s.committed.scan(level.File, allBlocks) {
			if extent.Unit == unitID {
				ranges = append(ranges, extent.StorageRange())
			}
		}
	}
	unit, _ := s.units.Get(unitID)
	return slices.Concat(base.MergeRanges(ranges), s.ListDirtyRanges(unitID, -1, unit.Size), []base.DeviceRange{{End: base.DeviceOffset(unit.Size)}})
}

// ForgetLayer follows the durable erasure of a layer from its units. Its child gets its parent.
type ForgetLayer struct {
	Layer LayerID
}

func (c ForgetLayer) apply(s *State) (None, error) {
	layer := s.GetLayer(c.Layer)
	if layer.Status != LayerRemoving {
		return None{}, fmt.Errorf("%w: layer %d is not being removed", ErrLayersChanged, c.Layer)
	}
	if child, _ := s.findOnlyChild(layer.ID); child.ID != 0 {
		child.Parent = layer.Parent
		s.layers.Set(child.ID, child)
		s.layersByParent.Delete(layer.ID, child.ID)
		if layer.Parent != 0 {
			s.layersByParent.Set(layer.Parent, child.ID, None{})
		}
	}
	for _, assigned := range layer.Handles {
		if s.layersByHandle.Delete(assigned.Unit, assigned.Handle); !s.HasLayers(assigned.Unit) {
			s.layerBytes.Delete(assigned.Unit)
		}
	}
	s.layers.Delete(layer.ID)
	s.layersByFile.Delete(layer.File, layer.ID)
	s.layersByParent.Delete(layer.Parent, layer.ID)
	s.lowerPlainFrom(layer.File)
	s.requestCleanup(layer.File)
	// A template needs another cleanup only once it has lost a last clone or a branch.
	if _, hasAtMostOne := s.findOnlyChild(layer.Parent); layer.Parent != 0 && hasAtMostOne {
		s.requestCleanup(s.GetLayer(layer.Parent).File)
	}
	return None{}, nil
}

// HomeCopy is an extent, with its plain address, that only one layer and its descendants see.
type HomeCopy struct {
	base.Extent
	// Handle is base.PlainHandle if that layer has no row on the extent's unit, and so nothing to copy.
	Handle base.LayerHandle
	// IsHead is set if that layer is written, so the extent becomes plain.
	IsHead bool
}

// findCommonAncestor returns the one of layers that is an ancestor of all others which see the extents of birth.
func findCommonAncestor(layers []Layer, birth LayerID) (ancestor Layer, found bool) {
	for _, layer := range layers {
		if layer.ID < birth {
			continue
		}
		// A layer's parent in another file is older than all layers of this one.
		if found && layer.Parent < ancestor.ID {
			return Layer{}, false
		} else if !found {
			ancestor, found = layer, true
		}
	}
	return ancestor, found
}

// isBirthLayered reports whether the extents of file with birth are addressed through handles.
func (f File) isBirthLayered(birth LayerID) bool { return birth < f.Layering.PlainFrom }

// ListHomeCopies returns the first extents of a file in bounds that COPY HOME may get. The file has no removable layer.
func (s *State) ListHomeCopies(id base.FileID, bounds base.FileRange) (copies []HomeCopy) {
	file, _ := s.findFileOrDeleted(id)
	layers := s.ListLayers(id)
	for _, extent := range s.listExtentsByBirth(id, bounds, maxExtentsPerStep, func(birth LayerID) bool {
		_, found := findCommonAncestor(layers, birth)
		return found && file.isBirthLayered(birth)
	}) {
		birth, _ := s.births.find(id, extent.Range.Start)
		ancestor, _ := findCommonAncestor(layers, birth)
		handle, found := ancestor.FindHandle(extent.Unit)
		if !found {
			handle = base.PlainHandle
		}
		copies = append(copies, HomeCopy{extent, handle, ancestor.ID == file.Layering.Layer})
	}
	return copies
}

// ListLayerReaders returns the files, also deleted ones, that read through the layers of an image.
func (s *State) ListLayerReaders(id base.FileID) []base.FileID {
	readers := []base.FileID{id}
	for _, layer := range s.ListLayers(id) {
		if layer.Snapshot != 0 {
			readers = append(readers, layer.Snapshot)
		}
	}
	return readers
}

// IsInherited reports whether a clone may read the extent of a file at offset.
func (s *State) IsInherited(id base.FileID, offset base.FileOffset) bool {
	birth, _ := s.births.find(id, offset)
	for layer := range s.layersByFile.ScanFrom(id, birth) {
		for child := range s.layersByParent.Scan(layer) {
			if s.GetLayer(child).File != id {
				return true
			}
		}
	}
	return false
}

// FreeZeroExtents frees extents that are zero at home and in every layer. Every layout of ListLayerReaders
// conflicts, and the caller has held those files since it examined the extents. It skips inherited ones.
type FreeZeroExtents struct {
	File base.FileID
	// Ranges each lie inside one of ListHomeCopies.
	Ranges []base.FileRange
}

func (c FreeZeroExtents) estimateCost(*State) (Cost, error) { return Cost(len(c.Ranges)), nil }

func (c FreeZeroExtents) apply(s *State) (None, error) {
	image, err := s.getImage(c.File)
	err = cmp.Or(err, s.checkAvailable(image))
	for _, reader := range s.ListLayerReaders(c.File) {
		err = cmp.Or(err, s.CheckNoLayouts(reader))
	}
	if err != nil {
		return None{}, err
	}
	for _, r := range c.Ranges {
		if !s.IsInherited(c.File, r.Start) {
			s.discardExtents(c.File, GetWholeBlocks(r))
		}
	}
	return None{}, nil
}

// MakeExtentsPlain makes the head the birth of extents that only it sees. Every layout of Ranges conflicts,
// and the caller has held them since before it copied the head's changes there home and flushed.
type MakeExtentsPlain struct {
	File base.FileID
	// Ranges are each one of ListHomeCopies.
	Ranges []base.FileRange
	// Zeros are the parts of Ranges to free, as in FreeZeroExtents.
	Zeros []base.FileRange
}

func (c MakeExtentsPlain) estimateCost(*State) (Cost, error) {
	return Cost(len(c.Ranges) + len(c.Zeros)), nil
}

func (c MakeExtentsPlain) apply(s *State) (None, error) {
	image, isFound := s.files.Get(c.File)
	if !isFound || !image.IsLayered() {
		return None{}, fmt.Errorf("%w: file %d has no head", ErrLayersChanged, c.File)
	}
	if err := s.checkAvailable(image); err != nil {
		return None{}, err
	}
	layers := s.ListLayers(c.File)
	for _, r := range c.Ranges {
		birth, sameBirth := s.births.find(c.File, r.Start)
		ancestor, _ := findCommonAncestor(layers, birth)
		extent := s.committed.findExtentOrGap(c.File, r.Start)
		if ancestor.ID != image.Layering.Layer || !image.isBirthLayered(birth) || extent.State == base.NoneData || !extent.Range.Intersect(sameBirth).Covers(r) {
			return None{}, fmt.Errorf("%w: bytes %d to %d of file %d are no extent that only its head sees", ErrLayersChanged, r.Start, r.End, c.File)
		}
		if err := s.checkNoLayouts(c.File, r); err != nil {
			return None{}, err
		}
		s.births.set(c.File, r, image.Layering.Layer)
		s.discards.set(c.File, r, 0)
	}
	plain := RangeSet(mergeRanges(slices.Clone(c.Ranges)))
	for _, r := range c.Zeros {
		if !plain.Covers(r) {
			return None{}, fmt.Errorf("%w: the zeros at offset %d are outside Ranges", ErrInvalid, r.Start)
		}
		s.discardExtents(c.File, GetWholeBlocks(r))
	}
	return None{}, nil
}

// CanEndLayers reports whether an image has extents with handles, but no layer besides its head.
func (s *State) CanEndLayers(id base.FileID) bool {
	image, _ := s.files.Get(id)
	head := s.GetLayer(image.Layering.Layer)
	return image.Layering.PlainFrom != 0 && len(s.layersByFile.Keys(id)) == 1 && !s.layersByParent.HasGroup(head.ID)
}

// FinishLayerCleanup follows the flush of all ListHomeCopies under Number. If CanEndLayers, every layout of the
// image conflicts, and the caller holds it. It frees a bounded number of extents, and reports whether the cleanup has ended.
type FinishLayerCleanup struct {
	File   base.FileID
	Number CleanupNumber
}

func (FinishLayerCleanup) estimateCost(*State) (Cost, error) { return maxExtentsPerStep, nil }

func (c FinishLayerCleanup) apply(s *State) (isDone bool, err error) {
	if layer, found := s.FindRemovableLayer(c.File); found {
		return false, fmt.Errorf("%w: layer %d is removable", ErrLayersChanged, layer.ID)
	}
	if err := s.checkCleanupNumber(c.File, c.Number); err != nil {
		return false, err
	}
	if image, _ := s.files.Get(c.File); image.Layering.RollbackTarget != 0 {
		return false, ErrRollingBack
	} else if s.CanEndLayers(c.File) {
		if err = s.endLayers(image); err != nil {
			return false, err
		}
	}
	if hidden, found := s.hiddenFiles.Get(c.File); found && !s.trimHiddenFile(hidden) || s.GetCleanupNumber(c.File) != c.Number {
		return false, err
	}
	s.layerCleanups.Delete(c.File)
	return true, err
}

// endLayers makes all of an image's own extents plain. A clone keeps its head for the inherited ones.
func (s *State) endLayers(image File) error {
	if err := cmp.Or(s.checkAvailable(image), s.CheckNoLayouts(image.ID)); err != nil {
		return err
	}
	if s.GetClusterVersion() >= base.ClusterVersion8 && len(s.listExtentsByBirth(image.ID, allBlocks, 1, image.isBirthLayered)) > 0 {
		return fmt.Errorf("%w: image %q has an extent that is not plain", ErrLayersChanged, image.Image.Name)
	}
	s.dropAllBirths(image.ID)
	if image.Layering.PlainFrom = 0; !image.IsClone() {
		s.setLayerStatus(image.Layering.Layer, LayerHidden, 0)
		image.Layering = Layering{}
	}
	s.files.Set(image.ID, image)
	return nil
}

// trimHiddenFile frees a bounded number of the extents that no layer of file sees, and reports whether none remain.
// Without layers, the file returns to the deleted ones.
func (s *State) trimHiddenFile(file File) (isDone bool) {
	if newest, found := s.layersByFile.Floor(file.ID, s.last.Layer); found {
		return s.freeExtentsBornFrom(file.ID, newest.Key+1)
	}
	file.Layering = Layering{}
	s.hiddenFiles.Delete(file.ID)
	s.deletedFiles.Set(file.ID, file)
	return true
}
