package coordinator

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// maxZeroingStepSize bounds the data, and so the extents, that one step of ZeroRange covers.
const maxZeroingStepSize = 16 << 20

// ZeroRange durably zeroes the part of fileRange below the size, and returns its
// length. Unlike DeallocateRange it frees nothing, so the range stays writable in a full pool.
func (c *Coordinator) ZeroRange(ctx context.Context, requester Requester, id base.FileID, fileRange base.FileRange) (byteCount uint64, err error) {
	a := c.newAccess(requester, accessModify, "zeroing", id, fileRange)
	a.attempt = func() error {
		file, err := c.getFile(id)
		zeroed := fileRange.Intersect(base.FileRange{End: base.FileOffset(file.Size)})
		if err != nil || zeroed.IsEmpty() {
			return err
		}
		byteCount = zeroed.Length()
		if c.isFinished(a) {
			return nil
		}
		if err := c.zeroRemainingRanges(a, file, zeroed); err != nil {
			return err
		}
		if !file.IsImage { // The stored result keeps a client from repeating it over another host's write.
			_, err = proposeFor(c, a, metadata.FinishWrite{File: a.file, MinSize: uint64(zeroed.End)})
			return err
		}
		return c.finishWrite(a, zeroed.End, nil)
	}
	err = c.runAccess(ctx, a)
	return byteCount, err
}

func (c *Coordinator) zeroRemainingRanges(a *access, file metadata.File, requested base.FileRange) (err error) {
	if c.loadRemainingRanges(a, metadata.RangeSet{requested}); len(a.remaining) > 0 {
		// All recalls precede the first step, because a pending write does not yield to one.
		c.View(func(state *metadata.State) {
			_, err = state.MapOverwrites(metadata.PrepareWrite{Requester: a.Requester.Requester, File: a.file, Range: requested})
		})
	}
	for _, zeroed := range a.remaining {
		if err == nil {
			err = c.zeroPartialBlocks(a, zeroed)
		}
		for blocks := metadata.GetWholeBlocks(zeroed); err == nil && !blocks.IsEmpty(); {
			blocks.Start, err = c.zeroLeadingBlocks(a, file, blocks)
		}
	}
	return err
}

// zeroLeadingBlocks zeroes the hole at the start of blocks and one step of data after it, and returns where it ended.
func (c *Coordinator) zeroLeadingBlocks(a *access, file metadata.File, blocks base.FileRange) (end base.FileOffset, err error) {
	c.View(func(state *metadata.State) { end, _ = state.Seek(file, blocks.Start, true) })
	blocks = metadata.GetWholeBlocks(blocks.Intersect(base.FileRange{End: end + maxZeroingStepSize}))
	return blocks.End, c.zeroBlocksOnce(a, blocks)
}
