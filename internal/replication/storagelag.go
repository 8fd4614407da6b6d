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
	// slowLagTicks is the lag from which the leader's lags add up, so that a slow disk reaches maxLeaderLagTicks too.
	slowLagTicks = int(100 * time.Millisecond / TickInterval)
	// maxFollowerLagTicks is the lag at which a member is no longer caught up.
	maxFollowerLagTicks = int(5 * time.Second / TickInterval)
)

// storageLag says that a member has lacked the entry at index for tickCount ticks.
type storageLag struct {
	index     uint64
	tickCount int
	// matchIndex is the member's at the end of its last lag.
	matchIndex uint64
	// slowTickCount adds up its earlier lags of at least slowLagTicks. Each faster write subtracts one.
	slowTickCount int
}

// advance returns the lag one tick later, when the member has stored matchIndex and others storedIndex.
func (l storageLag) advance(matchIndex, storedIndex uint64) storageLag {
	if matchIndex < l.index {
		l.tickCount++
		return l
	}
	if l.tickCount >= slowLagTicks {
		l.slowTickCount = min(l.slowTickCount+l.tickCount, maxLeaderLagTicks)
	} else if matchIndex > l.matchIndex {
		l.slowTickCount = max(l.slowTickCount-1, 0)
	}
	return storageLag{index: storedIndex, matchIndex: matchIndex, slowTickCount: l.slowTickCount}
}

// tickStorageLags compares each member with the entries that the leader or a quorum has stored.
// The leader itself thus lags only if the other voters commit without it, and can elect one of them.
func (c *Core) tickStorageLags() {
	leaderIndex, _ := c.log.LastIndex() // Cannot fail.
	storedIndex := max(leaderIndex, c.raft.BasicStatus().GetCommit())
	lags := map[MemberID]storageLag{}
	var successor, successorIndex uint64
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		lags[MemberID(id)] = c.storageLags[MemberID(id)].advance(progress.Match, storedIndex)
		if !progress.IsLearner && progress.RecentActive && progress.Match > max(successorIndex, leaderIndex) {
			successor, successorIndex = id, progress.Match
		}
	})
	c.storageLags = lags
	tickCount := lags[c.id].tickCount + lags[c.id].slowTickCount
	if tickCount >= maxLeaderLagTicks && successor != raft.None && c.raft.BasicStatus().LeadTransferee == raft.None {
		c.config.Logger.Warn("handing over the leadership, because the other servers store the log sooner",
			"duration", time.Duration(tickCount)*TickInterval, "server", c.findPeerName(MemberID(successor)))
		c.raft.TransferLeader(successor)
	}
}
