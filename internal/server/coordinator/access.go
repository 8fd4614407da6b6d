package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/rangelock"
	"github.com/fencefs/fencefs/internal/wait"
)

// Every request that grants, reads, writes or frees file data is an access, and
// passes two range locks.
//
// The hold is for safety. The state machine knows the layouts, but not the I/O
// that the server has in flight, and preempting a host's key does not abort that
// I/O. So each attempt holds its range from before it reads the extent map until
// its I/O is settled and its commands are applied (safety rule 5). Writes and
// frees hold exclusively. Reads and grants share: the state machine arbitrates
// between grants, and a read may overlap a writer.
//
// The queue is for fairness. An access that a layout blocks keeps its position
// while the recall or fence runs, and later accesses to the range line up behind
// it (safety rule 7). It has no hold during that time, so two kinds of access
// can pass it: reads, and requests inside the sender's own layout, which the
// sender may have to finish before it can return that layout. So can a stock
// client's retransmission, to obtain its stored result, a pending write, and a
// replay whose sender has a recall to answer.

type accessKind uint8

const (
	accessRead accessKind = iota
	accessReadLayout
	accessWriteLayout
	accessModify // A mediated write, a free or a change of ownership.
)

type access struct {
	Requester // Zero for the server's and the operator's own work.
	kind      accessKind
	operation string // For ListWaitReasons.
	file      base.FileID
	required  base.FileRange // What it queues for.
	held      base.FileRange // What an attempt holds: all that it may grant or touch.
	// mayGrowFile makes each attempt start with zeroAbandonedTail and resolveWrites.
	mayGrowFile bool
	// tailError is the errUnreadableTail of the current attempt, which then holds the whole file.
	tailError error
	// remaining has the bytes that a write, a zeroing or a deallocation has yet to change.
	remaining metadata.RangeSet
	// logsTransfers is set with remaining. It is false for an image, which refuses a retransmission after another host's write.
	logsTransfers bool
	// attempt returns a *metadata.ConflictError or a temporary error to be called again.
	attempt func() error
	// restorableClaims belongs to the current attempt: see claims.go.
	restorableClaims metadata.RestoreClaims
	// remainingBeforeBreak is remaining as it was when the first of them was broken.
	remainingBeforeBreak metadata.RangeSet

	waitTime time.Duration // How long it has been blocked.
}

// retryInterval bounds the wait for a condition that no notification announces.
const retryInterval = 250 * time.Millisecond

// newAccess returns an access to fileRange. Taking an image affects all of it.
func (c *Coordinator) newAccess(requester Requester, kind accessKind, operation string, id base.FileID, fileRange base.FileRange) *access {
	a := &access{Requester: requester, kind: kind, operation: operation, file: id, required: metadata.AlignToBlocks(fileRange)}
	if kind >= accessWriteLayout {
		file, _ := c.getFile(id)
		if file.IsImage && file.Image.Writer != requester.Attachment {
			a.required = metadata.AlignToBlocks(base.WholeFile())
		}
		a.mayGrowFile = requester.Client != 0
	}
	a.held = a.required
	return a
}

// runAccess is queueAccess that first takes the image for a candidate whose write needs that.
func (c *Coordinator) runAccess(ctx context.Context, a *access) error {
	err := c.queueAccess(ctx, a)
	// After a delay status or a fence, the client would repeat all of a pending write as a new request.
	// A replay that names its key needs no wait for the next one, because its claim guards the repetition.
	// The wait is bounded, because a client requests no key during any other replay.
	for lastKeyTime := time.Now(); (isDelay(err) || errors.Is(err, metadata.ErrFenced)) && c.hasPendingWrite(a); {
		if !c.lacksKey(a.Requester.Requester) {
			lastKeyTime = time.Now()
		} else if a.Key != 0 || time.Since(lastKeyTime) > c.config.MaxWait {
			return metadata.ErrFenced
		}
		if wait.Sleep(ctx, retryInterval); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err = c.queueAccess(ctx, a)
	}
	if !errors.Is(err, metadata.ErrMembersUnknown) || a.Attachment == 0 {
		return err
	}
	err = c.takeForCandidate(ctx, a)
	if err != nil {
		return err
	}
	return c.queueAccess(ctx, a)
}

// lacksKey reports whether the state machine refuses the writes of requester with metadata.ErrFenced.
func (c *Coordinator) lacksKey(requester metadata.Requester) bool {
	client, err := Query(c, func(state *metadata.State) (metadata.Client, error) { return state.GetClient(requester.Client) })
	return err == nil && requester.IsFenced(client)
}

func isDelay(err error) bool {
	return errors.Is(err, ErrDelay) || errors.Is(err, ErrRecallConflict) || errors.Is(err, ErrOverloaded) || errors.Is(err, metadata.ErrQuarantined)
}

// queueAccess attempts a until nothing blocks it, or until Config.MaxWait has passed.
func (c *Coordinator) queueAccess(ctx context.Context, a *access) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	if a.kind == accessRead && c.mustReleaseSlot(ctx, a) { // A write to that unit may hold its range.
		return ErrDelay
	}
	if c.mayPassQueue(a) {
		if err := c.attemptAccess(ctx, a); !c.isBlocked(err) {
			return err
		}
	}
	ctx, w := c.addWaiter(ctx, a)
	defer c.removeWaiter(w)
	defer context.AfterFunc(c.Context(), func() { w.cancel(ErrTermEnded) })()
	if sender, isStock := c.findStockSender(ctx); isStock {
		c.stockWaiters.addWaiter(sender, w)
		defer c.stockWaiters.removeWaiter(sender, w)
	}

	startTime := time.Now().Add(-a.waitTime)
	if a.kind != accessRead && !w.isRecalledReplay && !c.isInsideOwnLayout(a) && !c.hasPendingWrite(a) {
		position := rangelock.Lock[string]{File: a.file, Range: a.required, IsExclusive: a.kind != accessReadLayout}
		if err := c.queue.Acquire(ctx, &position); err != nil {
			return err
		}
		defer c.queue.Release(&position)
	}
	for ctx.Err() == nil {
		changed := c.WatchChange()
		a.waitTime = time.Since(startTime)
		err := c.attemptAccess(ctx, a)
		if !c.isBlocked(err) {
			return err
		}
		if errors.Is(err, metadata.ErrUnitUnavailable) && c.mustReleaseSlot(ctx, a) {
			return fmt.Errorf("%w: %w", ErrDelay, err)
		}
		if errors.Is(err, metadata.ErrUnitUnavailable) {
			changed = c.watchUnavailableUnit(a.file, changed)
		}
		c.recordBlocker(w, err)
		select {
		case <-w.wake:
		case <-changed:
			c.Pacer.WaitForTurn()
		case <-time.After(c.Pacer.ScaleInterval(retryInterval)):
			c.Pacer.WaitForTurn()
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// watchUnavailableUnit returns a channel for the next change of a unit of the file that is not ready, or else changed.
// After a failover thousands of requests wait for hundreds of takeovers, and repeating each at every one would starve Raft.
func (c *Coordinator) watchUnavailableUnit(id base.FileID, changed <-chan struct{}) <-chan struct{} {
	for _, unit := range c.listUnitsOfFiles(id) {
		if unitChanged := c.ScopeToUnit(unit).WatchChange(); c.isUnitUnavailable(unit) {
			return unitChanged
		}
	}
	return changed
}

// mustReleaseSlot reports whether a is an NFS request that needs a unit which is out of service.
// Such waiters would take the slots and the reply memory that their sender needs for other files.
func (c *Coordinator) mustReleaseSlot(ctx context.Context, a *access) bool {
	sender, isStock := c.findStockSender(ctx)
	if sender == 0 || isStock && c.stockWaiters.countWaiters(sender) <= maxStockUnitWaiters {
		return false
	}
	return slices.ContainsFunc(c.listUnitsOfFiles(a.file), func(id base.UnitID) bool {
		unit, err := Query(c, func(state *metadata.State) (metadata.Unit, error) { return state.GetUnit(id) })
		return err == nil && unit.Status == metadata.UnitOutOfService
	})
}

func (c *Coordinator) attemptAccess(ctx context.Context, a *access) error {
	if a.mayGrowFile {
		a.tailError = c.zeroAbandonedTail(ctx, a.file, a.held.End)
	}
	if a.tailError == nil {
		return c.attemptWithHold(ctx, a, a.held)
	}
	if !errors.Is(a.tailError, errUnreadableTail) {
		return a.tailError
	}
	switch err := c.attemptWithHold(ctx, a, base.WholeFile()); {
	case !errors.Is(err, metadata.ErrStaleTail): // The state machine refuses only what would expose the tail.
		return err
	case a.kind == accessWriteLayout:
		return fmt.Errorf("%w: file %d: %w", metadata.ErrLayoutUnavailable, a.file, errUnreadableTail)
	default:
		return a.tailError
	}
}

func (c *Coordinator) attemptWithHold(ctx context.Context, a *access, held base.FileRange) error {
	if mutation.IsDisabled(mutation.HoldMediatedRange) {
		return c.runAttempt(a)
	}
	hold := rangelock.Lock[string]{File: a.file, Range: held, IsExclusive: a.kind == accessModify, Description: a.operation}
	if err := c.holds.Acquire(ctx, &hold); err != nil {
		return err
	}
	defer c.holds.Release(&hold)
	if a.mayGrowFile {
		if err := c.resolveWrites(a.file, held); err != nil {
			return err
		}
	}
	return c.runAttempt(a)
}

// isBlocked reports whether an attempt that returned err can succeed later.
func (c *Coordinator) isBlocked(err error) bool {
	_, isConflict := errors.AsType[*metadata.ConflictError](err)
	return isConflict || metadata.IsTemporary(err)
}

func (c *Coordinator) mayPassQueue(a *access) bool {
	return a.kind == accessRead || !c.hasContention(a.file) || c.isInsideOwnLayout(a) || c.isLoggedStockRequest(a.Request)
}

// isReplay reports whether a is a regrant of an ordinary file's range, or a mutation under such regrants.
// Its sender answers no recall until the whole replay has ended, and needs only blocks that no other writer holds.
func (a *access) isReplay() bool {
	return a.Attachment == 0 && (a.Resume || a.kind == accessModify && a.Key != 0)
}

func (c *Coordinator) isInsideOwnLayout(a *access) bool {
	layout, found := c.findLayout(a.Client, a.file)
	return found && layout.Write.Covers(a.required)
}

func (c *Coordinator) findLayout(client base.ClientID, file base.FileID) (layout metadata.Layout, found bool) {
	c.View(func(state *metadata.State) { layout, found = state.FindLayout(client, file) })
	return layout, found
}

// proposeFor replicates a command on behalf of a.
func proposeFor[R any](c *Coordinator, a *access, command metadata.Command[R]) (R, error) {
	return metastore.ProposeWithHeader(c.Leader, metadata.Header{Request: a.Request, Waited: a.waitTime}, command)
}

// awaitsUnit reports whether a unit of the file is not ready.
func (c *Coordinator) awaitsUnit(id base.FileID) bool {
	return slices.ContainsFunc(c.listUnitsOfFiles(id), c.isUnitUnavailable)
}

func (c *Coordinator) isUnitUnavailable(id base.UnitID) (isUnavailable bool) {
	c.View(func(state *metadata.State) {
		unit, _ := state.GetUnit(id)
		isUnavailable = !state.IsUnitReady(unit)
	})
	return isUnavailable
}

// ProposeExclusive replicates an operator's command that changes the ownership or
// the extents of a file, such as metadata.MoveImage or metadata.ResizeImage. It
// waits for mediated I/O, and recalls the layouts that conflict.
func ProposeExclusive[R any](ctx context.Context, c *Coordinator, operation string, file base.FileID, command metadata.Command[R]) (result R, err error) {
	a := c.newAccess(Requester{}, accessModify, operation, file, base.WholeFile())
	traits := metadata.GetTraits(command)
	a.mayGrowFile = traits.Has(metadata.TraitMayGrowFile)
	if traits.Has(metadata.TraitKeepsStorage) && c.awaitsUnit(file) {
		// A write to a lost unit keeps its locks until that is removed, which needs the revocation first.
		// That frees nothing, and nothing is granted meanwhile, so it needs no lock.
		a.required, a.held = base.FileRange{}, base.FileRange{}
	}
	a.attempt = func() (err error) {
		result, err = proposeFor(c, a, command)
		return err
	}
	start, units := c.BeginRead(), c.listUnitsOfFiles(file) // The command may free all of the file's storage.
	run := func() error { return c.runAccess(ctx, a) }
	if move, _ := any(command).(metadata.MoveImage); move.Host != "" {
		err = c.runAfterReplay(ctx, a, run)
	} else {
		err = run()
	}
	if err != nil {
		return result, err
	}
	if traits.Has(metadata.TraitPrecedesUnitRemoval) { // Witnesses take the mark of the lost unit, as for its removal.
		return result, c.ConfirmChange(ctx, start, slices.DeleteFunc(c.listUnitsOfFiles(file), c.isUnitUnavailable))
	}
	return result, c.Units.ConfirmUnits(ctx, start, units)
}
