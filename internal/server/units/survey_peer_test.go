package units

import (
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestRemovedReplicaWithThePeerNameIsARisk(t *testing.T) {
	for address, expectedCount := range map[string]int{"old:1": 1, "new:1": 0} {
		newest := &surveyedReplica{status: &control.Status{Mirror: control.MirrorStatus{Epoch: 3, PeerName: "peer", PeerAddress: "new:1"}}}
		other := &surveyedReplica{Replica: metadata.Replica{Name: "peer", ControlAddress: address}, status: &control.Status{}, failure: errSuperseded}
		device := replicatedDevice{replicas: []*surveyedReplica{newest, other}, newest: newest}
		if risks := device.listRisks(); len(risks) != expectedCount {
			t.Errorf("with a replica at %s the risks are %v, expected %d", address, risks, expectedCount)
		}
	}
}
