package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// CloneSpec names a new clone in the root directory.
type CloneSpec struct {
	Name string
	// Verifier, if set, lets HasClones recognize a repeated request.
	Verifier *Verifier
	// IsCopy makes it the start of a copy of the snapshot; see SpreadStep.
	IsCopy bool
}

// HasClones reports whether an earlier request has created all of specs.
func (s *State) HasClones(specs []CloneSpec) bool {
	return !slices.ContainsFunc(specs, func(spec CloneSpec) bool {
		file, _ := s.Lookup(RootID, spec.Name)
		return spec.Verifier == nil || !file.wasCreatedWith(*spec.Verifier)
	})
}

// ListClones returns the direct clones of a snapshot and of its copies, or those of all layers of an image, oldest first.
func (s *State) ListClones(id base.FileID) (clones []File) {
	parents := s.layersByFile.Keys(id)
	if file, _ := s.files.Get(id); file.IsSnapshot() {
		parents = []LayerID{file.Layering.Layer}
		for _, other := range s.listFlatCopies(id) {
			parents = append(parents, other.Layering.Layer)
		}
	}
	for _, parent := range parents {
		for child := range s.layersByParent.Scan(parent) {
			if clone, _ := s.files.Get(s.GetLayer(child).File); clone.Layering.Parent == parent {
				clones = append(clones, clone)
			}
		}
	}
	slices.SortFunc(clones, func(a, b File) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(clones, func(a, b File) bool { return a.ID == b.ID })
}

// FindCloneParent returns the snapshot from which clone was made, unless that has been deleted.
func (s *State) FindCloneParent(clone File) (Snapshot, bool) {
	snapshot, err := s.GetSnapshot(s.GetLayer(clone.Layering.Parent).Snapshot)
	return snapshot, err == nil
}

// listParentUnits returns the units on which the layers of a clone depend on its parent.
// A restore from an old disk can leave the parent without a handle on some of those.
func (s *State) listParentUnits(clone File) []base.UnitID {
	units := s.GetLayer(clone.Layering.Parent).ListUnits()
	if s.GetClusterVersion() < base.ClusterVersion8 {
		return units
	}
	return append(units, s.listParentUnitsWithoutHandle(clone)...)
}

func (s *State) listParentUnitsWithoutHandle(clone File) (units []base.UnitID) {
	parent := s.GetLayer(clone.Layering.Parent)
	for _, unit := range s.GetLayer(clone.Layering.Layer).ListUnits() {
		hasHandle := func(layer Layer) bool { return slices.Contains(layer.ListUnits(), unit) }
		if parent.ID != 0 && !hasHandle(parent) && (s.findAncestor(parent.ID, hasHandle).ID != 0 || s.hasVisibleExtent(s.getLayerView(parent.ID), unit)) {
			units = append(units, unit)
		}
	}
	return units
}

// PrepareClones adds a head under Snapshot, or under one of its copies, for each of Specs. The caller puts
// them on the units, and applies CreateClones or AbandonLayers.
type PrepareClones struct {
	Snapshot base.FileID
	Specs    []CloneSpec
}

// PreparedClone is one clone between PrepareClones and CreateClones. Its head has its file id.
type PreparedClone struct {
	CloneSpec
	Head LayerID
}

func (c PrepareClones) estimateCost(*State) (Cost, error) { return Cost(len(c.Specs)), nil }

func (c PrepareClones) apply(s *State) (prepared []PreparedClone, err error) {
	if len(c.Specs) == 0 || len(c.Specs) > MaxClonesPerCommand {
		return nil, fmt.Errorf("%w: a request makes 1 to %d clones, not %d", ErrInvalid, MaxClonesPerCommand, len(c.Specs))
	}
	snapshot, err := s.GetSnapshot(c.Snapshot)
	if err != nil {
		return nil, err
	}
	sources, err := s.newCloneSources(snapshot)
	if err != nil {
		return nil, err
	}
	for _, spec := range c.Specs {
		_, found, err := s.findEntry(RootID, spec.Name)
		if found {
			err = fmt.Errorf("%q %w", spec.Name, ErrExists)
		}
		source := snapshot
		if spec.IsCopy {
			err = cmp.Or(err, s.checkClonable(snapshot))
		} else {
			source = sources.selectNext()
		}
		if err = cmp.Or(err, s.checkImagePath(RootID, spec.Name)); err != nil {
			return nil, err
		}
		s.last.File++
		head, err := s.addLayer(s.last.File, source.Layering.Layer, nil)
		if err != nil {
			return nil, err
		}
		prepared = append(prepared, PreparedClone{spec, head.ID})
	}
	return prepared, nil
}

// CreateClones creates all of Clones as images, or none. Their layers are durable on the units.
type CreateClones struct {
	Snapshot base.FileID
	Clones   []PreparedClone
}

func (c CreateClones) estimateCost(*State) (Cost, error) { return Cost(len(c.Clones)), nil }

func (c CreateClones) apply(s *State) (None, error) {
	snapshot, err := s.GetSnapshot(c.Snapshot)
	if err != nil {
		return None{}, err
	}
	sources := append(s.listFlatCopies(c.Snapshot), snapshot)
	for _, prepared := range c.Clones {
		head, err := s.getPreparedLayer(prepared.Head)
		if err != nil {
			return None{}, err
		}
		index := slices.IndexFunc(sources, func(source Snapshot) bool { return head.Parent == source.Layering.Layer && head.File != source.ImageID })
		if index < 0 {
			return None{}, fmt.Errorf("%w: layer %d is not that of a clone of %q", ErrLayersChanged, head.ID, snapshot.Image.Name)
		}
		clone := s.newClone(head.File, prepared.Name, snapshot.File, head.Parent)
		clone.Layering.Layer, clone.CreateVerifier = head.ID, prepared.Verifier
		// The clone depends on the snapshot's units anyway, so its own extents start there too.
		if err := s.addClone(&clone, append(head.ListUnits(), sources[index].HomeUnit)[0]); err != nil {
			return None{}, err
		}
		s.setLayerStatus(head.ID, LayerLive, 0)
		if prepared.IsCopy {
			s.recordCopy(c.Snapshot, clone)
		}
	}
	return None{}, nil
}

// newClone returns an image without a head that inherits from layer parent, and has the size of template.
func (s *State) newClone(id base.FileID, name string, template File, parent LayerID) File {
	return File{
		ID: id, Type: TypeRegular, Mode: imageMode, LinkCount: 1, Size: template.Size,
		AccessTime: s.now, ModifyTime: s.now, CreateTime: s.now, Placement: template.Placement, SectorSize: template.SectorSize,
		IsImage: true, Image: Image{Name: name}, HasHashedSerial: true, Layering: Layering{Parent: parent},
	}
}

func (s *State) addClone(clone *File, home base.UnitID) error {
	if _, err := s.addEntry(RootID, clone.Image.Name, *clone); err != nil {
		return err
	}
	s.setHomeUnit(clone, home)
	s.storeChanged(clone)
	return nil
}
