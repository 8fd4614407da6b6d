package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A rollback takes effect with BeginRollback, and the image is blocked until FinishRollback. In between the leader
// puts the new head on the units, and zeroes through it the extents that only later snapshots see. The image keeps its size.

// CauseRollback revokes the attachments of an image that is rolled back.
const CauseRollback RevocationCause = "image rolled back"

func (f File) checkNotRollingBack() error {
	if f.Layering.RollbackTarget != 0 {
		return ErrRollingBack
	}
	return nil
}

// BeginRollback replaces the head of a snapshot's image by a new one under that snapshot. Every layout of the image conflicts.
type BeginRollback struct {
	Snapshot base.FileID
	// Force rolls the image back although it is in use.
	Force bool
}

// CheckRollback returns the error that command would fail with, except for a conflict.
func (s *State) CheckRollback(command BeginRollback) error {
	snapshot, err := s.GetSnapshot(command.Snapshot)
	if err != nil {
		return err
	}
	image, _ := s.files.Get(snapshot.ImageID)
	if err := s.checkDataUnused(image); err != nil && !command.Force {
		return err
	}
	return cmp.Or(s.checkAvailable(image), s.checkHandleUnitsReady(image), s.checkLayersAtRest(image.ID))
}

func (c BeginRollback) apply(s *State) (None, error) {
	snapshot, _ := s.GetSnapshot(c.Snapshot)
	image, _ := s.files.Get(snapshot.ImageID)
	if err := cmp.Or(s.CheckRollback(c), s.CheckNoLayouts(image.ID)); err != nil {
		return None{}, err
	}
	// The old head has a handle wherever an extent is not plain.
	units := s.GetLayer(image.Layering.Layer).ListUnits()
	if s.GetClusterVersion() >= base.ClusterVersion8 {
		units = slices.DeleteFunc(units, func(unit base.UnitID) bool { return !s.hasFrozenStorage(image, unit) })
	}
	head, err := s.addLayer(image.ID, snapshot.Layering.Layer, units)
	if err != nil {
		return None{}, err
	}
	s.revokeAllAttachments(image.ID, CauseRollback)
	s.breakClaims(image.ID, allBlocks, "")
	s.freeOrphans(image.ID, allBlocks)
	s.setLayerStatus(image.Layering.Layer, LayerHidden, 0)
	s.setLayerStatus(head.ID, LayerLive, 0)
	image, _ = s.files.Get(image.ID)
	image.Layering.Layer, image.Layering.RollbackTarget = head.ID, snapshot.Layering.Layer
	image.Image.HasPartialImport = false
	s.storeModified(&image)
	return None{}, nil
}

// hasFrozenStorage reports whether unit has an earlier layer of image, or an extent that is not plain. Otherwise a handle of
// the head there may be from a failed snapshot, and the unit may lack the space to store any layer.
func (s *State) hasFrozenStorage(image File, unit base.UnitID) bool {
	for _, layer := range s.ListLayers(image.ID) {
		if _, found := layer.FindHandle(unit); found && layer.ID < image.Layering.Layer {
			return true
		}
	}
	for extent := range s.committed.scan(image.ID, allBlocks) {
		for _, birth := range s.births.tile(image.ID, extent.Range) {
			if extent.Unit == unit && image.isBirthLayered(birth) {
				return true
			}
		}
	}
	return false
}

// ListRollbackExtents returns the next extents, from start on, that the rollback of an image must zero, with their layered addresses.
func (s *State) ListRollbackExtents(id base.FileID, start base.FileOffset) []base.Extent {
	image, _ := s.files.Get(id)
	extents := s.listLaterExtents(image, rangeFrom(start))
	head := s.GetLayer(image.Layering.Layer)
	for index, extent := range extents {
		handle, _ := head.FindHandle(extent.Unit)
		extents[index].Storage = handle.GetAddress(extent.Storage)
	}
	return extents
}

// listLaterExtents returns the first extents in bounds that a layer after the rollback's target may see.
func (s *State) listLaterExtents(image File, bounds base.FileRange) []base.Extent {
	return s.listExtentsByBirth(image.ID, bounds, maxExtentsPerStep, func(birth LayerID) bool {
		return image.Layering.RollbackTarget != 0 && birth > image.Layering.RollbackTarget && birth < image.Layering.PlainFrom
	})
}

// AdvanceRollback precedes the zeroing of the ListRollbackExtents in Zeroed, and records them as discarded.
// It first frees a bounded number of the plain extents, and reports whether none remain. Head is durable on its units.
type AdvanceRollback struct {
	File   base.FileID
	Head   LayerID
	Zeroed base.FileRange
}

func (AdvanceRollback) estimateCost(*State) (Cost, error) { return maxExtentsPerStep, nil }

func (c AdvanceRollback) apply(s *State) (isDone bool, err error) {
	image, _ := s.files.Get(c.File)
	if image.Layering.RollbackTarget == 0 || image.Layering.Layer != c.Head {
		return false, fmt.Errorf("%w: image %q is not being rolled back to layer %d", ErrLayersChanged, image.Image.Name, c.Head)
	}
	if !s.freeExtentsBornFrom(c.File, image.Layering.PlainFrom) {
		return false, nil
	}
	for _, extent := range s.listLaterExtents(image, c.Zeroed) {
		s.recordDiscards(image, extent.Range)
	}
	return true, nil
}

// lowerPlainFrom follows the removal of a layer. During a rollback, the extents that only it saw are then freed instead of zeroed.
func (s *State) lowerPlainFrom(id base.FileID) {
	image, _ := s.files.Get(id)
	if image.Layering.RollbackTarget == 0 || s.GetClusterVersion() < base.ClusterVersion8 {
		return
	}
	newest, _ := s.layersByFile.Floor(id, image.Layering.Layer-1)
	image.Layering.PlainFrom = min(image.Layering.PlainFrom, max(newest.Key, image.Layering.RollbackTarget)+1)
	s.files.Set(id, image)
}

// FinishRollback frees a bounded number of the plain extents, which only the old head saw, and ends the rollback
// once none remain. Head is durable on its units, and so is the zeroing of ListRollbackExtents.
type FinishRollback struct {
	File base.FileID
	Head LayerID
}

func (FinishRollback) estimateCost(*State) (Cost, error) { return maxExtentsPerStep, nil }

func (c FinishRollback) apply(s *State) (isDone bool, err error) {
	image, _ := s.files.Get(c.File)
	if image.Layering.RollbackTarget == 0 {
		return true, nil
	}
	if image.Layering.Layer != c.Head {
		return false, fmt.Errorf("%w: layer %d is not the head of image %q", ErrLayersChanged, c.Head, image.Image.Name)
	}
	if isDone = s.freeExtentsBornFrom(c.File, image.Layering.PlainFrom); isDone {
		image.Layering.RollbackTarget = 0
		s.files.Set(image.ID, image) // BeginRollback has counted the change.
	}
	return isDone, nil
}
