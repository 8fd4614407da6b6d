package coordinator

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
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
			file := apply(f, metadata.Create{Directory: metadata.RootID, Name: "file", Type: metadata.TypeRegular}).File.ID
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
	file := apply(f, metadata.Create{Directory: metadata.RootID, Name: "file", Type: metadata.TypeRegular}).File.ID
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
