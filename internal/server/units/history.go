package units

import (
	"context"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// belongsTo reports whether a process obeys the leaders of history.
func belongsTo(status control.Status, history base.History) bool {
	return status.NewestTerm == 0 || history.Includes(status.History.ID)
}

// explainRefusal returns why a process cannot be a replica of the unit targetName in history and at the cluster's version, or "".
func explainRefusal(status control.Status, targetName string, history base.History, version base.ClusterVersion) string {
	switch {
	case status.LacksMarker:
		return "its disk has no marker file, so it is new or not mounted"
	case status.TargetName == "":
		return "it is an empty slot"
	case status.TargetName != targetName:
		return fmt.Sprintf("it serves target %q, not %q", status.TargetName, targetName)
	case status.SupportedVersion < base.MinClusterVersion:
		return "it runs a release before " + base.MinRelease + ", so upgrade it"
	case version >= base.ClusterVersion8 && status.SupportedVersion < version: // Release 0.4.0 may have admitted an earlier one, which must keep serving.
		return fmt.Sprintf("its release is too old for cluster version %d, so upgrade it", version)
	case !belongsTo(status, history) && !history.Succeeds(status.History.ID):
		return fmt.Sprintf("its disk belongs to history %v, not %v, so mount its own disk or empty its data directory", status.History.ID, history.ID)
	default:
		return ""
	}
}

// admitStatus reports whether status describes this replica. Any other process
// counts as silent, so that none of its counters or verdicts is used. One from
// before a restore is switched to this history, and its next status counts.
func (r *replica) admitStatus(ctx context.Context, status control.Status) bool {
	l := r.link
	unit, _, err := l.getUnit(l.id)
	if err != nil {
		return false
	}
	history := l.leader.GetHistory()
	refusal := explainRefusal(status, unit.TargetName, history, l.leader.GetClusterVersion())
	r.setRefusal(refusal)
	if refusal != "" || belongsTo(status, history) {
		return refusal == ""
	}
	r.requestMutex.Lock()
	defer r.requestMutex.Unlock()
	_, err = r.client.SwitchHistory(ctx, control.SwitchRequest{})
	l.logFailure(ctx, "cannot switch replica "+r.address.Name+" to the restored history", err)
	return false
}

func (r *replica) setRefusal(refusal string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if refusal != "" && refusal != r.refusal {
		r.link.logger.Error("refusing a replica", "replica", r.address.Name, "reason", refusal)
	}
	r.refusal = refusal
}

// ListRefusals returns a sentence for each process that answers at a replica's address, but is not that replica.
func (m *Manager) ListRefusals() (refusals []string) {
	for _, unit := range m.listUnits() {
		l, found := m.links.find(unit.ID)
		if !found {
			continue
		}
		for _, address := range unit.Replicas {
			if refusal := l.getRefusal(address); refusal != "" {
				refusals = append(refusals, fmt.Sprintf("replica %s is refused: %s", address.Name, refusal))
			}
		}
	}
	return refusals
}

func (l *link) getRefusal(address metadata.Replica) string {
	r, found := l.replicas.find(address)
	if !found {
		return ""
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.refusal
}
