// Package nfsclient is the NFSv4.2 client of fencefs's own hosts: a connection
// that follows the Raft leader, a session that survives its failover, and the
// operations that the public client needs. It caches nothing.
package nfsclient

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/tunnel"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/wait"
)

// Handler is the holder of the layouts and the key. Its methods must not block.
type Handler interface {
	// RecallLayout asks for a later Session.ReturnLayout.
	RecallLayout(recall Recall)
	// DescribeKey returns the contents of the next heartbeat. The key is 0 if there is none.
	DescribeKey() (base.Key, []companion.FlushWitness)
	// RevokeKey reports that the server no longer honours key.
	RevokeKey(key base.Key, cause error)
}

// Config describes a Connection.
type Config struct {
	Servers []string
	TLS     *tls.Config
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	// Owner is the client owner of EXCHANGE_ID (RFC 8881 §2.4).
	Owner   string
	Handler Handler
	// Attachments may be nil. The leader then counts every open attachment as live.
	Attachments AttachmentHandler
	// History is the one that an earlier process has joined, or nil.
	History *base.HistoryID
	// StoreHistory, if not nil, runs before the first request to a leader of a new history.
	StoreHistory func(HistoryChange) error
	// ObserveServers, if not nil, receives each new list of the servers' addresses. It must not block.
	ObserveServers func(addresses []string)
	Logger         *slog.Logger
}

// Connection carries calls to whichever server leads. A call that loses its
// transport is sent again on the next one, so it fails only when its context ends.
type Connection struct {
	config        Config
	lifetime      context.Context
	cancel        context.CancelCauseFunc
	monitorDone   chan struct{}
	servers       serverList
	dialer        tunnel.Dialer
	dialedServers sync.Map // A dialedServer by address.
	history       *historyBinding
	session       atomic.Pointer[Session] // The newest session, or nil.
	// isVersionChecked is set once a leader has passed checkClusterVersion.
	isVersionChecked atomic.Bool

	mutex       sync.Mutex
	leader      *oncrpc.Conn
	leaderEnded chan struct{} // Closed when leader is replaced.
}

// Dial connects to the leader, and waits for one to be elected until ctx ends.
func Dial(ctx context.Context, config Config) (*Connection, error) {
	c := &Connection{config: config, history: newHistoryBinding(config.History), monitorDone: make(chan struct{}), leaderEnded: make(chan struct{})}
	c.servers = serverList{configured: config.Servers, changed: make(chan struct{}, 1), observe: config.ObserveServers, leadersByFollower: map[string]string{}}
	c.dialer = tunnel.Dialer{DialDirect: config.Dial, TLS: config.TLS, ListRelays: c.servers.listFollowers}
	var err error
	c.leader, err = c.joinLeader(ctx)
	if err != nil {
		return nil, err
	}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	go c.followLeader()
	return c, nil
}

// Close fails all calls.
func (c *Connection) Close() {
	c.cancel(fs.ErrClosed)
	<-c.monitorDone
}

func (c *Connection) getLeader() (*oncrpc.Conn, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leader, c.leaderEnded
}

// call sends arguments until a leader answers.
func (c *Connection) call(ctx context.Context, procedure oncrpc.Procedure, arguments []byte) ([]byte, error) {
	for {
		leader, leaderEnded := c.getLeader()
		reply, err := leader.Call(ctx, procedure, arguments)
		if procedure.Program == companion.COMPANION_PROGRAM_PROGRAM_NUMBER &&
			companion.Status(xdr.NewDecoder(reply).Uint32()) == companion.ERR_NOT_LEADER {
			leader.Close()
		} else if !errors.Is(err, oncrpc.ErrClosed) {
			return reply, err
		}
		select {
		case <-leaderEnded:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-c.lifetime.Done():
			return nil, context.Cause(c.lifetime)
		}
	}
}

// callFunc performs one remote procedure call.
type callFunc func(ctx context.Context, procedure oncrpc.Procedure, arguments []byte) ([]byte, error)

func newCompanionClient(call callFunc) companion.Client {
	return func(ctx context.Context, number uint32, arguments io.WriterTo, result io.ReaderFrom) error {
		var encoder xdr.Encoder
		if _, err := arguments.WriteTo(&encoder); err != nil {
			return err
		}
		procedure := oncrpc.Procedure{Program: companion.COMPANION_PROGRAM_PROGRAM_NUMBER, Version: companion.Version, Number: number}
		reply, err := call(ctx, procedure, encoder)
		if err != nil {
			return err
		}
		return nfs.Unmarshal(reply, result)
	}
}

// followLeader sends heartbeats, and replaces a transport that fails or falls silent.
func (c *Connection) followLeader() {
	defer close(c.monitorDone)
	ticker := time.NewTicker(companion.HeartbeatInterval)
	defer ticker.Stop()
	leader, _ := c.getLeader()
	for c.lifetime.Err() == nil {
		if successor := c.checkLeader(leader); successor != nil {
			c.mutex.Lock()
			close(c.leaderEnded)
			c.leader, c.leaderEnded = successor, make(chan struct{})
			c.mutex.Unlock()
			leader.Close()
			leader = successor
			continue // The first heartbeat binds the back channel.
		}
		select {
		case <-c.lifetime.Done():
		case <-leader.Done():
		case <-ticker.C:
		}
	}
	leader.Close()
}

// checkLeader sends one heartbeat. If it fails, or for as long as it is
// overdue, checkLeader looks for a successor, so a leader that is only slow is kept.
func (c *Connection) checkLeader(leader *oncrpc.Conn) *oncrpc.Conn {
	unanswered, markAnswered := context.WithCancel(c.lifetime)
	defer markAnswered()
	go func() {
		if c.sendHeartbeat(leader) == nil {
			markAnswered()
		} else {
			leader.Close()
		}
	}()
	select {
	case <-unanswered.Done():
		return nil
	case <-leader.Done():
	case <-time.After(companion.FailoverTimeout):
	}
	for {
		successor, err := c.joinLeader(unanswered)
		if err == nil || unanswered.Err() != nil {
			return successor
		}
		c.config.Logger.Error("cannot connect to any server", "error", err)
		wait.Sleep(unanswered, time.Second)
	}
}

// sendHeartbeat returns nil if transport leads to the leader.
func (c *Connection) sendHeartbeat(transport *oncrpc.Conn) error {
	server := newCompanionClient(transport.Call)
	session := c.session.Load()
	if session == nil || session.IsExpired() {
		return c.checkLeadership(c.lifetime, server)
	}
	if err := session.bindTransport(c.lifetime, transport); err != nil {
		return err
	}
	key, witnesses := c.config.Handler.DescribeKey()
	err := server.SendHeartbeat(c.lifetime, session.ClientID, key, witnesses)
	switch {
	case errors.Is(err, companion.ERR_STALE_CLIENT):
		session.expire()
	case errors.Is(err, companion.ERR_KEY_REVOKED):
		c.config.Handler.RevokeKey(key, err)
	case errors.Is(err, companion.ERR_NOT_LEADER), errors.Is(err, oncrpc.ErrClosed):
		return err
	case c.servers.needsRefresh():
		return c.checkLeadership(c.lifetime, server)
	}
	return nil
}
