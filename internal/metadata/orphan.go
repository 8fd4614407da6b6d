package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// An orphan is a provisional extent whose layout has been fenced. Writes into it have
// completed, so it keeps its space for their replay, even in a full pool (safety rule 10).
// It may hold some of those writes, and so stays a hole to everyone (safety rule 11)
// until its writer resumes and commits it, or another writer frees it.
//
// The orphans of an image belong to Image.Writer. Those of an ordinary file lie inside a claim.

// leavesOrphans reports whether the provisional extents in r outlive layout.
func (s *State) leavesOrphans(layout Layout, r base.FileRange) bool {
	file, found := s.files.Get(layout.File)
	switch {
	case !layout.Revoked || !found || s.GetClusterVersion() < base.ClusterVersion2:
		return false
	case file.IsImage:
		return layout.Attachment == file.Image.Writer
	case s.writesThrough() && !layout.Stock: // No write into them has completed.
		return false
	default:
		return s.isClaimed(file.ID, r)
	}
}

func (s *State) isClaimed(id base.FileID, r base.FileRange) bool {
	for owner := range s.claims.Scan(id) {
		if s.isIntact(id, owner, r) {
			return true
		}
	}
	return false
}

// canBeOrphan reports whether a provisional extent in r may lie outside every layout.
func (s *State) canBeOrphan(id base.FileID, r base.FileRange) bool {
	file, found := s.files.Get(id)
	return s.GetClusterVersion() >= base.ClusterVersion2 && (!found || file.IsImage && file.Image.Writer != 0 || s.isClaimed(id, r))
}

// removeOrphans unmaps and returns the orphans in blocks.
func (s *State) removeOrphans(id base.FileID, blocks base.FileRange) (orphans []base.Extent) {
	if !s.provisional.rows.HasGroup(id) {
		return nil
	}
	unheld := RangeSet{blocks}
	for _, layout := range s.layouts.Scan(id) {
		unheld = unheld.Difference(layout.Write.Intersect(blocks))
	}
	for _, r := range unheld {
		orphans = slices.Concat(orphans, s.provisional.remove(id, r))
	}
	return orphans
}

func (s *State) freeOrphans(id base.FileID, blocks base.FileRange) {
	s.releaseStorage(id, s.removeOrphans(id, blocks))
}

// resolveOrphans precedes a checked write access that lists, commits or allocates the extents in window.
// It returns the orphans that it has unmapped. The caller releases them after it allocates: otherwise, in a
// full pool, it would fail with ErrZeroingPending indefinitely, since the failure undoes their release.
func (s *State) resolveOrphans(a access, window base.FileRange) (abandoned []base.Extent) {
	resumed, isResuming := a.blocks, a.Resume
	if a.file.IsImage {
		window, resumed, isResuming = allBlocks, allBlocks, a.Attachment == a.file.Image.Writer
		// A holder that replays nothing may have read the orphans as holes.
		isResuming = isResuming && (a.Resume || s.GetClusterVersion() < base.ClusterVersion3)
	}
	if isResuming {
		for _, orphan := range s.removeOrphans(a.file.ID, resumed) {
			s.commitExtent(a.file.ID, orphan)
		}
	}
	return s.removeOrphans(a.file.ID, window)
}

// moveOrphans gives the selected orphans of file new storage. They need no copy, since their replay writes them again.
func (s *State) moveOrphans(file File, isSelected func(base.Extent) bool) error {
	var sources []base.Extent
	for _, orphan := range s.removeOrphans(file.ID, allBlocks) {
		targets := []base.Extent{orphan}
		if isSelected(orphan) {
			var err error
			if targets, err = s.allocateStorage(file, orphan.Range); err != nil {
				return err
			}
			sources = append(sources, orphan)
		}
		for _, target := range targets {
			s.provisional.insert(file.ID, target)
		}
	}
	s.releaseStorage(file.ID, sources)
	return nil
}
