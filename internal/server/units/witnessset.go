package units

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// Quorums of two different sets of replicas need not intersect, and a revert can lose the entry that adds, removes or replaces one.
// So the quorums of epochwitness.go count a recorded set. Its successor is announced and then confirmed like an epoch, and both count in between.

// quorumSets are those of metadata.State.ListQuorumSets.
type quorumSets [][]metadata.Witness

func (m *Manager) getQuorumSets() (sets quorumSets) {
	m.leader.View(func(state *metadata.State) { sets = state.ListQuorumSets() })
	return sets
}

// isHalf reports whether witnesses include half of each set.
func (sets quorumSets) isHalf(witnesses []*replica) bool {
	return sets.isQuorum(witnesses, 0, func(*replica, metadata.Witness) bool { return true })
}

// isOverHalf reports whether witnesses include more than half of each set. One on another disk has lost the marks that it took as a member.
func (sets quorumSets) isOverHalf(witnesses []*replica) bool {
	return sets.isQuorum(witnesses, 1, func(r *replica, member metadata.Witness) bool {
		status := r.getStatus()
		return status != nil && status.DiskID == member.Disk
	})
}

// isQuorum reports whether, in each set, the witnesses that isCounted accepts outnumber the other members by at least margin.
func (sets quorumSets) isQuorum(witnesses []*replica, margin int, isCounted func(*replica, metadata.Witness) bool) bool {
	witnessesByName := make(map[string]*replica, len(witnesses))
	for _, r := range witnesses {
		witnessesByName[r.address.Name] = r
	}
	for _, set := range sets {
		count := 0
		for _, member := range set {
			if r, found := witnessesByName[member.Name]; found && r.link.id == member.Unit && isCounted(r, member) {
				count++
			}
		}
		if 2*count < len(set)+margin {
			return false
		}
	}
	return true
}

// awaitsDiskRecord reports whether member has Disk 0 although it answers, or has not had failureTimeout to do so.
// Such a member never counts in isOverHalf, and an announced set cannot be withdrawn.
func (m *Manager) awaitsDiskRecord(member metadata.Witness) bool {
	if member.Disk != 0 {
		return false
	}
	l, found := m.links.find(member.Unit)
	if !found {
		return true
	}
	unit, _, _ := m.getUnit(member.Unit)
	_, areKnown := l.listStatuses(unit)
	status := m.GetReplicaStatus(member.Unit, member.Name)
	return !areKnown || status != nil && status.DiskID != 0
}

// updateWitnessSet makes one attempt to let the recorded set follow the replicas.
func (m *Manager) updateWitnessSet(ctx context.Context) error {
	var recorded metadata.WitnessSets
	var present []metadata.Witness
	m.leader.View(func(state *metadata.State) { recorded, present = state.GetWitnessSets(), state.ListPresentWitnesses() })
	if len(recorded.Next) == 0 {
		if len(present) == 0 || slices.Equal(recorded.Current, present) || slices.ContainsFunc(present, m.awaitsDiskRecord) {
			return nil
		}
		if _, err := metastore.Propose(m.leader, metadata.AnnounceWitnessSet{}); err != nil {
			return err
		}
		m.leader.View(func(state *metadata.State) { recorded = state.GetWitnessSets() })
	}
	ctx, cancel := context.WithTimeout(ctx, failureTimeout)
	defer cancel()
	err := m.confirmLog(ctx, func(ctx context.Context, index uint64) error {
		isEnough := func(witnesses []*replica, sets quorumSets) bool {
			return sets.isHalf(witnesses) && (m.leader.GetContinuity().ExcludesRevert(index) || m.showsCompleteLog(witnesses, sets))
		}
		// No replica gets the mark of a log that may be outdated.
		if err := m.leader.WaitUntil(ctx, pollInterval, func() bool { return isEnough(m.listWitnesses(), m.getQuorumSets()) }); err != nil {
			return err
		}
		return m.collectWitnesses(ctx, isEnough)
	})
	if err == nil {
		_, err = metastore.Propose(m.leader, metadata.CommitWitnessSet{Announced: recorded.Next})
	}
	return err
}
