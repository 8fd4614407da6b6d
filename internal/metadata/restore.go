package metadata

import (
	"cmp"
	"path"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
)

const (
	// RestoreTermGap separates the terms of a restored history from those of its predecessors.
	RestoreTermGap = 1 << 20
	// restoreIdentifierGap exceeds the identifiers issued between any backup and its restore.
	restoreIdentifierGap = 1 << 32
)

// RestoreInput is what the units know about the time since a backup.
type RestoreInput struct {
	// Term is the first of the new history.
	Term       base.Term
	HighestKey base.Key
	// Units lacks the units that cannot be read.
	Units map[base.UnitID]RestoredUnit
	// HostRemovals are those in every reuse log that was read, also of a unit that is left out.
	HostRemovals []HostRemoval
	// ComputeChecksum returns the RecordedMove.Checksum of what an extent on one of Units holds now.
	ComputeChecksum func(base.Extent) (uint32, error)
	// ComputeDigest returns a cryptographic hash of the same. The checksum is a CRC, which different data can share.
	ComputeDigest func(base.Extent) ([32]byte, error)
}

// RestoredUnit is the present state of one unit of a backup.
type RestoredUnit struct {
	// Records is the reuse log from the backup's GetReuseLogStart to its end.
	Records  []ReuseRecord
	Replicas []Replica
	Mirror   base.ReplicaSet
	// IsRemoved reports that Records ends with the removal of the unit, which frees all its blocks.
	IsRemoved bool
	// IsOld reports that the unit need not have the flushes that the backup has seen.
	IsOld bool
	// LogEnd, unless it is 0, is the sequence number of the next record. Records can have gaps on a disk that is or was old.
	LogEnd uint64
	// LastChecksum is that of the RestoredLog.
	LastChecksum uint32
	Witnesses    RestoredWitnesses
}

// RestoreReport lists the paths of the files that a restore affects.
type RestoreReport struct {
	// ClearedPaths have holes where their blocks were freed and zeroed after the backup.
	ClearedPaths []string
	// UndatedPaths are those of ClearedPaths whose blocks may be intact; see ReuseRecord.IsUndated.
	UndatedPaths []string
	// FollowedPaths were relocated after the backup, and now map their new blocks.
	FollowedPaths []string
	// UncertainPaths map one copy of a relocation whose outcome is unknown, although the other may be newer.
	UncertainPaths []string
	// MissingPaths have, or may have, their newest data on a unit that is not in RestoreInput.Units.
	// That is unit 0 if the state does not know it, and a present unit if that lacks the record of a move.
	MissingPaths map[base.UnitID][]string
	// RemovedHosts were removed after the backup, and stay so.
	RemovedHosts []string
	// MediatedHosts get no layouts until they are removed and added again.
	MediatedHosts []string
	Layers        LayerReport
}

// PrepareRestore turns the unreplicated state of a backup into one that is safe
// on the units as they are now. All clients are dropped and all attachments
// revoked; free space counts as dirty; relocated extents are followed; and reused
// blocks become holes, so that no file shows another's data. A unit that is
// missing from input is removed, so no leader touches it if it returns. After an
// error the state is unusable.
func (s *State) PrepareRestore(input RestoreInput) (RestoreReport, error) {
	defer s.undo.Commit()
	s.endClientState()
	storage := s.newStorageRestore(input)
	err := storage.run()
	if err == nil {
		err = s.beginRestoredTerm(input.Term)
	}
	if err != nil {
		return RestoreReport{}, err
	}
	if s.GetClusterVersion() >= base.ClusterVersion3 {
		s.protectLogPositions() // No RecordBackup precedes the backup of a single server.
	}
	err = s.restoreUnits(input.Units, storage.followedFiles)
	s.advanceFileIDs(input.Term)
	s.advanceIdentifiers(input.HighestKey)
	report := storage.buildReport()
	report.RemovedHosts = s.repeatHostRemovals(input.HostRemovals)
	report.MediatedHosts = s.blockInitiators()
	return report, err
}

// endClientState drops every client, and revokes all that they held.
func (s *State) endClientState() {
	for _, id := range s.clients.Keys() {
		s.deleteClient(id, "metadata restored")
	}
	for _, key := range s.fences.Keys() { // Host.AwaitedOwners replaces these waits.
		s.endReceiptWait(key)
	}
	for _, id := range s.files.Keys() {
		s.revokeAllAttachments(id, CauseRestore)
		s.breakClaims(id, allBlocks, "")
		file, _ := s.files.Get(id)
		s.invalidateSaves(&file, File{Image: Image{HasHadGuest: true}}) // Any image may have been saved, and then written, since the backup.
		s.files.Set(id, file)
	}
}

// beginRestoredTerm follows the changes of the extents.
func (s *State) beginRestoredTerm(term base.Term) error {
	_, err := BeginTerm{Term: term, Leader: "restore"}.apply(s)
	s.last.Rebalance = Rebalance{}          // It may have been cancelled since the backup.
	for _, file := range s.files.Values() { // Any file may have been appended to since the backup.
		s.abandonTail(file, RangeSet{allBlocks})
	}
	if s.last.Archive.Phase != ArchiveOff {
		s.beginArchiveHistory()
	}
	return err
}

// repeatHostRemovals returns the names of the hosts that it has removed.
func (s *State) repeatHostRemovals(removals []HostRemoval) (names []string) {
	for _, removal := range removals {
		if host, _ := s.hosts.Get(removal.Name); host.SecretGeneration < removal.SecretGeneration {
			host.Name, host.Removed, host.SecretGeneration, host.InitiatorOwner = removal.Name, true, removal.SecretGeneration, ""
			s.hosts.Set(host.Name, host)
			s.queueHostRemovals(removal)
			names = append(names, host.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// AddLaterUnit adds a unit to the unreplicated state of a backup. A unit that has
// its name gives up that and its designator, and the caller leaves it out of RestoreInput.Units.
func (s *State) AddLaterUnit(command AddUnit) (Unit, error) {
	defer s.undo.Commit()
	if earlier, err := s.LookupUnit(command.Name); err == nil {
		earlier.Name, earlier.Designator = earlier.Name+" of the backup", nil
		s.units.Set(earlier.ID, earlier)
	}
	return command.apply(s)
}

// restoreUnits updates the present units, removes the others, and gives each file that needs one a new home.
func (s *State) restoreUnits(present map[base.UnitID]RestoredUnit, followedFiles map[base.FileID]bool) error {
	var absentIDs []base.UnitID
	for _, unit := range s.units.Values() {
		if restored, isPresent := present[unit.ID]; isPresent && !restored.IsRemoved {
			unit.ZeroingCount, unit.OpenRecordCount = max(unit.ZeroingCount, cmp.Or(restored.LogEnd, unit.GetReuseLogStart()+uint64(len(restored.Records)))), 0
			if unit.ThirdParty && s.GetClusterVersion() >= base.ClusterVersion5 {
				unit.RestoredLog = RestoredLog{unit.ZeroingCount, restored.LastChecksum}
			}
			unit.InterruptedMoves, unit.HasUnconfirmedAllocations = nil, false
			s.resumeUnit(unit, restored.Replicas, restored.Mirror, restored.IsOld, restored.Witnesses)
		} else {
			absentIDs = append(absentIDs, unit.ID)
		}
	}
	return s.removeAbsentUnits(absentIDs, followedFiles)
}

// resumeUnit stores unit with the replicas that the restore has found.
func (s *State) resumeUnit(unit Unit, replicas []Replica, mirror base.ReplicaSet, isOld bool, witnesses RestoredWitnesses) {
	unit.IsMissingReplica = len(replicas) == 1 && (unit.IsMissingReplica || len(unit.Replicas) > 1 && s.replicaSlots.Len() > 0)
	if unit.Replicas, unit.Mirror = replicas, mirror; isOld {
		unit.FlushCounter = 0
	}
	s.restoreSlotsOf(unit, isOld)
	if s.GetClusterVersion() >= base.ClusterVersion8 {
		unit.Witnesses = unit.Witnesses.inheritWitnesses(witnesses)
	}
	unit.restoreTarget()
	s.setUnitStatus(&unit, UnitOutOfService, "metadata restored")
	s.units.Set(unit.ID, unit)
}

// removeAbsentUnits first gives a new home to their files, and to those of followedFiles that have left theirs.
func (s *State) removeAbsentUnits(absentIDs []base.UnitID, followedFiles map[base.FileID]bool) error {
	for _, id := range absentIDs {
		unit, _ := s.units.Get(id)
		unit.Draining = true // It is no candidate for a home.
		s.units.Set(id, unit)
	}
	for _, file := range s.files.Values() {
		_, hasStorage := s.usage.Get(file.ID, file.HomeUnit)
		if slices.Contains(absentIDs, file.HomeUnit) || followedFiles[file.ID] && !hasStorage {
			fallback, _ := s.selectHomeUnit() // Without any, the first write selects one.
			s.moveHome(&file, append(s.usage.Keys(file.ID), fallback.ID)[0])
		}
	}
	for _, id := range absentIDs {
		_, err := RemoveUnit{Unit: id}.apply(s)
		if err != nil {
			return err
		}
	}
	return nil
}

// getFirstIdentifier returns the lowest identifier of the history that starts with term. The reuse logs
// name the files and relocations of every history, so two restores of one backup must not issue the same.
func getFirstIdentifier(term base.Term) uint64 {
	return uint64(term) * (restoreIdentifierGap / RestoreTermGap)
}

// advanceFileIDs skips every file id that was issued after the backup.
func (s *State) advanceFileIDs(term base.Term) {
	s.last.File = max(s.last.File+restoreIdentifierGap, base.FileID(getFirstIdentifier(term)))
}

// advanceIdentifiers does the same for the other identifiers.
func (s *State) advanceIdentifiers(highestKey base.Key) {
	s.last.Key = max(s.last.Key, highestKey) + restoreIdentifierGap
	firstOfTerm := getFirstIdentifier(s.last.Term)
	s.last.Relocation = firstRelocationNumber + firstOfTerm
	s.last.Client = max(s.last.Client+restoreIdentifierGap, base.ClientID(firstOfTerm))
	s.last.Session += restoreIdentifierGap
	s.last.State += restoreIdentifierGap
	s.last.Attachment += restoreIdentifierGap
}

func (r *storageRestore) buildReport() RestoreReport {
	report := r.listLosses()
	r.walkFiles(RootID, "", func(filePath string, file File) {
		if r.hasUndatedBlocks(file.ID) {
			report.UndatedPaths = append(report.UndatedPaths, filePath)
		}
		if r.uncertain.rows.HasGroup(file.ID) {
			report.UncertainPaths = append(report.UncertainPaths, filePath)
		}
		if r.followedFiles[file.ID] {
			report.FollowedPaths = append(report.FollowedPaths, filePath)
		}
	})
	return report
}

func (r *storageRestore) hasUndatedBlocks(id base.FileID) bool {
	for extent := range r.cleared.scan(id, allBlocks) {
		for range r.undated.Scan(extent.Unit, extent.StorageRange()) {
			return true
		}
	}
	return false
}

// ListZeroedRanges returns the allocatable space of unit.
func (s *State) ListZeroedRanges(unit base.UnitID) []base.DeviceRange {
	return slices.Collect(s.free.Zeroed.Scan(unit, space.WholeUnit()))
}

// GroupProvisionalRanges returns the sorted storage of the provisional extents on unit, by path. It scans all files.
func (s *State) GroupProvisionalRanges(unit base.UnitID) map[string][]base.DeviceRange {
	rangesByPath := map[string][]base.DeviceRange{}
	s.walkFiles(RootID, "", func(filePath string, file File) {
		for extent := range s.provisional.scan(file.ID, allBlocks) {
			if extent.Unit == unit {
				rangesByPath[filePath] = append(rangesByPath[filePath], extent.StorageRange())
			}
		}
		slices.SortFunc(rangesByPath[filePath], compareStarts)
	})
	return rangesByPath
}

// SelectDirtyRanges returns the parts of ranges that are dirty space of unit.
func (s *State) SelectDirtyRanges(unit base.UnitID, ranges []base.DeviceRange) (selected []base.DeviceRange) {
	for _, r := range ranges {
		for run := range s.free.Dirty.Scan(unit, r) {
			selected = append(selected, run.Intersect(r))
		}
	}
	return selected
}

// ListUnitPaths returns the paths of the files that have storage or a layer on unit, snapshots included. It scans all files.
func (s *State) ListUnitPaths(unit base.UnitID) (paths []string) {
	s.walkFilesAndSnapshots(func(filePath string, file File) {
		if slices.Contains(s.listStorageUnits(file), unit) {
			paths = append(paths, filePath)
		}
	})
	return paths
}

// ListPaths returns the paths of all files and snapshots, but not of the directories.
func (s *State) ListPaths() (paths []string) {
	s.walkFilesAndSnapshots(func(filePath string, _ File) { paths = append(paths, filePath) })
	return paths
}

// FindPath returns one path of the non-directory file id, or "" if it has none. It scans all files.
func (s *State) FindPath(id base.FileID) (foundPath string) {
	s.walkFiles(RootID, "", func(filePath string, file File) {
		if file.ID == id {
			foundPath = filePath
		}
	})
	return foundPath
}

// walkFilesAndSnapshots visits each image before its snapshots.
func (s *State) walkFilesAndSnapshots(visit func(filePath string, file File)) {
	s.walkFiles(RootID, "", func(filePath string, file File) {
		visit(filePath, file)
		for _, snapshot := range s.ListSnapshots(file.ID) {
			visit(filePath+snapshotSeparator+snapshot.Name, snapshot.File)
		}
	})
}

// walkFiles visits the files below directory, whose path is prefix.
func (s *State) walkFiles(directory base.FileID, prefix string, visit func(filePath string, file File)) {
	for entry, file := range s.ReadDirectory(directory, 0) {
		if file.Type == TypeDirectory {
			s.walkFiles(file.ID, path.Join(prefix, entry.Name), visit)
		} else {
			visit(path.Join(prefix, entry.Name), file)
		}
	}
}

func compareStarts[Offset base.FileOffset | base.DeviceOffset](a, b base.Range[Offset]) int {
	return cmp.Compare(a.Start, b.Start)
}
