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
	secondary := newStatus(MirrorSecondary, func(s *Status) { s.Mirror.IsProvenCurrent = true })
	hangDisk := func(s *Status) { s.IsDiskHung, s.Mirror.IsProvenCurrent = true, true }
	stop := func(s *Status) { s.IsStopping, s.Mirror.IsProvenCurrent = true, true }
	fullPrimary := newStatus(MirrorSynchronized, func(s *Status) { s.IsRefusingWrites = true })
	newSecondary := func(diskWarning string) *Status {
		return newStatus(MirrorSecondary, func(s *Status) { s.DiskWarning = diskWarning })
	}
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
		"EmptySecondary":         {inSync, nil, newStatus(MirrorSecondary, func(s *Status) { s.Designator[0], s.Mirror.IsProvenCurrent = 2, true }), inSync},
		"RolledBackSecondary":    {inSync, nil, newStatus(MirrorSecondary, func(s *Status) { s.Mirror.LocalFlushCounter, s.Mirror.IsProvenCurrent = 9, true }), inSync},
		"QuarantinedPrimary":     {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.QuarantineReason = "old" }), secondary, promoted},
		"BlockedPrimary":         {inSync, newStatus(MirrorBlocked, nil), nil, degraded},
		"RebootedPrimaryWaits":   {inSync, newStatus(MirrorUnassigned, nil), nil, inSync},
		"ProvenPrimaryContinues": {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.Mirror.IsProvenCurrent = true }), nil, degraded},
		"RestartedPrimaryBehind": {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.Mirror.LocalFlushCounter-- }), secondary, promoted},
		"RestartedPrimaryAhead":  {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.Mirror.LocalFlushCounter++ }), newStatus(MirrorSecondary, nil), degraded},
		"RebootedSecondaryWaits": {inSync, nil, newStatus(MirrorSecondary, nil), inSync},
		"FullPrimary":            {inSync, fullPrimary, newSecondary(""), promoted},
		"BothFull":               {inSync, fullPrimary, newSecondary("full"), inSync},
		"StoppingPrimary":        {inSync, newStatus(MirrorSynchronized, stop), secondary, promoted},
		"StoppingOnlyCopy":       {alone, newStatus(MirrorAlone, stop), secondary, alone},
		"StoppingSecondary":      {inSync, newStatus(MirrorSynchronized, nil), newStatus(MirrorSecondary, stop), degraded},
		"BothStopping":           {inSync, newStatus(MirrorSynchronized, stop), newStatus(MirrorSecondary, stop), inSync},
		"StoppingSurvivor":       {inSync, nil, newStatus(MirrorSecondary, stop), inSync},
		"HungPrimary":            {inSync, newStatus(MirrorSynchronized, hangDisk), secondary, promoted},
		"HungBlockedPrimary":     {inSync, newStatus(MirrorBlocked, hangDisk), nil, inSync},
		"HungSecondary":          {inSync, nil, newStatus(MirrorSecondary, hangDisk), inSync},
		"BesideHungSecondary":    {inSync, newStatus(MirrorUnassigned, nil), newStatus(MirrorSecondary, hangDisk), degraded},
		"BehindHungSecondary":    {inSync, newStatus(MirrorUnassigned, func(s *Status) { s.Mirror.LocalFlushCounter-- }), newStatus(MirrorSecondary, hangDisk), inSync},
	} {
		if next := PlanReplicaSet(test.record, identity, [2]*Status{test.primary, test.secondary}); next != test.expected {
			t.Errorf("%s: next record = %+v, expected %+v", name, next, test.expected)
		}
	}
}
