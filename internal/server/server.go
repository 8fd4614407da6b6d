// Package server assembles a metadata server: the Raft replica of the metadata,
// the coordinator of each term that it leads, and the front ends over that.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/tunnel"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/adminapi"
	"github.com/fencefs/fencefs/internal/server/companiond"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/identity"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/nfsd"
	"github.com/fencefs/fencefs/internal/server/units"
)

// heapBallastSize bytes count as live, so a server with little metadata collects
// garbage only after that much mediated I/O. They are never touched, and so never
// resident. A higher GOGC would instead multiply the memory of a large extent map.
const heapBallastSize = 64 << 20

type server struct {
	settings config.Server
	node     *daemon.Node
	secret   []byte
	gate     *netfault.Gate // nil without fault injection.
	disk     slowDisk
	store    *metastore.Store
	raft     *replication.Node
	nfs      *nfsd.Server
	// restoredTerm is the term of the restore file, or 0 without one.
	restoredTerm base.Term

	coordinator  atomic.Pointer[coordinator.Coordinator] // nil unless this server leads.
	foreignHosts identity.ForeignHosts
}

func newServer(settings config.Server, node *daemon.Node) (*server, error) {
	secret, err := pki.LoadSecret(settings.SecretFile)
	return &server{settings: settings, node: node, secret: secret}, err
}

// Run serves until ctx ends, and then returns nil, or until the server fails.
func Run(ctx context.Context, settings config.Server, node *daemon.Node) error {
	defer runtime.KeepAlive(make([]byte, heapBallastSize))
	s, err := newServer(settings, node)
	if err != nil {
		return err
	}
	if err := s.claimDataDirectory(); err != nil {
		return err
	}
	if settings.FaultInjection {
		s.gate = &netfault.Gate{}
		node.Mux.Handle("/faults/network", s.gate)
		node.Mux.Handle(slowDiskPath, &s.disk)
	}
	raftListener, err := s.listen("raft_address", settings.RaftAddress)
	if err != nil {
		return err
	}
	defer raftListener.Close()
	nfsListener, err := s.listen("nfs_address", settings.NFSAddress)
	if err != nil {
		return err
	}
	defer nfsListener.Close()
	adminListener, err := s.listen("admin_address", settings.AdminAddress)
	if err != nil {
		return err
	}
	defer adminListener.Close()
	if err := s.openReplica(raftListener); err != nil {
		return err
	}
	return s.serve(ctx, nfsListener, adminListener)
}

func (s *server) openReplica(listener net.Listener) error {
	var peers []replication.Member
	for _, peer := range s.settings.Peers {
		peers = append(peers, replication.Member{Name: peer.Name, RaftAddress: peer.RaftAddress, NFSAddress: peer.NFSAddress, AdminAddress: peer.AdminAddress})
	}
	credentials := s.node.Credentials
	state, err := s.loadInitialState()
	if err != nil {
		return err
	}
	s.store, s.restoredTerm = metastore.NewStore(state), state.Term()
	s.store.ObservePanic = s.newPanicObserver()
	s.raft, err = replication.Open(replication.Config{
		Name: s.settings.Name, Peers: peers, StateMachine: s.store, InitialTerm: s.restoredTerm,
		DataDirectory: s.node.DataDirectory, RuntimeDirectory: s.node.RuntimeDirectory,
		Listener: listener, Dial: s.newPeerDialer(peerDeliveryTimeout), DialForSnapshot: s.newPeerDialer(snapshotDeliveryTimeout),
		ServerTLS: credentials.NewServerConfig(pki.RoleServer),
		ClientTLS: func(name string) *tls.Config { return credentials.NewClientConfig(pki.RoleServer, name) },
		Logger:    s.node.Logger, Metrics: s.node.Registry, DropUnsynced: s.settings.FaultInjection,
		LogFS: s.node.Machine.LogFS, Random: s.node.Machine.NewRandom(), BeforeSync: s.disk.waitForSync,
	})
	return err
}

func (s *server) serve(stop context.Context, nfsListener, adminListener net.Listener) error {
	relay := &tunnel.Relay{DialDestination: s.dialForPeer, Logger: s.node.Logger}
	s.nfs = nfsd.New(nfsd.Config{
		ClusterID: s.deriveClusterID(), Credentials: s.node.Credentials, Store: s.store,
		GetLeaderAddress: s.getRemoteLeaderAddress, Dial: s.dial,
		Relay:        relay,
		NewCompanion: func(peer nfsd.Peer) oncrpc.Program { return companiond.NewProgram(s, peer.Host) },
		Logger:       s.node.Logger, Registerer: s.node.Registry,
	})
	adminConfig := adminapi.Config{
		Name: s.settings.Name, Raft: s.raft, Store: s.store, GetCoordinator: s.GetCoordinator, ForeignHosts: &s.foreignHosts, Logger: s.node.Logger,
		FounderName: slices.MinFunc(s.settings.Peers, func(a, b config.Peer) int { return strings.Compare(a.Name, b.Name) }).Name,
		CheckUnitsUnused: func(ctx context.Context) error {
			return s.newUnitsConfig().CheckUnused(ctx, s.settings.ListUnitProcesses())
		},
		CaptureOwnState: s.captureBackup,
	}
	for _, peer := range s.settings.Peers {
		adminConfig.PeerNames = append(adminConfig.PeerNames, peer.Name)
	}
	adminListener = tls.NewListener(adminListener, s.node.Credentials.NewServerConfig(pki.RoleAdmin, pki.RoleServer))
	s.node.Registry.MustRegister(adminapi.NewStatusCollector(adminConfig))
	s.node.SetReadinessCheck(s.checkReadiness)

	// Everything keeps running after stop has ended, until the leadership is handed over.
	running, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	defer context.AfterFunc(stop, func() {
		s.resign()
		cancel()
	})()
	group, ctx := errgroup.WithContext(running)
	group.Go(func() error { return s.raft.Run(ctx) })
	group.Go(func() error { return s.resolveConflicts(ctx) })
	group.Go(func() error { return s.protectBackups(ctx) })
	group.Go(func() error { return s.publishWarnings(ctx, relay) })
	group.Go(func() error { return s.nfs.Serve(ctx, nfsListener) })
	group.Go(func() error { return s.node.RunHTTPServer(ctx, adminListener, adminapi.NewHandler(adminConfig)) })
	if s.restoredTerm != 0 {
		group.Go(func() error { return s.removeRestoreFile(ctx) })
	}
	s.leadTerms(ctx)
	return group.Wait()
}

func (s *server) checkReadiness(context.Context) (err error) {
	status := s.raft.Status()
	if status.Recovery != nil {
		return errors.New("this server waits: " + status.Recovery.Reason)
	}
	if status.Conflict != nil {
		return errors.New("this server waits: " + status.Conflict.Reason)
	}
	if status.Leader.Name == "" {
		return errors.New("this server follows no leader")
	}
	s.store.View(func(state *metadata.State) {
		if !state.IsBootstrapped() {
			err = errors.New("the new cluster is waiting for its units")
		}
	})
	return err
}

func (s *server) newUnitsConfig() units.Config {
	return units.Config{
		Dial: s.newUnitDialer().DialContext, Secret: s.secret, Logger: s.node.Logger,
		NewTLSConfig:    func(name string) *tls.Config { return s.node.Credentials.NewClientConfig(pki.RoleUnit, name) },
		SuspendTimeout:  s.settings.LeaseTime.Duration,
		WitnessTime:     companion.HeartbeatInterval + companion.FailoverTimeout,
		ConfiguredUnits: s.settings.Units,
		KeepsReuseLog:   mutation.IsDisabled(mutation.StartArchive),
	}
}
