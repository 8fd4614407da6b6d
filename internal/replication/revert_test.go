package replication_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
)

// revertScenario is three servers, and a snapshot of each from the start of the test.
type revertScenario struct {
	*witnessSimulation
	snapshot              *witnessSimulation
	leader, first, second *replicationtest.Replica
}

func newRevertScenario(t *testing.T) *revertScenario {
	t.Parallel()
	s := &revertScenario{witnessSimulation: newWitnessSimulation(t, 1, 3), snapshot: newWitnessSimulation(t, 1, 3)}
	followers := s.findReplicas(replication.RoleFollower)
	s.leader, s.first, s.second = s.getLeader(), followers[0], followers[1]
	return s
}

// forkLeader reverts the leader, which then appends an entry that no other server receives.
func (s *revertScenario) forkLeader() {
	s.leader = s.revert(s.leader, s.snapshot)
	s.isolated = map[string]bool{s.leader.Name(): true}
	s.request(s.leader, "after the revert")
	clear(s.isolated)
}

// electLaggingPair commits command without the second follower, and then leaves that follower with the reverted first.
func (s *revertScenario) electLaggingPair(commit func(command string)) {
	s.isolated[s.second.Name()] = true
	commit("before the revert")
	s.runTicks(5)
	s.first = s.revert(s.first, s.snapshot)
	s.isolated = map[string]bool{s.leader.Name(): true}
	s.leader.Kill()
	s.runTicks(60)
}

func (s *revertScenario) requireCommand(command string, isExpected bool) {
	s.t.Helper()
	if slices.Contains(s.witnessed, command) != isExpected {
		s.t.Fatalf("commands are %q; presence of %q is not %t", s.witnessed, command, isExpected)
	}
}

func TestHealthyServersConfirmInTheRequestsOwnRound(t *testing.T) {
	s := newRevertScenario(t)
	swapCount := s.swapCount
	for command, expectedTypes := range map[string][2]pb.MessageType{"write": {pb.MsgApp, pb.MsgAppResp}, "": {pb.MsgHeartbeat, pb.MsgHeartbeatResp}} {
		var types []pb.MessageType
		s.isDropped = func(packet replicationtest.Packet) bool {
			types = append(types, packet.Message.Raft.GetType())
			return false
		}
		isAnswered := s.request(s.leader, command)
		if expected := []pb.MessageType{expectedTypes[0], expectedTypes[0], expectedTypes[1], expectedTypes[1]}; !isAnswered || !slices.Equal(types, expected) {
			t.Errorf("request %q: answered %t after messages %v, expected %v", command, isAnswered, types, expected)
		}
	}
	if s.swapCount != swapCount {
		t.Errorf("%d swaps, expected none", s.swapCount-swapCount)
	}
}

func TestConfirmationNeedsAFreshRoundAndADurableEntry(t *testing.T) {
	s := newRevertScenario(t)
	s.isUnitSilent, s.isolated[s.second.Name()] = true, true
	if s.request(s.leader, "") {
		t.Error("an earlier confirmation of the third server answered a read")
	}
	s.replies, s.stalledReplica = nil, s.second
	clear(s.isolated)
	s.request(s.leader, "write")
	s.runTicks(10)
	s.sendReplies(true)
	s.requireCommand("write", false)
	s.stalledReplica = nil
	s.exchangePackets(2)
	s.sendReplies(false)
	s.requireCommand("write", true)
}

// No follower's log is longer than the leader's, so only the hashes show that it is old.
func TestRevertedLeaderAnswersNoRead(t *testing.T) {
	s := newRevertScenario(t)
	s.commit("before the revert")
	s.forkLeader()
	if s.request(s.leader, "") {
		t.Error("the reverted leader answered")
	}
	if _, isLeader := s.leader.Core().LeaderTerm(); isLeader {
		t.Error("the reverted leader did not resign")
	}
	s.requireHealing()
	s.requireCommand("after the revert", false)
}

// Raft's election restriction finds the two logs equally up to date.
func TestRevertedLeaderWinsNoElection(t *testing.T) {
	s := newRevertScenario(t)
	s.commit("before the revert")
	s.forkLeader()
	s.leader.Start()
	s.runCampaign(s.leader)
	if s.leader.Core().Status().Term != s.unitTerm {
		t.Fatal("the reverted server began a new term")
	}
	s.requireHealing()
}

// The first follower has the only copy of a marked entry, and does not know that it is committed.
func TestRevertedLeaderOverwritesNoEntryOfItsTerm(t *testing.T) {
	s := newRevertScenario(t)
	s.isolated[s.second.Name()] = true
	s.commit("before the revert")
	s.leader = s.revert(s.leader, s.snapshot)
	s.isolated = map[string]bool{s.second.Name(): true}
	s.isDropped = func(packet replicationtest.Packet) bool {
		if packet.From == s.first.Name() && packet.Message.Raft.GetType() == pb.MsgAppResp {
			t.Error("the follower acknowledged an entry that differs from its own")
		}
		if packet.Message.Raft.GetType() == pb.MsgApp {
			// A second leader of the term could send an entry of an older one, for which raft would truncate.
			older := packet
			older.Message.Raft = proto.CloneOf(packet.Message.Raft)
			older.Message.Raft.Entries[0].Term = new(older.Message.Raft.GetTerm() - 1)
			s.deliverPacket(older)
		}
		return false
	}
	s.request(s.leader, "after the revert")
	s.requireHealing()
}

// Both logs have the unit's mark, because every server confirmed the lost entry.
func TestFollowerAdoptsNoLogOfALeaderWithoutQuorum(t *testing.T) {
	s := newRevertScenario(t)
	s.commit("before the revert")
	s.leader = s.revert(s.leader, s.snapshot)
	s.isDropped = func(packet replicationtest.Packet) bool {
		return packet.To == s.leader.Name() && packet.Message.Raft != nil
	}
	s.request(s.leader, "after the revert")
	for _, follower := range []*replicationtest.Replica{s.first, s.second} {
		s.surveyUnit(follower)
		s.exchangePackets(6)
		if status := follower.Core().Status(); status.Conflict == nil || status.AppliedIndex == 0 {
			t.Errorf("%s has conflict %v and applied index %d, expected a conflict and its own log", follower.Name(), status.Conflict, status.AppliedIndex)
		}
	}
	s.requireHealing()
}

func TestLeaderThatLacksAMarkStopsUntilItAdoptsTheLogThatHasIt(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	if s.request(s.getLeader(), "after the revert") {
		t.Fatal("a leader without the mark answered")
	}
	term := s.first.Core().Status().Term
	s.runService(50)
	for _, replica := range []*replicationtest.Replica{s.first, s.second} {
		status := replica.Core().Status()
		if status.Term > term+1 || status.Conflict == nil || status.Conflict.NeedsOperator || !strings.Contains(status.Conflict.Reason, s.leader.Name()) {
			t.Fatalf("%s has term %d and conflict %+v, expected term %d and a wait for %s", replica.Name(), status.Term, status.Conflict, term+1, s.leader.Name())
		}
	}
	s.requireHealing()
	s.requireCommand("after the revert", false)
}

func TestServerKeepsItsLogUntilItHasAnother(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	s.request(s.getLeader(), "after the revert")
	s.leader.Start()
	clear(s.isolated)
	s.isDropped = func(packet replicationtest.Packet) bool { return packet.Message.Raft.GetType() == pb.MsgSnap }
	s.runService(10)
	if index := s.first.Core().Status().AppliedIndex; index != 0 {
		t.Fatalf("applied index is %d, expected an abandoned log", index)
	}
	s.first.Start()
	if !s.first.Core().HasUnitMark(unitID, s.snapshot.unitMark) {
		t.Fatal("the log is gone from the disk")
	}
	s.requireHealing()
}

func TestNoLogIsReplacedWhileAUnitIsSilent(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	s.isUnitSilent = true
	s.leader.Start()
	clear(s.isolated)
	s.runService(50)
	s.requireAcknowledged(s.leader, s.witnessed)
	if conflict := s.leader.Core().Status().Conflict; conflict == nil || !s.leader.Core().HasUnitMark(unitID, s.unitMark) {
		t.Fatalf("conflict is %v, expected one in which the intact server keeps its log", conflict)
	}
	s.requireHealing()
}

// Only a leader can refill the replica.
func TestLogThatLacksAMarkIsReplacedWhileAReplicaIsEmpty(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	s.hasEmptyReplica = true
	s.requireHealing()
}

// The replica's own disk may have a mark that only this log has.
func TestLogWithEveryKnownMarkIsKeptWhileAReplicaIsEmpty(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	s.isUnitSilent, s.hasEmptyReplica = true, true // No replica has a mark.
	s.leader.Start()
	clear(s.isolated)
	s.runService(100)
	if conflict := s.leader.Core().Status().Conflict; conflict == nil || !strings.Contains(conflict.Reason, "empty disk") {
		t.Fatalf("conflict is %+v, expected a wait for the replica's disk", conflict)
	}
	s.hasEmptyReplica = false
	s.requireHealing()
}

// The lost command concerned no unit, so both logs have every mark.
func TestServerAdoptsTheLogOfALeaderWithQuorum(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(func(command string) {
		s.leader.Core().Propose([]byte(command), func(any, error) {})
	})
	s.commit("after the revert")
	s.requireHealing()
	s.requireCommand("before the revert", false)
}

func TestServersWaitForAnOperatorIfNoLogHasTheMark(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	s.revert(s.leader, s.snapshot)
	if s.heal() || !s.needsOperator() {
		t.Fatal("the servers do not all wait for an operator")
	}
}

func TestMarkWindowSurvivesCompactionAndSnapshotTransfer(t *testing.T) {
	s := newRevertScenario(t)
	const otherUnit base.UnitID = 2
	commitMany := func() {
		for index := range 200 {
			s.commit(fmt.Sprint("command ", index))
		}
	}
	s.commit(fmt.Sprintf("window %d 1 1", unitID)) // The simulation's unit has only recent marks.
	s.isolated[s.second.Name()] = true
	superseded := s.leader.Core().GetAppliedMark()
	s.commit(fmt.Sprintf("window %d %d %d", otherUnit, superseded.Index+1, superseded.Index+5))
	mark := s.leader.Core().GetAppliedMark()
	for range 10 {
		s.commit("beyond the window")
	}
	beyond := s.leader.Core().GetAppliedMark()
	commitMany()
	s.first.Start()
	s.requireHealing()
	for _, replica := range s.replicas {
		if index := replica.Core().Status().SnapshotIndex; index < beyond.Index+10 {
			t.Fatalf("%s has snapshot index %d, expected one well after %d", replica.Name(), index, beyond.Index)
		}
		for candidate, isExpected := range map[base.Mark]bool{mark: true, {Index: mark.Index, Hash: mark.Hash + 2}: false, superseded: true, beyond: false} {
			if replica.Core().HasUnitMark(otherUnit, candidate) != isExpected {
				t.Errorf("%s: presence of %v is not %t", replica.Name(), candidate, isExpected)
			}
		}
	}
}

func (s *witnessSimulation) runRandomSteps(count int) {
	for range count {
		replica := s.replicas[s.random.IntN(len(s.replicas))]
		switch draw := s.random.IntN(100); {
		case draw < 2:
			s.proposalCount++
			s.startRequest(replica, fmt.Sprint(s.proposalCount))
		case draw < 4:
			s.startRequest(replica, "")
		case draw < 5:
			s.surveyUnit(replica)
		case draw < 15:
			s.sendReplies(draw < 7)
		case draw < 17:
			s.runTicks(1)
		default:
			s.runRandomStep(func(*replicationtest.Replica) {})
		}
	}
}

func (s *witnessSimulation) isolateMinority() {
	clear(s.isolated)
	for _, index := range s.random.Perm(len(s.replicas))[:len(s.replicas)/2] {
		s.isolated[s.replicas[index].Name()] = true
	}
}

// runUntilSnapshot returns three or five servers that compact their logs often, in a state that depends only on seed.
func runUntilSnapshot(t *testing.T, seed uint64) *witnessSimulation {
	s := newWitnessSimulation(t, seed, 3+2*int(seed%4/3))
	for _, replica := range s.replicas {
		replica.SnapshotLogBytes = 1 << 10
		replica.Start()
	}
	s.requireHealing()
	s.runRandomSteps(int(seed%7) * 100)
	return s
}

// TestRandomReverts reverts one server, with its memory, among any other faults.
func TestRandomReverts(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, snapshot := runUntilSnapshot(t, seed), runUntilSnapshot(t, seed)
			victim := s.replicas[s.random.IntN(len(s.replicas))]
			s.isolateMinority()
			s.runRandomSteps(s.random.IntN(2000))
			if slices.ContainsFunc(s.replicas, func(replica *replicationtest.Replica) bool {
				return replica.Core() != nil && replica.Core().Status().Conflict != nil
			}) {
				t.Fatal("a server reports a conflict before any revert")
			}
			s.revert(victim, snapshot)
			s.isolateMinority()
			s.runRandomSteps(4000)
			// A follower that does not know the commit index may truncate the last copy of a marked entry.
			hasMark := func(replica *replicationtest.Replica) bool { return replica.Core().HasUnitMark(unitID, s.unitMark) }
			if !s.heal() && (!s.needsOperator() || slices.ContainsFunc(s.replicas, hasMark)) {
				s.requireHealing()
			}
		})
	}
}

// Every server confirms the reverted leader: it has the entry, although it has yet to apply it.
func TestRevertedLeaderAppliesItsProposalsBeforeItAnswers(t *testing.T) {
	s := newRevertScenario(t)
	snapshotLeader := s.snapshot.getLeader()
	s.snapshot.startRequest(snapshotLeader, "in progress at the snapshot")
	s.snapshot.advance(snapshotLeader)
	s.commit("in progress at the snapshot")
	s.leader = s.revert(s.leader, s.snapshot)
	s.isDropped = dropAppends
	if s.request(s.leader, "") {
		t.Error("the leader answered before it had applied the entry")
	}
	s.requireHealing()
}

// A server of release 0.2.0 can read no stamp.
func TestHashChainStartsWhenTheClusterVersionRises(t *testing.T) {
	t.Parallel()
	s := newBlankSimulation(t, 1, 3)
	for _, state := range s.states {
		state.isVersion1 = true
	}
	s.isDropped = func(packet replicationtest.Packet) bool {
		if packet.Message.Stamp != (replication.Stamp{}) || packet.Message.Comparison != nil {
			t.Fatalf("a message of cluster version 1 is %+v", packet.Message)
		}
		return false
	}
	s.bootstrap(base.History{ID: 1})
	leader, follower := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)[0]
	follower.Core().AddWorkTime(time.Hour) // It compacts its log at another index.
	s.requireConvergence()

	s.isDropped, s.isolated[follower.Name()] = nil, true
	leader.Core().Propose([]byte("version 2"), func(any, error) {})
	s.runTicks(5)
	s.requireConvergence()
	for _, replica := range s.replicas {
		if mark, expected := replica.Core().GetAppliedMark(), leader.Core().GetAppliedMark(); mark != expected || mark.Hash == 0 {
			t.Errorf("%s has %v, expected %v and not hash 0", replica.Name(), mark, expected)
		}
	}
}

// The rebooted servers take the longest log as their vote floor, although they cannot elect it.
func TestRebootedServersElectALeaderBesideARevertedOne(t *testing.T) {
	s := newRevertScenario(t)
	s.commit("before the revert")
	s.runTicks(5)
	s.forkLeader()
	s.isolated[s.leader.Name()] = true
	s.request(s.leader, "a longer log")
	for _, replica := range s.replicas {
		replica.CutPower()
	}
	s.requireHealing()
}

// The leader has matched an index at which the reverted follower has an entry of an older term.
func TestRevertedFollowerWithAnUncommittedEntryCatchesUp(t *testing.T) {
	s := newRevertScenario(t)
	for _, simulation := range []*witnessSimulation{s.witnessSimulation, s.snapshot} {
		simulation.isolated[s.leader.Name()] = true
		simulation.request(simulation.getLeader(), "never committed")
	}
	s.runTicks(150)
	s.requireHealing()
	newLeader := s.getLeader()
	s.revert(s.leader, s.snapshot)
	s.request(newLeader, "after the revert")
	s.requireHealing()
}

func dropAppends(packet replicationtest.Packet) bool {
	return packet.Message.Raft.GetType() == pb.MsgApp
}

func TestFollowerWithAnEntryThatTheLeaderLacksConfirmsNoRound(t *testing.T) {
	s := newRevertScenario(t)
	s.isolated[s.leader.Name()] = true
	s.request(s.leader, "never committed")
	s.runTicks(150)
	clear(s.isolated)
	s.isDropped = dropAppends
	core := s.getLeader().Core()
	round := core.GetRound()
	s.runTicks(10)
	if agreement := core.ListConfirmations().GetAgreement(round, 0); agreement != replication.AgreementMajority {
		t.Errorf("agreement is %d, expected only a majority", agreement)
	}
}

func TestFollowerWithOtherCommittedEntriesFormsNoQuorum(t *testing.T) {
	s := newRevertScenario(t)
	s.electLaggingPair(s.commit)
	leader := s.getLeader()
	s.leader.Start()
	s.isolated, s.isDropped = map[string]bool{leader.Name(): true, s.leader.Name(): true}, dropAppends
	leader.Core().ReadIndex(func(err error) {
		if err == nil {
			t.Error("a follower of another log confirmed a read")
		}
	})
	s.exchangePackets(6)
	if s.leader.Core().Status().Conflict == nil {
		t.Error("the follower did not learn of the conflict")
	}
}

// The second follower votes for the first and reboots. The reverted server refuses the new leader's entries.
func TestLeaderThatCannotCommitLetsARebootedServerRecover(t *testing.T) {
	s := newRevertScenario(t)
	s.commit("before the revert")
	s.forkLeader()
	s.leader.Start()
	s.isDropped = func(packet replicationtest.Packet) bool { return packet.To == s.second.Name() && dropAppends(packet) }
	s.runCampaign(s.first)
	s.second.CutPower()
	s.requireHealing()
}
