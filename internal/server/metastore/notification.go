package metastore

import (
	"context"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// Each unit has a dozen loops, so waking all of them at every change would cost units × changes.
// A loop that watches a unit is woken only by the changes of that unit, and by those that affect all.

// everyUnit is the scope of a Leader that is woken by every change.
const everyUnit base.UnitID = 0

// notifier has a channel for each scope that is being watched.
type notifier struct {
	mutex    sync.Mutex
	channels map[base.UnitID]chan struct{}
}

func (n *notifier) watchScope(scope base.UnitID) <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.channels[scope] == nil {
		n.channels[scope] = make(chan struct{})
	}
	return n.channels[scope]
}

func (n *notifier) wakeWatchers(changes metadata.UnitChanges) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	wakeScope := func(scope base.UnitID) {
		if channel, isWatched := n.channels[scope]; isWatched {
			close(channel)
			delete(n.channels, scope)
		}
	}
	wakeScope(everyUnit)
	for _, id := range changes.IDs {
		wakeScope(id)
	}
	if changes.AffectsAll {
		for scope := range n.channels {
			wakeScope(scope)
		}
	}
}

// ScopeToUnit returns a Leader of the same term that watches and notifies only the changes of one unit.
func (l *Leader) ScopeToUnit(id base.UnitID) *Leader { return &Leader{l.leadership, id} }

// WatchChange returns a channel that is closed after the next change of keys, fences, hosts,
// units or free space, or under ScopeToUnit after the next metadata.UnitChanges of that unit. Call it before reading the state.
func (l *Leader) WatchChange() <-chan struct{} { return l.notifier.watchScope(l.scope) }

// NotifyChange wakes the callers of WatchChange for a change that is not replicated. Under ScopeToUnit it omits those of other units.
func (l *Leader) NotifyChange() {
	l.notifier.wakeWatchers(metadata.UnitChanges{IDs: []base.UnitID{l.scope}, AffectsAll: l.scope == everyUnit})
}

// WaitUntil calls isDone now, after every change and at least every interval,
// until it returns true, ctx ends or the term ends.
func (l *Leader) WaitUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	timer := time.NewTimer(l.getTickDelay(interval))
	defer timer.Stop()
	for l.Context().Err() == nil {
		changed := l.WatchChange()
		if isDone() {
			return nil
		}
		select {
		case <-changed:
		case <-timer.C:
			timer.Reset(l.getTickDelay(interval))
		case <-ctx.Done():
		case <-l.Context().Done():
		}
		if ctx.Err() != nil && l.Context().Err() == nil {
			return context.Cause(ctx)
		}
	}
	return ErrTermEnded
}

// getTickDelay makes the loops of one unit tick together, which wakes one thread for all of them, and those of different units apart.
func (l *Leader) getTickDelay(interval time.Duration) time.Duration {
	const phaseStep = 7 * time.Millisecond
	now := time.Now().Add(time.Duration(l.scope) * phaseStep)
	return interval - now.Sub(now.Truncate(interval))
}

// RunOnChange calls step now, after every change and at least every interval, until ctx or the term ends.
func (l *Leader) RunOnChange(ctx context.Context, interval time.Duration, step func()) {
	_ = l.WaitUntil(ctx, interval, func() bool { step(); return false }) // It fails only because one of them ended.
}
