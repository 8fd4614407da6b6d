package bench

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/workload"
)

func TestOnlyDroppedPacketsOfAServerExcuseASilentOwner(t *testing.T) {
	for action, isExcused := range map[workload.Action]bool{
		workload.DropLeaderPackets: true,
		workload.KillLeader:        false, workload.PauseLeader: false, workload.PartitionLeader: false, workload.SlowLeaderDisk: false,
	} {
		var r runner
		claimed, destination := new(image), host.Attachment{HostIndex: 1}
		endFault := r.faults.BeginNodeFault(action, "server0")
		hasFault, err := r.hasMemberFault(claimed, time.Now()), r.checkRefusal(claimed, destination, time.Now())
		if hasFault != isExcused || (err == nil) != isExcused {
			t.Errorf("during %s, hasMemberFault = %t and checkRefusal = %v, expected an excuse: %t", action, hasFault, err, isExcused)
		}
		if endFault(); r.hasMemberFault(claimed, time.Now().Add(time.Minute)) {
			t.Errorf("%s excuses the owner a minute after its end", action)
		}
	}
}
