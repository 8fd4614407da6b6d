package server

import (
	"context"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/identity"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/upgrade"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// resignTimeout bounds how long a stopping leader tries to transfer the leadership.
const resignTimeout = time.Second

// leadTerms runs a coordinator for each term that this server wins, until ctx ends or Raft stops.
func (s *server) leadTerms(ctx context.Context) {
	settings := coordinator.Config{
		Name: s.settings.Name, LeaseTime: s.settings.LeaseTime.Duration, RecallTimeout: s.settings.RecallTimeout.Duration,
		IdleFenceTimeout: s.settings.IdleFenceTimeout.Duration, MaxWait: companion.MaxWait,
		Recaller: s.nfs, Units: s.newUnitsConfig(), Logger: s.node.Logger, Metrics: coordinator.NewMetrics(s.node.Registry),
	}
	if s.settings.FaultInjection {
		settings.CopyGroupNumber = control.CopyGroupNumber
	}
	for ctx.Err() == nil {
		leader, err := s.raft.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		storeLeader := metastore.NewLeader(s.store, leader)
		if s.recordTrust(storeLeader) != nil {
			continue
		}
		if c, err := coordinator.Begin(settings, storeLeader, leader.LeaderlessTime()); err == nil {
			s.lead(c)
		}
	}
}

// recordTrust precedes the first BeginTerm after a 'server trust-disk'. It fails only if the term has ended.
func (s *server) recordTrust(leader *metastore.Leader) (err error) {
	state, command := leader.Clone(), metadata.MarkReplicaSetsUnverified{}
	if term := s.raft.Status().TrustedTerm; term != 0 && term >= state.Term() && state.CheckEnabled(command) == nil {
		_, err = metastore.Propose(leader, command)
	}
	return err
}

// lead returns when the term of c ends.
func (s *server) lead(c *coordinator.Coordinator) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(c.Run)
	group.Go(func() { s.nfs.Lead(c) })
	group.Go(func() { upgrade.Run(c.Context(), c, s.raft, s.node.Logger) })
	group.Go(func() { identity.Run(c.Context(), c.Leader, s.raft, c.Units, s.node.Logger) })
	group.Go(func() { c.Units.FollowAddresses(c.Context(), s.settings.ListUnitProcesses()) })
	s.coordinator.Store(c)
	defer s.coordinator.Store(nil)
	if err := s.bootstrap(c); err != nil {
		s.node.Logger.Warn("the next leader will finish creating the cluster", "error", err)
	}
	<-c.Context().Done()
}

// bootstrap adds the configured stock hosts, machines and units to a new cluster.
func (s *server) bootstrap(c *coordinator.Coordinator) error {
	if c.Clone().IsBootstrapped() {
		return nil
	}
	for _, host := range s.settings.StockHosts {
		command := metadata.PutHost{Name: host.Name, Stock: true, InitiatorName: host.InitiatorName}
		for _, network := range host.Networks {
			command.Addresses = append(command.Addresses, network.String())
		}
		if _, err := metastore.Propose(c.Leader, command); err != nil {
			return err
		}
	}
	if len(s.settings.Machines) > 0 || s.settings.Healing.EvictsWithoutSlot {
		if err := c.Healer.PutMachines(s.settings.Machines, s.settings.Healing); err != nil {
			return err
		}
	}
	if err := c.Units.AddInitialUnits(c.Context(), s.settings.Units); err != nil {
		return err
	}
	_, err := metastore.Propose(c.Leader, metadata.CompleteBootstrap{})
	return err
}

// resign transfers the leadership, if this server has it, to another server, which saves an election timeout.
func (s *server) resign() {
	if s.GetCoordinator() == nil || len(s.raft.Status().Members) == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), resignTimeout)
	defer cancel()
	leader, err := s.raft.WaitForLeadership(ctx)
	if err == nil {
		err = leader.TransferLeadership(ctx)
	}
	if err != nil {
		s.node.Logger.Info("stopping without a successor", "error", err)
	}
}

// GetCoordinator returns nil unless this server leads.
func (s *server) GetCoordinator() *coordinator.Coordinator {
	if c := s.coordinator.Load(); c != nil && c.Context().Err() == nil {
		return c
	}
	return nil
}

// GetRaftStatus returns this server's view of the leader and the members.
func (s *server) GetRaftStatus() replication.Status { return s.raft.Status() }

// GetHistory implements companiond.Leadership.
func (s *server) GetHistory() base.History { return s.store.GetHistory() }

// RecordForeignHost implements companiond.Leadership.
func (s *server) RecordForeignHost(host string, history base.HistoryID) {
	s.foreignHosts.Record(host, history)
}

func (s *server) getRemoteLeaderAddress() string {
	if leader := s.raft.Status().Leader; leader.Name != s.settings.Name {
		return leader.NFSAddress
	}
	return ""
}
