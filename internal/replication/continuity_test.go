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

func TestReportOfAnAbandonedLogIsSuperseded(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	s.request(s.getLeader(), "after the revert")
	clear(s.isolated)
	s.leader.Start()
	core := s.leader.Core()
	for _, follower := range []string{s.first.Name(), s.second.Name()} {
		core.ReportConnected(replication.NewMemberID(follower))
	}
	s.exchangePackets(4) // Both report an entry that only their logs have.
	s.requireHealing()
	s.runTicks(20)
	if _, isLeader := core.LeaderTerm(); !isLeader || !core.DescribeContinuity().ExcludesRevert(core.GetAppliedMark().Index) {
		t.Fatalf("the server with the complete log leads: %t, expected it to lead and to exclude a revert", isLeader)
	}
}
