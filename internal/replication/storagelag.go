package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Heartbeats need no disk, so they do not reveal one that hangs. The leader therefore
// measures for how long each member has lacked an entry that others have stored.

const (
	// maxLeaderLagTicks is the lag at which a leader hands over: it applies only what its own disk has stored.
	maxLeaderLagTicks = int(2 * time.Second / TickInterval)
	// maxFollowerLagTicks is the lag at which a member is no longer caught up.
	maxFollowerLagTicks = int(5 * time.Second / TickInterval)
)

// storageLag says that a member has lacked the entry at index for tickCount ticks.
type storageLag struct {
	index     uint64
	tickCount int
}

// tickStorageLags compares each member with the entries that the leader or a quorum has stored.
// The leader itself thus lags only if the other voters commit without it, and can elect one of them.
func (c *Core) tickStorageLags() {
	leaderIndex, _ := c.log.LastIndex() // Cannot fail.
	storedIndex := max(leaderIndex, c.raft.BasicStatus().GetCommit())
	lags := map[MemberID]storageLag{}
	var successor, successorIndex uint64
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		lag := c.storageLags[MemberID(id)]
		lag.tickCount++
		if progress.Match >= lag.index {
			lag = storageLag{index: storedIndex}
		}
		lags[MemberID(id)] = lag
		if !progress.IsLearner && progress.RecentActive && progress.Match > max(successorIndex, leaderIndex) {
			successor, successorIndex = id, progress.Match
		}
	})
	c.storageLags = lags
	if lags[c.id].tickCount >= maxLeaderLagTicks && successor != raft.None && c.raft.BasicStatus().LeadTransferee == raft.None {
		c.config.Logger.Warn("handing over the leadership, because a write to the log has not completed",
			"duration", time.Duration(lags[c.id].tickCount)*TickInterval, "server", c.findPeerName(MemberID(successor)))
		c.raft.TransferLeader(successor)
	}
}
