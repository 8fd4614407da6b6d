package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestByteRangeLayoutsHaveOneWriter(t *testing.T) {
	f := newFixture(t, 1)
	first, second, file := f.connectNative("host0"), f.connectNative("host1"), f.createSharedFile("file")
	mustApply(f, newWriteLayout(newRequester(first), file, 8, 16))

	wide := newWriteLayout(newRequester(second), file, 0, 1)
	wide.Range = base.WholeFile()
	requireEqual(f, "range granted next to another writer", mustApply(f, wide).Held, newBlockRange(0, 8))

	overlapping := newWriteLayout(newRequester(second), file, 15, 17)
	conflict := requireConflict(f, overlapping, first)
	requireConflict(f, newReadLayout(second, file, 8, 9), first)
	requireConflict(f, newMediatedWrite(newRequester(second), file, 8, 9), first)
	requireConflict(f, SetAttributes{Requester: newRequester(second), File: file, Attributes: Attributes{Size: new(uint64(0))}}, first)

	returned := mustApply(f, ReturnLayout{Client: first.ID, File: file, Range: conflict.Range, Mode: conflict.Mode})
	requireEqual(f, "stateid after a partial return", returned, ReturnResult{StateID{conflict.Layout.StateID.Number, 2}, true})
	mustApply(f, overlapping)
}

func TestExtentIsHiddenUntilCommittedWhole(t *testing.T) {
	f := newFixture(t, 1)
	client, image := f.connectNative("host0"), f.createImage("image")
	grant := mustApply(f, newWriteLayout(f.attachImage(client, image, "vm"), image, 5, 6))
	requireEqual(f, "extents", grant.Extents, []base.Extent{{Range: newBlockRange(0, 1024), Storage: f.getUnprobedRange(1).Start, Unit: 1, State: base.InvalidData}})
	requireEqual(f, "state before the commit", f.getReadState(image, 5), base.NoneData)

	requireError(f, newCommit(client, image, 1023, 1025), ErrBadLayout)
	requireError(f, CommitLayout{Client: client.ID, File: image, StateID: StateID{Number: grant.StateID.Number + 1}}, ErrBadStateID)
	for range 2 {
		mustApply(f, newCommit(client, image, 5, 6))
		requireEqual(f, "state of an unwritten block", f.getReadState(image, 1023), base.ReadWriteData)
	}
	hole, _ := f.Seek(f.mustGetFile(image), 0, false)
	requireEqual(f, "first hole", hole, DefaultExtentSize)
}

func TestCommitGrowsFileOnlyInsideLayout(t *testing.T) {
	f := newFixture(t, 1)
	client := f.connectNative("host0")
	file := mustApply(f, Create{Directory: RootID, Name: "file", Type: TypeRegular}).File.ID
	mustApply(f, newWriteLayout(newRequester(client), file, 0, 1))
	requireError(f, CommitLayout{Client: client.ID, File: file, MinSize: base.BlockSize + 1}, ErrBadLayout)
	requireEqual(f, "first commit", mustApply(f, CommitLayout{Client: client.ID, File: file, MinSize: 100}), WriteResult{100, true})
	requireEqual(f, "smaller commit", mustApply(f, CommitLayout{Client: client.ID, File: file, MinSize: 10}), WriteResult{100, false})
}

func TestAbandonedExtentIsZeroedBeforeReuse(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	wholeUnit := newWriteLayout(newRequester(client), file, 0, testUnitSize/base.BlockSize)
	mustApply(f, wholeUnit)
	requireError(f, newWriteLayout(newRequester(client), file, 1<<20, 1<<20+1), ErrNoSpace)
	f.returnLayout(client, file)
	requireError(f, wholeUnit, ErrZeroingPending)
	f.zeroDirtySpace()
	mustApply(f, wholeUnit)
}

func TestFullHomeUnitSpillsUntilLastBlock(t *testing.T) {
	const poolBlockCount = 2 * testUnitSize / base.BlockSize
	f := newFixture(t, 2)
	client, file, image := f.connectNative("host0"), f.createSharedFile("file"), f.createImage("image")
	mustApply(f, newWriteLayout(newRequester(client), file, 0, poolBlockCount-1))
	writer := f.attachImage(client, image, "vm")
	mustApply(f, newWriteLayout(writer, image, 7, 8))
	requireError(f, newWriteLayout(writer, image, 8, 9), ErrNoSpace)
	f.addUnit(testUnitSize)
	f.zeroDirtySpace()
	mustApply(f, newWriteLayout(writer, image, 8, 9))
}

func TestImagesSpreadEvenlyAndSequentialExtentsMerge(t *testing.T) {
	f := newFixture(t, 2)
	client := f.connectNative("host0")
	for _, name := range []string{"a", "b", "c", "d"} {
		image := f.createImage(name)
		writer := f.attachImage(client, image, "vm")
		for block := 0; block < 4096; block += 1024 {
			mustApply(f, newMediatedWrite(writer, image, block, block+1))
		}
	}
	requireEqual(f, "space of the units", f.GetUnitSpace(1), f.GetUnitSpace(2))
	requireEqual(f, "extent count", f.GetStatistics().ExtentCount, 4)
}

func TestMediatedWriteNeedsLogEntryOnlyForChanges(t *testing.T) {
	f := newFixture(t, 1)
	command := newMediatedWrite(newRequester(f.connectNative("host0")), f.createSharedFile("file"), 3, 4)
	extents, _ := f.MapOverwrites(command, command.Range)
	requireEqual(f, "extents of a hole", extents, nil)
	expected := mustApply(f, command)
	extents, _ = f.MapOverwrites(command, command.Range)
	requireEqual(f, "extents of an overwrite", extents, [][]base.Extent{expected})
}

func TestStockClientGetsOnlyCommittedBlocksBelowSize(t *testing.T) {
	f := newFixture(t, 1)
	client := f.connectStock(1)
	file := mustApply(f, CreateImage{Directory: RootID, Name: "file", Size: 2*base.BlockSize + 1, Shared: true}).ID
	requireError(f, newReadLayout(client, file, 0, 1), ErrBadLayout)
	requireError(f, newWriteLayout(newRequester(client), file, 2, 3), ErrBadLayout)

	request := newWriteLayout(newRequester(client), file, 0, 1)
	request.Range = base.WholeFile()
	expected := []base.Extent{{Range: newBlockRange(0, 2), Storage: f.getUnprobedRange(1).Start, Unit: 1, State: base.ReadWriteData}}
	requireEqual(f, "extents", mustApply(f, request).Extents, expected)
	requireEqual(f, "admitted extents", f.ListWritableExtents(f.ListKeyLayouts(client.Key)[0], base.WholeFile()), expected)
	requireConflict(f, Deallocate{newRequester(client), file, newBlockRange(0, 1)}, client)

	change := f.mustGetFile(file).Change
	f.returnLayout(client, file)
	requireEqual(f, "change attribute after the return", f.mustGetFile(file).Change, change+1)
}

func TestStockClientGetsNoLayoutOnThirdPartyUnit(t *testing.T) {
	f := newFixture(t, 0)
	unit := mustApply(f, AddUnit{UnitSpec{Name: "san", Size: testUnitSize, ThirdParty: true}, []Replica{{}}})
	mustApply(f, ActivateUnit{Unit: unit.ID})
	f.zeroDirtySpace()
	requireError(f, newWriteLayout(newRequester(f.connectStock(1)), f.createSharedFile("file"), 0, 1), ErrLayoutUnavailable)
}
