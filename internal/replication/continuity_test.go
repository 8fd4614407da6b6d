package replication_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/replication"
)

func TestOnlyUnbrokenConnectionsExcludeARevert(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	s.requireConvergence()
	leader, followers := s.findReplicas(replication.RoleLeader)[0].Core(), s.findReplicas(replication.RoleFollower)
	requireExclusion := func(expected bool, situation string) {
		t.Helper()
		s.runTicks(20)
		if actual := leader.DescribeContinuity().ExcludesRevert(leader.GetAppliedMark().Index); actual != expected {
			t.Fatalf("ExcludesRevert is %t %s, expected %t", actual, situation, expected)
		}
	}
	for _, follower := range followers {
		leader.ReportConnected(replication.NewMemberID(follower.Name()))
	}
	requireExclusion(true, "with every server")
	followers[0].CutPower()
	requireExclusion(true, "while a follower is silent")
	leader.ReportConnected(replication.NewMemberID(followers[1].Name()))
	requireExclusion(false, "after the other follower has reconnected")
	followers[0].Start()
	s.requireConvergence()
	requireExclusion(true, "after the return of the silent follower")
}
