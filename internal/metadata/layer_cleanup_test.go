package metadata

import (
	"fmt"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// A full unit cannot zero the later extents, so the rollback must end without that once no snapshot has them.
func TestRollbackFreesSpaceBeforeItsZeroing(t *testing.T) {
	f := newFixture(t, 1)
	image := f.createImageOn("image", 1)
	target := f.createSnapshot(image, "target")
	f.writeExtent(image, 1)
	later := f.createSnapshot(image, "later")
	f.writeExtent(image, 2)
	mustApply(f, BeginRollback{Snapshot: target, Force: true})
	head := f.mustGetFile(image).Layering.Layer
	mustApply(f, AdvanceRollback{image, head, allBlocks})
	requireEqual(f, "bytes without the plain extent", f.GetAllocatedBytes(image), 2*DefaultExtentSize)

	removeLayers := func() (count int) {
		for _, id := range f.ListDeletedFiles() {
			mustApply(f, ReclaimFile{id})
		}
		for layer, isFound := f.FindRemovableLayer(image); isFound; layer, isFound = f.FindRemovableLayer(image) {
			mustApply(f, BeginLayerRemoval{layer.ID})
			mustApply(f, ForgetLayer{layer.ID})
			count++
		}
		return count
	}
	requireEqual(f, "removed heads", removeLayers(), 1)
	requireEqual(f, "extents to zero", len(f.ListRollbackExtents(image, 0)), 1)
	mustApply(f, DeleteSnapshot{File: later})
	mustApply(f, DeleteSnapshot{File: target})
	requireEqual(f, "removed snapshots, without the target", removeLayers(), 1)
	requireEqual(f, "extents to zero without the later snapshot", len(f.ListRollbackExtents(image, 0)), 0)
	mustApply(f, FinishRollback{image, head})
	requireEqual(f, "bytes of the target", f.GetAllocatedBytes(image), DefaultExtentSize)
	f.runCleanups()
}

// newMergedImage returns an image whose only snapshot has been merged into its head, but not copied home.
func (f *fixture) newMergedImage() base.FileID {
	image := f.createImageOn("image", 1)
	snapshot := f.createSnapshot(image, "deleted")
	layer := f.mustGetFile(snapshot).Layering.Layer
	mustApply(f, DeleteSnapshot{File: snapshot})
	mustApply(f, ReclaimFile{snapshot})
	mustApply(f, BeginLayerRemoval{layer})
	mustApply(f, ForgetLayer{layer})
	return image
}

func TestImageLeavesAUnitOnWhichItsCopyHomeIsPending(t *testing.T) {
	f := newFixture(t, 2)
	image := f.newMergedImage()
	f.moveImage(BeginRelocation{File: image, Destination: 2})
	requireEqual(f, "units", f.ListFileAndHandleUnits(f.mustGetFile(image)), []base.UnitID{2})
	f.runCleanups()
	requireEqual(f, "layering", f.mustGetFile(image).Layering, Layering{})
}

func TestLayersEndOnlyOnceEveryExtentIsPlain(t *testing.T) {
	f := newFixture(t, 1)
	image := f.newMergedImage()
	requireError(f, FinishLayerCleanup{image, f.GetCleanupNumber(image)}, ErrLayersChanged)
	f.createSnapshot(image, "later")
	requireError(f, MakeExtentsPlain{File: image, Ranges: []base.FileRange{f.ListHomeCopies(image, allBlocks)[0].Range}}, ErrLayersChanged)
}

func TestOldDiskIsReadThroughItsHeadWhereExtentsHaveBecomePlain(t *testing.T) {
	f := newFixture(t, 1)
	image := f.newMergedImage()
	rows := f.listExpectedRows(1)
	rows[0].PageCount, rows[0].BlockCount = 1, 1
	mustApply(f, MakeExtentsPlain{File: image, Ranges: []base.FileRange{f.ListHomeCopies(image, allBlocks)[0].Range}})
	requireEqual(f, "report", f.restoreOldTable(rows), LayerReport{})
	requireEqual(f, "is plain", getHandle(f.mapExtent(image, 0)) == base.PlainHandle, false)
	f.requireLayersRemovable()
}

func TestBatchOfALayeredRelocationHasFewVersions(t *testing.T) {
	const snapshotCount, extentCount = 255, 8
	f := newFixture(t, 2)
	image := f.createImageOn("image", 1)
	for index := range extentCount {
		f.writeExtent(image, 2*index)
	}
	for index := range snapshotCount {
		f.createSnapshot(image, fmt.Sprint("snapshot", index))
	}
	var versionCount int
	for _, move := range mustApply(f, BeginRelocation{File: image, Destination: 2, MaxBytes: 1 << 40, CopiesLayers: true}).Moves {
		versionCount += len(f.ListVersionCopies(image, move))
	}
	requireEqual(f, "versions", versionCount, maxMovesPerRelocation)
}
