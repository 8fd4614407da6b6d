package replication

import (
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	recoveryRetryTicks = 4
	// A waiting server logs its reason after firstRecoveryLogTicks, and then every recoveryLogTicks.
	firstRecoveryLogTicks = 40
	recoveryLogTicks      = 400
)

// RecoveryRequest asks what the sender may have promised before its restart.
type RecoveryRequest struct {
	// Nonce identifies one recovery, so that no earlier reply is counted.
	Nonce uint64 `json:"nonce"`
	// IsBlank reports that the sender belongs to no history, so that any leader may admit it.
	IsBlank bool `json:"is_blank,omitempty"`
}

// RecoveryReply describes its sender at some time after a recovery began.
type RecoveryReply struct {
	Nonce     uint64       `json:"nonce"`
	History   base.History `json:"history,omitzero"`
	Term      uint64       `json:"term"`
	LastEntry EntryID      `json:"last_entry"`
	// Voters includes those of an uncommitted membership change.
	Voters []Member `json:"voters"`
	// InitialTerm is the sender's setting, which all founders of a cluster must share.
	InitialTerm base.Term `json:"initial_term"`
	// HasLostData reports that the sender knows its own disk to be empty or old.
	HasLostData bool `json:"has_lost_data"`
	IsLeader    bool `json:"is_leader"`
	// IsAdmitted reports that the sender, as leader, has committed an entry that names Nonce.
	IsAdmitted bool `json:"is_admitted"`
	// IsFounding reports that an operator has made the sender a founder, and that it knows of no commit.
	IsFounding bool `json:"is_founding,omitempty"`
}

func (r RecoveryReply) isBlank() bool {
	return r.Term == 0 && r.LastEntry.Index == 0 && r.InitialTerm == 0
}

// recovery is the state of a server that cannot prove its disk current
// (safety rule 13).
//
// Raft is safe only if servers remember their votes and acknowledgements. A
// server that may have forgotten some sends no raft message until it knows an
// upper bound on them: a term in which it will not vote, and a vote floor, the
// least log that it will vote for, its own included. It then runs normally and
// catches up like any follower. It obtains the bound in one of two ways.
//
// With a leader: the leader commits an entry that names this recovery, and
// forgets what the server acknowledged. A quorum without this server holds
// that entry, so no forgotten vote can still elect anyone, and any log that
// has it has every earlier commitment. It and the leader's term are the bound.
//
// Without a leader, as after a power loss of the whole cluster: the bound is
// the highest term and the most up-to-date log of all other voters. A majority
// of them would not do for five servers: the one left out could be a paused
// candidate that holds this server's forgotten vote. A server of another
// history counts as one with an empty disk. The only log that reaches the floor may itself
// be lost before the next election, so the server keeps asking, and can lower its floor.
//
// A server that knows it has lost data also refuses to make up a quorum in
// which nobody may have that data. If all disks are empty, the servers wait for
// Bootstrap. TrustDisk overrides all other waiting.
type recovery struct {
	nonce uint64
	// proof is set if it shows the disk to be old.
	proof      *Proof
	replies    map[MemberID]RecoveryReply
	tickCount  int
	isFinished bool // The bound is known.
}

func (c *Core) newRecovery(proof *Proof) *recovery {
	return &recovery{nonce: c.config.Random.Uint64() | 1, proof: proof, replies: map[MemberID]RecoveryReply{}}
}

// findProof returns the proof, unless another history has left it.
func (r *recovery) findProof(history base.History) *Proof {
	if r.proof == nil || !history.Includes(r.proof.History) {
		return nil
	}
	return r.proof
}

func (c *Core) isPollingPeers() bool {
	return !c.recovery.isFinished || c.raft != nil && !c.hasReachedVoteFloor() && c.raft.BasicStatus().Lead == raft.None
}

func (c *Core) startRecovery(proof *Proof) {
	c.endLeadership()
	c.raft = nil
	c.recovery = c.newRecovery(proof)
	c.config.Logger.Info("comparing the disk with the other servers before voting",
		"last_index", c.submitted.lastEntry.Index, "is_known_old", proof != nil)
	c.tickRecovery()
}

func (c *Core) tickRecovery() {
	r := c.recovery
	if c.evaluateReplies(); !c.isPollingPeers() {
		return
	}
	if r.tickCount%recoveryRetryTicks == 0 {
		for _, peer := range c.ListPeers() {
			c.sendMessage(Message{To: peer.id(), RecoveryRequest: &RecoveryRequest{Nonce: r.nonce, IsBlank: c.isBlank()}})
		}
	}
	r.tickCount++
	if r.tickCount%recoveryLogTicks == firstRecoveryLogTicks {
		c.config.Logger.Warn("not voting", "reason", c.describeRecovery().Reason)
	}
}

// ListPeers returns every other server that a Message may be addressed to,
// unless it answers one. Configured addresses override replicated ones.
func (c *Core) ListPeers() []Member {
	if c.isPollingPeers() {
		return c.listKnownPeers(c.surveyReplies().latest.Voters)
	}
	return c.listKnownPeers(nil)
}

// listKnownPeers returns the other servers among the members, reportedVoters and the configured peers.
func (c *Core) listKnownPeers(reportedVoters []Member) []Member {
	var members []Member
	for _, record := range slices.Concat(c.submitted.members, c.members) {
		members = append(members, record.Member)
	}
	members = slices.DeleteFunc(slices.Concat(members, reportedVoters, c.config.Peers), c.members.isRemovedMachine)
	return newInitialMembership(members).withoutMember(c.id).listVoters()
}

func (m membership) listVoters() (voters []Member) {
	for _, record := range m {
		if record.IsVoter {
			voters = append(voters, record.Member)
		}
	}
	return voters
}

func (c *Core) isDiskEmpty() bool { return c.submitted.lastEntry.Index == 0 }

func (c *Core) hasLostData() bool {
	return c.isDiskEmpty() || c.recovery.proof != nil && c.submitted.lastEntry.isBefore(c.recovery.proof.LastEntry)
}

func (c *Core) describeDisk() RecoveryReply {
	voters := append(c.members.listVoters(), c.submitted.members.listVoters()...)
	if c.isDiskEmpty() {
		voters = c.config.Peers
	}
	reply := RecoveryReply{
		Term: c.submitted.hardState.GetTerm(), LastEntry: c.submitted.lastEntry,
		Voters: newInitialMembership(voters).listVoters(), InitialTerm: c.config.InitialTerm, HasLostData: c.hasLostData(),
		History: c.getHistory(), IsFounding: (c.isFounder || c.config.InitialTerm != 0) && c.applied.Index == initialIndex,
	}
	if !slices.ContainsFunc(reply.Voters, func(voter Member) bool { return voter.id() == c.id }) {
		reply.LastEntry = c.applied // No quorum counts on a non-voter's uncommitted entries.
	}
	if c.raft != nil {
		status := c.raft.BasicStatus()
		reply.Term, reply.IsLeader = status.GetTerm(), MemberID(status.Lead) == c.id
	}
	return reply
}

// answerRecoveryRequest must run when raft has no unsubmitted entry, so that the reply covers the whole log.
// A foreign peer gets a reply too, from which it learns that this server holds nothing of its history.
func (c *Core) answerRecoveryRequest(message Message) {
	requester, request, reply := message.From, message.RecoveryRequest, c.describeDisk()
	reply.Nonce = request.Nonce
	record, isMember := c.members.find(requester)
	precedesRequester := !isMember && c.lacksUnitMark() // This log was reverted to before the requester joined.
	if c.leadership == nil && (precedesRequester || slices.Contains(c.conflict.refusedVoters, requester)) {
		reply.LastEntry = EntryID{} // As its vote floor, a log that it cannot elect would prevent every election.
	}
	if isMember && c.leadership != nil && c.AcceptsSender(message) {
		if reply.IsAdmitted = record.RecoveryNonce == request.Nonce; reply.IsAdmitted {
			reply.LastEntry = c.applied
		} else {
			record.RecoveryNonce = request.Nonce
			c.proposeMembership(pb.ConfChangeUpdateNode, requester, c.members.withRecord(record), ignoreResult)
		}
	}
	c.sendMessage(Message{To: requester, RecoveryReply: &reply})
}

func (c *Core) acceptRecoveryReply(sender MemberID, reply RecoveryReply) {
	r := c.recovery
	if !c.isPollingPeers() || reply.Nonce != r.nonce {
		return
	}
	r.replies[sender] = reply
	if reply.IsAdmitted && !r.isFinished && (c.isBlank() || c.sharesHistory(reply.History)) {
		c.finishRecovery(reply)
	} else {
		c.evaluateReplies()
	}
}

// recoverySurvey summarizes the replies of a recovery.
type recoverySurvey struct {
	// latest describes the most up-to-date log of one history, with the highest term of that history.
	latest RecoveryReply
	// hasRivalHistories reports that a blank server cannot tell which history to join.
	hasRivalHistories bool
	// The remaining fields are about the other voters of latest.
	silentNames        []string
	lostDataNames      []string
	intactCount        int
	hasLeader          bool
	hasDifferentConfig bool
}

func (c *Core) surveyReplies() recoverySurvey {
	replies, survey := c.recovery.replies, recoverySurvey{latest: c.describeDisk()}
	history, isKnown := c.selectHistory()
	isForeign := func(reply RecoveryReply) bool {
		return !reply.isBlank() && (!isKnown || !history.IsSameAs(reply.History))
	}
	survey.latest.History = history
	for _, sender := range slices.Sorted(maps.Keys(replies)) {
		reply := replies[sender]
		if isForeign(reply) {
			survey.hasRivalHistories = !isKnown
			continue
		}
		survey.latest.Term = max(survey.latest.Term, reply.Term)
		if survey.latest.LastEntry.isBefore(reply.LastEntry) {
			survey.latest.LastEntry, survey.latest.Voters, survey.latest.IsFounding = reply.LastEntry, reply.Voters, reply.IsFounding
		}
		if c.isDiskEmpty() && reply.IsFounding && reply.LastEntry == survey.latest.LastEntry {
			survey.latest.IsFounding = true // A follower with the same log may have a lower id than the founder.
		}
	}
	for _, voter := range survey.latest.Voters {
		switch reply, hasReplied := replies[voter.id()]; {
		case voter.id() == c.id:
		case !hasReplied:
			survey.silentNames = append(survey.silentNames, voter.Name)
		case isForeign(reply):
			survey.lostDataNames = append(survey.lostDataNames, voter.Name)
		default:
			survey.addVoter(voter.Name, reply)
		}
	}
	if survey.intactCount == 0 && len(survey.silentNames) == 0 {
		// No other voter can report a later membership, so any known server may have become a voter.
		for _, peer := range c.listKnownPeers(nil) {
			if _, hasReplied := replies[peer.id()]; !hasReplied {
				survey.silentNames = append(survey.silentNames, peer.Name)
			}
		}
	}
	return survey
}

func (s *recoverySurvey) addVoter(name string, reply RecoveryReply) {
	if reply.HasLostData {
		s.lostDataNames = append(s.lostDataNames, name)
	} else {
		s.intactCount++
	}
	s.hasLeader = s.hasLeader || reply.IsLeader
	hasOtherBackup := reply.InitialTerm != 0 && s.latest.InitialTerm != 0 && reply.InitialTerm != s.latest.InitialTerm
	s.hasDifferentConfig = s.hasDifferentConfig || hasOtherBackup ||
		!slices.EqualFunc(reply.Voters, s.latest.Voters, func(first, second Member) bool { return first.Name == second.Name })
}

// evaluateReplies finishes a recovery that needs no leader.
func (c *Core) evaluateReplies() {
	r, survey := c.recovery, c.surveyReplies()
	proof := r.findProof(survey.latest.History)
	var isSafe bool
	switch {
	case survey.hasLeader, survey.hasRivalHistories, len(survey.silentNames) > 0:
	case c.isRestorePending(survey.latest):
		// A proof of the restored history shows that it has run, and has reused blocks of the backup.
		isSafe = !survey.hasDifferentConfig && (proof == nil || proof.LastEntry.Index <= initialIndex || proof.History == base.NoHistoryID)
	case survey.latest.LastEntry.Index == 0:
	case proof != nil && !survey.latest.LastEntry.isBefore(proof.LastEntry):
		isSafe = true
	case proof == nil && survey.latest.IsFounding:
		isSafe = !survey.hasDifferentConfig
	default:
		isSafe = !c.hasLostData() || survey.intactCount > len(survey.lostDataNames)
	}
	if isSafe && !r.isFinished {
		c.finishRecovery(survey.latest)
	} else if isSafe && survey.latest.LastEntry.isBefore(c.submitted.voteFloor) {
		c.submitWrite(&Write{VoteFloor: &survey.latest.LastEntry, MustSync: true, lowersFloor: true})
	}
}

// TrustDisk ends a recovery with the replies received so far. Commands that
// only the silent servers and this server's lost data held are lost.
func (c *Core) TrustDisk() error {
	if c.recovery.isFinished {
		return errors.New("this server is not waiting for the other servers")
	}
	survey := c.surveyReplies()
	if survey.latest.LastEntry.Index == 0 && !c.isRestorePending(survey.latest) {
		return errors.New("this server has no log to trust: " + c.explainWait(survey))
	}
	if !survey.hasLeader {
		c.raiseTrustedTerm(base.Term(survey.latest.Term))
	}
	c.finishRecovery(survey.latest)
	return nil
}

func (c *Core) finishRecovery(bound RecoveryReply) {
	if c.isRestorePending(bound) {
		c.foundCluster(bound.History)
		return
	}
	write := c.endRecovery(bound)
	if c.hasLostData() && bound.LastEntry.Index > initialIndex {
		c.continuity.mayLackEntries, write.MayLackEntries = true, new(true)
	}
	c.config.Logger.Info("rejoining the cluster", "term", write.HardState.GetTerm(), "vote_floor", bound.LastEntry, "is_empty", c.isDiskEmpty())
	c.submitWrite(write)
}

// endRecovery returns the Write that stores bound. Raft starts once it is complete.
func (c *Core) endRecovery(bound RecoveryReply) *Write {
	c.recovery.isFinished = true
	term := max(bound.Term, c.submitted.hardState.GetTerm())
	if proof := c.recovery.findProof(bound.History); proof != nil {
		term = max(term, proof.Term)
	}
	// A vote for itself keeps this server from voting in term.
	hardState := &pb.HardState{Term: new(term), Vote: new(uint64(c.id)), Commit: new(c.submitted.hardState.GetCommit())}
	write := &Write{HardState: hardState, VoteFloor: &bound.LastEntry, MustSync: true, endsRecovery: true}
	if c.submitted.isBlank() {
		write.History = &bound.History
	}
	return write
}

func (c *Core) hasReachedVoteFloor() bool {
	return !c.submitted.lastEntry.isBefore(c.submitted.voteFloor)
}

// isBelowVoteFloor reports whether message could elect a log that may lack an entry that this server acknowledged.
func (c *Core) isBelowVoteFloor(message *pb.Message) bool {
	switch message.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		return EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}.isBefore(c.submitted.voteFloor)
	case pb.MsgTimeoutNow:
		return !c.hasReachedVoteFloor()
	default:
		return false
	}
}

// revealsLostEntries reports whether the leader counts on entries that this
// server lacks, as when the disk and the Proof were rolled back together.
func (c *Core) revealsLostEntries(message Message) bool {
	heartbeat := message.Raft
	return heartbeat.GetType() == pb.MsgHeartbeat && heartbeat.GetTerm() >= c.raft.BasicStatus().GetTerm() &&
		(heartbeat.GetCommit() > c.submitted.lastEntry.Index || c.submitted.findMark(message.Stamp.Position) == markMissing)
}
