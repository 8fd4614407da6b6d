package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func TestRestoreProtectsAnUnrecordedBackup(t *testing.T) {
	f := newFixture(t, 1)
	if _, err := f.PrepareRestore(f.newRestoreInput(nil)); err != nil {
		t.Fatal(err)
	}
	requireEqual(f, "protected backup count", len(f.ListProtectedBackups(f.now.Time())), 1)
}

func TestRestoreMapsNoProvisionalExtent(t *testing.T) {
	f := newFixture(t, 1)
	file := f.createImage("vm")
	mustApply(f, newWriteLayout(f.attachImage(f.connectNative("host"), file, "guest"), file, 0, 1))
	requireEqual(f, "provisional range count", len(f.GroupProvisionalRanges(f.ListUnits()[0].ID)["vm"]), 1)
	_, err := f.PrepareRestore(f.newRestoreInput(nil))
	require.NoError(t, err)
	f.requireConsistent()
	requireEqual(f, "state of the block", f.getReadState(file, 0), base.NoneData)
}

func TestRestoreOutdatesEverySave(t *testing.T) {
	f := newFixture(t, 1)
	file := f.createImage("vm")
	saveTime := f.now + oneSecond
	f.now = saveTime + oneSecond
	_, err := f.PrepareRestore(f.newRestoreInput(nil))
	require.NoError(t, err)
	image := f.mustGetFile(file).Image
	for _, intent := range []Intent{{SaveTime: saveTime}, {SaveTime: saveTime, Save: GuestSave{FileTime: saveTime}}} {
		requireEqual(f, "the save is outdated", image.isKnownToBeOutdated(intent), true)
	}
}

func TestRestoreOfAnOldDiskKeepsThePositionInTheReuseLog(t *testing.T) {
	f := newFixture(t, 1)
	mustApply(f, MarkZeroed{Unit: f.ListUnits()[0].ID, Record: RecordOpen})
	expected := f.ListUnits()[0].ZeroingCount
	_, err := f.PrepareRestore(f.newRestoreInput(nil))
	require.NoError(t, err)
	requireEqual(f, "record count", f.ListUnits()[0].ZeroingCount, expected)
}
