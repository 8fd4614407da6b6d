package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
)

// The archive is a copy of the metadata on a few units (safety rule 16). The state
// counts its own commands, so a snapshot of it names its position in every archive.

// ArchivePhase says what a restore can rely on.
type ArchivePhase uint8

const (
	// ArchiveOff leaves a restore to a backup and the reuse logs.
	ArchiveOff ArchivePhase = iota
	// ArchivePreparing counts the commands, while the reuse logs are still written.
	ArchivePreparing
	// ArchiveActive has closed the reuse logs. It starts with the first member.
	ArchiveActive
)

const (
	// ArchiveAreaCount lets a unit take a new snapshot while its previous log stays intact.
	ArchiveAreaCount = 2
	// maxArchiveAreaRangeCount bounds the time of a ReserveArchiveArea. Before cluster version 8, a label must list all ranges.
	maxArchiveAreaRangeCount, maxLabeledRangeCount = 16384, 128
	maxRemovedUnitNameCount                        = 256
	// archiveIndexesPerTerm gives each history 2^44 positions, since a restore skips RestoreTermGap terms.
	archiveIndexesPerTerm = 1 << 24
)

// Archive is the cluster's part of the archive's state.
type Archive struct {
	Phase ArchivePhase
	// Position follows the last command that succeeded.
	Position base.ArchivePosition
	// FirstIndex is the first position of this history. It exceeds those of its predecessors.
	FirstIndex uint64
	// RequiredIndex is that of the last command that changed a committed extent, a name, a layer, or a file's size or permissions.
	RequiredIndex uint64
	// RemovedUnitNames tell a restore that it need not miss those units, although a configuration lists them.
	RemovedUnitNames []string
	// IsConfirmed is set only in a backup, if no reverted server can undo any of its commands.
	IsConfirmed bool
	// ClaimsAllUnits says that the cluster was restored, and that no restore has left out a later unit or accepted the loss of one.
	ClaimsAllUnits bool `since:"8"`
}

// UnitArchive is one unit's part of the archive's state.
type UnitArchive struct {
	// Areas are the blocks that are reserved for the archive. No file or pool has them.
	Areas [ArchiveAreaCount][]base.DeviceRange
	// IsMember makes every zeroing wait for the unit's archive.
	IsMember bool
	// Zeroing is the least that the unit's label has.
	Zeroing base.ZeroingStamp
	// ForgottenIndex bounds the zeroing batches that the state does not list, and ZeroingWeight measures those that it does.
	ForgottenIndex, ZeroingWeight uint64
	// AdditionIndex is that of its AddUnit, if other units had archives then, until ConfirmUnitAddition. It gets no areas meanwhile.
	AdditionIndex uint64
}

// HasAreas reports whether any blocks are reserved.
func (a UnitArchive) HasAreas() bool { return a.getSize() > 0 }

func (a UnitArchive) getSize() (size uint64) {
	for _, area := range a.Areas {
		for _, r := range area {
			size += r.Length()
		}
	}
	return size
}

// GetArchive returns the cluster's part of the archive's state.
func (s *State) GetArchive() Archive { return s.last.Archive }

// IsArchiveActive reports whether the archive has replaced the reuse logs.
func (s *State) IsArchiveActive() bool { return s.last.Archive.Phase == ArchiveActive }

// MarkBackupConfirmed sets Archive.IsConfirmed in an unreplicated state.
func (s *State) MarkBackupConfirmed() { s.last.Archive.IsConfirmed = s.IsArchiveActive() }

// archivedAttributes are those of a File whose change raises Archive.RequiredIndex.
type archivedAttributes struct {
	id               base.FileID
	size             uint64
	mode, uid, gid   uint32
	layering         Layering
	hasPartialImport bool
}

// requiredChange collects the files for which the present command raises Archive.RequiredIndex. A table
// whose rows a restore must not lose calls addFile from its observer, so that no list of commands is needed.
type requiredChange struct {
	files    []base.FileID
	replaced archivedAttributes
}

func (c *requiredChange) addFile(id base.FileID) {
	const recentCount = 4 // A command changes few files, in many rows.
	if !slices.Contains(c.files[max(0, len(c.files)-recentCount):], id) {
		c.files = append(c.files, id)
	}
}

// addFileAndRoot also adds RootID, which stands for every name and attribute in the reply to an open.
func (c *requiredChange) addFileAndRoot(id base.FileID) {
	c.addFile(id)
	c.addFile(RootID)
}

func (c *requiredChange) observeFile(file File, sign int64) {
	if attributes := (archivedAttributes{file.ID, file.Size, file.Mode, file.UID, file.GID, file.Layering, file.Image.HasPartialImport}); sign < 0 {
		c.replaced = attributes
	} else if attributes != c.replaced {
		c.addFileAndRoot(file.ID)
	}
}

// ListRequiredFiles returns the files whose replies must wait until the last command is archived, if it has succeeded.
func (s *State) ListRequiredFiles() []base.FileID { return s.requiredChange.files }

// advanceArchive follows each entry that has succeeded.
func (s *State) advanceArchive(entry []byte) {
	if archive := &s.last.Archive; archive.Phase != ArchiveOff {
		if archive.Position = archive.Position.Advance(entry); len(s.requiredChange.files) > 0 {
			archive.RequiredIndex = archive.Position.Index
		}
	}
}

// beginArchiveHistory starts the positions of the present history.
func (s *State) beginArchiveHistory() {
	archive := &s.last.Archive
	archive.FirstIndex = max(uint64(s.last.Term)*archiveIndexesPerTerm, archive.Position.Index) + 1
	archive.Position = base.ArchivePosition{Index: archive.FirstIndex, Hash: base.ChainHash(s.last.History.ID)}
	archive.RequiredIndex, archive.IsConfirmed = archive.FirstIndex, false
}

// These return None only because Command requires a result.
var _ = []Command[None]{StartArchive{}}

// StartArchive starts counting the commands. A cluster without units needs no reuse log, and so no ArchivePreparing.
type StartArchive struct{}

func (StartArchive) apply(s *State) (None, error) {
	if s.last.Archive.Phase == ArchiveOff {
		s.last.Archive.Phase = ArchivePreparing
		s.beginArchiveHistory()
		if s.units.Len() == 0 {
			s.closeReuseLogs()
		}
	}
	return None{}, nil
}

// closeReuseLogs drops all that was waiting for a record.
func (s *State) closeReuseLogs() {
	s.last.Archive.Phase = ArchiveActive
	for _, unit := range s.units.Values() {
		unit.InterruptedMoves, unit.UnrecordedCommits, unit.UnrecordedRemovals = nil, nil, nil
		unit.Archive.ForgottenIndex = s.last.Archive.Position.Index
		unit.countIdentityRecord()
		s.units.Set(unit.ID, unit)
		s.pendingFrees.DeleteGroup(unit.ID)
	}
	for _, time := range s.backups.Keys() {
		s.backups.Delete(time)
	}
}

// countIdentityRecord reserves space for the stamps of a third-party unit whose reuse log is closed before its first zeroing.
func (u *Unit) countIdentityRecord() {
	if u.Incarnation != 0 {
		u.ZeroingCount = max(u.ZeroingCount, 1)
	}
}

// getAdditionIndex returns the UnitArchive.AdditionIndex for the present command.
func (s *State) getAdditionIndex() uint64 {
	if !slices.ContainsFunc(s.units.Values(), func(unit Unit) bool { return unit.Archive.HasAreas() }) {
		return 0
	}
	return s.last.Archive.Position.Index + 1
}

// ConfirmUnitAddition records that a restore would find Unit, or no earlier archive.
type ConfirmUnitAddition struct {
	Unit base.UnitID
}

func (c ConfirmUnitAddition) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Archive.AdditionIndex = 0
		return nil
	})
}

// ReserveArchiveArea replaces an area of Unit by Size zeroed bytes. Its proposer has seen that the unit's label does not point to that area.
type ReserveArchiveArea struct {
	Unit      base.UnitID
	AreaIndex uint8
	Size      uint64
}

func (c ReserveArchiveArea) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		if c.AreaIndex >= ArchiveAreaCount || c.Size%base.BlockSize != 0 || s.last.Archive.Phase == ArchiveOff {
			return fmt.Errorf("%w: archive area %d of %d bytes in phase %d", ErrInvalid, c.AreaIndex, c.Size, s.last.Archive.Phase)
		}
		var area []base.DeviceRange
		maxRangeCount := maxArchiveAreaRangeCount
		if s.GetClusterVersion() < base.ClusterVersion8 {
			maxRangeCount = maxLabeledRangeCount
		}
		for remaining := c.Size; remaining > 0; {
			blocks := s.findArchiveBlocks(*unit, remaining)
			if blocks.IsEmpty() || len(area) == maxRangeCount {
				return fmt.Errorf("%w: unit %q lacks %d zeroed bytes in at most %d ranges for the archive", ErrNoSpace, unit.Name, c.Size, maxRangeCount)
			}
			s.free.Zeroed.Remove(unit.ID, blocks)
			area, remaining = append(area, blocks), remaining-blocks.Length()
		}
		s.freeArchiveArea(unit, c.AreaIndex)
		unit.Archive.Areas[c.AreaIndex] = area
		return nil
	})
}

// findArchiveBlocks prefers the probe zones of unit, which files use last.
func (s *State) findArchiveBlocks(unit Unit, length uint64) base.DeviceRange {
	unprobed := s.getUnprobedRange(unit.ID)
	if run := s.free.Zeroed.FindFit(unit.ID, length, base.DeviceRange{Start: unprobed.End, End: MaxUnitSize}); run.Length() >= length {
		return base.DeviceRange{Start: run.End - base.DeviceOffset(length), End: run.End}
	}
	run := s.free.Zeroed.FindFit(unit.ID, length, base.DeviceRange{End: unprobed.Start})
	if run.Length() < length {
		run = s.free.Zeroed.FindFit(unit.ID, length, space.WholeUnit())
	}
	return base.NewRange(run.Start, min(length, run.Length()))
}

func (s *State) freeArchiveArea(unit *Unit, areaIndex uint8) {
	for _, r := range unit.Archive.Areas[areaIndex] {
		s.free.Dirty.Add(unit.ID, r)
		unit.FreedEnd = max(unit.FreedEnd, r.End)
	}
	unit.Archive.Areas[areaIndex] = nil
}

// ReleaseArchiveAreas frees the areas of Unit. Its proposer has no write to them in progress.
type ReleaseArchiveAreas struct {
	Unit base.UnitID
}

func (c ReleaseArchiveAreas) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		s.releaseArchiveAreas(unit)
		return nil
	})
}

func (s *State) releaseArchiveAreas(unit *Unit) {
	for areaIndex := range uint8(ArchiveAreaCount) {
		s.freeArchiveArea(unit, areaIndex)
	}
	unit.Archive.IsMember = false
}

// SetArchiveMember adds Unit, which has a snapshot in one of its areas, to the members, or drops it.
type SetArchiveMember struct {
	Unit     base.UnitID
	IsMember bool
}

func (c SetArchiveMember) apply(s *State) (Unit, error) {
	if c.IsMember && s.last.Archive.Phase == ArchivePreparing {
		s.closeReuseLogs()
	}
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		if c.IsMember && !unit.Archive.HasAreas() {
			return fmt.Errorf("%w: unit %q has no archive area", ErrInvalid, unit.Name)
		}
		unit.Archive.IsMember = c.IsMember
		return nil
	})
}

func (s *State) recordUnitRemoval(unit Unit) {
	s.zeroings.DeleteGroup(unit.ID)
	if archive := &s.last.Archive; archive.Phase != ArchiveOff {
		names := append(slices.Clip(archive.RemovedUnitNames), unit.Name)
		archive.RemovedUnitNames = names[max(0, len(names)-maxRemovedUnitNameCount):]
	}
}
