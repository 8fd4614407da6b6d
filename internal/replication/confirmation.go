package replication

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fencefs/fencefs/internal/base"
)

// A voter confirms a round and an index if, after that round began, it was in the leader's term,
// had the leader's log up to that index on its disk, and had no entry that the leader lacks
// (safety rule 15). Every response to an append or a heartbeat says so, which adds no message.

// Round numbers the calls of Core.Advance. A leader stamps its messages with it.
type Round uint64

// maxSilentTicks is the silence after which a voter's confirmation is not expected soon.
const maxSilentTicks = 3 * heartbeatTicks

// Agreement says how many voters have confirmed.
type Agreement uint8

const (
	// AgreementNone is less than a majority.
	AgreementNone Agreement = iota
	// AgreementMajority is a majority. The other voters are expected to follow.
	AgreementMajority
	// AgreementDegraded is a majority, while another voter is silent.
	AgreementDegraded
	// AgreementUnanimous is every voter.
	AgreementUnanimous
)

// confirmation is the latest of one follower.
type confirmation struct {
	round        Round
	lastIndex    uint64 // The end of its log in round.
	durableIndex uint64
	isSilent     bool
	// connectionNumber and reportedConnectionCount are those of continuity. The latter is 0 without a report that the log contains.
	connectionNumber, reportedConnectionCount uint64
}

func (latest confirmation) covers(round Round, index uint64) bool {
	return latest.round >= round && min(latest.lastIndex, latest.durableIndex) >= index
}

// Confirmations holds the latest confirmation of every voter except the leader. It is immutable.
type Confirmations []confirmation

// GetAgreement counts the voters that have confirmed round and index, which the leader has applied.
func (confirmations Confirmations) GetAgreement(round Round, index uint64) Agreement {
	voterCount, confirmedCount, agreement := 1+len(confirmations), 1, AgreementUnanimous
	for _, latest := range confirmations {
		switch {
		case latest.covers(round, index):
			confirmedCount++
		case latest.isSilent:
			agreement = AgreementDegraded
		case agreement == AgreementUnanimous:
			agreement = AgreementMajority
		}
	}
	if confirmedCount <= voterCount/2 {
		return AgreementNone
	}
	return agreement
}

// GetRound returns a round of which no message has left this Core.
func (c *Core) GetRound() Round { return c.round }

// GetAppliedMark returns the mark of the last applied entry.
func (c *Core) GetAppliedMark() base.Mark { return c.submitted.chain.getMark(c.applied.Index) }

// ListConfirmations returns what the voters have confirmed in this term. The server must be the leader.
func (c *Core) ListConfirmations() (confirmations Confirmations) {
	c.raft.WithProgress(func(rawID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := MemberID(rawID); !progress.IsLearner && id != c.id {
			latest := c.leadership.confirmations[id]
			latest.durableIndex, latest.isSilent = progress.Match, c.leadership.silentTicks[id] > maxSilentTicks
			c.describeConnection(id, &latest)
			confirmations = append(confirmations, latest)
		}
	})
	return confirmations
}

// recordConfirmation notes a response of the leader's term.
func (c *Core) recordConfirmation(response Message) {
	if c.leadership == nil {
		return
	}
	latest, stamp := c.leadership.confirmations[response.From], response.Stamp
	isNewer := stamp.Round > latest.round || stamp.Round == latest.round && stamp.Position.Index > latest.lastIndex
	if isNewer && c.submitted.findMark(stamp.Position) == markPresent {
		latest.round, latest.lastIndex = stamp.Round, stamp.Position.Index
		c.leadership.confirmations[response.From] = latest
	}
}

// AwaitProposals calls complete once every earlier proposal has been applied, or has failed.
func (c *Core) AwaitProposals(complete func()) {
	if c.leadership == nil || len(c.leadership.proposals) == 0 {
		complete()
		return
	}
	last := &c.leadership.proposals[len(c.leadership.proposals)-1]
	completeProposal := *last
	*last = func(result any, err error) {
		completeProposal(result, err)
		complete()
	}
}

// publishedConfirmations is a Leader's Continuity, and a channel that is closed when that changes.
type publishedConfirmations struct {
	Continuity
	changed chan struct{}
}

// publishConfirmations runs on the Core's goroutine, during the term of l.
func (l *Leader) publishConfirmations() {
	previous, current := l.confirmations.Load(), l.node.core.DescribeContinuity()
	if previous != nil && previous.leaderContinuity == current.leaderContinuity && slices.Equal(previous.Confirmations, current.Confirmations) {
		return
	}
	l.confirmations.Store(&publishedConfirmations{current, make(chan struct{})})
	if previous != nil {
		close(previous.changed)
	}
}

// GetRound returns a round of which no message has been sent. The next proposal, read or heartbeat starts it.
func (l *Leader) GetRound() Round { return Round(l.node.round.Load()) }

// GetCommittedMark returns a mark that covers all that the state machine shows. Its hash is 0 at cluster version 1.
func (l *Leader) GetCommittedMark() base.Mark { return *l.node.committedMark.Load() }

// RetainMark must precede giving a unit mark, a result of GetCommittedMark. It returns once every voter has the entry, or this
// server has synced its commit index. After a crash it could otherwise truncate the last copy of the entry for a reverted leader.
func (l *Leader) RetainMark(ctx context.Context, mark base.Mark) error {
	if agreement, _ := l.WatchAgreement(0, mark.Index); agreement == AgreementUnanimous || mark.Index <= l.syncedCommitIndex.Load() {
		return nil
	}
	err := l.runInTerm(ctx, l.node.core.syncCommitIndex)
	if err == nil {
		l.syncedCommitIndex.Store(mark.Index) // Overwriting a higher index only causes another sync.
	}
	return err
}

// WatchAgreement returns how many voters have confirmed round and index, and a channel that is closed when that may have changed.
func (l *Leader) WatchAgreement(round Round, index uint64) (Agreement, <-chan struct{}) {
	current := l.confirmations.Load()
	return current.GetAgreement(round, index), current.changed
}

// WatchProposals returns a channel that is closed once no earlier proposal is in progress, unless the Node stops.
func (l *Leader) WatchProposals() <-chan struct{} {
	completed := make(chan struct{})
	l.node.postAction(func() { l.node.core.AwaitProposals(func() { close(completed) }) })
	return completed
}

// CheckMark returns nil if the log contains the mark that a unit holds. If not, and this server still
// has a quorum, committed entries have been lost: it resigns, and leads again only with a log that has the mark.
func (l *Leader) CheckMark(ctx context.Context, unit base.UnitID, mark base.Mark) error {
	hasMark, err := l.startInTerm(ctx, func(complete func(any, error)) { complete(l.node.core.HasUnitMark(unit, mark), nil) })()
	if err != nil || hasMark.(bool) {
		return err
	}
	err = l.ReadIndex(ctx) // Without a quorum, the mark may be that of a newer leader.
	if err != nil {
		return err
	}
	return l.runInTerm(ctx, func(complete func(error)) {
		l.node.core.ReportMarks(MarkSurvey{Marks: UnitMarks{unit: mark}})
		complete(fmt.Errorf("%w: unit %d holds %v", ErrMissingMark, unit, mark))
	})
}
