package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
)

// contentionShardCount keeps the files of a migration storm off each other's
// mutex. Its holder may wait in View, so a single one forms a convoy.
const contentionShardCount = 1024

type contentionShard struct {
	mutex sync.Mutex
	files map[base.FileID]*contention // Only those with a waiter or a recall.
}

// contention is the waiters and recalls of one file. Its shard's mutex guards it.
type contention struct {
	waiters []*waiter
	recalls []*recall
}

type waiter struct {
	*access
	wake   chan struct{} // Signalled when a layout of the file is being or has been returned.
	cancel context.CancelCauseFunc
	// yieldsToRecall marks a request whose sender answers no recall before it has the reply.
	yieldsToRecall bool
	// isRecalledReplay marks a replay that neither yields nor queues, because the queue may be waiting for its end.
	isRecalledReplay bool
	reason           error // Why the last attempt was blocked. Guarded like the contention.
}

func (c *Coordinator) lockShard(id base.FileID) *contentionShard {
	shard := &c.contentionShards[id%contentionShardCount]
	shard.mutex.Lock()
	return shard
}

// updateContention runs update on the contention of a file, under its mutex.
func (c *Coordinator) updateContention(id base.FileID, update func(*contention)) {
	shard := c.lockShard(id)
	defer shard.mutex.Unlock()
	file := shard.files[id]
	if file == nil {
		file = &contention{}
	}
	switch update(file); {
	case len(file.waiters)+len(file.recalls) == 0:
		delete(shard.files, id)
	case shard.files == nil:
		shard.files = map[base.FileID]*contention{id: file}
	default:
		shard.files[id] = file
	}
}

func (c *Coordinator) hasContention(id base.FileID) bool {
	shard := c.lockShard(id)
	defer shard.mutex.Unlock()
	return shard.files[id] != nil
}

func (c *Coordinator) hasWaiters(id base.FileID) (hasWaiters bool) {
	c.updateContention(id, func(file *contention) { hasWaiters = len(file.waiters) > 0 })
	return hasWaiters
}

// addWaiter registers a as waiting. The returned context ends if a has to yield to a recall.
func (c *Coordinator) addWaiter(ctx context.Context, a *access) (context.Context, *waiter) {
	client, _ := c.GetClient(a.Client)
	isLayoutRequest := a.kind == accessReadLayout || a.kind == accessWriteLayout
	w := &waiter{access: a, wake: make(chan struct{}, 1), isRecalledReplay: a.isReplay() && c.hasRecall(a.Client, a.file, base.WholeFile())}
	w.yieldsToRecall = !w.isRecalledReplay && (isLayoutRequest || !client.Stock && !c.hasPendingWrite(a))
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

func (file *contention) wakeWaiters() {
	for _, w := range file.waiters {
		select {
		case w.wake <- struct{}{}:
		default:
		}
	}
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
	state := c.Clone()
	for unitID := range state.FindLastFrees(func(free metadata.PendingFree) bool { return free.File == id }) {
		unit, _ := state.GetUnit(unitID)
		reasons = append(reasons, fmt.Sprintf("unit %s has not recorded a discard or truncation", unit.Name))
	}
	if c.Units.AwaitsWitnesses() {
		reasons = append(reasons, units.WitnessWaitReason)
	}
	return reasons
}
