package units

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// A confirmation releases the files on its unit, so it waits until every other unit in service has
// preempted its keys too (safety rule 4). The confirmations of one fence thus become due together, and share a log entry.

type queuedConfirmation struct {
	command metadata.ConfirmFence
	// deadline ends the wait for the other units.
	deadline time.Time
	result   chan error
}

type confirmationQueue struct {
	mutex   sync.Mutex
	entries []*queuedConfirmation
	wake    chan struct{} // Capacity 1.
}

// removeEntries removes and returns the entries that isSelected accepts.
func (q *confirmationQueue) removeEntries(isSelected func(*queuedConfirmation) bool) (removed []*queuedConfirmation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = slices.DeleteFunc(q.entries, func(entry *queuedConfirmation) bool {
		if !isSelected(entry) {
			return false
		}
		removed = append(removed, entry)
		return true
	})
	return removed
}

// confirmFence returns once command, whose keys the unit has preempted, is logged.
func (l *link) confirmFence(ctx context.Context, command metadata.ConfirmFence) error {
	q := &l.confirmations
	entry := &queuedConfirmation{command, time.Now().Add(l.config.SuspendTimeout), make(chan error, 1)}
	l.preemptedKeys.Store(&command.Keys)
	q.mutex.Lock()
	q.entries = append(q.entries, entry)
	q.mutex.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
	select {
	case err := <-entry.result:
		return err
	case <-ctx.Done():
		if len(q.removeEntries(func(other *queuedConfirmation) bool { return other == entry })) == 0 {
			return <-entry.result // It is being proposed.
		}
		return context.Cause(ctx)
	}
}

// logConfirmations proposes the confirmations that are due, until ctx ends.
func (m *Manager) logConfirmations(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		changed, isAwaited := m.leader.WatchChange(), map[base.Key]bool{}
		awaitsPreempt := func(key base.Key) bool {
			if _, isKnown := isAwaited[key]; !isKnown {
				isAwaited[key] = m.awaitsPreempt(key)
			}
			return isAwaited[key]
		}
		if due := m.confirmations.removeEntries(func(entry *queuedConfirmation) bool {
			return time.Now().After(entry.deadline) || !slices.ContainsFunc(entry.command.Keys, awaitsPreempt)
		}); len(due) > 0 {
			err := m.proposeConfirmations(due)
			for _, entry := range due {
				entry.result <- err
			}
		}
		select {
		case <-m.confirmations.wake:
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (m *Manager) proposeConfirmations(entries []*queuedConfirmation) error {
	var batch metadata.ConfirmFences
	for _, entry := range entries {
		batch.Confirmations = append(batch.Confirmations, entry.command)
	}
	if m.leader.GetClusterVersion() >= base.ClusterVersion8 {
		_, err := metastore.Propose(m.leader, batch)
		return err
	}
	var group errgroup.Group
	for _, command := range batch.Confirmations {
		group.Go(func() error {
			_, err := metastore.Propose(m.leader, command)
			return err
		})
	}
	return group.Wait()
}

// awaitsPreempt reports whether key had layouts, and a unit in service has yet to preempt it.
func (m *Manager) awaitsPreempt(key base.Key) bool {
	var pending metadata.Fence
	m.leader.View(func(state *metadata.State) { pending, _ = state.FindFence(key) })
	return pending.LayoutCount > 0 && slices.ContainsFunc(pending.PendingUnits, func(id base.UnitID) bool {
		if l, found := m.links.find(id); found {
			if preemptedKeys := l.preemptedKeys.Load(); preemptedKeys != nil && slices.Contains(*preemptedKeys, key) {
				return false
			}
		}
		unit, _, _ := m.getUnit(id)
		return unit.Status == metadata.UnitInService
	})
}
