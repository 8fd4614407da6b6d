package metadata

import "testing"

func TestLostUnitWithOnlyUnusedHandlesBlocksOnlyChangesOfLayers(t *testing.T) {
	f := newFixture(t, 2)
	image := mustApply(f, CreateImage{Directory: RootID, Name: "image", Size: 1 << 30, Placement: Placement{Striped: true}}).ID
	extents := []int{0, 1}
	if f.writeExtent(image, 0).Unit != f.mustGetFile(image).HomeUnit {
		extents = []int{1, 0}
	}
	f.writeExtent(image, 1)
	snapshot, spilled := f.createSnapshot(image, "first"), f.mapExtent(image, extents[1])
	requireEqual(f, "paths of a unit with an extent", len(f.ListUnitPaths(spilled.Unit)), 2)
	mustApply(f, FreeZeroExtents{File: image, Ranges: RangeSet{f.committed.findExtentOrGap(image, spilled.Range.Start).Range}})
	clone := f.createClone(snapshot, "clone")
	mustApply(f, SuspendUnit{Unit: spilled.Unit})

	requireEqual(f, "paths of a unit without extents", f.ListUnitPaths(spilled.Unit), nil)
	requireEqual(f, "availability of the snapshot", f.checkAvailable(f.mustGetFile(snapshot)), nil)
	requireEqual(f, "availability of the image", f.checkAvailable(f.mustGetFile(image)), nil)
	requireError(f, BeginRollback{Snapshot: snapshot}, ErrUnitUnavailable)
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: "second"}}}, ErrUnitUnavailable)
	mustApply(f, LeaveLostHome{File: clone, IsUnitRemoval: true})
	mustApply(f, RemoveUnit{Unit: spilled.Unit})
	f.requireConsistent()
	f.createSnapshot(clone, "second")
	f.requireLayersRemovable()
}
