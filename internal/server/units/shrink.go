package units

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// While a pair is in sync, each replica is the witness of the other's flushes, so the leader logs no counter for its own writes (safety rule 13).
// The entry that shrinks the in-sync set ends that. It therefore carries their counter, and a write that ends after that was read logs its own.

// ShrinkReplicaSet calls propose, whose command leaves remaining as the only replica of unit in sync, with the FlushCounter for that command.
func (m *Manager) ShrinkReplicaSet(unit metadata.Unit, remaining metadata.Replica, propose func(base.FlushCounter) error) error {
	l, found := m.links.find(unit.ID)
	if !found || m.leader.GetClusterVersion() < base.ClusterVersion8 {
		return propose(0)
	}
	l.shrinkCount.Add(1)
	defer l.shrinkCount.Add(-1)
	counter := base.FlushCounter(l.savedCounter.Load())
	// Only its status has the writes of an earlier leader.
	if status := m.GetReplicaStatus(unit.ID, remaining.Name); status != nil && HoldsDataOf(*status, unit) && unit.IsInSync(remaining) {
		counter = max(counter, status.Mirror.LocalFlushCounter)
	}
	return propose(counter)
}

// proposeEpoch commits command, which begins an epoch of unit.
func (l *link) proposeEpoch(unit metadata.Unit, command metadata.SetMirrorState) error {
	return l.ShrinkReplicaSet(unit, unit.Replicas[command.Next.PrimaryIndex], func(counter base.FlushCounter) error {
		command.FlushCounter = counter
		_, err := metastore.Propose(l.leader, command)
		return err
	})
}

// recordSavedWrite notes counter, of a flush of the leader on unit id, and reports whether the log must have it before the write succeeds.
func (m *Manager) recordSavedWrite(id base.UnitID, counter base.FlushCounter) (needsLogging bool) {
	l, found := m.links.find(id)
	if !found {
		return false
	}
	base.RaiseCounter(&l.savedCounter, uint64(counter))
	isShrinking := l.shrinkCount.Load() > 0 // The record is read later, so it shows a shrink that has just ended.
	unit, _, _ := m.getUnit(id)
	return !unit.ThirdParty && (isShrinking || !unit.Mirror.IsRedundant()) && counter > unit.FlushCounter
}
