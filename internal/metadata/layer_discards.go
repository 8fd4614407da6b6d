package metadata

import "github.com/fencefs/fencefs/internal/base"

// A discard or a rollback only zeroes an extent that another layer may see, and a cleanup frees it once it is zero in
// all layers. An extent that ALLOCATE has reserved is zero too, so State.discards records which ones were given up.

// recordDiscards records the own extents of an image in blocks, which all have handles.
func (s *State) recordDiscards(image File, blocks base.FileRange) {
	if s.GetClusterVersion() < base.ClusterVersion8 || !image.IsLayered() {
		return
	}
	for extent := range s.committed.scan(image.ID, blocks) {
		s.discards.set(image.ID, extent.Range.Intersect(blocks), image.Layering.Layer)
	}
}

// dropBirths follows the freeing of blocks.
func (s *State) dropBirths(id base.FileID, blocks base.FileRange) {
	s.births.set(id, blocks, 0)
	s.discards.set(id, blocks, 0)
}

// dropAllBirths makes all extents of a file plain.
func (s *State) dropAllBirths(id base.FileID) {
	s.births.rows.DeleteGroup(id)
	s.discards.rows.DeleteGroup(id)
}

// listDiscardedRanges returns the recorded parts of r.
func (s *State) listDiscardedRanges(id base.FileID, r base.FileRange) RangeSet {
	var ranges []base.FileRange
	for part, head := range s.discards.tile(id, r) {
		if head != 0 {
			ranges = append(ranges, part)
		}
	}
	return mergeRanges(ranges)
}

// ListFreeableParts returns the parts of an image's extents that FreeZeroExtents may get if they are zero.
// Before cluster version 8, which records no discard, that is all that no clone inherits.
func (s *State) ListFreeableParts(id base.FileID, extents []base.Extent) (parts []base.Extent) {
	if _, err := s.GetFile(id); err != nil {
		return nil
	}
	for _, extent := range extents {
		ranges := RangeSet{extent.Range}
		if s.GetClusterVersion() >= base.ClusterVersion8 {
			ranges = s.listDiscardedRanges(id, extent.Range)
		}
		for _, r := range ranges {
			if !s.IsInherited(id, r.Start) {
				parts = append(parts, extent.Clip(r))
			}
		}
	}
	return parts
}
