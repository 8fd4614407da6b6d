package units

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

// A log that lacks a change of an in-sync set would let the other replica continue alone too (safety rule 15). So a replica
// begins an epoch without its in-sync peer only once
//
//  1. all servers, or four of five, have that epoch; or it, and half of the cluster's replicas, hold a mark of the epoch, and a majority knows the epoch to be committed, and
//  2. the log is shown to lack no epoch of which that was true: by the mark of the peer, by
//     those of more than half of the replicas, or by replication.Continuity.ExcludesRevert.
//
// witnessset.go says which replicas count. A secondary joins the set only once its primary holds a mark of a metadata.AnnouncePairing.
// test/models/insync checks these rules.

var errTooFewWitnesses = errors.New("a server is silent or has lost its disk, and too few replicas show that the log has the unit's latest epoch")

// needsEpochWitnesses reports whether the primary of unit, with status, last had an epoch in which its peer may have been in sync.
func needsEpochWitnesses(unit metadata.Unit, status *control.Status) bool {
	return unit.PairedEpoch != 0 && status.Mirror.Epoch <= unit.PairedEpoch && status.Mirror.Epoch < unit.Mirror.Epoch
}

// listReplicas returns the replicas of all of the cluster's own units.
func (m *Manager) listReplicas() (replicas []*replica) {
	for _, unit := range m.listUnits() {
		if l, found := m.links.find(unit.ID); found {
			replicas = append(replicas, l.replicas.list()...)
		}
	}
	return replicas
}

// isWitness reports whether r answers with a mark of its unit, which the log then contains.
func (r *replica) isWitness() bool {
	unit, _, _ := r.link.getUnit(r.link.id)
	status := r.getStatus()
	return status != nil && HoldsDataOf(*status, unit)
}

// listWitnesses is listReplicas with only the replicas that answer with a mark.
func (m *Manager) listWitnesses() []*replica {
	return slices.DeleteFunc(m.listReplicas(), func(r *replica) bool { return !r.isWitness() })
}

// excludesLostEpoch is condition 2 for the log up to index, which contains the marks of witnesses.
func (l *link) excludesLostEpoch(index uint64, witnesses []*replica, sets quorumSets) bool {
	unit, _, _ := l.getUnit(l.id)
	return hasPairedReplicas(unit, witnesses) || l.leader.GetContinuity().ExcludesRevert(index) || sets.isOverHalf(witnesses)
}

// hasPairedReplicas reports whether witnesses include each replica that may have continued alone since the last pairing of unit.
func hasPairedReplicas(unit metadata.Unit, witnesses []*replica) bool {
	isSilent := func(name string) bool {
		return !slices.ContainsFunc(witnesses, func(r *replica) bool { return r.link.id == unit.ID && r.address.Name == name })
	}
	pairedNames := unit.ListPairedReplicas()
	return len(pairedNames) > 0 && !slices.ContainsFunc(pairedNames, isSilent)
}

// mayHaveLostEpoch applies condition 2 to the latest statuses. Until it holds, the log
// keeps both replicas eligible, and no replica gets the mark of a log that may be outdated.
func (l *link) mayHaveLostEpoch() bool {
	if l.leader.GetClusterVersion() < base.ClusterVersion8 || l.leader.GetContinuity().ExcludesRevert(l.initialIndex) {
		return false
	}
	return !l.excludesLostEpoch(l.initialIndex, l.listWitnesses(), l.getQuorumSets())
}

// confirmEpoch returns once r may begin the epoch that View has shown.
func (r *replica) confirmEpoch(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errTooFewWitnesses)
	defer cancel()
	return r.link.confirmLog(ctx, r.witnessEpoch)
}

// confirmLog returns once the servers establish both conditions for the committed log, or witnessLog does for the log up to index. The caller then cancels ctx.
func (m *Manager) confirmLog(ctx context.Context, witnessLog func(ctx context.Context, index uint64) error) error {
	index, witnessResult := m.leader.GetCommittedMark().Index, make(chan error, 1)
	go func() {
		if wait.Sleep(ctx, unanimityTimeout) {
			witnessResult <- witnessLog(ctx, index)
		} else {
			witnessResult <- context.Cause(ctx)
		}
	}()
	for {
		agreement, changed := m.leader.WatchAgreement(0, index)
		if m.isConfirmedByServers(agreement, index) {
			return nil
		}
		select {
		case <-changed:
		case err := <-witnessResult:
			return err
		}
	}
}

// isConfirmedByServers reports whether both conditions hold without the replicas, for the log up to index, which has agreement.
func (m *Manager) isConfirmedByServers(agreement replication.Agreement, index uint64) bool {
	continuity := m.leader.GetContinuity()
	isStored := agreement == replication.AgreementUnanimous || len(continuity.Confirmations) > 0 && continuity.SurvivesRevert(index)
	return isStored && continuity.ExcludesRevert(index)
}

// witnessEpoch establishes both conditions for the epoch of r, which is in the log up to index.
func (r *replica) witnessEpoch(ctx context.Context, index uint64) error {
	l := r.link
	if l.leader.WaitUntil(ctx, pollInterval, func() bool { return !l.mayHaveLostEpoch() }) != nil {
		return context.Cause(ctx)
	}
	return l.collectWitnesses(ctx, func(witnesses []*replica, sets quorumSets) bool {
		return slices.Contains(witnesses, r) && sets.isHalf(witnesses) && l.excludesLostEpoch(index, witnesses, sets)
	})
}

// collectWitnesses commits an entry, and gives the replicas its mark until isEnough accepts those that hold it.
func (m *Manager) collectWitnesses(ctx context.Context, isEnough func(witnesses []*replica, sets quorumSets) bool) error {
	// The append of any later entry carries the commit index. A follower that knows it truncates nothing for a reverted leader.
	if _, err := metastore.Propose(m.leader, metadata.RecordFlushCounters{}); err != nil {
		return err
	}
	replicas, sets := m.listReplicas(), m.getQuorumSets()
	marked := make(chan *replica, len(replicas))
	for _, witness := range replicas {
		go func() {
			if witness.markRequests.submit(ctx, struct{}{}) == nil {
				marked <- witness
			}
		}()
	}
	var witnesses []*replica
	for !isEnough(witnesses, sets) {
		select {
		case witness := <-marked:
			witnesses = append(witnesses, witness)
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// storeMark returns once r holds a mark of every entry that was committed before the call, whatever its role.
func (r *replica) storeMark(ctx context.Context, _ []struct{}) error {
	index := r.link.leader.GetCommittedMark().Index
	return r.link.leader.WaitUntil(ctx, pollInterval, func() bool {
		if !r.isWitness() {
			return false
		}
		err := r.swapLocalMark(ctx, index)
		if errors.Is(err, control.ErrOutOfOrder) { // A swap of the whole unit came between.
			err = r.swapLocalMark(ctx, index)
		}
		r.link.logFailure(ctx, "cannot give a mark to replica "+r.address.Name, err)
		return err == nil
	})
}

// swapLocalMark reads the mark of r and, if the log contains it, makes it or a later one durable, at index or above.
func (r *replica) swapLocalMark(ctx context.Context, index uint64) error {
	status, err := r.client.GetStatus(ctx)
	if unit, _, _ := r.link.getUnit(r.link.id); err != nil || !HoldsDataOf(status, unit) {
		return cmp.Or(err, errors.New("its disk lacks the unit's data"))
	}
	next := status.Mark
	if err = r.link.verifyMark(ctx, status.Mark); err == nil && next.Index < index {
		next, err = r.link.selectNextMark(ctx, base.Mark{}) // The peer may hold an earlier mark than r.
	}
	if err != nil {
		return err
	}
	return r.client.SwapLocalMark(ctx, status.Mark, next)
}

// pairingSwap is the swap that follows the metadata.AnnouncePairing of epoch.
type pairingSwap struct {
	epoch      base.Epoch
	completion <-chan struct{}
}

// witnessPairing reports whether the secondary of unit may join the in-sync set. It waits for at most pollInterval.
func (l *link) witnessPairing(unit metadata.Unit) (isWitnessed bool, err error) {
	if l.leader.GetClusterVersion() < base.ClusterVersion8 || !l.needsMark(unit) {
		return true, nil
	}
	if l.pairing.epoch != unit.Mirror.Epoch {
		if _, err := metastore.Propose(l.leader, metadata.AnnouncePairing{Unit: l.id, Expected: unit.Mirror}); err != nil {
			return false, err
		}
		l.pairing = pairingSwap{unit.Mirror.Epoch, l.swaps.requestSwap()}
	}
	select {
	case <-l.pairing.completion:
		return true, nil
	case <-time.After(pollInterval):
		return false, nil
	}
}

// awaitsEpochWitnesses reports whether a silent or emptied server keeps a replica of unit from continuing alone.
func (l *link) awaitsEpochWitnesses(unit metadata.Unit) bool {
	agreement, _ := l.leader.WatchAgreement(0, l.leader.GetCommittedMark().Index)
	statuses, _ := l.listStatuses(unit)
	if primary := statuses[unit.Mirror.PrimaryIndex]; primary != nil && needsEpochWitnesses(unit, primary) {
		isAwaited := agreement == replication.AgreementDegraded && !l.isConfirmedByServers(agreement, l.initialIndex) || l.mayHaveLostEpoch()
		return isAwaited && !l.HasOldDisk(unit, unit.GetPrimary()) && len(l.ListAwaitedHosts(unit)) == 0
	}
	next := chooseMirrorState(unit, l.getIdentity(unit, false), statuses, false)
	return next.Epoch != unit.Mirror.Epoch && unit.MayBeRedundant() && l.mayHaveLostEpoch()
}
