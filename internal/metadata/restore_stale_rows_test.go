package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// The old rows of the clone descend from those of its template, which has left the unit and has a later snapshot.
func TestOldTableSaysNothingAboutAFlattenedCloneThatHasStayed(t *testing.T) {
	for _, deletedPaths := range [][]string{nil, {"clone@later"}} {
		f := newFixture(t, 2)
		image := f.createImageOn("image", 1)
		clone := f.createClone(f.createSnapshot(image, "base"), "clone")
		f.writeExtent(clone, 1)
		f.moveImage(BeginRelocation{File: clone, Destination: 1})
		rows := f.listExpectedRows(1)
		f.moveImage(BeginRelocation{File: clone, Flattens: true})
		f.runCleanups()
		f.moveImage(BeginRelocation{File: image, Destination: 2})
		f.createSnapshot(image, "later")
		expected, expectedOwn := f.mapExtent(image, 0), f.mapExtent(clone, 1)
		if deletedPaths != nil {
			f.createSnapshot(clone, "later")
		}

		requireEqual(f, "report", f.restoreOldTable(rows), LayerReport{DeletedSnapshotPaths: deletedPaths})
		requireEqual(f, "extents", []base.Extent{f.mapExtent(image, 0), f.mapExtent(clone, 1)}, []base.Extent{expected, expectedOwn})
		requireEqual(f, "units", f.ListFileAndHandleUnits(f.mustGetFile(image)), []base.UnitID{2})
		f.requireLayersRemovable()
	}
}
