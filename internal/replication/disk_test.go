package replication_test

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
	"github.com/fencefs/fencefs/internal/require"
)

// Each read round makes the leader send an empty append to a follower that is behind.
func TestStalledFollowerQueuesBoundedWrites(t *testing.T) {
	t.Parallel()
	const roundCount = 10_000
	s := newSimulation(t, 1, 3)
	leader := s.findReplicas(replication.RoleLeader)[0]
	s.stalledReplica = s.findReplicas(replication.RoleFollower)[0]
	s.submitRequests(leader)
	for range roundCount {
		leader.Core().ReadIndex(func(err error) { require.NoError(t, err) })
		s.exchangePackets(3)
	}
	if count := s.stalledReplica.CountPendingWrites(); count == 0 || count > roundCount/2 {
		t.Errorf("%d writes are pending after %d read rounds, expected between 1 and %d", count, roundCount, roundCount/2)
	}
	s.stalledReplica = nil
	s.requireConvergence()
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	s.stalledReplica = s.findReplicas(replication.RoleLeader)[0]
	s.submitRequests(s.stalledReplica)
	s.runTicks(100)
	s.requireCommit()
}

// Such a server sends heartbeats, but never applies an entry of its term.
func TestLeaderWhoseDiskStallsAtItsElectionHandsOver(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	s.isDropped = func(packet replicationtest.Packet) bool {
		if s.stalledReplica == nil && packet.Message.Raft.GetType() == pb.MsgVoteResp {
			s.stalledReplica = s.replicas[slices.IndexFunc(s.replicas, func(replica *replicationtest.Replica) bool { return replica.Name() == packet.To })]
		}
		return false
	}
	require.NoError(t, s.findReplicas(replication.RoleLeader)[0].Core().TransferLeadership())
	s.runTicks(100)
	s.requireCommit()
}

func TestLeaderWithStalledDiskStaysWithoutAnotherQuorum(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	s.stalledReplica = s.findReplicas(replication.RoleLeader)[0]
	s.findReplicas(replication.RoleFollower)[0].Kill()
	s.submitRequests(s.stalledReplica)
	s.runTicks(400)
	if role := s.stalledReplica.Core().Status().Role; role != replication.RoleLeader {
		t.Errorf("role is %s, expected a leader, which can still answer reads", role)
	}
}

func TestServersWithSlowDisksElectALeader(t *testing.T) {
	t.Parallel()
	const syncTicks = int(4 * time.Second / replication.TickInterval)
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 3)
		s.findReplicas(replication.RoleLeader)[0].Kill()
		s.delaysSyncs = true
		busyTicks := map[string]int{}
		for tickCount := 0; len(s.findReplicas(replication.RoleLeader)) == 0; tickCount++ {
			if tickCount > 15*syncTicks {
				t.Fatalf("seed %d: no leader after %d ticks", seed, tickCount)
			}
			for _, replica := range s.replicas {
				if s.tick(replica); replica.HasPendingSync() {
					busyTicks[replica.Name()]++
				}
				if replica.HasPendingSync() && busyTicks[replica.Name()]%syncTicks == 0 {
					replica.SyncDisk()
				}
			}
			s.exchangePackets(4)
		}
	}
}

// requireCommit requires that some server commits a new command.
func (s *simulation) requireCommit() {
	s.t.Helper()
	previousCount := len(s.acknowledged)
	for _, replica := range s.replicas {
		s.submitRequests(replica)
	}
	s.runTicks(5)
	if len(s.acknowledged) == previousCount {
		s.t.Fatal("no server committed a command")
	}
}

func TestFollowerWithStalledDiskIsNotCaughtUp(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	leader, followers := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)
	requireCaughtUpExcept := func(name string) {
		t.Helper()
		for _, member := range leader.Core().Status().Members {
			if member.IsCaughtUp == (member.Name == name) {
				t.Errorf("IsCaughtUp of %s is %t", member.Name, member.IsCaughtUp)
			}
		}
	}
	s.stalledReplica = followers[0]
	s.submitRequests(leader)
	s.runTicks(210)
	requireCaughtUpExcept(followers[0].Name())
	leader.Core().RemoveMember(followers[1].Name(), func(err error) {
		if err == nil {
			t.Error("the only working follower was removed")
		}
	})
	s.runTicks(5)
	s.requireCommit()

	s.stalledReplica = nil
	s.runTicks(5)
	requireCaughtUpExcept("")
}

func TestOldDiskOfASoleServerWaitsForAddedServers(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"ConfiguredPeers", "LearnerOnTheDisk"} {
		t.Run(source, func(t *testing.T) {
			s := newBlankSimulation(t, 1, 3)
			founder := s.replicas[0]
			founder.SetPeers(founder.Name())
			founder.Start()
			s.isolated[founder.Name()] = true
			require.NoError(t, founder.Core().Bootstrap(base.History{ID: 1}))
			s.runTicks(50)
			oldDisk := founder.CopyDisk()
			founder.Core().AddMember(newMember(1), func(err error) { require.NoError(t, err) })
			s.runTicks(5)
			if source == "LearnerOnTheDisk" {
				oldDisk = founder.CopyDisk()
			} else {
				founder.SetPeers("server0", "server1", "server2")
			}
			clear(s.isolated)
			founder.Core().AddMember(newMember(2), func(err error) { require.NoError(t, err) })
			s.requireConvergence()

			for _, replica := range s.replicas {
				replica.CutPower()
			}
			founder.ReplaceDisk(oldDisk)
			founder.Start()
			s.runTicks(200)
			if role := founder.Core().Status().Role; role != replication.RoleRecovering {
				t.Fatalf("role on the old disk is %s, expected %s", role, replication.RoleRecovering)
			}
			s.requireConvergence()
		})
	}
}

func TestSoleServerThatLacksAMarkAdoptsTheLogOfAddedServers(t *testing.T) {
	t.Parallel()
	const unit base.UnitID = 1
	s := newBlankSimulation(t, 1, 3)
	founder := s.replicas[0]
	founder.SetPeers(founder.Name())
	founder.Start()
	require.NoError(t, founder.Core().Bootstrap(base.History{ID: 1}))
	s.runTicks(50)
	oldDisk := founder.CopyDisk()
	for _, index := range []int{1, 2} {
		founder.Core().AddMember(newMember(index), func(err error) { require.NoError(t, err) })
		s.runTicks(5)
	}
	s.requireConvergence()
	mark := founder.Core().GetAppliedMark()

	for _, replica := range s.replicas {
		replica.CutPower()
	}
	founder.ReplaceDisk(oldDisk)
	founder.Start()
	s.runTicks(200)
	founder.Core().ReportMarks(replication.MarkSurvey{Marks: replication.UnitMarks{unit: mark}})
	s.replicas[1].Start()
	s.replicas[2].Start()
	for range 200 {
		for _, replica := range s.replicas {
			if replica.Core().Status().Conflict != nil {
				replica.Core().ReportMarks(replication.MarkSurvey{UnreadUnits: []base.UnitID{unit}, IsComplete: true})
			}
		}
		s.runTicks(10)
	}
	if !founder.Core().HasUnitMark(unit, mark) {
		t.Fatalf("the founder lacks %v, with status %+v", mark, founder.Core().Status())
	}
	s.requireConvergence()
}
