package units

import (
	"context"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// After 'server trust-disk', the log may lack the entry with which a replica left the in-sync set. Only
// the other replica can show that, so the set stays as it is until both have answered from their disks.

// verifyReplicaSet ends that wait. A status counts only once the log is known to contain its mark.
func (l *link) verifyReplicaSet(ctx context.Context) {
	l.runSteps(ctx, func(unit metadata.Unit, _ bool) {
		if unit.HasUnverifiedReplicaSet() && l.diagnoseVerification(unit).Kind == WaitNone {
			_, err := metastore.Propose(l.leader, metadata.VerifyReplicaSet{Unit: l.id})
			l.logFailure(ctx, "cannot record that the replica set is current", err)
		}
	})
}

// diagnoseVerification returns what the unverified replica set of unit waits for.
func (m *Manager) diagnoseVerification(unit metadata.Unit) (wait Wait) {
	for _, address := range unit.Replicas {
		switch status := m.GetReplicaStatus(unit.ID, address.Name); {
		case status != nil && HoldsDataOf(*status, unit):
			if status.Mirror.Epoch > unit.Mirror.Epoch {
				return Wait{WaitForRestore, address}
			}
		case wait.Kind == WaitNone:
			wait = Wait{WaitForVerification, address}
		default:
			wait = Wait{WaitForReplica, unit.GetPrimary()}
		}
	}
	return wait
}
