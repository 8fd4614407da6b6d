package replication_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
	"github.com/fencefs/fencefs/internal/require"
)

var seedCount = flag.Uint64("seeds", 120, "number of seeds for TestRandomFaults")

// simulation runs Cores on simulated disks and checks Raft's guarantees at every step.
type simulation struct {
	t        *testing.T
	random   *rand.Rand
	replicas []*replicationtest.Replica
	states   map[string]*commandList
	network  []replicationtest.Packet
	isolated map[string]bool
	backups  map[string]historyBackup // What each server restores on an empty disk.
	// These are optional, and apply to exchangePackets.
	stalledReplica *replicationtest.Replica // Its disk completes no write.
	delaysSyncs    bool                     // The test completes the writes that must be durable.
	isDropped      func(replicationtest.Packet) bool

	proposalCount  int
	acknowledged   []string // The longest prefix that a proposer saw committed.
	leaders        map[base.Term]string
	mayRepeatTerms bool // A reverted server can vote twice.
}

func newSimulation(t *testing.T, seed uint64, size int) *simulation {
	s := newBlankSimulation(t, seed, size)
	s.bootstrap(base.History{ID: 1})
	return s
}

// bootstrap founds a cluster on blank servers, and waits until all have joined it.
func (s *simulation) bootstrap(history base.History) {
	s.runTicks(10)
	require.NoError(s.t, s.replicas[0].Core().Bootstrap(history))
	s.requireConvergence()
}

// newBlankSimulation returns running servers with empty disks.
func newBlankSimulation(t *testing.T, seed uint64, size int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)),
		states: map[string]*commandList{}, isolated: map[string]bool{}, leaders: map[base.Term]string{},
	}
	var names []string
	for index := range size {
		names = append(names, newMember(index).Name)
	}
	for _, name := range names {
		s.replicas = append(s.replicas, replicationtest.NewReplica(name, names, seed, func() replication.StateMachine {
			s.states[name] = new(commandList)
			return newHistoryList(s.states[name], s.backups[name])
		}))
		s.replicas[len(s.replicas)-1].Start()
	}
	return s
}

// runTicks runs a reliable network and fast disks.
func (s *simulation) runTicks(count int) {
	for range count {
		for _, replica := range s.replicas {
			s.tick(replica)
		}
		s.exchangePackets(4)
	}
}

// exchangePackets runs roundCount rounds of disk work and deliveries, without advancing any clock.
func (s *simulation) exchangePackets(roundCount int) {
	for range roundCount {
		for _, replica := range s.replicas {
			if replica != s.stalledReplica && (!s.delaysSyncs || !replica.HasPendingSync()) {
				replica.SyncDisk()
			}
			s.advance(replica)
		}
		for len(s.network) > 0 {
			if packet := s.takePacket(0); s.isDropped == nil || !s.isDropped(packet) {
				s.deliverPacket(packet)
			}
		}
	}
}

func (s *simulation) tick(replica *replicationtest.Replica) {
	if replica.Core() != nil {
		replica.Core().Tick()
	}
}

func (s *simulation) advance(replica *replicationtest.Replica) {
	s.network = append(s.network, replica.Advance()...)
	if replica.Core() == nil {
		return
	}
	if term, isLeader := replica.Core().LeaderTerm(); isLeader {
		if other := s.leaders[term]; other != "" && other != replica.Name() && !s.mayRepeatTerms {
			s.t.Fatalf("%s and %s both lead term %d", other, replica.Name(), term)
		}
		s.leaders[term] = replica.Name()
	}
}

func (s *simulation) takePacket(index int) replicationtest.Packet {
	packet := s.network[index]
	s.network = slices.Delete(s.network, index, index+1)
	return packet
}

func (s *simulation) deliverPacket(packet replicationtest.Packet) {
	for _, replica := range s.replicas {
		if replica.Name() == packet.To && s.isolated[packet.From] == s.isolated[packet.To] {
			replica.Deliver(packet)
		}
	}
}

func (s *simulation) requireAcknowledged(replica *replicationtest.Replica, expected []string) []string {
	commands := s.states[replica.Name()].getCommands()
	if !hasPrefix(commands, expected) {
		s.t.Fatalf("%s has commands %v, which do not start with the acknowledged %v", replica.Name(), commands, expected)
	}
	return commands
}

func (s *simulation) submitRequests(replica *replicationtest.Replica) {
	if replica.Core() == nil {
		return
	}
	s.proposalCount++
	command, acknowledged := fmt.Sprint(s.proposalCount), s.acknowledged
	replica.Core().Propose([]byte(command), func(result any, err error) {
		if err != nil {
			return
		}
		commands := s.requireAcknowledged(replica, s.acknowledged[:min(len(s.acknowledged), result.(int)+1)])
		if commands[result.(int)] != command {
			s.t.Fatalf("command %s received the result of command %s", command, commands[result.(int)])
		}
		if len(commands) > len(s.acknowledged) {
			s.acknowledged = commands
		}
	})
	replica.Core().ReadIndex(func(err error) {
		if err == nil {
			s.requireAcknowledged(replica, acknowledged)
		}
	})
}

func (s *simulation) findReplicas(role replication.Role) []*replicationtest.Replica {
	return slices.DeleteFunc(slices.Clone(s.replicas), func(replica *replicationtest.Replica) bool {
		return replica.Core() == nil || replica.Core().Status().Role != role
	})
}

// requireConvergence ends all faults, and requires that every server votes and has a new command.
func (s *simulation) requireConvergence() {
	clear(s.isolated)
	for _, replica := range s.replicas {
		if replica.Core() == nil {
			replica.Start()
		}
	}
	previousCount := len(s.acknowledged)
	for range 100 {
		for _, replica := range s.replicas {
			s.submitRequests(replica)
		}
		s.runTicks(10)
		isBehind := func(replica *replicationtest.Replica) bool {
			return !slices.Equal(s.states[replica.Name()].getCommands(), s.acknowledged)
		}
		if len(s.acknowledged) > previousCount && !slices.ContainsFunc(s.replicas, isBehind) &&
			len(s.findReplicas(replication.RoleFollower)) == len(s.replicas)-1 {
			return
		}
	}
	for _, replica := range s.replicas {
		s.t.Logf("%s: %+v", replica.Name(), replica.Core().Status())
	}
	s.t.Fatal("the cluster did not converge")
}

func (s *simulation) runRandomStep(submitRequests func(*replicationtest.Replica)) {
	replica := s.replicas[s.random.IntN(len(s.replicas))]
	switch draw := s.random.IntN(1000); {
	case draw < 400 && len(s.network) > 0:
		packet := s.takePacket(s.random.IntN(len(s.network)))
		if draw < 10 {
			s.network = append(s.network, packet)
		}
		if draw < 385 {
			s.deliverPacket(packet)
		}
	case draw < 550:
		s.tick(replica)
	case draw < 800:
		s.advance(replica)
	case draw < 950:
		replica.SyncDisk()
	case draw < 980:
		submitRequests(replica)
	case replica.Core() == nil:
		replica.Start()
	case draw < 982:
		replica.Kill()
	case draw < 983:
		replica.CutPower()
	case draw < 986:
		s.isolated[replica.Name()] = s.random.IntN(3) == 0
	case draw < 988:
		replica.Core().ReportDisconnected(replication.NewMemberID(replica.Core().Status().Leader.Name))
	case draw < 989:
		_ = replica.Core().TransferLeadership()
	}
}

// TestRandomFaults lets one server at a time lose or roll back its disk, and all boot without theirs, among any other faults.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSimulation(t, seed, 3+int(seed%3))
			for round := range 3 {
				victim := s.replicas[s.random.IntN(len(s.replicas))]
				disks := []replicationtest.Disk{{}, victim.CopyDisk()}
				for range 3000 {
					s.runRandomStep(s.submitRequests)
					switch draw := s.random.IntN(1500); draw {
					case 0:
						disks = append(disks, victim.CopyDisk())
					case 1, 2:
						if victim.ReplaceDisk(disks[s.random.IntN(len(disks))]); draw == 2 {
							victim.CutPower()
						}
					}
				}
				s.requireConvergence()
				s.bootWithoutDisks(base.History{ID: base.HistoryID(2 + round)})
			}
			s.requireConvergence()
		})
	}
}

// A command is on the leader and one follower. That follower loses it, and
// would form a quorum with the follower that never had it.
func TestServerWithLostDataFormsNoQuorum(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		isEmpty, hasProof := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("isEmpty=%t,hasProof=%t", isEmpty, hasProof), func(t *testing.T) {
			s := newSimulation(t, 1, 3)
			leader, followers := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)
			var disk replicationtest.Disk
			if !isEmpty {
				disk = followers[0].CopyDisk()
			}
			s.isolated[followers[1].Name()] = true
			s.submitRequests(leader)
			s.runTicks(5)

			s.isolated = map[string]bool{leader.Name(): true}
			if followers[0].ReplaceDisk(disk); !hasProof {
				followers[0].CutPower()
			}
			followers[0].Start()
			s.runTicks(1000)
			if len(s.findReplicas(replication.RoleLeader)) != 0 {
				t.Fatal("a leader was elected without the only copy of an acknowledged command")
			}
			s.requireConvergence()
		})
	}
}

func TestWipedServerRejoinsFiveWithOneDown(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 5)
	followers, termCount := s.findReplicas(replication.RoleFollower), len(s.leaders)
	followers[0].Kill()
	followers[1].ReplaceDisk(replicationtest.Disk{})
	followers[1].Start()
	s.runTicks(100)
	s.requireAcknowledged(followers[1], s.acknowledged)
	if role := followers[1].Core().Status().Role; role != replication.RoleFollower || len(s.leaders) != termCount {
		t.Errorf("role is %s after %d elections, expected a follower and no election", role, len(s.leaders)-termCount)
	}
}

func TestSlowCommandsTriggerSnapshot(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 1)
	core := s.replicas[0].Core()
	core.AddWorkTime(time.Minute)
	s.runTicks(1)
	if status := core.Status(); status.SnapshotIndex != status.AppliedIndex {
		t.Errorf("snapshot index is %d, expected the applied index %d", status.SnapshotIndex, status.AppliedIndex)
	}
}

// runCampaign advances only the clock of candidate, after every server has lost its connection to the leader.
func (s *simulation) runCampaign(candidate *replicationtest.Replica) {
	for _, replica := range s.replicas {
		replica.Core().ReportDisconnected(replication.NewMemberID(replica.Core().Status().Leader.Name))
	}
	for range 12 {
		s.tick(candidate)
		s.exchangePackets(4)
	}
}

// A server that won a term before storing it could win that term again after
// a crash, and give two different entries the same term and index.
func TestCandidateWithStalledDiskWinsNoTermTwice(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	oldLeader, followers := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)
	candidate, voter := followers[0], followers[1]
	s.stalledReplica = candidate
	s.isDropped = func(packet replicationtest.Packet) bool {
		return packet.To == voter.Name() && packet.Message.Raft.GetType() == pb.MsgApp
	}
	s.submitRequests(oldLeader)
	s.exchangePackets(4)
	oldLeader.Start()
	s.runCampaign(candidate)

	candidate.ReplaceDisk(candidate.CopyDisk()) // A crash that loses every pending write.
	candidate.Start()
	s.stalledReplica, s.isDropped, s.isolated[oldLeader.Name()] = nil, nil, true
	s.runCampaign(candidate)
	s.submitRequests(candidate)
	s.exchangePackets(8)

	s.isolated = map[string]bool{candidate.Name(): true}
	s.runCampaign(oldLeader)
	s.requireConvergence()
}

// The remaining server cannot be elected alone until it knows that the removal is committed.
func TestLeaderThatRemovesItselfAnnouncesTheCommit(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 2)
	leader, follower := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)[0]
	leader.Core().RemoveMember(leader.Name(), func(err error) { require.NoError(t, err) })
	s.exchangePackets(8)
	leader.Kill()
	s.runTicks(100)
	if role := follower.Core().Status().Role; role != replication.RoleLeader {
		t.Errorf("the remaining server is a %s, expected a leader", role)
	}
}

func TestReadCompletesWhenTheOnlyFollowerIsRemoved(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 2)
	leader, follower := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)[0]
	s.isDropped = func(packet replicationtest.Packet) bool { return packet.Message.Raft.GetType() == pb.MsgHeartbeatResp }
	isComplete := false
	leader.Core().ReadIndex(func(err error) { isComplete = err == nil })
	leader.Core().RemoveMember(follower.Name(), func(err error) { require.NoError(t, err) })
	if s.runTicks(100); !isComplete {
		t.Error("the read did not complete")
	}
}
