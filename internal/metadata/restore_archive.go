package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// ArchivedUnit is the present state of one unit of a state whose archive is active.
type ArchivedUnit struct {
	Replicas []Replica
	Mirror   base.ReplicaSet
	// Zeroing is that of its label.
	Zeroing base.ZeroingStamp
	// IsOld reports that the disk need not have the flushes that the state has seen.
	IsOld     bool
	Witnesses RestoredWitnesses
	// ForeignRanges may hold the data of another file than the one that the state maps there.
	ForeignRanges []base.DeviceRange
	// LayerRows is its whole layer table. If AreLayersUnknown, that is unreadable, and the state's layers on it stay.
	LayerRows        []base.LayerRow
	AreLayersUnknown bool
	// LaterArchive is that of the unit in the archive that ArchiveRestoreInput.ReleasesAreas discards.
	LaterArchive UnitArchive
}

// ArchiveRestoreInput describes the units and the new history.
type ArchiveRestoreInput struct {
	History base.History
	// Term is the first of History.
	Term       base.Term
	HighestKey base.Key
	// Units lacks the units that cannot be read.
	Units map[base.UnitID]ArchivedUnit
	// ReleasesAreas is for a state that is older than the archives, whose areas may have had other owners since.
	// The operator has chosen it over the later changes, so later snapshots and clones are deleted.
	ReleasesAreas bool
	// MayLackUnits says that the restore has left out a unit that the state lacks, or that the operator accepts the loss of later ones.
	MayLackUnits bool
}

// PrepareArchiveRestore is PrepareRestore for a state whose archive is active. It infers nothing: no reply has exposed
// an extent or a relocation that the state has not committed. Only ForeignRanges and the missing units leave holes.
func (s *State) PrepareArchiveRestore(input ArchiveRestoreInput) (RestoreReport, error) {
	defer s.undo.Commit()
	s.SetHistory(input.History)
	isFirstRestore := len(input.History.Predecessors) <= 1 // The hosts keep their receipts of the units that an earlier one has left out.
	s.last.Archive.ClaimsAllUnits = s.GetClusterVersion() >= base.ClusterVersion8 && !input.MayLackUnits && (isFirstRestore || s.last.Archive.ClaimsAllUnits)
	s.endClientState()
	for _, relocation := range s.relocations.Values() {
		s.endRelocation(relocation, false)
	}
	var absentIDs []base.UnitID
	storage := s.newStorageReset()
	for _, unit := range s.units.Values() {
		restored, isPresent := input.Units[unit.ID]
		if !isPresent {
			absentIDs = append(absentIDs, unit.ID)
			continue
		}
		if input.ReleasesAreas {
			s.releaseArchiveAreas(&unit)
		}
		if restored.IsOld || restored.Zeroing.StartedIndex > s.last.Archive.Position.Index { // The disk and the state have forked.
			unit.Archive.ForgottenIndex = uint64(input.Term) * archiveIndexesPerTerm
		}
		if restored.IsOld {
			unit.Stamp = UnitStamp{}
		}
		unit.Archive.Zeroing, unit.RestoredLog = restored.Zeroing, RestoredLog{}
		s.resumeUnit(unit, restored.Replicas, restored.Mirror, restored.IsOld, restored.Witnesses)
		for _, r := range restored.ForeignRanges {
			for _, gap := range storage.reused.ListGaps(unit.ID, r) {
				storage.reused.Add(unit.ID, gap)
			}
		}
	}
	storage.unmapStorage(func(id base.UnitID) bool { return !slices.Contains(absentIDs, id) })
	for _, unit := range s.units.Values() {
		s.keepLaterAreas(unit, input.Units[unit.ID].LaterArchive)
	}
	s.advanceFileIDs(input.Term)
	layers, err := storage.restoreLayers(input)
	report := storage.listLosses()
	storage.dropUnmappedBirths()
	s.forgetCopies()
	if report.Layers = layers; err == nil {
		err = s.beginRestoredTerm(input.Term)
	}
	if err == nil {
		err = s.removeAbsentUnits(absentIDs, nil)
	}
	s.advanceIdentifiers(input.HighestKey)
	report.MediatedHosts = s.blockInitiators()
	return report, err
}

// keepLaterAreas reserves the areas of a discarded archive, unless a file may have some of their blocks. That archive
// then stays readable until its successor is, and no zeroing makes it outdated (safety rule 16).
func (s *State) keepLaterAreas(unit Unit, later UnitArchive) {
	ranges := slices.Concat(later.Areas[:]...)
	if len(ranges) == 0 || slices.ContainsFunc(ranges, func(r base.DeviceRange) bool { return len(s.free.Dirty.ListGaps(unit.ID, r)) > 0 }) {
		return
	}
	for _, r := range ranges {
		s.free.Dirty.Remove(unit.ID, r)
	}
	unit.Archive.Areas, unit.Archive.IsMember = later.Areas, later.IsMember
	s.units.Set(unit.ID, unit)
}
