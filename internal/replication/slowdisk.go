package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader commits without its own disk as long as a majority of followers is up. So a member's disk is slow
// if that member keeps lacking entries which a majority has long stored. A load that slows all disks shows nothing.
const (
	// slowAppendTicks after the commit of an entry, a member that lacks it is late.
	slowAppendTicks = 4
	// A member's lateness rises by one in each tick in which it is late, and falls by one in any other.
	slowLateness, maxLateness = 40, 60
	// minTenureTicks bounds the rate of handovers among disks that are all erratic.
	minTenureTicks = 200
)

// appendTracker measures the members' lateness during one term as leader.
type appendTracker struct {
	tickCount     int
	commitIndexes [slowAppendTicks]uint64 // Of the latest ticks, as a ring.
	lateness      map[MemberID]int
	handoverTick  int // Of the latest attempt.
}

func (a *appendTracker) isSlow(id MemberID) bool { return a.lateness[id] >= slowLateness }

// tickAppends hands the leadership over if this server's disk is slow.
func (c *Core) tickAppends() {
	a := &c.leadership.appends
	a.tickCount++
	dueIndex := &a.commitIndexes[a.tickCount%slowAppendTicks]
	c.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := MemberID(raftID); progress.Match < *dueIndex {
			a.lateness[id] = min(a.lateness[id]+1, maxLateness)
		} else {
			a.lateness[id] = max(a.lateness[id]-1, 0)
		}
	})
	*dueIndex = c.raft.BasicStatus().GetCommit()
	if a.isSlow(c.id) && a.tickCount-a.handoverTick >= minTenureTicks {
		a.handoverTick = a.tickCount
		c.config.Logger.Warn("handing the leadership over, because the log's disk is slower than a majority's")
		_ = c.TransferLeadership() // Without a successor, the next attempt follows a tenure.
	}
}
