package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

func (f *layerFixture) advanceSpread(snapshot base.FileID) (isDone bool) {
	f.t.Helper()
	isDone, err := f.AdvanceSpread(f.t.Context(), snapshot)
	f.check(err)
	return isDone
}

func TestClonesOfASpreadSnapshotUseEveryUnit(t *testing.T) {
	f := newLayerFixture(t, 3)
	template := f.addImage(metadata.Placement{})
	f.writeBytes(template, newExtentRange(1), 1)
	snapshot := f.addSnapshot(template)
	f.writeBytes(template, newExtentRange(1), 2)
	for !f.advanceSpread(snapshot) {
		f.replaceLeader()
	}
	specs := make([]metadata.CloneSpec, 500)
	for index := range specs {
		specs[index].Name = fmt.Sprint("clone", index)
	}
	f.check(f.CloneSnapshot(t.Context(), snapshot, specs))
	clonesByUnit := map[base.UnitID][]base.FileID{}
	for _, clone := range f.Clone().ListClones(snapshot) {
		require.Equal(t, f.listUnitsOfFiles(clone.ID), []base.UnitID{clone.HomeUnit})
		clonesByUnit[clone.HomeUnit] = append(clonesByUnit[clone.HomeUnit], clone.ID)
	}
	require.Equal(t, len(clonesByUnit), 3)
	for unit, clones := range clonesByUnit {
		if len(clones) < 150 {
			t.Errorf("unit %d has %d of 500 clones", unit, len(clones))
		}
		for _, clone := range clones[:2] {
			f.contents[clone] = slices.Clone(f.contents[snapshot])
		}
		f.writeBytes(clones[0], base.NewRange(newExtentRange(1).Start, 512), byte(10+unit))
	}
	f.deleteFile(template)
	f.waitForCleanups()
	f.requireAllContents()
}

func TestCopyThatIsWrittenBeforeItsSnapshotGetsNoClones(t *testing.T) {
	f := newLayerFixture(t, 2)
	template := f.addImage(metadata.Placement{})
	f.writeBytes(template, firstBlock, 1)
	snapshot := f.addSnapshot(template)
	f.advanceSpread(snapshot)
	written := f.Clone().ListClones(snapshot)[0].ID
	f.contents[written] = slices.Clone(f.contents[snapshot])
	f.writeBytes(written, firstBlock, 2)
	f.addSnapshot(written)
	_, err := f.AdvanceSpread(t.Context(), snapshot)
	f.requireError(err, metadata.ErrExists)
	f.check(relocateFully(f, f.Coordinator, metadata.BeginRelocation{File: written, Flattens: true}))
	for range 4 {
		f.addClone(snapshot)
	}
	f.requireAllContents()
}
