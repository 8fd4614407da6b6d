package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A layered image moves in the batches of BeginRelocation, with every version of each extent: the view of the
// oldest layer that sees it goes to the target's home, and each later layer's differences go through its handle.
// Births stay. An image that has clones does not move, since their pages are at the extents' present addresses.
//
// Flattening copies the inherited extents in the order of their offsets, with birth 0, and advances File.InheritedFrom.
// A clone without snapshots gets plain extents, and then drops its head. One with snapshots keeps its layers, and
// a unit cannot give a row with pages another parent, so it must leave the units of its parent altogether.

// minLayeredBatchSize bounds the number of batches of an image with many snapshots.
const minLayeredBatchSize = 1 << 20

// layeredRelocation is a BeginRelocation of a layered image.
type layeredRelocation struct {
	BeginRelocation
	state *State
	image File
	// parentUnits are the result of listParentUnits.
	parentUnits []base.UnitID
}

func (s *State) newLayeredRelocation(command BeginRelocation, image File) layeredRelocation {
	command.Flattens = command.Flattens && image.IsClone()
	return layeredRelocation{command, s, image, s.listParentUnits(image)}
}

// mustLeave reports whether the image may keep neither extents nor layers on unit, except for those that it inherits.
func (r layeredRelocation) mustLeave(unit base.UnitID) bool {
	return r.isSource(base.Extent{Unit: unit}) || r.Flattens && r.image.Layering.PlainFrom != 0 && slices.Contains(r.parentUnits, unit)
}

// CheckLayeredRelocation returns an error that command would fail with for a layered image, and that no recall removes.
func (s *State) CheckLayeredRelocation(command BeginRelocation) error {
	image, err := s.getRegularFile(command.File)
	if err != nil {
		return err
	}
	// Only the leader refuses this, because earlier releases apply the command.
	if s.GetClusterVersion() < base.ClusterVersion8 && len(s.listParentUnitsWithoutHandle(image)) > 0 {
		const format = "%w: a restore has deleted the parent snapshot of clone %q, which can move only from cluster version 8; finish the upgrade first"
		return fmt.Errorf(format, ErrLayered, image.Image.Name)
	}
	_, err = s.newLayeredRelocation(command, image).selectHome()
	return err
}

func (r layeredRelocation) checkImage() error {
	s := r.state
	if err := cmp.Or(r.image.checkNotSnapshot(), s.checkLayersAtRest(r.File), s.checkAvailable(r.image), s.checkHandleUnitsReady(r.image)); err != nil {
		return err
	}
	if clone, found := s.FindLeafClone(r.File); found {
		return fmt.Errorf("%w: image %q shares its extents with clones such as %q; flatten or delete those first", ErrLayered, r.image.Image.Name, clone.Image.Name)
	}
	isPrepared := func(layer Layer) bool { return layer.Status == LayerPrepared }
	if len(s.listCloneOwners(r.File)) > 0 || r.mustWaitForCleanup() || slices.ContainsFunc(s.ListLayers(r.File), isPrepared) {
		return fmt.Errorf("image %q: %w", r.image.Image.Name, ErrCleanupPending)
	}
	if r.Unit == 0 && r.Destination == 0 {
		return nil
	}
	if destination, found := s.units.Get(r.Destination); found && destination.checkSupportsLayers() != nil {
		return fmt.Errorf("%w: unit %q cannot store snapshots or clones", ErrLayered, destination.Name)
	}
	return r.checkUnits(s, r.image)
}

// mustWaitForCleanup lets an image leave a full unit while only its copy home is unfinished, which may need space there.
func (r layeredRelocation) mustWaitForCleanup() bool {
	_, hasRemovable := r.state.FindRemovableLayer(r.File)
	return r.state.GetCleanupNumber(r.File) != 0 && (hasRemovable || r.Flattens || r.state.GetClusterVersion() < base.ClusterVersion8)
}

// selectHome returns the home that the image has after the relocation, or the reason why that cannot begin.
func (r layeredRelocation) selectHome() (base.UnitID, error) {
	if err := r.checkImage(); err != nil {
		return 0, err
	}
	// A unit that already has some of the extents is preferred, and then the one with the most free space.
	units := r.state.listAllocatableUnits()
	slices.SortStableFunc(units, func(a, b Unit) int {
		return cmp.Compare(r.state.GetUnitSpace(b.ID).Free(), r.state.GetUnitSpace(a.ID).Free())
	})
	candidates := append([]base.UnitID{r.image.HomeUnit}, r.state.usage.Keys(r.File)...)
	for _, unit := range units {
		candidates = append(candidates, unit.ID)
	}
	var suitable []Unit
	for _, id := range candidates {
		if unit, _ := r.state.units.Get(id); !r.mustLeave(id) && unit.acceptsAllocations() && unit.checkSupportsLayers() == nil && r.state.IsUnitReady(unit) {
			suitable = append(suitable, unit)
		}
	}
	// The overwrites cannot spill to another unit, as their extents could.
	lacksHeadroom := func(unit Unit) bool { return !r.state.hasHeadroom(unit.ID) }
	if preferred := slices.DeleteFunc(slices.Clone(suitable), lacksHeadroom); r.image.Layering.PlainFrom != 0 && r.state.GetClusterVersion() >= base.ClusterVersion8 {
		suitable = append(preferred, suitable...)
	}
	if targets, err := r.state.selectTargets(r.image, suitable); err != nil {
		return 0, err
	} else if len(targets) > 0 {
		return targets[0].ID, nil
	}
	if r.Flattens && r.image.Layering.PlainFrom != 0 {
		return 0, fmt.Errorf("%w: clone %q has snapshots, so it is flattened only to a unit that its template does not use; add one, or delete the snapshots", ErrLayered, r.image.Image.Name)
	}
	return 0, fmt.Errorf("%w: no unit can store the layers of image %q", ErrNoSpace, r.image.Image.Name)
}

// listCloneOwners returns the other files, also deleted ones, that have a child of one of a file's layers.
func (s *State) listCloneOwners(id base.FileID) (owners []base.FileID) {
	for layer := range s.layersByFile.Scan(id) {
		for child := range s.layersByParent.Scan(layer) {
			if owner := s.GetLayer(child).File; owner != id {
				owners = append(owners, owner)
			}
		}
	}
	return owners
}

// FindLeafClone returns a clone that descends from a file, and from which no other clone does.
func (s *State) FindLeafClone(id base.FileID) (File, bool) {
	for _, owner := range s.listCloneOwners(id) {
		if leaf, found := s.FindLeafClone(owner); found {
			return leaf, true
		}
		if clone, _ := s.files.Get(owner); clone.IsClone() {
			return clone, true
		}
	}
	return File{}, false
}

// FindCloneToFlatten returns the next clone that keeps file from leaving unit: a descendant, or file itself.
func (s *State) FindCloneToFlatten(file File, unit base.UnitID) (File, bool) {
	if leaf, found := s.FindLeafClone(file.ID); found {
		return leaf, true
	}
	return file, slices.Contains(s.listParentUnits(file), unit)
}

// checkNoClonesOnUnit refuses a drain that would have to flatten clones.
func (s *State) checkNoClonesOnUnit(unit Unit) error {
	if s.layers.Len() == 0 {
		return nil
	}
	for _, id := range s.ListUnitFiles(unit.ID) {
		file, _ := s.files.Get(id)
		if clone, found := s.FindCloneToFlatten(file, unit.ID); found {
			return fmt.Errorf("%w: clone %q keeps extents on unit %q shared; 'fencefs unit drain --flatten' gives each clone its own copy", ErrLayered, clone.Image.Name, unit.Name)
		}
	}
	return nil
}

// scanSources passes the extents to copy to yield, with their plain addresses and one birth each. The inherited ones come first.
func (r layeredRelocation) scanSources(yield func(extent base.Extent, isInherited bool) bool) {
	s, continues := r.state, true
	if remaining := rangeFrom(r.image.InheritedFrom).Intersect(allBlocks); r.Flattens {
		s.tileView(s.getLayerView(r.image.Layering.Parent), remaining, func(extent base.Extent) bool {
			if extent.State != base.NoneData {
				_, extent.Storage = base.SplitAddress(extent.Storage)
				continues = yield(extent.Clip(remaining), true)
			}
			return continues
		})
	}
	for extent := range s.committed.scan(r.File, allBlocks) {
		if continues && !r.mustLeave(extent.Unit) {
			continue
		}
		for part := range s.births.tile(r.File, extent.Range) {
			if !continues || !yield(extent.Clip(part), false) {
				return
			}
		}
	}
}

// GetRemainingBytes returns the length of the extents that the batches of command have yet to copy.
func (s *State) GetRemainingBytes(command BeginRelocation) (byteCount uint64) {
	image, _ := s.files.Get(command.File)
	s.newLayeredRelocation(command, image).scanSources(func(extent base.Extent, _ bool) bool {
		byteCount += extent.Range.Length()
		return true
	})
	return byteCount
}

// HasRemainingBytes reports whether GetRemainingBytes is not 0. It stops at the first such extent.
func (s *State) HasRemainingBytes(command BeginRelocation) (isFound bool) {
	image, _ := s.files.Get(command.File)
	s.newLayeredRelocation(command, image).scanSources(func(base.Extent, bool) bool {
		isFound = true
		return false
	})
	return isFound
}

func (r layeredRelocation) begin() (Relocation, error) {
	s := r.state
	home, err := r.selectHome()
	for _, reader := range s.ListLayerReaders(r.File) {
		err = cmp.Or(err, s.CheckNoLayouts(reader))
	}
	if err != nil {
		return Relocation{}, err
	}
	relocation, placed := Relocation{File: r.File}, r.image // placed only directs the allocation.
	if placed.HomeUnit = home; home != r.image.HomeUnit {
		relocation.NextHome = home
	}
	placed.Placement.Striped = placed.Placement.Striped && !r.Flattens
	// Each layer may have its own version of every block.
	remainingBytes := min(r.MaxBytes, max(r.MaxBytes/uint64(len(s.layersByFile.Keys(r.File))), minLayeredBatchSize))
	remainingBytes = max(remainingBytes-remainingBytes%base.BlockSize, base.BlockSize)
	maxSourceCount := maxMovesPerRelocation
	if s.GetClusterVersion() >= base.ClusterVersion8 { // Each version of each move takes round trips.
		maxSourceCount /= len(s.layersByFile.Keys(r.File))
	}
	var sources []base.Extent
	r.scanSources(func(extent base.Extent, isInherited bool) bool {
		source := extent.Clip(base.NewRange(extent.Range.Start, remainingBytes))
		if sources, remainingBytes = append(sources, source), remainingBytes-source.Range.Length(); isInherited {
			relocation.FlattenedEnd = source.Range.End
		}
		return remainingBytes > 0 && len(sources) < maxSourceCount
	})
	if len(sources) == 0 {
		return Relocation{File: r.File}, r.finish(placed)
	}
	for _, source := range sources {
		moves, err := r.allocateMoves(placed, source)
		if err != nil {
			return Relocation{}, err
		}
		relocation.Moves = append(relocation.Moves, moves...)
	}
	relocation.Number = s.issueRelocationNumber()
	s.relocations.Set(r.File, relocation)
	return relocation, nil
}

func (r layeredRelocation) allocateMoves(placed File, source base.Extent) (moves []Move, err error) {
	targets, err := r.state.allocateStorage(placed, source.Range)
	birth, _ := r.state.births.find(r.File, source.Range.Start)
	for _, target := range targets {
		if r.mustLeave(target.Unit) {
			return nil, fmt.Errorf("%w: image %q does not fit on its destination", r.state.getShortageError(), r.image.Image.Name)
		}
		if r.image.isBirthLayered(birth) {
			err = cmp.Or(err, r.state.joinUnit(r.File, target.Unit))
		}
		moves = append(moves, Move{source.Clip(target.Range), target})
	}
	return moves, err
}

// finish follows the last batch. It ends the image's dependence on the units that it has left.
func (r layeredRelocation) finish(placed File) error {
	s, image := r.state, r.image
	if err := s.moveOrphans(placed, func(orphan base.Extent) bool { return r.mustLeave(orphan.Unit) }); err != nil {
		return err
	}
	var leaving []base.UnitID
	for _, layer := range s.ListLayers(r.File) {
		for _, unit := range layer.ListUnits() {
			if r.mustLeave(unit) && (r.Flattens || !slices.Contains(r.parentUnits, unit)) && !slices.Contains(leaving, unit) {
				leaving = append(leaving, unit)
			}
		}
	}
	switch {
	case r.Flattens && image.Layering.PlainFrom == 0:
		s.setLayerStatus(image.Layering.Layer, LayerHidden, 0)
		image.Layering, image.InheritedFrom = Layering{}, 0
	case r.Flattens || len(leaving) > 0:
		s.layerTransfers.Set(r.File, LayerTransfer{Leaving: leaving, EndsInheritance: r.Flattens})
	}
	s.moveHome(&image, placed.HomeUnit)
	return nil
}

// VersionCopy is one version of the extent of a Move, with its layered addresses.
type VersionCopy struct {
	Move
	// Base is the source's handle of what the target reads before this copy. The first version has none, and a zeroed target.
	Base base.LayerHandle
}

// ListVersionCopies returns the copies that a running move of an image needs, in their order.
func (s *State) ListVersionCopies(id base.FileID, move Move) (copies []VersionCopy) {
	image, _ := s.findFileOrDeleted(id)
	birth, _ := s.births.find(id, move.Source.Range.Start)
	if !image.isBirthLayered(birth) { // Only the head sees it, through a handle if it is inherited.
		move.Source = s.findVisibleExtent(s.getFileView(image), move.Source.Range.Start).Clip(move.Source.Range)
		return []VersionCopy{{Move: move}}
	}
	var homeHandle base.LayerHandle
	for layerID := range s.layersByFile.ScanFrom(id, birth) {
		layer, version := s.GetLayer(layerID), VersionCopy{move, homeHandle}
		source, _ := layer.FindHandle(move.Source.Unit)
		target, _ := layer.FindHandle(move.Target.Unit)
		if parent := s.GetLayer(layer.Parent); parent.File == id && parent.ID >= birth {
			version.Base, _ = parent.FindHandle(move.Source.Unit)
		}
		if version.Source.Storage = source.GetAddress(move.Source.Storage); copies == nil {
			homeHandle = source
		} else {
			version.Target.Storage = target.GetAddress(move.Target.Storage)
		}
		copies = append(copies, version)
	}
	return copies
}
