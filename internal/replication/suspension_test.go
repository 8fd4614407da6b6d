package replication_test

import (
	"maps"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
)

// newUndecidedScenario restarts all servers with conflicting logs while the unit is silent. Only the first follower
// receives a vote of the old leader, so the second does not know of the conflict. The two followers form a quorum.
func newUndecidedScenario(t *testing.T) *revertScenario {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	s.isUnitSilent = true
	for _, replica := range s.replicas {
		replica.Start()
	}
	clear(s.isolated)
	s.isDropped = func(packet replicationtest.Packet) bool { return packet.From == s.second.Name() }
	s.runTicks(15)
	if s.first.Core().Status().Conflict == nil || s.second.Core().Status().Conflict != nil {
		t.Fatal("expected a conflict on the first follower only")
	}
	s.isDropped = func(packet replicationtest.Packet) bool {
		messageType := packet.Message.Raft.GetType()
		return packet.From == s.leader.Name() && (messageType == pb.MsgVoteResp || messageType == pb.MsgPreVoteResp)
	}
	return s
}

// requireLeaderCount runs the servers for duration, and then counts the leaders.
func (s *revertScenario) requireLeaderCount(duration time.Duration, expected int) {
	s.t.Helper()
	s.runService(int(duration / replication.TickInterval / 10))
	if count := len(s.findReplicas(replication.RoleLeader)); count != expected {
		s.t.Fatalf("there are %d leaders after %v, expected %d", count, duration, expected)
	}
}

// A leader would swap the other units, although the silent one has a mark that it lacks.
func TestNoLeaderIsElectedWhileAConflictIsUndecided(t *testing.T) {
	s := newUndecidedScenario(t)
	s.requireLeaderCount(50*time.Second, 0)
	s.requireHealing()
	s.requireCommand("before the revert", true)
}

// Only a leader can replace a primary that never returns.
func TestSilentUnitDelaysAnElectionForAMinuteAtMost(t *testing.T) {
	s := newUndecidedScenario(t)
	s.isDropped = nil
	s.requireLeaderCount(65*time.Second, 1)
}

func TestElectionResumesOnceTheMarksDecide(t *testing.T) {
	const otherUnit base.UnitID = 2
	for name, newSurvey := range map[string]func(ownMark base.Mark) replication.MarkSurvey{
		"complete":      func(base.Mark) replication.MarkSurvey { return replication.MarkSurvey{IsComplete: true} },
		"empty replica": func(base.Mark) replication.MarkSurvey { return replication.MarkSurvey{EmptyUnits: []string{"unit"}} },
		"mark after the divergence": func(ownMark base.Mark) replication.MarkSurvey {
			return replication.MarkSurvey{Marks: replication.UnitMarks{otherUnit: ownMark}, SilentUnits: []string{"unit"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newUndecidedScenario(t)
			s.first.Core().ReportMarks(newSurvey(s.first.Core().GetAppliedMark()))
			s.requireLeaderCount(5*time.Second, 1)
		})
	}
}

func TestUnitMarksKeepTheMarkOfEachReplica(t *testing.T) {
	earlier, later, marks := base.Mark{Index: 5, Hash: 1}, base.Mark{Index: 9, Hash: 2}, replication.UnitMarks{}
	marks.AddReplicas(1, []base.Mark{earlier, later})
	marks.AddReplicas(2, []base.Mark{later, later})
	marks.AddReplicas(3, []base.Mark{{}})
	if expected := (replication.UnitMarks{1: later, ^base.UnitID(1): earlier, 2: later}); !maps.Equal(marks, expected) {
		t.Fatalf("the marks are %v, expected %v", marks, expected)
	}
}
