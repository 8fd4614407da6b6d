package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// getShortageError returns the error of an allocation for which too few blocks are free. It must be
// called in the state in which the allocation failed: in a later one, the awaited space may have returned.
func (s *State) getShortageError() error {
	for _, file := range s.deletedFiles.All() {
		if s.isReclaimable(file) {
			return ErrSpacePending
		}
	}
	for _, relocation := range s.relocations.All() {
		if slices.ContainsFunc(relocation.Moves, s.returnsSourceToPool) {
			return ErrSpacePending
		}
	}
	return ErrNoSpace
}

// isReclaimable reports whether ReclaimFile can free a deleted file without the return of a unit.
func (s *State) isReclaimable(file File) bool {
	// A layout needs a fence on the file's units, and a mediated write holds the file until its unit answers.
	needsUnits := s.layouts.HasGroup(file.ID) || s.GetClusterVersion() >= base.ClusterVersion4
	return !needsUnits || !slices.ContainsFunc(s.ListFileUnits(file), func(id base.UnitID) bool {
		unit, _ := s.units.Get(id)
		return unit.Status != UnitInService
	})
}

func (s *State) returnsSourceToPool(move Move) bool {
	unit, _ := s.units.Get(move.Source.Unit)
	return unit.acceptsAllocations()
}

// CheckCapacity returns an error if the pool and the storage of a file together have fewer than byteCount bytes.
func (s *State) CheckCapacity(id base.FileID, byteCount uint64) error {
	if byteCount > s.getAllocatableBytes()+s.GetAllocatedBytes(id) {
		return fmt.Errorf("%w: %d bytes requested", s.getShortageError(), byteCount)
	}
	return nil
}
