package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/units"
)

// GetLayout grants a layout. A write layout waits, in order, until the
// conflicting layouts have been returned or fenced. A read layout that conflicts
// fails with ErrHasWriter. Extents that the client already holds are listed
// without a log entry, so the caller follows with ConfirmFiles.
func (c *Coordinator) GetLayout(ctx context.Context, request metadata.RequestID, command metadata.GetLayout) (grant metadata.Grant, err error) {
	kind := accessReadLayout
	if command.Mode == base.IOModeReadWrite {
		kind = accessWriteLayout
	}
	if command.Range.IsEmpty() || c.hasContention(command.File) && command.Attachment == 0 {
		command.Range = command.Required // A larger grant would take what others are queued for.
	}
	a := c.newAccess(Requester{Requester: command.Requester, Request: request}, kind, "layout request", command.File, command.Required)
	a.held = a.held.Join(metadata.AlignToBlocks(command.Range))
	if kind == accessWriteLayout && command.Attachment != 0 {
		a.held = base.WholeFile() // The writer of an image is granted all of it.
	}
	a.attempt = func() (err error) {
		grant, err = c.attemptGrant(a, command)
		if _, isConflict := errors.AsType[*metadata.ConflictError](err); isConflict && kind == accessReadLayout {
			return fmt.Errorf("%w: file %d, offset %d", ErrHasWriter, command.File, command.Required.Start)
		}
		if length := command.Required.Length(); length > units.ZeroedReserve && errors.Is(err, metadata.ErrZeroingPending) {
			return fmt.Errorf("%w: minimum length %d exceeds the %d bytes that a unit zeroes ahead", metadata.ErrTooManyExtents, length, uint64(units.ZeroedReserve))
		}
		return err
	}
	err = c.runAccess(ctx, a)
	return grant, err
}

func (c *Coordinator) attemptGrant(a *access, command metadata.GetLayout) (metadata.Grant, error) {
	if !a.isReplay() && c.hasRecall(a.Client, a.file, a.required) {
		return metadata.Grant{}, ErrRecallConflict // RFC 8881 §12.5.5.2.1.3.
	}
	isFetch := (command.IncludeHoles || command.SkipAllocation) && (a.kind == accessReadLayout || c.isInsideOwnLayout(a))
	grant, err := Query(c, func(state *metadata.State) (metadata.Grant, error) {
		if err := state.CheckGetLayout(command); err != nil || !isFetch {
			return metadata.Grant{}, err
		}
		return state.FetchHeldExtents(command), nil
	})
	// A grant may follow the returns that it needs into the log, and share their Raft
	// round. The state machine checks it again, so it fails if one of them does.
	if err != nil && !c.isResolvedByQueuedReturns(a.file, err) || grant.Extents != nil {
		return grant, err
	}
	if grant, err = proposeFor(c, a, command); err != nil {
		return grant, err
	}
	c.config.Metrics.grants.Inc()
	if client, _ := c.GetClient(a.Client); client.Stock && a.kind == accessWriteLayout {
		err = c.Units.AdmitRanges(grant.Key, grant.Extents)
	}
	return grant, err
}

// CommitLayout commits extents and records a write. It flushes no unit: a native
// client has done so, and the units treat every write of a stock client as FUA.
func (c *Coordinator) CommitLayout(ctx context.Context, request metadata.RequestID, command metadata.CommitLayout) (metadata.WriteResult, error) {
	if client, _ := c.GetClient(command.Client); client.Stock {
		command.Ranges = nil // Its extents are committed already (safety rule 14).
	}
	var result metadata.WriteResult
	err := c.zeroAbandonedTail(ctx, command.File, base.FileOffset(command.MinSize))
	if err == nil {
		result, err = Propose(c, request, command)
	}
	if c.isBlocked(err) {
		err = ErrDelay // A commit must not queue, because a recall may wait for it.
	}
	return result, err
}

// ReturnLayout releases a part of a layout and wakes the requests that wait for it.
func (c *Coordinator) ReturnLayout(ctx context.Context, request metadata.RequestID, command metadata.ReturnLayout) (result metadata.ReturnResult, err error) {
	defer c.finishRecalls(command.File)
	if client, _ := c.GetClient(command.Client); !client.Stock || command.Mode == base.IOModeRead {
		return metastore.ProposeAndNotify(c.Leader, metadata.Header{Request: request}, command, func() { c.announceReturn(command) })
	}
	// A stock client may still have writes in flight, so the range stays held until
	// the units refuse them (safety rule 14). The return is logged first: any later
	// reconciliation, by this leader or the next, then withdraws the blocks too.
	a := &access{kind: accessModify, operation: "layout return", file: command.File, held: metadata.AlignToBlocks(command.Range)}
	a.attempt = func() (err error) {
		var layout metadata.Layout
		var extents []base.Extent
		c.View(func(state *metadata.State) {
			layout, _ = state.FindLayout(command.Client, command.File)
			extents = state.ListWritableExtents(layout, metadata.GetWholeBlocks(command.Range))
		})
		if result, err = Propose(c, request, command); err != nil {
			return err
		}
		remaining, _ := c.findLayout(command.Client, command.File)
		isStillHeld := func(extent base.Extent) bool { return remaining.Write.Overlaps(extent.Range) }
		return c.Units.WithdrawRanges(layout.Key, slices.DeleteFunc(extents, isStillHeld))
	}
	err = c.attemptAccess(ctx, a)
	return result, err
}

// ReturnAllLayouts returns the layouts that client holds in mode, on every file.
func (c *Coordinator) ReturnAllLayouts(ctx context.Context, id base.ClientID, mode base.IOMode) error {
	layouts, err := Query(c, func(state *metadata.State) ([]metadata.Layout, error) {
		client, err := state.GetClient(id)
		return state.ListKeyLayouts(client.Key), err
	})
	start := c.BeginRead()
	var files []base.FileID
	for _, layout := range layouts {
		files = append(files, layout.File)
		command := metadata.ReturnLayout{Client: id, File: layout.File, StateID: layout.StateID, Range: base.WholeFile(), Mode: mode}
		if _, err := c.ReturnLayout(ctx, metadata.RequestID{}, command); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return c.ConfirmFiles(ctx, start, files...)
}

// LockAfterRecall recalls the write layout that has refused command, and applies it.
func (c *Coordinator) LockAfterRecall(ctx context.Context, request metadata.RequestID, command metadata.LockRange) (id metadata.StateID, err error) {
	a := c.newAccess(Requester{Request: request}, accessModify, "lock", command.File, base.WholeFile())
	a.attempt = func() (err error) {
		id, err = proposeFor(c, a, command)
		return err
	}
	err = c.runAccess(ctx, a)
	return id, err
}

// GetDevice returns the unit that a device id of client names, once that unit
// accepts the key in the id. An id of any other key gives metadata.ErrNotFound.
func (c *Coordinator) GetDevice(ctx context.Context, id base.ClientID, device base.DeviceID) (metadata.Unit, error) {
	client, err := c.GetClient(id)
	if err != nil {
		return metadata.Unit{}, err
	}
	if client.Key == 0 || client.Key != device.Key() {
		return metadata.Unit{}, fmt.Errorf("device of key %v: %w", device.Key(), metadata.ErrNotFound)
	}
	if err := c.reserveInitiator(client); err != nil {
		return metadata.Unit{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	return c.Units.WaitForAdmission(ctx, device.Unit(), client.Key)
}

// reserveInitiator precedes the registration of a stock client's key.
func (c *Coordinator) reserveInitiator(client metadata.Client) (err error) {
	var isNeeded bool
	c.View(func(state *metadata.State) {
		isNeeded = client.Stock && !state.HasReservedInitiator(client)
	})
	if isNeeded {
		_, err = metastore.Propose(c.Leader, metadata.ReserveInitiator{Client: client.ID})
	}
	return err
}
