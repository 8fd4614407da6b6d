package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

// Raft identifies an entry by its term and index, and trusts every server to remember its
// votes and entries. A server that is reverted together with its memory breaks both: it can
// help elect a leader that lacks committed entries, or continue its own term with other entries.
// So each raft message carries a Stamp, and one that would join two different logs is dropped
// before the library sees it (safety rule 15). To Raft that is only a lost message.

// Stamp describes the log of the sender of a raft message. It is zero until that log has a hash chain.
type Stamp struct {
	// Round is the leader's when it sent the message, or that of the message which a follower answers.
	Round Round
	// Position is the entry that precedes an append, the commit index of a heartbeat, or the end of a responder's log.
	Position base.Mark
	// LastTerm and Commit are the term of a responder's last entry, and the last entry that it knows to be committed.
	LastTerm uint64
	Commit   base.Mark
}

// newResponseStamp describes this log as it is now. A response that waits for the disk keeps that stamp.
func (c *Core) newResponseStamp() Stamp {
	log := &c.submitted
	if !log.chain.isStarted() {
		return Stamp{}
	}
	return Stamp{Round: c.answeredRound, Position: log.getLastMark(), LastTerm: log.lastEntry.Term, Commit: log.chain.getMark(log.getCommitIndex())}
}

// selectStamp returns the stamp of an outgoing message.
func (c *Core) selectStamp(message *pb.Message, responseStamp Stamp) Stamp {
	switch chain := &c.submitted.chain; {
	case !isLeaderMessage(message):
		return responseStamp
	case !chain.isStarted():
		return Stamp{}
	case message.GetType() == pb.MsgHeartbeat:
		return Stamp{Round: c.round, Position: chain.getMark(message.GetCommit())}
	default:
		return Stamp{Round: c.round, Position: chain.getMark(message.GetIndex())}
	}
}

// admitMessage compares the sender's log with this one, and reports whether raft may process message.
func (c *Core) admitMessage(message Message) bool {
	if isLeaderMessage(message.Raft) {
		c.drainRaft() // The chain then has every entry of earlier messages, and their responses have their stamps.
	}
	status := c.raft.BasicStatus()
	switch message.Raft.GetType() {
	case pb.MsgApp, pb.MsgSnap, pb.MsgHeartbeat:
		return message.Raft.GetTerm() < status.GetTerm() || c.admitLeaderMessage(message)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		return status.RaftState != raft.StateLeader || message.Raft.GetTerm() != status.GetTerm() || c.admitResponse(message)
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		isCandidate := status.RaftState == raft.StateCandidate || status.RaftState == raft.StatePreCandidate
		return !isCandidate || message.Raft.GetReject() || c.admitVote(message)
	case pb.MsgVote, pb.MsgPreVote:
		return c.mayVoteFor(message.From)
	default:
		return true
	}
}

func (c *Core) admitLeaderMessage(message Message) bool {
	c.answeredRound = message.Stamp.Round
	var leaderChain hashChain
	switch message.Raft.GetType() {
	case pb.MsgApp:
		leaderChain = buildAppendChain(message)
	case pb.MsgSnap:
		var err error
		leaderChain, err = decodeSnapshotChain(message.Raft.GetSnapshot())
		if err != nil {
			c.config.Logger.Warn("ignoring a snapshot", "error", err)
			return false
		}
	}
	index, isDivergent := c.submitted.chain.findDivergence(leaderChain, c.submitted.lastEntry.Index)
	if isDivergent && !c.mayTruncate(index, leaderChain, message.Raft.GetTerm()) {
		c.reportConflict(message.From, index)
		return false
	}
	return true
}

// buildAppendChain returns the leader's links of the entries of an append, and of the entry before them.
func buildAppendChain(message Message) (chain hashChain) {
	link := chainLink{message.Raft.GetLogTerm(), message.Stamp.Position.Hash}
	chain.originIndex = 1 // Every link is explicit, even that of an entry before the origin.
	chain.appendLinks(message.Raft.GetIndex(), link)
	for _, entry := range message.Raft.GetEntries() {
		link = computeLink(link.Hash, entry)
		chain.appendLinks(entry.GetIndex(), link)
	}
	return chain
}

// mayTruncate reports whether raft may replace this log from index onwards, and would notice that it has to.
func (c *Core) mayTruncate(index uint64, leaderChain hashChain, leaderTerm uint64) bool {
	own, _ := c.submitted.chain.findLink(index)
	leaders, _ := leaderChain.findLink(index)
	return index > c.submitted.getCommitIndex() && c.submitted.lastEntry.Term < leaderTerm && own.Term != leaders.Term
}

// removeUnprovenCommit removes the commit index of a heartbeat, which raft takes on trust, unless
// an entry of the leader's term and the hash show that this log is the one the leader has matched.
func (c *Core) removeUnprovenCommit(message Message) *pb.Message {
	original := message.Raft
	if original.GetType() != pb.MsgHeartbeat ||
		original.GetTerm() == c.submitted.lastEntry.Term && c.submitted.findMark(message.Stamp.Position) == markPresent {
		return original
	}
	return &pb.Message{Type: original.Type, From: original.From, To: original.To, Term: original.Term, Context: original.Context}
}

// admitResponse runs on the leader.
func (c *Core) admitResponse(message Message) bool {
	stamp := message.Stamp
	switch {
	case stamp.Round >= c.round:
		return false // It answers this process as it was before a revert.
	case stamp.LastTerm == message.Raft.GetTerm() && c.submitted.findMark(stamp.Position) == markMissing:
		c.config.Logger.Error("resigning: a follower has an entry of this term that this log lacks, so a server has been reverted",
			"server", c.findName(message.From), "entry", stamp.Position)
		c.stepDown()
		return false
	case c.submitted.findMark(stamp.Commit) == markMissing:
		c.sendMessage(Message{To: message.From, Comparison: &Comparison{RejectedEntry: &stamp.Commit}})
		return false
	}
	c.recordConfirmation(message)
	return true
}

// admitVote counts a vote only if this log contains the voter's committed entries and,
// if both end in the same term, all of its entries. Without a revert, Raft's own rule implies that.
func (c *Core) admitVote(message Message) bool {
	required := message.Stamp.Commit
	if message.Stamp.LastTerm == c.submitted.lastEntry.Term {
		required = message.Stamp.Position
	}
	if c.submitted.findMark(required) == markMissing {
		c.reportConflict(message.From, required.Index)
		if !slices.Contains(c.conflict.refusedVoters, message.From) {
			c.conflict.refusedVoters = append(c.conflict.refusedVoters, message.From)
		}
		return false
	}
	return c.mayLead()
}

// stepDown ends this server's term, and gives the other servers time to elect one of them.
func (c *Core) stepDown() {
	// The library has no call for it, but a message of a later term has that effect.
	self, nextTerm := uint64(c.id), c.raft.BasicStatus().GetTerm()+1
	_ = c.raft.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &self, To: &self, Term: &nextTerm}) // A leader is a member.
	c.election.term = nextTerm
	c.election.reset(3*leaderTimeoutTicks, c.config.Random)
	c.endLeadership()
}

func (c *Core) findName(id MemberID) string {
	record, _ := c.members.find(id)
	return record.Name
}
