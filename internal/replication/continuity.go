package replication

import (
	"math"

	"github.com/fencefs/fencefs/internal/base"
)

// A majority cannot show that its log is complete, since one of it may have been reverted (safety rule 15). But a revert breaks
// the server's connections. So each server asks the others for their committed entries, and notes which connections existed then.
// If a majority is still on those, nobody in it has been reverted since the silent servers last answered.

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
}

// receivedReport was sent after the first connectionCount connections had been made.
type receivedReport struct {
	connectionCount uint64
	commit          base.Mark
}

func newContinuity() continuity {
	return continuity{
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
	if c.raft != nil && c.hasReachedVoteFloor() && c.submitted.chain.isStarted() {
		report := CommitReport{Nonce: query.Nonce, Commit: c.submitted.chain.getMark(c.submitted.getCommitIndex())}
		c.sendMessage(Message{To: sender, Comparison: &Comparison{CommitReport: &report}})
	}
}

// acceptCommitReport keeps the first report after the latest connection, which a log that lags reaches first.
func (c *Core) acceptCommitReport(sender MemberID, report CommitReport) {
	state := &c.continuity
	if report.Nonce == state.nonce && state.pendingReports[sender].connectionCount < state.connectionCount {
		state.pendingReports[sender] = receivedReport{state.connectionCount, report.Commit}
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

// describeContinuity adds to latest what ExcludesRevert needs about peer.
func (c *Core) describeContinuity(peer MemberID, latest *confirmation) {
	latest.connectionNumber = c.continuity.connectionNumbers[peer]
	if report := c.continuity.containedReports[peer]; c.submitted.findMark(report.commit) != markMissing {
		latest.reportedConnectionCount = report.connectionCount
	}
}

// ExcludesRevert reports whether the log has, before index, every earlier entry that a majority has known to be
// committed, even if one server has been reverted. The leader has applied index.
func (confirmations Confirmations) ExcludesRevert(index uint64) bool {
	isCurrent := func(latest confirmation) bool { return latest.covers(0, index) && !latest.isSilent }
	connectionCount := uint64(math.MaxUint64)
	for _, latest := range confirmations {
		if !isCurrent(latest) {
			connectionCount = min(connectionCount, latest.reportedConnectionCount)
		}
	}
	unbrokenCount := 1
	for _, latest := range confirmations {
		if isCurrent(latest) && latest.connectionNumber <= connectionCount {
			unbrokenCount++
		}
	}
	return connectionCount > 0 && unbrokenCount > (1+len(confirmations))/2
}

// ExcludesRevert is Confirmations.ExcludesRevert for the latest confirmations.
func (l *Leader) ExcludesRevert(index uint64) bool {
	return l.confirmations.Load().ExcludesRevert(index)
}
