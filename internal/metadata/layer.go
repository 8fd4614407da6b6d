package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// An image and its snapshots share the image's extents. Each of them reads through one layer, and
// the units redirect a write through a layer so that its ancestors do not see it (docs/layers.md).
//
// The layers form a forest. A snapshot freezes the image's layer, its head, and adds a new head under it.
// A clone and a rollback add a head under a snapshot's layer. An extent's birth is the head at its commit.
// A layer sees the extents of its file whose birth is at most its ID, and in their gaps what Layering.Parent sees.
//
// A layer is written only while it is a head. It has a handle on each unit on which its parent has
// one, so on a unit its parent is either the same layer or none. Only a restore leaves hidden layers that
// lack such a handle (restore_layers.go); the parent on that unit is then the nearest ancestor that has one.

// LayerID identifies a layer. A later layer has a higher one, so a child's exceeds its parent's. 0 is none.
type LayerID uint64

// Limits of layers.
const (
	MaxSnapshotsPerImage = 256
	MaxCloneDepth        = 16
	MaxImagesPerGroup    = 16
	MaxClonesPerCommand  = 1024
)

// Layering is the part of a File that snapshots and clones need. It is zero for a file without layers.
type Layering struct {
	// Layer is the head of an image, or the frozen layer of a snapshot. It is 0 once the file is reclaimed.
	Layer LayerID
	// PlainFrom is the lowest birth of the extents that no snapshot sees. Those are addressed without a handle.
	PlainFrom LayerID
	// Parent is the layer of another file from which a clone inherits extents.
	Parent LayerID
	// RollbackTarget is the snapshot's layer from BeginRollback until FinishRollback. It is the
	// head itself if a restore has added that, so that the rollback only puts it on the units.
	RollbackTarget LayerID
	// SnapshotName is empty unless the file is a snapshot.
	SnapshotName string
	// ContentID is set for a snapshot, unless that is from before cluster version 8.
	ContentID base.ContentID `since:"8"`
	// ImageChange is, for a snapshot, the File.Change that its image keeps until it changes. It is 0 if that is unknown.
	ImageChange uint64 `since:"8"`
}

// IsLayered reports whether f is read through a layer.
func (f File) IsLayered() bool { return f.Layering.Layer != 0 }

// IsSnapshot reports whether f is the read-only file of a snapshot.
func (f File) IsSnapshot() bool { return f.Layering.SnapshotName != "" }

// IsClone reports whether f inherits extents from another image.
func (f File) IsClone() bool { return f.Layering.Parent != 0 }

// LayerStatus is the stage of a layer's life. It only advances.
type LayerStatus uint8

const (
	// LayerPrepared is empty, and may or may not be on its units.
	LayerPrepared LayerStatus = iota
	// LayerLive is the Layering.Layer of one file.
	LayerLive
	// LayerHidden is read only by its descendants, and gets no new children.
	LayerHidden
	// LayerRemoving may be deleted on its units. It has at most one child, of the same file.
	LayerRemoving
)

// UnitHandle is the handle of a layer on one unit.
type UnitHandle struct {
	Unit   base.UnitID
	Handle base.LayerHandle
}

// Layer is one node of the forest.
type Layer struct {
	ID LayerID
	// File is the image that has written it. That may be deleted, or a clone that is being created.
	File   base.FileID
	Parent LayerID
	Status LayerStatus
	// Snapshot is the file that reads a frozen layer, while that is LayerLive.
	Snapshot base.FileID
	Handles  []UnitHandle
}

// unassignedHandle is in no unit's table, so I/O through it fails instead of reaching the extent's home.
const unassignedHandle = base.MaxLayerHandle

// FindHandle returns the handle of l on unit.
func (l Layer) FindHandle(unit base.UnitID) (base.LayerHandle, bool) {
	for _, assigned := range l.Handles {
		if assigned.Unit == unit {
			return assigned.Handle, true
		}
	}
	return unassignedHandle, false
}

// ListUnits returns the units on which l has a handle.
func (l Layer) ListUnits() (units []base.UnitID) {
	for _, assigned := range l.Handles {
		units = append(units, assigned.Unit)
	}
	return units
}

// GetLayer returns the layer with the given id, or the zero Layer.
func (s *State) GetLayer(id LayerID) Layer {
	layer, _ := s.layers.Get(id)
	return layer
}

// ListLayers returns the layers that an image has written, oldest first.
func (s *State) ListLayers(image base.FileID) (layers []Layer) {
	for id := range s.layersByFile.Scan(image) {
		layers = append(layers, s.GetLayer(id))
	}
	return layers
}

// HasLayers reports whether any layer has a handle on unit.
func (s *State) HasLayers(unit base.UnitID) bool { return s.layersByHandle.HasGroup(unit) }

// FindLayerByHandle returns the layer that has handle on unit.
func (s *State) FindLayerByHandle(unit base.UnitID, handle base.LayerHandle) (LayerID, bool) {
	return s.layersByHandle.Get(unit, handle)
}

// LayerRows are the rows for SET LAYERS on each unit, parents first.
type LayerRows map[base.UnitID][]base.LayerRow

func (s *State) newLayerRow(layer Layer, assigned UnitHandle, state base.LayerState) base.LayerRow {
	row := base.LayerRow{Handle: assigned.Handle, File: layer.File, Generation: uint64(layer.ID), State: state}
	s.findAncestor(layer.Parent, func(ancestor Layer) bool {
		handle, found := ancestor.FindHandle(assigned.Unit)
		if found {
			row.Parent = handle
		}
		return found
	})
	return row
}

// ListLayerRows returns the rows that give layers state on their units.
func (s *State) ListLayerRows(state base.LayerState, layers ...LayerID) LayerRows {
	rows := LayerRows{}
	for _, id := range layers {
		layer := s.GetLayer(id)
		for _, assigned := range layer.Handles {
			rows[assigned.Unit] = append(rows[assigned.Unit], s.newLayerRow(layer, assigned, state))
		}
	}
	return rows
}

// ListNewLayerRows returns the rows that put new layers on their units. A parent precedes its child where it
// is a root, because a head gets its handle on a further unit together with its first child.
func (s *State) ListNewLayerRows(layers ...LayerID) LayerRows {
	rows := LayerRows{}
	for _, id := range layers {
		parent := s.GetLayer(s.GetLayer(id).Parent)
		for _, assigned := range parent.Handles {
			if row := s.newLayerRow(parent, assigned, base.LayerLive); row.Parent == base.PlainHandle && parent.Snapshot == 0 {
				rows[assigned.Unit] = append(rows[assigned.Unit], row)
			}
		}
		for unit, own := range s.ListLayerRows(base.LayerLive, id) {
			rows[unit] = append(rows[unit], own...)
		}
	}
	return rows
}

// addLayer adds a prepared layer of file under parent, with handles on the units of parent and on units.
func (s *State) addLayer(file base.FileID, parent LayerID, units []base.UnitID) (Layer, error) {
	s.last.Layer++
	layer := Layer{ID: s.last.Layer, File: file, Parent: parent}
	s.layersByFile.Set(file, layer.ID, None{})
	s.preparedLayers.Set(layer.ID, None{})
	if parent != 0 {
		s.layersByParent.Set(parent, layer.ID, None{})
	}
	return s.assignHandles(layer, slices.Concat(s.GetLayer(parent).ListUnits(), units))
}

// assignHandles gives layer a handle on each of units on which it has none, and stores it.
func (s *State) assignHandles(layer Layer, units []base.UnitID) (Layer, error) {
	for _, id := range units {
		if _, found := layer.FindHandle(id); found {
			continue
		}
		unit, _ := s.units.Get(id)
		if err := unit.checkSupportsLayers(); err != nil {
			return layer, err
		}
		handle := s.findUnusedHandle(id)
		if handle == unassignedHandle {
			return layer, fmt.Errorf("%w: unit %q has %d layers", ErrLimit, unit.Name, unassignedHandle-1)
		}
		s.layersByHandle.Set(id, handle, layer.ID)
		layer.Handles = append(slices.Clip(layer.Handles), UnitHandle{id, handle})
	}
	s.layers.Set(layer.ID, layer)
	return layer, nil
}

// findUnusedHandle returns unassignedHandle if unit has no other. It continues after the highest handle while it can.
func (s *State) findUnusedHandle(unit base.UnitID) base.LayerHandle {
	highest, found := s.layersByHandle.Floor(unit, unassignedHandle)
	if found && highest.Key+1 < unassignedHandle {
		return highest.Key + 1
	}
	unused := base.PlainHandle + 1
	for handle := range s.layersByHandle.Scan(unit) {
		if handle != unused {
			break
		}
		unused++
	}
	return unused
}

func (u Unit) checkSupportsLayers() error {
	switch {
	case u.ThirdParty:
		return fmt.Errorf("%w: unit %q is a third-party target; relocate the image first", ErrLayered, u.Name)
	case u.Size > base.MaxLayeredUnitSize:
		return fmt.Errorf("%w: unit %q exceeds %d bytes; relocate the image first", ErrLayered, u.Name, uint64(base.MaxLayeredUnitSize))
	default:
		return nil
	}
}

// setLayerStatus advances a layer. A hidden one leaves work for the cleanup of its file.
func (s *State) setLayerStatus(id LayerID, status LayerStatus, snapshot base.FileID) {
	layer := s.GetLayer(id)
	layer.Status, layer.Snapshot = status, snapshot
	s.layers.Set(id, layer)
	s.preparedLayers.Delete(id)
	if status == LayerHidden {
		s.requestCleanup(layer.File)
	}
}

// AbandonLayers hides those of Layers that are still prepared.
type AbandonLayers struct {
	Layers []LayerID
}

func (c AbandonLayers) apply(s *State) (None, error) {
	s.abandonLayers(c.Layers)
	return None{}, nil
}

func (s *State) abandonLayers(ids []LayerID) {
	for _, id := range ids {
		if _, found := s.preparedLayers.Get(id); found {
			s.setLayerStatus(id, LayerHidden, 0)
		}
	}
}

// getPreparedLayer fails if a layer has been abandoned.
func (s *State) getPreparedLayer(id LayerID) (Layer, error) {
	if _, found := s.preparedLayers.Get(id); !found {
		return Layer{}, fmt.Errorf("%w: layer %d is not prepared", ErrLayersChanged, id)
	}
	return s.GetLayer(id), nil
}

// dropUnitLayers takes the handles on a unit that is being removed from the layers. Only deleted files have extents there.
func (s *State) dropUnitLayers(unit base.UnitID) {
	for _, id := range s.layersByHandle.Values(unit) {
		layer := s.GetLayer(id)
		layer.Handles = slices.DeleteFunc(slices.Clone(layer.Handles), func(assigned UnitHandle) bool { return assigned.Unit == unit })
		s.layers.Set(id, layer)
	}
	s.layersByHandle.DeleteGroup(unit)
	s.layerBytes.Delete(unit)
	for _, id := range s.hiddenFiles.Keys() {
		s.dropUnitExtents(id, unit)
	}
}

// RecordLayerBytes records the size of the pool in which Unit keeps the data of its layers. It ignores a unit without layers.
type RecordLayerBytes struct {
	Unit      base.UnitID
	ByteCount uint64
}

func (c RecordLayerBytes) apply(s *State) (None, error) {
	if s.HasLayers(c.Unit) {
		s.layerBytes.Set(c.Unit, c.ByteCount)
	}
	return None{}, nil
}

// These return None only because Command requires a result.
var _ = []Command[None]{AbandonLayers{}, RecordLayerBytes{}}

// checkUnlayered refuses an operation that layers do not support yet.
func checkUnlayered(file File, operation string) error {
	switch {
	case file.IsSnapshot():
		return fmt.Errorf("%w: snapshot %q cannot be %s", ErrLayered, file.Image.Name, operation)
	case file.IsClone():
		return fmt.Errorf("%w: image %q is a clone, and cannot be %s", ErrLayered, file.Image.Name, operation)
	case file.IsLayered():
		return fmt.Errorf("%w: image %q cannot be %s until its snapshots and their clones are deleted and merged", ErrLayered, file.Image.Name, operation)
	default:
		return nil
	}
}
