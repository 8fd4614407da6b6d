// Package nfsd is the NFSv4.1 and NFSv4.2 server (RFC 8881, RFC 7862) with the
// SCSI layout (RFC 8154). It admits connections, keeps session slots and back
// channels, checks arguments and permissions, and translates operations into
// metadata commands and coordinator calls. It holds no state that a failover
// needs. Files named op_*.go have the operations, by topic.
package nfsd

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/nfs/tunnel"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// Config is the environment of a Server.
type Config struct {
	// ClusterID is the same on every server of a cluster and differs between
	// clusters. Clients take servers with equal values for one server.
	ClusterID   string
	Credentials *pki.Credentials
	// Store is this server's replica, which lists the hosts.
	Store *metastore.Store
	// GetLeaderAddress returns the NFS address of the leader if that is another server, and otherwise "".
	GetLeaderAddress func() string
	// Dial connects to the leader, to relay a client.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Relay serves the connections that request a tunnel.
	Relay *tunnel.Relay
	// NewCompanion returns the companion program for a connection with a certificate.
	NewCompanion func(Peer) oncrpc.Program
	Logger       *slog.Logger
	Registerer   prometheus.Registerer // May be nil.
}

// Server serves NFS while its node leads, and relays stock clients to the leader otherwise.
type Server struct {
	config Config
	scope  atomic.Pointer[termScope]

	handshakes          *quota // Connections that are not yet identified, by source address.
	handshakeProcessors *semaphore.Weighted
	hosts               *hostBudgets
	warningRate         rate.Sometimes

	operationCounts *prometheus.CounterVec
	connectionCount prometheus.Gauge
	refusalCount    prometheus.Counter
}

// New returns a server that does not lead.
func New(config Config) *Server {
	metrics := promauto.With(config.Registerer)
	s := &Server{
		config:              config,
		handshakes:          newQuota(maxHandshakes, maxHandshakesPerAddress),
		handshakeProcessors: newHandshakeProcessors(),
		hosts:               &hostBudgets{connections: newQuota(maxConnections, maxConnectionsPerHost)},
		warningRate:         rate.Sometimes{First: 10, Interval: time.Second},
		operationCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "fencefs_nfs_operations_total", Help: "NFS operations run, by operation and status.",
		}, []string{"operation", "status"}),
		connectionCount: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "fencefs_nfs_connections", Help: "Admitted NFS connections, relayed ones included.",
		}),
		refusalCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "fencefs_nfs_refused_connections_total", Help: "NFS connections refused for their identity or a limit.",
		}),
	}
	if config.Registerer != nil {
		config.Registerer.MustRegister(s.hosts)
	}
	s.scope.Store(newTermScope())
	return s
}

// Serve accepts connections until ctx ends. It then closes listener, and returns once every connection has ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		transport, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { s.handleConnection(ctx, transport) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // Out of file descriptors, for example.
			s.warn("cannot accept an NFS connection", "error", err)
			time.Sleep(routePollInterval)
		}
	}
}

// Lead runs NFS requests on leader, and returns when its term ends.
func (s *Server) Lead(leader *coordinator.Coordinator) {
	t := s.beginTerm(leader)
	defer s.endTerm()
	pollUntil(leader.Context().Done(), leader.LeaseTime()/2, func() bool {
		t.maintainSessions()
		t.notifyLockWaiters(t.lockWaiters.listFiles()...) // A lock also ends with its client or lease.
		return false
	})
}

// RecallLayout implements coordinator.Recaller.
func (s *Server) RecallLayout(ctx context.Context, recall coordinator.Recall) error {
	t := s.getTerm()
	if t == nil {
		return coordinator.ErrTermEnded
	}
	return t.recallLayout(ctx, recall)
}

func (s *Server) recordOutcome(opcode nfsv4.NfsOpnum4, status nfsv4.Nfsstat4, err error) {
	name := strings.TrimPrefix(nfsv4.NfsOpnum4_name[opcode], "OP_")
	s.operationCounts.WithLabelValues(name, nfsv4.Nfsstat4_name[status]).Inc()
	if status == nfsv4.NFS4ERR_IO {
		s.warn("NFS operation failed", "operation", name, "error", err)
	}
}

// warn logs at a bounded rate, because clients cause these messages.
func (s *Server) warn(message string, attributes ...any) {
	s.warningRate.Do(func() { s.config.Logger.Warn(message, attributes...) })
}

// pollUntil calls isSatisfied every interval until it returns true or done is closed.
func pollUntil(done <-chan struct{}, interval time.Duration, isSatisfied func() bool) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for !isSatisfied() {
		select {
		case <-ticker.C:
		case <-done:
			return
		}
	}
}
