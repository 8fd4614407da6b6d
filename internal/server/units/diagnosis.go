package units

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/reusewriter"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// ErrUnprovenCopy refuses to make a replica the only copy while the other may be newer.
var ErrUnprovenCopy = errors.New("nothing shows that the remaining copy is the newest")

// CheckReplicaRemoval fails unless the replica that would remain has every saved write.
// The in-sync set is not enough: a member's disk can have come back old since it was recorded.
func (m *Manager) CheckReplicaRemoval(ctx context.Context, unit metadata.Unit, removed metadata.Replica) error {
	remaining, hasPeer := unit.FindPeer(removed)
	l, hasLink := m.links.find(unit.ID)
	if !hasPeer || !unit.IsInSync(remaining) {
		return nil // The metadata refuses it.
	}
	if !hasLink {
		return fmt.Errorf("%w: %s", metadata.ErrUnitUnavailable, unit.Name)
	}
	// The counters are read first, so that none is newer than the statuses.
	identity := l.getIdentity(unit, true)
	other, own := m.fetchStatus(ctx, unit, removed), m.fetchStatus(ctx, unit, remaining)
	switch isCurrent := control.HasCurrentData(getAssignedSet(unit), identity, own); {
	case own == nil:
		return fmt.Errorf("%w: %s does not answer", ErrUnprovenCopy, remaining.Name)
	case !isCurrent && unit.IsInSync(removed):
		return fmt.Errorf("replica %q is %w: the disk of %s is old or empty, so it is the only current copy of unit %q", removed.Name, metadata.ErrInUse, remaining.Name, unit.Name)
	case !isCurrent:
		return fmt.Errorf("%w: the disk of %s is old or empty", ErrUnprovenCopy, remaining.Name)
	case unit.HasUnverifiedReplicaSet():
		return fmt.Errorf("%w: the servers have continued from a disk that may not know %s to be out of sync", ErrUnprovenCopy, remaining.Name)
	case (unit.MayBeRedundant() || needsEpochWitnesses(unit, own)) && l.mayHaveLostEpoch():
		return fmt.Errorf("%w: %w", ErrUnprovenCopy, errTooFewWitnesses)
	case own.Mirror.IsProvenCurrent || other != nil && other.Mirror.LocalFlushCounter <= own.Mirror.LocalFlushCounter:
		return l.waitForDiskCheck(ctx, unit, remaining)
	default:
		return fmt.Errorf("%w: %s has rebooted, so its disk may be old", ErrUnprovenCopy, remaining.Name)
	}
}

// fetchStatus returns the present status of a replica, or nil if it is silent or a foreign node.
func (m *Manager) fetchStatus(ctx context.Context, unit metadata.Unit, address metadata.Replica) *control.Status {
	ctx, cancel := context.WithTimeout(ctx, failureTimeout)
	defer cancel()
	client := m.config.NewControlClient(m.leader.Term(), address)
	defer client.HTTP.CloseIdleConnections()
	status, err := client.GetStatus(ctx)
	if err != nil || explainRefusal(status, unit.TargetName, m.leader.GetHistory(), m.leader.GetClusterVersion()) != "" {
		return nil
	}
	return &status
}

// HasOldDisk reports whether a member of the in-sync set has shown an old or empty disk.
func (m *Manager) HasOldDisk(unit metadata.Unit, member metadata.Replica) bool {
	l, found := m.links.find(unit.ID)
	status := m.GetReplicaStatus(unit.ID, member.Name)
	// While the primary serves, its counter runs ahead of the secondary's latest status.
	return found && status != nil && unit.IsInSync(member) && l.findServingPrimary(unit) == nil &&
		!control.HasCurrentData(getAssignedSet(unit), l.getIdentity(unit, !status.Mirror.IsProvenCurrent), status)
}

// WaitKind says what a unit waits for.
type WaitKind uint8

const (
	// WaitNone is a unit that serves.
	WaitNone WaitKind = iota
	// WaitForReplica is a silent replica that has the only current copy.
	WaitForReplica
	// WaitForProof is a silent replica, without which its rebooted peer cannot be shown to be current.
	WaitForProof
	// WaitForDisk is a replica that runs on an old or empty disk, and has no current mirror.
	WaitForDisk
	// WaitForPortal is a unit that does not let the leader use it over iSCSI.
	WaitForPortal
	// WaitForReuseLog is freed space that is not zeroed yet, in order to keep a backup restorable.
	WaitForReuseLog
	// WaitForRestore is a unit whose reuse log or epoch is ahead of the metadata.
	WaitForRestore
	// WaitForVerification is a replica without whose disk a trusted log cannot show that the other is in sync.
	WaitForVerification
	// WaitForLogicalUnit is a third-party unit whose URL leads to a foreign, old or empty disk.
	WaitForLogicalUnit
	// WaitForTrust is a third-party unit whose target cannot read the blocks that date its disk.
	WaitForTrust
	// WaitForCredentials is a third-party unit whose target refuses the stored CHAP user or secret.
	WaitForCredentials
	// WaitForHosts is a rebooted replica without a mirror, or a restarted third-party target, which lacks the evidence of ListAwaitedHosts.
	WaitForHosts
	// WaitForEpochWitnesses is a replica that cannot continue alone while a server and too many replicas are silent.
	WaitForEpochWitnesses
	// WaitForLaterUnit is any unit of a restored cluster, once a host has shown that the restore has missed a later one.
	WaitForLaterUnit
)

// Wait is the cause of a unit's wait, and the replica that it concerns.
type Wait struct {
	Kind    WaitKind
	Replica metadata.Replica
}

// DiagnoseUnit returns what a unit of state waits for.
func (m *Manager) DiagnoseUnit(state *metadata.State, unit metadata.Unit) Wait {
	primary := unit.GetPrimary()
	l, found := m.links.find(unit.ID)
	switch {
	case m.archive.lacksUnit.Load():
		return Wait{WaitForLaterUnit, primary}
	case found && l.isAheadOfMetadata.Load():
		return Wait{WaitForRestore, primary}
	case unit.HasUnverifiedReplicaSet() && m.diagnoseVerification(unit).Kind != WaitNone:
		return m.diagnoseVerification(unit)
	case found && unit.ThirdParty && l.hasAuthenticationFailed.Load():
		return Wait{WaitForCredentials, primary}
	case found && !unit.ThirdParty && !m.IsReachable(unit.ID) && l.awaitsEpochWitnesses(unit):
		return Wait{WaitForEpochWitnesses, primary}
	case found && !unit.ThirdParty && l.findServingPrimary(unit) == nil && l.isBehindReplica(unit):
		return Wait{WaitForRestore, primary}
	case !state.IsUnitReady(unit) || !m.IsReachable(unit.ID):
		return m.diagnoseOutage(unit)
	case state.GetUnitSpace(unit.ID).Zeroed == 0 && reusewriter.IsZeroingPaced(state, unit):
		return Wait{WaitForReuseLog, primary}
	default:
		return Wait{}
	}
}

// isBehindReplica reads the record after the statuses, since an epoch can have begun after that of the caller.
func (l *link) isBehindReplica(unit metadata.Unit) bool {
	statuses, _ := l.listStatuses(unit)
	current, _, _ := l.getUnit(l.id)
	return current.Mirror == unit.Mirror && hasUnknownEpoch(unit, statuses)
}

func (m *Manager) diagnoseOutage(unit metadata.Unit) Wait {
	primary := unit.GetPrimary()
	status := m.GetReplicaStatus(unit.ID, primary.Name)
	secondary, hasPeer := unit.FindPeer(primary)
	secondaryStatus := m.GetReplicaStatus(unit.ID, secondary.Name)
	isSecondaryAwaited := hasPeer && unit.IsInSync(secondary) && secondaryStatus == nil
	switch isOld := m.HasOldDisk(unit, primary) || unit.Status == metadata.UnitQuarantined; {
	case errors.Is(m.GetDiskRejection(unit.ID), reuselog.ErrUnprovenDisk):
		return Wait{WaitForTrust, primary}
	case m.GetDiskRejection(unit.ID) != nil:
		return Wait{WaitForLogicalUnit, primary}
	case unit.ThirdParty && len(m.ListAwaitedHosts(unit)) > 0:
		return Wait{WaitForHosts, primary}
	case unit.ThirdParty:
		return Wait{WaitForPortal, primary}
	case status == nil && secondaryStatus != nil && unit.IsInSync(secondary) && !secondaryStatus.Mirror.IsProvenCurrent && !m.HasOldDisk(unit, secondary):
		return Wait{WaitForProof, primary}
	case status == nil:
		return Wait{WaitForReplica, primary}
	case !m.HasOldDisk(unit, primary) && len(m.ListAwaitedHosts(unit)) > 0:
		return Wait{WaitForHosts, primary}
	case isOld && isSecondaryAwaited:
		return Wait{WaitForReplica, secondary}
	case isOld:
		return Wait{WaitForDisk, primary}
	case isSecondaryAwaited && status.Mirror.State == control.MirrorUnassigned && !status.Mirror.IsProvenCurrent:
		return Wait{WaitForProof, secondary}
	default:
		return Wait{WaitForPortal, primary}
	}
}
