package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/wait"
)

// addressCheckInterval exceeds the time after which a new leader knows which replicas are silent.
const addressCheckInterval = 1500 * time.Millisecond

// followAddresses records the configured addresses of the nodes that have moved to them, until the term of c ends.
func (s *server) followAddresses(c *coordinator.Coordinator) {
	ctx, logLimiter := c.Context(), rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, addressCheckInterval) {
		err := errors.Join(s.adoptMemberAddresses(ctx), c.Units.AdoptAddresses(ctx, s.settings.Units))
		if err != nil && ctx.Err() == nil {
			logLimiter.Do(func() { s.node.Logger.Warn("cannot adopt a configured address", "error", err) })
		}
	}
}

// adoptMemberAddresses relies on Raft dialing the configured address: a member that is caught up answers there.
func (s *server) adoptMemberAddresses(ctx context.Context) error {
	for _, configured := range s.listConfiguredMembers() {
		if !slices.ContainsFunc(s.raft.Status().Members, func(member replication.MemberStatus) bool {
			return member.Name == configured.Name && member.RaftAddress != configured.RaftAddress && member.IsCaughtUp
		}) {
			continue
		}
		leader, err := s.raft.WaitForLeadership(ctx)
		if err == nil {
			err = leader.AddMember(ctx, configured)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *server) listConfiguredMembers() (members []replication.Member) {
	for _, peer := range s.settings.Peers {
		members = append(members, replication.Member{Name: peer.Name, RaftAddress: peer.RaftAddress, NFSAddress: peer.NFSAddress, AdminAddress: peer.AdminAddress})
	}
	return members
}
