package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestGrowthHidesUncommittedAppendOfFencedHost(t *testing.T) {
	const savedSize, grownSize = 700, 4 * base.BlockSize
	lastBlock := base.NewRange[base.FileOffset](grownSize-base.BlockSize, base.BlockSize)
	commitSize := func(h *host, file base.FileID) error {
		_, err := h.CommitLayout(h.t.Context(), metadata.RequestID{}, metadata.CommitLayout{Client: h.Client, File: file, MinSize: grownSize})
		return err
	}
	for name, growFile := range map[string]func(*host, base.FileID) error{
		"truncation": func(h *host, file base.FileID) error {
			_, err := h.SetAttributes(h.t.Context(), Requester{Requester: h.Requester}, file, metadata.Attributes{Size: new(uint64(grownSize))})
			return err
		},
		"allocation": func(h *host, file base.FileID) error {
			return h.AllocateRange(h.t.Context(), Requester{Requester: h.Requester}, file, lastBlock)
		},
		"mediated write": func(h *host, file base.FileID) error {
			return h.writeMediated(file, Segment{lastBlock.Start, newBlock(0)})
		},
		"resize": func(h *host, file base.FileID) error {
			_, err := ProposeExclusive(h.t.Context(), h.Coordinator, "resize", file, metadata.ResizeImage{File: file, Size: grownSize})
			return err
		},
		"commit under an earlier layout": commitSize,
		"commit under a new layout": func(h *host, file base.FileID) error {
			h.getWriteLayout(file, base.FileRange{End: grownSize})
			return commitSize(h, file)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDefaultFixture(t)
			file := f.createOrdinaryFile()
			fenced, survivor := f.addHost("fenced"), f.addHost("survivor")
			saved := newBlock(1)[:savedSize]
			f.check(fenced.writeMediated(file, Segment{0, saved}))
			survivor.getWriteLayout(file, lastBlock)
			for _, offset := range []base.FileOffset{0, base.BlockSize} {
				block := base.NewRange(offset, base.BlockSize)
				extent := fenced.getWriteLayout(file, block)
				apply(f, metadata.CommitLayout{Client: fenced.Client, File: file, Ranges: []base.FileRange{block}})
				f.check(fenced.register(extent)(1))
			}
			f.check(f.FenceHost(t.Context(), fenced.name, "test"))
			f.failOver()

			f.requireContents(file, 0, saved)
			f.check(growFile(survivor, file))
			f.requireContents(file, 0, slices.Concat(saved, make([]byte, grownSize-savedSize)))
		})
	}
}

func TestZeroingOfAbandonedTailKeepsLaterAppends(t *testing.T) {
	f := newDefaultFixture(t)
	file := f.createOrdinaryFile()
	writer, other := f.addHost("writer"), f.addHost("other")
	secondBlock := base.NewRange[base.FileOffset](base.BlockSize, base.BlockSize)
	f.check(writer.writeMediated(file, Segment{0, newBlock(1)}))
	writer.getWriteLayout(file, secondBlock)
	apply(f, metadata.CommitLayout{Client: writer.Client, File: file, Ranges: []base.FileRange{secondBlock}})
	writer.key = apply(f, metadata.RenewKey{Client: writer.Client, OldKey: writer.key})

	// The writer's own claim remains under its new layout.
	f.check(writer.register(writer.getWriteLayout(file, secondBlock))(2))
	f.check(other.writeMediated(file, Segment{2 * base.BlockSize, newBlock(3)}))
	f.requireContents(file, 0, slices.Concat(newBlock(1), newBlock(2), newBlock(3)))
}

func (f *fixture) createOrdinaryFile() base.FileID {
	return apply(f, metadata.Create{Directory: metadata.RootID, Name: "file", Type: metadata.TypeRegular}).File.ID
}

func (h *host) setSize(file base.FileID, size uint64) error {
	_, err := h.SetAttributes(h.t.Context(), Requester{Requester: h.Requester}, file, metadata.Attributes{Size: &size})
	return err
}

// interruptAtNextProposal runs request on a leader that can commit nothing, and fails over once it has proposed.
func (f *fixture) interruptAtNextProposal(request func() error) {
	f.waitForZeroing()
	f.log.rounds.Lock()
	result := startAsync(request)
	time.Sleep(10 * shortTimeout) // The unit's loops propose too, so the queue does not identify the request.
	f.log.isPartitioned.Store(true)
	f.log.rounds.Unlock()
	f.endTerm()
	if <-result == nil {
		f.t.Fatal("the request succeeded without a quorum")
	}
	f.failOver()
}

func TestGrowthHidesAnInterruptedMediatedAppend(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createOrdinaryFile(), f.addHost("writer")
	f.check(writer.writeMediated(file, Segment{0, newBlock(1)}))
	f.interruptAtNextProposal(func() error { return writer.writeMediated(file, Segment{base.BlockSize, newBlock(2)}) })
	f.check(writer.setSize(file, 2*base.BlockSize))
	f.requireContents(file, 0, slices.Concat(newBlock(1), newBlock(0)))
}

func TestGrowthAcrossAFenceHidesTheUncommittedAppend(t *testing.T) {
	f := newDefaultFixture(t)
	file, fenced, survivor := f.createOrdinaryFile(), f.addHost("fenced"), f.addHost("survivor")
	f.check(fenced.writeMediated(file, Segment{0, newBlock(1)}))
	f.check(fenced.register(fenced.getWriteLayout(file, base.NewRange[base.FileOffset](base.BlockSize, base.BlockSize)))(2))
	var write <-chan error
	release := f.holdQueue(func() {
		write = startAsync(func() error { return survivor.writeMediated(file, Segment{2 * base.BlockSize, newBlock(3)}) })
	})
	apply(f, metadata.BeginFence{Key: fenced.key})
	release()
	f.check(<-write)
	f.requireContents(file, 0, slices.Concat(newBlock(1), newBlock(0), newBlock(3)))
}

func TestTruncationThatIsNotLoggedChangesNothing(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createOrdinaryFile(), f.addHost("writer")
	f.check(writer.writeMediated(file, Segment{0, newBlock(1)}))
	f.interruptAtNextProposal(func() error { return writer.setSize(file, 700) })
	f.requireContents(file, 0, newBlock(1))
}

func TestNextLeaderFinishesALoggedTruncation(t *testing.T) {
	const size, extentCount = 700, 1100
	f := newDefaultFixture(t)
	writer, placement := f.addHost("writer"), metadata.Placement{ExtentSize: base.BlockSize}
	file := apply(f, metadata.CreateImage{Directory: metadata.RootID, Name: "file", Size: fileSize, Shared: true, Placement: placement}).ID
	segments := make([]Segment, extentCount)
	for index := range segments {
		segments[index] = Segment{base.FileOffset(2 * index * base.BlockSize), newBlock(1)}
	}
	f.check(writer.writeMediated(file, segments...))
	writer.getWriteLayout(file, firstBlock)
	apply(f, metadata.SetAttributes{Requester: writer.Requester, File: file, Attributes: metadata.Attributes{Size: new(uint64(size))}})
	f.failOver()
	f.waitUntil("one block remains", func(state *metadata.State) bool { return state.GetAllocatedBytes(file) == base.BlockSize })
	f.check(writer.setSize(file, fileSize))
	f.requireContents(file, 0, slices.Concat(newBlock(1)[:size], make([]byte, 4*base.BlockSize)))
}

// createFileWithCorruptStaleTail returns a file of size bytes.
func (f *fixture) createFileWithCorruptStaleTail(writer *host, size int) base.FileID {
	id := f.createOrdinaryFile()
	f.check(writer.writeMediated(id, Segment{0, slices.Repeat([]byte{1}, size)}))
	f.failOver()
	file, _ := f.getFile(id)
	lastBlock := metadata.AlignToBlocks(base.NewRange(base.FileOffset(size), 1))
	corruptRange := f.Clone().MapExtents(file, lastBlock, 1)[0].StorageRange()
	f.check(control.FaultClient{MetricsURL: f.getPrimaryNode(id).MetricsURL}.Corrupt(f.t.Context(), corruptRange))
	return id
}

func TestCorruptLastBlockWithAStaleTailCanBeOverwritten(t *testing.T) {
	f := newDefaultFixture(t)
	writer := f.addHost("writer")
	id := f.createFileWithCorruptStaleTail(writer, 700)
	f.check(writer.writeMediated(id, Segment{0, newBlock(2)}))
	f.requireContents(id, 0, newBlock(2))
}

func TestUnreadableStaleTailRefusesOnlyGrowth(t *testing.T) {
	f := newDefaultFixture(t)
	writer := f.addHost("writer")
	id := f.createFileWithCorruptStaleTail(writer, base.BlockSize+700)
	if err := writer.setSize(id, 4*base.BlockSize); !isMediumError(err) {
		t.Fatalf("the growth returned %v, expected a medium error", err)
	}
	f.check(writer.writeMediated(id, Segment{0, newBlock(2)}))
	f.check(writer.setSize(id, base.BlockSize+100))
	f.check(writer.setSize(id, base.BlockSize))
	f.check(writer.setSize(id, 2*base.BlockSize))
	f.requireContents(id, 0, slices.Concat(newBlock(2), make([]byte, base.BlockSize)))
}
