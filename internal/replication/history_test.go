package replication_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
	"github.com/fencefs/fencefs/internal/require"
)

// upgradeCommand gives a historyList without an id the history upgradedHistory.
const upgradeCommand = "upgrade"

var upgradedHistory = base.History{ID: 7, IsUpgraded: true}

type historyBackup struct {
	History  base.History
	Commands []string
}

// historyList is a commandList that is also a replication.HistoryRecorder.
type historyList struct {
	*commandList
	history base.History
}

func newHistoryList(list *commandList, backup historyBackup) *historyList {
	list.commands = slices.Clone(backup.Commands)
	return &historyList{list, backup.History}
}

func (l *historyList) BeginHistory(history base.History) { l.history = history }

func (l *historyList) GetHistory() base.History {
	if l.history.ID == base.NoHistoryID && slices.Contains(l.getCommands(), upgradeCommand) {
		return upgradedHistory
	}
	return l.history
}

func (l *historyList) Snapshot() io.WriterTo {
	encoded, _ := json.Marshal(historyBackup{l.history, l.getCommands()})
	return bytes.NewReader(encoded)
}

func (l *historyList) Restore(snapshot io.Reader) error {
	var backup historyBackup
	err := json.NewDecoder(snapshot).Decode(&backup)
	l.history, l.commands = backup.History, backup.Commands
	return err
}

// detachDisks leaves every server running on an empty disk, in a history of which nothing is known yet.
// The result stops the servers and gives them their disks back.
func (s *simulation) detachDisks() (disks []replicationtest.Disk, attachDisks func()) {
	acknowledged, leaders := s.acknowledged, s.leaders
	s.acknowledged, s.leaders = nil, map[base.Term]string{}
	for _, replica := range s.replicas {
		disks = append(disks, replica.CopyDisk())
		replica.ReplaceDisk(replicationtest.Disk{})
	}
	s.startAll()
	return disks, func() {
		s.acknowledged, s.leaders = acknowledged, leaders
		for index, replica := range s.replicas {
			replica.ReplaceDisk(disks[index])
		}
	}
}

func (s *simulation) startAll() {
	for _, replica := range s.replicas {
		replica.Start()
	}
}

// bootWithoutDisks runs random steps on empty disks, on which an operator may found history.
func (s *simulation) bootWithoutDisks(history base.History) {
	_, attachDisks := s.detachDisks()
	isFounding := s.random.IntN(2) == 0
	for range 2000 {
		s.runRandomStep(s.submitRequests)
		if founder := s.replicas[0].Core(); isFounding && founder != nil {
			_ = founder.Bootstrap(history) // It fails until every server has answered, and once the cluster exists.
		}
	}
	if !isFounding && len(s.leaders) > 0 {
		s.t.Fatalf("empty servers elected %v", s.leaders)
	}
	attachDisks()
}

// raiseTerm elects count further leaders.
func (s *simulation) raiseTerm(count int) {
	for range count {
		s.findReplicas(replication.RoleLeader)[0].Start()
		s.requireConvergence()
	}
}

func (s *simulation) requireForeignPeer(observer, foreignPeer *replicationtest.Replica, history base.HistoryID) {
	s.t.Helper()
	expected := []replication.ForeignPeer{{Name: foreignPeer.Name(), History: history}}
	if actual := observer.Core().Status().ForeignPeers; !slices.Equal(actual, expected) {
		s.t.Fatalf("%s lists the foreign peers %v, expected %v", observer.Name(), actual, expected)
	}
}

func TestEmptyServersWaitForBootstrap(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5} {
		s := newSimulation(t, 1, size)
		_, attachDisks := s.detachDisks()
		for _, replica := range s.replicas {
			replica.CutPower()
		}
		s.startAll()
		s.runTicks(500)
		for _, replica := range s.replicas {
			status := replica.Core().Status()
			if status.Recovery == nil || !strings.Contains(status.Recovery.Reason, "fencefs bootstrap") {
				t.Fatalf("one of %d empty servers has the status %+v, expected it to wait for bootstrap", size, status)
			}
			err := replica.Core().TrustDisk()
			if err == nil {
				t.Fatal("TrustDisk founded a cluster")
			}
		}
		attachDisks()
		s.requireConvergence()
	}
}

func TestBootstrapNeedsEveryServerBlank(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	founder, other := s.replicas[0], s.replicas[2]
	requireRefusal := func(expected error) {
		t.Helper()
		s.runTicks(20)
		err := founder.Core().Bootstrap(base.History{ID: 2})
		if !errors.Is(err, expected) {
			t.Fatalf("Bootstrap returned %v, expected %v", err, expected)
		}
	}
	requireRefusal(replication.ErrClusterExists)
	disks, _ := s.detachDisks()
	other.ReplaceDisk(disks[2])
	requireRefusal(replication.ErrPeersSilent)
	other.Start()
	requireRefusal(replication.ErrClusterExists)
}

func TestBootstrapResumesAfterAPowerLossAtAnyStep(t *testing.T) {
	t.Parallel()
	for stepCount := range 40 {
		s := newBlankSimulation(t, 1, 3)
		s.runTicks(10)
		require.NoError(t, s.replicas[0].Core().Bootstrap(base.History{ID: 1}))
		for range stepCount {
			for _, replica := range s.replicas {
				s.tick(replica)
			}
			s.exchangePackets(1)
		}
		for _, replica := range s.replicas {
			replica.CutPower()
		}
		s.startAll()
		s.runTicks(10)
		err := s.replicas[0].Core().Bootstrap(base.History{ID: 2})
		if err != nil && !errors.Is(err, replication.ErrClusterExists) {
			t.Fatal(err)
		}
		s.requireConvergence()
	}
}

// The two empty servers could be ones that were far ahead of the founder, and have booted without their disks.
func TestEmptyServersJoinOnlyAFounderThatAnOperatorStarted(t *testing.T) {
	t.Parallel()
	s := newBlankSimulation(t, 1, 3)
	s.runTicks(10)
	founder := s.replicas[0]
	require.NoError(t, founder.Core().Bootstrap(base.History{ID: 1}))
	s.isolated[founder.Name()] = true
	s.runTicks(10)
	clear(s.isolated)
	s.startAll()
	s.runTicks(300)
	if len(s.leaders) > 0 {
		t.Fatalf("the servers elected %v", s.leaders)
	}
	s.bootstrap(base.History{ID: 2})
}

// The founder and one follower are no quorum of five, so the founding needs the empty servers.
func TestEmptyServersJoinAFounderWhoseLogAFollowerHas(t *testing.T) {
	t.Parallel()
	for founderIndex := range 2 { // Both orders of their member ids.
		s := newBlankSimulation(t, 1, 5)
		s.runTicks(10)
		founder, follower := s.replicas[founderIndex], s.replicas[1-founderIndex]
		require.NoError(t, founder.Core().Bootstrap(base.History{ID: 1}))
		s.isolated[founder.Name()] = true
		s.runTicks(10)
		follower.ReplaceDisk(founder.CopyDisk())
		for _, replica := range s.replicas {
			if replica != founder {
				replica.Start()
			}
		}
		clear(s.isolated)
		s.runTicks(300)
		if len(s.leaders) == 0 {
			t.Fatalf("the cluster that %s founds has elected no leader", founder.Name())
		}
		s.requireConvergence()
	}
}

// The foreign peer's log is longer than the cluster's and has a higher term. Raft
// alone would elect it, or take its commit index for an acknowledgement.
func TestForeignPeerCountsInNoQuorumAndGivesNoTerm(t *testing.T) {
	t.Parallel()
	for name, oldHistory := range map[string]base.History{"with id": {ID: 1}, "version 1": {}} {
		t.Run(name, func(t *testing.T) {
			s := newBlankSimulation(t, 1, 3)
			s.bootstrap(oldHistory)
			s.raiseTerm(5)
			disks, _ := s.detachDisks()
			s.bootstrap(base.History{ID: 2})
			leader, followers := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)
			foreignPeer, term := followers[0], leader.Core().Status().Term
			foreignPeer.ReplaceDisk(disks[slices.Index(s.replicas, foreignPeer)])
			foreignPeer.Start()
			s.runTicks(300)
			foreignCommands := s.states[foreignPeer.Name()].getCommands()
			s.requireForeignPeer(leader, foreignPeer, oldHistory.ID)
			if status := leader.Core().Status(); status.Term != term || status.Role != replication.RoleLeader {
				t.Fatalf("the leader of term %d became a %s in term %d", term, status.Role, status.Term)
			}

			followers[1].Kill()
			leader.Core().Propose([]byte("unsaved"), func(_ any, err error) {
				if err == nil {
					t.Error("a command was committed by the leader and a foreign peer")
				}
			})
			s.runTicks(300)
			if !slices.Equal(s.states[foreignPeer.Name()].getCommands(), foreignCommands) || len(s.findReplicas(replication.RoleLeader)) > 0 {
				t.Fatal("a foreign peer applied a command, or took part in an election")
			}
			foreignPeer.ReplaceDisk(replicationtest.Disk{})
			s.requireConvergence()
			if foreignPeers := leader.Core().Status().ForeignPeers; len(foreignPeers) > 0 {
				t.Errorf("foreign peers = %v after the disk was emptied", foreignPeers)
			}
		})
	}
}

// A backup is restored on server 0. Server 1 is empty, and server 2 keeps the history of the backup.
func TestRestoreBesideAServerOfThePredecessor(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	backup := historyBackup{base.NewSuccessorHistory(base.History{ID: 1}), s.acknowledged}
	s.raiseTerm(3)
	disks, _ := s.detachDisks()
	s.backups, s.acknowledged = map[string]historyBackup{"server0": backup}, backup.Commands
	s.replicas[0].InitialTerm = 2
	s.replicas[2].ReplaceDisk(disks[2])
	s.startAll()
	s.runTicks(300)
	leader := s.findReplicas(replication.RoleLeader)[0]
	s.submitRequests(leader)
	s.runTicks(10)
	s.requireForeignPeer(leader, s.replicas[2], 1)
	if commands := s.states["server1"].getCommands(); len(commands) != len(backup.Commands)+1 || !hasPrefix(commands, backup.Commands) {
		t.Fatalf("the empty server has the commands %v, expected %v and one more", commands, backup.Commands)
	}
	s.replicas[2].ReplaceDisk(replicationtest.Disk{})
	s.requireConvergence()
}

func TestEmptyServerJoinsNeitherOfTwoUnrelatedHistories(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	disks, _ := s.detachDisks()
	s.bootstrap(base.History{ID: 2})
	s.replicas[0].ReplaceDisk(disks[0])
	s.replicas[1].ReplaceDisk(replicationtest.Disk{})
	s.startAll()
	s.runTicks(300)
	empty := s.replicas[1].Core()
	err := empty.TrustDisk()
	if recovery := empty.Status().Recovery; err == nil || !strings.Contains(recovery.Reason, "different histories") {
		t.Fatalf("TrustDisk returned %v, and the recovery is %+v", err, recovery)
	}
}

// The proof has a low term and a short log, so any disk of the real history would cover it.
func TestProofOfAnotherHistoryProvesNothing(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	s.raiseTerm(3)
	_, attachDisks := s.detachDisks()
	s.bootstrap(base.History{ID: 2})
	attachDisks()
	s.replicas[0].Start()
	if role := s.replicas[0].Core().Status().Role; role != replication.RoleRecovering {
		t.Fatalf("role = %s, expected %s", role, replication.RoleRecovering)
	}
	s.requireConvergence()
}

func TestVersion1ClusterReceivesItsHistoryThroughTheLog(t *testing.T) {
	t.Parallel()
	s := newBlankSimulation(t, 1, 3)
	s.bootstrap(base.History{})
	leader, followers := s.findReplicas(replication.RoleLeader)[0], s.findReplicas(replication.RoleFollower)
	followers[0].Kill()
	leader.Core().Propose([]byte(upgradeCommand), func(_ any, err error) { require.NoError(t, err) })
	s.runTicks(10)
	s.requireConvergence()
	for _, replica := range s.replicas {
		replica.CutPower()
		replica.Start()
		if history := replica.Core().Status().History; history.ID != upgradedHistory.ID {
			t.Errorf("%s has the history %v, expected %v", replica.Name(), history.ID, upgradedHistory.ID)
		}
	}
	s.requireConvergence()
}

func TestServerOfAnOldReleaseIsRefused(t *testing.T) {
	t.Parallel()
	for _, history := range []base.History{{}, upgradedHistory} {
		s := newBlankSimulation(t, 1, 3)
		s.bootstrap(history)
		core := s.findReplicas(replication.RoleLeader)[0].Core()
		sender := s.findReplicas(replication.RoleFollower)[0].Name()
		core.Step(replication.Message{From: replication.NewMemberID(sender), IsOutdated: true, RecoveryRequest: &replication.RecoveryRequest{Nonce: 1}})
		isRefused := slices.Equal(core.Status().ForeignPeers, []replication.ForeignPeer{{Name: sender, IsOutdated: true}})
		if !isRefused {
			t.Errorf("the outdated server was not refused in history %v", history.ID)
		}
	}
}

func TestHistoryAndDiskIDSurviveARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s, _ := c.waitForLeader()
	describeNode := func() string { return fmt.Sprint(s.node.Status().History.ID, s.node.GetDiskID(newMember(0))) }
	before := describeNode()
	s.stop()
	c.startServers(s)
	if after := describeNode(); after != before || s.node.Status().History.ID == base.NoHistoryID {
		t.Errorf("history and disk id were %s, and are %s after a restart", before, after)
	}
}
