package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// ErrCleanupSpacePending is an ErrSpacePending that only cleanups of layers can end. Unlike a reclaim, those can fail indefinitely.
var ErrCleanupSpacePending = fmt.Errorf("%w from deleted snapshots or clones", ErrSpacePending)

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
	if s.GetClusterVersion() >= base.ClusterVersion8 {
		for id := range s.layerCleanups.All() {
			if s.areInService(s.listCleanupUnits(id)) {
				return ErrCleanupSpacePending
			}
		}
	}
	return ErrNoSpace
}

// ListFilesFreeingSpace returns the files whose reclaim or cleanup may free space on one of units, and can end without the return of a unit.
func (s *State) ListFilesFreeingSpace(units []base.UnitID) []base.FileID {
	return slices.DeleteFunc(append(s.deletedFiles.Keys(), s.layerCleanups.Keys()...), func(id base.FileID) bool {
		used := s.listCleanupUnits(id)
		if deleted, isDeleted := s.deletedFiles.Get(id); isDeleted { // The layer of a snapshot belongs to its image.
			used = append(used, s.listStorageUnits(deleted)...)
		}
		return !s.areInService(used) || !slices.ContainsFunc(used, func(unit base.UnitID) bool { return slices.Contains(units, unit) })
	})
}

// listCleanupUnits returns the units of the extents and the layers of a file, some of them repeatedly.
func (s *State) listCleanupUnits(id base.FileID) []base.UnitID {
	units := s.usage.Keys(id)
	for _, layer := range s.ListLayers(id) {
		units = append(units, layer.ListUnits()...)
	}
	return units
}

func (s *State) areInService(units []base.UnitID) bool {
	return !slices.ContainsFunc(units, func(id base.UnitID) bool {
		unit, _ := s.units.Get(id)
		return unit.Status != UnitInService
	})
}

// isReclaimable reports whether ReclaimFile can free a deleted file without the return of a unit.
func (s *State) isReclaimable(file File) bool {
	// A layout needs a fence on the file's units, and a mediated write holds the file until its unit answers.
	needsUnits := s.layouts.HasGroup(file.ID) || s.GetClusterVersion() >= base.ClusterVersion4
	return !needsUnits || s.areInService(s.ListFileUnits(file))
}

// IsStorageOutOfService reports whether a file has storage, and all of it is on units
// that are out of service and not draining. Once freed, those blocks would count as available.
func (s *State) IsStorageOutOfService(id base.FileID) bool {
	units := s.usage.Keys(id)
	return len(units) > 0 && !slices.ContainsFunc(units, func(id base.UnitID) bool {
		unit, _ := s.units.Get(id)
		return unit.Status != UnitOutOfService || unit.Draining
	})
}

// IsFreeSpaceOutOfService reports whether the pool has free blocks, but only on units that are out of service.
func (s *State) IsFreeSpaceOutOfService() bool {
	return s.getAllocatableBytes() > 0 && !slices.ContainsFunc(s.listAllocatableUnits(), func(unit Unit) bool {
		return unit.Status != UnitOutOfService && s.GetUnitSpace(unit.ID).Free() > 0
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
