package metadata

import (
	"errors"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/fencefs/fencefs/internal/base"
)

func (f *fixture) prepareSnapshot(image base.FileID, name string) CommitSnapshots {
	return CommitSnapshots{Snapshots: mustApply(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: name}}})}
}

func (f *fixture) createSnapshot(image base.FileID, name string) base.FileID {
	mustApply(f, f.prepareSnapshot(image, name))
	snapshot, _ := f.FindSnapshot(SnapshotSpec{Image: image, Name: name})
	return snapshot.ID
}

func (f *fixture) createClone(snapshot base.FileID, name string) base.FileID {
	mustApply(f, CreateClones{snapshot, mustApply(f, PrepareClones{snapshot, []CloneSpec{{Name: name}}})})
	clone, _ := f.Lookup(RootID, name)
	return clone.ID
}

// writeExtent allocates the extent with the given index, through an attachment that ends afterwards.
func (f *fixture) writeExtent(image base.FileID, index int) base.Extent {
	client := f.connectNative("writer")
	extents := mustApply(f, newMediatedWrite(f.attachImage(client, image, ""), image, index*blocksPerExtent, index*blocksPerExtent+1))
	mustApply(f, ExpireClient{Client: client.ID})
	f.confirmFences()
	return extents[0]
}

func (f *fixture) mapExtent(file base.FileID, index int) base.Extent {
	return f.MapExtents(f.mustGetFile(file), newBlockRange(index*blocksPerExtent, index*blocksPerExtent+1), 0)[0]
}

// runCleanups applies the commands of the leader's background jobs until none remain.
func (f *fixture) runCleanups() {
	for f.deletedFiles.Len()+f.layerCleanups.Len() > 0 {
		for _, id := range f.ListDeletedFiles() {
			mustApply(f, ReclaimFile{id})
		}
		for _, id := range f.ListLayerCleanups() {
			if layer, found := f.FindRemovableLayer(id); found {
				mustApply(f, BeginLayerRemoval{layer.ID})
				mustApply(f, ForgetLayer{layer.ID})
			} else {
				f.finishCleanup(id)
			}
			f.requireConsistent()
		}
	}
}

// finishCleanup applies the commands that follow the copy home.
func (f *fixture) finishCleanup(id base.FileID) {
	for _, copied := range f.ListHomeCopies(id, allBlocks) {
		if copied.IsHead && f.GetClusterVersion() >= base.ClusterVersion8 {
			mustApply(f, MakeExtentsPlain{File: id, Ranges: []base.FileRange{copied.Range}})
		}
	}
	mustApply(f, FinishLayerCleanup{id, f.GetCleanupNumber(id)})
}

func getHandle(extent base.Extent) base.LayerHandle {
	handle, _ := base.SplitAddress(extent.Storage)
	return handle
}

func TestBirthsMatchArray(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := &fixture{NewState(), t}
		var expected [modelBlockCount + 1]LayerID
		for range 30 {
			first, end := drawInterval(t)
			birth := LayerID(rapid.IntRange(0, 3).Draw(t, "birth"))
			f.births.set(1, newBlockRange(first, end), birth)
			for block := first; block < end; block++ {
				expected[block] = birth
			}
			for r, birth := range f.births.tile(1, newBlockRange(0, modelBlockCount)) {
				first, end := r.Start/base.BlockSize, r.End/base.BlockSize
				for _, stored := range expected[first:end] {
					requireEqual(f, "birth", birth, stored)
				}
				requireEqual(f, "range is maximal", end == modelBlockCount || expected[end] != birth, true)
			}
		}
	})
}

func TestSnapshotSeesEarlierExtentsAndLaterOnesStayPlain(t *testing.T) {
	f := newFixture(t, 1)
	image := f.createImage("image")
	home := f.writeExtent(image, 0)
	snapshot := f.createSnapshot(image, "first")
	later := f.writeExtent(image, 1)
	requireEqual(f, "handle of a later extent", getHandle(later), base.PlainHandle)
	requireEqual(f, "later extent in the snapshot", f.mapExtent(snapshot, 1).State, base.NoneData)
	frozen, head := f.mapExtent(snapshot, 0), f.mapExtent(image, 0)
	requireEqual(f, "addresses", []base.DeviceOffset{frozen.Storage, head.Storage},
		[]base.DeviceOffset{base.LayerHandle(1).GetAddress(home.Storage), base.LayerHandle(2).GetAddress(home.Storage)})

	clone := f.createClone(snapshot, "clone")
	requireEqual(f, "inherited address", f.writeExtent(clone, 0).Storage, base.LayerHandle(3).GetAddress(home.Storage))
	requireEqual(f, "allocated bytes of the clone", f.GetAllocatedBytes(clone), 0)
	own := f.writeExtent(clone, 1)
	requireEqual(f, "the clone has its own extent", getHandle(own) == base.PlainHandle && own.Storage != later.Storage, true)
	requireEqual(f, "clones", f.ListClones(image), []File{f.mustGetFile(clone)})
}

func TestSnapshotWaitsForEveryLayoutAndFence(t *testing.T) {
	f := newFixture(t, 1)
	image, client := f.createImage("image"), f.connectNative("host0")
	mustApply(f, newWriteLayout(f.attachImage(client, image, "vm"), image, 0, 1))
	commit := f.prepareSnapshot(image, "first")
	requireConflict(f, commit, client)
	mustApply(f, BeginFence{Key: client.Key})
	requireConflict(f, commit, client)
	f.confirmFences()
	mustApply(f, commit)

	// The replay commits the fenced writer's provisional extent, which the snapshot must not see.
	mustApply(f, RenewKey{client.ID, client.Key})
	requester := f.attachImage(client, image, "vm")
	requester.Resume = true
	mustApply(f, newWriteLayout(requester, image, 0, 1))
	snapshot, _ := f.Lookup(RootID, "image@first")
	requireEqual(f, "states", []base.ExtentState{f.getReadState(snapshot.ID, 0), f.getReadState(image, 0)}, []base.ExtentState{base.NoneData, base.ReadWriteData})
}

func TestFenceOfCloneWaitsForInheritedUnits(t *testing.T) {
	f := newFixture(t, 2)
	image := mustApply(f, CreateImage{Directory: RootID, Name: "image", Size: 1 << 30, Placement: Placement{Striped: true}}).ID
	f.writeExtent(image, 0)
	f.writeExtent(image, 1)
	clone, client := f.createClone(f.createSnapshot(image, "first"), "clone"), f.connectNative("host0")
	mustApply(f, newWriteLayout(f.attachImage(client, clone, "vm"), clone, 0, 1))
	mustApply(f, BeginFence{Key: client.Key})
	mustApply(f, ConfirmFence{Unit: f.mustGetFile(clone).HomeUnit, Keys: []base.Key{client.Key}})
	requireEqual(f, "layout count", len(f.ListFileLayouts(clone)), 1)
}

func TestSpreadOfStripedSnapshotCreatesNoClone(t *testing.T) {
	f := newFixture(t, 3)
	image := mustApply(f, CreateImage{Directory: RootID, Name: "image", Size: 1 << 30, Placement: Placement{Striped: true}}).ID
	f.writeExtent(image, 0)
	snapshot, err := f.GetSnapshot(f.createSnapshot(image, "first"))
	requireEqual(f, "GetSnapshot error", err, nil)
	_, err = f.FindSpreadStep(snapshot)
	requireEqual(f, "is refused", errors.Is(err, ErrInvalid), true)
}

func TestSpreadIsNotDoneBeforeANewLeaderHasTakenOverTheUnits(t *testing.T) {
	f := newFixture(t, 2)
	snapshot, err := f.GetSnapshot(f.createSnapshot(f.createImageOn("image", 1), "first"))
	requireEqual(f, "GetSnapshot error", err, nil)
	mustApply(f, BeginTerm{Term: 2})
	_, err = f.FindSpreadStep(snapshot)
	requireEqual(f, "is refused", errors.Is(err, ErrUnitUnavailable), true)
	mustApply(f, ActivateUnit{Unit: 2})
	step, _ := f.FindSpreadStep(snapshot)
	requireEqual(f, "the unit of the next copy", step.Unit, 2)
}

func TestNewTermAbandonsPreparedLayers(t *testing.T) {
	f := newFixture(t, 1)
	image := f.createImage("image")
	f.writeExtent(image, 0)
	commit := f.prepareSnapshot(image, "first")
	mustApply(f, BeginTerm{Term: 2})
	mustApply(f, ActivateUnit{Unit: 1})
	requireError(f, commit, ErrLayersChanged)
	f.runCleanups()
	requireEqual(f, "layer count", f.layers.Len(), 0)
}

func TestSnapshotIsRepeatedAfterASpill(t *testing.T) {
	f := newFixture(t, 2)
	image := mustApply(f, CreateImage{Directory: RootID, Name: "image", Size: 1 << 30, Placement: Placement{Striped: true}}).ID
	f.writeExtent(image, 0)
	commit := f.prepareSnapshot(image, "first")
	f.writeExtent(image, 1)
	requireError(f, commit, ErrLayersChanged)
}

func TestLayeredImagesRefuseWhatTheyCannotDo(t *testing.T) {
	f := newFixture(t, 2)
	image, client := f.createImage("image"), f.connectNative("host0")
	unit := f.writeExtent(image, 0).Unit
	snapshot := f.createSnapshot(image, "first")
	clone := f.createClone(snapshot, "clone")
	for _, file := range []base.FileID{image, clone} {
		requireError(f, ResizeImage{File: file, Size: mebibyte, AllowShrink: true}, ErrLayered)
		requireError(f, SetAttributes{File: file, Attributes: Attributes{Size: new(uint64(0))}}, ErrLayered)
		requireError(f, BeginRelocation{File: file, Destination: 3 - unit}, ErrLayered)
		requireError(f, newReadLayout(f.connectStock(byte(file)), file, 0, 1), ErrLayoutUnavailable)
	}
	requireError(f, DrainUnit{Unit: unit, Draining: true}, ErrLayered)
	requireError(f, ConvertUnit{unit, ConversionDrained}, ErrLayered)
	requireError(f, RemoveUnit{Unit: unit}, ErrInUse)
	requireError(f, Remove{Directory: RootID, Name: "image", Force: true}, ErrLayered)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "clone", TargetDirectory: RootID, TargetName: "image"}, ErrLayered)
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: f.createSharedFile("shared"), Name: "first"}}}, ErrLayered)
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: "first"}}}, ErrExists)
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: "a@b"}}}, ErrBadName)
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: "a"}, {Image: image, Name: "b"}}}, ErrInvalid)
	requireError(f, Create{Directory: RootID, Name: "image@first", Type: TypeRegular}, ErrExists)

	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: snapshot, Name: "nested"}}}, ErrPermission)
	requireError(f, OpenFile{Client: client.ID, Directory: RootID, Name: "image@first", Access: ShareBoth}, ErrPermission)
	requireError(f, newWriteLayout(newRequester(client), snapshot, 0, 1), ErrPermission)
	requireError(f, newMediatedWrite(newRequester(client), snapshot, 0, 1), ErrPermission)
	requireError(f, Deallocate{newRequester(client), snapshot, newBlockRange(0, 1)}, ErrPermission)
	requireError(f, ResizeImage{File: snapshot, Size: 1 << 41}, ErrPermission)
	requireError(f, Remove{Directory: RootID, Name: "image@first"}, ErrPermission)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "image@first", TargetDirectory: RootID, TargetName: "other"}, ErrPermission)

	mustApply(f, OpenFile{Client: client.ID, Directory: RootID, Name: "image@first", Access: ShareRead})
	requireError(f, DeleteSnapshot{File: snapshot}, ErrInUse)
	requireError(f, RenameSnapshot{File: snapshot, Name: "second"}, ErrInUse)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "image", TargetDirectory: RootID, TargetName: "other"}, ErrInUse)
	f.attachImage(client, image, "vm")
	requireError(f, BeginRollback{Snapshot: snapshot}, ErrInUse)
}

func TestLayersAvoidThirdPartyUnits(t *testing.T) {
	f := newFixture(t, 1)
	image := f.createImage("image")
	f.createSnapshot(image, "first")
	external := mustApply(f, AddUnit{UnitSpec{Name: "external", Size: 1 << 30, ThirdParty: true}, []Replica{{Name: "external"}}}).ID
	mustApply(f, ActivateUnit{Unit: external})
	f.zeroDirtySpace()
	requester := f.attachImage(f.connectNative("host0"), image, "vm")
	requireError(f, newMediatedWrite(requester, image, 0, testUnitSize/base.BlockSize+1), ErrNoSpace)

	other := f.createImage("other")
	requireEqual(f, "unit", f.writeExtent(other, 0).Unit, external)
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: other, Name: "first"}}}, ErrLayered)
}

func TestPoolOfLayersCountsAsAllocated(t *testing.T) {
	f := newFixture(t, 1)
	image := f.createImage("image")
	f.writeExtent(image, 0)
	f.createSnapshot(image, "first")
	mustApply(f, RecordLayerBytes{Unit: 1, ByteCount: 54 * mebibyte})
	requireEqual(f, "space", f.GetPoolSpace().Allocated, 58*mebibyte)
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: "second"}}}, ErrNoSpace)
	mustApply(f, RecordLayerBytes{Unit: 1, ByteCount: testUnitSize})
	requireError(f, newMediatedWrite(f.attachImage(f.connectNative("host0"), image, "vm"), image, blocksPerExtent, blocksPerExtent+1), ErrNoSpace)
}

func TestLimitsOfSnapshotsAndCloneLevels(t *testing.T) {
	f := newFixture(t, 1)
	image := f.createImage("image")
	f.writeExtent(image, 0)
	var snapshot base.FileID
	for index := range MaxSnapshotsPerImage {
		snapshot = f.createSnapshot(image, fmt.Sprint(index))
	}
	requireError(f, PrepareSnapshots{[]SnapshotSpec{{Image: image, Name: "excess"}}}, ErrLimit)
	for level := range MaxCloneDepth {
		snapshot = f.createSnapshot(f.createClone(snapshot, fmt.Sprint("level", level)), "base")
	}
	requireEqual(f, "inherited state", f.getReadState(snapshot, 0), base.ReadWriteData)
	requireError(f, PrepareClones{snapshot, []CloneSpec{{Name: "excess"}}}, ErrLimit)
}

func (f *fixture) countRowsAndBytes() []int {
	return []int{f.layers.Len(), f.births.rows.Len(), f.hiddenFiles.Len(), f.committed.rows.Len(), f.files.Len(), int(f.GetPoolSpace().Allocated)}
}

func TestDeletionsInAnyOrderReturnSpaceAndMetadata(t *testing.T) {
	f := newFixture(t, 1)
	initial := f.countRowsAndBytes()
	// An image with a snapshot cannot be deleted, which leaves three of the six orders.
	orders := [][]string{{"snapshot", "image", "clone"}, {"snapshot", "clone", "image"}, {"clone", "snapshot", "image"}}
	for cycle := range 1000 {
		image := f.createImage("image")
		f.writeExtent(image, 0)
		snapshot := f.createSnapshot(image, "base")
		clone := f.createClone(snapshot, "clone")
		f.writeExtent(image, 1)
		f.writeExtent(clone, 2)
		inherited := f.mapExtent(clone, 0)
		for _, name := range orders[cycle%len(orders)] {
			if name == "snapshot" {
				mustApply(f, DeleteSnapshot{File: snapshot})
			} else {
				mustApply(f, Remove{Directory: RootID, Name: name})
			}
			f.runCleanups()
			if _, isHidden := f.hiddenFiles.Get(image); isHidden {
				requireEqual(f, "inherited extent", f.mapExtent(clone, 0), inherited)
				requireEqual(f, "bytes of the deleted template", f.GetAllocatedBytes(image), DefaultExtentSize)
			}
		}
		requireEqual(f, "row counts and allocated bytes", f.countRowsAndBytes(), initial)
		f.zeroDirtySpace()
	}
}

func TestLostUnitIsRemovedOnceItsLayeredImagesAreDeleted(t *testing.T) {
	f := newFixture(t, 2)
	image := f.createImage("image")
	unit := f.writeExtent(image, 0).Unit
	snapshot := f.createSnapshot(image, "first")
	f.writeExtent(image, 1)
	f.createClone(snapshot, "clone")
	mustApply(f, SuspendUnit{Unit: unit})
	mustApply(f, DeleteSnapshot{File: snapshot})
	mustApply(f, Remove{Directory: RootID, Name: "image"})
	mustApply(f, ReclaimFile{image})
	requireError(f, RemoveUnit{Unit: unit}, ErrInUse)
	mustApply(f, Remove{Directory: RootID, Name: "clone"})
	mustApply(f, RemoveUnit{Unit: unit})
	f.runCleanups()
	requireEqual(f, "layer count", f.layers.Len(), 0)
}

func TestSweepOfACloneBeginsWithTheExtentsOfItsTemplate(t *testing.T) {
	f := newFixture(t, 1)
	template := mustApply(f, CreateImage{Directory: RootID, Name: "template", Size: 1 << 30}).ID
	extent := f.writeExtent(template, 0)
	clone := f.mustGetFile(f.createClone(f.createSnapshot(template, "first"), "clone"))
	ranges := f.ListSweepRanges(clone.Layering.Layer, extent.Unit)
	requireEqual(f, "first range", ranges[0], base.NewRange(extent.Storage, DefaultExtentSize))
	requireEqual(f, "last range", ranges[len(ranges)-1], base.DeviceRange{End: base.DeviceOffset(f.ListUnits()[0].Size)})
}
