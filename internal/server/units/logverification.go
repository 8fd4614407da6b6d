package units

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// The servers' evidence that the log lacks no epoch (see epochwitness.go) ends when one reconnects while another is silent, or
// loses its disk. The leader renews it while most replicas answer, so that a later failover does not depend on them.

// keepLogVerified renews the evidence, and the witness set, until the term ends.
func (m *Manager) keepLogVerified(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, pollInterval) {
		if m.leader.GetClusterVersion() < base.ClusterVersion8 {
			continue
		}
		if continuity := m.leader.GetContinuity(); continuity.NeedsVerification(m.initialIndex) && m.verifyLog(ctx) {
			_ = m.leader.RecordCompleteLog(ctx, continuity.ConnectionCount) // It fails only with the term.
		}
		_ = m.updateWitnessSet(ctx) // It is repeated. A pair that waits for witnesses names the cause.
	}
}

// verifyLog reports whether the log lacks no epoch that a replica has begun, or can still begin under another leader.
func (m *Manager) verifyLog(ctx context.Context) bool {
	if !m.hasHadRedundantPair() { // Its primary would have the mark of a pairing that the log lacks.
		return m.leader.ReadIndex(ctx) == nil
	}
	ctx, cancel := context.WithTimeout(ctx, failureTimeout)
	defer cancel()
	return m.showsCompleteLog(m.listWitnesses(), m.getQuorumSets()) && m.collectWitnesses(ctx, m.showsCompleteLog) == nil
}

// showsCompleteLog reports whether any epoch of another log would need the mark of one of witnesses. They are over half
// of sets, or else each unit's replicas that could continue alone. So a set that has lost members for good can still be replaced.
func (m *Manager) showsCompleteLog(witnesses []*replica, sets quorumSets) bool {
	witnessesByUnit := map[base.UnitID][]*replica{}
	for _, r := range witnesses {
		witnessesByUnit[r.link.id] = append(witnessesByUnit[r.link.id], r)
	}
	return sets.isOverHalf(witnesses) || !slices.ContainsFunc(m.listUnits(), func(unit metadata.Unit) bool {
		own := witnessesByUnit[unit.ID]
		hasLonePrimary := !unit.MayBeRedundant() && slices.ContainsFunc(own, func(r *replica) bool {
			status := r.getStatus()
			return r.address == unit.GetPrimary() && status != nil && !needsEpochWitnesses(unit, status)
		})
		return !unit.ThirdParty && !hasLonePrimary && !hasPairedReplicas(unit, own)
	})
}

func (m *Manager) hasHadRedundantPair() bool {
	return slices.ContainsFunc(m.listUnits(), func(unit metadata.Unit) bool { return unit.PairedEpoch != 0 || unit.Mirror.IsRedundant() })
}

// PrepareServerRemoval precedes the removal of a server, which may have the last copy of an epoch. The
// others then agree without it, so unless the log is shown to be complete, each pair waits for both of its replicas.
func (m *Manager) PrepareServerRemoval(ctx context.Context) error {
	if m.leader.GetClusterVersion() < base.ClusterVersion8 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, failureTimeout)
	defer cancel()
	isComplete := func() bool {
		return !m.hasHadRedundantPair() || m.leader.GetContinuity().ExcludesRevert(m.initialIndex)
	}
	if m.leader.WaitUntil(ctx, pollInterval, isComplete) == nil {
		return nil
	}
	_, err := metastore.Propose(m.leader, metadata.MarkReplicaSetsUnverified{})
	return err
}
