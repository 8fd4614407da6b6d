package replication_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/replication"
)

const testTimeout = 45 * time.Second

// cluster runs Nodes on real sockets and files. A member's RaftAddress is its
// name, which dial resolves, so that a restarted server can use a new port.
type cluster struct {
	t         testing.TB
	authority *pkitest.Authority
	servers   []*server
	addresses sync.Map
}

type server struct {
	config replication.Config
	gate   netfault.Gate
	state  *commandList
	node   *replication.Node // Nil while stopped.
	stop   func()

	syncGate sync.RWMutex // Its disk hangs while this is locked.
}

func newCluster(t testing.TB, size int) *cluster {
	c := &cluster{t: t, authority: pkitest.NewAuthority(t)}
	for range size {
		c.addServer(size)
	}
	return c
}

func startCluster(t testing.TB, size int) *cluster {
	c := newCluster(t, size)
	c.startServers(c.servers...)
	c.bootstrap()
	return c
}

func (c *cluster) bootstrap() {
	c.t.Helper()
	c.waitUntil("the cluster is founded", func() bool { return c.servers[0].node.Bootstrap(c.t.Context()) == nil })
}

func newMember(index int) replication.Member {
	name := fmt.Sprint("server", index)
	return replication.Member{Name: name, RaftAddress: name, NFSAddress: name + ":2049"}
}

func (c *cluster) addServer(peerCount int) *server {
	s, name := &server{}, newMember(len(c.servers)).Name
	credentials := c.authority.IssueCredentials(pki.RoleServer, name)
	s.config = replication.Config{
		Name: name, DataDirectory: c.t.TempDir(), RuntimeDirectory: c.t.TempDir(),
		SnapshotLogBytes: 16 << 10, RetainedEntryCount: 8, DropUnsynced: len(c.servers) == 1,
		Logger:    slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
		ServerTLS: credentials.NewServerConfig(pki.RoleServer),
		ClientTLS: func(peerName string) *tls.Config { return credentials.NewClientConfig(pki.RoleServer, peerName) },
		Dial: func(ctx context.Context, network, peerName string) (net.Conn, error) {
			address, isRunning := c.addresses.Load(peerName)
			if !isRunning {
				return nil, errors.New("the server is stopped")
			}
			return s.gate.DialContext(ctx, network, address.(string))
		},
	}
	for index := range peerCount {
		s.config.Peers = append(s.config.Peers, newMember(index))
	}
	c.servers = append(c.servers, s)
	return s
}

func (c *cluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) startServers(servers ...*server) {
	c.t.Helper()
	for _, s := range servers {
		c.checkError(c.startServer(s, new(commandList)))
	}
}

func (c *cluster) startServer(s *server, state replication.StateMachine) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.checkError(err)
	s.state, _ = state.(*commandList)
	s.config.StateMachine, s.config.Listener = state, s.gate.WrapListener(listener)
	node, err := replication.Open(s.config)
	if err != nil {
		listener.Close()
		return err
	}
	node.SetSyncGate(&s.syncGate)
	c.addresses.Store(s.config.Name, listener.Addr().String())
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	s.node, s.stop = node, sync.OnceFunc(func() {
		c.addresses.Delete(s.config.Name)
		cancel()
		s.node = nil
		c.checkError(<-result)
	})
	c.t.Cleanup(s.stop)
	return nil
}

func (c *cluster) removeDirectories(directories ...string) {
	for _, directory := range directories {
		c.checkError(os.RemoveAll(directory))
	}
}

func (c *cluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// findLeader returns the leader with the highest term, or nils.
func (c *cluster) findLeader() (leaderServer *server, leader *replication.Leader) {
	canceled, cancel := context.WithCancel(context.Background())
	cancel()
	for _, s := range c.servers {
		if s.node == nil {
			continue
		}
		if candidate, err := s.node.WaitForLeadership(canceled); err == nil && (leader == nil || candidate.Term() > leader.Term()) {
			leaderServer, leader = s, candidate
		}
	}
	return leaderServer, leader
}

// retryOnLeader calls request until it succeeds, and returns the leader on which it did.
func (c *cluster) retryOnLeader(request func(*replication.Leader) error) (leaderServer *server, leader *replication.Leader) {
	c.t.Helper()
	c.waitUntil("a leader completes the request", func() bool {
		leaderServer, leader = c.findLeader()
		return leader != nil && request(leader) == nil
	})
	return leaderServer, leader
}

// commitCommands commits count commands, and returns the leader's list afterwards.
func (c *cluster) commitCommands(count int) []string {
	c.t.Helper()
	var leaderServer *server
	for index := range count {
		leaderServer, _ = c.retryOnLeader(func(leader *replication.Leader) error {
			_, err := leader.StartProposal(c.t.Context(), fmt.Appendf(nil, "term %d command %0500d", leader.Term(), index))()
			return err
		})
	}
	return leaderServer.state.getCommands()
}

func (c *cluster) waitForLeader() (*server, *replication.Leader) {
	c.t.Helper()
	return c.retryOnLeader(func(leader *replication.Leader) error { return leader.ReadIndex(c.t.Context()) })
}

func (c *cluster) selectFollower() *server {
	leaderServer, _ := c.waitForLeader()
	return c.servers[(slices.Index(c.servers, leaderServer)+1)%len(c.servers)]
}

// waitForConvergence waits until the running servers are the voters and their lists start with expected.
func (c *cluster) waitForConvergence(expected []string) {
	c.t.Helper()
	c.waitUntil("every server is a voter with all commands", func() bool {
		leaderServer, _ := c.findLeader()
		if leaderServer == nil {
			return false
		}
		leaderStatus := leaderServer.node.Status()
		return !slices.ContainsFunc(c.servers, func(s *server) bool {
			if s.node == nil {
				return false
			}
			status := s.node.Status()
			isVoter := status.Role == replication.RoleFollower || status.Role == replication.RoleLeader
			return !isVoter || status.AppliedIndex < leaderStatus.AppliedIndex || expected != nil && !hasPrefix(s.state.getCommands(), expected)
		})
	})
}
