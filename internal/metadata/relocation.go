package metadata

import (
	"cmp"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// DrainUnit starts or cancels the draining of a unit. A draining unit gets no new files or extents.
// Either ends a conversion, which would otherwise cancel the drain or wait for it.
type DrainUnit struct {
	Unit     base.UnitID
	Draining bool
	// FlattensClones gives each clone that depends on the unit its own extents. Without it, such a clone refuses the drain.
	FlattensClones bool `since:"7"`
}

func (c DrainUnit) apply(s *State) (Unit, error) {
	unit, err := s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Draining, unit.Conversion, unit.FlattensClones = c.Draining, ConversionNone, c.Draining && c.FlattensClones
		s.logEvent(Event{Kind: EventUnit, Subject: unit.Name, Cause: fmt.Sprintf("draining set to %t", c.Draining)})
		if c.Draining && !c.FlattensClones {
			return s.checkNoClonesOnUnit(*unit)
		}
		return nil
	})
	free := s.getAllocatableBytes()
	for _, other := range s.units.All() {
		if other.Draining && other.ID != c.Unit && s.GetClusterVersion() >= base.ClusterVersion3 {
			free -= min(free, s.getBytesToDrain(other.ID))
		}
	}
	if allocated := s.getBytesToDrain(c.Unit); c.Draining && allocated > free {
		return unit, fmt.Errorf("%w: unit %q holds %d bytes and the other units have %d free after their running drains", ErrNoSpace, unit.Name, allocated, free)
	}
	return unit, err
}

// getBytesToDrain returns the bytes that a drain of unit must copy. The storage of a deleted file is freed
// instead, which on a unit that is out of service starts only with the drain (see IsStorageOutOfService).
func (s *State) getBytesToDrain(unit base.UnitID) uint64 {
	byteCount := s.GetUnitSpace(unit).Allocated
	if s.GetClusterVersion() >= base.ClusterVersion6 {
		for id := range s.deletedFiles.All() {
			deletedBytes, _ := s.usage.Get(id, unit)
			byteCount -= deletedBytes
		}
	}
	return byteCount
}

// Move is one copy that a relocation needs. Both extents map the same file range.
type Move struct {
	Source, Target base.Extent
}

// Relocation is a batch of extents that the leader is copying. Until it ends,
// the file has no layouts, and is neither written nor freed.
type Relocation struct {
	File  base.FileID
	Moves []Move
	// NextHome, if not 0, becomes the file's home unit when the relocation is committed.
	NextHome base.UnitID `since:"2"`
	// Number is that of its RelocationID, or 0 at cluster version 1.
	Number uint64 `since:"2"`
	// FlattenedEnd, if not 0, is the end of the last source that is inherited. Those stay with their owner.
	FlattenedEnd base.FileOffset `since:"7"`
}

// maxMovesPerRelocation bounds the size of a Relocation.
const maxMovesPerRelocation = 1024

// BeginRelocation allocates zeroed targets for up to MaxBytes of the extents that a
// file has on a draining unit, or outside Destination. Every layout of the file
// conflicts. The caller copies and flushes the moves, then applies EndRelocation.
// A result without moves means that none remain. The home of the file moves with
// the first batch that is committed, so an abandoned one leaves no dependency.
type BeginRelocation struct {
	File     base.FileID
	Unit     base.UnitID // The draining unit, unless Destination is set.
	MaxBytes uint64
	// Destination, if not 0, receives the extents from all other units.
	Destination base.UnitID
	// Excluded are blocks that stay where they are, because they cannot be read.
	Excluded RangeSet `since:"2"`
	// CopiesLayers permits a layered image, for which the caller copies ListVersionCopies, and Excluded is ignored.
	// The layouts of ListLayerReaders conflict.
	CopiesLayers bool `since:"7"`
	// Flattens also copies the extents that a clone inherits. Unit and Destination may then both be 0.
	Flattens bool `since:"7"`
}

func (c BeginRelocation) apply(s *State) (Relocation, error) {
	file, err := s.getRegularFile(c.File)
	if file.IsLayered() && c.CopiesLayers {
		return s.newLayeredRelocation(c, file).begin()
	}
	if err = cmp.Or(err, checkUnlayered(file, "relocated")); err != nil {
		return Relocation{}, err
	}
	s.leaveQuarantinedHome(&file, c.Destination)
	if err := cmp.Or(c.checkUnits(s, file), s.checkAvailable(file), s.checkNoLayouts(c.File, base.WholeFile())); err != nil {
		return Relocation{}, err
	}
	if s.GetClusterVersion() < base.ClusterVersion3 {
		s.freeOrphans(c.File, allBlocks)
	}
	nextHome, err := c.selectHome(s, file)
	if err != nil {
		return Relocation{}, err
	}
	relocation, sources := Relocation{File: c.File}, c.selectSources(s)
	if len(sources) == 0 || s.GetClusterVersion() < base.ClusterVersion2 {
		s.moveHome(&file, nextHome)
	} else if nextHome != file.HomeUnit {
		relocation.NextHome, file.HomeUnit = nextHome, nextHome // This copy of file only directs the allocation.
	}
	if len(sources) == 0 { // The orphans move last, so that an abandoned relocation leaves none on its destination.
		return relocation, s.moveOrphans(file, c.isSource)
	}
	for _, source := range sources {
		targets, err := s.allocateStorage(file, source.Range)
		if err != nil {
			return Relocation{}, err
		}
		for _, target := range targets {
			relocation.Moves = append(relocation.Moves, Move{source.Clip(target.Range), target})
		}
	}
	if len(relocation.Moves) > 0 {
		relocation.Number = s.issueRelocationNumber()
		s.relocations.Set(c.File, relocation)
	}
	return relocation, nil
}

// leaveQuarantinedHome lets a file be relocated away from a lost unit that holds none of its data.
func (s *State) leaveQuarantinedHome(file *File, destination base.UnitID) {
	home, _ := s.units.Get(file.HomeUnit)
	_, hasStorage := s.usage.Get(file.ID, home.ID)
	if home.Status == UnitQuarantined && !hasStorage && destination != 0 && s.GetClusterVersion() >= base.ClusterVersion2 {
		s.moveHome(file, append(s.usage.Keys(file.ID), destination)[0])
	}
}

// selectHome returns the home that file has after the relocation.
func (c BeginRelocation) selectHome(s *State, file File) (base.UnitID, error) {
	if c.Destination != 0 || file.HomeUnit != c.Unit {
		return cmp.Or(c.Destination, file.HomeUnit), nil
	}
	for id := range s.usage.Scan(file.ID) {
		if unit, _ := s.units.Get(id); unit.acceptsAllocations() && s.checkKeepsCopies(file, unit) == nil && s.GetClusterVersion() >= base.ClusterVersion2 {
			return id, nil
		}
	}
	targets, err := s.selectTargets(file, s.listAllocatableUnits())
	if err != nil {
		return 0, err
	}
	unit, err := s.selectHomeAmong(targets)
	if err != nil {
		return 0, err
	}
	return unit.ID, s.checkUnitReady(unit)
}

// moveHome changes the home unit of a file that has not been deleted, and of its snapshots, and stores them.
func (s *State) moveHome(file *File, unit base.UnitID) {
	s.setHomeUnit(file, unit)
	s.files.Set(file.ID, *file)
	for _, snapshot := range s.ListSnapshots(file.ID) {
		s.moveHome(&snapshot.File, unit)
	}
}

func (c BeginRelocation) checkUnits(s *State, file File) error {
	unit, err := s.GetUnit(cmp.Or(c.Destination, c.Unit))
	required, free := s.GetBytesOutsideUnit(file.ID, unit.ID), s.GetUnitSpace(unit.ID).Free()
	switch {
	case err != nil || c.Destination == 0 && unit.Draining:
		return err
	case c.Destination == 0:
		return fmt.Errorf("%w: unit %q is not draining", ErrInvalid, unit.Name)
	case unit.Draining:
		return fmt.Errorf("%w: unit %q is draining", ErrInvalid, unit.Name)
	case file.Placement.Striped:
		return fmt.Errorf("%w: a striped image is spread over all units", ErrInvalid)
	case required > free:
		return fmt.Errorf("%w: unit %q has %d bytes free and needs %d", s.getShortageError(), unit.Name, free, required)
	default:
		return cmp.Or(s.checkUnitReady(unit), s.checkKeepsCopies(file, unit))
	}
}

// GetBytesOutsideUnit returns the storage that a file owns on units other than unit.
func (s *State) GetBytesOutsideUnit(id base.FileID, unit base.UnitID) uint64 {
	inside, _ := s.usage.Get(id, unit)
	return s.GetAllocatedBytes(id) - inside
}

func (c BeginRelocation) isSource(extent base.Extent) bool {
	return extent.Unit != c.Destination && (c.Destination != 0 || extent.Unit == c.Unit)
}

func (c BeginRelocation) selectSources(s *State) (sources []base.Extent) {
	remainingBytes := max(c.MaxBytes-c.MaxBytes%base.BlockSize, base.BlockSize)
	for extent := range s.committed.scan(c.File, allBlocks) {
		if !c.isSource(extent) {
			continue
		}
		for _, r := range (RangeSet{extent.Range}).Difference(c.Excluded) {
			source := extent.Clip(r.Intersect(base.NewRange(r.Start, remainingBytes)))
			sources, remainingBytes = append(sources, source), remainingBytes-source.Range.Length()
			if remainingBytes == 0 || len(sources) == maxMovesPerRelocation {
				return sources
			}
		}
	}
	return sources
}

// EndRelocation ends the relocation of a file, if it has one. With Commit the
// targets replace the sources; without, they are freed. A write to
// a freed target may be unsettled: the login of the session that zeroes it ends that write.
type EndRelocation struct {
	File   base.FileID
	Commit bool
}

func (c EndRelocation) apply(s *State) (None, error) {
	if relocation, found := s.relocations.Get(c.File); found {
		s.endRelocation(relocation, c.Commit)
	}
	return None{}, nil
}

func (s *State) endRelocation(relocation Relocation, commit bool) {
	for _, move := range relocation.Moves {
		if commit {
			s.freeExtents(relocation.File, move.Source.Range)
			s.committed.insertMerged(relocation.File, move.Target)
			s.addUnrecordedCommit(move.Target.Unit, RelocationID{s.last.Term, relocation.Number})
		} else {
			s.releaseStorage(relocation.File, []base.Extent{move.Target})
		}
	}
	s.relocations.Delete(relocation.File)
	if !commit {
		s.leaveUnusedTargets(relocation)
	}
	if file, found := s.files.Get(relocation.File); found && commit && relocation.FlattenedEnd != 0 {
		file.InheritedFrom = relocation.FlattenedEnd
		s.files.Set(file.ID, file)
	}
	if file, found := s.files.Get(relocation.File); found && commit && relocation.NextHome != 0 {
		if _, hasStorage := s.usage.Get(file.ID, relocation.NextHome); !hasStorage { // The batch was striped, or has spilled.
			relocation.NextHome = relocation.Moves[0].Target.Unit
		}
		s.moveHome(&file, relocation.NextHome)
	}
}
