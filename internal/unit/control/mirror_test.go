package control

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestPlanReplicaSet(t *testing.T) {
	identity := Identity{Designator: Designator{1}, MinimumFlushCounter: 10}
	newStatus := func(state MirrorState, change func(*Status)) *Status {
		status := &Status{Designator: identity.Designator, Mirror: MirrorStatus{State: state, Epoch: 5, LocalFlushCounter: 20}}
		if change != nil {
			change(status)
		}
		return status
	}
	secondary := newStatus(MirrorSecondary, nil)
	alone, inSync := base.ReplicaSet{Epoch: 5}, base.ReplicaSet{Epoch: 5, InSyncSecondaries: 1}
	degraded, promoted := base.ReplicaSet{Epoch: 6}, base.ReplicaSet{Epoch: 6, PrimaryIndex: 1}

	for name, test := range map[string]struct {
		record             base.ReplicaSet
		primary, secondary *Status
		expected           base.ReplicaSet
	}{
		"SecondaryCatchesUp":     {alone, newStatus(MirrorSynchronized, nil), secondary, inSync},
		"ReportOfAnOlderEpoch":   {degraded, newStatus(MirrorSynchronized, nil), secondary, degraded},
		"SilentPrimary":          {inSync, nil, secondary, promoted},
		"BothSilent":             {inSync, nil, nil, inSync},
		"StaleSecondary":         {alone, nil, secondary, alone},
		"EmptySecondary":         {inSync, nil, newStatus(MirrorSecondary, func(s *Status) { s.Designator[0]++ }), inSync},
		"RolledBackSecondary":    {inSync, nil, newStatus(MirrorSecondary, func(s *Status) { s.Mirror.LocalFlushCounter = 9 }), inSync},
		"QuarantinedPrimary":     {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.QuarantineReason = "old" }), secondary, promoted},
		"BlockedPrimary":         {inSync, newStatus(MirrorBlocked, nil), nil, degraded},
		"RebootedPrimaryWaits":   {inSync, newStatus(MirrorUnassigned, nil), nil, inSync},
		"ProvenPrimaryContinues": {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.Mirror.IsProvenCurrent = true }), nil, degraded},
		"RestartedPrimaryBehind": {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.Mirror.LocalFlushCounter-- }), secondary, promoted},
		"RestartedPrimaryAhead":  {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.Mirror.LocalFlushCounter++ }), secondary, degraded},
	} {
		if next := PlanReplicaSet(test.record, identity, []*Status{test.primary, test.secondary}); next != test.expected {
			t.Errorf("%s: next record = %+v, expected %+v", name, next, test.expected)
		}
	}
}

func TestPlanReplicaSetOfThree(t *testing.T) {
	trio := base.ReplicaSet{Epoch: 5, InSyncSecondaries: 0b11}
	keep := func(primaryIndex, secondaryIndex int) base.ReplicaSet {
		return base.ReplicaSet{Epoch: 6, PrimaryIndex: primaryIndex, UnconfirmedEpochCount: 1}.AddInSync(secondaryIndex)
	}
	reboot := func(statuses ...*Status) {
		for _, status := range statuses {
			status.Mirror.State, status.Mirror.IsProvenCurrent, status.Mirror.Secondaries = MirrorUnassigned, false, nil
		}
	}
	for name, test := range map[string]struct {
		change   func([]*Status)
		expected base.ReplicaSet
	}{
		"Healthy":          {func([]*Status) {}, trio},
		"SilentPrimary":    {func(s []*Status) { s[0] = nil }, keep(1, 2)},
		"LongerLogWins":    {func(s []*Status) { s[0] = nil; s[2].Mirror.LocalFlushCounter++ }, keep(2, 1)},
		"ProvenDiskWins":   {func(s []*Status) { s[0] = nil; reboot(s[1]); s[1].Mirror.LocalFlushCounter++ }, trio.BeginEpoch(2)},
		"TwoSilent":        {func(s []*Status) { s[0], s[1] = nil, nil }, trio.BeginEpoch(2)},
		"LostSecondary":    {func(s []*Status) { s[0].Mirror.State, s[0].Mirror.Secondaries[0].State = MirrorBlocked, SecondaryLost }, keep(0, 2)},
		"LeavingSecondary": {func(s []*Status) { s[2].Mirror.IsLeaving = true }, keep(0, 1)},
		"LeavingPrimary":   {func(s []*Status) { s[0].Mirror.IsLeaving = true }, keep(1, 2)},
		"AllLeaving": {func(s []*Status) {
			s[0].Mirror.IsLeaving, s[1].Mirror.IsLeaving, s[2].Mirror.IsLeaving = true, true, true
		}, trio},
		"AllRebooted":        {func(s []*Status) { reboot(s...); s[1].Mirror.LocalFlushCounter-- }, trio.BeginEpoch(2)},
		"RebootedAloneWaits": {func(s []*Status) { reboot(s[0]); s[1], s[2] = nil, nil }, trio},
	} {
		statuses := newHealthyStatuses()
		test.change(statuses)
		if next := PlanReplicaSet(trio, Identity{}, statuses); next != test.expected {
			t.Errorf("%s: next record = %+v, expected %+v", name, next, test.expected)
		}
	}
}

func newHealthyStatuses() (statuses []*Status) {
	for range base.MaxReplicaCount {
		statuses = append(statuses, &Status{Mirror: MirrorStatus{State: MirrorSecondary, Epoch: 5, LocalFlushCounter: 20, IsProvenCurrent: true}})
	}
	statuses[0].Mirror.State = MirrorSynchronized
	statuses[0].Mirror.Secondaries = []SecondaryStatus{{State: SecondarySynchronized}, {State: SecondarySynchronized}}
	return statuses
}

// The primary may have served in epoch 6 before its disk was rolled back, so it must not overwrite the survivor.
func TestRestartedPrimaryOfAnUnconfirmedEpochIsComparedWithTheSurvivor(t *testing.T) {
	set := base.ReplicaSet{Epoch: 6, UnconfirmedEpochCount: 1}.AddInSync(2)
	statuses := newHealthyStatuses()
	statuses[0].Mirror = MirrorStatus{State: MirrorUnassigned, Epoch: 5, LocalFlushCounter: 19}
	if next := PlanReplicaSet(set, Identity{}, statuses); next != set.BeginEpoch(2) {
		t.Errorf("next record = %+v, expected replica 2 alone", next)
	}
}
