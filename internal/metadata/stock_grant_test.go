package metadata

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/fencefs/fencefs/internal/base"
)

// newPageLayout returns a request as Linux sends it: for one page, and for as much as possible after it.
func newPageLayout(client Client, file base.FileID, mode base.IOMode, pageSize, pageIndex uint64) GetLayout {
	page := base.NewRange(base.FileOffset(pageIndex*pageSize), pageSize)
	return GetLayout{Requester: newRequester(client), File: file, Mode: mode, Required: page, Range: rangeFrom(page.Start), PageSize: pageSize}
}

func TestStockLayoutsHoldWholePagesOutsideTheProbeZones(t *testing.T) {
	const pageSize, pageCount, blocksPerPage = 64 << 10, 16, 16
	grantCount := 0
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 0)
		unit := f.addUnit(16*mebibyte + rapid.Uint64Range(0, 400).Draw(t, "unprobed blocks")*base.BlockSize)
		f.zeroDirtySpace()
		stock, native := f.connectStock(1), f.connectNative("host0")
		size := pageCount*pageSize - rapid.Uint64Range(0, pageSize).Draw(t, "missing bytes")
		var files [2]base.FileID
		for index, name := range []string{"first", "second"} {
			files[index] = mustApply(f, CreateImage{Directory: RootID, Name: name, Size: size, Shared: true, Placement: Placement{ExtentSize: base.BlockSize}}).ID
		}
		for range rapid.IntRange(0, 20).Draw(t, "write count") {
			first := rapid.IntRange(0, pageCount*blocksPerPage-1).Draw(t, "first block")
			file := rapid.SampledFrom(files[:]).Draw(t, "file")
			mustApply(f, newMediatedWrite(newRequester(native), file, first, first+rapid.IntRange(1, 60).Draw(t, "block count")))
		}
		for pageIndex := range uint64(pageCount) {
			mode := rapid.SampledFrom([]base.IOMode{base.IOModeRead, base.IOModeReadWrite}).Draw(t, "mode")
			command := newPageLayout(stock, files[0], mode, pageSize, pageIndex)
			grant, err := tryApply(f, command)
			if errors.Is(err, ErrBadLayout) {
				continue
			}
			grantCount++
			requireEqual(f, "error", err, nil)
			requireEqual(f, "covers the page, below the size", grant.Range.Covers(command.Required) && uint64(grant.Range.End) <= size, true)
			for _, extent := range grant.Extents {
				requireEqual(f, "extent", extent.Range, alignOutward(extent.Range, pageSize))
				requireEqual(f, "is outside the probe zones", f.getUnprobedRange(unit).Covers(extent.StorageRange()), true)
			}
		}
	})
	if grantCount == 0 {
		t.Error("no layout was granted")
	}
}

func TestProbeZonesAreAllocatedLast(t *testing.T) {
	f := newFixture(t, 1)
	writer, file, unprobed := newRequester(f.connectNative("host0")), f.createSharedFile("file"), base.GetUnprobedRange(testUnitSize)
	const blocksPerWrite = DefaultExtentSize / base.BlockSize
	for index := range testUnitSize / DefaultExtentSize {
		for _, extent := range mustApply(f, newMediatedWrite(writer, file, index*blocksPerWrite, (index+1)*blocksPerWrite)) {
			requireEqual(f, "is outside the probe zones", unprobed.Covers(extent.StorageRange()), uint64(extent.Range.End) <= unprobed.Length())
		}
	}
	mustApply(f, Deallocate{writer, file, allBlocks})
	f.zeroDirtySpace()
	requireEqual(f, "storage after a free", mustApply(f, newMediatedWrite(writer, file, 0, 1))[0].Storage, unprobed.Start)
}

func TestStockClientWithAnExclusiveLockWritesOnlyLockedPagesDirectly(t *testing.T) {
	f := newFixture(t, 1)
	stock, file := f.connectStock(1), f.createSharedFile("file")
	open := mustApply(f, OpenFile{Client: stock.ID, Access: ShareBoth, File: file}).StateID
	newWrite := func(pageIndex uint64) GetLayout {
		return newPageLayout(stock, file, base.IOModeReadWrite, base.BlockSize, pageIndex)
	}
	lock := LockRange{Client: stock.ID, File: file, StateID: open, Range: base.FileRange{Start: 100, End: 3*base.BlockSize + 100}}
	mustApply(f, lock) // QEMU holds shared locks on single bytes of its images.
	requireEqual(f, "range under a shared lock", mustApply(f, newWrite(0)).Range.Length(), DefaultExtentSize)
	f.returnLayout(stock, file)

	lock.Exclusive = true
	mustApply(f, lock)
	for _, pageIndex := range []uint64{0, 3, 4} {
		requireError(f, newWrite(pageIndex), ErrBadLayout)
	}
	requireEqual(f, "range under an exclusive lock", mustApply(f, newWrite(1)).Held, newBlockRange(1, 3))
	mustApply(f, newPageLayout(stock, file, base.IOModeRead, base.BlockSize, 0))
}

func TestFileWithPrivilegeBitsHasNoStockWriteLayout(t *testing.T) {
	f := newFixture(t, 1)
	stock, file := f.connectStock(1), f.createSharedFile("file")
	write := newPageLayout(stock, file, base.IOModeReadWrite, base.BlockSize, 0)
	for _, mode := range []uint32{0o4777, 0o2666} {
		mustApply(f, write)
		mustApply(f, SetAttributes{File: file, Attributes: Attributes{Mode: new(uint32(0o777))}})
		change := SetAttributes{File: file, Attributes: Attributes{Mode: &mode}}
		requireConflict(f, change, stock)
		f.returnLayout(stock, file)
		mustApply(f, change)
		requireError(f, write, ErrBadLayout)
		mustApply(f, SetAttributes{File: file, Attributes: Attributes{Mode: new(uint32(0o666))}})
	}
}

func TestEndOfAStockWriteLayoutKeepsAModificationTimeThatWasSet(t *testing.T) {
	f := newFixture(t, 1)
	stock, file := f.connectStock(1), f.createSharedFile("file")
	mustApply(f, newPageLayout(stock, file, base.IOModeReadWrite, base.BlockSize, 0))
	change := SetAttributes{File: file, Attributes: Attributes{ModifyTime: new(Timestamp(7))}}
	requireConflict(f, change, stock)
	f.returnLayout(stock, file)
	mustApply(f, newPageLayout(stock, file, base.IOModeRead, base.BlockSize, 0))
	mustApply(f, change)
	f.returnLayout(stock, file)
	requireEqual(f, "modification time", f.mustGetFile(file).ModifyTime, Timestamp(7))
}
