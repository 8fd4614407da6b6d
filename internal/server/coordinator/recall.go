package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// Recall asks a client to return a part of a layout.
type Recall struct {
	Client  base.ClientID
	File    base.FileID
	StateID metadata.StateID
	Range   base.FileRange
	Mode    base.IOMode
}

// NewReturn returns the command that answers r.
func (r Recall) NewReturn() metadata.ReturnLayout {
	return metadata.ReturnLayout{Client: r.Client, File: r.File, StateID: r.StateID, Range: r.Range, Mode: r.Mode}
}

// ErrNoMatchingLayout is a client's answer that it holds nothing of a Recall.
var ErrNoMatchingLayout = errors.New("the client holds no matching layout")

// ErrNotDelivered means that a callback got no reply, or that its CB_SEQUENCE failed.
var ErrNotDelivered = errors.New("the callback was not delivered")

// Recaller calls clients.
type Recaller interface {
	// RecallLayout sends one CB_LAYOUTRECALL and waits for the answer. It returns
	// nil if the client will return the layout, ErrNoMatchingLayout, or any other
	// error, such as ErrNotDelivered, to be called again.
	RecallLayout(ctx context.Context, recall Recall) error
	// QueryUsage asks client, once, about the attachment of owner to file.
	QueryUsage(ctx context.Context, client base.ClientID, file base.FileID, owner string) (Usage, error)
	// QueryHandoff asks client, once, whether the attachment of owner to file is ready for a stage of a handoff.
	QueryHandoff(ctx context.Context, client base.ClientID, file base.FileID, owner string, stage HandoffStage) (HandoffAnswer, error)
	// QueryActivity asks client, once, about the requests of owner to file.
	QueryActivity(ctx context.Context, client base.ClientID, file base.FileID, owner string) (base.Activity, error)
	// QueryFingerprint asks client, once, whether the guest of that attachment has stopped, and in which state.
	QueryFingerprint(ctx context.Context, client base.ClientID, file base.FileID, owner string) (HandoffAnswer, uint64, error)
	// ReportChange tells client, once, that the size or a limit of file, which owner has open, has changed.
	ReportChange(ctx context.Context, client base.ClientID, file base.FileID, owner string) error
}

const (
	// recallRetryInterval follows a recall that was not delivered, or was answered with a delay.
	recallRetryInterval = 50 * time.Millisecond
	// recallRepeatInterval follows a recall that was accepted, but has led to no return.
	recallRepeatInterval = time.Second
)

// recall is an outstanding Recall. It ends once its key no longer holds the range.
type recall struct {
	Recall
	key       base.Key
	host      string
	isStock   bool
	startTime time.Time
	finish    context.CancelFunc
	// isOptional means that no request waited when it began. It then causes a fence only while one does.
	isOptional bool
	// isReturnQueued means that a return of the whole range has been proposed. Guarded like the contention.
	isReturnQueued bool
}

// startRecall recalls the layout of conflict, unless that is under way. The caller holds the mutex of file.
func (c *Coordinator) startRecall(file *contention, conflict metadata.Conflict) {
	layout := conflict.Layout
	r := &recall{
		Recall: Recall{layout.Client, layout.File, layout.StateID, conflict.Range, conflict.Mode},
		key:    layout.Key, host: layout.Host, isStock: layout.Stock, startTime: time.Now(), isOptional: len(file.waiters) == 0,
	}
	var canSplit bool
	c.View(func(state *metadata.State) { canSplit = state.CanSplitLayout(layout) })
	if r.isStock || !canSplit {
		// Linux keeps using its cached extents until it has returned the last range of a file.
		r.Range, r.Mode = base.WholeFile(), base.IOModeAny
	}
	if slices.ContainsFunc(file.recalls, r.isCoveredBy) || !c.isHeld(r) {
		return
	}
	ctx, finish := context.WithCancel(c.Context())
	r.finish = finish
	file.recalls = append(file.recalls, r)
	go c.deliverRecall(ctx, r)
	go c.enforceRecall(ctx, r)
}

func (r *recall) isCoveredBy(other *recall) bool {
	return other.key == r.key && other.Range.Covers(r.Range) && (other.Mode == r.Mode || other.Mode == base.IOModeAny)
}

// isHeld reports whether the key of r is live and holds some of its range.
func (c *Coordinator) isHeld(r *recall) bool {
	layout, _ := c.findLayout(r.Client, r.File)
	return layout.Key == r.key && layout.Overlaps(r.Range, r.Mode)
}

// finishRecalls ends the recalls of a file that are no longer held, and wakes its waiters.
func (c *Coordinator) finishRecalls(id base.FileID) {
	c.updateContention(id, func(file *contention) {
		file.recalls = slices.DeleteFunc(file.recalls, func(r *recall) bool {
			if c.isHeld(r) {
				r.isReturnQueued = false
				return false
			}
			r.finish()
			c.config.Metrics.recallSeconds.Observe(time.Since(r.startTime).Seconds())
			return true
		})
		file.wakeWaiters()
	})
}

// announceReturn wakes the waiters of a file if command, which has been proposed, answers a recall.
func (c *Coordinator) announceReturn(command metadata.ReturnLayout) {
	c.updateContention(command.File, func(file *contention) {
		for _, r := range file.recalls {
			if r.Client == command.Client && command.Range.Covers(r.Range) {
				r.isReturnQueued = true
				file.wakeWaiters()
			}
		}
	})
}

// isResolvedByQueuedReturns reports whether err is a conflict only with layouts whose return has been proposed.
func (c *Coordinator) isResolvedByQueuedReturns(id base.FileID, err error) (isResolved bool) {
	if conflictError, isConflict := errors.AsType[*metadata.ConflictError](err); isConflict {
		c.updateContention(id, func(file *contention) {
			isResolved = !slices.ContainsFunc(conflictError.Conflicts, func(conflict metadata.Conflict) bool {
				return !slices.ContainsFunc(file.recalls, func(r *recall) bool {
					return r.isReturnQueued && r.key == conflict.Layout.Key && r.Range.Covers(conflict.Range)
				})
			})
		})
	}
	return isResolved
}

// hasRecall reports whether a recall to client overlaps fileRange.
func (c *Coordinator) hasRecall(client base.ClientID, id base.FileID, fileRange base.FileRange) bool {
	shard := c.lockShard(id)
	defer shard.mutex.Unlock()
	file := shard.files[id]
	return file != nil && slices.ContainsFunc(file.recalls, func(r *recall) bool {
		return r.Client == client && r.Range.Overlaps(fileRange)
	})
}

// deliverRecall sends r until ctx ends.
func (c *Coordinator) deliverRecall(ctx context.Context, r *recall) {
	for ctx.Err() == nil {
		err := c.config.Recaller.RecallLayout(ctx, r.Recall)
		// Only a stock client is believed, because the units enforce its return.
		if errors.Is(err, ErrNoMatchingLayout) && r.isStock {
			_, err = c.ReturnLayout(ctx, metadata.RequestID{}, r.NewReturn())
		}
		if errors.Is(err, ErrNotDelivered) && r.isStock && ctx.Err() == nil {
			c.stockWaiters.cancelWaiters(r.Client)
		}
		interval := recallRepeatInterval
		if err != nil {
			interval = recallRetryInterval
		}
		wait.Sleep(ctx, interval)
	}
}

// enforceRecall fences the holder if r times out (safety rule 9).
func (c *Coordinator) enforceRecall(ctx context.Context, r *recall) {
	silenceTimeout, returnDeadline := c.getSilenceTimeout(r.isStock), c.clock.getElapsed()+c.config.LeaseTime
	for ctx.Err() == nil {
		changed := c.WatchChange()
		if c.clock.getElapsed() > returnDeadline {
			// A stall of the log delays the holder's commit and return, so it is not the holder's fault.
			logDelay := c.measureLogDelay()
			if logDelay > c.config.LeaseTime/4 {
				returnDeadline = c.clock.getElapsed() + c.config.LeaseTime
			}
		}
		if !c.isHeld(r) {
			c.finishRecalls(r.File) // The key has been fenced, or the return applied.
			continue
		}
		untilSilent := silenceTimeout - c.GetSilenceTime(r.Client)
		timeout := min(untilSilent, returnDeadline-c.clock.getElapsed())
		if timeout <= 0 && r.isOptional && !c.hasWaiters(r.File) {
			timeout = retryInterval
		} else if timeout <= 0 {
			cause := fmt.Sprintf("silent for %v with a recall waiting", silenceTimeout)
			if untilSilent > 0 {
				cause = fmt.Sprintf("no layout return within %v of a recall", c.config.LeaseTime)
			}
			c.logFailure("cannot begin a fence", c.FenceKey(r.key, cause), "host", r.host)
			timeout = retryInterval
		}
		select {
		case <-changed:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}
}

// measureLogDelay waits until every earlier proposal has been applied, and returns how long that took.
func (c *Coordinator) measureLogDelay() time.Duration {
	startTime := time.Now()
	_, _ = metastore.Propose(c.Leader, metadata.RecordFlushCounters{}) // It changes nothing. If it fails, so would a fence.
	return time.Since(startTime)
}
