package replication_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/replication"
)

func TestConcurrentProposalsReceiveTheirOwnResults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	indexes, failures := make([]any, 500), make([]error, 500)
	leaderServer, _ := c.retryOnLeader(func(leader *replication.Leader) error {
		var group sync.WaitGroup
		for number := range indexes {
			group.Go(func() {
				indexes[number], failures[number] = leader.StartProposal(t.Context(), fmt.Append(nil, number))()
			})
		}
		group.Wait()
		return errors.Join(failures...)
	})
	commands := leaderServer.state.getCommands()
	for number, index := range indexes {
		if actual := commands[index.(int)]; actual != fmt.Sprint(number) {
			t.Errorf("proposal %d received the result of command %q", number, actual)
		}
	}
	c.waitForConvergence(commands)
}

func TestPartitionedLeaderAnswersNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForConvergence(c.commitCommands(3))
	oldServer, oldLeader := c.waitForLeader()
	oldServer.gate.Hold()
	if err := oldLeader.ReadIndex(t.Context()); !errors.Is(err, replication.ErrNotLeader) {
		t.Errorf("ReadIndex without a quorum returned %v, expected ErrNotLeader", err)
	}
	<-oldLeader.Context().Done()
	commands := c.commitCommands(3)
	oldServer.gate.Release()
	c.waitForConvergence(commands)
	if _, err := oldLeader.StartProposal(t.Context(), []byte("stale"))(); !errors.Is(err, replication.ErrNotLeader) {
		t.Errorf("Propose in an old term returned %v, expected ErrNotLeader", err)
	}
}

func TestProcessRestartNeedsOnlyAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	commands := c.commitCommands(60)
	c.waitForConvergence(commands)
	for _, s := range c.servers {
		s.stop()
	}
	c.startServers(c.servers[:2]...)
	c.waitForConvergence(commands)
}

func TestPowerLossOfAllServers(t *testing.T) {
	t.Parallel()
	cutPower := func(c *cluster) (commands []string) {
		commands = c.commitCommands(60)
		c.waitForConvergence(commands)
		for _, s := range c.servers {
			s.stop()
			c.removeDirectories(s.config.RuntimeDirectory)
		}
		return commands
	}
	t.Run("AllReturn", func(t *testing.T) {
		c := startCluster(t, 3)
		commands := cutPower(c)
		c.startServers(c.servers...)
		c.waitForConvergence(commands)
	})
	t.Run("OperatorTrustsTwoDisks", func(t *testing.T) {
		c := startCluster(t, 3)
		commands := cutPower(c)
		c.startServers(c.servers[:2]...)
		for _, s := range c.servers[:2] {
			c.checkError(s.node.TrustDisk(t.Context()))
		}
		c.waitForConvergence(commands)
	})
}

func TestTrustedTermOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForConvergence(c.commitCommands(3))
	for _, s := range c.servers {
		s.stop()
	}
	trusted := c.servers[0]
	c.removeDirectories(trusted.config.RuntimeDirectory)
	c.startServers(trusted)
	c.checkError(trusted.node.TrustDisk(t.Context()))
	c.waitUntil("the recovery has ended", func() bool { return trusted.node.Status().Recovery == nil })
	trusted.stop()
	c.startServers(trusted)
	if status := trusted.node.Status(); status.TrustedTerm == 0 {
		t.Fatalf("the status is %+v, expected a trusted term", status)
	}
}

func TestFollowerReturnsWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		for _, hasProof := range []bool{false, true} {
			t.Run(fmt.Sprintf("isEmpty=%t,hasProof=%t", isEmpty, hasProof), func(t *testing.T) {
				c, backup := startCluster(t, 3), t.TempDir()
				c.waitForConvergence(c.commitCommands(3))
				follower := c.selectFollower()
				if !isEmpty {
					follower.stop()
					c.checkError(os.CopyFS(backup, os.DirFS(follower.config.DataDirectory)))
					c.startServers(follower)
				}
				commands := c.commitCommands(60)
				c.waitForConvergence(commands)
				follower.stop()
				c.removeDirectories(follower.config.DataDirectory)
				if !hasProof {
					c.removeDirectories(follower.config.RuntimeDirectory)
				}
				c.checkError(os.CopyFS(follower.config.DataDirectory, os.DirFS(backup)))
				c.startServers(follower)
				c.waitForConvergence(commands)
			})
		}
	}
}

func TestReplaceLeaderWithNewServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	commands := c.commitCommands(60)
	c.startServers(c.addServer(4))
	oldServer, _ := c.retryOnLeader(func(leader *replication.Leader) error { return leader.AddMember(t.Context(), newMember(3)) })
	c.waitForConvergence(commands)
	c.waitUntil("the old leader is removed", func() bool {
		leaderServer, leader := c.waitForLeader()
		_ = leader.RemoveMember(t.Context(), oldServer.config.Name)
		return len(leaderServer.node.Status().Members) == 3
	})
	commands = c.commitCommands(3)
	oldServer.stop()
	c.waitForConvergence(commands)
}

func TestRemovalIsRefusedAsSoonAsAnotherDiskHangs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForConvergence(c.commitCommands(1))
	leaderServer, leader := c.waitForLeader()
	followers := slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s == leaderServer })
	followers[0].syncGate.Lock()
	defer followers[0].syncGate.Unlock()
	if leader.RemoveMember(t.Context(), followers[1].config.Name) == nil {
		t.Fatal("the only working follower was removed")
	}
	c.commitCommands(1)
	c.retryOnLeader(func(leader *replication.Leader) error {
		return leader.RemoveMember(t.Context(), followers[0].config.Name)
	})
}

func TestTransferLeadership(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	_, oldLeader := c.retryOnLeader(func(leader *replication.Leader) error { return leader.TransferLeadership(t.Context()) })
	if _, leader := c.waitForLeader(); leader.Term() <= oldLeader.Term() {
		t.Errorf("term is %d after a transfer in term %d", leader.Term(), oldLeader.Term())
	}
}

func TestRestoreFromBackup(t *testing.T) {
	t.Parallel()
	c, backup := newCluster(t, 3), []string{"saved"}
	for _, s := range c.servers {
		s.config.InitialTerm = 100
		c.checkError(c.startServer(s, &commandList{commands: slices.Clone(backup)}))
	}
	c.waitForConvergence(backup)
	if _, leader := c.waitForLeader(); leader.Term() <= 100 {
		t.Errorf("term is %d, expected more than InitialTerm", leader.Term())
	}
}

func TestSingleServerRefusesInvalidRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s, leader := c.waitForLeader()
	_, emptyCommandError := leader.StartProposal(t.Context(), nil)()
	for name, err := range map[string]error{
		"Propose of an empty command":   emptyCommandError,
		"RemoveMember of the last":      leader.RemoveMember(t.Context(), s.config.Name),
		"RemoveMember of an unknown":    leader.RemoveMember(t.Context(), "unknown"),
		"AddMember without an address":  leader.AddMember(t.Context(), replication.Member{Name: "server1"}),
		"TransferLeadership":            leader.TransferLeadership(t.Context()),
		"TrustDisk outside of recovery": s.node.TrustDisk(t.Context()),
	} {
		if err == nil {
			t.Errorf("%s succeeded", name)
		}
	}
	s.stop()
	if err := leader.ReadIndex(context.Background()); !errors.Is(err, replication.ErrStopped) {
		t.Errorf("ReadIndex after Run returned %v, expected ErrStopped", err)
	}
}

func TestCorruptSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	s, _ := c.waitForLeader()
	s.stop()
	paths, _ := filepath.Glob(filepath.Join(s.config.DataDirectory, "snapshots", "*"))
	content, err := os.ReadFile(paths[0])
	c.checkError(err)
	content[len(content)-5] ^= 1
	c.checkError(os.WriteFile(paths[0], content, 0o600))
	if err := c.startServer(s, new(commandList)); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("Open returned %v, expected a checksum error", err)
	}
}

func TestInvalidConnectionIsClosed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	const hello = "\x01\x00\x00\x00\x0d" + `{"version":1}`
	for name, testCase := range map[string]struct {
		role  pki.Role
		input string
	}{
		"HostCertificate":  {pki.RoleHost, hello},
		"UnknownVersion":   {pki.RoleServer, strings.Replace(hello, "1}", "9}", 1)},
		"OversizedFrame":   {pki.RoleServer, hello + "\x02\xff\xff\xff\xff"},
		"UnknownFrameType": {pki.RoleServer, hello + "\x63\x00\x00\x00\x00"},
		"WrongSender":      {pki.RoleServer, hello + "\x02\x00\x00\x00\x00"},
	} {
		config := c.authority.IssueCredentials(testCase.role, "other").NewClientConfig(pki.RoleServer, "")
		connection, err := tls.Dial("tcp", c.servers[0].config.Listener.Addr().String(), config)
		c.checkError(err)
		c.checkError(connection.SetDeadline(time.Now().Add(testTimeout)))
		_, _ = io.WriteString(connection, testCase.input)
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection stayed open", name)
		}
		_ = connection.Close()
	}
	c.commitCommands(1)
}

func TestLeaderReplacesADamagedSnapshot(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(path string) error{
		"Missing": os.Remove,
		"Corrupt": func(path string) error {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			content[len(content)-1] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			commands := c.commitCommands(3)
			c.waitForConvergence(commands)
			for _, s := range c.servers {
				paths, err := filepath.Glob(s.config.DataDirectory + "/snapshots/*.snapshot")
				c.checkError(err)
				c.checkError(damageFile(slices.Max(paths)))
			}
			follower := c.selectFollower()
			follower.stop()
			c.removeDirectories(follower.config.DataDirectory)
			c.startServers(follower)
			c.waitForConvergence(commands)
		})
	}
}

func TestServerIsAddedAgainAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	commands := c.commitCommands(3)
	c.waitForConvergence(commands)
	replaced := c.servers[2]
	replaced.stop()
	c.retryOnLeader(func(leader *replication.Leader) error { return leader.RemoveMember(t.Context(), replaced.config.Name) })
	c.removeDirectories(replaced.config.DataDirectory, replaced.config.RuntimeDirectory)
	replaced.config.Peers[2].RaftAddress = "spare"
	c.startServers(replaced)
	address, _ := c.addresses.LoadAndDelete(replaced.config.Name)
	c.addresses.Store("spare", address)
	c.retryOnLeader(func(leader *replication.Leader) error { return leader.AddMember(t.Context(), replaced.config.Peers[2]) })
	c.waitForConvergence(commands)
}

// The other servers restart on a configuration with the removed machine's address, and so does that machine.
func TestRemovedMachineIsNeitherDialedNorHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	commands := c.commitCommands(3)
	c.waitForConvergence(commands)
	removed := c.servers[2]
	removed.stop()
	c.retryOnLeader(func(leader *replication.Leader) error { return leader.RemoveMember(t.Context(), removed.config.Name) })
	spare := &server{config: removed.config}
	spare.config.DataDirectory, spare.config.RuntimeDirectory, spare.config.Peers = t.TempDir(), t.TempDir(), slices.Clone(removed.config.Peers)
	spare.config.Peers[2].RaftAddress, c.servers[2] = "spare", spare
	c.startServers(spare)
	address, _ := c.addresses.LoadAndDelete(spare.config.Name)
	c.addresses.Store("spare", address)
	c.retryOnLeader(func(leader *replication.Leader) error {
		return leader.AddMember(t.Context(), spare.config.Peers[2], newMember(2).RaftAddress)
	})
	c.waitForConvergence(commands)

	refusals := make(chan struct{}, 1)
	for _, s := range c.servers[:2] {
		s.stop()
		s.config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Value.String() == "refusing a server" {
				select {
				case refusals <- struct{}{}:
				default:
				}
			}
			return attribute
		}}))
	}
	c.removeDirectories(removed.config.RuntimeDirectory)
	c.startServers(c.servers[0], c.servers[1], removed)
	c.waitForConvergence(c.commitCommands(1))
	c.waitUntil("the removed machine is refused", func() bool { return len(refusals) > 0 })
}

// A server may truncate the entries after its stored commit index.
func TestRetainedMarkIsCommittedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, s := range c.servers {
		s.config.DropUnsynced = true
	}
	c.startServers(c.servers...)
	c.bootstrap()
	c.waitForConvergence(c.commitCommands(1))
	c.selectFollower().stop()
	commands := c.commitCommands(1)
	leaderServer, _ := c.retryOnLeader(func(leader *replication.Leader) error {
		return leader.RetainMark(t.Context(), leader.GetCommittedMark())
	})
	leaderServer.stop()
	for _, s := range c.servers {
		s.stop()
	}
	c.startServers(leaderServer)
	if applied := leaderServer.state.getCommands(); !hasPrefix(applied, commands) {
		t.Fatalf("the restarted leader has applied %d commands, expected %d", len(applied), len(commands))
	}
}

func TestMarkOnEveryServerNeedsNoSync(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForConvergence(c.commitCommands(1))
	leaderServer, leader := c.waitForLeader()
	mark := leader.GetCommittedMark()
	c.waitUntil("every server has the entry", func() bool {
		agreement, _ := leader.WatchAgreement(0, mark.Index)
		return agreement == replication.AgreementUnanimous
	})
	leaderServer.syncGate.Lock()
	defer leaderServer.syncGate.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c.checkError(leader.RetainMark(ctx, mark))
}
