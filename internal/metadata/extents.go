package metadata

import (
	"iter"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// scanFile iterates over the extents and holes that overlap r; extents are not
// clipped. This is the rule that hides uncommitted blocks: a provisional extent
// is InvalidData to its writer, and a hole to everyone else (safety rule 11).
// The addresses of a layered file include its handles.
func (s *State) scanFile(file File, r base.FileRange, isWriter bool) iter.Seq[base.Extent] {
	return func(yield func(base.Extent) bool) {
		if file.IsLayered() {
			s.scanLayeredFile(file, r, isWriter, yield)
			return
		}
		for extent := range s.committed.tile(file.ID, r) {
			if !s.yieldTile(&file, extent, isWriter, yield) {
				return
			}
		}
	}
}

func (s *State) scanLayeredFile(file File, r base.FileRange, isWriter bool, yield func(base.Extent) bool) {
	s.tileView(s.getFileView(file), r, func(extent base.Extent) bool { return s.yieldTile(&file, extent, isWriter, yield) })
}

// yieldTile passes a committed extent or a hole of file to yield. A writer also sees the provisional extents in a hole.
func (s *State) yieldTile(file *File, tile base.Extent, isWriter bool, yield func(base.Extent) bool) bool {
	if tile.State != base.NoneData {
		return yield(tile)
	}
	if tile.Unit = file.HomeUnit; !isWriter {
		return yield(tile)
	}
	for uncommitted := range s.provisional.tile(file.ID, tile.Range) {
		if uncommitted.State == base.NoneData {
			uncommitted.Unit = tile.Unit
		} else {
			uncommitted.State = base.InvalidData
		}
		if !yield(uncommitted) {
			return false
		}
	}
	return true
}

func collectExtents(scan iter.Seq[base.Extent], bounds base.FileRange, maxExtents int) (extents []base.Extent) {
	for extent := range scan {
		if extents = append(extents, extent.Clip(bounds)); len(extents) == maxExtents {
			break
		}
	}
	return extents
}

// MapExtents returns the committed extents (ReadWriteData) and holes (NoneData)
// that tile r, or the first maxExtents of them if that is positive.
func (s *State) MapExtents(file File, r base.FileRange, maxExtents int) []base.Extent {
	return collectExtents(s.scanFile(file, r, false), r, maxExtents)
}

// Seek returns the first offset from start that holds data, or else that lies
// in a hole; it returns the file's size if there is none (RFC 7862 §15.11).
// Provisional extents count as data. A search for a hole stops after maxExtentsPerStep
// extents; the caller then continues from the result, since isFinal is false.
func (s *State) Seek(file File, start base.FileOffset, findData bool) (offset base.FileOffset, isFinal bool) {
	size, extentCount := base.FileOffset(file.Size), 0
	for extent := range s.scanFile(file, base.FileRange{Start: start, End: size}, true) {
		isFinal = (extent.State != base.NoneData) == findData
		if isFinal || extentCount == maxExtentsPerStep {
			return max(start, extent.Range.Start), isFinal
		}
		extentCount++
	}
	return size, true
}

// HasCommittedExtents reports whether a file has storage that every layout lists.
func (s *State) HasCommittedExtents(id base.FileID) bool {
	file, _ := s.files.Get(id)
	hasExtents := func(level Layer) bool { return s.committed.rows.HasGroup(level.File) }
	return s.committed.rows.HasGroup(id) || len(s.GetLayer(file.Layering.Layer).Handles) > 0 && slices.ContainsFunc(s.getLayerView(file.Layering.Layer).levels, hasExtents)
}

// GetAllocatedBytes returns the storage that a file owns.
func (s *State) GetAllocatedBytes(id base.FileID) (total uint64) {
	for _, byteCount := range s.usage.Scan(id) {
		total += byteCount
	}
	return total
}

// ListFileUnits returns the home unit of file and listStorageUnits.
func (s *State) ListFileUnits(file File) []base.UnitID {
	units := s.listStorageUnits(file)
	if file.HomeUnit != 0 && !slices.Contains(units, file.HomeUnit) {
		units = append(units, file.HomeUnit)
	}
	return units
}

// listStorageUnits returns every unit on which file owns storage, or can read some through its layer.
func (s *State) listStorageUnits(file File) []base.UnitID {
	units := s.usage.Keys(file.ID)
	if file.IsLayered() {
		units = append(units, slices.DeleteFunc(s.listHandleUnits(file), func(unit base.UnitID) bool { return s.isHandleUnused(file, unit) })...)
		slices.Sort(units)
	}
	return slices.Compact(units)
}

// listHandleUnits returns the units on which the layer of file has a handle outside a LayerTransfer.
func (s *State) listHandleUnits(file File) []base.UnitID {
	layer := s.GetLayer(file.Layering.Layer)
	return slices.DeleteFunc(layer.ListUnits(), func(unit base.UnitID) bool { return s.isTransferring(layer.File, unit) })
}

// isHandleUnused reports whether no image whose extents the layer of file sees has one on unit. Each head passes its
// handles on, so they outlast the extents. Only changes of layers then need that unit, and its removal loses nothing.
func (s *State) isHandleUnused(file File, unit base.UnitID) bool {
	for id := file.Layering.Layer; id != 0; {
		owner := s.GetLayer(id).File
		if _, hasStorage := s.usage.Get(owner, unit); hasStorage {
			return false
		}
		image, _ := s.findFileOrDeleted(owner)
		id = image.Layering.Parent
	}
	return s.GetClusterVersion() >= base.ClusterVersion8
}

// ListFileAndHandleUnits returns ListFileUnits, and the units on which file has only an unused handle.
func (s *State) ListFileAndHandleUnits(file File) []base.UnitID {
	units := s.ListFileUnits(file)
	for _, unit := range s.listHandleUnits(file) {
		if !slices.Contains(units, unit) {
			units = append(units, unit)
		}
	}
	return units
}

func (s *State) isCommitted(id base.FileID, r base.FileRange) bool {
	file, _ := s.findFileOrDeleted(id)
	for extent := range s.scanFile(file, r, false) {
		if extent.State == base.NoneData {
			return false
		}
	}
	return true
}

// commitExtents commits, whole, the provisional extents that overlap r.
func (s *State) commitExtents(id base.FileID, r base.FileRange) {
	for _, extent := range slices.Collect(s.provisional.scan(id, r)) {
		s.provisional.rows.Delete(id, extent.Range.Start)
		s.commitExtent(id, extent)
	}
}

// freeExtents turns blocks into a hole. It leaves their births, for a relocation.
func (s *State) freeExtents(id base.FileID, blocks base.FileRange) {
	s.releaseStorage(id, s.provisional.remove(id, blocks))
	s.releaseStorage(id, s.committed.remove(id, blocks))
}

// maxExtentsPerStep bounds how long one step of a large free delays other commands.
const maxExtentsPerStep = 512

// findFreeStep returns blocks, or its suffix with the last maxExtentsPerStep committed extents.
func (s *State) findFreeStep(id base.FileID, blocks base.FileRange) base.FileRange {
	for start, count := blocks.End, 0; start > blocks.Start; count++ {
		if count == maxExtentsPerStep {
			return base.FileRange{Start: start, End: blocks.End}
		}
		previous, found := s.committed.rows.Floor(id, start-1)
		if !found {
			break
		}
		start = previous.Key
	}
	return blocks
}
