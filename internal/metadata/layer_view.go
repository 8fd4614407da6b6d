package metadata

import (
	"iter"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// layerView is the extents that one layer sees.
type layerView struct {
	// levels are the layer, and the Layering.Parent of each level's file.
	levels []Layer
	// inheritedFrom has the File.InheritedFrom of each level's file.
	inheritedFrom []base.FileOffset
	// plainFrom is the Layering.PlainFrom of a head.
	plainFrom LayerID
}

// getLayerView returns a view in which every extent has a handle.
func (s *State) getLayerView(id LayerID) layerView {
	view := layerView{plainFrom: math.MaxUint64}
	for id != 0 {
		layer := s.GetLayer(id)
		owner, _ := s.findFileOrDeleted(layer.File)
		view.levels, id = append(view.levels, layer), owner.Layering.Parent
		view.inheritedFrom = append(view.inheritedFrom, owner.InheritedFrom)
	}
	return view
}

func (s *State) getFileView(file File) layerView {
	view := s.getLayerView(file.Layering.Layer)
	if !file.IsSnapshot() {
		view.plainFrom = file.Layering.PlainFrom
	}
	return view
}

// findVisibleExtent returns an extent with its layered address, or a part of a hole, that contains offset.
func (s *State) findVisibleExtent(view layerView, offset base.FileOffset) base.Extent {
	bounds := allBlocks
	for index, level := range view.levels {
		if index > 0 && offset < view.inheritedFrom[index-1] {
			bounds.End = min(bounds.End, view.inheritedFrom[index-1])
			break
		} else if index > 0 {
			bounds.Start = max(bounds.Start, view.inheritedFrom[index-1])
		}
		extent := s.committed.findExtentOrGap(level.File, offset)
		if bounds = bounds.Intersect(extent.Range); extent.State == base.NoneData {
			continue
		}
		birth, sameBirth := s.births.find(level.File, offset)
		if bounds = bounds.Intersect(sameBirth); birth > level.ID {
			continue
		}
		if extent = extent.Clip(bounds); index > 0 || birth < view.plainFrom {
			handle, _ := view.levels[0].FindHandle(extent.Unit)
			extent.Storage = handle.GetAddress(extent.Storage)
		}
		return extent
	}
	return base.Extent{Range: bounds, State: base.NoneData}
}

// findVisibleTile is findVisibleExtent for the start of the non-empty remaining. A hole is whole, but clipped to remaining.
func (s *State) findVisibleTile(view layerView, remaining base.FileRange) base.Extent {
	hole := base.Extent{Range: base.NewRange(remaining.Start, 0), State: base.NoneData}
	for hole.Range.End < min(remaining.End, allBlocks.End) {
		extent := s.findVisibleExtent(view, hole.Range.End)
		if extent.State != base.NoneData && hole.Range.IsEmpty() {
			return extent
		} else if extent.State != base.NoneData {
			return hole
		}
		hole.Range.End = extent.Range.End
	}
	hole.Range.End = remaining.End
	return hole
}

// tileView is extentMap.tile for view.
func (s *State) tileView(view layerView, r base.FileRange, yield func(base.Extent) bool) {
	for !r.IsEmpty() {
		extent := s.findVisibleTile(view, r)
		if !yield(extent) {
			return
		}
		r.Start = min(extent.Range.End, r.End)
	}
}

// hasVisibleExtent reports whether view has an extent on unit. It scans only if the file of a level has storage there.
func (s *State) hasVisibleExtent(view layerView, unit base.UnitID) (isFound bool) {
	if slices.ContainsFunc(view.levels, func(level Layer) bool { return slices.Contains(s.usage.Keys(level.File), unit) }) {
		s.tileView(view, allBlocks, func(extent base.Extent) bool {
			isFound = extent.State != base.NoneData && extent.Unit == unit
			return !isFound
		})
	}
	return isFound
}

// scanCommitted iterates over the committed extents of file that overlap r, inherited ones included, without clipping them.
func (s *State) scanCommitted(file File, r base.FileRange) iter.Seq[base.Extent] {
	return func(yield func(base.Extent) bool) {
		for extent := range s.scanFile(file, r, false) {
			if extent.State != base.NoneData && !yield(extent) {
				return
			}
		}
	}
}

// commitExtent adds new storage to the committed extents of a file.
func (s *State) commitExtent(id base.FileID, extent base.Extent) {
	s.committed.insertMerged(id, extent)
	if !s.layersByFile.HasGroup(id) {
		return
	}
	if file, _ := s.findFileOrDeleted(id); file.Layering.PlainFrom != 0 {
		s.births.set(id, extent.Range, file.Layering.Layer)
	}
}

// ListLayeredRanges returns the parts of r whose extents another layer may see. A deallocation
// leaves those allocated, so its caller first zeroes them through the image's head.
func (s *State) ListLayeredRanges(id base.FileID, r base.FileRange) RangeSet {
	file, _ := s.files.Get(id)
	if !file.IsLayered() {
		return nil
	}
	var ranges []base.FileRange
	for extent := range s.scanCommitted(file, r) {
		if handle, _ := base.SplitAddress(extent.Storage); handle != base.PlainHandle {
			ranges = append(ranges, extent.Range.Intersect(r))
		}
	}
	return mergeRanges(ranges)
}

// discardPlainExtents is discardExtents for the parts of blocks that are not in ListLayeredRanges.
func (s *State) discardPlainExtents(id base.FileID, blocks base.FileRange) {
	for _, plain := range (RangeSet{blocks}).Difference(s.ListLayeredRanges(id, blocks)) {
		s.discardExtents(id, plain)
	}
}

// listExtentsByBirth returns the first maxCount committed extents of a file in bounds whose birth is selected.
func (s *State) listExtentsByBirth(id base.FileID, bounds base.FileRange, maxCount int, isSelected func(birth LayerID) bool) (extents []base.Extent) {
	for r, birth := range s.births.tile(id, bounds) {
		if isSelected(birth) {
			extents = append(extents, collectExtents(s.committed.scan(id, r), r, maxCount-len(extents))...)
		}
		if len(extents) == maxCount {
			break
		}
	}
	return extents
}

// freeExtentsBornFrom frees a bounded number of the extents whose birth is at least first, and reports whether none remain.
func (s *State) freeExtentsBornFrom(id base.FileID, first LayerID) (isDone bool) {
	extents := s.listExtentsByBirth(id, allBlocks, maxExtentsPerStep, func(birth LayerID) bool { return birth >= first })
	for _, extent := range extents {
		s.discardExtents(id, extent.Range)
	}
	return len(extents) < maxExtentsPerStep
}

// GetReferencedBytes returns an upper bound of the storage that file reads, inherited extents included. It scans no extents.
func (s *State) GetReferencedBytes(file File) (total uint64) {
	if !file.IsLayered() {
		return s.GetAllocatedBytes(file.ID)
	}
	for _, level := range s.getLayerView(file.Layering.Layer).levels {
		total += s.GetAllocatedBytes(level.File)
	}
	return min(total, uint64(AlignToBlocks(base.FileRange{End: base.FileOffset(file.Size)}).End))
}
