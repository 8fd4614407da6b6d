package metadata

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// newArchivedFixture returns a fixture whose only unit is a member of the archive.
func newArchivedFixture(t *testing.T) (*fixture, base.UnitID) {
	f := newFixture(t, 1)
	id := f.ListUnits()[0].ID
	mustApply(f, StartArchive{})
	mustApply(f, ReserveArchiveArea{Unit: id, Size: 4 * base.BlockSize})
	requireEqual(f, "the phase before the first member", f.GetArchive().Phase, ArchivePreparing)
	mustApply(f, SetArchiveMember{Unit: id, IsMember: true})
	return f, id
}

func (f *fixture) zeroArchivedBatch(id base.UnitID) base.ZeroingStamp {
	index := f.GetArchive().Position.Index
	mustApply(f, MarkZeroed{Unit: id, Ranges: f.ListDirtyRanges(id, 100, MaxUnitSize), Record: RecordNone, BatchIndex: index})
	return base.ZeroingStamp{StartedIndex: index, CompletedIndex: index}
}

func TestOnlyChangesThatARestoreKeepsAreRequired(t *testing.T) {
	f, _ := newArchivedFixture(t)
	requireRequired := func(name string, expected bool, change func()) {
		t.Helper()
		previous := f.GetArchive()
		change()
		if current := f.GetArchive(); current.Position == previous.Position || current.RequiredIndex > previous.RequiredIndex != expected {
			t.Errorf("%s: the archive went from %+v to %+v, expected a new position and isRequired = %t", name, previous, current, expected)
		}
	}
	var image base.FileID
	var client Client
	var writer Requester
	requireRequired("creation", true, func() { image = f.createImage("vm") })
	requireRequired("session", false, func() { client = f.connectNative("host0") })
	requireRequired("attachment", false, func() { writer = f.attachImage(client, image, "guest") })
	requireRequired("grant", false, func() { mustApply(f, newWriteLayout(writer, image, 0, 1)) })
	requireRequired("commit", true, func() { mustApply(f, newCommit(client, image, 0, 1)) })
	requireRequired("return", false, func() { f.returnLayout(client, image) })
	requireRequired("discard", true, func() { mustApply(f, Deallocate{writer, image, newBlockRange(0, 1024)}) })
	requireRequired("growth", true, func() { mustApply(f, ResizeImage{File: image, Size: f.mustGetFile(image).Size * 2}) })
	f.createImage("unused")
	requireRequired("rename", true, func() {
		mustApply(f, Rename{SourceDirectory: RootID, SourceName: "unused", TargetDirectory: RootID, TargetName: "other"})
	})
	requireEqual(f, "pending frees", f.pendingFrees.Len(), 0)
	previous := f.GetArchive().Position
	requireError(f, Remove{Directory: RootID, Name: "missing"}, ErrNotFound)
	requireEqual(f, "the position after a failure", f.GetArchive().Position, previous)
	f.requireConsistent()
}

func TestArchiveAreasAreTakenFromZeroedSpaceAndReturnDirty(t *testing.T) {
	f, id := newArchivedFixture(t)
	before := f.GetUnitSpace(id)
	requireError(f, ReserveArchiveArea{Unit: id, Size: before.Zeroed + base.BlockSize}, ErrNoSpace)
	mustApply(f, ReserveArchiveArea{Unit: id, Size: 8 * base.BlockSize})
	requireEqual(f, "the space", f.GetUnitSpace(id), Space{Total: before.Total - 4*base.BlockSize, Zeroed: before.Zeroed - 8*base.BlockSize, Dirty: 4 * base.BlockSize})
	f.requireConsistent()
	requireEqual(f, "membership", mustApply(f, ReleaseArchiveAreas{Unit: id}).Archive.IsMember, false)
	requireError(f, SetArchiveMember{Unit: id, IsMember: true}, ErrInvalid)
	f.requireConsistent()
}

func TestZeroingHistoryIsBoundedAndSaysSo(t *testing.T) {
	f, id := newArchivedFixture(t)
	first := f.zeroArchivedBatch(id)
	if _, isComplete := f.ListZeroedSince(id, 0); isComplete {
		t.Error("a disk from before the archive is taken to be covered")
	}
	var recent base.ZeroingStamp
	for range 1 << 12 {
		mustApply(f, ReserveArchiveArea{Unit: id, AreaIndex: 1, Size: base.BlockSize})
		recent = f.zeroArchivedBatch(id)
	}
	freed := mustApply(f, ReserveArchiveArea{Unit: id, AreaIndex: 1, Size: base.BlockSize}).Archive.Areas[0]
	mustApply(f, ReserveArchiveArea{Unit: id, Size: base.BlockSize})
	f.zeroArchivedBatch(id)
	ranges, isComplete := f.ListZeroedSince(id, recent.CompletedIndex)
	if _, hasFirst := f.ListZeroedSince(id, first.CompletedIndex); hasFirst || !isComplete || !slices.ContainsFunc(ranges, func(r base.DeviceRange) bool { return r.Covers(freed[0]) }) {
		t.Errorf("hasFirst = %t, and the last batch is %v (complete: %t); expected only that, with %v", hasFirst, ranges, isComplete, freed)
	}
}

func TestLaterUnitRefutesOnlyRestoresThatAcceptedNoLoss(t *testing.T) {
	f, id := newArchivedFixture(t)
	receipt := base.FlushReceipt{Counter: 1}
	requireEqual(f, "refutation without a restore", f.RefutesRestore(id+1, receipt), false)
	for index, expected := range []bool{true, true, false, false} {
		unit, _ := f.GetUnit(id)
		_, err := f.PrepareArchiveRestore(ArchiveRestoreInput{
			History: base.NewSuccessorHistory(f.GetHistory()), Term: f.Term() + RestoreTermGap, MayLackUnits: index == 2,
			Units: map[base.UnitID]ArchivedUnit{id: {Replicas: unit.Replicas, Mirror: unit.Mirror}},
		})
		if err != nil {
			t.Fatal(err)
		}
		requireEqual(f, "refutation by a later unit", f.RefutesRestore(id+1, receipt), expected)
		requireEqual(f, "refutation by a known unit", f.RefutesRestore(id, receipt), false)
		requireEqual(f, "refutation without a flush", f.RefutesRestore(id+1, base.FlushReceipt{}), false)
	}
}

func TestArchiveRestoreKeepsCommittedExtentsOutsideForeignRanges(t *testing.T) {
	f, id := newArchivedFixture(t)
	client := f.connectNative("host0")
	images := map[string]base.FileID{}
	for _, name := range []string{"kept", "foreign", "uncommitted"} {
		images[name] = f.createImage(name)
		mustApply(f, newWriteLayout(f.attachImage(client, images[name], name), images[name], 0, 1))
		if name != "uncommitted" {
			mustApply(f, newCommit(client, images[name], 0, 1))
		}
	}
	unit, _ := f.GetUnit(id)
	foreign, previous := f.MapExtents(f.mustGetFile(images["foreign"]), newBlockRange(0, 1), 1)[0].StorageRange(), f.GetArchive()
	report, err := f.PrepareArchiveRestore(ArchiveRestoreInput{
		History: base.NewSuccessorHistory(f.GetHistory()), Term: f.Term() + RestoreTermGap,
		Units: map[base.UnitID]ArchivedUnit{id: {Replicas: unit.Replicas, Mirror: unit.Mirror, ForeignRanges: []base.DeviceRange{foreign, foreign}}},
	})
	if err != nil || !slices.Equal(report.ClearedPaths, []string{"foreign"}) {
		t.Fatalf("the report is %+v with error %v, expected one cleared path", report, err)
	}
	for name, expected := range map[string]base.ExtentState{"kept": base.ReadWriteData, "foreign": base.NoneData, "uncommitted": base.NoneData} {
		requireEqual(f, name, f.getReadState(images[name], 0), expected)
	}
	requireEqual(f, "zeroed space", f.GetUnitSpace(id).Zeroed, 0)
	if current := f.GetArchive(); current.FirstIndex < previous.Position.Index+1<<43 || current.RequiredIndex != current.Position.Index {
		t.Errorf("the archive went from %+v to %+v, expected a gap and a required position", previous, current)
	}
	f.requireConsistent()
	loaded, err := ReadSnapshot(bytes.NewReader(f.encodeSnapshot()))
	if err != nil || loaded.GetArchive().Position != f.GetArchive().Position {
		t.Errorf("the snapshot has another position, or error %v", err)
	}
}
