package survey

import (
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestRemovedReplicaWithThePeerNameIsARisk(t *testing.T) {
	for address, expectedCount := range map[string]int{"old:1": 1, "new:1": 0} {
		newest := &surveyedReplica{status: &control.Status{Mirror: control.MirrorStatus{Epoch: 3, PeerName: "peer", PeerAddress: "new:1"}}}
		other := &surveyedReplica{Replica: metadata.Replica{Name: "peer", ControlAddress: address}, status: &control.Status{}, Failure: errSuperseded}
		device := replicatedDevice{replicas: []*surveyedReplica{newest, other}, newest: newest}
		if risks := device.ListRisks(); len(risks) != expectedCount {
			t.Errorf("with a replica at %s the risks are %v, expected %d", address, risks, expectedCount)
		}
	}
}

func TestEpochsShowAnUnknownSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		newest, other control.MirrorStatus
		isRisk        bool
	}{
		"copying from another": {control.MirrorStatus{Epoch: 2, PeerName: "a"}, control.MirrorStatus{Epoch: 5, IsResynchronizing: true, PeerName: "c"}, true},
		"copying from it":      {control.MirrorStatus{Epoch: 2, PeerName: "a"}, control.MirrorStatus{Epoch: 3, IsResynchronizing: true, PeerName: "b"}, false},
		"unrecorded peer":      {control.MirrorStatus{Epoch: 3}, control.MirrorStatus{Epoch: 1}, true},
		"one promotion":        {control.MirrorStatus{Epoch: 2}, control.MirrorStatus{Epoch: 1}, false},
	} {
		newest := &surveyedReplica{Replica: metadata.Replica{Name: "b"}, status: &control.Status{Mirror: test.newest}}
		other := &surveyedReplica{Replica: metadata.Replica{Name: "a"}, status: &control.Status{Mirror: test.other}}
		device := replicatedDevice{replicas: []*surveyedReplica{newest, other}, newest: newest}
		if risks := device.ListRisks(); len(risks) > 0 != test.isRisk {
			t.Errorf("%s: the risks are %v, expected isRisk = %v", name, risks, test.isRisk)
		}
	}
}

func TestTwoPrimariesOfOneEpochAreARisk(t *testing.T) {
	for wasSecondary, expectedCount := range map[bool]int{false: 1, true: 0} {
		mirror := control.MirrorStatus{Epoch: 3, State: control.MirrorAlone}
		newest := &surveyedReplica{Replica: metadata.Replica{Name: "b"}, status: &control.Status{DiskID: 1, Mirror: mirror}}
		mirror.WasSecondary = wasSecondary
		other := &surveyedReplica{Replica: metadata.Replica{Name: "a"}, status: &control.Status{DiskID: 2, Mirror: mirror}}
		device := replicatedDevice{replicas: []*surveyedReplica{newest, other}, newest: newest}
		if risks := device.ListRisks(); len(risks) != expectedCount {
			t.Errorf("with wasSecondary = %t the risks are %v, expected %d", wasSecondary, risks, expectedCount)
		}
	}
}

func TestLaterRetiredCopyIsARiskOfAnOldOne(t *testing.T) {
	newSlot := func(name string, epoch control.Epoch) surveyedSlot {
		record := metadata.ReplicaSlot{State: metadata.SlotRetired, Unit: 1, RetirementEpoch: epoch + 1}
		return surveyedSlot{Replica: metadata.Replica{Name: name}, record: record, status: &control.Status{Mirror: control.MirrorStatus{Epoch: epoch}}}
	}
	for _, isSilent := range []bool{false, true} {
		for epoch, expectedCount := range map[control.Epoch]int{2: 0, 6: 1} {
			chosen, other := newSlot("chosen", 4), newSlot("other", epoch)
			newest := &surveyedReplica{Replica: chosen.Replica, status: chosen.status, IsOld: true}
			replicas := []*surveyedReplica{newest, {Replica: other.Replica, status: other.status, hasUnitData: true, Failure: errSuperseded}}
			if isSilent {
				other.status, replicas = nil, replicas[:1]
			}
			device := replicatedDevice{slots: []surveyedSlot{chosen, other}, replicas: replicas, newest: newest}
			if risks := device.listLaterCopies(); len(risks) != expectedCount {
				t.Errorf("with epoch %d and isSilent = %t the risks are %v, expected %d", epoch, isSilent, risks, expectedCount)
			}
		}
	}
}

func TestOldReplicaAcceptsOnlyAnIntactMemberThatWasOutOfSync(t *testing.T) {
	for name, test := range map[string]struct {
		replica    surveyedReplica
		isAccepted bool
	}{
		"member":      {surveyedReplica{isMember: true, hasUnitData: true, status: &control.Status{}}, true},
		"removed":     {surveyedReplica{hasUnitData: true, status: &control.Status{}}, false},
		"empty":       {surveyedReplica{isMember: true, status: &control.Status{}}, false},
		"quarantined": {surveyedReplica{isMember: true, hasUnitData: true, status: &control.Status{QuarantineReason: "the log is corrupt"}}, false},
	} {
		r := &test.replica
		r.Name, r.Failure = "secondary", errSuperseded
		device := replicatedDevice{Config: Config{OldReplicas: []string{r.Name}}, replicas: []*surveyedReplica{r}}
		if device.acceptOldDisks(); r.IsOld != test.isAccepted {
			t.Errorf("IsOld of the %s replica is %t", name, r.IsOld)
		}
	}
}
