package replication

import (
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

// After a revert, two servers can hold committed logs of which neither contains the other.
// The units decide between them (safety rule 15). While Status.Conflict is set, the driver
// reads every unit's mark and calls ReportMarks. The server asks the others about those marks,
// and adopts a log that conflicts with its own and has them all, if
//
//   - its own log lacks one, or
//   - that log's server is a leader which a majority has just confirmed.
//
// No other log is ever replaced. If none has every mark, the servers wait for an operator.

// conflictTicks is how long a conflict is remembered. Every refused message reports it again.
const conflictTicks = 2 * leaderTimeoutTicks

// UnitMarks holds the marks of some units.
type UnitMarks map[base.UnitID]base.Mark

// AddReplicas adds the marks of the one or two replicas of unit. A leader with an old log can have promoted a stale
// replica, so a log may have the later mark and lack the earlier. That one is listed under the complement of the unit's id.
func (m UnitMarks) AddReplicas(unit base.UnitID, marks []base.Mark) {
	for _, mark := range marks {
		if mark.Index > m[unit].Index {
			m[unit], mark = mark, m[unit]
		}
		if mark.Index != 0 && mark != m[unit] {
			m[^unit] = mark
		}
	}
}

// MarkSurvey is the result of asking the units for their marks.
type MarkSurvey struct {
	Marks UnitMarks
	// SilentUnits names the units that did not answer.
	SilentUnits []string
	// EmptyUnits names the units whose replicas all answered, but one of them from a disk without the unit's data.
	EmptyUnits []string
	// UnreadUnits lists the units whose marks only a leader can read. A mark that is known of one stays known.
	UnreadUnits []base.UnitID
	// IsComplete reports that Marks has the latest mark of every other unit of this server's state.
	IsComplete bool
}

func (s MarkSurvey) lacksOnlyEmptyUnits() bool {
	return len(s.SilentUnits) == 0 && len(s.EmptyUnits) > 0
}

// Comparison is a message about conflicting logs. It has exactly one field.
type Comparison struct {
	// RejectedEntry is a committed entry of the recipient that its leader lacks.
	RejectedEntry *base.Mark         `json:"rejected_entry,omitempty"`
	Request       *ComparisonRequest `json:"request,omitempty"`
	Reply         *ComparisonReply   `json:"reply,omitempty"`
	// TrustedTerm is the sender's Status.TrustedTerm. Earlier releases ignore it.
	TrustedTerm  base.Term     `json:"trusted_term,omitempty"`
	CommitQuery  *CommitQuery  `json:"commit_query,omitempty"`
	CommitReport *CommitReport `json:"commit_report,omitempty"`
}

// ComparisonRequest asks whether the recipient's log has the units' marks and the sender's last entry.
type ComparisonRequest struct {
	// Nonce identifies one conflict. It is 0 while the sender waits for a unit's mark, and then no reply is sent.
	Nonce     uint64    `json:"nonce"`
	Marks     UnitMarks `json:"marks"`
	LastEntry base.Mark `json:"last_entry"`
}

// ComparisonReply answers Request.
type ComparisonReply struct {
	Request         ComparisonRequest `json:"request"`
	HasEveryMark    bool              `json:"has_every_mark"`
	HasRequesterLog bool              `json:"has_requester_log"`
	// HasQuorum reports that a majority has confirmed the sender as leader since the request arrived.
	HasQuorum bool `json:"has_quorum"`
	// VoteFloor is an entry of the sender's log at or after all that may be committed in it.
	VoteFloor EntryID `json:"vote_floor"`
}

// ConflictStatus describes a server whose log conflicts with another server's, or lacks a unit's mark.
type ConflictStatus struct {
	// Reason says what the server waits for.
	Reason string `json:"reason"`
	// MissingMarkUnits lists the units whose marks the log lacks. The server does not lead until it has them.
	MissingMarkUnits []base.UnitID `json:"missing_mark_units,omitempty"`
	// NeedsOperator reports that every server has answered, and that none has every mark.
	NeedsOperator bool `json:"needs_operator,omitempty"`
}

// conflict is what a server knows about a conflict. The zero value is none.
type conflict struct {
	nonce          uint64
	remainingTicks int // Until the last refused message is forgotten.
	survey         MarkSurvey
	// refusedVoters are the servers whose votes this one could not count.
	refusedVoters []MemberID
	// hasEveryMark holds the latest answer of each peer.
	hasEveryMark map[MemberID]bool
	suspension   suspension
}

// deferredComparison is a request that a leader answers once a majority has confirmed round.
type deferredComparison struct {
	requester MemberID
	request   ComparisonRequest
	round     Round
}

func (c *Core) beginConflict() {
	if c.conflict.nonce == 0 {
		c.conflict = conflict{nonce: c.config.Random.Uint64() | 1, survey: MarkSurvey{Marks: UnitMarks{}}, hasEveryMark: map[MemberID]bool{}}
	}
}

// reportConflict records that the log of peer differs from this one at index, in a way that Raft cannot repair.
func (c *Core) reportConflict(peer MemberID, index uint64) {
	c.beginConflict()
	if c.conflict.remainingTicks == 0 {
		c.config.Logger.Error("the log conflicts with another server's, so a server has been reverted; comparing both with the units' marks",
			"server", c.findName(peer), "index", index)
	}
	c.suspendElections(peer, index)
	c.conflict.remainingTicks = conflictTicks
}

func (c *Core) tickConflict() {
	c.conflict.remainingTicks = max(0, c.conflict.remainingTicks-1)
	c.tickSuspension()
	if c.conflict.remainingTicks == 0 && !c.lacksUnitMark() {
		c.conflict = conflict{}
	}
}

// HasUnitMark reports whether the log contains a mark that was read from unit.
func (c *Core) HasUnitMark(unit base.UnitID, mark base.Mark) bool {
	presence := c.submitted.findMark(mark)
	if presence != markCompacted {
		return presence == markPresent
	}
	// A mark below the window is that of a stale replica: a leader of this log has replaced it on the unit.
	// A unit without a window was removed and added again. No leader of this log wrote any other compacted mark.
	window, hasWindow := c.config.StateMachine.ListMarkWindows()[min(unit, ^unit)]
	return !hasWindow || mark.Index < window.First
}

func (c *Core) listMissingMarkUnits(marks UnitMarks) []base.UnitID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(marks)), func(unit base.UnitID) bool { return c.HasUnitMark(unit, marks[unit]) })
}

// lacksUnitMark reports whether this server is known to lack a committed entry, and so must not lead.
func (c *Core) lacksUnitMark() bool {
	return len(c.conflict.survey.Marks) > 0 && len(c.listMissingMarkUnits(c.conflict.survey.Marks)) > 0
}

// ReportMarks gives the Core marks that were read from the units. A leader that lacks one resigns.
func (c *Core) ReportMarks(survey MarkSurvey) {
	c.beginConflict()
	known := &c.conflict.survey
	known.IsComplete, known.SilentUnits, known.EmptyUnits = survey.IsComplete, survey.SilentUnits, survey.EmptyUnits
	known.UnreadUnits = survey.UnreadUnits
	c.recordMarks(survey.Marks, survey.IsComplete)
	c.endSuspensionIfDecided(survey)
	request := ComparisonRequest{Marks: maps.Clone(c.conflict.survey.Marks), LastEntry: c.submitted.getLastMark()}
	if c.canCompareLogs() {
		request.Nonce = c.conflict.nonce
	}
	recipients := slices.Clone(c.conflict.suspension.peers) // A reverted log may not list them.
	for _, peer := range c.ListPeers() {
		recipients = append(slices.DeleteFunc(recipients, func(id MemberID) bool { return id == peer.id() }), peer.id())
	}
	for _, recipient := range recipients {
		c.sendMessage(Message{To: recipient, Comparison: &Comparison{Request: &request}})
	}
}

// canCompareLogs reports whether the known marks suffice to replace this server's log. Only a leader refills an empty
// replica, so a server that cannot lead does not wait for one. Any other waits, because the missing disk may prefer its log.
func (c *Core) canCompareLogs() bool {
	survey := c.conflict.survey
	return survey.IsComplete || survey.lacksOnlyEmptyUnits() && c.lacksUnitMark()
}

// recordMarks adds marks to the known ones, or replaces those if isComplete.
func (c *Core) recordMarks(marks UnitMarks, isComplete bool) {
	hadLackedMark := c.lacksUnitMark()
	if isComplete {
		maps.DeleteFunc(c.conflict.survey.Marks, func(unit base.UnitID, _ base.Mark) bool { return !slices.Contains(c.conflict.survey.UnreadUnits, unit) })
	}
	maps.Copy(c.conflict.survey.Marks, marks)
	if !c.lacksUnitMark() {
		return
	}
	if !hadLackedMark {
		c.config.Logger.Error("the log lacks committed entries that units have witnessed; this server will not lead until it has them",
			"units", c.listMissingMarkUnits(c.conflict.survey.Marks))
	}
	if c.isRaftLeader() {
		c.stepDown()
	}
}

func (c *Core) isRaftLeader() bool {
	return c.raft != nil && c.raft.BasicStatus().RaftState == raft.StateLeader
}

func (c *Core) stepComparison(sender MemberID, comparison Comparison) {
	c.drainRaft()
	switch {
	case comparison.RejectedEntry != nil && c.submitted.findMark(*comparison.RejectedEntry) == markPresent:
		c.reportConflict(sender, comparison.RejectedEntry.Index)
	case comparison.Request != nil:
		c.acceptComparisonRequest(sender, *comparison.Request)
	case comparison.Reply != nil:
		c.acceptComparisonReply(sender, *comparison.Reply)
	case comparison.CommitQuery != nil:
		c.answerCommitQuery(sender, *comparison.CommitQuery)
	case comparison.CommitReport != nil:
		c.acceptCommitReport(sender, *comparison.CommitReport)
	default:
		c.raiseTrustedTerm(comparison.TrustedTerm)
	}
}

func (c *Core) acceptComparisonRequest(requester MemberID, request ComparisonRequest) {
	// Elected, this server would lack the same mark, and could first truncate the last copy of its entry.
	if c.raft != nil && len(c.listMissingMarkUnits(request.Marks)) > 0 {
		if leader := MemberID(c.raft.BasicStatus().Lead); leader == MemberID(raft.None) || leader == requester {
			c.beginConflict()
			c.recordMarks(request.Marks, false)
		}
	}
	// A leader that has committed nothing may never do so: the requester refuses its entries, and a rebooted server waits for its admission.
	if c.isRaftLeader() && c.leadership == nil && c.submitted.findMark(request.LastEntry) == markMissing {
		c.stepDown()
	}
	isFromRequester := func(deferred deferredComparison) bool { return deferred.requester == requester }
	switch l := c.leadership; {
	case request.Nonce == 0:
	case l == nil:
		c.answerComparison(requester, request, false)
	case !slices.ContainsFunc(l.comparisons, isFromRequester):
		l.comparisons = append(l.comparisons, deferredComparison{requester, request, c.round})
		c.answerComparison(requester, request, false) // It is enough for a requester that lacks a mark.
	}
}

// answerDeferredComparisons answers the requests since which a majority has confirmed this leader.
func (c *Core) answerDeferredComparisons() {
	l := c.leadership
	for l != nil && len(l.comparisons) > 0 && c.ListConfirmations().GetAgreement(l.comparisons[0].round, 0) != AgreementNone {
		c.answerComparison(l.comparisons[0].requester, l.comparisons[0].request, true)
		l.comparisons = l.comparisons[1:]
	}
}

func (c *Core) answerComparison(requester MemberID, request ComparisonRequest, hasQuorum bool) {
	c.sendMessage(Message{To: requester, Comparison: &Comparison{Reply: &ComparisonReply{
		Request: request, HasEveryMark: len(c.listMissingMarkUnits(request.Marks)) == 0 && !c.lacksUnitMark(),
		HasRequesterLog: c.submitted.findMark(request.LastEntry) == markPresent, HasQuorum: hasQuorum, VoteFloor: c.submitted.lastEntry,
	}}})
}

func (c *Core) acceptComparisonReply(sender MemberID, reply ComparisonReply) {
	if c.conflict.nonce == 0 || reply.Request.Nonce != c.conflict.nonce {
		return
	}
	c.conflict.hasEveryMark[sender] = reply.HasEveryMark
	isPreferred := len(c.listMissingMarkUnits(reply.Request.Marks)) > 0 || reply.HasQuorum
	// If the log has changed since the request, this server may have acknowledged entries beyond the floor.
	isUnchanged := reply.Request.LastEntry == c.submitted.getLastMark()
	isIdle := c.raft != nil && c.pendingWriteCount == 0 && !c.isSnapshotRunning
	if reply.HasEveryMark && !reply.HasRequesterLog && isPreferred && isUnchanged && isIdle {
		c.config.Logger.Warn("replacing the log with that of another server, which has every unit's mark",
			"server", c.findName(sender), "last_index", c.submitted.lastEntry.Index)
		c.abandonLog(reply.VoteFloor)
	}
}

// abandonLog restarts raft with an empty log, so that it votes for no log below voteFloor and takes
// the next leader's snapshot. The disk keeps the old log until that snapshot replaces it in one Write.
func (c *Core) abandonLog(voteFloor EntryID) {
	c.endLeadership()
	hardState := &pb.HardState{Term: new(c.submitted.hardState.GetTerm()), Vote: new(c.submitted.hardState.GetVote())}
	c.raft, c.log, c.applied = nil, raft.NewMemoryStorage(), EntryID{}
	c.submitted.lastEntry, c.submitted.snapshotIndex, c.submitted.chain = EntryID{}, 0, hashChain{}
	c.submitWrite(&Write{HardState: hardState, VoteFloor: &voteFloor, MustSync: true, endsRecovery: true, lowersFloor: true})
}

func (c *Core) describeConflict() *ConflictStatus {
	status := ConflictStatus{MissingMarkUnits: c.listMissingMarkUnits(c.conflict.survey.Marks)}
	if len(status.MissingMarkUnits) == 0 && c.conflict.remainingTicks == 0 {
		return nil
	}
	var silentNames []string
	hasSource := false
	for _, peer := range c.members.withoutMember(c.id) {
		hasEveryMark, hasReplied := c.conflict.hasEveryMark[peer.id()]
		if !hasReplied {
			silentNames = append(silentNames, peer.Name)
		}
		hasSource = hasSource || hasEveryMark
	}
	switch survey := c.conflict.survey; {
	case len(survey.SilentUnits) > 0:
		status.Reason = "its log may be from before a revert, and it cannot tell without an answer from " + strings.Join(survey.SilentUnits, " and ")
	case !c.canCompareLogs() && len(survey.EmptyUnits) > 0:
		status.Reason = "its log may be from before a revert, and it cannot tell while a replica has an empty disk, of " + strings.Join(survey.EmptyUnits, " and ")
	case !c.canCompareLogs():
		status.Reason = "its log may be from before a revert, so it is asking the units"
	case len(status.MissingMarkUnits) == 0:
		status.Reason = "its log conflicts with another server's, and it waits for a leader with a quorum"
	case hasSource:
		status.Reason = "its log lacks committed entries, and it is adopting the log of a server that has them"
	case len(silentNames) > 0:
		status.Reason = "its log lacks committed entries that units have witnessed; start " + strings.Join(silentNames, " and ") + ", which may have them"
	default:
		status.Reason, status.NeedsOperator = "no server's log has every committed entry that the units have witnessed, so the metadata must be restored", true
	}
	return &status
}

// ReportMarks is Core.ReportMarks.
func (n *Node) ReportMarks(survey MarkSurvey) { n.postAction(func() { n.core.ReportMarks(survey) }) }
