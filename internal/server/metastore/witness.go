package metastore

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
)

// HashedLog is the part of a Log that other servers and the units can witness
// (safety rule 15). The methods are those of replication.Leader.
type HashedLog interface {
	GetRound() replication.Round
	GetCommittedMark() base.Mark
	RetainMark(ctx context.Context, mark base.Mark) error
	WatchAgreement(round replication.Round, index uint64) (replication.Agreement, <-chan struct{})
	GetContinuity() replication.Continuity
	RecordCompleteLog(ctx context.Context, connectionCount uint64) error
	WatchProposals() <-chan struct{}
	CheckMark(ctx context.Context, unit base.UnitID, mark base.Mark) error
}

var _ HashedLog = (*replication.Leader)(nil)

// unreplicatedLog is the HashedLog of a Log that has no other servers and no hashes, and so gives no unit a mark.
type unreplicatedLog struct{}

func (unreplicatedLog) GetRound() replication.Round                             { return 0 }
func (unreplicatedLog) GetCommittedMark() base.Mark                             { return base.Mark{} }
func (unreplicatedLog) GetContinuity() replication.Continuity                   { return replication.Continuity{} }
func (unreplicatedLog) RecordCompleteLog(context.Context, uint64) error         { return nil }
func (unreplicatedLog) RetainMark(context.Context, base.Mark) error             { return nil }
func (unreplicatedLog) CheckMark(context.Context, base.UnitID, base.Mark) error { return nil }

func (unreplicatedLog) WatchAgreement(replication.Round, uint64) (replication.Agreement, <-chan struct{}) {
	return replication.AgreementUnanimous, nil
}

func (unreplicatedLog) WatchProposals() <-chan struct{} {
	completed := make(chan struct{})
	close(completed)
	return completed
}

// ObserveConnection precedes the requests of a new connection. A revert breaks every connection, and can return a leader
// to a time when it had yet to apply entries that it has answered since. So BeginRead waits for the proposals in progress.
func (l *Leader) ObserveConnection() { l.earlierProposals.Store(new(l.WatchProposals())) }

func (l *Leader) waitForEarlierProposals() {
	completed := l.earlierProposals.Load()
	if completed == nil {
		return
	}
	select {
	case <-*completed:
		l.earlierProposals.CompareAndSwap(completed, nil)
	case <-l.Context().Done():
	}
}

func findHashedLog(log Log) HashedLog {
	if hashed, isHashed := log.(HashedLog); isHashed {
		return hashed
	}
	return unreplicatedLog{}
}
