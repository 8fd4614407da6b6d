package units

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// A reply that no mark covers can be undone unnoticed, so it waits for one. And if a reverted leader missed that mark and swapped
// the other units, no log would have every mark. So a reply also waits until most units have its mark, as far as these
// witnesses answer, and a leader swaps no unit before it has compared the marks of half of them. The two sets intersect.

// minMarkCount applies if that many units take marks.
const minMarkCount = 2

// countMarkUnits counts the units whose marks a new leader compares before its first swap.
func (m *Manager) countMarkUnits() int {
	switch counts := m.countUnits(); {
	case m.leader.GetCommittedMark().Hash == 0:
		return 0
	case counts.Own == 0:
		return counts.Total
	default:
		return counts.Own
	}
}

// maySwap reports whether every server, or half of the units, have shown in this term that the log lacks none of their entries.
func (m *Manager) maySwap() bool {
	if m.isLogVerified.Load() {
		return true
	}
	unitCount, comparedCount, countsThirdParty := m.countMarkUnits(), 0, m.usesThirdPartyMarks()
	for _, l := range m.links.list() {
		if unit, _, err := m.getUnit(l.id); err != nil || unit.ThirdParty && !countsThirdParty {
			continue
		} else if l.swaps.hasComparedMark.Load() || !unit.ThirdParty && l.findServingPrimary(unit) != nil { // pollStatus has compared it.
			comparedCount++
		}
	}
	agreement, _ := m.leader.WatchAgreement(0, m.initialIndex)
	if (agreement == replication.AgreementUnanimous || 2*comparedCount >= unitCount) && !m.isLogVerified.Swap(true) {
		m.leader.NotifyChange() // The swaps of other units have waited.
	}
	return m.isLogVerified.Load()
}

// witnessQueue takes the units that each reply is about. Concurrent replies share a round of swaps, which can involve hundreds of units.
type witnessQueue = batchQueue[[]base.UnitID]

// witnessSwaps are the swaps of the witnesses of one round.
type witnessSwaps struct {
	*Manager
	// subjectIDs are the units that every reply is about, and preferredIDs those of any.
	subjectIDs, preferredIDs []base.UnitID
	markedIDs                []base.UnitID // The witnesses that have the mark.
	// mayStamp permits third-party witnesses. It is false for the leader's own I/O, for which a stamp may wait.
	mayStamp bool
	// isMarkRequired makes it wait for one mark.
	isMarkRequired bool
	markCount      int
	swaps          []pendingSwap
}

// WaitForWitnesses gives the committed mark to witnesses, even if every server has the log.
func (m *Manager) WaitForWitnesses(ctx context.Context) error {
	return witnessSwaps{Manager: m, mayStamp: true}.runRound(ctx, [][]base.UnitID{nil})
}

// runRound returns once no further witness is needed for the replies, or can take the mark.
func (w witnessSwaps) runRound(ctx context.Context, subjectsByReply [][]base.UnitID) error {
	w.subjectIDs, w.preferredIDs = slices.Clone(subjectsByReply[0]), slices.Concat(subjectsByReply...)
	for _, ids := range subjectsByReply {
		w.subjectIDs = slices.DeleteFunc(w.subjectIDs, func(id base.UnitID) bool { return !slices.Contains(ids, id) })
	}
	for w.leader.Context().Err() == nil {
		changed := w.leader.WatchChange()
		if w.isSettled() {
			return nil
		} else if len(w.swaps) > 0 {
			changed = nil
		}
		if err := w.waitForSwaps(ctx, changed); err != nil {
			return err
		}
	}
	return metastore.ErrTermEnded
}

// waitForSwaps returns once a swap has succeeded and at most one remains, once changed is closed, or after pollInterval.
func (w *witnessSwaps) waitForSwaps(ctx context.Context, changed <-chan struct{}) error {
	timeout := time.After(pollInterval)
	for {
		select {
		case <-w.getCompletion(0):
		case <-w.getCompletion(1):
		case <-changed:
			return nil
		case <-timeout:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if w.collectMarks(); len(w.swaps) <= 1 {
			return nil
		}
	}
}

// collectMarks moves the swaps that have succeeded to markedIDs.
func (w *witnessSwaps) collectMarks() {
	w.swaps = slices.DeleteFunc(w.swaps, func(swap pendingSwap) bool {
		hasSucceeded := swap.hasSucceeded()
		if hasSucceeded {
			w.markedIDs = append(w.markedIDs, swap.id)
		}
		return hasSucceeded
	})
}

// isSettled reports whether no further witness is needed or can take the mark.
func (w *witnessSwaps) isSettled() bool {
	w.request()
	if len(w.swaps) > 0 || !w.isMarkRequired {
		return len(w.swaps) == 0
	}
	// Before cluster version 4, third-party units take no marks. A cluster without any unit needs every server.
	return w.markCount > 0 || w.countMarkUnits() == 0 && w.countUnits().Total > 0
}

// request starts the swaps, replaces those that have succeeded or whose units have stopped answering, and ends all once there are enough marks.
func (w *witnessSwaps) request() {
	w.collectMarks()
	w.swaps = slices.DeleteFunc(w.swaps, func(swap pendingSwap) bool { return !w.canWitness(swap.id) })
	w.markCount = len(w.markedIDs)
	var candidateIDs []base.UnitID
	for _, unit := range w.listUnits() {
		switch {
		case slices.Contains(w.subjectIDs, unit.ID) && w.needsMark(unit):
			w.markCount++
		case slices.Contains(w.preferredIDs, unit.ID): // Its swap is due anyway, or a new leader compares its mark before it replies about it.
			candidateIDs = slices.Insert(candidateIDs, 0, unit.ID)
		default:
			candidateIDs = append(candidateIDs, unit.ID)
		}
	}
	missingCount := max(minMarkCount, w.countMarkUnits()/2+1) - w.markCount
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
