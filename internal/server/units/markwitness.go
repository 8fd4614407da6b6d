package units

import (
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
	// confirmedIDs are the units that the reply is about, and the witnesses that have the mark.
	confirmedIDs []base.UnitID
	swaps        []pendingSwap
}

// isSettled reports whether no further witness is needed or can take the mark.
func (w *witnessSwaps) isSettled() bool {
	w.request()
	return len(w.swaps) == 0
}

// request starts the swaps, replaces those that have succeeded or whose units have stopped answering, and ends all once there are enough marks.
func (w *witnessSwaps) request() {
	w.swaps = slices.DeleteFunc(w.swaps, func(swap pendingSwap) bool {
		if !w.Manager.isSettled(swap) {
			return !w.canWitness(swap.id)
		}
		w.confirmedIDs = append(slices.Clip(w.confirmedIDs), swap.id)
		return true
	})
	if w.hasEnoughMarks() {
		w.swaps = nil
		return
	}
	for _, unit := range w.listUnits() {
		isAsked := slices.Contains(w.confirmedIDs, unit.ID) || slices.ContainsFunc(w.swaps, func(swap pendingSwap) bool { return swap.id == unit.ID })
		if len(w.swaps) < witnessCount && !isAsked && w.canWitness(unit.ID) {
			w.swaps = append(w.swaps, pendingSwap{id: unit.ID})
		}
	}
	w.requestSwaps(w.swaps)
}

func (w *witnessSwaps) hasEnoughMarks() bool {
	var markedIDs []base.UnitID
	for _, id := range w.confirmedIDs {
		if unit, _, err := w.getUnit(id); err == nil && w.needsMark(unit) && !slices.Contains(markedIDs, id) {
			markedIDs = append(markedIDs, id)
		}
	}
	return len(markedIDs) >= minMarkCount
}

// canWitness reports whether a unit serves, and has left no swap unanswered for failureTimeout.
func (m *Manager) canWitness(id base.UnitID) bool {
	unit, _, err := m.getUnit(id)
	l, found := m.links.find(id)
	if err != nil || !found || !m.needsMark(unit) || l.findServingPrimary(unit) == nil {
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
