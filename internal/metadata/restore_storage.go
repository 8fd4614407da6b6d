package metadata

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// storageRestore updates the extents of a backup from the reuse logs.
//
// A block belongs to the file that the backup or a recorded move names, until a
// later record names it as zeroed. The restore therefore unmaps the zeroed blocks
// and then repeats the moves, in their order, for the targets that are intact.
type storageRestore struct {
	*State
	input RestoreInput
	// reused holds the blocks that the records read so far name as zeroed.
	reused      spacePool
	moves       map[moveID]*tracedMove
	isCommitted map[RelocationID]bool
	// cleared holds the file ranges that became holes because their blocks were reused.
	// missing holds those whose newest data may be on a unit that is not in input.
	// uncertain holds those of which two copies are left, and either may be the newer.
	cleared, missing, uncertain extentMap
	followedFiles               map[base.FileID]bool
}

type moveID struct {
	relocation RelocationID
	start      base.FileOffset
}

// tracedMove is a move, with what the reuse logs say about the time after it.
type tracedMove struct {
	RecordedMove
	// isUnrecorded is set if only the backup has the move. It then has no checksum.
	isUnrecorded bool
	// isTargetKnown is set if the reuse log of the target unit covers all the time since the move.
	isTargetKnown bool
	// isSourceKnown is set if the reuse log of the source unit has the move. A full disk or a failure can prevent that.
	isSourceKnown bool
	// These list the parts that are known not to have been zeroed since.
	intactSource, intactTarget []base.DeviceRange
}

func (s *State) newStorageRestore(input RestoreInput) *storageRestore {
	r := &storageRestore{State: s, input: input, moves: map[moveID]*tracedMove{}, followedFiles: map[base.FileID]bool{}}
	r.isCommitted = map[RelocationID]bool{}
	table.OfGrouped(&r.reused.runs).Init(&s.undo)
	table.OfGrouped(&r.reused.runsBySize).Init(&s.undo)
	table.OfMap(&r.reused.totals).Init(&s.undo)
	table.OfGrouped(&r.cleared.rows).Init(&s.undo)
	table.OfGrouped(&r.missing.rows).Init(&s.undo)
	table.OfGrouped(&r.uncertain.rows).Init(&s.undo)
	return r
}

func (r *storageRestore) run() error {
	for id, restored := range r.input.Units {
		r.traceRecords(id, restored.Records)
	}
	r.endRunningRelocations()
	moves := slices.SortedFunc(maps.Values(r.moves), func(a, b *tracedMove) int {
		return cmp.Or(a.compare(b.RelocationID), cmp.Compare(a.Source.Range.Start, b.Source.Range.Start))
	})
	r.unmapReusedStorage()
	r.markFreeSpaceDirty()
	for _, move := range moves {
		err := r.followMove(move)
		if err != nil {
			return err
		}
		r.undo.Commit()
	}
	return nil
}

// traceRecords reads the records of one unit, newest first, so that reused holds what was zeroed after each.
func (r *storageRestore) traceRecords(unit base.UnitID, records []ReuseRecord) {
	for _, record := range slices.Backward(records) {
		for _, id := range record.Commits {
			r.isCommitted[id] = true
		}
		for _, recorded := range record.Moves {
			if !r.PrecedesEndOf(recorded) {
				continue
			}
			id := moveID{recorded.RelocationID, recorded.Source.Range.Start}
			move := cmp.Or(r.moves[id], &tracedMove{RecordedMove: recorded})
			r.moves[id] = move
			if move.Target.Unit == unit {
				r.traceTarget(move)
			}
			if move.Source.Unit == unit {
				move.intactSource, move.isSourceKnown = r.reused.listGaps(unit, move.Source.StorageRange()), true
			}
		}
		for _, zeroed := range record.Ranges {
			for _, gap := range r.reused.listGaps(unit, zeroed) {
				r.reused.add(unit, gap)
			}
		}
		r.undo.Commit()
	}
}

func (r *storageRestore) traceTarget(move *tracedMove) {
	_, move.isTargetKnown = r.input.Units[move.Target.Unit]
	move.intactTarget = r.reused.listGaps(move.Target.Unit, move.Target.StorageRange())
}

// endRunningRelocations adds the moves that were running at the backup, whose records may precede its position.
func (r *storageRestore) endRunningRelocations() {
	for _, relocation := range r.relocations.Values() {
		for _, move := range relocation.Moves {
			id := moveID{RelocationID{r.last.Term, relocation.Number}, move.Source.Range.Start}
			if r.moves[id] == nil {
				r.moves[id] = &tracedMove{RecordedMove: RecordedMove{Move: move, RelocationID: id.relocation, File: relocation.File}, isUnrecorded: true}
			}
			if !r.moves[id].isTargetKnown {
				r.traceTarget(r.moves[id])
			}
		}
		r.endRelocation(relocation, false)
	}
}

// unmapReusedStorage frees the provisional extents, the reused blocks, and all blocks on the units that are not in input.
func (r *storageRestore) unmapReusedStorage() {
	for _, row := range slices.Collect(r.provisional.rows.All()) {
		r.releaseStorage(row.Group, r.provisional.remove(row.Group, allBlocks))
	}
	for row := range r.committed.rows.All() {
		extent := row.Value.toExtent(row.Key)
		if _, isPresent := r.input.Units[extent.Unit]; !isPresent {
			r.missing.insert(row.Group, extent)
		}
		for storage := range r.reused.scan(extent.Unit, extent.StorageRange()) {
			r.cleared.insert(row.Group, clipToStorage(extent, storage))
		}
	}
	for _, unmapped := range [...]*extentMap{&r.cleared, &r.missing} {
		for row := range unmapped.rows.All() {
			r.freeExtents(row.Group, row.Value.toExtent(row.Key).Range)
			r.undo.Commit()
		}
	}
}

// clipToStorage returns the part of extent that lies in storage, which extent must contain.
func clipToStorage(extent base.Extent, storage base.DeviceRange) base.Extent {
	return extent.Clip(base.NewRange(extent.Range.Start+base.FileOffset(storage.Start-extent.Storage), storage.Length()))
}

// markFreeSpaceDirty allows for the files that were given zeroed blocks after the backup.
func (r *storageRestore) markFreeSpaceDirty() {
	for _, unit := range r.units.Values() {
		for start, end := range r.zeroed.runs.Scan(unit.ID) {
			r.dirty.add(unit.ID, base.DeviceRange{Start: start, End: end})
			unit.FreedEnd = max(unit.FreedEnd, end)
		}
		r.zeroed.removeUnit(unit.ID)
		for _, end := range r.reused.runs.Scan(unit.ID) {
			unit.FreedEnd = max(unit.FreedEnd, end)
		}
		r.units.Set(unit.ID, unit)
	}
}

// followMove maps the file to the intact parts of the target, except where the source is still the newest copy.
func (r *storageRestore) followMove(move *tracedMove) error {
	file, found := r.files.Get(move.File)
	if !found {
		return nil
	}
	bounds := AlignToBlocks(base.FileRange{End: base.FileOffset(file.Size)})
	for _, storage := range move.intactSource { // The file was there, whatever the outcome of its earlier moves.
		if source := clipToStorage(move.Source, storage); source.Range.Overlaps(bounds) {
			r.mapStorage(file.ID, source.Clip(bounds))
		}
	}
	if !move.isTargetKnown {
		if move.Target.Range.Overlaps(bounds) {
			r.missing.replace(file.ID, move.Target.Clip(bounds))
		}
		return nil
	}
	var replaced, atSource []base.FileRange
	for _, storage := range move.intactTarget {
		blocks := clipToStorage(move.Target, storage).Range.Intersect(bounds)
		for extent := range r.committed.tile(file.ID, blocks) {
			overlap := extent.Range.Intersect(blocks)
			if extent.Clip(overlap) == move.Source.Clip(overlap) {
				atSource = append(atSource, overlap)
			} else {
				replaced = append(replaced, overlap)
			}
		}
	}
	_, isSourcePresent := r.input.Units[move.Source.Unit]
	outcome, err := moveCommitted, error(nil)
	if len(atSource) > 0 || !move.isSourceKnown && len(replaced) > 0 {
		outcome, err = r.inferOutcome(move)
	}
	for _, blocks := range atSource {
		switch outcome {
		case moveCommitted:
			r.mapStorage(file.ID, move.Target.Clip(blocks))
		case moveUndecided:
			r.uncertain.replace(file.ID, move.Source.Clip(blocks))
		}
	}
	for _, blocks := range replaced {
		r.mapStorage(file.ID, move.Target.Clip(blocks))
		switch { // Unless the move was committed, the file may have kept the source, and written to it.
		case outcome == moveCommitted || move.isSourceKnown:
		case isSourcePresent:
			r.uncertain.replace(file.ID, move.Source.Clip(blocks))
		default:
			r.missing.replace(file.ID, move.Source.Clip(blocks))
		}
	}
	return err
}

func (m *extentMap) replace(id base.FileID, extent base.Extent) {
	m.remove(id, extent.Range)
	m.insert(id, extent)
}

// moveOutcome says which copy of a move a file may use.
type moveOutcome uint8

const (
	// moveCommitted means that the target is at least as new as the source.
	moveCommitted moveOutcome = iota
	// moveAbandoned means that the source is at least as new as the target.
	moveAbandoned
	moveUndecided
)

// inferOutcome needs no record of the commit: only the copy that the file has kept can have changed.
func (r *storageRestore) inferOutcome(move *tracedMove) (moveOutcome, error) {
	compareCopy := func(extent base.Extent, ifUnchanged, ifChanged moveOutcome) (moveOutcome, error) {
		checksum, err := r.input.ComputeChecksum(extent)
		if checksum == move.Checksum {
			return ifUnchanged, err
		}
		return ifChanged, err
	}
	switch {
	case r.isCommitted[move.RelocationID]:
		return moveCommitted, nil
	case move.isUnrecorded:
		return r.compareUnrecordedCopies(move)
	case slices.Contains(move.intactTarget, move.Target.StorageRange()):
		return compareCopy(move.Target, moveAbandoned, moveCommitted)
	case slices.Contains(move.intactSource, move.Source.StorageRange()):
		return compareCopy(move.Source, moveCommitted, moveAbandoned)
	default:
		return moveUndecided, nil
	}
}

// compareUnrecordedCopies decides a move without a checksum. Copies that differ may be an incomplete one, or a changed one.
func (r *storageRestore) compareUnrecordedCopies(move *tracedMove) (moveOutcome, error) {
	if _, isSourcePresent := r.input.Units[move.Source.Unit]; !isSourcePresent {
		return moveUndecided, nil
	}
	source, sourceErr := r.input.ComputeChecksum(move.Source)
	target, targetErr := r.input.ComputeChecksum(move.Target)
	if source != target {
		return moveUndecided, cmp.Or(sourceErr, targetErr)
	}
	return moveAbandoned, cmp.Or(sourceErr, targetErr)
}

// mapStorage maps the file to the parts of extent that no file owns.
func (r *storageRestore) mapStorage(id base.FileID, extent base.Extent) {
	for _, storage := range slices.Collect(r.dirty.scan(extent.Unit, extent.StorageRange())) {
		part := clipToStorage(extent, storage)
		r.dirty.remove(part.Unit, storage)
		r.freeExtents(id, part.Range)
		r.chargeStorage(id, part.Unit, storage.Length())
		r.committed.insertMerged(id, part)
		for _, ranges := range [...]*extentMap{&r.cleared, &r.missing, &r.uncertain} {
			ranges.remove(id, part.Range)
		}
		r.followedFiles[id] = true
	}
}
