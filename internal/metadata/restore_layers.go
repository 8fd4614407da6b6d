package metadata

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// layerRestore rebuilds the layers of the files for which a unit's table is older or newer than the state.
//
// The tables win, since they say where the saved writes are. A row keeps its content until it is deleted, so a snapshot
// stays if it has all its rows. Later rows become snapshots and clones again (restore_recovery.go), unless the operator discards
// the later changes. Every other row becomes a hidden layer, and an image gets a new head under its newest.
// The leader adds that head to the units as it does for a rollback, and the usual cleanup then merges the hidden layers.
type layerRestore struct {
	*storageReset
	tables []layerTable
	// fileIDs have a mismatch, in ascending order. previousHeads are their heads in the state.
	fileIDs       []base.FileID
	previousHeads map[base.FileID]LayerID
	// lastKnownLayer is the highest id that the state has issued.
	lastKnownLayer LayerID
	// lostLayers lack a usable row on some unit. Their values list those of these units that are
	// not older than the state, on which the home of their extents may have later data.
	lostLayers map[LayerID][]base.UnitID
	// staleRows are left out of tables (restore_stale_rows.go).
	staleRows LayerRows
	report    LayerReport
}

// LayerReport lists the paths that a restore affects because the units' layer tables differ from the state.
type LayerReport struct {
	// NewerPaths are the images of which a unit that is not old has other layers. They keep the writes to those.
	NewerPaths []string
	// DeletedSnapshotPaths lack a layer on some unit.
	DeletedSnapshotPaths []string
	// DetachedPaths have holes where they inherited from a snapshot that a unit no longer has.
	DetachedPaths []string
	// RevertedPaths were relocated, flattened or deleted later, so the units have dropped the layers with their overwrites.
	RevertedPaths []string
	// RecoveredPaths are the new names of the snapshots and clones that only the tables have.
	RecoveredPaths []string
	// IncompletePaths are the images with a later snapshot that is not recovered, because it lacks a row on one of its units.
	IncompletePaths []string
	// UnmappedImageCount counts the later images with layers of which the state maps no extent.
	UnmappedImageCount int
	// HasNewerLayers also covers the files that the state does not have.
	HasNewerLayers bool
}

// restoreLayers follows unmapStorage, and precedes the abandonment of the prepared layers.
func (r *storageReset) restoreLayers(input ArchiveRestoreInput) (LayerReport, error) {
	l := &layerRestore{storageReset: r, lostLayers: map[LayerID][]base.UnitID{}, staleRows: LayerRows{}, previousHeads: map[base.FileID]LayerID{}, lastKnownLayer: r.last.Layer}
	defer l.renewContentIDs(input)
	defer l.scheduleStaleRowErasure()
	for _, id := range r.units.Keys() {
		if unit, isPresent := input.Units[id]; isPresent {
			l.compareTable(id, unit)
		} else {
			r.dropUnitLayers(id)
		}
	}
	// A generation orders the layers of every history, so two restores of one backup must not issue the same.
	r.last.Layer = max(r.last.Layer+restoreIdentifierGap, LayerID(getFirstIdentifier(input.Term)))
	slices.Sort(l.fileIDs)
	l.fileIDs = slices.Compact(l.fileIDs)
	slices.Sort(l.report.NewerPaths)
	l.report.NewerPaths = slices.Compact(l.report.NewerPaths)
	if len(l.fileIDs) == 0 {
		return l.report, nil
	}
	l.adoptRows()
	l.reserveStaleHandles()
	var recoverable []LayerID
	if !input.ReleasesAreas {
		recoverable = l.listRecoverableLayers()
	}
	if err := l.recoverClones(recoverable); err != nil {
		return l.report, err
	}
	l.detachClones()
	for _, id := range l.fileIDs {
		if image, isFound := l.files.Get(id); isFound && l.hasLostOverwrites(image) {
			l.report.RevertedPaths = append(l.report.RevertedPaths, image.Image.Name)
			l.report.NewerPaths = slices.DeleteFunc(l.report.NewerPaths, func(path string) bool { return path == image.Image.Name })
		}
		l.hideLayers(id)
	}
	l.dropLayersWithoutRows()
	for _, id := range l.fileIDs {
		if err := l.addHead(id); err != nil {
			return l.report, err
		}
		r.undo.Commit()
	}
	l.recoverSnapshots(recoverable)
	return l.report, nil
}

func (l *layerRestore) compareTable(id base.UnitID, unit ArchivedUnit) {
	rows := unit.LayerRows
	if unit.AreLayersUnknown {
		rows = l.ListLayerRows(base.LayerLive, l.layersByHandle.Values(id)...)[id]
	}
	var isStale map[base.FileID]bool
	if unit.IsOld {
		l.detachReturnedClones(newLayerTable(id, rows))
		isStale = l.findStaleFiles(newLayerTable(id, rows))
	}
	l.staleRows[id] = slices.DeleteFunc(slices.Clone(rows), func(row base.LayerRow) bool { return !isStale[row.File] })
	rows = slices.DeleteFunc(slices.Clone(rows), func(row base.LayerRow) bool { return isStale[row.File] })
	t := newLayerTable(id, rows)
	t.isOld = unit.IsOld
	l.tables = append(l.tables, t)
	for _, row := range t.byHandle {
		// An old disk may precede the copy home of extents that are plain now. A new head reads them through this row again.
		image, _ := l.files.Get(row.File)
		if unit.IsOld && row.PageCount > 0 && LayerID(row.Generation) == image.Layering.Layer && l.GetClusterVersion() >= base.ClusterVersion8 {
			l.addFile(row.File)
		}
	}
	for _, mismatch := range l.CompareLayerTable(id, rows) {
		l.addFile(mismatch.File)
		if parent := l.GetLayer(t.getParent(t.byLayer[mismatch.Layer])); parent.Status == LayerRemoving { // It gets a further child.
			l.addFile(parent.File)
		}
		if row := t.byLayer[mismatch.Layer]; row.State == base.LayerAbsent || row.State == base.LayerDeleted {
			newerUnits := l.lostLayers[mismatch.Layer]
			if !unit.IsOld {
				newerUnits = append(newerUnits, id)
			}
			l.lostLayers[mismatch.Layer] = newerUnits
		}
		if unit.IsOld {
			continue
		}
		l.report.HasNewerLayers = true
		if image, isFound := l.files.Get(mismatch.File); isFound {
			l.report.NewerPaths = append(l.report.NewerPaths, image.Image.Name)
		}
	}
}

func (l *layerRestore) addFile(id base.FileID) {
	image, _ := l.files.Get(id)
	l.fileIDs, l.previousHeads[id] = append(l.fileIDs, id), image.Layering.Layer
}

// adoptRows gives the layers of l.fileIDs exactly the handles and the ancestors that the tables have.
func (l *layerRestore) adoptRows() {
	for _, id := range l.fileIDs {
		l.layerTransfers.Delete(id)
		for _, layer := range l.ListLayers(id) {
			for _, assigned := range layer.Handles {
				l.layersByHandle.Delete(assigned.Unit, assigned.Handle)
			}
			layer.Handles = nil
			l.layers.Set(layer.ID, layer)
		}
	}
	var adopted []LayerID
	for _, t := range l.tables {
		for _, id := range slices.Sorted(maps.Keys(t.byLayer)) {
			row := t.byLayer[id]
			if _, isRestored := slices.BinarySearch(l.fileIDs, row.File); !isRestored {
				continue
			}
			layer, isKnown := l.layers.Get(id)
			if !isKnown {
				layer = Layer{ID: id, File: row.File, Status: LayerHidden}
				l.layersByFile.Set(row.File, id, None{})
			}
			layer.Handles = append(slices.Clip(layer.Handles), UnitHandle{t.unit, row.Handle})
			l.layers.Set(id, layer)
			l.layersByHandle.Set(t.unit, row.Handle, id)
			l.last.Layer, adopted = max(l.last.Layer, id), append(adopted, id)
		}
	}
	slices.Sort(adopted)
	for _, id := range slices.Compact(adopted) {
		l.adoptParent(l.GetLayer(id))
	}
}

// adoptParent gives layer the ancestors that it has on all its units, unless its own parent explains them. Each table
// lacks those that were merged, or that had no handle there, so it shows a part of one chain, whose ids descend.
func (l *layerRestore) adoptParent(layer Layer) {
	var parents []LayerID
	isExpected := true
	for _, t := range l.tables {
		if row, hasRow := t.byLayer[layer.ID]; hasRow {
			parents, isExpected = append(parents, t.getParent(row)), isExpected && l.hasExpectedParent(t, row, layer)
		}
	}
	if isExpected {
		return
	}
	if parent := l.GetLayer(layer.Parent); parent.ID != 0 {
		l.requestCleanup(parent.File)
	}
	chain := []LayerID{0, layer.ID}
	for _, parent := range parents {
		for ; parent != 0; parent = l.GetLayer(parent).Parent {
			chain = append(chain, parent)
		}
	}
	slices.Sort(chain)
	chain = slices.Compact(chain)
	for index, id := range chain[1:] {
		l.setLayerParent(id, chain[index])
	}
}

func (s *State) setLayerParent(id, parent LayerID) {
	layer := s.GetLayer(id)
	s.layersByParent.Delete(layer.Parent, id)
	if layer.Parent = parent; parent != 0 {
		s.layersByParent.Set(parent, id, None{})
	}
	s.layers.Set(id, layer)
}

func (s *State) isLayerAncestor(ancestor, id LayerID) bool {
	return s.findAncestor(id, func(layer Layer) bool { return layer.ID == ancestor }).ID == ancestor
}

// findNewestLayer returns the highest layer of a file that has a row and is deleted on no unit, or the zero Layer.
func (l *layerRestore) findNewestLayer(id base.FileID, tables ...layerTable) Layer {
	for _, layer := range slices.Backward(l.ListLayers(id)) {
		if slices.ContainsFunc(tables, func(t layerTable) bool { return t.hasRow(layer.ID) }) && !l.isDeleted(layer.ID) {
			return layer
		}
	}
	return Layer{}
}

func (l *layerRestore) isDeleted(id LayerID) bool {
	return slices.ContainsFunc(l.tables, func(t layerTable) bool { return t.byLayer[id].State == base.LayerDeleted })
}

// hasLostOverwrites reports whether a unit that is not old may have dropped layers of image without copying them home.
// It copies them only for the last layer of an image that is no clone, which then goes from all units.
func (l *layerRestore) hasLostOverwrites(image File) bool {
	if !image.IsClone() && !slices.ContainsFunc(l.ListLayers(image.ID), func(layer Layer) bool { return len(layer.Handles) > 0 }) {
		return false
	}
	newest := l.findNewestLayer(image.ID, l.tables...)
	return slices.ContainsFunc(l.tables, func(t layerTable) bool {
		// A later layer has had a row on the unit of each of the state's extents, so the image has left this one.
		if _, hasExtents := l.usage.Get(image.ID, t.unit); hasExtents && newest.ID > l.lastKnownLayer && !t.isOld && l.findNewestLayer(image.ID, t).ID == 0 {
			return true
		}
		hasLostHead := slices.Contains(l.lostLayers[image.Layering.Layer], t.unit) && l.findNewestLayer(image.ID, t).ID < image.Layering.Layer
		isNewestFrozen := !t.isOld && t.hasRow(newest.ID) && slices.ContainsFunc(l.layersByParent.Keys(newest.ID), func(child LayerID) bool {
			return t.hasRow(child) && l.GetLayer(child).File != image.ID // Only that clone has kept it.
		})
		return hasLostHead || isNewestFrozen || slices.ContainsFunc(l.ListLayers(image.ID), func(layer Layer) bool {
			row := t.byLayer[layer.ID] // Another unit has deleted it, as the source of a relocation does.
			return layer.ID > newest.ID && row.State == base.LayerLive && row.PageCount > 0
		})
	})
}

// detachClones ends the inheritance of each clone that would otherwise read the later data of its template.
func (l *layerRestore) detachClones() {
	isDetached := map[base.FileID]bool{}
	for _, file := range slices.Concat(l.files.Values(), l.deletedFiles.Values(), l.hiddenFiles.Values()) {
		parent, newest := file.Layering.Parent, l.findNewestLayer(file.ID, l.tables...).ID
		isDetached[file.ID] = parent != 0 && (len(l.lostLayers[parent]) > 0 || newest != 0 && !l.isLayerAncestor(parent, newest))
	}
	l.walkFilesAndSnapshots(func(filePath string, file File) {
		if slices.ContainsFunc(l.getLayerView(file.Layering.Layer).levels, func(level Layer) bool { return isDetached[level.File] }) {
			l.report.DetachedPaths = append(l.report.DetachedPaths, filePath)
		}
	})
	for id, isTrue := range isDetached {
		if isTrue {
			l.changeFileOrDeleted(id, func(file *File) { file.Layering.Parent, file.InheritedFrom = 0, 0 })
		}
	}
}

// changeFileOrDeleted changes a file that may be deleted or hidden.
func (s *State) changeFileOrDeleted(id base.FileID, change func(*File)) {
	for _, files := range [...]*table.Map[base.FileID, File]{&s.files, &s.deletedFiles, &s.hiddenFiles} {
		if file, isFound := files.Get(id); isFound {
			change(&file)
			files.Set(id, file)
		}
	}
}

// hideLayers hides all layers of a file but those of its intact snapshots, and deletes the other snapshots.
func (l *layerRestore) hideLayers(id base.FileID) {
	for _, layer := range l.ListLayers(id) {
		_, isLost := l.lostLayers[layer.ID]
		snapshot, err := l.GetSnapshot(layer.Snapshot)
		if err == nil && !isLost {
			continue
		}
		if err == nil {
			_, _ = DeleteSnapshot{File: snapshot.ID, Force: true}.apply(l.State) // It fails only where GetSnapshot does.
			l.report.DeletedSnapshotPaths = append(l.report.DeletedSnapshotPaths, snapshot.Image.Name)
		}
		if layer.Status == LayerLive {
			l.changeFileOrDeleted(cmp.Or(layer.Snapshot, id), func(file *File) { file.Layering.Layer = 0 })
		}
		l.setLayerStatus(layer.ID, LayerHidden, 0)
	}
}

// dropLayersWithoutRows keeps only those from which a clone inherits extents.
func (l *layerRestore) dropLayersWithoutRows() {
	isInherited := map[LayerID]bool{}
	for _, file := range slices.Concat(l.files.Values(), l.deletedFiles.Values(), l.hiddenFiles.Values()) {
		isInherited[file.Layering.Parent] = true
	}
	for _, id := range l.fileIDs {
		for _, layer := range l.ListLayers(id) {
			if layer = l.GetLayer(layer.ID); len(layer.Handles) > 0 || layer.Status == LayerLive || isInherited[layer.ID] {
				continue
			}
			for _, child := range l.layersByParent.Keys(layer.ID) {
				l.setLayerParent(child, layer.Parent)
			}
			l.setLayerParent(layer.ID, 0)
			l.layers.Delete(layer.ID)
			l.layersByFile.Delete(id, layer.ID)
			if layer.Parent != 0 {
				l.requestCleanup(l.GetLayer(layer.Parent).File)
			}
		}
	}
}

// includeOldHead makes newest a descendant of the head that the old table t has, if the other units have merged that since.
func (l *layerRestore) includeOldHead(t layerTable, newest Layer) {
	old := l.findNewestLayer(newest.File, t)
	if old.ID == 0 || len(old.Handles) > 1 || l.isLayerAncestor(old.ID, newest.ID) {
		return
	}
	successor := l.findAncestor(newest.ID, func(layer Layer) bool { return layer.Parent < old.ID })
	shared := l.findAncestor(old.ID, func(layer Layer) bool { return layer.ID == successor.Parent || len(layer.Handles) > 1 })
	if successor.ID > old.ID && !t.hasRow(successor.ID) && shared.ID == successor.Parent { // Otherwise a rollback lies between them.
		l.setLayerParent(successor.ID, old.ID)
	}
}

// addHead leaves an image plain if it has no layer and inherits nothing.
func (l *layerRestore) addHead(id base.FileID) error {
	image, isFound := l.files.Get(id)
	if l.requestCleanup(id); !isFound {
		return nil
	}
	newest := l.findNewestLayer(id, l.tables...)
	for _, t := range l.tables {
		l.includeOldHead(t, newest)
	}
	parent := image.Layering.Parent
	for _, layer := range l.ListLayers(id) { // Without any row, a snapshot or an inherited layer can remain.
		if !l.isDeleted(layer.ID) {
			parent = layer.ID
		}
	}
	if parent = cmp.Or(newest.ID, parent); parent == 0 && !l.layersByFile.HasGroup(id) {
		image.Layering = Layering{}
		l.dropAllBirths(id)
		l.files.Set(id, image)
		return nil
	}
	// A rollback is repeated, unless a later layer shows that it has finished.
	target := l.GetLayer(image.Layering.RollbackTarget)
	isRollingBack := target.Snapshot != 0 && newest.ID <= l.previousHeads[id]
	if isRollingBack {
		parent = target.ID
	}
	head, err := l.addLayer(id, parent, l.listHeadUnits(image, parent))
	if err != nil {
		return fmt.Errorf("image %q: %w", image.Image.Name, err)
	}
	l.setLayerStatus(head.ID, LayerLive, 0)
	if image.Layering.Layer = head.ID; !isRollingBack {
		image.Layering.PlainFrom, image.Layering.RollbackTarget = head.ID, head.ID
	}
	l.files.Set(id, image)
	return nil
}

// listHeadUnits returns the units of all that image sees. It clears the extents on units without layers, from which the image has moved.
func (l *layerRestore) listHeadUnits(image File, parent LayerID) (units []base.UnitID) {
	for _, id := range l.usage.Keys(image.ID) {
		if unit, _ := l.units.Get(id); unit.checkSupportsLayers() == nil {
			units = append(units, id)
			continue
		}
		for _, extent := range slices.Collect(l.committed.scan(image.ID, allBlocks)) {
			if extent.Unit == id {
				l.cleared.replace(image.ID, extent)
				l.freeExtents(image.ID, extent.Range)
			}
		}
	}
	for _, level := range l.getLayerView(image.Layering.Parent).levels {
		inherited := l.usage.Keys(level.File)
		units = append(units, slices.DeleteFunc(inherited, func(id base.UnitID) bool {
			unit, _ := l.units.Get(id)
			return unit.checkSupportsLayers() != nil
		})...)
	}
	for layer := l.GetLayer(parent); layer.ID != 0; layer = l.GetLayer(layer.Parent) {
		units = append(units, layer.ListUnits()...)
	}
	return units
}
