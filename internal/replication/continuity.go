package replication

import (
	"context"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A majority cannot show that its log is complete, since one of it may have been reverted (safety rule 15). But a revert breaks
// the server's connections. So each server asks the others for their committed entries, and notes which connections existed then.
// If a majority is still on those, nobody in it has been reverted since the silent servers last answered.
//
// A server that has lost its disk cannot vouch for the log that it has copied since, so it sends no report, and counts as silent.
// A leader that has verified its log with the replicas ends that, and needs no earlier report: see Leader.RecordCompleteLog.

// commitQueryTicks is the time between CommitQuery messages. They also keep the connections between followers open.
const commitQueryTicks = 8

// CommitQuery asks for a CommitReport. Earlier releases ignore it.
type CommitQuery struct {
	// Nonce changes with each connection that the sender accepts or dials.
	Nonce uint64 `json:"nonce"`
}

// CommitReport names the last entry that its sender knows to be committed.
type CommitReport struct {
	Nonce  uint64    `json:"nonce"`
	Commit base.Mark `json:"commit"`
	// CompleteLog, unless it is zero, ends a log that has been verified since the recipient connected.
	CompleteLog base.Mark `json:"complete_log,omitzero"`
}

// continuity relates the reports of the other servers to their connections.
type continuity struct {
	// connectionCount numbers the accepted and dialed connections from 1.
	connectionCount   uint64
	connectionNumbers map[MemberID]uint64
	nonce             uint64
	tickCount         int
	// pendingReports may be ahead of the log. A report moves to containedReports once the log has its entry.
	pendingReports, containedReports map[MemberID]receivedReport
	// verification is that of the latest RecordCompleteLog.
	verification receivedReport
	// mayLackEntries is DiskState.MayLackEntries.
	mayLackEntries bool
}

// receivedReport was sent after the first connectionCount connections had been made.
type receivedReport struct {
	connectionCount uint64
	commit          base.Mark
}

func newContinuity(mayLackEntries bool) continuity {
	return continuity{
		mayLackEntries:    mayLackEntries,
		connectionNumbers: map[MemberID]uint64{}, pendingReports: map[MemberID]receivedReport{}, containedReports: map[MemberID]receivedReport{},
	}
}

// ReportConnected precedes the first message of each connection from or to peer.
func (c *Core) ReportConnected(peer MemberID) {
	state := &c.continuity
	state.connectionCount++
	state.connectionNumbers[peer], state.nonce = state.connectionCount, c.config.Random.Uint64()
	c.sendCommitQueries()
}

func (c *Core) tickContinuity() {
	c.collectReports()
	if c.continuity.tickCount++; c.continuity.connectionCount > 0 && c.continuity.tickCount%commitQueryTicks == 0 {
		c.sendCommitQueries()
	}
}

func (c *Core) sendCommitQueries() {
	if _, isMember := c.members.find(c.id); !isMember || c.raft == nil {
		return
	}
	for _, peer := range c.members.withoutMember(c.id) {
		c.sendMessage(Message{To: peer.id(), Comparison: &Comparison{CommitQuery: &CommitQuery{Nonce: c.continuity.nonce}}})
	}
}

// answerCommitQuery ignores the query while this server may lack entries that it has acknowledged.
func (c *Core) answerCommitQuery(sender MemberID, query CommitQuery) {
	if c.raft != nil && c.hasReachedVoteFloor() && c.submitted.chain.isStarted() && !c.continuity.mayLackEntries {
		report := CommitReport{Nonce: query.Nonce, Commit: c.submitted.chain.getMark(c.submitted.getCommitIndex())}
		if verified := c.continuity.verification; c.getContainedCount(verified) >= c.continuity.connectionNumbers[sender] {
			report.CompleteLog = verified.commit
		}
		c.sendMessage(Message{To: sender, Comparison: &Comparison{CommitReport: &report}})
	}
}

// acceptCommitReport keeps the first report after the latest connection, which a log that lags reaches first.
// A later one that the log contains supersedes it: the first may be of a log that its sender has abandoned, which no log ever reaches.
func (c *Core) acceptCommitReport(sender MemberID, report CommitReport) {
	state := &c.continuity
	if report.Nonce != state.nonce {
		return
	}
	c.acceptCompleteLog(report.CompleteLog)
	received := receivedReport{state.connectionCount, report.Commit}
	if state.pendingReports[sender].connectionCount < state.connectionCount || c.getContainedCount(received) > 0 {
		state.pendingReports[sender] = received
		c.collectReports()
	}
}

func (c *Core) collectReports() {
	state := &c.continuity
	for sender, report := range state.pendingReports {
		if c.submitted.findMark(report.commit) != markMissing {
			state.containedReports[sender] = report
			delete(state.pendingReports, sender)
		}
	}
}

// getContainedCount returns the connectionCount of report, or 0 if the log no longer has its entry.
func (c *Core) getContainedCount(report receivedReport) uint64 {
	if c.submitted.findMark(report.commit) == markMissing {
		return 0
	}
	return report.connectionCount
}

// acceptCompleteLog ends mayLackEntries once this server knows the log up to last to be committed.
func (c *Core) acceptCompleteLog(last base.Mark) {
	if c.continuity.mayLackEntries && last.Index != 0 && last.Index <= c.submitted.getCommitIndex() && c.submitted.findMark(last) != markMissing {
		c.continuity.mayLackEntries = false
		c.submitWrite(&Write{MayLackEntries: new(false), HardState: c.submitted.hardState, MustSync: true})
	}
}

// RecordCompleteLog is that of Leader.
func (c *Core) RecordCompleteLog(connectionCount uint64) {
	c.continuity.verification = receivedReport{connectionCount, c.GetAppliedMark()}
	c.acceptCompleteLog(c.GetAppliedMark())
}

// RecordCompleteLog reports that over half of the replicas hold the mark of an entry that was proposed after Continuity.ConnectionCount
// was connectionCount. The log then lacks no witnessed entry, and no other log can get one unless it has that entry.
func (l *Leader) RecordCompleteLog(ctx context.Context, connectionCount uint64) error {
	return l.runInTerm(ctx, func(complete func(error)) {
		l.node.core.RecordCompleteLog(connectionCount)
		complete(nil)
	})
}

// Continuity is a leader's evidence about reverts. It is immutable.
type Continuity struct {
	Confirmations
	leaderContinuity
}

type leaderContinuity struct {
	// ConnectionCount is the number of connections so far.
	ConnectionCount uint64
	// verifiedCount is the argument of the latest RecordCompleteLog, or 0.
	verifiedCount  uint64
	mayLackEntries bool
}

// DescribeContinuity returns the present evidence. The server must be the leader.
func (c *Core) DescribeContinuity() Continuity {
	state := &c.continuity
	return Continuity{c.ListConfirmations(), leaderContinuity{state.connectionCount, c.getContainedCount(state.verification), state.mayLackEntries}}
}

// GetContinuity returns the latest evidence.
func (l *Leader) GetContinuity() Continuity { return l.confirmations.Load().Continuity }

// describeConnection adds to latest what ExcludesRevert needs about peer.
func (c *Core) describeConnection(peer MemberID, latest *confirmation) {
	latest.connectionNumber = c.continuity.connectionNumbers[peer]
	latest.reportedConnectionCount = c.getContainedCount(c.continuity.containedReports[peer])
}

// hasReported is false for a server with mayLackEntries, and briefly after each connection.
func (latest confirmation) hasReported() bool {
	return latest.reportedConnectionCount >= latest.connectionNumber
}

// countSpareVoters returns how many voters can be left out, so that the others share two with each majority. Only one of those can be reverted.
func (confirmations Confirmations) countSpareVoters() int { return max(0, (1+len(confirmations))/2-1) }

// SurvivesRevert reports whether each majority has a server with the log up to index that has not been reverted. The leader has applied index.
func (confirmations Confirmations) SurvivesRevert(index uint64) bool {
	lackingCount := 0
	for _, latest := range confirmations {
		if !latest.covers(0, index) {
			lackingCount++
		}
	}
	return lackingCount <= confirmations.countSpareVoters()
}

// ExcludesRevert reports whether the log has, before index, every earlier entry that a majority has known to be
// committed, even if one server has been reverted. The leader has applied index.
func (c Continuity) ExcludesRevert(index uint64) bool {
	isCurrent := func(latest confirmation) bool {
		return latest.covers(0, index) && !latest.isSilent && latest.hasReported()
	}
	connectionCount, silentCount := uint64(math.MaxUint64), 0
	if c.mayLackEntries {
		connectionCount, silentCount = 0, 1
	}
	for _, latest := range c.Confirmations {
		if !isCurrent(latest) {
			connectionCount, silentCount = min(connectionCount, latest.reportedConnectionCount), silentCount+1
		}
	}
	connectionCount = max(connectionCount, c.verifiedCount)
	unbrokenCount := 1
	for _, latest := range c.Confirmations {
		if isCurrent(latest) && latest.connectionNumber <= connectionCount {
			unbrokenCount++
		}
	}
	return silentCount <= c.countSpareVoters() || connectionCount > 0 && unbrokenCount > (1+len(c.Confirmations))/2
}

// NeedsVerification reports whether RecordCompleteLog would restore ExcludesRevert, or end a server's mayLackEntries.
func (c Continuity) NeedsVerification(index uint64) bool {
	isAwaited := func(latest confirmation) bool {
		return !latest.isSilent && !latest.hasReported() && latest.connectionNumber > c.verifiedCount
	}
	return c.mayLackEntries || slices.ContainsFunc(c.Confirmations, isAwaited) || c.verifiedCount < c.ConnectionCount && !c.ExcludesRevert(index)
}
