package coordinator

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

func TestSnapshotDeletionKeepsAllocationsThatNoDiscardFollows(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	f.check(f.AllocateRange(t.Context(), f.getRequester(image), image, base.FileRange{End: layeredImageSize}))
	snapshot := f.addSnapshot(image)
	f.discardRange(image, newExtentRange(1).Join(newExtentRange(2)))
	f.check(f.AllocateRange(t.Context(), f.getRequester(image), image, newExtentRange(2)))
	f.deleteFile(snapshot)
	f.requireNoLayers()
	f.requireAllContents()
	require.Equal(t, f.Clone().GetAllocatedBytes(image), layeredImageSize-metadata.DefaultExtentSize)
}

func TestDiscardFreesWhatOnlyADeletedSnapshotHasSeen(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	f.writeBytes(image, newExtentRange(0), 1)
	f.addSnapshot(image)
	f.writeBytes(image, newExtentRange(1).Join(newExtentRange(2)), 2)
	later := f.addSnapshot(image)
	f.writeBytes(image, base.FileRange{End: layeredImageSize}, 3)
	f.deleteFile(later)
	f.waitForCleanups()
	f.discardRange(image, newExtentRange(1))
	require.Equal(t, f.Clone().GetAllocatedBytes(image), layeredImageSize-metadata.DefaultExtentSize)
	f.requireAllContents()
	f.addSnapshot(image)
	f.writeBytes(image, newExtentRange(2), 4)
	f.requireAllContents()
}

func TestDeletingTheLastSnapshotAddsNoPage(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	h := f.addHost("host").attachImage(image)
	for index := range 3 {
		f.check(h.writeMediated(image, Segment{newExtentRange(index).Start, newBlock(1)}))
	}
	snapshot := f.addSnapshot(image)
	h.getWriteLayout(image, firstBlock)
	f.deleteFile(snapshot)
	h.waitForRecall() // It follows the copy.
	f.check(f.recordPoolSizes(f.listUnitsWithLayers()))
	require.Equal(t, f.Clone().GetPoolSpace().Layers, 0)
}
