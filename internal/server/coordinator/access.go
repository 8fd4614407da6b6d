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
// sender may have to finish before it can return that layout.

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
	// attempt returns a *metadata.ConflictError or a temporary error to be called again.
	attempt func() error

	waitTime time.Duration // How long it has been blocked.
}

// contention is the waiters and recalls of one file. Coordinator.mutex guards it.
type contention struct {
	waiters []*waiter
	recalls []*recall
}

type waiter struct {
	*access
	wake   chan struct{} // Signalled when a layout of the file has been returned.
	cancel context.CancelCauseFunc
	// yieldsToRecall marks a request whose sender answers no recall before it has the reply.
	yieldsToRecall bool
	reason         error // Why the last attempt was blocked. Coordinator.mutex guards it.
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
	}
	a.held = a.required
	return a
}

// runAccess attempts a until nothing blocks it, or until Config.MaxWait has passed.
func (c *Coordinator) runAccess(ctx context.Context, a *access) error {
	if c.mayPassQueue(a) {
		if err := c.attemptAccess(ctx, a); !c.isBlocked(err) {
			return err
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	ctx, w := c.addWaiter(ctx, a)
	defer c.removeWaiter(w)
	defer context.AfterFunc(c.Context(), func() { w.cancel(ErrTermEnded) })()

	startTime := time.Now()
	if a.kind != accessRead && !c.isInsideOwnLayout(a) {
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
		c.recordBlocker(w, err)
		select {
		case <-w.wake:
		case <-changed:
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (c *Coordinator) attemptAccess(ctx context.Context, a *access) error {
	if mutation.IsDisabled(mutation.HoldMediatedRange) {
		return a.attempt()
	}
	hold := rangelock.Lock[string]{File: a.file, Range: a.held, IsExclusive: a.kind == accessModify, Description: a.operation}
	if err := c.holds.Acquire(ctx, &hold); err != nil {
		return err
	}
	defer c.holds.Release(&hold)
	return a.attempt()
}

// isBlocked reports whether an attempt that returned err can succeed later.
func (c *Coordinator) isBlocked(err error) (isBlocked bool) {
	if errors.Is(err, metadata.ErrNoSpace) {
		c.View(func(state *metadata.State) { isBlocked = state.GetStatistics().DeletedFileCount > 0 })
		return isBlocked
	}
	_, isConflict := errors.AsType[*metadata.ConflictError](err)
	return isConflict || metadata.IsTemporary(err)
}

func (c *Coordinator) mayPassQueue(a *access) bool {
	return a.kind == accessRead || !c.hasContention(a.file) || c.isInsideOwnLayout(a)
}

func (c *Coordinator) hasContention(id base.FileID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.contended[id] != nil
}

func (c *Coordinator) isInsideOwnLayout(a *access) bool {
	layout, found := c.findLayout(a.Client, a.file)
	return found && layout.Write.Covers(a.required)
}

func (c *Coordinator) findLayout(client base.ClientID, file base.FileID) (layout metadata.Layout, found bool) {
	c.View(func(state *metadata.State) { layout, found = state.FindLayout(client, file) })
	return layout, found
}

// addWaiter registers a as waiting. The returned context ends if a has to yield to a recall.
func (c *Coordinator) addWaiter(ctx context.Context, a *access) (context.Context, *waiter) {
	client, _ := c.GetClient(a.Client)
	isLayoutRequest := a.kind == accessReadLayout || a.kind == accessWriteLayout
	w := &waiter{access: a, wake: make(chan struct{}, 1), yieldsToRecall: isLayoutRequest || !client.Stock}
	ctx, w.cancel = context.WithCancelCause(ctx)
	c.updateContention(a.file, func(file *contention) {
		file.waiters = append(file.waiters, w)
		file.cancelRecalledWaiters()
	})
	return ctx, w
}

func (c *Coordinator) removeWaiter(w *waiter) {
	w.cancel(nil)
	c.updateContention(w.file, func(file *contention) {
		file.waiters = slices.DeleteFunc(file.waiters, func(other *waiter) bool { return other == w })
	})
}

// cancelRecalledWaiters breaks the cycle in which a client waits for a reply
// before it returns a layout, while its request queues behind that layout's waiter.
func (file *contention) cancelRecalledWaiters() {
	for _, w := range file.waiters {
		if w.yieldsToRecall && slices.ContainsFunc(file.recalls, func(r *recall) bool { return r.Client == w.Client }) {
			w.cancel(ErrRecallConflict)
		}
	}
}

// recordBlocker notes why w is blocked, and recalls the layouts that block it.
func (c *Coordinator) recordBlocker(w *waiter, reason error) {
	c.updateContention(w.file, func(file *contention) {
		w.reason = reason
		if conflictError, isConflict := errors.AsType[*metadata.ConflictError](reason); isConflict {
			for _, conflict := range conflictError.Conflicts {
				c.startRecall(file, conflict)
			}
			file.cancelRecalledWaiters()
		}
	})
}

// updateContention runs update on the contention of a file, under the mutex.
func (c *Coordinator) updateContention(id base.FileID, update func(*contention)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.contended[id]
	if file == nil {
		file = &contention{}
	}
	if update(file); len(file.waiters)+len(file.recalls) == 0 {
		delete(c.contended, id)
	} else {
		c.contended[id] = file
	}
}

// ListWaitReasons describes the queued requests, outstanding recalls and range holds of a file.
func (c *Coordinator) ListWaitReasons(id base.FileID) (reasons []string) {
	c.updateContention(id, func(file *contention) {
		for _, w := range file.waiters {
			sender, reason := "the server", "an earlier request is waiting"
			if client, err := c.GetClient(w.Client); err == nil {
				sender = "host " + client.Host
			}
			if w.reason != nil {
				reason = w.reason.Error()
			}
			reasons = append(reasons, fmt.Sprintf("%s by %s is blocked: %s", w.operation, sender, reason))
		}
		for _, r := range file.recalls {
			reasons = append(reasons, fmt.Sprintf("host %s has not returned a layout recalled %v ago", r.host, time.Since(r.startTime).Round(time.Millisecond)))
		}
	})
	for _, operation := range c.holds.List(id) {
		reasons = append(reasons, operation+" is in progress")
	}
	return reasons
}

// proposeFor replicates a command on behalf of a.
func proposeFor[R any](c *Coordinator, a *access, command metadata.Command[R]) (R, error) {
	return metastore.ProposeWithHeader(c.Leader, metadata.Header{Request: a.Request, Waited: a.waitTime}, command)
}

// ProposeExclusive replicates an operator's command that changes the ownership or
// the extents of a file, such as metadata.MoveImage or metadata.ResizeImage. It
// waits for mediated I/O, and recalls the layouts that conflict.
func ProposeExclusive[R any](ctx context.Context, c *Coordinator, operation string, file base.FileID, command metadata.Command[R]) (result R, err error) {
	a := c.newAccess(Requester{}, accessModify, operation, file, base.WholeFile())
	a.attempt = func() (err error) {
		result, err = proposeFor(c, a, command)
		return err
	}
	err = c.runAccess(ctx, a)
	return result, err
}
