package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A clone's writes to inherited extents go to its template's units. Spreading a snapshot gives it a copy on each
// other unit, among which new clones are placed. A copy is an ordinary image: a clone that gets a snapshot before
// any write, and is then flattened. State.snapshotCopies records that the two snapshots are equal.

// snapshotCopy links the image of a copy to its original snapshot.
type snapshotCopy struct {
	// Change is that of the watched image at its creation.
	Change uint64
	// Snapshot is the image's first snapshot, if no write has preceded that.
	Snapshot base.FileID
}

// SpreadStep is the next action for the copy of a snapshot on one unit.
type SpreadStep struct {
	Unit base.UnitID
	Name string
	// Image is 0 until the clone exists.
	Image       base.FileID
	HasSnapshot bool
}

// FindSpreadStep returns the zero SpreadStep once every unit in service that can store a snapshot has its extents or a copy.
// It fails if the only others are units that the leader has not taken over yet.
func (s *State) FindSpreadStep(snapshot Snapshot) (SpreadStep, error) {
	template, _ := s.files.Get(snapshot.ImageID)
	var readinessErr error
	for _, unit := range s.listAllocatableUnits() {
		if slices.Contains(s.ListFileUnits(snapshot.File), unit.ID) || unit.checkSupportsLayers() != nil || unit.Status != UnitInService {
			continue
		}
		if slices.ContainsFunc(s.listFlatCopies(snapshot.ID), func(other Snapshot) bool { return other.HomeUnit == unit.ID }) {
			continue
		}
		if err := s.checkUnitReady(unit); err != nil {
			readinessErr = err
			continue
		}
		if snapshot.Placement.Striped { // Its clone would be striped too, and could not be relocated.
			return SpreadStep{}, fmt.Errorf("%w: %q is striped, so its clones use all units already", ErrInvalid, snapshot.Image.Name)
		}
		name := fmt.Sprintf("%s.%s.%s", template.Image.Name, snapshot.Name, unit.Name)
		image, _ := s.Lookup(RootID, name) // The creation of the clone reports an invalid name.
		if image.ID == 0 {
			return SpreadStep{Unit: unit.ID, Name: name}, nil
		}
		link, isLinked := s.snapshotCopies.Get(snapshot.ID, image.ID)
		_, hasSnapshot := s.files.Get(link.Snapshot)
		if !isLinked || !hasSnapshot && (link.Snapshot != 0 || link.Change != image.Change) {
			return SpreadStep{}, fmt.Errorf("image %q %w, and is not known to equal %q; rename or delete it", name, ErrExists, snapshot.Image.Name)
		}
		if image.IsClone() { // Otherwise it is complete, and has been relocated.
			return SpreadStep{unit.ID, name, image.ID, hasSnapshot}, nil
		}
	}
	return SpreadStep{}, readinessErr
}

// recordCopy follows the creation of clone, which it makes watched.
func (s *State) recordCopy(original base.FileID, clone File) {
	for _, id := range s.snapshotCopies.Keys(original) {
		if _, found := s.files.Get(id); !found {
			s.snapshotCopies.Delete(original, id)
		}
	}
	clone.IsWatched = true
	s.files.Set(clone.ID, clone)
	s.snapshotCopies.Set(original, clone.ID, snapshotCopy{Change: clone.Change})
}

// recordCopySnapshot does nothing unless image is an unchanged copy without a snapshot.
func (s *State) recordCopySnapshot(image File, snapshot base.FileID) {
	original := s.GetLayer(image.Layering.Parent).Snapshot
	if link, found := s.snapshotCopies.Get(original, image.ID); found && link == (snapshotCopy{Change: image.Change}) {
		s.snapshotCopies.Set(original, image.ID, snapshotCopy{link.Change, snapshot})
	}
}

// listFlatCopies returns the snapshots that equal original, and that do not inherit from it.
func (s *State) listFlatCopies(original base.FileID) (copies []Snapshot) {
	for id, link := range s.snapshotCopies.Scan(original) {
		image, _ := s.files.Get(id)
		if snapshot, err := s.GetSnapshot(link.Snapshot); err == nil && !image.IsClone() {
			copies = append(copies, snapshot)
		}
	}
	return copies
}

// checkClonable fails while a snapshot can get no clone.
func (s *State) checkClonable(snapshot Snapshot) error {
	for _, id := range s.ListFileAndHandleUnits(snapshot.File) {
		if unit, _ := s.units.Get(id); unit.Draining {
			return fmt.Errorf("%w: unit %q of snapshot %q is being drained; wait for that", ErrLayered, unit.Name, snapshot.Image.Name)
		}
	}
	if len(s.getLayerView(snapshot.Layering.Layer).levels) > MaxCloneDepth {
		return fmt.Errorf("%w: %q already inherits from %d levels of images", ErrLimit, snapshot.Image.Name, MaxCloneDepth)
	}
	return cmp.Or(s.checkHandleUnitsReady(snapshot.File), s.checkLayersAtRest(snapshot.ImageID))
}

// cloneSources places the clones of one command among equal snapshots.
type cloneSources struct {
	state     *State
	snapshots []Snapshot
	// addedWeights has the placement weight that the command has given each unit so far.
	addedWeights map[base.UnitID]uint64
}

// newCloneSources fails if neither original nor a copy can get a clone.
func (s *State) newCloneSources(original Snapshot) (cloneSources, error) {
	snapshots := slices.DeleteFunc(append([]Snapshot{original}, s.listFlatCopies(original.ID)...), func(snapshot Snapshot) bool { return s.checkClonable(snapshot) != nil })
	if len(snapshots) == 0 {
		return cloneSources{}, s.checkClonable(original)
	}
	return cloneSources{s, snapshots, map[base.UnitID]uint64{}}, nil
}

// selectNext returns the snapshot whose home has the highest placement score.
func (c cloneSources) selectNext() Snapshot {
	getScore := func(snapshot Snapshot) uint64 {
		unit, _ := c.state.units.Get(snapshot.HomeUnit)
		return c.state.getPlacementScore(unit, c.addedWeights[unit.ID])
	}
	selected := slices.MaxFunc(c.snapshots, func(a, b Snapshot) int { return cmp.Compare(getScore(a), getScore(b)) })
	c.addedWeights[selected.HomeUnit] += 1 + uint64(File{IsImage: true, HomeUnit: selected.HomeUnit, Size: selected.Size}.getPlacementWeight())
	return selected
}

// forgetCopies is part of a restore, which may have changed the data of either snapshot.
func (s *State) forgetCopies() {
	for _, row := range slices.Collect(s.snapshotCopies.All()) {
		s.snapshotCopies.Delete(row.Group, row.Key)
	}
}
