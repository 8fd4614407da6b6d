package units

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
)

// A reply that no mark covers can be undone unnoticed, so it waits for one. And if a reverted leader missed that mark and swapped
// the other units, no log would have every mark. So a reply also waits until most units have its mark, as far as these
// witnesses answer, and a leader swaps no unit before it has compared the marks of half of them. The two sets intersect.

// minMarkCount applies if that many units take marks.
const minMarkCount = 2

// listMarkUnits returns the units whose marks a new leader compares before its first swap.
func (m *Manager) listMarkUnits() []metadata.Unit {
	if m.usesThirdPartyMarks() {
		return m.listUnits()
	}
	return slices.DeleteFunc(m.listUnits(), func(unit metadata.Unit) bool { return !m.needsMark(unit) })
}

// maySwap reports whether every server, or half of the units, have shown in this term that the log lacks none of their entries.
func (m *Manager) maySwap() bool {
	if m.isLogVerified.Load() {
		return true
	}
	units, comparedCount := m.listMarkUnits(), 0
	for _, unit := range units {
		l, found := m.links.find(unit.ID)
		if found && (l.swaps.hasComparedMark.Load() || !unit.ThirdParty && l.findServingPrimary(unit) != nil) { // pollStatus has compared it.
			comparedCount++
		}
	}
	agreement, _ := m.leader.WatchAgreement(0, m.initialIndex)
	if agreement == replication.AgreementUnanimous || 2*comparedCount >= len(units) {
		m.isLogVerified.Store(true)
	}
	return m.isLogVerified.Load()
}

// witnessSwaps are the swaps of the witnesses of one reply.
type witnessSwaps struct {
	*Manager
	// subjectIDs are the units that the reply is about, and markedIDs the witnesses that have the mark.
	subjectIDs, markedIDs []base.UnitID
	// mayStamp permits third-party witnesses. It is false for the leader's own I/O, for which a stamp may wait.
	mayStamp bool
	// isMarkRequired makes it wait for one mark.
	isMarkRequired bool
	markCount      int
	swaps          []pendingSwap
}

// WaitForWitnesses gives the committed mark to witnesses, even if every server has the log.
func (m *Manager) WaitForWitnesses(ctx context.Context) error {
	witnesses := witnessSwaps{Manager: m, mayStamp: true}
	return m.leader.WaitUntil(ctx, unanimityTimeout, witnesses.isSettled)
}

// isSettled reports whether no further witness is needed or can take the mark.
func (w *witnessSwaps) isSettled() bool {
	w.request()
	if len(w.swaps) > 0 || !w.isMarkRequired {
		return len(w.swaps) == 0
	}
	// Before cluster version 4, third-party units take no marks. A cluster without any unit needs every server.
	return w.markCount > 0 || len(w.listMarkUnits()) == 0 && len(w.listUnits()) > 0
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
	w.markCount = len(w.markedIDs)
	var candidateIDs []base.UnitID
	for _, unit := range w.listUnits() {
		switch {
		case !slices.Contains(w.subjectIDs, unit.ID):
			candidateIDs = append(candidateIDs, unit.ID)
		case w.needsMark(unit):
			w.markCount++
		default: // A new leader compares this mark before it replies about the unit.
			candidateIDs = slices.Insert(candidateIDs, 0, unit.ID)
		}
	}
	missingCount := max(minMarkCount, len(w.listMarkUnits())/2+1) - w.markCount
	if missingCount <= 0 {
		w.swaps = nil
		return
	}
	for _, id := range candidateIDs {
		isAsked := slices.Contains(w.markedIDs, id) || slices.ContainsFunc(w.swaps, func(swap pendingSwap) bool { return swap.id == id })
		if len(w.swaps) <= missingCount && !isAsked && w.canWitness(id) { // One more, so that one slow unit delays no reply.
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
