package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// fillPool gives all free space to a new file.
func (f *fixture) fillPool(client Client, name string) base.FileID {
	file := f.createSharedFile(name)
	mustApply(f, newMediatedWrite(newRequester(client), file, 0, int(f.getAllocatableBytes()/base.BlockSize)))
	return file
}

func TestShortageIsTemporaryWhileADeletedFileCanBeReclaimed(t *testing.T) {
	f := newFixture(t, 2)
	client, other := f.connectNative("host0"), f.createSharedFile("other")
	deleted := f.fillPool(client, "deleted")
	mustApply(f, newWriteLayout(newRequester(client), deleted, 0, 1))
	write := newMediatedWrite(newRequester(client), other, 0, 1)
	requireError(f, write, ErrNoSpace)

	mustApply(f, Remove{Directory: RootID, Name: "deleted"})
	requireError(f, write, ErrSpacePending)
	requireEqual(f, "CheckCapacity is temporary", IsTemporary(f.CheckCapacity(other, 1)), true)

	// The layout of the deleted file cannot be fenced without this unit.
	mustApply(f, SuspendUnit{Unit: 3 - f.mustGetFile(other).HomeUnit})
	requireError(f, write, ErrNoSpace)
}

func TestShortageIsTemporaryDuringARelocation(t *testing.T) {
	f := newFixture(t, 2)
	client, moved := f.connectNative("host0"), f.createSharedFile("moved")
	mustApply(f, newMediatedWrite(newRequester(client), moved, 0, 1))
	mustApply(f, BeginRelocation{File: moved, Destination: 3 - f.mustGetFile(moved).HomeUnit, MaxBytes: testUnitSize})
	write := newMediatedWrite(newRequester(client), f.fillPool(client, "other"), 1<<20, 1<<20+1)
	requireError(f, write, ErrSpacePending)

	mustApply(f, EndRelocation{File: moved, Commit: true})
	f.zeroDirtySpace()
	mustApply(f, write)
}

func TestReclaimFreesAnOrphanBeforeTheLastStep(t *testing.T) {
	for _, version := range []base.ClusterVersion{base.ClusterVersion2, base.ClusterVersion3} {
		f := newFixture(t, 1)
		f.last.ClusterVersion = version
		client := f.connectNative("host0")
		file := mustApply(f, CreateImage{Directory: RootID, Name: "file", Size: 1 << 40, Shared: true, Placement: Placement{ExtentSize: base.BlockSize}}).ID
		for block := 2; block <= 2*maxExtentsPerStep; block += 2 {
			mustApply(f, newMediatedWrite(newRequester(client), file, block, block+1))
		}
		mustApply(f, newWriteLayout(newRequester(client), file, 0, 1))
		mustApply(f, RenewKey{client.ID, client.Key})
		f.confirmFences()
		mustApply(f, Remove{Directory: RootID, Name: "file"})
		requireEqual(f, "is done", mustApply(f, ReclaimFile{File: file}), true)
		mustApply(f, RaiseClusterVersion{base.ClusterVersion3})
		requireEqual(f, "allocated bytes", f.GetAllocatedBytes(file), 0)
	}
}

func TestDrainsMustFitTogether(t *testing.T) {
	const blockCount = testUnitSize * 3 / 5 / base.BlockSize
	f := newFixture(t, 2)
	writer := newRequester(f.connectNative("host0"))
	for _, name := range []string{"first", "second"} {
		mustApply(f, newMediatedWrite(writer, f.createSharedFile(name), 0, blockCount))
	}
	f.addUnit(testUnitSize)
	mustApply(f, DrainUnit{Unit: 1, Draining: true})
	requireError(f, DrainUnit{Unit: 2, Draining: true}, ErrNoSpace)
}

func TestDeletedFileOnASuspendedUnitDelaysNoAllocation(t *testing.T) {
	f := newFixture(t, 2)
	client, other := f.connectNative("host0"), f.createSharedFile("other")
	f.fillPool(client, "deleted")
	mustApply(f, Remove{Directory: RootID, Name: "deleted"})
	mustApply(f, SuspendUnit{Unit: 3 - f.mustGetFile(other).HomeUnit})
	requireError(f, newMediatedWrite(newRequester(client), other, 0, 1), ErrNoSpace)
}

func TestFreeSpaceOutOfServiceIsRecognized(t *testing.T) {
	f := newFixture(t, 1)
	requireEqual(f, "with the unit in service", f.IsFreeSpaceOutOfService(), false)
	mustApply(f, SuspendUnit{Unit: 1})
	requireEqual(f, "with the unit suspended", f.IsFreeSpaceOutOfService(), true)
}

func TestDrainNeedsNoSpaceForDeletedFiles(t *testing.T) {
	const blockCount = testUnitSize * 3 / 5 / base.BlockSize
	f := newFixture(t, 2)
	writer := newRequester(f.connectNative("host0"))
	deleted, live := f.createSharedFile("deleted"), f.createSharedFile("live")
	mustApply(f, newMediatedWrite(writer, deleted, 0, blockCount))
	mustApply(f, newMediatedWrite(writer, live, 0, blockCount))
	drain := DrainUnit{Unit: f.mustGetFile(deleted).HomeUnit, Draining: true}
	mustApply(f, SuspendUnit{Unit: drain.Unit})
	requireError(f, drain, ErrNoSpace)
	mustApply(f, Remove{Directory: RootID, Name: "deleted"})
	mustApply(f, drain)
	requireEqual(f, "the reclaim waits", f.IsStorageOutOfService(deleted), false)

	f.addUnit(testUnitSize)
	mustApply(f, DrainUnit{Unit: f.mustGetFile(live).HomeUnit, Draining: true})
}

func TestShortageIsTemporaryUntilTheLayersOfADeletedCloneAreRemoved(t *testing.T) {
	f := newFixture(t, 1)
	template := f.createImage("template")
	f.writeExtent(template, 0)
	clone := f.createClone(f.createSnapshot(template, "base"), "clone")
	client := f.connectNative("host0")
	write := newMediatedWrite(newRequester(client), f.fillPool(client, "other"), 1<<20, 1<<20+1)
	mustApply(f, Remove{Directory: RootID, Name: "clone"})
	mustApply(f, ReclaimFile{clone})
	requireError(f, write, ErrCleanupSpacePending)
	f.runCleanups()
	requireError(f, write, ErrNoSpace)
}

func TestAllocationLeavesTheSpaceOfTheLayers(t *testing.T) {
	f := newFixture(t, 1)
	image := f.createImage("image")
	f.writeExtent(image, 0)
	f.createSnapshot(image, "first")
	mustApply(f, RecordLayerBytes{Unit: 1, ByteCount: f.getAllocatableBytes() - base.BlockSize})
	client, other := f.connectNative("host0"), f.createImage("other")
	writer := f.attachImage(client, other, "vm")
	requireError(f, newMediatedWrite(writer, other, 0, 2), ErrNoSpace)
	mustApply(f, newMediatedWrite(writer, other, 0, 1))
	requireEqual(f, "allocated bytes", f.GetAllocatedBytes(other), base.BlockSize)
}

func TestEmptyImageGetsNoSnapshotWithoutAUnitForLayers(t *testing.T) {
	f := newFixture(t, 0)
	external := mustApply(f, AddUnit{UnitSpec{Name: "external", Size: 1 << 30, ThirdParty: true}, []Replica{{Name: "external"}}}).ID
	mustApply(f, ActivateUnit{Unit: external})
	image := f.createImage("image")
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: "first"}}}, ErrLayered)
	f.addUnit(testUnitSize)
	f.zeroDirtySpace()
	f.createSnapshot(image, "first")
	f.writeExtent(image, 0)
}

func TestDrainTakesAnImageWithSnapshotsToAUnitWithHeadroom(t *testing.T) {
	f := newFixture(t, 3)
	image := f.createImageOn("image", 1)
	f.writeExtent(image, 1)
	f.createSnapshot(image, "first")
	mustApply(f, DrainUnit{Unit: 1, Draining: true})
	drain := BeginRelocation{File: image, Unit: 1, MaxBytes: mebibyte, CopiesLayers: true}
	first := mustApply(f, drain).Moves[0].Target.Unit
	mustApply(f, EndRelocation{File: image, Commit: true})
	f.finishTransfers()
	mustApply(f, RecordLayerBytes{Unit: first, ByteCount: f.GetUnitSpace(first).Free() - mebibyte})
	requireEqual(f, "the next target", mustApply(f, drain).Moves[0].Target.Unit, 5-first)
}

func TestExtentsLeaveAFifthOfAUnitToItsLayers(t *testing.T) {
	f := newFixture(t, 2)
	layered, neighbor := f.createImageOn("layered", 1), f.createImageOn("neighbor", 1)
	f.createSnapshot(layered, "first")
	mustApply(f, RecordLayerBytes{Unit: 1, ByteCount: f.GetUnitSpace(1).Free() - 3*DefaultExtentSize})
	requireEqual(f, "the unit of the next extent", f.writeExtent(neighbor, 1).Unit, 2)

	f.createSnapshot(f.createImageOn("other", 2), "first")
	mustApply(f, RecordLayerBytes{Unit: 2, ByteCount: f.GetUnitSpace(2).Free() - 3*DefaultExtentSize})
	requireEqual(f, "the unit when both lack that", f.writeExtent(neighbor, 2).Unit, 1)
}
