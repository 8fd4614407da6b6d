package units

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// unanimityTimeout is how long a reply waits for the slowest server before it also asks the units.
const unanimityTimeout = 5 * time.Millisecond

// ConfirmUnits returns once no single reverted server can undo what View has shown since start about
// the storage of units (safety rule 15): every server has confirmed the log, or a majority has and each
// unit has its mark, and the witnesses too. While all servers keep up, the Raft round of the request is enough.
func (m *Manager) ConfirmUnits(ctx context.Context, start metastore.ReadMark, ids []base.UnitID) error {
	return m.waitForConfirmation(ctx, start, ids, m.replyWitnesses)
}

func (m *Manager) waitForConfirmation(ctx context.Context, start metastore.ReadMark, ids []base.UnitID, witnesses *witnessQueue) error {
	err := m.leader.ConfirmRead(start)
	committed := m.leader.GetCommittedMark()
	if err != nil || committed.Hash == 0 { // A cluster of version 1 has only Raft's own proof.
		return err
	}
	var pending []pendingSwap
	for _, id := range ids {
		pending = append(pending, pendingSwap{id: id})
	}
	var timeout <-chan time.Time
	var round *batch[[]base.UnitID]
	var roundDone <-chan struct{}
	timeoutCount, isCounted, hasWitnesses := 0, false, false
	defer func() {
		if isCounted {
			m.witnessWaiterCount.Add(-1)
		}
	}()
	for {
		pending = slices.DeleteFunc(pending, m.isSettled)
		agreement, changed := m.leader.WatchAgreement(start.Round, committed.Index)
		switch {
		case agreement == replication.AgreementUnanimous && !slices.ContainsFunc(pending, m.needsFirstSwap),
			len(pending) == 0 && agreement != replication.AgreementNone && hasWitnesses:
			return nil
		case round != nil || timeoutCount > 0 || agreement >= replication.AgreementDegraded:
			if m.requestSwaps(pending); round == nil {
				round = witnesses.enqueue(ids)
				roundDone = round.done
			}
		}
		if agreement >= replication.AgreementDegraded || agreement == replication.AgreementMajority && timeoutCount > 1 {
			changed = nil // Each response of a follower would wake every reply. The timeout notices the return of a silent or lagging one.
		}
		if timeout == nil {
			timeout = time.After(unanimityTimeout)
		}
		var completion <-chan struct{}
		if len(pending) > 0 {
			completion = pending[0].completion
		}
		select {
		case <-changed:
		case <-completion:
		case <-roundDone:
			hasWitnesses, roundDone = round.err == nil, nil // It fails only at the end of the term.
		case <-timeout:
			if timeoutCount > 0 && !isCounted && (len(pending) == 0 || !m.maySwap()) {
				isCounted = true
				m.witnessWaiterCount.Add(1)
			}
			timeoutCount, timeout = timeoutCount+1, time.After(m.leader.Pacer.ScaleInterval(pollInterval))
		case <-m.leader.Context().Done():
			return metastore.ErrTermEnded
		case <-ctx.Done():
			if m.leader.Context().Err() == nil {
				return context.Cause(ctx)
			}
		}
	}
}

// WitnessWaitReason explains AwaitsWitnesses to the operator.
const WitnessWaitReason = "a server is silent, and too few units can witness replies; start it, repair a unit, or run `fencefs server remove` for a lost server"

// AwaitsWitnesses reports whether a reply waits for a server, or for units that it does not concern.
func (m *Manager) AwaitsWitnesses() bool { return m.witnessWaiterCount.Load() > 0 }

// pendingSwap is a unit for which a reply may have to wait.
type pendingSwap struct {
	id         base.UnitID
	completion <-chan struct{} // Nil until the swap is requested.
}

// isSettled reports whether the swap has succeeded, or the unit takes none.
func (m *Manager) isSettled(swap pendingSwap) bool {
	if swap.hasSucceeded() {
		return true
	}
	unit, _, err := m.getUnit(swap.id)
	return err != nil || !m.needsMark(unit) && !m.awaitsFirstLogin(unit)
}

func (s pendingSwap) hasSucceeded() bool {
	select {
	case <-s.completion:
		return true
	default:
		return false
	}
}

// needsFirstSwap reports whether the unit may hold a mark that this leader has not compared. The other servers
// cannot confirm that: the leader may have truncated its entry. A unit that is out of service is exempt, or
// its images could be neither closed nor backed up. It gets no grant and no I/O until the leader has its mark.
func (m *Manager) needsFirstSwap(swap pendingSwap) bool {
	if l, found := m.links.find(swap.id); found && l.swaps.hasComparedMark.Load() {
		return false
	}
	unit, _, _ := m.getUnit(swap.id)
	return unit.Status == metadata.UnitInService
}

func (m *Manager) requestSwaps(swaps []pendingSwap) {
	for index, swap := range swaps {
		if l, found := m.links.find(swap.id); found && swap.completion == nil {
			swaps[index].completion = l.swaps.requestSwap()
		}
	}
}

// withConfirmation makes operation wait for ConfirmUnits before it uses a unit. The session comes first and
// the round second: a leader that is reverted to a moment after the round has lost that session.
func (m *Manager) withConfirmation(ctx context.Context, operation Operation) Operation {
	return func(termContext context.Context, sessions extentio.Sessions) error {
		var confirmed []base.UnitID
		return operation(termContext, func(sessionContext context.Context, id base.UnitID) (*initiator.Session, error) {
			session, err := sessions(sessionContext, id)
			if err != nil || slices.Contains(confirmed, id) {
				return session, err
			}
			err = m.confirmSession(ctx, id, session)
			if err != nil {
				return nil, err
			}
			confirmed = append(confirmed, id)
			return session, nil
		})
	}
}

func (m *Manager) confirmSession(ctx context.Context, id base.UnitID, session *initiator.Session) error {
	ctx, cancel := cancelWithSession(ctx, session)
	defer cancel(nil)
	return m.waitForConfirmation(ctx, m.leader.BeginRead(), []base.UnitID{id}, m.sessionWitnesses)
}

// cancelWithSession returns a context that also ends with session.
func cancelWithSession(parent context.Context, session *initiator.Session) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		select {
		case <-session.Done():
			cancel(initiator.ErrSessionLost)
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
