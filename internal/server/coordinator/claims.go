package coordinator

import (
	"bytes"
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
)

// At cluster version 6, a client of release 0.3.0 may have completed writes under a claim, and must lose them only to
// data that replaces them. access.restorableClaims, which stays empty at later versions,
// has the claims that the current attempt has broken on blocks that are known to be unchanged.

// runAttempt runs a.attempt under its hold, and restores those claims if it fails.
func (c *Coordinator) runAttempt(a *access) error {
	a.restorableClaims.Ranges = nil
	err := c.resolveShortage(a, a.attempt())
	if err != nil && len(a.restorableClaims.Ranges) > 0 {
		c.logFailure("cannot restore the claims that a failed write has broken", c.restoreClaims(a), "file", a.file)
	}
	return err
}

// restoreClaims first ensures that a retransmission of a does not skip those blocks, and so breaks the claims again.
func (c *Coordinator) restoreClaims(a *access) error {
	command := a.restorableClaims
	command.Ranges = nil
	for _, claimed := range a.restorableClaims.Ranges {
		command.Ranges = appendClaimedRange(command.Ranges, claimed)
	}
	err := c.resolveWrites(a.file, a.held)
	if err == nil && c.hasPendingWrite(a) {
		c.loadRemainingRanges(a, metadata.RangeSet{base.WholeFile()})
		for _, claimed := range command.Ranges {
			a.remaining = a.remaining.Union(a.remainingBeforeBreak.Intersect(claimed.Blocks))
		}
		err = c.beginWrite(a, nil, nil)
	}
	if err == nil {
		_, err = Propose(c, metadata.RequestID{}, command)
	}
	return err
}

// writeOverClaims runs write, which calls runWrite. A unit that rejects a write may have applied
// a part of it, so a claim then stays restorable only on the blocks that read the same as before.
func (c *Coordinator) writeOverClaims(a *access, write func() error) error {
	claimed := a.restorableClaims.Ranges
	before, readError := c.readClaimedBlocks(a.file, claimed)
	err := write()
	if err == nil || readError != nil || !scsi.IsRejection(err) {
		return err
	}
	after, _ := c.readClaimedBlocks(a.file, claimed)
	for index, block := range after {
		if bytes.Equal(block.data, before[index].data) {
			a.restorableClaims.Ranges = append(a.restorableClaims.Ranges, block.ClaimedRange)
		}
	}
	return err
}

func appendClaimedRange(ranges []metadata.ClaimedRange, next metadata.ClaimedRange) []metadata.ClaimedRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].Owner == next.Owner && ranges[last].Blocks.End == next.Blocks.Start {
		ranges[last].Blocks.End = next.Blocks.End
		return ranges
	}
	return append(ranges, next)
}

type claimedBlock struct {
	metadata.ClaimedRange
	data []byte // Nil if the block is unreadable.
}

// readClaimedBlocks returns each block of ranges, or none after an error.
func (c *Coordinator) readClaimedBlocks(id base.FileID, ranges []metadata.ClaimedRange) (blocks []claimedBlock, _ error) {
	for _, claimed := range ranges {
		contents, err := c.readBlocks(id, claimed.Blocks)
		if err != nil {
			return nil, err
		}
		for index, data := range contents {
			block := base.NewRange(claimed.Blocks.Start+base.FileOffset(index)*base.BlockSize, base.BlockSize)
			blocks = append(blocks, claimedBlock{metadata.ClaimedRange{Owner: claimed.Owner, Blocks: block}, data})
		}
	}
	return blocks, nil
}

// readBlocks returns the committed data of each of blocks, even beyond the size, or nil for one that is unreadable.
func (c *Coordinator) readBlocks(id base.FileID, blocks base.FileRange) ([][]byte, error) {
	var extents extentio.Map
	c.View(func(state *metadata.State) {
		file, _ := state.GetFile(id)
		extents = state.MapExtents(file, blocks, 0)
	})
	data := make([]byte, blocks.Length())
	err := c.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
		return sessions.Read(ctx, extents, blocks.Start, data)
	})
	if !isMediumError(err) {
		return slices.Collect(slices.Chunk(data, base.BlockSize)), err
	}
	if len(data) == base.BlockSize {
		return [][]byte{nil}, nil
	}
	middle := blocks.Start + base.FileOffset(len(data)/base.BlockSize/2)*base.BlockSize
	lower, err := c.readBlocks(id, base.FileRange{Start: blocks.Start, End: middle})
	if err != nil {
		return nil, err
	}
	upper, err := c.readBlocks(id, base.FileRange{Start: middle, End: blocks.End})
	return append(lower, upper...), err
}

// FindReplayableRange is metadata.State.FindReplayableRange. Its hold waits for the attempts that may still restore a claim.
func (c *Coordinator) FindReplayableRange(ctx context.Context, client metadata.Client, id base.FileID, fileRange base.FileRange) (first base.FileRange, err error) {
	a := c.newAccess(Requester{}, accessRead, "claim check", id, fileRange)
	a.attempt = func() (err error) {
		c.View(func(state *metadata.State) { first, err = state.FindReplayableRange(client, id, a.held) })
		return err
	}
	err = c.runAccess(ctx, a)
	return first, err
}
