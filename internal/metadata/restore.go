package metadata

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"sort"

	"github.com/fencefs/fencefs/internal/base"
)

// restoreIdentifierGap exceeds the identifiers issued between any backup and its restore.
const restoreIdentifierGap = 1 << 32

// RestoreInput is what the units know about the time since a backup.
type RestoreInput struct {
	HighestKey base.Key
	Units      map[base.UnitID]RestoredUnit
}

// RestoredUnit is the present state of one unit of a backup.
type RestoredUnit struct {
	ZeroingCount uint64
	// Reused holds the block ranges zeroed since the backup, in any order. They may belong to other files now.
	Reused []base.DeviceRange
	Mirror MirrorState
}

// PrepareRestore turns the unreplicated state of a backup into one that is safe
// on the units as they are now. All clients are dropped and all attachments
// barred; free space counts as dirty; and reused blocks become holes, so that
// no file shows another's data. A unit that is missing from input is
// quarantined and counts as entirely reused. It returns the paths of the files
// that lost blocks.
func (s *State) PrepareRestore(input RestoreInput) (damagedPaths []string) {
	defer s.undo.Commit()
	for _, id := range s.clients.Keys() {
		s.deleteClient(id, "metadata restored")
	}
	for _, relocation := range s.relocations.Values() {
		s.endRelocation(relocation, false)
	}
	for _, id := range s.files.Keys() {
		s.barAttachments(id, func(Attachment) bool { return true })
		s.breakClaims(id, allBlocks, "")
	}
	reusedByUnit := make(map[base.UnitID][]base.DeviceRange)
	for _, unit := range s.units.Values() {
		restored, found := input.Units[unit.ID]
		if found {
			unit.ZeroingCount, unit.Mirror = restored.ZeroingCount, restored.Mirror
			reusedByUnit[unit.ID] = mergeRanges(restored.Reused)
		} else {
			s.setUnitStatus(&unit, UnitQuarantined, "absent when the metadata was restored")
			reusedByUnit[unit.ID] = []base.DeviceRange{{End: base.DeviceOffset(unit.Size)}}
		}
		s.units.Set(unit.ID, unit)
		for start, end := range s.zeroed.runs.Scan(unit.ID) {
			s.dirty.add(unit.ID, base.DeviceRange{Start: start, End: end})
		}
		s.zeroed.removeUnit(unit.ID)
	}
	s.last.Key = max(s.last.Key, input.HighestKey) + restoreIdentifierGap
	s.last.File += restoreIdentifierGap
	s.last.Client += restoreIdentifierGap
	s.last.Session += restoreIdentifierGap
	s.last.State += restoreIdentifierGap
	s.last.Attachment += restoreIdentifierGap
	return s.listPaths(RootID, "", s.unmapStorage(reusedByUnit))
}

// mergeRanges returns the union of ranges as sorted, disjoint ranges.
func mergeRanges(ranges []base.DeviceRange) (merged []base.DeviceRange) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), compareStarts) {
		if last := len(merged) - 1; last >= 0 && r.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, r.End)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

func compareStarts(a, b base.DeviceRange) int { return cmp.Compare(a.Start, b.Start) }

// unmapStorage frees the committed blocks inside the given sorted ranges, and returns them by file.
func (s *State) unmapStorage(rangesByUnit map[base.UnitID][]base.DeviceRange) map[base.FileID][]base.FileRange {
	unmapped := make(map[base.FileID][]base.FileRange)
	for row := range s.committed.rows.All() {
		storage, ranges := row.Value.toExtent(row.Key).StorageRange(), rangesByUnit[row.Value.Unit]
		index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > storage.Start })
		for ; index < len(ranges) && ranges[index].Start < storage.End; index++ {
			overlap := storage.Intersect(ranges[index])
			blocks := base.NewRange(row.Key+base.FileOffset(overlap.Start-storage.Start), overlap.Length())
			unmapped[row.Group] = append(unmapped[row.Group], AlignToBlocks(blocks))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unmapped)) {
		for _, blocks := range unmapped[id] {
			s.freeExtents(id, blocks)
		}
		s.undo.Commit()
	}
	return unmapped
}

// listPaths returns the paths of the selected files below directory, whose path is prefix.
func (s *State) listPaths(directory base.FileID, prefix string, selected map[base.FileID][]base.FileRange) (paths []string) {
	for entry, file := range s.ReadDirectory(directory, 0) {
		if file.Type == TypeDirectory {
			paths = append(paths, s.listPaths(file.ID, path.Join(prefix, entry.Name), selected)...)
		} else if selected[file.ID] != nil {
			paths = append(paths, path.Join(prefix, entry.Name))
		}
	}
	return paths
}
