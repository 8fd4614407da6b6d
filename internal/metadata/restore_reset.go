package metadata

import (
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// storageReset is the part of a restore that turns extents into holes.
type storageReset struct {
	*State
	// reused holds the blocks that may have had another owner.
	reused space.Pool
	// cleared holds the file ranges that became holes because their blocks were reused.
	// missing holds those whose newest data may be on a unit that is not present.
	cleared, missing extentMap
}

func (s *State) newStorageReset() *storageReset {
	r := &storageReset{State: s}
	s.initPool(&r.reused)
	table.OfGrouped(&r.cleared.rows).Init(&s.undo)
	table.OfGrouped(&r.missing.rows).Init(&s.undo)
	return r
}

func (s *State) initPool(pool *space.Pool) {
	for _, t := range pool.ListTables() {
		t.Init(&s.undo)
	}
}

// unmapStorage frees the provisional extents, the reused blocks, and all blocks on the units that are not present.
func (r *storageReset) unmapStorage(isPresent func(base.UnitID) bool) {
	for _, row := range slices.Collect(r.provisional.rows.All()) {
		r.releaseStorage(row.Group, r.provisional.remove(row.Group, allBlocks))
	}
	for row := range r.committed.rows.All() {
		extent := row.Value.toExtent(row.Key)
		if !isPresent(extent.Unit) {
			r.missing.insert(row.Group, extent)
		}
		for storage := range r.reused.Scan(extent.Unit, extent.StorageRange()) {
			r.cleared.insert(row.Group, clipToStorage(extent, storage))
		}
	}
	for _, unmapped := range [...]*extentMap{&r.cleared, &r.missing} {
		for row := range unmapped.rows.All() {
			r.freeExtents(row.Group, row.Value.toExtent(row.Key).Range)
			r.undo.Commit()
		}
	}
	r.markFreeSpaceDirty()
}

// clipToStorage returns the part of extent that lies in storage, which extent must contain.
func clipToStorage(extent base.Extent, storage base.DeviceRange) base.Extent {
	return extent.Clip(base.NewRange(extent.Range.Start+base.FileOffset(storage.Start-extent.Storage), storage.Length()))
}

// markFreeSpaceDirty allows for the files that were given zeroed blocks after the backup.
func (r *storageReset) markFreeSpaceDirty() {
	for _, unit := range r.units.Values() {
		unit.FreedEnd = max(unit.FreedEnd, r.free.MarkUnitDirty(unit.ID))
		r.pendingFrees.DeleteGroup(unit.ID) // A later move can have those blocks.
		for run := range r.reused.Scan(unit.ID, space.WholeUnit()) {
			unit.FreedEnd = max(unit.FreedEnd, run.End)
		}
		r.units.Set(unit.ID, unit)
	}
}

// listLosses returns a report with ClearedPaths and MissingPaths.
func (r *storageReset) listLosses() RestoreReport {
	report := RestoreReport{MissingPaths: map[base.UnitID][]string{}}
	r.walkFilesAndSnapshots(func(filePath string, file File) {
		if len(r.listUnmappedUnits(&r.cleared, file)) > 0 {
			report.ClearedPaths = append(report.ClearedPaths, filePath)
		}
		for _, unit := range r.listUnmappedUnits(&r.missing, file) {
			report.MissingPaths[unit] = append(report.MissingPaths[unit], filePath)
		}
	})
	return report
}

// listUnmappedUnits returns the units of the extents in unmapped that file has seen, inherited ones included.
func (r *storageReset) listUnmappedUnits(unmapped *extentMap, file File) (units []base.UnitID) {
	levels := []Layer{{File: file.ID, ID: math.MaxUint64}}
	if file.IsLayered() {
		levels = r.getLayerView(file.Layering.Layer).levels
	}
	for _, level := range levels {
		for extent := range unmapped.scan(level.File, allBlocks) {
			for _, birth := range r.births.tile(level.File, extent.Range) {
				if birth <= level.ID && !slices.Contains(units, extent.Unit) {
					units = append(units, extent.Unit)
				}
			}
		}
	}
	return units
}

// dropUnmappedBirths follows listLosses, which needs them.
func (r *storageReset) dropUnmappedBirths() {
	for _, unmapped := range [...]*extentMap{&r.cleared, &r.missing} {
		for row := range unmapped.rows.All() {
			r.dropBirths(row.Group, row.Value.toExtent(row.Key).Range)
			r.undo.Commit()
		}
	}
}
