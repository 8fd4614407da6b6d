package units

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// restoreEpochGap exceeds the epochs that a silent replica has seen, so that it accepts its role if it returns.
const restoreEpochGap = 1 << 20

// replicatedDevice is one of the cluster's own units. Its control API reads a replica whatever its role, without a key.
type replicatedDevice struct {
	Config
	// configured are the replicas in the server's configuration, which may be newer or older than the backup.
	configured []metadata.Replica
	replicas   []*surveyedReplica
	newest     *surveyedReplica // nil if no replica is usable.
}

type surveyedReplica struct {
	metadata.Replica
	client control.Client
	status *control.Status // nil if the replica is silent.
	// failure says why the replica cannot be the unit's copy.
	failure error
}

func (d *replicatedDevice) inspect(ctx context.Context, unit *metadata.Unit) (found inspection, err error) {
	d.pollReplicas(ctx, *unit)
	var failures []string
	var newestEpoch control.Epoch
	for _, r := range d.replicas {
		if r.failure != nil {
			failures = append(failures, fmt.Sprintf("replica %s: %v", r.Name, r.failure))
		}
		if errors.Is(r.failure, errUpgradeRequired) {
			return found, fmt.Errorf("replica %s: %w", r.Name, r.failure)
		}
		if r.status == nil {
			continue
		}
		newestEpoch = max(newestEpoch, r.status.Mirror.Epoch)
		if r.failure == nil || holdsDataOf(*r.status, *unit) {
			found.histories = append(found.histories, r.status.History)
			found.term, found.highestKey = max(found.term, r.status.NewestTerm), max(found.highestKey, r.status.HighestKey)
		}
	}
	d.newest = selectNewestReplica(d.replicas, newestEpoch)
	if d.newest == nil {
		return found, errors.New(strings.Join(failures, ", "))
	}
	found.omissions = d.newest.status.Omissions
	if unit.ID == 0 {
		unit.Designator, unit.Size = d.newest.status.Designator[:], getAllocatableSize(d.newest.status.SizeBytes)
	}
	epoch := max(unit.Mirror.Epoch, newestEpoch, 1)
	unit.Replicas = d.selectMembers(unit.Replicas)
	if epoch > 1 || newestEpoch > 0 || len(unit.Replicas) > 1 {
		epoch += restoreEpochGap
	}
	unit.Mirror = base.ReplicaSet{Epoch: epoch, PrimaryIndex: slices.Index(unit.Replicas, d.newest.Replica)}
	return found, nil
}

func (d *replicatedDevice) pollReplicas(ctx context.Context, unit metadata.Unit) {
	var group sync.WaitGroup
	for _, address := range slices.Concat(unit.Replicas, d.configured) {
		if slices.ContainsFunc(d.replicas, func(r *surveyedReplica) bool { return r.Replica == address }) {
			continue
		}
		r := &surveyedReplica{Replica: address, client: d.newControlClient(0, address)}
		d.replicas = append(d.replicas, r)
		group.Go(func() {
			status, err := r.client.GetStatus(ctx)
			r.failure = err
			if err == nil {
				r.status, r.failure = &status, checkCopy(unit, status)
			}
		})
	}
	group.Wait()
}

// checkCopy fails unless a process holds the data of unit, from no earlier than the backup.
func checkCopy(unit metadata.Unit, status control.Status) error {
	switch {
	case status.SupportedVersion < base.ClusterVersion2:
		return errUpgradeRequired
	case status.TargetName != unit.TargetName:
		return fmt.Errorf("it serves target %q, not %q", status.TargetName, unit.TargetName)
	case status.NewestTerm == 0 || unit.ID != 0 && !holdsDataOf(status, unit):
		return errors.New("its disk is empty or another unit's")
	case status.QuarantineReason != "":
		return errors.New(status.QuarantineReason)
	case status.Mirror.LocalFlushCounter < unit.FlushCounter:
		return errors.New("its disk is older than the backup")
	default:
		return nil
	}
}

// selectNewestReplica returns the usable replica that has the newest data, or nil.
func selectNewestReplica(replicas []*surveyedReplica, newestEpoch control.Epoch) *surveyedReplica {
	usable := slices.DeleteFunc(slices.Clone(replicas), func(r *surveyedReplica) bool { return r.failure != nil })
	if len(usable) == 0 {
		return nil
	}
	getRank := func(mirror control.MirrorStatus) int {
		switch {
		case mirror.IsResynchronizing: // Its flush counter can be ahead of its data.
			return 0
		case mirror.WasSecondary || mirror.Epoch < newestEpoch || !mirror.IsProvenCurrent:
			return 1
		default:
			return 2
		}
	}
	return slices.MaxFunc(usable, func(a, b *surveyedReplica) int {
		first, second := a.status.Mirror, b.status.Mirror
		order := cmp.Or(cmp.Compare(getRank(first), getRank(second)), cmp.Compare(first.LocalFlushCounter, second.LocalFlushCounter))
		if order == 0 && first.WasSecondary && !second.WasSecondary {
			return -1
		}
		return order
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

func (d *replicatedDevice) listRisks() (risks []Risk) {
	newest := d.newest.status.Mirror
	if newest.State == control.MirrorAlone || newest.State == control.MirrorSynchronized {
		return nil // No other replica has replaced a primary in these states.
	}
	if newest.IsResynchronizing {
		cause := fmt.Sprintf("replica %s has not finished a resynchronization, so its blocks may be old or another image's", d.newest.Name)
		risks = append(risks, Risk{Kind: RiskOther, Cause: cause})
	}
	for _, r := range d.replicas {
		hasOtherAddress := slices.ContainsFunc(d.replicas, func(other *surveyedReplica) bool { return other.Name == r.Name && other.status != nil })
		var cause string
		switch {
		case r.status == nil && !hasOtherAddress:
			cause = "does not answer, and may have writes that"
		case r.failure == nil && !newest.IsProvenCurrent && r.status.Mirror.LocalFlushCounter > newest.LocalFlushCounter:
			cause = "has not finished a resynchronization, but may have writes that"
		default:
			continue
		}
		risks = append(risks, Risk{Kind: RiskLostReplica, Name: r.Name, Cause: fmt.Sprintf("replica %s %s %s lacks", r.Name, cause, d.newest.Name)})
	}
	return risks
}

func (d *replicatedDevice) readBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error) {
	return d.newest.client.ReadBlocks(ctx, control.ReadRequest{ProcessID: d.newest.status.ProcessID, Range: blocks})
}

// takeOver leaves out the silent replicas, which the new leader switches when they return.
func (d *replicatedDevice) takeOver(ctx context.Context, history base.History, term base.Term) error {
	for _, r := range d.replicas {
		if r.status == nil || r.status.NewestTerm == 0 || !history.Succeeds(r.status.History.ID) {
			continue
		}
		r.client.GetHistory, r.client.Term = func() base.History { return history }, term
		_, err := r.client.SwitchHistory(ctx, control.SwitchRequest{Watermark: r.status.HighestKey})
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
