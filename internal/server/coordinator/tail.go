package coordinator

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
)

// zeroAbandonedTail zeroes what a fenced host appended to a file, up to end,
// without committing the size. Those bytes lie beyond the size in a committed
// extent, so they would appear when the file grows. It precedes every request
// that grows the file, and every one that ends the claim which records them.
func (c *Coordinator) zeroAbandonedTail(ctx context.Context, id base.FileID, end base.FileOffset) error {
	listExtents := func(state *metadata.State) ([]base.Extent, error) { return state.ListAbandonedExtents(id, end) }
	if extents, err := Query(c, listExtents); len(extents) == 0 || err != nil {
		return err
	}
	// A mediated append also lies beyond the size until it finishes, so the hold comes before the final list.
	a := &access{kind: accessModify, operation: "zeroing beyond the size", file: id, held: base.WholeFile()}
	a.attempt = func() error {
		extents, err := Query(c, listExtents)
		if len(extents) == 0 || err != nil {
			return err
		}
		return c.Units.RunWrite(func(ctx context.Context, sessions extentio.Sessions) error {
			return zeroExtents(ctx, sessions, extents)
		})
	}
	return c.attemptAccess(ctx, a)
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
