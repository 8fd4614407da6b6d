package metadata

import "github.com/fencefs/fencefs/internal/base"

// A truncation takes effect with the command that reduces the size, before any byte
// is destroyed. File.IsTruncating then keeps all writers, grants and growth away
// until the leader has zeroed the rest of the last block and applied FinishTruncation.

// truncate reduces the size of a file on behalf of requester.
func (s *State) truncate(requester Requester, id base.FileID, size uint64) error {
	tail := rangeFrom(base.FileOffset(size))
	if s.GetClusterVersion() < base.ClusterVersion3 { // The leader has zeroed, and has freed all but one step.
		_, err := Deallocate{requester, id, tail}.apply(s)
		return err
	}
	a, err := s.checkAccess(requester, id, tail, accessFree)
	if err != nil {
		return err
	}
	s.recordWriter(&a, a.blocks)
	if remainder := getBlockRemainder(size); !remainder.IsEmpty() {
		// The requester's provisional extent could otherwise be committed with its old bytes.
		if _, err := (PrepareWrite{Requester: requester, File: id, Range: remainder, SkipAllocation: true}).apply(s); err != nil {
			return err
		}
	}
	file, _ := s.files.Get(id)
	file.Size = size
	s.truncatePendingWrites(id, size)
	s.trackCachedSizes(file, s.requestingClient)
	file.IsTruncating = !s.freeTruncatedStep(file) || s.listBlockRemainder(file) != nil
	s.files.Set(id, file)
	return nil
}

// checkNoUncommittedAppend returns a *ConflictError for the layouts under which another native client may have
// written past the size of an ordinary file. A cancelled or failed append must not take effect after c sets the size.
func (s *State) checkNoUncommittedAppend(file File, c SetAttributes) error {
	if c.Attributes.Size == nil || *c.Attributes.Size < file.Size || file.IsImage || s.GetClusterVersion() < base.ClusterVersion8 {
		return nil
	}
	return s.checkConflicts(file.ID, func(layout Layout) (base.FileRange, base.IOMode) {
		if holder, _ := s.clients.Get(layout.Client); holder.Stock || layout.Client == c.Client {
			return base.FileRange{}, base.IOModeAny
		}
		return AlignToBlocks(rangeFrom(base.FileOffset(file.Size))), base.IOModeReadWrite
	})
}

// getBlockRemainder returns the range from size to the end of its block.
func getBlockRemainder(size uint64) base.FileRange {
	return base.FileRange{Start: base.FileOffset(size), End: AlignToBlocks(base.FileRange{End: base.FileOffset(size)}).End}
}

func (s *State) listBlockRemainder(file File) []base.Extent {
	remainder := getBlockRemainder(file.Size)
	if remainder.IsEmpty() {
		return nil
	}
	return collectExtents(s.committed.scan(file.ID, remainder), remainder, 0)
}

// freeTruncatedStep frees a bounded number of the extents beyond the size of file, and reports whether none remain.
func (s *State) freeTruncatedStep(file File) (isDone bool) {
	blocks := GetWholeBlocks(rangeFrom(base.FileOffset(file.Size)))
	step := s.findFreeStep(file.ID, blocks)
	s.discardExtents(file.ID, step)
	return step == blocks
}

// ListTruncatingFiles returns the files that await FinishTruncation. It scans every file.
func (s *State) ListTruncatingFiles() (ids []base.FileID) {
	for id, file := range s.files.All() {
		if file.IsTruncating {
			ids = append(ids, id)
		}
	}
	return ids
}

// ListTruncatedExtents returns what to zero before the FinishTruncation of file.
func (s *State) ListTruncatedExtents(file File) ([]base.Extent, error) {
	extents := s.listBlockRemainder(file)
	if extents == nil {
		return nil, nil
	}
	unit, _ := s.units.Get(extents[0].Unit)
	return extents, s.checkUnitReady(unit)
}

// FinishTruncation frees a bounded number of the extents that a truncation has
// left, and reports whether none remain.
type FinishTruncation struct {
	File base.FileID
	// IsZeroed is false if the unit has rejected the zeroing of ListTruncatedExtents.
	IsZeroed bool
}

func (c FinishTruncation) apply(s *State) (isDone bool, err error) {
	file, _ := s.files.Get(c.File)
	if !file.IsTruncating {
		return true, nil
	}
	file.IsTruncating = !s.freeTruncatedStep(file)
	if !c.IsZeroed {
		file.Tail.StaleCount++
	}
	s.files.Set(c.File, file)
	return !file.IsTruncating, nil
}
