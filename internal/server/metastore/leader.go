package metastore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/yield"
)

// ErrTermEnded means that this server no longer leads. The outcome of the
// request is unknown, so its sender must repeat it at the next leader.
var ErrTermEnded = errors.New("the leader's term has ended")

// Log is the Raft log as the leader of one term sees it. *replication.Leader implements it.
type Log interface {
	Term() base.Term
	// Context ends with the term.
	Context() context.Context
	StartProposal(ctx context.Context, command []byte) (wait func() (any, error))
	ReadIndex(ctx context.Context) error
}

// Leader is a Store during one term of this server's leadership. Only its own
// proposals change the state in that term, so View already reflects each
// proposal that has returned. ReadIndex is needed to rule out a newer leader.
type Leader struct {
	*leadership
	scope base.UnitID // See ScopeToUnit.
}

// leadership is what the Leaders of one term share.
type leadership struct {
	*Store
	HashedLog
	// Pacer counts the NFS requests, and paces their starts and the repetitions of those that wait.
	Pacer  *yield.Pacer
	log    Log
	budget *costBudget
	// Every proposal and ReadIndex takes a number when it starts. Its success shows
	// that this server still led at that time.
	startedRound, confirmedRound atomic.Uint64
	// earlierProposals is set by ObserveConnection until they have been applied.
	earlierProposals atomic.Pointer[<-chan struct{}]
	notifier         notifier
}

// NewLeader returns the leader that writes to store through log.
func NewLeader(store *Store, log Log) *Leader {
	return &Leader{leadership: &leadership{
		Store: store, HashedLog: findHashedLog(log), Pacer: yield.NewPacer(),
		log: log, budget: newCostBudget(), notifier: notifier{channels: map[base.UnitID]chan struct{}{}},
	}}
}

// Term returns the term of this leadership.
func (l *Leader) Term() base.Term { return l.log.Term() }

// Context ends with the term.
func (l *Leader) Context() context.Context { return l.log.Context() }

// ReadIndex returns once View reflects every command that was committed before the call.
func (l *Leader) ReadIndex(ctx context.Context) error {
	round := l.startedRound.Add(1)
	switch err := l.log.ReadIndex(ctx); {
	case err == nil:
		base.RaiseCounter(&l.confirmedRound, round)
		return nil
	case ctx.Err() != nil && l.Context().Err() == nil:
		return err
	default:
		return convertLogError(err)
	}
}

// ReadMark is the moment at which a request began.
type ReadMark struct {
	// Round is the first whose messages were all sent later.
	Round        replication.Round
	startedRound uint64
}

// BeginRead returns the present moment, for ConfirmRead.
func (l *Leader) BeginRead() ReadMark {
	l.waitForEarlierProposals()
	return ReadMark{l.GetRound(), l.startedRound.Load()}
}

// ConfirmRead succeeds if this server still led at mark, which makes every View
// since then linearizable. It needs no Raft round of its own if one that started
// after mark has succeeded, such as a proposal of the same request.
func (l *Leader) ConfirmRead(mark ReadMark) error {
	if l.confirmedRound.Load() > mark.startedRound {
		return nil
	}
	return l.ReadIndex(l.Context())
}

// Propose replicates command and returns its result. It cannot be cancelled: a
// caller that holds a range must keep it until the outcome is known, or the term is over.
func Propose[R any](l *Leader, command metadata.Command[R]) (R, error) {
	return ProposeWithHeader(l, metadata.Header{}, command)
}

// ProposeWithHeader is Propose with the Request and Waited fields of header.
func ProposeWithHeader[R any](l *Leader, header metadata.Header, command metadata.Command[R]) (R, error) {
	return ProposeAndNotify(l, header, command, func() {})
}

// ProposeAndNotify is ProposeWithHeader that calls onQueued once command precedes every later proposal.
func ProposeAndNotify[R any](l *Leader, header metadata.Header, command metadata.Command[R], onQueued func()) (result R, err error) {
	release, err := l.admitCommand(header.Request, command)
	if err != nil {
		onQueued()
		return result, err
	}
	defer release()
	header.Time = metadata.NewTimestamp(time.Now())
	round := l.startedRound.Add(1)
	wait := l.log.StartProposal(l.Context(), metadata.Encode(header, command))
	onQueued()
	untyped, err := wait()
	if err != nil {
		return result, convertLogError(err)
	}
	base.RaiseCounter(&l.confirmedRound, round)
	applied := untyped.(outcome)
	if applied.err != nil {
		return result, applied.err
	}
	if !metadata.GetTraits(command).Has(metadata.TraitWakesNobody) {
		l.notifier.wakeWatchers(applied.unitChanges)
	}
	return applied.result.(R), nil
}

func convertLogError(err error) error {
	if errors.Is(err, replication.ErrOverloaded) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrTermEnded, err)
}
