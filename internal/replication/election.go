package replication

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// TickInterval is the period of Core.Tick.
const TickInterval = 25 * time.Millisecond

const (
	heartbeatTicks = 3
	// A follower stops supporting a leader after leaderTimeoutTicks of
	// silence, and campaigns up to campaignJitterTicks later.
	leaderTimeoutTicks  = 32
	campaignJitterTicks = 8
	// A leader steps down after one to two periods of quorumTimeoutTicks without a quorum.
	quorumTimeoutTicks = 48
	// maxElectionBackoff bounds the factor by which failed elections lengthen the timeout.
	maxElectionBackoff = 8
	// maxCampaignTicks bounds the wait that a stalled disk adds.
	maxCampaignTicks = int(20 * time.Second / TickInterval)
)

// electionTimer replaces raft's own, by never ticking a raft that does not
// lead. That makes elections a function of the seed, and lets a follower
// campaign at once when the leader's process dies. A needless campaign is
// harmless: with PreVote, servers that still receive heartbeats ignore it.
type electionTimer struct {
	supportTicks  int // Until the leader is forgotten.
	campaignTicks int // Until the next campaign.
	term          uint64
	// electionCount counts terms since a leader was last heard. An election
	// needs a disk sync, so on a slow disk each one must wait longer.
	electionCount int
}

func (t *electionTimer) reset(supportTicks int, random *rand.Rand) {
	t.supportTicks = supportTicks
	t.campaignTicks = supportTicks + 2 + random.IntN(campaignJitterTicks)
}

func (t *electionTimer) scheduleCampaign(random *rand.Rand) { t.reset(0, random) }

func (c *Core) tickElection() {
	if c.election.supportTicks--; c.election.supportTicks == 0 {
		_ = c.raft.ForgetLeader() // Cannot fail.
	}
	// An election takes the candidate's sync and then a voter's. So the wait pauses during this server's, and grows by as much for the other.
	if stored, _, _ := c.log.InitialState(); stored.GetTerm() != c.submitted.hardState.GetTerm() || stored.GetVote() != c.submitted.hardState.GetVote() {
		c.election.campaignTicks = min(c.election.campaignTicks+1, maxCampaignTicks)
	} else if c.election.campaignTicks--; c.election.campaignTicks <= 0 {
		c.election.scheduleCampaign(c.config.Random)
		if self, _ := c.members.find(c.id); self.IsVoter && c.hasReachedVoteFloor() && c.mayLead() {
			_ = c.raft.Campaign() // Cannot fail.
		}
	}
}

func isLeaderMessage(message *pb.Message) bool {
	return message.GetType() == pb.MsgHeartbeat || message.GetType() == pb.MsgApp || message.GetType() == pb.MsgSnap
}

// observeMessage updates the timers after raft has processed message.
func (c *Core) observeMessage(message *pb.Message) {
	if c.leadership != nil {
		c.leadership.silentTicks[MemberID(message.GetFrom())] = 0
	}
	status, timer := c.raft.BasicStatus(), &c.election
	switch {
	case status.RaftState == raft.StateLeader, isLeaderMessage(message) && message.GetTerm() == status.GetTerm():
		timer.electionCount = 0
	case status.GetTerm() > timer.term:
		timer.electionCount = min(timer.electionCount+1, maxElectionBackoff)
	default:
		return
	}
	timer.term = status.GetTerm()
	timer.reset(leaderTimeoutTicks*max(1, timer.electionCount), c.config.Random)
}

// ReportDisconnected reports that a connection with peer broke.
func (c *Core) ReportDisconnected(peer MemberID) {
	if c.raft == nil {
		return
	}
	c.raft.ReportUnreachable(uint64(peer))
	if MemberID(c.raft.BasicStatus().Lead) == peer {
		_ = c.raft.ForgetLeader() // Cannot fail.
		c.election.scheduleCampaign(c.config.Random)
	}
}
