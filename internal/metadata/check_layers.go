package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// checkLayers verifies the forest, its indexes, and that every file can address what it sees.
func (c *checker) checkLayers() {
	var handleCount, childCount, preparedCount int
	for _, layer := range c.layers.All() {
		c.checkLayer(layer)
		handleCount += len(layer.Handles)
		if layer.Parent != 0 {
			childCount++
		}
		if layer.Status == LayerPrepared {
			preparedCount++
		}
	}
	actual := [...]int{c.layersByFile.Len(), c.layersByHandle.Len(), c.layersByParent.Len(), c.preparedLayers.Len()}
	if expected := [...]int{c.layers.Len(), handleCount, childCount, preparedCount}; actual != expected {
		c.report("the indexes of the layers have %v rows, expected %v", actual, expected)
	}
	for _, file := range slices.Concat(c.files.Values(), c.deletedFiles.Values()) {
		if file.Layering != (Layering{}) {
			c.checkLayeredFile(file)
		}
	}
	for id := range c.hiddenFiles.All() {
		if !c.layersByFile.HasGroup(id) && c.GetCleanupNumber(id) == 0 {
			c.report("hidden file %d is leaked: it has no layer", id)
		}
	}
	for row := range c.snapshotsByName.All() {
		if snapshot, err := c.GetSnapshot(row.Value); err != nil || snapshot.ImageID != row.Group || snapshot.Name != row.Key {
			c.report("snapshot %q of image %d has no file", row.Key, row.Group)
		}
		if image, _ := c.files.Get(row.Group); image.LinkCount == 0 {
			c.report("snapshot %q has outlived image %d", row.Key, row.Group)
		}
	}
	c.checkBirths(&c.births, "birth")
	c.checkBirths(&c.discards, "recorded discard")
}

func (c *checker) checkBirths(births *birthMap, description string) {
	for row := range births.rows.All() {
		for extent := range c.committed.tile(row.Group, base.FileRange{Start: row.Key, End: row.Value.End}) {
			if extent.State == base.NoneData {
				c.report("offset %d of file %d has a %s but no extent", extent.Range.Start, row.Group, description)
			}
		}
	}
}

func (c *checker) checkLayer(layer Layer) {
	_, isListed := c.layersByFile.Get(layer.File, layer.ID)
	_, isChild := c.layersByParent.Get(layer.Parent, layer.ID)
	parent := c.GetLayer(layer.Parent)
	if !isListed || isChild != (layer.Parent != 0) || parent.ID != layer.Parent || parent.ID >= layer.ID {
		c.report("layer %d is not indexed, or has the invalid parent %d", layer.ID, layer.Parent)
	}
	for _, assigned := range layer.Handles {
		_, hasUnit := c.units.Get(assigned.Unit)
		if id, _ := c.FindLayerByHandle(assigned.Unit, assigned.Handle); id != layer.ID || !hasUnit {
			c.report("handle %d of unit %d does not belong to layer %d", assigned.Handle, assigned.Unit, layer.ID)
		}
	}
	reader, _ := c.findFileOrDeleted(max(layer.Snapshot, layer.File))
	if (layer.Status == LayerLive) != (reader.Layering.Layer == layer.ID) {
		c.report("layer %d has status %d, and file %d has layer %d", layer.ID, layer.Status, reader.ID, reader.Layering.Layer)
	}
	if (c.isRemovable(layer) || layer.Status == LayerRemoving) && c.GetCleanupNumber(layer.File) == 0 {
		c.report("layer %d is leaked: file %d has no cleanup", layer.ID, layer.File)
	}
	if child, hasAtMostOne := c.findOnlyChild(layer.ID); layer.Status == LayerRemoving && (!hasAtMostOne || child.ID != 0 && child.File != layer.File) {
		c.report("layer %d is being removed, but cannot merge into its children", layer.ID)
	}
	for _, unit := range parent.ListUnits() {
		if _, found := layer.FindHandle(unit); !found && layer.Status == LayerLive && !c.isTransferring(parent.File, unit) {
			c.report("layer %d has no handle on unit %d, unlike its parent", layer.ID, unit)
		}
	}
}

func (c *checker) checkLayeredFile(file File) {
	if !file.IsLayered() {
		return
	}
	layer := c.GetLayer(file.Layering.Layer)
	if _, isNamed := c.snapshotsByName.Get(layer.File, file.Layering.SnapshotName); layer.Status != LayerLive || file.IsSnapshot() && file.LinkCount > 0 && !isNamed {
		c.report("file %d has no live layer, or is a snapshot without a name", file.ID)
	}
	if file.IsSnapshot() && c.usage.HasGroup(file.ID) {
		c.report("snapshot %d owns storage", file.ID)
	}
	for _, ancestor := range c.getLayerView(layer.ID).levels[1:] {
		if _, hasOwner := c.findFileOrDeleted(ancestor.File); !hasOwner || ancestor.Status == LayerRemoving {
			c.report("file %d inherits from the missing layer %d", file.ID, ancestor.ID)
		}
	}
	for extent := range c.scanCommitted(file, allBlocks) {
		if handle, _ := base.SplitAddress(extent.Storage); handle == unassignedHandle {
			c.report("offset %d of file %d needs a handle on unit %d", extent.Range.Start, file.ID, extent.Unit)
		}
	}
}
