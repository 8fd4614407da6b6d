package metadata

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// newLargeFixture returns a state with two units of 1 TiB.
func newLargeFixture(t testReporter, state *State) *fixture {
	f := &fixture{state, t}
	t.Cleanup(f.requireConsistent)
	mustApply(f, BeginTerm{Term: 1})
	f.addUnit(1 << 40)
	f.addUnit(1 << 40)
	f.zeroDirtySpace()
	return f
}

// createStripedFile returns a file that has one extent per allocated block.
func (f *fixture) createStripedFile(isShared bool) base.FileID {
	placement := Placement{ExtentSize: base.BlockSize, Striped: true}
	return mustApply(f, CreateImage{Directory: RootID, Name: "striped", Size: 1 << 40, Shared: isShared, Placement: placement}).ID
}

// requireAllocatesAtMost checks the heap bytes that action allocates, a measure of work that load does not affect.
func (f *fixture) requireAllocatesAtMost(maxBytes uint64, action func()) {
	f.t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > maxBytes {
		f.t.Fatalf("allocated %d bytes, expected at most %d", byteCount, maxBytes)
	}
}

func (f *fixture) requireEstimateError(command any, expected error) {
	f.t.Helper()
	if _, err := f.EstimateCost(command); !errors.Is(err, expected) {
		f.t.Fatalf("EstimateCost(%T) returned %v, expected %v", command, err, expected)
	}
}

func TestHugeAllocationIsRefusedBeforeItAllocates(t *testing.T) {
	for _, state := range []*State{NewState(), NewVersion1State()} {
		f := newLargeFixture(t, state)
		file, requester := f.createStripedFile(true), newRequester(f.connectNative("host0"))
		f.requireEstimateError(newWriteLayout(requester, file, 0, MaxNewExtentsPerCommand), nil)
		f.requireEstimateError(newWriteLayout(requester, file, 0, MaxNewExtentsPerCommand+1), ErrTooManyExtents)
		f.requireEstimateError(newMediatedWrite(requester, file, 0, MaxNewExtentsPerCommand+1), ErrTooManyExtents)
		f.requireAllocatesAtMost(mebibyte, func() { requireError(f, newWriteLayout(requester, file, 0, 1<<18), ErrTooManyExtents) })
	}
}

func TestAllocationFromFragmentedSpaceIsBounded(t *testing.T) {
	const blockCount = testUnitSize / base.BlockSize
	f := newFixture(t, 1)
	filler, requester := f.createSharedFile("filler"), newRequester(f.connectNative("host0"))
	for f.GetPoolSpace().Free() > 0 {
		first := int(f.GetAllocatedBytes(filler) / base.BlockSize)
		mustApply(f, newMediatedWrite(requester, filler, first, first+1))
	}
	for block := 0; block < blockCount; block += 2 {
		mustApply(f, Deallocate{requester, filler, newBlockRange(block, block+1)})
	}
	f.zeroDirtySpace()
	file := mustApply(f, CreateImage{Directory: RootID, Name: "file", Size: 1 << 30, Shared: true, Placement: Placement{ExtentSize: 32 * mebibyte}}).ID
	mustApply(f, Deallocate{requester, filler, newBlockRange(0, 128)})
	f.zeroDirtySpace()

	requireError(f, newMediatedWrite(requester, file, 0, 2*MaxNewExtentsPerCommand), ErrTooManyExtents)
	mustApply(f, newMediatedWrite(requester, file, 0, 1))
	requireEqual(f, "bytes allocated for one block", f.GetAllocatedBytes(file), base.BlockSize)
}

func TestProvisionalExtentsPerHostAreLimitedWithoutAnError(t *testing.T) {
	f := newLargeFixture(t, NewState())
	file, requester := f.createStripedFile(true), newRequester(f.connectNative("host0"))
	for block := 0; block < 2*maxProvisionalExtentsPerHost; block += 1024 {
		mustApply(f, newWriteLayout(requester, file, block, block+1024))
	}
	requireEqual(f, "provisional extents", f.GetStatistics().ProvisionalExtentCount, maxProvisionalExtentsPerHost)
	other := mustApply(f, newWriteLayout(newRequester(f.connectNative("host1")), file, 1<<20, 1<<20+1))
	requireEqual(f, "state of another host's extent", other.Extents[0].State, base.InvalidData)
}

func TestLayoutsAndWritableExtentsPerHostAreLimited(t *testing.T) {
	f := newLargeFixture(t, NewState())
	file, native := f.createStripedFile(true), f.connectNative("host0")
	mustApply(f, PutHost{Name: "host0", Stock: true, InitiatorName: "iqn.2027-01.test:host0"})
	stock := f.connectIdentity(ClientIdentity{Host: "host0", Owner: "kernel", Stock: true})
	f.setRemainingUsage(ResourceWritableExtents, 8)
	mustApply(f, newWriteLayout(newRequester(stock), file, 0, 8))
	mustApply(f, newWriteLayout(newRequester(stock), file, 0, 8))
	requireError(f, newWriteLayout(newRequester(stock), file, 8, 9), ErrLimit)

	f.setRemainingUsage(ResourceLayouts, 0)
	requireError(f, newReadLayout(native, file, 16, 17), ErrLimit)
	f.returnLayout(stock, file)
	f.setRemainingUsage(ResourceRanges, 0)
	mustApply(f, newReadLayout(native, file, 16, 17))
	mustApply(f, newReadLayout(native, file, 18, 19))
	requireError(f, newReadLayout(native, file, 20, 21), ErrLimit)
}

// addOpensAndLocks gives client count opens and count lock owners on file, without the scans of the commands.
func (f *fixture) addOpensAndLocks(client Client, file base.FileID, count int) {
	for index := range count {
		openID, _ := f.issueStateID(client.ID, file, KindOpen)
		f.advanceOpen(Open{StateID: openID, File: file, Client: client.ID, Owner: fmt.Sprint(index), Access: ShareBoth})
		lockID, _ := f.issueStateID(client.ID, file, KindLock)
		_, err := f.advanceLockState(lockState{lockID, file, client.ID, fmt.Sprint(index), openID.Number, RangeSet{newBlockRange(index, index+1)}, nil})
		requireEqual(f, "lock error", err, nil)
	}
	f.undo.Commit()
}

func TestDeletingOpensAndLocksTakesLinearWork(t *testing.T) {
	const count, maxBytesPerOpen = 2000, 8 << 10
	f := newFixture(t, 1)
	file := f.createSharedFile("file")
	f.addOpensAndLocks(f.connectNative("host0"), file, count)
	f.requireAllocatesAtMost(count*maxBytesPerOpen, func() { f.connectNative("host0") })
	f.addOpensAndLocks(f.connectNative("host1"), file, count)
	f.requireAllocatesAtMost(count*maxBytesPerOpen, func() { mustApply(f, Remove{Directory: RootID, Name: "file", Force: true}) })
	requireEqual(f, "remaining stateids", f.stateIDs.Len(), 0)
}

func TestMoveIntoAVeryDeepDirectoryIsRefused(t *testing.T) {
	f := newFixture(t, 0)
	mustApply(f, Create{Directory: RootID, Name: "moved", Type: TypeDirectory})
	rename := Rename{SourceDirectory: RootID, SourceName: "moved", TargetDirectory: RootID, TargetName: "moved"}
	for range maxRenameDepth + 1 {
		rename.TargetDirectory = mustApply(f, Create{Directory: rename.TargetDirectory, Name: "child", Type: TypeDirectory}).File.ID
	}
	f.requireEstimateError(rename, ErrNameTooLong)
	rename.TargetDirectory--
	f.requireEstimateError(rename, nil)
}

func TestScansOfAFragmentedFileAreBounded(t *testing.T) {
	const blockCount = MaxExtentsPerGrant + MaxNewExtentsPerCommand
	f := newLargeFixture(t, NewState())
	file, writer := f.createStripedFile(true), newRequester(f.connectNative("host0"))
	for block := 0; block < blockCount; block += MaxNewExtentsPerCommand {
		mustApply(f, newMediatedWrite(writer, file, block, block+MaxNewExtentsPerCommand))
	}
	offset, isFinal, stepCount := base.FileOffset(0), false, 0
	for ; !isFinal; stepCount++ {
		offset, isFinal = f.Seek(f.mustGetFile(file), offset, false)
	}
	requireEqual(f, "hole and steps", []int{int(offset), stepCount}, []int{blockCount * base.BlockSize, blockCount / maxExtentsPerStep})
	err := f.CheckGetLayout(newReadLayout(f.connectStock(1), file, 0, blockCount))
	requireEqual(f, "a read layout is refused", errors.Is(err, ErrTooManyExtents), true)

	mustApply(f, Remove{Directory: RootID, Name: "striped"})
	f.requireEstimateError(RemoveUnit{Unit: 1}, ErrInUse)
	for range MaxNewExtentsPerCommand / maxExtentsPerStep {
		mustApply(f, ReclaimFile{file})
	}
	f.requireEstimateError(RemoveUnit{Unit: 1}, nil)
}

// BenchmarkWorstCommands applies the costliest command of each kind that one host can cause.
func BenchmarkWorstCommands(b *testing.B) {
	openCount := int(ResourceOpens.Limit()/2 - 1)
	fillWithOpens := func(f *fixture, client Client, file base.FileID) { f.addOpensAndLocks(client, file, openCount) }
	for name, prepare := range map[string]func(f *fixture, client Client, file base.FileID) []byte{
		"Allocate": func(_ *fixture, client Client, file base.FileID) []byte {
			return Encode(Header{}, newWriteLayout(newRequester(client), file, 0, MaxNewExtentsPerCommand))
		},
		"FreeStep": func(f *fixture, client Client, file base.FileID) []byte {
			mustApply(f, newMediatedWrite(newRequester(client), file, 0, maxExtentsPerStep))
			return Encode(Header{}, Deallocate{newRequester(client), file, allBlocks})
		},
		"Return": func(f *fixture, client Client, file base.FileID) []byte {
			for block := 0; block < maxProvisionalExtentsPerHost; block += 1024 {
				mustApply(f, newWriteLayout(newRequester(client), file, block, block+1024))
			}
			return Encode(Header{}, ReturnLayout{Client: client.ID, File: file, Range: allBlocks, Mode: base.IOModeAny})
		},
		"Open": func(f *fixture, client Client, file base.FileID) []byte {
			fillWithOpens(f, client, file)
			return Encode(Header{}, OpenFile{Client: client.ID, File: file, Access: ShareRead, Owner: "last"})
		},
		"Expire": func(f *fixture, client Client, file base.FileID) []byte {
			fillWithOpens(f, client, file)
			return Encode(Header{}, ExpireClient{Client: client.ID})
		},
		"Fence": func(f *fixture, client Client, _ base.FileID) []byte {
			for index := range ResourceLayouts.Limit() {
				f.grantWithoutAllocation(client, f.createSharedFile(fmt.Sprint(index)), 0, 1)
			}
			return Encode(Header{}, BeginFence{Key: client.Key})
		},
	} {
		b.Run(name, func(b *testing.B) {
			f := newLargeFixture(b, NewState())
			entry := prepare(f, f.connectNative("host0"), f.createStripedFile(true))
			for b.Loop() {
				_, err := f.Clone().Apply(entry)
				requireEqual(f, "error", err, nil)
			}
		})
	}
}
