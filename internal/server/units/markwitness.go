package units

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// A reply that no mark covers can be undone unnoticed. And a new leader does not wait for a silent unit: if only that unit had the
// mark of a reply, a reverted leader would miss it and swap the other units, and no log would have every mark. So a reply whose
// own units take fewer than minMarkCount marks also waits for those of other units, its witnesses, as far as any answer.

const (
	minMarkCount = 2
	// witnessCount is how many units are asked at a time, so that one slow unit delays no reply.
	witnessCount = 2
)

// witnessSwaps are the swaps of the witnesses of one reply.
type witnessSwaps struct {
	*Manager
	// subjectIDs are the units that the reply is about, and markedIDs the witnesses that have the mark.
	subjectIDs, markedIDs []base.UnitID
	// mayStamp permits third-party witnesses. It is false for the leader's own I/O, for which a stamp may wait.
	mayStamp bool
	swaps    []pendingSwap
}

// WaitForWitnesses gives the committed mark to witnesses, even if every server has the log.
func (m *Manager) WaitForWitnesses(ctx context.Context) error {
	witnesses := witnessSwaps{Manager: m, mayStamp: true}
	return m.leader.WaitUntil(ctx, unanimityTimeout, witnesses.isSettled)
}

// isSettled reports whether no further witness is needed or can take the mark.
func (w *witnessSwaps) isSettled() bool {
	w.request()
	return len(w.swaps) == 0
}

// request starts the swaps, replaces those that have succeeded or whose units have stopped answering, and ends all once there are enough marks.
func (w *witnessSwaps) request() {
	w.swaps = slices.DeleteFunc(w.swaps, func(swap pendingSwap) bool {
		if !swap.hasSucceeded() {
			return !w.canWitness(swap.id)
		}
		w.markedIDs = append(w.markedIDs, swap.id)
		return true
	})
	markCount := len(w.markedIDs)
	var candidateIDs []base.UnitID
	for _, unit := range w.listUnits() {
		switch {
		case !slices.Contains(w.subjectIDs, unit.ID):
			candidateIDs = append(candidateIDs, unit.ID)
		case w.needsMark(unit):
			markCount++
		default: // A new leader compares this mark before it replies about the unit.
			candidateIDs = slices.Insert(candidateIDs, 0, unit.ID)
		}
	}
	if markCount >= minMarkCount {
		w.swaps = nil
		return
	}
	for _, id := range candidateIDs {
		isAsked := slices.Contains(w.markedIDs, id) || slices.ContainsFunc(w.swaps, func(swap pendingSwap) bool { return swap.id == id })
		if len(w.swaps) < witnessCount && !isAsked && w.canWitness(id) {
			w.swaps = append(w.swaps, pendingSwap{id: id})
		}
	}
	w.requestSwaps(w.swaps)
}

// canWitness reports whether a unit takes marks, serves, and has left no swap unanswered for failureTimeout.
func (w *witnessSwaps) canWitness(id base.UnitID) bool {
	unit, _, err := w.getUnit(id)
	l, found := w.links.find(id)
	switch {
	case err != nil || !found,
		unit.ThirdParty && (!w.mayStamp || !l.canStamp() || !l.stampsMarks()),
		!unit.ThirdParty && (!w.needsMark(unit) || l.findServingPrimary(unit) == nil):
		return false
	}
	startTime := l.swaps.startTime.Load()
	return startTime == nil || time.Since(*startTime) < failureTimeout
}

// getCompletion returns nil if there is no swap at index.
func (w *witnessSwaps) getCompletion(index int) <-chan struct{} {
	if index < len(w.swaps) {
		return w.swaps[index].completion
	}
	return nil
}
