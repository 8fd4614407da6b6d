package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// restoreEpochGap exceeds the epochs that a silent replica has seen, so that it accepts its role if it returns.
const restoreEpochGap = 1 << 20

// precedesRestore reports whether a restore lies between the epochs earlier and later.
func precedesRestore(earlier, later control.Epoch) bool { return earlier+restoreEpochGap/2 < later }

// errSuperseded marks a replica that the backup shows to be outdated. Its disk has no write that the other lacks.
var errSuperseded = errors.New("it was out of date at the backup")

// replicatedDevice is one of the cluster's own units. Its control API reads a replica whatever its role, without a key.
type replicatedDevice struct {
	Config
	backupHistory base.History
	// configured are the replicas in the server's configuration, which may be newer or older than the backup.
	configured []metadata.Replica
	// excluded are the units of the backup, if this is a later one. It can have the name and the addresses of one of them.
	excluded []metadata.Unit
	// slots are all those of the cluster, if this is a unit of the backup.
	slots    []surveyedSlot
	replicas []*surveyedReplica
	newest   *surveyedReplica // nil if no replica is usable.
}

type surveyedReplica struct {
	metadata.Replica
	client control.Client
	status *control.Status // nil if the replica is silent.
	// isMember reports that the unit's record lists it.
	isMember bool
	// hasUnitData reports that its disk is the unit's, of any age.
	hasUnitData bool
	// Failure says why the replica cannot be the unit's copy.
	Failure error
	// IsOld reports that the operator accepts its disk, which lacks saved writes.
	IsOld bool
}

func (d *replicatedDevice) inspect(ctx context.Context, unit *metadata.Unit) (found Inspection, err error) {
	d.pollReplicas(ctx, *unit)
	var failures []string
	var newestEpoch control.Epoch
	for _, r := range d.replicas {
		if d.isOutdatedCopy(r) {
			failures = append(failures, fmt.Sprintf("replica %[1]s: %[2]v (if no disk is newer, --old-replica %[1]s uses this one)", r.Name, r.Failure))
		} else if r.Failure != nil {
			failures = append(failures, fmt.Sprintf("replica %s: %v", r.Name, r.Failure))
		}
		if errors.Is(r.Failure, errUpgradeRequired) {
			return found, fmt.Errorf("replica %s: %w", r.Name, r.Failure)
		}
		if r.status == nil {
			continue
		}
		newestEpoch = max(newestEpoch, r.status.Mirror.Epoch)
		if r.Failure == nil || r.hasUnitData {
			found.Histories = append(found.Histories, r.status.History)
			found.Term, found.HighestKey = max(found.Term, r.status.NewestTerm), max(found.HighestKey, r.status.HighestKey)
		}
	}
	if selectNewestReplica(d.replicas) == nil {
		d.acceptOldDisks()
	}
	d.newest = selectNewestReplica(d.replicas)
	if d.newest == nil {
		return found, errors.New(strings.Join(failures, ", "))
	}
	for _, r := range d.replicas {
		if r.status != nil && r.Failure == nil {
			found.Versions = append(found.Versions, r.status.SupportedVersion)
		}
	}
	found.Omissions, found.IsOld = d.newest.status.Omissions, d.newest.IsOld
	found.MayBeOld = slices.Contains(d.OldReplicas, d.newest.Name)
	found.History, found.RestorePoints = d.newest.status.History, control.ListServedPoints(d.newest.status.RestorePoints, d.newest.status.NewestTerm)
	if unit.ID == 0 {
		unit.Designator, unit.Size = d.newest.status.Designator[:], reuselog.GetAllocatableSize(d.newest.status.SizeBytes)
	}
	epoch := max(unit.Mirror.Epoch, newestEpoch, 1)
	unit.Replicas = d.followReplacements(*unit, d.selectMembers(unit.Replicas))
	if epoch > 1 || newestEpoch > 0 || len(unit.Replicas) > 1 {
		epoch += restoreEpochGap
	}
	unit.Mirror = base.ReplicaSet{Epoch: epoch, PrimaryIndex: slices.Index(unit.Replicas, d.newest.Replica)}
	return found, nil
}

func (d *replicatedDevice) pollReplicas(ctx context.Context, unit metadata.Unit) {
	if slices.ContainsFunc(d.configured, func(address metadata.Replica) bool {
		slot, _ := d.findSlot(address.Name)
		return slot.record.Name != "" && (slot.record.State != metadata.SlotAssigned || slot.record.Unit != unit.ID)
	}) {
		d.configured = nil // The configuration names the first pair for ever.
	}
	var group sync.WaitGroup
	for _, address := range slices.Concat(unit.Replicas, d.configured, d.listSlotCopies(unit)) {
		if slices.ContainsFunc(d.replicas, func(r *surveyedReplica) bool { return r.Replica == address }) {
			continue
		}
		r := &surveyedReplica{Replica: address, client: d.NewControlClient(0, address), isMember: slices.Contains(unit.Replicas, address)}
		d.replicas = append(d.replicas, r)
		group.Go(func() {
			status, err := r.client.GetStatus(ctx)
			r.Failure = err
			if err == nil {
				r.status, r.hasUnitData, r.Failure = &status, units.HoldsDataOf(status, unit), d.checkCopy(unit, r.Name, status)
			}
		})
	}
	group.Wait()
}

// checkCopy fails unless a process holds the data of unit, from no earlier than the backup.
// A restore forks the flush counters, so histories and epochs are compared first.
func (d *replicatedDevice) checkCopy(unit metadata.Unit, replicaName string, status control.Status) error {
	wasInSync := slices.ContainsFunc(unit.Replicas, func(r metadata.Replica) bool { return r.Name == replicaName && unit.IsInSync(r) })
	switch {
	case status.SupportedVersion < base.MinClusterVersion:
		return errUpgradeRequired
	case status.TargetName != unit.TargetName:
		return fmt.Errorf("it serves target %q, not %q", status.TargetName, unit.TargetName)
	case status.NewestTerm == 0 || unit.ID != 0 && !units.HoldsDataOf(status, unit):
		return errors.New("its disk is empty or another unit's")
	case slices.ContainsFunc(d.excluded, func(other metadata.Unit) bool { return units.HoldsDataOf(status, other) }):
		return errors.New("its disk is that of a unit in the backup")
	case !status.History.IsSameAs(d.backupHistory) && d.backupHistory.Succeeds(status.History.ID),
		!wasInSync && (precedesRestore(status.Mirror.Epoch, unit.Mirror.Epoch) || status.Mirror.LocalFlushCounter < unit.FlushCounter):
		return errSuperseded
	case !status.History.IsSameAs(d.backupHistory) && !status.History.Succeeds(d.backupHistory.ID):
		return fmt.Errorf("its disk belongs to history %v, which does not follow the backup's history %v", status.History.ID, d.backupHistory.ID)
	default:
		return checkDiskAge(unit, replicaName, status)
	}
}

// selectNewestReplica returns the usable replica that has the newest data, or nil. Only
// the counters of one epoch are comparable, since each primary skips a random range of them.
func selectNewestReplica(replicas []*surveyedReplica) *surveyedReplica {
	usable := slices.DeleteFunc(slices.Clone(replicas), func(r *surveyedReplica) bool { return r.Failure != nil })
	if len(usable) == 0 {
		return nil
	}
	getRank := func(mirror control.MirrorStatus) []uint64 {
		if mirror.IsResynchronizing { // Its flush counter can be ahead of its data.
			return nil
		}
		var isPrimary, isProvenPrimary uint64
		if !mirror.WasSecondary {
			isPrimary = 1
		}
		if mirror.IsProvenCurrent {
			isProvenPrimary = isPrimary
		}
		return []uint64{uint64(mirror.Epoch), isProvenPrimary, uint64(mirror.LocalFlushCounter), isPrimary}
	}
	return slices.MaxFunc(usable, func(a, b *surveyedReplica) int {
		return slices.Compare(getRank(a.status.Mirror), getRank(b.status.Mirror))
	})
}

// selectMembers returns the replicas of the backup, unless those of the configuration match the running processes better.
func (d *replicatedDevice) selectMembers(recorded []metadata.Replica) []metadata.Replica {
	countAnswers := func(members []metadata.Replica) (answerCount int) {
		for _, r := range d.replicas {
			if r.status != nil && slices.Contains(members, r.Replica) && slices.Contains(members, d.newest.Replica) {
				answerCount++
			}
		}
		return answerCount
	}
	if countAnswers(d.configured) > countAnswers(recorded) {
		return d.configured
	}
	return recorded
}

func (d *replicatedDevice) ListRisks() (risks []Risk) {
	if d.newest.status.Mirror.IsResynchronizing {
		cause := fmt.Sprintf("replica %s has not finished a resynchronization, so its blocks may be old or another image's", d.newest.Name)
		risks = append(risks, Risk{Kind: RiskOther, Cause: cause})
	}
	if successor := d.describeSuccessor(); successor != "" {
		cause := fmt.Sprintf("%s may have replaced %s; restore with a server configuration that lists the unit's present replicas", successor, d.newest.Name)
		risks = append(risks, Risk{Kind: RiskOther, Cause: cause})
	}
	risks = append(risks, d.listLaterCopies()...)
	for _, r := range d.replicas {
		if cause := d.explainRisk(r); cause != "" {
			cause = fmt.Sprintf("replica %s %s, and may have writes that %s lacks", r.Name, cause, d.newest.Name)
			risks = append(risks, Risk{Kind: RiskLostReplica, Name: r.Name, Cause: cause})
		}
	}
	return risks
}

// describeSuccessor returns what may have replaced the newest replica, or "". Nothing tells a replica that it has been removed.
func (d *replicatedDevice) describeSuccessor() string {
	newest := d.newest.status.Mirror
	if newest.PeerName != "" && !isUnreplacedPrimary(newest) && !slices.ContainsFunc(d.replicas, d.isPeerOfNewest) {
		return "replica " + newest.PeerName
	}
	for _, r := range d.replicas {
		if r.Failure != nil && !r.hasUnitData {
			continue
		}
		const epochsPerReplacement = 2
		switch other := r.status.Mirror; {
		case other.Epoch > newest.Epoch && other.IsResynchronizing && (other.PeerName != d.newest.Name || other.PeerAddress != d.newest.ControlAddress):
			return fmt.Sprintf("the peer of replica %s, which has a later epoch,", r.Name)
		case newest.PeerName == "" && !isUnreplacedPrimary(newest) && other.Epoch+epochsPerReplacement <= newest.Epoch:
			return "a replica that no release before cluster version 3 has recorded"
		}
	}
	return ""
}

// isPeerOfNewest reports whether r is the last peer of the newest replica. A removed
// replica can have the name of that peer, but then has another address and an older epoch.
func (d *replicatedDevice) isPeerOfNewest(r *surveyedReplica) bool {
	newest := d.newest.status.Mirror
	return r.Name == newest.PeerName && (r.ControlAddress == newest.PeerAddress || r.status != nil && r.status.Mirror.Epoch >= newest.Epoch)
}

// isUnreplacedPrimary reports the states that a primary leaves when another replica replaces it.
func isUnreplacedPrimary(mirror control.MirrorStatus) bool {
	return mirror.State == control.MirrorAlone || mirror.State == control.MirrorSynchronized
}

// explainRisk returns why a disk of r may have writes that the newest replica lacks, or "".
func (d *replicatedDevice) explainRisk(r *surveyedReplica) string {
	newest := d.newest.status
	switch {
	case r == d.newest, errors.Is(r.Failure, errSuperseded):
		return ""
	case r.Failure == nil && !r.status.Mirror.IsResynchronizing &&
		(precedesRestore(r.status.Mirror.Epoch, newest.Mirror.Epoch) || !isRelated([]base.History{r.status.History}, []base.History{newest.History})):
		return "was left out by an earlier restore"
	case r.Failure == nil && r.status.Mirror.Epoch == newest.Mirror.Epoch && r.status.DiskID != newest.DiskID && !r.status.Mirror.WasSecondary && !newest.Mirror.WasSecondary:
		return fmt.Sprintf("has also been the primary of epoch %d", newest.Mirror.Epoch)
	case isUnreplacedPrimary(newest.Mirror), d.hasLeftPair(r):
		return ""
	case r.status == nil:
		if slices.ContainsFunc(d.replicas, func(other *surveyedReplica) bool { return other.Name == r.Name && other.status != nil }) {
			return "" // It answers at another address.
		}
		return "does not answer"
	case r.Failure != nil: // Its own disk may only be unmounted.
		return fmt.Sprintf("does not run on its newest disk (%v)", r.Failure)
	case !newest.Mirror.IsProvenCurrent && r.status.Mirror.LocalFlushCounter > newest.Mirror.LocalFlushCounter:
		return "has not finished a resynchronization"
	default:
		return ""
	}
}

// ReadBlocks takes blocks that the newest replica cannot read from one that has had the same flushes.
func (d *replicatedDevice) ReadBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error) {
	data, err := d.newest.ReadBlocks(ctx, blocks)
	for _, r := range d.replicas {
		if err == nil || r == d.newest || r.Failure != nil {
			continue
		}
		own, newest := r.status.Mirror, d.newest.status.Mirror
		if own.Epoch == newest.Epoch && !own.IsResynchronizing && (own.IsProvenCurrent || own.LocalFlushCounter >= newest.LocalFlushCounter) {
			data, err = r.ReadBlocks(ctx, blocks)
		}
	}
	return data, err
}

func (r *surveyedReplica) ReadBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error) {
	return r.client.ReadBlocks(ctx, control.ReadRequest{ProcessID: r.status.ProcessID, Range: blocks})
}

// takeOver leaves out the silent replicas, which the new leader switches when they return.
func (d *replicatedDevice) takeOver(ctx context.Context, history base.History, term base.Term, point control.RestorePoint) error {
	for _, r := range d.replicas {
		if r.status == nil || r.status.NewestTerm == 0 || !history.Succeeds(r.status.History.ID) || d.newest == nil && !r.hasUnitData {
			continue
		}
		r.client.GetHistory, r.client.Term = func() base.History { return history }, term
		request := control.SwitchRequest{Watermark: r.status.HighestKey, AcceptedProcessID: r.getAcceptedProcessID()}
		if r == d.newest {
			request.RestorePoint, request.HasCheckedLabels = point, true
		}
		_, err := r.client.SwitchHistory(ctx, request)
		if err != nil {
			return fmt.Errorf("replica %s: %w", r.Name, err)
		}
	}
	return nil
}

func (d *replicatedDevice) close(context.Context) {
	for _, r := range d.replicas {
		r.client.HTTP.CloseIdleConnections()
	}
}

// SeekData returns the end of the hole that starts at offset. That is empty on a third-party unit, which reports none.
func (u *Unit) SeekData(ctx context.Context, offset base.DeviceOffset) (base.DeviceOffset, error) {
	if replicated, isOwn := u.Device.(*replicatedDevice); isOwn {
		return replicated.newest.client.SeekData(ctx, control.SeekRequest{ProcessID: replicated.newest.status.ProcessID, Offset: offset})
	}
	return offset, nil
}

// ReadLayers returns the layer table of the copy that the restore uses.
func (u *Unit) ReadLayers(ctx context.Context) ([]base.LayerRow, error) {
	if replicated, isOwn := u.Device.(*replicatedDevice); isOwn && replicated.newest.status.SupportedVersion >= base.ClusterVersion7 {
		return replicated.newest.client.ReadLayers(ctx, control.LayersRequest{ProcessID: replicated.newest.status.ProcessID})
	}
	return nil, nil
}

// DescribeReplicaChoice returns a note if the unit is mirrored.
func (u *Unit) DescribeReplicaChoice() []string {
	if len(u.Replicas) == 1 {
		return nil
	}
	return []string{fmt.Sprintf("Unit %s uses replica %s, which will overwrite the other.", u.Name, u.GetPrimary().Name)}
}
