package coordinator

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// When the Linux client returns a recalled layout, it keeps the extents in its
// cache for as long as I/O on the file continues. They take precedence over
// those of its next layout, so it would read blocks that have been freed since.
// It drops them only when it answers a recall with NFS4ERR_NOMATCHING_LAYOUT
// while its layout stateid is still valid.
//
// So such a return releases nothing, and keeps the stateid alive. The Recaller
// then recalls again, the client has no layout left to match, and that answer
// releases the range. A server may always assume that a client holds more than
// it does (RFC 8881 §12.5.5.1).
//
// Linux also keeps the extents when it returns a layout because a device is
// unusable. That return names the I/O modes of the failed segments. It drops them
// before any other return without a recall, which always names both modes.

// releaseDelay is the time after a deferred return at which an unused layout is recalled.
const releaseDelay = time.Second

// AcceptReturn handles a client's LAYOUTRETURN. It is ReturnLayout, unless the
// client may go on using the returned extents.
func (c *Coordinator) AcceptReturn(ctx context.Context, request metadata.RequestID, command metadata.ReturnLayout) (metadata.ReturnResult, error) {
	layout, _ := c.findLayout(command.Client, command.File)
	// The sequence number of a recall is not logged, so it also reveals one sent by an earlier leader.
	mayAnswerRecall := command.StateID != layout.StateID || c.hasRecall(command.Client, command.File, base.WholeFile())
	mayFollowFailure := command.Mode != base.IOModeAny || len(layout.Read) > 0 && len(layout.Write) > 0
	if !layout.Stock || layout.StateID.Number != command.StateID.Number || !mayAnswerRecall && !mayFollowFailure {
		return c.ReturnLayout(ctx, request, command)
	}
	result, err := c.deferReturn(request, command, layout)
	if err == nil {
		time.AfterFunc(releaseDelay, func() { c.recallUnusedLayout(command.Client, command.File, result.StateID) })
	}
	return result, err
}

// recallUnusedLayout recalls a layout that still has stateID, so that deferred returns do not accumulate.
func (c *Coordinator) recallUnusedLayout(client base.ClientID, id base.FileID, stateID metadata.StateID) {
	if layout, _ := c.findLayout(client, id); layout.StateID == stateID {
		c.StartLayoutRecall(layout)
	}
}

// StartLayoutRecall recalls all of a stock client's layout. It returns false if a recall is already outstanding.
func (c *Coordinator) StartLayoutRecall(layout metadata.Layout) bool {
	if c.hasRecall(layout.Client, layout.File, base.WholeFile()) {
		return false
	}
	c.updateContention(layout.File, func(file *contention) { c.startRecall(file, metadata.Conflict{Layout: layout}) })
	return true
}

// deferReturn advances the stateid of layout, at least past the returned one. It also stops
// the client's writes, which may be repeated through the server next (safety rule 6).
func (c *Coordinator) deferReturn(request metadata.RequestID, command metadata.ReturnLayout, layout metadata.Layout) (result metadata.ReturnResult, err error) {
	if command.StateID.Sequence > layout.StateID.Sequence+1 {
		return result, metadata.ErrBadStateID
	}
	if command.Mode != base.IOModeRead {
		var extents []base.Extent
		c.View(func(state *metadata.State) {
			extents = state.ListWritableExtents(layout, metadata.GetWholeBlocks(command.Range))
		})
		err = c.Units.WithdrawRanges(layout.Key, extents)
	}
	result = metadata.ReturnResult{StateID: layout.StateID, IsPresent: true}
	for err == nil && result.StateID.Sequence <= max(command.StateID.Sequence, layout.StateID.Sequence) {
		result.StateID, err = Propose(c, request, metadata.RecallLayout{Client: command.Client, File: command.File})
	}
	return result, err
}
