package metadata

import (
	"cmp"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// FileUsage is the space that a snapshot or an image has added to the earlier snapshots of that image.
type FileUsage struct {
	File File
	// ExtentBytes is the size of the extents that were allocated meanwhile, and PoolBytes that of the redirected overwrites.
	ExtentBytes, PoolBytes uint64
}

// ListFileUsages returns the usage of each snapshot of image, oldest first, and then its own. poolBytes has that of each layer.
// The space of a deleted snapshot counts for the next one, and inherited extents count for the template.
func (s *State) ListFileUsages(image File, poolBytes map[LayerID]uint64) (usages []FileUsage) {
	for _, snapshot := range s.ListSnapshots(image.ID) {
		usages = append(usages, FileUsage{File: snapshot.File})
	}
	snapshots, usages := usages, append(usages, FileUsage{File: image})
	findUsage := func(id LayerID) *FileUsage {
		index, _ := slices.BinarySearchFunc(snapshots, id, func(usage FileUsage, id LayerID) int { return cmp.Compare(usage.File.Layering.Layer, id) })
		return &usages[index]
	}
	for r, birth := range s.births.tile(image.ID, base.WholeFile()) {
		for extent := range s.committed.scan(image.ID, r) {
			findUsage(birth).ExtentBytes += extent.Range.Intersect(r).Length()
		}
	}
	for id := range s.layersByFile.Scan(image.ID) {
		findUsage(id).PoolBytes += poolBytes[id]
	}
	return usages
}

// SumPoolBytes returns the sum of poolBytes over the layers of image.
func (s *State) SumPoolBytes(image base.FileID, poolBytes map[LayerID]uint64) (sum uint64) {
	for id := range s.layersByFile.Scan(image) {
		sum += poolBytes[id]
	}
	return sum
}
