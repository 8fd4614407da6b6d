package units

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestSilentPortalDeposesOnlyASynchronizedPrimary(t *testing.T) {
	unit := metadata.Unit{Replicas: make([]metadata.Replica, 2), Mirror: base.ReplicaSet{Epoch: 1, InSyncSecondaries: 1}}
	// The secondary's last status looks healthy in both cases, as it does just after its process is killed.
	secondary := &control.Status{Mirror: control.MirrorStatus{State: control.MirrorSecondary, Epoch: 1, IsProvenCurrent: true}}
	for state, expected := range map[control.MirrorState]base.ReplicaSet{
		control.MirrorSynchronized: {Epoch: 2, PrimaryIndex: 1},
		control.MirrorBlocked:      {Epoch: 2, PrimaryIndex: 0},
	} {
		primary := &control.Status{IsServing: true, Mirror: control.MirrorStatus{State: state, Epoch: 1}}
		if next := chooseMirrorState(unit, control.Identity{}, [2]*control.Status{primary, secondary}, true); next != expected {
			t.Errorf("a %s primary with a silent portal gave %+v, expected %+v", state, next, expected)
		}
	}
}
