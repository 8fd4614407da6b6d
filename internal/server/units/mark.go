package units

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	// markWindowLength is the number of log entries for which one metadata.SetMarkWindow permits
	// swaps. A unit that stops answering therefore makes the servers keep only that many hashes.
	markWindowLength = 1 << 14
	// idleSwapInterval bounds the age of a mark while no reply needs a swap. Those marks
	// expose a rollback of a majority of the servers, which their confirmations cannot.
	idleSwapInterval = 10 * time.Second
	// initialSurveyTimeout bounds how long a silent unit delays the start of a term. Its mark is checked when it answers.
	initialSurveyTimeout = 300 * time.Millisecond
)

var errLogUnverified = errors.New("a server and most units are silent, so this leader's log may be outdated; start one of them, or run `fencefs server remove` for a lost server")

// CheckMarks precedes all other work of a term (safety rule 15). A leader that lacks one unit's mark
// must not give its own to the other units, since no server's log would then have them all.
func (m *Manager) CheckMarks() error {
	ctx, cancel := context.WithTimeout(m.leader.Context(), initialSurveyTimeout)
	defer cancel()
	marks := m.config.readMarks(ctx, m.leader.Clone(), 0).Marks
	for _, unit := range slices.Sorted(maps.Keys(marks)) {
		err := m.leader.CheckMark(m.leader.Context(), unit, marks[unit])
		if err != nil {
			return err
		}
	}
	return nil
}

// swapQueue lets all the requests that arrive during one swap share the next.
type swapQueue struct {
	mutex sync.Mutex
	// nextSwap is closed when the next swap to start has succeeded. It is nil while nobody waits for that.
	nextSwap chan struct{}
	wake     chan struct{}

	hasComparedMark atomic.Bool // In this term.
	// startTime is that of the swap in progress, or nil.
	startTime atomic.Pointer[time.Time]
	// verifiedMark is the latest mark of the unit that is known to be in the log.
	verifiedMark atomic.Pointer[base.Mark]
	timeout      time.Duration // Of the next attempt. Only keepMark uses it.
}

func newSwapQueue() *swapQueue {
	q := &swapQueue{wake: make(chan struct{}, 1), timeout: requestTimeout}
	q.verifiedMark.Store(&base.Mark{})
	return q
}

// requestSwap returns a channel that is closed when a swap that starts after the call has succeeded.
func (q *swapQueue) requestSwap() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.nextSwap == nil {
		q.nextSwap = make(chan struct{})
		q.wake <- struct{}{} // takeRequests follows each receive, so the channel is empty.
	}
	return q.nextSwap
}

func (q *swapQueue) takeRequests() (completion chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	completion, q.nextSwap = q.nextSwap, nil
	return completion
}

// keepMark performs the swaps of the unit (safety rule 15).
func (l *link) keepMark(ctx context.Context) {
	ticker := time.NewTicker(idleSwapInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if unit, _, _ := l.getUnit(l.id); l.needsMark(unit) && l.leader.GetCommittedMark() != *l.swaps.verifiedMark.Load() {
				l.swaps.requestSwap()
			}
		case <-l.swaps.wake:
			completion, timer := l.swaps.takeRequests(), prometheus.NewTimer(l.config.SwapSeconds)
			l.swaps.startTime.Store(new(time.Now()))
			err := l.leader.WaitUntil(ctx, pollInterval, func() bool { return l.attemptSwap(ctx) })
			l.swaps.startTime.Store(nil)
			if err == nil {
				timer.ObserveDuration()
				l.swaps.hasComparedMark.Store(true)
				close(completion)
			}
		}
	}
}

// needsMark is false for a third-party unit, which is at most a witness, and for every unit at cluster version 1.
func (m *Manager) needsMark(unit metadata.Unit) bool {
	return !unit.ThirdParty && m.leader.GetCommittedMark().Hash != 0
}

// attemptSwap reports whether it has given the unit the leader's committed mark.
func (l *link) attemptSwap(ctx context.Context) bool {
	unit, _, err := l.getUnit(l.id)
	if err != nil {
		return false
	}
	if !l.maySwap() {
		if startTime := l.swaps.startTime.Load(); time.Since(*startTime) > failureTimeout {
			l.logFailure(ctx, "cannot swap the unit's mark", errLogUnverified)
		}
		return false
	}
	if unit.ThirdParty {
		return l.attemptStamp(ctx)
	}
	primary := l.findServingPrimary(unit)
	// The swap also replaces the secondary's mark, which can be a later one.
	if _, areKnown := l.listStatuses(unit); primary == nil || unit.Mirror.IsRedundant() && !areKnown {
		return false
	}
	ctx, cancel := l.cancelUnless(ctx, func(current metadata.Unit) bool { return current.GetPrimary() == unit.GetPrimary() })
	defer cancel()
	err = primary.callWithRisingTimeout(ctx, &l.swaps.timeout, func(client control.Client, ctx context.Context) error {
		err := l.swapMark(ctx, client, *l.swaps.verifiedMark.Load())
		if errors.Is(err, control.ErrOutOfOrder) {
			err = l.swapCurrentMark(ctx, unit, client)
		}
		return err
	})
	l.logFailure(ctx, "cannot swap the unit's mark", err)
	return err == nil
}

// swapCurrentMark reads the unit's mark, and replaces it if the log contains it.
func (l *link) swapCurrentMark(ctx context.Context, unit metadata.Unit, client control.Client) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	err = l.checkMark(ctx, unit, status)
	if err != nil {
		return err
	}
	return l.swapMark(ctx, client, status.Mark)
}

// swapMark replaces expected, which the log contains.
func (l *link) swapMark(ctx context.Context, client control.Client, expected base.Mark) error {
	next, err := l.selectNextMark(ctx, expected)
	if err == nil {
		err = client.SwapMark(ctx, expected, next)
	}
	if err == nil {
		l.swaps.verifiedMark.Store(&next)
	}
	return err
}

// selectNextMark returns the committed mark, once the unit's window contains it and the log retains it. The unit holds no mark before expected.
func (l *link) selectNextMark(ctx context.Context, expected base.Mark) (base.Mark, error) {
	for { // A snapshot before a new window may have dropped the hash of next.
		unit, _, _ := l.getUnit(l.id)
		next, window := l.leader.GetCommittedMark(), unit.MarkWindow
		if next.Index <= window.Last {
			return next, l.leader.RetainMark(ctx, next)
		}
		window = base.MarkWindow{First: cmp.Or(expected.Index, window.First, next.Index), Last: next.Index + markWindowLength}
		_, err := metastore.Propose(l.leader, metadata.SetMarkWindow{Unit: l.id, Window: window})
		if err != nil {
			return next, err
		}
	}
}

// HoldsDataOf reports whether status is that of a disk of unit. The mark of any other disk says nothing about unit.
func HoldsDataOf(status control.Status, unit metadata.Unit) bool {
	return bytes.Equal(status.Designator[:], unit.Designator)
}

// checkMark fails, and ends the term, if the log lacks the mark of a replica.
func (l *link) checkMark(ctx context.Context, unit metadata.Unit, status control.Status) error {
	if !HoldsDataOf(status, unit) {
		return nil
	}
	return l.verifyMark(ctx, status.Mark)
}

func (l *link) verifyMark(ctx context.Context, mark base.Mark) error {
	verified := l.swaps.verifiedMark.Load()
	if mark == *verified {
		return nil
	}
	err := l.leader.CheckMark(ctx, l.id, mark)
	if err == nil && mark.Index > verified.Index {
		l.swaps.verifiedMark.CompareAndSwap(verified, &mark)
	}
	return err
}

// waitForSwap returns once a swap that starts after the call has succeeded, if the unit needs any.
func (l *link) waitForSwap(ctx context.Context) error {
	if unit, _, _ := l.getUnit(l.id); !l.needsMark(unit) {
		return nil
	}
	select {
	case <-l.swaps.requestSwap():
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
