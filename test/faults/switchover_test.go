package faults

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A replica that exits first would stall the guest until the leader noticed that.
func TestStoppedReplicaLeavesItsPairBeforeItExits(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, AgentCount: 1,
		ConfigureUnit: func(unit *config.Unit) { unit.SwitchoverTimeout.Duration = testcluster.Timeout },
	})
	cluster.CreateImage("image", 64*config.MiB)
	guest := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "image", 1)
	// The first replica is the primary at its first stop, and the secondary at its second.
	stopped := cluster.Units[0]
	for stopCount := 1; stopCount <= 2; stopCount++ {
		guest.WaitForProgress()
		stopped.Stop()
		replicas := testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units[0].Replicas
		isInSync := slices.ContainsFunc(replicas, func(replica admin.UnitReplica) bool { return replica.Name == stopped.Name && replica.IsInSync })
		if isInSync || bytes.Count(stopped.ReadLogTail(math.MaxInt), []byte("has_left_pair=true")) != stopCount {
			t.Fatalf("at stop %d, the replica exited before the next epoch: %+v", stopCount, replicas)
		}
		guest.WaitForProgress()
		cluster.StartNode(stopped)
		cluster.RequireHealthy()
	}
	guest.Stop()
	guest.VerifyAll(cluster.Agents[0].NBDSocket)
}
