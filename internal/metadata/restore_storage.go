package metadata

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// storageRestore updates the extents of a backup from the reuse logs.
//
// A block belongs to the file that the backup or a recorded move names, until a
// later record names it as zeroed. The restore therefore unmaps the zeroed blocks
// and then repeats the moves, in their order, for the targets that are intact.
type storageRestore struct {
	*storageReset
	input RestoreInput
	// undated holds the reused blocks that only a record with IsUndated names.
	undated     space.Pool
	moves       map[moveID]*tracedMove
	isCommitted map[RelocationID]bool
	// isAbandoned caches the results of hasWrittenSource.
	isAbandoned map[RelocationID]bool
	// uncertain holds the file ranges of which two copies are left, and either may be the newer.
	uncertain extentMap
	// lastSources and lastTargets hold the extents at which each file range may have been after the moves so far, zeroed or not.
	lastSources, lastTargets extentMap
	followedFiles            map[base.FileID]bool
}

type moveID struct {
	relocation RelocationID
	start      base.FileOffset
}

func (m RecordedMove) getID() moveID { return moveID{m.RelocationID, m.Source.Range.Start} }

// tracedMove is a move, with what the reuse logs say about the time after it.
type tracedMove struct {
	RecordedMove
	// isUnrecorded is set if only the backup has the move. It then has no checksum.
	isUnrecorded bool
	// isEnded is set if the state has ended the relocation, or has passed its number. That may have
	// happened on a fork of the log, so the move counts, but only where the state still maps its source.
	isEnded bool
	// isTargetKnown is set if the reuse log of the target unit covers all the time since the move.
	isTargetKnown bool
	// isSourceKnown is set if the reuse log of the source unit has the move. A full disk or a failure can prevent that.
	isSourceKnown bool
	// These list the parts that are known not to have been zeroed since.
	intactSource, intactTarget []base.DeviceRange
}

func (s *State) newStorageRestore(input RestoreInput) *storageRestore {
	r := &storageRestore{storageReset: s.newStorageReset(), input: input, moves: map[moveID]*tracedMove{}, followedFiles: map[base.FileID]bool{}}
	r.isCommitted, r.isAbandoned = map[RelocationID]bool{}, map[RelocationID]bool{}
	s.initPool(&r.undated)
	for _, ranges := range [...]*extentMap{&r.uncertain, &r.lastSources, &r.lastTargets} {
		table.OfGrouped(&ranges.rows).Init(&s.undo)
	}
	table.OfGrouped(&r.lastSources.rows).CopyFrom(table.OfGrouped(&s.committed.rows))
	return r
}

func (r *storageRestore) run() error {
	for id, restored := range r.input.Units {
		r.traceRecords(id, restored.Records)
	}
	r.endRunningRelocations()
	r.selectEndedMoves()
	moves := slices.SortedFunc(maps.Values(r.moves), func(a, b *tracedMove) int {
		return cmp.Or(a.compare(b.RelocationID), cmp.Compare(a.Source.Range.Start, b.Source.Range.Start))
	})
	r.unmapStorage(func(id base.UnitID) bool {
		_, isPresent := r.input.Units[id]
		return isPresent
	})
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
			id := recorded.getID()
			move := cmp.Or(r.moves[id], &tracedMove{RecordedMove: recorded, isEnded: !r.PrecedesEndOf(recorded)})
			r.moves[id] = move
			if move.Target.Unit == unit {
				r.traceTarget(move)
			}
			if move.Source.Unit == unit {
				move.intactSource, move.isSourceKnown = r.reused.ListGaps(unit, move.Source.StorageRange()), true
			}
		}
		for _, zeroed := range record.Ranges {
			for _, gap := range r.reused.ListGaps(unit, zeroed) {
				r.reused.Add(unit, gap)
				if record.IsUndated {
					r.undated.Add(unit, gap)
				}
			}
		}
		r.undo.Commit()
	}
}

func (r *storageRestore) traceTarget(move *tracedMove) {
	_, move.isTargetKnown = r.input.Units[move.Target.Unit]
	move.intactTarget = r.reused.ListGaps(move.Target.Unit, move.Target.StorageRange())
}

// endRunningRelocations adds the moves that were running at the backup, whose records may precede its position.
func (r *storageRestore) endRunningRelocations() {
	for _, relocation := range r.relocations.Values() {
		for _, move := range r.listRecordedMoves(relocation) {
			r.addStateMove(move)
		}
		r.endRelocation(relocation, false)
	}
}

// addStateMove adds a move that the state has, whether or not a record has it too.
func (r *storageRestore) addStateMove(recorded RecordedMove) *tracedMove {
	move := cmp.Or(r.moves[recorded.getID()], &tracedMove{RecordedMove: recorded, isUnrecorded: true})
	r.moves[recorded.getID()] = move
	if !move.isTargetKnown {
		r.traceTarget(move)
	}
	return move
}

// selectEndedMoves keeps the ended moves that another fork of the state's log may have committed.
func (r *storageRestore) selectEndedMoves() {
	isInterrupted := map[moveID]bool{}
	for _, unit := range r.units.Values() {
		for _, move := range unit.InterruptedMoves {
			r.addStateMove(move).isEnded, isInterrupted[move.getID()] = true, true
		}
	}
	maps.DeleteFunc(r.moves, func(id moveID, move *tracedMove) bool {
		isCommitted := r.isCommitted[id.relocation] && move.Number >= firstRelocationNumber && !precedesRestore(move.Term, r.last.Term)
		return move.isEnded && !isInterrupted[id] && !isCommitted
	})
}

// precedesRestore reports whether a restore lies between the terms earlier and later.
func precedesRestore(earlier, later base.Term) bool { return earlier+RestoreTermGap/2 < later }

// followMove applies move to the ranges of its file that it concerns.
func (r *storageRestore) followMove(move *tracedMove) (err error) {
	ranges, outcome := r.listMovedRanges(move), moveUndecided
	if len(ranges) > 0 && move.isTargetKnown && len(move.intactTarget) > 0 {
		outcome, err = r.inferOutcome(move)
		if err != nil {
			return err
		}
	}
	for _, bounds := range ranges {
		r.followRange(move, bounds, outcome)
		r.lastTargets.replace(move.File, move.Target.Clip(bounds))
		r.lastSources.remove(move.File, bounds)
		if !r.isCommitted[move.RelocationID] {
			r.lastSources.insert(move.File, move.Source.Clip(bounds))
		}
	}
	return nil
}

// listMovedRanges returns the ranges in which move continues the data that the state knows.
// A history that began with another restore can have lost that data, and allocated other blocks for the range.
func (r *storageRestore) listMovedRanges(move *tracedMove) (ranges RangeSet) {
	file, _ := r.files.Get(move.File)
	bounds := AlignToBlocks(base.FileRange{End: base.FileOffset(file.Size)}).Intersect(move.Source.Range)
	switch {
	case bounds.IsEmpty():
		return nil
	case !move.isEnded && !precedesRestore(r.last.Term, move.Term):
		return RangeSet{bounds}
	}
	for _, known := range [...]*extentMap{&r.lastSources, &r.lastTargets, &r.missing} {
		for extent := range known.scan(move.File, bounds) {
			// A unit that cannot be read may have the records that lead to the source.
			if overlap := extent.Range.Intersect(bounds); extent.Clip(overlap) == move.Source.Clip(overlap) || known == &r.missing && !move.isEnded {
				ranges = ranges.Union(RangeSet{overlap})
			}
		}
	}
	return ranges
}

// followRange maps bounds to the intact parts of the target, except where the source is still the newest copy.
func (r *storageRestore) followRange(move *tracedMove, bounds base.FileRange, outcome moveOutcome) {
	id := move.File
	if move.isTargetKnown && r.isCommitted[move.RelocationID] { // The source is outdated, even where the target has been zeroed.
		r.freeExtents(id, bounds)
		r.forgetLosses(id, bounds)
		r.cleared.insert(id, move.Target.Clip(bounds))
		r.mapIntactParts(id, move.Target, move.intactTarget, bounds)
		return
	}
	r.mapIntactParts(id, move.Source, move.intactSource, bounds) // The file was there, whatever the outcome of its earlier moves.
	if !move.isTargetKnown {
		r.missing.replace(id, move.Target.Clip(bounds))
		return
	}
	var replaced, atSource []base.FileRange
	for _, storage := range move.intactTarget {
		blocks := clipToStorage(move.Target, storage).Range.Intersect(bounds)
		for extent := range r.committed.tile(id, blocks) {
			overlap := extent.Range.Intersect(blocks)
			if extent.Clip(overlap) == move.Source.Clip(overlap) {
				atSource = append(atSource, overlap)
			} else {
				replaced = append(replaced, overlap)
			}
		}
	}
	_, isSourcePresent := r.input.Units[move.Source.Unit]
	for _, blocks := range atSource {
		switch outcome {
		case moveCommitted:
			r.mapStorage(id, move.Target.Clip(blocks))
		case moveUndecided:
			r.uncertain.replace(id, move.Source.Clip(blocks))
		}
	}
	for _, blocks := range replaced {
		if outcome != moveCommitted && move.isSourceKnown && r.hasWrittenSource(move.RelocationID) {
			r.freeExtents(id, blocks)
			r.cleared.replace(id, move.Source.Clip(blocks))
			continue
		}
		r.mapStorage(id, move.Target.Clip(blocks))
		switch { // Unless the move was committed, the file may have kept the source, and written to it or discarded it.
		case outcome == moveCommitted:
		case isSourcePresent:
			r.uncertain.replace(id, move.Source.Clip(blocks))
		default:
			r.missing.replace(id, move.Source.Clip(blocks))
		}
	}
}

func (r *storageRestore) mapIntactParts(id base.FileID, extent base.Extent, intact []base.DeviceRange, bounds base.FileRange) {
	for _, storage := range intact {
		if part := clipToStorage(extent, storage); part.Range.Overlaps(bounds) {
			r.mapStorage(id, part.Clip(bounds))
		}
	}
}

func (r *storageRestore) forgetLosses(id base.FileID, blocks base.FileRange) {
	for _, ranges := range [...]*extentMap{&r.cleared, &r.missing, &r.uncertain} {
		ranges.remove(id, blocks)
	}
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

// inferOutcome needs no record of the commit: only a copy that the file has kept can have changed.
func (r *storageRestore) inferOutcome(move *tracedMove) (moveOutcome, error) {
	switch {
	case r.isCommitted[move.RelocationID]:
		return moveCommitted, nil
	case move.isUnrecorded:
		return r.compareUnrecordedCopies(move)
	}
	for _, side := range [...]struct {
		extent                 base.Extent
		intact                 []base.DeviceRange
		ifUnchanged, ifChanged moveOutcome
	}{{move.Target, move.intactTarget, moveAbandoned, moveCommitted}, {move.Source, move.intactSource, moveCommitted, moveAbandoned}} {
		if !slices.Contains(side.intact, side.extent.StorageRange()) {
			continue
		}
		checksum, err := r.input.ComputeChecksum(side.extent)
		if err != nil {
			return moveUndecided, err
		}
		if checksum == move.Checksum {
			return r.confirmOutcome(move, side.ifUnchanged)
		}
		if !r.mayBeSplit(move.RelocationID) {
			return side.ifChanged, nil
		}
	}
	return moveUndecided, nil
}

// confirmOutcome returns outcome, which rests on an equal checksum, unless the copies differ in a way that checksums do not show.
func (r *storageRestore) confirmOutcome(move *tracedMove, outcome moveOutcome) (moveOutcome, error) {
	if _, isSourcePresent := r.input.Units[move.Source.Unit]; !isSourcePresent {
		return outcome, nil
	}
	intactSource := move.intactSource
	if !move.isSourceKnown {
		intactSource = r.reused.ListGaps(move.Source.Unit, move.Source.StorageRange())
	}
	for _, sourceStorage := range intactSource {
		for _, targetStorage := range move.intactTarget {
			blocks := clipToStorage(move.Source, sourceStorage).Range.Intersect(clipToStorage(move.Target, targetStorage).Range)
			if blocks.IsEmpty() {
				continue
			}
			if isHidden, err := r.hasHiddenDifference(move.Source.Clip(blocks), move.Target.Clip(blocks)); isHidden || err != nil {
				return moveUndecided, err
			}
		}
	}
	return outcome, nil
}

// hasHiddenDifference reports whether source and target have equal checksums, but different content.
func (r *storageRestore) hasHiddenDifference(source, target base.Extent) (bool, error) {
	if isEqual, err := compareExtents(r.input.ComputeDigest, source, target); isEqual || err != nil {
		return false, err
	}
	return compareExtents(r.input.ComputeChecksum, source, target)
}

func compareExtents[Hash comparable](computeHash func(base.Extent) (Hash, error), first, second base.Extent) (isEqual bool, err error) {
	firstHash, firstErr := computeHash(first)
	secondHash, secondErr := computeHash(second)
	return firstHash == secondHash, cmp.Or(firstErr, secondErr)
}

// mayBeSplit reports whether an earlier restore may have kept a part of each copy. A changed one then says nothing about the other.
func (r *storageRestore) mayBeSplit(id RelocationID) bool {
	return precedesRestore(id.Term, r.input.Term-RestoreTermGap)
}

// hasWrittenSource reports whether the file has written to a source of relocation id after the copy, which proves that it was abandoned.
func (r *storageRestore) hasWrittenSource(id RelocationID) bool {
	isWritten, isCached := r.isAbandoned[id]
	if !isCached && !r.mayBeSplit(id) {
		for _, move := range r.moves {
			isWritten = isWritten || move.RelocationID == id && r.differsFromUnchangedTarget(move)
		}
		r.isAbandoned[id] = isWritten
	}
	return isWritten
}

// differsFromUnchangedTarget reports whether an intact part of the source of move has changed. An unreadable copy proves nothing.
func (r *storageRestore) differsFromUnchangedTarget(move *tracedMove) bool {
	if !move.isTargetKnown || len(move.intactSource) == 0 || !slices.Contains(move.intactTarget, move.Target.StorageRange()) {
		return false
	}
	if checksum, err := r.input.ComputeChecksum(move.Target); err != nil || checksum != move.Checksum {
		return false
	}
	return slices.ContainsFunc(move.intactSource, func(storage base.DeviceRange) bool {
		part := clipToStorage(move.Source, storage)
		isEqual, err := compareExtents(r.input.ComputeChecksum, part, move.Target.Clip(part.Range))
		return err == nil && !isEqual // A difference that the checksum misses may be a change of the target.
	})
}

// compareUnrecordedCopies decides a move without a checksum. Copies that differ may be an incomplete one, or a changed one.
func (r *storageRestore) compareUnrecordedCopies(move *tracedMove) (moveOutcome, error) {
	if _, isSourcePresent := r.input.Units[move.Source.Unit]; !isSourcePresent {
		return moveUndecided, nil
	}
	if isEqual, err := compareExtents(r.input.ComputeDigest, move.Source, move.Target); !isEqual || err != nil {
		return moveUndecided, err
	}
	return moveAbandoned, nil
}

// mapStorage maps the file to the parts of extent that no file owns.
func (r *storageRestore) mapStorage(id base.FileID, extent base.Extent) {
	for _, storage := range slices.Collect(r.free.Dirty.Scan(extent.Unit, extent.StorageRange())) {
		part := clipToStorage(extent, storage)
		r.free.Dirty.Remove(part.Unit, storage)
		r.freeExtents(id, part.Range)
		r.chargeStorage(id, part.Unit, storage.Length())
		r.committed.insertMerged(id, part)
		r.forgetLosses(id, part.Range)
		r.followedFiles[id] = true
	}
}
