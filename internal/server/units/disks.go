package units

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/diskhealth"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/eviction"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// The leader evicts a replica by committing an epoch without it. It then withholds that
// epoch's assignment from the replica, which therefore accepts no stream, until its back-off ends.

// DescribeDisk returns the problem of the disk of the named replica.
func DescribeDisk(replicaName string, disk diskhealth.Report) string {
	return fmt.Sprintf("the disk of %s is %s", replicaName, disk.DescribeProblem())
}

// listParticipants returns the replicas that have lately reported a role in the current epoch.
func (l *link) listParticipants(unit metadata.Unit) (participants []eviction.Replica) {
	for index, address := range unit.Replicas {
		r, found := l.replicas.find(address)
		if !found {
			continue
		}
		latest, _ := r.observe()
		status := latest.status
		if status == nil || time.Since(latest.requestTime) > failureTimeout/2 ||
			status.Mirror.Epoch != getAssignedSet(unit).Epoch || status.Mirror.State == control.MirrorUnassigned {
			continue
		}
		role := eviction.Joining
		if index == unit.Mirror.PrimaryIndex {
			role = eviction.Primary
		} else if unit.Mirror.IsInSync(index) && status.QuarantineReason == "" {
			role = eviction.InSync
		}
		participants = append(participants, eviction.Replica{Index: index, Role: role, Disk: status.Disk})
	}
	return participants
}

// evictReplica commits the next eviction of unit, if it needs one.
func (l *link) evictReplica(ctx context.Context, unit metadata.Unit) error {
	planned, found := eviction.PlanEviction(l.listParticipants(unit), len(unit.Replicas))
	if !found {
		return nil
	}
	address := unit.Replicas[planned.Victim.Index]
	victim, found := l.replicas.find(address)
	if !found || planned.Victim.Role == eviction.Primary && !l.mayPromote(ctx, unit, planned.PrimaryIndex) {
		return nil
	}
	victim.mutex.Lock()
	victim.backoff.RecordEviction(time.Now())
	victim.mutex.Unlock()
	next := unit.Mirror.BeginEpochKeeping(planned.PrimaryIndex, func(index int) bool { return index != planned.Victim.Index })
	_, err := metastore.Propose(l.leader, metadata.SetMirrorState{
		Unit: l.id, Expected: unit.Mirror, Next: next, Reason: DescribeDisk(address.Name, planned.Victim.Disk),
	})
	return err
}

// mayPromote asks the in-sync replica at index afresh whether it has every flush that the leader has seen.
func (l *link) mayPromote(ctx context.Context, unit metadata.Unit, index int) bool {
	successor, found := l.replicas.find(unit.Replicas[index])
	if !found {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, failureTimeout/2)
	defer cancel()
	identity := l.getIdentity(unit, false)
	status, err := successor.client.GetStatus(ctx)
	return err == nil && control.HasCurrentData(unit.Mirror, identity, &status)
}

// getEvictionTime returns how long the replica has yet to wait for its role in the current epoch of unit.
func (r *replica) getEvictionTime(unit metadata.Unit) time.Duration {
	status, primary := r.getStatus(), r.link.GetReplicaStatus(unit.ID, unit.GetPrimary().Name)
	if status == nil || unit.IsInSync(r.address) || status.Mirror.Epoch == unit.Mirror.Epoch {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if primary != nil && eviction.IsOutperformed(status.Disk, primary.Disk) {
		r.backoff.RestartDelay(time.Now())
	}
	return r.backoff.GetRemainingTime(time.Now())
}

// GetEvictionTime returns how long a replica's disk must yet be good before it is resynchronized, or 0.
func (m *Manager) GetEvictionTime(unit metadata.Unit, address metadata.Replica) time.Duration {
	if l, found := m.links.find(unit.ID); found {
		if r, found := l.replicas.find(address); found {
			return r.getEvictionTime(unit)
		}
	}
	return 0
}

// recordDiskState logs a change of the disks that unit cannot do without, which steers allocations.
func (l *link) recordDiskState(unit metadata.Unit) error {
	command := metadata.SetDiskState{Unit: l.id}
	participants := l.listParticipants(unit)
	_, isEvictionDue := eviction.PlanEviction(participants, len(unit.Replicas))
	if isEvictionDue || !slices.ContainsFunc(participants, func(r eviction.Replica) bool { return r.Role == eviction.Primary }) {
		return nil
	}
	for _, participant := range participants {
		if state := convertDiskReport(participant.Disk); participant.Role != eviction.Joining && state > command.State {
			command.State, command.Cause = state, DescribeDisk(unit.Replicas[participant.Index].Name, participant.Disk)
		}
	}
	var isEnabled bool
	l.leader.View(func(state *metadata.State) {
		isEnabled = state.CheckEnabled(command) == nil
		isOther := func(other metadata.Unit) bool { return other.ID != l.id }
		if command.State == metadata.DiskFull && !slices.ContainsFunc(state.ListAllocatableUnits(), isOther) {
			command.State = metadata.DiskUsingReserve
		}
	})
	if command.State == unit.DiskState || !isEnabled {
		return nil
	}
	_, err := metastore.Propose(l.leader, command)
	return err
}

func convertDiskReport(disk diskhealth.Report) metadata.DiskState {
	switch {
	case disk.IsFull:
		return metadata.DiskFull
	case disk.GetCondition() == diskhealth.Hung:
		return metadata.DiskHung
	case disk.DelaysIO():
		return metadata.DiskSlow
	default:
		return metadata.DiskHealthy
	}
}
