package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestDrainRelocatesExtentsInBatches(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	write := newWriteLayout(newRequester(client), file, 0, 3)
	mustApply(f, write)
	mustApply(f, newCommit(client, file, 0, 3))
	requireError(f, DrainUnit{1, true}, ErrNoSpace)
	requireError(f, RemoveUnit{Unit: 1}, ErrInUse)
	target := f.addUnit(testUnitSize)
	f.zeroDirtySpace()
	mustApply(f, DrainUnit{1, true})

	begin := BeginRelocation{File: file, Unit: 1, MaxBytes: 2 * base.BlockSize}
	requireConflict(f, begin, client)
	f.returnLayout(client, file)
	for _, expected := range []base.FileRange{newBlockRange(0, 2), newBlockRange(2, 3)} {
		move := mustApply(f, begin).Moves[0]
		requireError(f, write, ErrRelocating)
		mustApply(f, EndRelocation{file, true})
		requireEqual(f, "mapping", f.MapExtents(f.mustGetFile(file), expected, 0), []base.Extent{move.Target})
	}
	requireEqual(f, "units of the file", f.ListFileUnits(f.mustGetFile(file)), []base.UnitID{target})
	mustApply(f, RemoveUnit{Unit: 1})
}

func TestOnlyInSyncReplicaIsPromoted(t *testing.T) {
	f := newFixture(t, 1)
	degraded := mustApply(f, AddReplica{1, Replica{Name: "mirror", Portal: "second"}}).Mirror
	promoted := MirrorState{Epoch: degraded.Epoch + 1, PrimaryIndex: 1}
	requireError(f, SetMirrorState{Unit: 1, Expected: degraded, Next: promoted}, ErrInvalid)
	requireError(f, RemoveReplica{1, "unit1"}, ErrInUse)
	requireError(f, AddReplica{1, Replica{Name: "third"}}, ErrInvalid)

	inSync := MirrorState{Epoch: degraded.Epoch, IsSecondaryInSync: true}
	mustApply(f, SetMirrorState{Unit: 1, Expected: degraded, Next: inSync})
	requireError(f, SetMirrorState{Unit: 1, Expected: degraded, Next: promoted}, ErrStaleEpoch)
	requireError(f, SetMirrorState{Unit: 1, Expected: inSync, Next: degraded}, ErrInvalid)
	unit := mustApply(f, SetMirrorState{Unit: 1, Expected: inSync, Next: promoted})
	requireEqual(f, "first portal", unit.ListPortals()[0], "second")
	requireEqual(f, "primary after the removal", mustApply(f, RemoveReplica{1, "unit1"}).GetPrimary().Name, "mirror")
}

func TestReclaimFreesFragmentedFileInBoundedSteps(t *testing.T) {
	f := newFixture(t, 1)
	requester := newRequester(f.connectNative("host0"))
	file := mustApply(f, CreateImage{Directory: RootID, Name: "file", Shared: true, Placement: Placement{ExtentSize: base.BlockSize}}).ID
	for index := range maxExtentsPerReclaim + 1 {
		mustApply(f, newMediatedWrite(requester, file, 2*index, 2*index+1))
	}
	mustApply(f, Remove{Directory: RootID, Name: "file"})
	requireEqual(f, "done after one step", mustApply(f, ReclaimFile{file}), false)
	requireEqual(f, "done after two steps", mustApply(f, ReclaimFile{file}), true)
	requireEqual(f, "allocated bytes", f.GetPoolSpace().Allocated, 0)
}
