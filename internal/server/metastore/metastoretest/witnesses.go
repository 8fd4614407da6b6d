// Package metastoretest lets a test play the other servers of a leader.
package metastoretest

import (
	"context"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// Witnesses is a metastore.HashedLog. With the zero value, every server confirms at once.
type Witnesses struct {
	// EntryCount advances the committed mark. Branch changes every hash, as a revert does.
	EntryCount, Branch atomic.Uint64
	// IsDegraded makes a minority confirm nothing.
	IsDegraded atomic.Bool
	// Proposals, if set, is closed when the proposals in progress have been applied.
	Proposals atomic.Pointer[chan struct{}]

	round, firstUnconfirmedRound atomic.Uint64
}

var _ metastore.HashedLog = (*Witnesses)(nil)

// Attach returns log with w as its witnesses.
func (w *Witnesses) Attach(log metastore.Log) metastore.Log {
	return struct {
		metastore.Log
		*Witnesses
	}{log, w}
}

// StopRounds leaves every later round without a majority.
func (w *Witnesses) StopRounds() { w.firstUnconfirmedRound.Store(w.round.Load() + 1) }

// ResumeRounds undoes StopRounds.
func (w *Witnesses) ResumeRounds() { w.firstUnconfirmedRound.Store(0) }

// GetRound implements metastore.HashedLog.
func (w *Witnesses) GetRound() replication.Round { return replication.Round(w.round.Add(1)) }

// GetCommittedMark implements metastore.HashedLog.
func (w *Witnesses) GetCommittedMark() base.Mark {
	return base.Mark{Index: w.EntryCount.Load() + 1, Hash: base.ChainHash(w.Branch.Load() + 1)}
}

// RetainMark implements metastore.HashedLog.
func (w *Witnesses) RetainMark(context.Context, base.Mark) error { return nil }

// WatchAgreement implements metastore.HashedLog. It announces no change, so the caller's next poll sees it.
func (w *Witnesses) WatchAgreement(round replication.Round, _ uint64) (replication.Agreement, <-chan struct{}) {
	switch limit := w.firstUnconfirmedRound.Load(); {
	case limit != 0 && uint64(round) >= limit:
		return replication.AgreementNone, nil
	case w.IsDegraded.Load():
		return replication.AgreementMajority, nil
	default:
		return replication.AgreementUnanimous, nil
	}
}

// GetContinuity implements metastore.HashedLog. No connection between the servers breaks.
func (w *Witnesses) GetContinuity() replication.Continuity { return replication.Continuity{} }

// RecordCompleteLog implements metastore.HashedLog.
func (w *Witnesses) RecordCompleteLog(context.Context, uint64) error { return nil }

// WatchProposals implements metastore.HashedLog.
func (w *Witnesses) WatchProposals() <-chan struct{} {
	if proposals := w.Proposals.Load(); proposals != nil {
		return *proposals
	}
	completed := make(chan struct{})
	close(completed)
	return completed
}

// CheckMark implements metastore.HashedLog.
func (w *Witnesses) CheckMark(_ context.Context, _ base.UnitID, mark base.Mark) error {
	if mark.Index != 0 && mark.Hash != w.GetCommittedMark().Hash {
		return replication.ErrMissingMark
	}
	return nil
}
