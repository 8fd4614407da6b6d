package units

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// superviseUnit logs what the leader observes of the unit: mirror changes, data loss and silence.
func (l *link) superviseUnit(ctx context.Context) {
	reachableTime, hasHadSession := time.Now(), false
	l.runSteps(ctx, func(unit metadata.Unit, _ bool) {
		// Logins to hundreds of units can outlast DownTimeout. While others succeed, this unit may not have had its turn.
		if contactTime := l.firstContactTime.Load(); !hasHadSession && l.fenceSession.Load() != nil {
			hasHadSession = true
			l.firstContactTime.Store(new(time.Now()))
		} else if !hasHadSession && contactTime != nil && contactTime.After(reachableTime) {
			reachableTime = *contactTime
		}
		// A session alone proves nothing: a unit whose disk hangs answers pings, but no preempt.
		if requestTime := l.fenceRequestTime.Load(); requestTime != nil {
			reachableTime = *requestTime
		} else if l.fenceSession.Load() != nil {
			reachableTime = time.Now()
		}
		l.suspendIfSilent(ctx, unit, reachableTime)
		if !unit.ThirdParty {
			l.replicas.update(ctx, unit.Replicas, l.newReplica)
			l.logFailure(ctx, "cannot record the unit's state", l.recordReplicaChanges(unit))
		}
	})
}

func (l *link) recordReplicaChanges(unit metadata.Unit) (err error) {
	if next, isKnown := l.planMirror(unit); !isKnown {
		return nil
	} else if next != unit.Mirror {
		if next.Epoch == unit.Mirror.Epoch {
			if isWitnessed, err := l.witnessPairing(unit); !isWitnessed {
				return err
			}
		}
		if err = l.trustWitnessedPrimary(unit, next.PrimaryIndex); err != nil {
			return err
		}
		command := metadata.SetMirrorState{Unit: l.id, Expected: unit.Mirror, Next: next, Reason: l.explainMirrorChange(unit, next)}
		if next.Epoch == unit.Mirror.Epoch {
			_, err = metastore.Propose(l.leader, command)
		} else {
			err = l.proposeEpoch(unit, command)
		}
		l.setPortalPending(false)
		return err
	}
	statuses, _ := l.listStatuses(unit)
	primary, secondary := statuses[unit.Mirror.PrimaryIndex], statuses[unit.Mirror.GetSecondaryIndex()]
	switch isQuarantined := unit.Status == metadata.UnitQuarantined; {
	case primary == nil, unit.Mirror.IsRedundant() && secondary == nil: // The silent replica may have the data.
	case !isQuarantined && primary.QuarantineReason != "":
		_, err = metastore.Propose(l.leader, metadata.QuarantineUnit{Unit: l.id, Reason: primary.QuarantineReason})
	case isQuarantined && l.findServingPrimary(unit) != nil: // It is back on its current disk.
		_, err = metastore.Propose(l.leader, metadata.LiftQuarantine{Unit: l.id})
	}
	return err
}

// planMirror returns the mirror state that unit should have, once the state of every replica is known.
func (l *link) planMirror(unit metadata.Unit) (next base.ReplicaSet, isKnown bool) {
	if unit.HasUnverifiedReplicaSet() {
		return unit.Mirror, false
	}
	statuses, isKnown := l.listStatuses(unit)
	if getAssignedSet(unit).Epoch == 0 || !isKnown {
		return unit.Mirror, isKnown
	}
	if hasUnknownEpoch(unit, statuses) {
		return unit.Mirror, false
	}
	// A receipt can be newer than the status of a secondary that receives flushes, but not than that of one that has rebooted.
	if secondary := &statuses[unit.Mirror.GetSecondaryIndex()]; *secondary != nil && !(*secondary).Mirror.IsProvenCurrent &&
		!control.HasCurrentData(unit.Mirror, l.getIdentity(unit, true), *secondary) {
		*secondary = &control.Status{QuarantineReason: "a witness saw a later flush"}
	}
	if primary := statuses[unit.Mirror.PrimaryIndex]; primary != nil && primary.Mirror.IsPeerLagging {
		l.setPortalPending(false) // A login waits for the secondary.
	}
	next = chooseMirrorState(unit, l.getIdentity(unit, false), statuses, l.isPortalSilent())
	if next == unit.Mirror {
		next = l.planSlowDiskSwitchover(unit, statuses)
	}
	if next.Epoch != unit.Mirror.Epoch && unit.MayBeRedundant() && l.mayHaveLostEpoch() {
		return next, false
	}
	if next.IsRedundant() || !unit.Mirror.IsRedundant() {
		return next, true
	}
	return next, l.mayBeOnlyCopy(unit, next.PrimaryIndex, statuses[next.PrimaryIndex])
}

// hasUnknownEpoch reports whether a member of the in-sync set has begun an epoch that the log lacks, and so may have continued alone.
func hasUnknownEpoch(unit metadata.Unit, statuses [metadata.MaxReplicasPerUnit]*control.Status) bool {
	for index, status := range statuses {
		if status != nil && unit.Mirror.IsInSync(index) && HoldsDataOf(*status, unit) && status.Mirror.Epoch > unit.Mirror.Epoch && !status.Mirror.WasSecondary {
			return true
		}
	}
	return false
}

// mayBeOnlyCopy reports whether the in-sync set may shrink now to the replica at index, which was chosen by its status.
func (l *link) mayBeOnlyCopy(unit metadata.Unit, index int, status *control.Status) bool {
	remaining, hasRemaining := l.replicas.find(unit.Replicas[index])
	primary, hasPrimary := l.replicas.find(unit.GetPrimary())
	switch {
	case !hasRemaining || !hasPrimary:
		return false
	case !status.Mirror.IsProvenCurrent && !primary.haveHostsReported(), !remaining.requestDiskCheck():
		return false
	}
	// A secondary must have answered well after the primary last did, or after its exit (see listStatuses).
	latest, _ := remaining.observe()
	return remaining == primary || latest.status == status && time.Since(latest.requestTime) < failureTimeout/2
}

func chooseMirrorState(unit metadata.Unit, identity control.Identity, statuses [metadata.MaxReplicasPerUnit]*control.Status, isPortalSilent bool) base.ReplicaSet {
	// A primary that has lost its secondary refuses logins too, but then it is the secondary that failed.
	primary, secondary := statuses[unit.Mirror.PrimaryIndex], statuses[unit.Mirror.GetSecondaryIndex()]
	if isPortalSilent && unit.Mirror.IsRedundant() && primary != nil && secondary != nil && primary.Mirror.State == control.MirrorSynchronized {
		statuses[unit.Mirror.PrimaryIndex] = nil
	}
	return control.PlanReplicaSet(getAssignedSet(unit), identity, statuses)
}

// getAssignedSet returns the set that the replicas of unit are told. It is zero if the unit has never been mirrored.
func getAssignedSet(unit metadata.Unit) base.ReplicaSet {
	if len(unit.Replicas) == 1 && unit.Mirror.Epoch == 1 {
		return base.ReplicaSet{}
	}
	return unit.Mirror
}

// getAssignment returns the role of one replica of unit.
func getAssignment(unit metadata.Unit, replica metadata.Replica) control.MirrorAssignment {
	var replicas []control.Replica
	for _, address := range unit.Replicas {
		replicas = append(replicas, control.Replica(address))
	}
	return control.GetAssignment(getAssignedSet(unit), replicas, slices.Index(unit.Replicas, replica))
}

func describeMirrorChange(unit metadata.Unit, next base.ReplicaSet) string {
	switch {
	case next.PrimaryIndex != unit.Mirror.PrimaryIndex:
		return fmt.Sprintf("primary %s failed, stopped or restarted", unit.GetPrimary().Name)
	case next.IsRedundant():
		return "resynchronization finished"
	default:
		return "primary continues alone"
	}
}
