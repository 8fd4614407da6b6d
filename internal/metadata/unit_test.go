package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

func TestDrainRelocatesExtentsInBatches(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	write := newWriteLayout(newRequester(client), file, 0, 3)
	mustApply(f, write)
	mustApply(f, newCommit(client, file, 0, 3))
	requireError(f, DrainUnit{Unit: 1, Draining: true}, ErrNoSpace)
	requireError(f, RemoveUnit{Unit: 1}, ErrInUse)
	target := f.addUnit(testUnitSize)
	f.zeroDirtySpace()
	mustApply(f, DrainUnit{Unit: 1, Draining: true})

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
	promoted := base.ReplicaSet{Epoch: degraded.Epoch + 1, PrimaryIndex: 1}
	requireError(f, SetMirrorState{Unit: 1, Expected: degraded, Next: promoted}, ErrInvalid)
	requireError(f, RemoveReplica{Unit: 1, Name: "unit1"}, ErrInUse)
	requireError(f, AddReplica{1, Replica{Name: "third"}}, ErrInvalid)

	inSync := base.ReplicaSet{Epoch: degraded.Epoch, InSyncSecondaries: 1}
	mustApply(f, SetMirrorState{Unit: 1, Expected: degraded, Next: inSync})
	requireError(f, SetMirrorState{Unit: 1, Expected: degraded, Next: promoted}, ErrStaleEpoch)
	requireError(f, SetMirrorState{Unit: 1, Expected: inSync, Next: degraded}, ErrInvalid)
	unit := mustApply(f, SetMirrorState{Unit: 1, Expected: inSync, Next: promoted})
	requireEqual(f, "first portal", unit.ListPortals()[0], "second")
	requireEqual(f, "primary after the removal", mustApply(f, RemoveReplica{Unit: 1, Name: "unit1"}).GetPrimary().Name, "mirror")
}

func TestFragmentedFileIsFreedInBoundedSteps(t *testing.T) {
	original := newFixture(t, 1)
	requester := newRequester(original.connectNative("host0"))
	file := mustApply(original, CreateImage{Directory: RootID, Name: "file", Size: 1 << 30, Shared: true, Placement: Placement{ExtentSize: base.BlockSize}}).ID
	for index := range maxExtentsPerStep + 1 {
		mustApply(original, newMediatedWrite(requester, file, 2*index, 2*index+1))
	}
	steps := map[string]func(*fixture) (isDone bool){
		"delete": func(f *fixture) bool {
			_, _ = tryApply(f, Remove{Directory: RootID, Name: "file"}) // Only the first step finds the name.
			return mustApply(f, ReclaimFile{file})
		},
		"shrink": func(f *fixture) bool { return mustApply(f, ResizeImage{File: file, AllowShrink: true}).Size == 0 },
		"deallocate": func(f *fixture) bool {
			step, found := f.FindDeallocateStep(Deallocate{requester, file, base.WholeFile()})
			mustApply(f, step)
			return !found
		},
	}
	for name, runStep := range steps {
		t.Run(name, func(t *testing.T) {
			f := &fixture{original.Clone(), t}
			requireEqual(f, "done after each step", []bool{runStep(f), runStep(f)}, []bool{false, true})
			requireEqual(f, "allocated bytes", f.GetPoolSpace().Allocated, 0)
			f.requireConsistent()
		})
	}
}

func TestRelocationGathersAFileOnItsDestination(t *testing.T) {
	f := newFixture(t, 3)
	requester, file := newRequester(f.connectNative("host0")), f.createSharedFile("file")
	const blocksPerUnit = testUnitSize / base.BlockSize
	mustApply(f, newMediatedWrite(requester, file, 0, blocksPerUnit+1))
	begin := BeginRelocation{File: file, MaxBytes: testUnitSize, Destination: f.addUnit(testUnitSize)}
	requireError(f, begin, ErrNoSpace)

	begin.Destination = f.addUnit(2 * testUnitSize)
	f.zeroDirtySpace()
	for len(mustApply(f, begin).Moves) > 0 {
		mustApply(f, EndRelocation{file, true})
	}
	requireEqual(f, "units of the file", f.ListFileUnits(f.mustGetFile(file)), []base.UnitID{begin.Destination})
	mustApply(f, DrainUnit{Unit: 1, Draining: true})
	requireError(f, BeginRelocation{File: file, Destination: 1}, ErrInvalid)
}

func TestReplicaSetOfAPairHasTheEncodingOfVersion1(t *testing.T) {
	f := newFixture(t, 0)
	for primaryIndex := range MaxReplicasPerUnit {
		alone := base.ReplicaSet{Epoch: 300, PrimaryIndex: primaryIndex}
		for isInSync, set := range map[bool]base.ReplicaSet{false: alone, true: alone.AddInSync(alone.GetSecondaryIndex())} {
			stored := struct {
				Epoch             uint64
				PrimaryIndex      int
				IsSecondaryInSync bool
			}{300, primaryIndex, isInSync}
			requireEqual(f, "encoding", codec.Append(nil, &set), codec.Append(nil, &stored))
		}
	}
}
