package metadata

import "github.com/fencefs/fencefs/internal/base"

// deleteIfUnreferenced deletes a file that has neither a name nor an open. If
// it may own storage or have layouts, it waits in deletedFiles for ReclaimFile.
func (s *State) deleteIfUnreferenced(id base.FileID) {
	file, found := s.files.Get(id)
	if !found || file.LinkCount > 0 || s.opens.HasGroup(id) {
		return
	}
	s.files.Delete(id)
	for _, attachment := range s.attachments.Values(id) {
		s.deleteAttachment(attachment)
	}
	s.evictedOwners.DeleteGroup(id)
	s.deleteLostOpens(id)
	s.ioCounters.Delete(id)
	s.fileLoads.Delete(id)
	for _, owner := range s.claims.Keys(id) {
		s.deleteClaim(id, owner)
	}
	for _, write := range s.pendingWrites.Values(id) {
		s.deletePendingWrite(write.Request.Session, write.Request.Slot)
	}
	s.pendingWrites.DeleteGroup(id) // Those of expired sessions have no slot.
	if file.HomeUnit != 0 || file.IsLayered() {
		s.deletedFiles.Set(id, file)
	}
}

func (s *State) findFileOrDeleted(id base.FileID) (File, bool) {
	if file, found := s.files.Get(id); found {
		return file, true
	}
	if file, found := s.deletedFiles.Get(id); found {
		return file, true
	}
	return s.hiddenFiles.Get(id)
}

// ListDeletedFiles returns the files that await ReclaimFile.
func (s *State) ListDeletedFiles() []base.FileID { return s.deletedFiles.Keys() }

// ReclaimFile frees a bounded number of the extents of a deleted file, and
// reports whether none remain. A file that has layers becomes hidden instead. Every layout of the file conflicts.
type ReclaimFile struct {
	File base.FileID
}

func (c ReclaimFile) apply(s *State) (isDone bool, err error) {
	file, found := s.deletedFiles.Get(c.File)
	if !found {
		return true, nil
	}
	if _, found := s.relocations.Get(c.File); found {
		return false, ErrRelocating
	}
	if err := s.checkNoLayouts(c.File, base.WholeFile()); err != nil {
		return false, err
	}
	if s.releaseLayer(&file) {
		return true, nil
	}
	step := s.findFreeStep(c.File, allBlocks)
	s.freeExtents(c.File, step)
	s.dropBirths(c.File, step)
	if s.committed.rows.HasGroup(c.File) {
		return false, nil
	}
	if s.GetClusterVersion() >= base.ClusterVersion3 {
		s.freeExtents(c.File, allBlocks) // Orphans may precede the last step.
	}
	s.setHomeUnit(&file, 0)
	s.deletedFiles.Delete(c.File)
	return true, nil
}
