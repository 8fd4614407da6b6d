package units

import (
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// A new leader does not wait for a silent unit. If only that unit had the mark of a reply, a reverted leader would miss
// it and swap the other units, and no log would have every mark. So a reply that rests on the mark of one unit also
// waits for the mark of a second, its witness, if any answers. One silent unit or unmounted disk then hides nothing.

// witnessCount is how many units are asked. The first answer is enough, so one slow unit delays no reply.
const witnessCount = 2

// witnessSwaps are the swaps of the witnesses of one reply.
type witnessSwaps struct {
	*Manager
	// confirmedIDs are the units that the reply is about.
	confirmedIDs []base.UnitID
	swaps        []pendingSwap
	hasWitness   bool
}

// isSettled reports whether a witness has the mark, or none is needed or can take it.
func (w *witnessSwaps) isSettled() bool {
	w.request()
	return len(w.swaps) == 0
}

// request starts the swaps, replaces those of units that have stopped answering, and ends all once one has succeeded.
func (w *witnessSwaps) request() {
	if w.hasWitness = w.hasWitness || slices.ContainsFunc(w.swaps, w.Manager.isSettled); w.hasWitness || !w.restsOnOneUnit() {
		w.swaps = nil
		return
	}
	w.swaps = slices.DeleteFunc(w.swaps, func(swap pendingSwap) bool { return !w.canWitness(swap.id) })
	for _, unit := range w.listUnits() {
		isAsked := slices.Contains(w.confirmedIDs, unit.ID) || slices.ContainsFunc(w.swaps, func(swap pendingSwap) bool { return swap.id == unit.ID })
		if len(w.swaps) < witnessCount && !isAsked && w.canWitness(unit.ID) {
			w.swaps = append(w.swaps, pendingSwap{id: unit.ID})
		}
	}
	w.requestSwaps(w.swaps)
}

func (w *witnessSwaps) restsOnOneUnit() bool {
	var marked base.UnitID
	for _, id := range w.confirmedIDs {
		if unit, _, err := w.getUnit(id); err == nil && w.needsMark(unit) {
			if marked != 0 && marked != id {
				return false
			}
			marked = id
		}
	}
	return marked != 0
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
