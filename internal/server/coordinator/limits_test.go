package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// createStripedFile returns a shared file that has one extent per allocated block.
func (f *fixture) createStripedFile(name string) base.FileID {
	placement := metadata.Placement{ExtentSize: base.BlockSize, Striped: true}
	return apply(f, metadata.CreateImage{Directory: metadata.RootID, Name: name, Size: 1 << 30, Shared: true, Placement: placement}).ID
}

func (h *host) allocateBlocks(file base.FileID, blockCount base.FileOffset) {
	h.t.Helper()
	h.check(h.AllocateRange(h.t.Context(), Requester{Requester: h.Requester}, file, base.FileRange{End: blockCount * base.BlockSize}))
}

func TestDeallocationInACoarseFileZeroesWhatItKeeps(t *testing.T) {
	const start, size = metadata.MaxFragmentsPerFile * base.BlockSize, 3 * metadata.DefaultExtentSize
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	file, writer := f.createStripedFile("file"), f.addHost("writer")
	writer.allocateBlocks(file, metadata.MaxFragmentsPerFile)
	expected := bytes.Repeat([]byte{1}, size)
	f.check(writer.writeMediated(file, Segment{start, expected}))

	const first, end = 100_000, size - 100_000
	f.check(f.DeallocateRange(t.Context(), Requester{Requester: writer.Requester}, file, base.FileRange{Start: start + first, End: start + end}))
	clear(expected[first:end])
	f.requireContents(file, start, expected)
	if allocated := f.Clone().GetAllocatedBytes(file) - start; allocated != 2*metadata.DefaultExtentSize {
		t.Errorf("%d bytes remain allocated, expected two whole extents", allocated)
	}
}

func TestCostlyCommandsEnterTheLogWithinABudget(t *testing.T) {
	const fileCount, blockCount = 8, 1024
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	writer, emptyFile := f.addHost("writer"), f.createStripedFile("empty")
	var files []base.FileID
	for index := range fileCount {
		files = append(files, f.createStripedFile(fmt.Sprint("file", index)))
		writer.allocateBlocks(files[index], blockCount)
	}
	f.waitUntil("zeroing has ended", func(state *metadata.State) bool { return state.GetPoolSpace().Dirty == 0 })

	f.log.rounds.Lock()
	var results []<-chan error
	for _, file := range files {
		results = append(results, startAsync(func() error {
			return f.DeallocateRange(t.Context(), Requester{Requester: writer.Requester}, file, base.FileRange{End: blockCount * base.BlockSize})
		}))
	}
	for _, file := range files {
		f.waitForReason(file, "deallocation")
	}
	_, hugeError := writer.requestLayout(emptyFile, base.IOModeReadWrite, base.FileRange{End: 1 << 30})
	queuedCount := f.log.countQueued()
	f.log.rounds.Unlock()
	for _, result := range results {
		f.check(<-result)
	}
	const periodicCount = 1 // The record of the flush counters.
	if queuedCount > 1+periodicCount || !errors.Is(hugeError, metadata.ErrTooManyExtents) {
		t.Errorf("%d commands were in one round and a huge request returned %v, expected one step and ErrTooManyExtents", queuedCount, hugeError)
	}
}

func TestStalledLogDoesNotGetAPromptHolderFenced(t *testing.T) {
	const leaseTime = 5 * time.Second // The commit and the return must fit into one lease after the stall, also on a busy machine.
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.LeaseTime = leaseTime })
	file, holder, waiter := f.createFile("file"), f.addHost("holder"), f.addHost("waiter")
	holder.getWriteLayout(file, firstBlock)
	f.log.rounds.Lock()
	granted := waiter.startLayoutRequest(file, firstBlock)
	recall := holder.waitForRecall()
	returned := startAsync(func() error {
		// The return follows the commit, so it is not even proposed during the stall.
		_, commitError := f.CommitLayout(t.Context(), metadata.RequestID{}, metadata.CommitLayout{Client: holder.Client, File: file})
		_, returnError := f.ReturnLayout(t.Context(), metadata.RequestID{}, recall.NewReturn())
		return errors.Join(commitError, returnError)
	})
	time.Sleep(2 * leaseTime)
	f.log.rounds.Unlock()
	f.check(errors.Join(<-returned, <-granted))
	if _, isLive := f.Clone().FindKeyHolder(holder.key); !isLive {
		t.Error("the holder was fenced, expected its key to stay live")
	}
}

func TestLayoutAtItsLimitOfRangesIsRecalledWhole(t *testing.T) {
	const blockCount = 2*metadata.MaxRangesPerStateID + 8
	f := newDefaultFixture(t)
	file, holder, waiter := f.createFile("file"), f.addHost("holder"), f.addHost("waiter")
	getBlock := func(index base.FileOffset) base.FileRange { return base.NewRange(index*base.BlockSize, base.BlockSize) }
	held := base.FileRange{End: blockCount * base.BlockSize}
	apply(f, metadata.GetLayout{Requester: holder.Requester, File: file, Mode: base.IOModeReadWrite, Required: held, SkipAllocation: true})
	for index := base.FileOffset(1); index < 2*metadata.MaxRangesPerStateID; index += 2 {
		apply(f, metadata.ReturnLayout{Client: holder.Client, File: file, Range: getBlock(index), Mode: base.IOModeAny})
	}
	granted := waiter.startLayoutRequest(file, getBlock(blockCount-2))
	holder.answerRecall()
	f.check(<-granted)
}
