package replication

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// Leader is this server's leadership during one term. Once the term ends, its
// methods fail, even if the server leads a later one.
type Leader struct {
	node           *Node
	term           base.Term
	leaderlessTime time.Duration
	ctx            context.Context
	cancel         context.CancelCauseFunc
	confirmations  atomic.Pointer[publishedConfirmations]
	// syncedCommitIndex is at most the durable commit index.
	syncedCommitIndex atomic.Uint64
}

// leaderState is the current Leader, or nil, and a channel that is closed when that changes.
type leaderState struct {
	leader  *Leader
	changed chan struct{}
}

// WaitForLeadership returns once this server leads and has applied every entry of earlier terms.
func (n *Node) WaitForLeadership(ctx context.Context) (*Leader, error) {
	for {
		state := n.leaderState.Load()
		if state.leader != nil && !isCanceled(state.leader.ctx) {
			return state.leader, nil
		}
		select {
		case <-state.changed:
		case <-n.stopped:
			return nil, ErrStopped
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (n *Node) publishLeader(ctx context.Context) {
	previous := n.leaderState.Load()
	term, isLeader := n.core.LeaderTerm()
	if previous.leader == nil && !isLeader {
		return
	}
	if previous.leader != nil && previous.leader.term == term {
		previous.leader.publishConfirmations()
		return
	}
	n.publishStatus()
	if previous.leader != nil {
		previous.leader.cancel(ErrLeadershipLost)
		n.lastLeaderTime = time.Now()
	}
	next := &leaderState{changed: make(chan struct{})}
	if isLeader {
		next.leader = &Leader{node: n, term: term, leaderlessTime: time.Since(n.lastLeaderTime)}
		next.leader.ctx, next.leader.cancel = context.WithCancelCause(ctx)
		next.leader.publishConfirmations()
	}
	n.leaderState.Store(next)
	close(previous.changed)
}

// Term returns the term of this leadership.
func (l *Leader) Term() base.Term { return l.term }

// LeaderlessTime returns the time from the previous leader's last message, or from Open, until this leadership.
func (l *Leader) LeaderlessTime() time.Duration { return l.leaderlessTime }

// Context returns a context that ends with the term.
func (l *Leader) Context() context.Context { return l.ctx }

// StartProposal queues command ahead of every later proposal. wait returns the
// result of StateMachine.Apply. The caller must not modify command afterwards. After
// any error but ErrNotLeader and ErrOverloaded, the command may still be applied.
func (l *Leader) StartProposal(ctx context.Context, command []byte) (wait func() (any, error)) {
	return l.startInTerm(ctx, func(complete func(any, error)) { l.node.core.Propose(command, complete) })
}

// ReadIndex returns once the state machine reflects every command that any
// leader committed before the call.
func (l *Leader) ReadIndex(ctx context.Context) error {
	return l.runInTerm(ctx, l.node.core.ReadIndex)
}

// AddMember adds a server as a learner, which becomes a voter once it has
// caught up. For an existing member it updates the addresses. formerAddresses are those of the removed machines with its name.
func (l *Leader) AddMember(ctx context.Context, member Member, formerAddresses ...string) error {
	return l.runInTerm(ctx, func(complete func(error)) {
		l.node.core.AddMember(member, l.withPublishedStatus(complete), formerAddresses...)
	})
}

// RemoveMember removes a server, unless CheckRemoval fails.
func (l *Leader) RemoveMember(ctx context.Context, name string) error {
	if err := l.CheckRemoval(ctx, name); err != nil {
		return err
	}
	return l.runInTerm(ctx, func(complete func(error)) { l.node.core.RemoveMember(name, l.withPublishedStatus(complete)) })
}

// CheckRemoval returns nil once a quorum of the voters other than name has stored a new entry. A voter whose
// disk hangs counts as caught up until it has lacked an entry for maxFollowerLagTicks, which also bounds this wait.
func (l *Leader) CheckRemoval(ctx context.Context, name string) error {
	if err := l.runInTerm(ctx, l.node.core.proposeUnchangedMembership); err != nil {
		return err
	}
	index := l.GetCommittedMark().Index
	for {
		isStored, err := l.startInTerm(ctx, func(complete func(any, error)) { complete(l.node.core.checkRemoval(name, index)) })()
		if err != nil || isStored.(bool) {
			return err
		}
		time.Sleep(TickInterval)
	}
}

// TransferLeadership transfers the leadership to another voter and waits until the term ends.
func (l *Leader) TransferLeadership(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 4*quorumTimeoutTicks*TickInterval)
	defer cancel()
	if err := l.runInTerm(ctx, func(complete func(error)) { complete(l.node.core.TransferLeadership()) }); err != nil {
		return err
	}
	select {
	case <-l.ctx.Done():
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// withPublishedStatus makes a membership change visible in Status before it completes.
func (l *Leader) withPublishedStatus(complete func(error)) func(error) {
	return func(err error) {
		l.node.publishStatus()
		complete(err)
	}
}

func (l *Leader) startInTerm(ctx context.Context, start func(complete func(any, error))) (wait func() (any, error)) {
	return startCoreCall(ctx, l.node, func(complete func(any, error)) {
		if term, _ := l.node.core.LeaderTerm(); term != l.term {
			complete(nil, ErrNotLeader)
			return
		}
		start(complete)
	})
}

func (l *Leader) runInTerm(ctx context.Context, start func(complete func(error))) error {
	_, err := l.startInTerm(ctx, func(complete func(any, error)) {
		start(func(err error) { complete(nil, err) })
	})()
	return err
}
