package metadata

import (
	"fmt"
	"slices"
)

// HasHadLayers reports whether a snapshot has ever been prepared. The units may then have redirected
// saved writes that an earlier state does not find, and have merged layers that it still reads.
func (s *State) HasHadLayers() bool { return s.last.Layer != 0 }

// NewInexactRestoreError explains why a cluster that HasHadLayers is not restored.
func NewInexactRestoreError(cause string) error {
	return fmt.Errorf("%w: the cluster has had snapshots, so only an exact restore from its archive is supported, but %s", ErrLayered, cause)
}

// checkLayersRestorable refuses a restore after which the layers of the state and of the units could differ.
func (s *State) checkLayersRestorable(input ArchiveRestoreInput) error {
	if !s.HasHadLayers() {
		return nil
	}
	for id, unit := range s.units.All() {
		restored, isPresent := input.Units[id]
		needsUnit := func(file File) bool { return file.IsLayered() && slices.Contains(s.ListFileUnits(file), id) }
		switch {
		case restored.Zeroing.StartedIndex > s.last.Archive.Position.Index:
			return NewInexactRestoreError(fmt.Sprintf("unit %q is newer than the metadata", unit.Name))
		case isPresent && !restored.IsOld && len(restored.ForeignRanges) == 0:
		case s.HasLayers(id) || slices.ContainsFunc(s.files.Values(), needsUnit):
			return NewInexactRestoreError(fmt.Sprintf("unit %q has layered images, and is missing or has an old disk", unit.Name))
		}
	}
	return nil
}
