package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
)

// zeroAbandonedTail zeroes what a fenced host or an interrupted mediated write
// appended to a file, up to end, without committing the size. Those bytes lie beyond the
// size in a committed extent, so they would appear when the file grows. It precedes
// every request that grows the file, and every one that ends the claim which records them.
func (c *Coordinator) zeroAbandonedTail(ctx context.Context, id base.FileID, end base.FileOffset) error {
	if tail, err := c.findAbandonedTail(id, end); tail.Extents == nil && tail.Command == nil || err != nil {
		return err
	}
	// A mediated append also lies beyond the size until it finishes, so the hold comes before the final list.
	a := &access{kind: accessModify, operation: "zeroing beyond the size", file: id, held: base.WholeFile()}
	a.attempt = func() error { return c.cleanTail(id, end) }
	return c.attemptAccess(ctx, a)
}

func (c *Coordinator) findAbandonedTail(id base.FileID, end base.FileOffset) (metadata.AbandonedTail, error) {
	return Query(c, func(state *metadata.State) (metadata.AbandonedTail, error) { return state.FindAbandonedTail(id, end) })
}

// errUnreadableTail leaves the tail stale, because a repair from the mirror may bring its bytes back.
var errUnreadableTail = errors.New("the file cannot grow until its unreadable last block is repaired or overwritten")

// cleanTail is zeroAbandonedTail for a caller that holds the whole file.
func (c *Coordinator) cleanTail(id base.FileID, end base.FileOffset) error {
	if err := c.resolveWrites(id, base.WholeFile()); err != nil {
		return err
	}
	tail, err := c.findAbandonedTail(id, end)
	if err == nil {
		err = c.zeroBeyondSize(tail.Extents)
	}
	if isMediumError(err) {
		if tail.Command == nil { // Only a claim records the bytes, and the request may end it.
			if _, err := Propose(c, metadata.RequestID{}, metadata.AbandonAppend{File: id}); err != nil {
				return err
			}
		}
		return fmt.Errorf("%w: %w", errUnreadableTail, err)
	}
	if err == nil && tail.Command != nil {
		_, err = Propose(c, metadata.RequestID{}, *tail.Command)
	}
	return err
}

// overwriteUnreadableTail cleans the tail of a.file if one of segments replaces its unreadable last block.
func (c *Coordinator) overwriteUnreadableTail(a *access, segments []Segment, extents [][]base.Extent) error {
	file, _ := c.getFile(a.file)
	lastBlock := metadata.AlignToBlocks(base.NewRange(base.FileOffset(file.Size), 1))
	index := slices.IndexFunc(segments, func(segment Segment) bool { return segment.getRange().Covers(lastBlock) })
	if index < 0 {
		return nil
	}
	data := segments[index].Data[lastBlock.Start-segments[index].Offset:][:base.BlockSize]
	if err := c.writeSegments(a, []Segment{{lastBlock.Start, data}}, extents[index:], c.Units.LogFlushCounters); err != nil {
		return err
	}
	return c.cleanTail(a.file, a.held.End)
}

func (c *Coordinator) zeroBeyondSize(extents []base.Extent) error {
	if len(extents) == 0 {
		return nil
	}
	return c.Units.RunFileWrite(c.Units.LogFlushCounters, func(ctx context.Context, sessions extentio.Sessions) error {
		return zeroExtents(ctx, sessions, extents)
	})
}

// runAppend runs write, which writes a file up to end and then commits that size. If
// the write may lie beyond the size, a failure or the end of the term leaves the tail stale.
func (c *Coordinator) runAppend(id base.FileID, end base.FileOffset, write func() error) error {
	file, _ := c.getFile(id)
	if uint64(end) <= file.Size {
		return write()
	}
	if file.Tail != (metadata.Tail{AppendTerm: c.Term()}) {
		if _, err := Propose(c, metadata.RequestID{}, metadata.BeginAppend{File: id}); err != nil {
			return err
		}
	}
	err := write()
	if err != nil {
		_, proposalError := Propose(c, metadata.RequestID{}, metadata.AbandonAppend{File: id})
		c.logFailure("cannot record a failed append", proposalError, "file", id)
	}
	return err
}

// zeroExtents durably zeroes extents, which end on block boundaries. The first may start inside a block.
func zeroExtents(ctx context.Context, sessions extentio.Sessions, extents []base.Extent) error {
	var list extentio.CommandList
	for _, extent := range extents {
		start, whole := extent.Range.Start, metadata.GetWholeBlocks(extent.Range)
		extent.Range.Start -= start % base.BlockSize
		extent.Storage -= base.DeviceOffset(start % base.BlockSize)
		if err := sessions.PrepareWrite(ctx, &list, extentio.Map{extent}, start, make([]byte, whole.Start-start)); err != nil {
			return err
		}
		list.AddZeroing(extentio.Map{extent}, whole)
	}
	return executeDurably(ctx, sessions, &list)
}
