package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// The units' tables have the snapshots and clones that were made after the restored state, but neither their names nor
// their own extents. Nothing says that they were deleted, so a restore gives them new names instead of merging their layers.

// recoveredPrefix begins those names. The id of the layer or file follows.
const recoveredPrefix = "recovered-"

// wasOpenOrLater reports whether the restored state had yet to freeze layer, or to create it. It precedes hideLayers.
func (l *layerRestore) wasOpenOrLater(layer Layer) bool {
	return layer.ID > l.lastKnownLayer || layer.ID == l.previousHeads[layer.File] || layer.Status == LayerPrepared
}

// listRecoverableLayers returns the later layers of l.fileIDs that no unit has begun to remove, oldest first in each file.
func (l *layerRestore) listRecoverableLayers() (layers []LayerID) {
	for _, id := range l.fileIDs {
		for _, layer := range l.ListLayers(id) {
			if l.wasOpenOrLater(layer) && len(layer.Handles) > 0 && !l.isDeleted(layer.ID) {
				layers = append(layers, layer.ID)
			}
		}
	}
	return layers
}

// hasAllHandles reports whether layer has a handle on the unit of every extent that it sees.
func (s *State) hasAllHandles(layer LayerID) (hasAll bool) {
	hasAll = true
	s.tileView(s.getLayerView(layer), allBlocks, func(extent base.Extent) bool {
		handle, _ := base.SplitAddress(extent.Storage)
		hasAll = extent.State == base.NoneData || handle != unassignedHandle
		return hasAll
	})
	return hasAll
}

// recoverClones creates an image for each file that only the tables have, if it descends from a known one. A template precedes its clones.
func (l *layerRestore) recoverClones(recoverable []LayerID) error {
	for index, id := range recoverable {
		layer := l.GetLayer(id)
		isNewest := index+1 == len(recoverable) || l.GetLayer(recoverable[index+1]).File != layer.File
		if _, isKnown := l.findFileOrDeleted(layer.File); isKnown || !isNewest {
			continue
		}
		parent := l.findAncestor(id, func(ancestor Layer) bool { return ancestor.File != layer.File })
		template, hasTemplate := l.findFileOrDeleted(parent.File)
		if _, isLost := l.lostLayers[parent.ID]; !hasTemplate || isLost || l.isDeleted(parent.ID) || !l.hasAllHandles(parent.ID) {
			l.report.UnmappedImageCount++
			continue
		}
		if snapshot, isFound := l.files.Get(parent.Snapshot); isFound {
			template = snapshot
		}
		clone := l.newClone(layer.File, findUnusedName(uint64(layer.File), func(name string) bool {
			_, isUsed := l.entriesByName.Get(RootID, name)
			return isUsed
		}), template, parent.ID)
		l.invalidateSaves(&clone, File{Image: Image{HasHadGuest: true}})
		if err := l.addClone(&clone, layer.ListUnits()[0]); err != nil {
			return err
		}
		l.report.RecoveredPaths = append(l.report.RecoveredPaths, clone.Image.Name)
	}
	return nil
}

// recoverSnapshots makes a snapshot of each of recoverable that is older than the parent of its image's new head.
func (l *layerRestore) recoverSnapshots(recoverable []LayerID) {
	for _, id := range recoverable {
		layer := l.GetLayer(id)
		image, isFound := l.files.Get(layer.File)
		if !isFound || image.LinkCount == 0 || id >= l.findNewestLayer(image.ID, l.tables...).ID {
			continue
		}
		lacksHandle := func(unit base.UnitID) bool { return !slices.Contains(layer.ListUnits(), unit) }
		if slices.ContainsFunc(l.GetLayer(layer.Parent).ListUnits(), lacksHandle) || !l.hasAllHandles(id) {
			l.report.IncompletePaths = append(l.report.IncompletePaths, image.Image.Name)
			continue
		}
		name := findUnusedName(uint64(id), func(name string) bool {
			_, isUsed := l.snapshotsByName.Get(image.ID, name)
			return isUsed
		})
		l.report.RecoveredPaths = append(l.report.RecoveredPaths, l.addSnapshot(image, SnapshotSpec{Name: name}, id, nil).Image.Name)
	}
	l.report.IncompletePaths = slices.Compact(l.report.IncompletePaths)
}

func findUnusedName(id uint64, isUsed func(name string) bool) string {
	name := fmt.Sprint(recoveredPrefix, id)
	for suffix := 2; isUsed(name); suffix++ {
		name = fmt.Sprint(recoveredPrefix, id, "-", suffix)
	}
	return name
}

// renewContentIDs gives a new id to each snapshot whose content the restore may have changed, so that no backup takes it for its base.
func (l *layerRestore) renewContentIDs(input ArchiveRestoreInput) {
	isUncertain := func(id base.UnitID) bool {
		unit := input.Units[id]
		return unit.IsOld || !input.ReleasesAreas && unit.Zeroing.StartedIndex > l.last.Archive.Position.Index
	}
	l.walkFilesAndSnapshots(func(filePath string, file File) {
		if file.IsSnapshot() && (slices.ContainsFunc(l.ListFileUnits(file), isUncertain) || slices.Contains(l.report.DetachedPaths, filePath) ||
			len(l.listUnmappedUnits(&l.cleared, file))+len(l.listUnmappedUnits(&l.missing, file)) > 0) {
			file.Layering.ContentID = l.computeContentID(file.ID)
			l.files.Set(file.ID, file)
		}
	})
}
