package control

import (
	"cmp"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// PlanReplicaSet returns what should follow set, or set itself. statuses has an element for each
// replica; nil stands for one that has not answered for the failure timeout. The caller commits
// the result by a compare-and-swap against set, and tells replicas only committed sets.
// The status of each in-sync secondary must be newer than the primary's latest start.
func PlanReplicaSet(set base.ReplicaSet, identity Identity, statuses []*Status) base.ReplicaSet {
	p := planner{set: set, statuses: statuses, primary: statuses[set.PrimaryIndex]}
	p.candidates = slices.DeleteFunc(set.ListInSyncSecondaries(), func(index int) bool { return !HasCurrentData(set, identity, statuses[index]) })
	slices.SortStableFunc(p.candidates, func(a, b int) int { return compareCandidates(&statuses[b].Mirror, &statuses[a].Mirror) })

	switch isCurrent := HasCurrentData(set, identity, p.primary); {
	case !isCurrent && len(p.candidates) > 0:
		return p.beginEpoch(p.candidates[0])
	case !isCurrent:
		return set
	case p.primary.Mirror.State == MirrorUnassigned && (p.primary.Mirror.Epoch == set.Epoch || set.IsRedundant()):
		return p.planAfterRestart()
	case p.primary.Mirror.Epoch != set.Epoch: // A report counts only in its own epoch.
		return set
	default:
		return p.planWhileServing()
	}
}

// HasCurrentData reports whether a member of the in-sync set answers, with no sign of an old or empty disk.
func HasCurrentData(set base.ReplicaSet, identity Identity, status *Status) bool {
	return status != nil && status.QuarantineReason == "" &&
		status.Designator == identity.Designator &&
		(status.IsServing || status.Mirror.LocalFlushCounter >= identity.MinimumFlushCounter) &&
		(!set.IsRedundant() || set.GetConfirmedEpoch() <= status.Mirror.Epoch && status.Mirror.Epoch <= set.Epoch)
}

type planner struct {
	set      base.ReplicaSet
	statuses []*Status
	primary  *Status
	// candidates are the indexes of the secondaries that may be promoted, the best first.
	candidates []int
}

// compareCandidates ranks a disk that cannot be old above one that may be, and then compares their flushes.
func compareCandidates(a, b *MirrorStatus) int {
	switch {
	case a.IsProvenCurrent == b.IsProvenCurrent:
		return cmp.Compare(a.LocalFlushCounter, b.LocalFlushCounter)
	case a.IsProvenCurrent:
		return 1
	default:
		return -1
	}
}

// planAfterRestart handles a restarted primary. If its disk may be old, a secondary may have the only current copy.
func (p planner) planAfterRestart() base.ReplicaSet {
	for _, index := range p.candidates {
		if candidate := &p.statuses[index].Mirror; candidate.IsProvenCurrent || candidate.LocalFlushCounter >= p.primary.Mirror.LocalFlushCounter {
			return p.beginEpoch(index)
		}
	}
	hasAnswer := slices.ContainsFunc(p.set.ListInSyncSecondaries(), func(index int) bool { return p.statuses[index] != nil })
	if p.set.IsRedundant() && !hasAnswer && !p.primary.Mirror.IsProvenCurrent {
		return p.set
	}
	return p.beginEpoch(p.set.PrimaryIndex)
}

func (p planner) planWhileServing() base.ReplicaSet {
	successors := slices.DeleteFunc(p.set.ListInSyncSecondaries(), func(index int) bool {
		return !p.canStayInSync(index) || !p.isReported(index, SecondarySynchronized)
	})
	switch mirror := &p.primary.Mirror; {
	case mirror.State == MirrorBlocked:
		return p.beginEpoch(p.set.PrimaryIndex)
	case mirror.IsLeaving && len(successors) > 0:
		return p.beginEpoch(successors[0])
	case mirror.IsLeaving: // The whole unit stops.
		return p.set
	case slices.ContainsFunc(p.set.ListInSyncSecondaries(), p.isLeaving):
		return p.beginEpoch(p.set.PrimaryIndex)
	default:
		return p.addSynchronized()
	}
}

func (p planner) isLeaving(index int) bool {
	return p.statuses[index] != nil && p.statuses[index].Mirror.IsLeaving
}

func (p planner) isReported(index int, state SecondaryState) bool {
	return p.primary != nil && p.primary.Mirror.GetSecondary(p.set, index).State == state
}

// addSynchronized adds the secondaries that have caught up, once all members have.
func (p planner) addSynchronized() base.ReplicaSet {
	next := p.set
	next.UnconfirmedEpochCount = 0
	for _, index := range p.set.ListSecondaries(len(p.statuses)) {
		if p.isReported(index, SecondarySynchronized) {
			next = next.AddInSync(index)
		} else if p.set.IsInSync(index) {
			return p.set
		}
	}
	return next
}

// canStayInSync reports whether the next primary can match the in-sync secondary at index at once. Its
// flush counter does not matter: while the primary serves, that runs ahead of the secondary's latest status.
func (p planner) canStayInSync(index int) bool {
	status := p.statuses[index]
	return status != nil && status.Mirror.State == MirrorSecondary && status.Mirror.IsProvenCurrent &&
		!status.Mirror.IsLeaving && !p.isReported(index, SecondaryLost)
}

// beginEpoch returns the next epoch. A primary that has restarted begins it alone,
// so that a primary without a role in a redundant set has always restarted since.
func (p planner) beginEpoch(primaryIndex int) base.ReplicaSet {
	hasRestarted := p.statuses[primaryIndex].Mirror.State == MirrorUnassigned
	return p.set.BeginEpochKeeping(primaryIndex, func(index int) bool {
		return !hasRestarted && index != p.set.PrimaryIndex && p.canStayInSync(index)
	})
}
