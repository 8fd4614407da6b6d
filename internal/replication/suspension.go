package replication

import (
	"slices"
	"time"
)

// A leader swaps the units that answer. If a silent unit has a mark that only a conflicting log contains, no log
// then has every mark. So a server that learns of a conflict suspends its part in elections until the marks decide.

// maxSuspensionTicks bounds the wait for a silent unit, since only a leader can replace a primary that never returns.
const maxSuspensionTicks = int(time.Minute / TickInterval)

// suspension is the wait for the marks after a conflict. The zero value is none.
type suspension struct {
	remainingTicks int
	// peers have conflicting logs. None of them has this log's entries from index onwards.
	peers []MemberID
	index uint64
}

func (c *Core) isSuspended() bool { return c.conflict.suspension.remainingTicks > 0 }

// suspendElections starts a suspension if the conflict is new, and records that the log of peer differs at index.
func (c *Core) suspendElections(peer MemberID, index uint64) {
	s := &c.conflict.suspension
	if c.conflict.remainingTicks == 0 {
		*s = suspension{remainingTicks: maxSuspensionTicks}
	}
	s.index = max(s.index, index)
	if !slices.Contains(s.peers, peer) {
		s.peers = append(s.peers, peer)
	}
	if c.isSuspended() && c.isRaftLeader() {
		c.stepDown()
	}
}

// tickSuspension keeps the conflict, which no message reports again while there is no election.
func (c *Core) tickSuspension() {
	if c.isSuspended() {
		c.conflict.suspension.remainingTicks--
		c.conflict.remainingTicks = conflictTicks
	}
}

// endSuspensionIfDecided ends the suspension if every unit has answered, or if one has a mark of this log that the peers lack.
// A replica with an empty disk counts as an answer, since only a leader can refill it.
func (c *Core) endSuspensionIfDecided(survey MarkSurvey) {
	isDecided := survey.IsComplete || survey.lacksOnlyEmptyUnits()
	for unit, mark := range survey.Marks {
		isDecided = isDecided || mark.Index >= c.conflict.suspension.index && c.HasUnitMark(unit, mark)
	}
	if isDecided {
		c.conflict.suspension.remainingTicks = 0
	}
}

// mayVoteFor is false while a suspended server could elect one that does not know of the conflict.
// A candidate with a conflicting log gets a response, from whose stamp it learns of the conflict.
func (c *Core) mayVoteFor(candidate MemberID) bool {
	return !c.isSuspended() || slices.Contains(c.conflict.suspension.peers, candidate)
}

// mayLead reports whether what this server knows of conflicts and marks permits it to become the leader.
func (c *Core) mayLead() bool { return !c.isSuspended() && !c.lacksUnitMark() }
