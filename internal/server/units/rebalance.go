package units

import (
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
)

// ExplainImpairment returns "" if unit is healthy, and otherwise its temporary condition.
func (m *Manager) ExplainImpairment(state *metadata.State, unit metadata.Unit) string {
	l, found := m.links.find(unit.ID)
	switch {
	case !found || !state.IsUnitReady(unit):
		return "not in service"
	case unit.IsDegraded():
		return "degraded"
	case unit.ThirdParty:
		return ""
	}
	for _, replica := range unit.Replicas {
		status, history := m.GetReplicaStatus(unit.ID, replica.Name), l.getDiskHistory(replica)
		switch {
		case status == nil || status.IsStopping:
			return "degraded"
		case history.IsSlow() || history.IsVerySlow() || history.IsOnProbation():
			return "slow"
		case status.IsDiskFull || status.DiskWarning != "":
			return "on a disk with a warning"
		case l.isInMaintenance(replica):
			return "on a machine in maintenance"
		}
	}
	return ""
}

// ExplainSwitchoverRefusal returns "" if a pair without an impairment may switch over merely to even out the primaries.
func (m *Manager) ExplainSwitchoverRefusal(state *metadata.State, unit metadata.Unit) string {
	l, found := m.links.find(unit.ID)
	secondary, hasSecondary := unit.FindPeer(unit.GetPrimary())
	status := m.GetReplicaStatus(unit.ID, unit.GetPrimary().Name)
	switch {
	case !found || !hasSecondary || status == nil:
		return "degraded"
	case !status.Mirror.SendsRecords: // The former primary would compare all of its data.
		return "not a ring pair"
	case l.getDiskHistory(secondary).HasHandedOver(time.Now()):
		return "switched over for a slow disk in the last day"
	case slices.ContainsFunc(state.ListSlots(), func(slot metadata.ReplicaSlot) bool { return slot.Name == secondary.Name && slot.IsDiskFailed }):
		return "on a failed disk"
	default:
		return ""
	}
}
