package units

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// ExcludeReplica begins an epoch without the replica at index, if that would also follow its orderly stop. The first call
// only asks the other replica to prove its disk, so the caller repeats it every pollInterval. The replica then catches up again.
func (m *Manager) ExcludeReplica(unit metadata.Unit, index int, reason string) (isExcluded bool, err error) {
	l, found := m.links.find(unit.ID)
	if !found {
		return false, nil
	}
	next, isAllowed, err := l.planExclusion(unit, index)
	if isAllowed {
		err = l.proposeEpoch(unit, metadata.SetMirrorState{Unit: l.id, Expected: unit.Mirror, Next: next, Reason: reason})
	}
	return isAllowed && err == nil, err
}

// planExclusion returns the set that ExcludeReplica may propose now.
func (l *link) planExclusion(unit metadata.Unit, index int) (next base.ReplicaSet, isAllowed bool, err error) {
	statuses, _ := l.listStatuses(unit)
	if next, isKnown := l.planMirror(unit); !isKnown || next != unit.Mirror || statuses[0] == nil || statuses[1] == nil {
		return next, false, nil
	}
	stopping, remainingIndex := *statuses[index], 1-index
	stopping.IsStopping, statuses[index] = true, &stopping
	next = control.PlanReplicaSet(unit.Mirror, l.getIdentity(unit, false), statuses)
	if next != unit.Mirror.BeginEpoch(remainingIndex) || !l.mayBeOnlyCopy(unit, remainingIndex, statuses[remainingIndex]) {
		return next, false, nil
	}
	err = l.trustWitnessedPrimary(unit, remainingIndex)
	return next, err == nil, err
}
