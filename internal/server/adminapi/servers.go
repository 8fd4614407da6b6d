package adminapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/wait"
)

func (l leader) describeServers() []admin.Server {
	return convertSlice(l.raft.Status().Members, func(member replication.MemberStatus) admin.Server {
		role := replication.RoleFollower
		if member.Name == l.name {
			role = replication.RoleLeader
		} else if !member.IsVoter {
			role = replication.RoleLearner
		}
		return admin.Server{
			Peer:       config.Peer{Name: member.Name, NFSAddress: member.NFSAddress, RaftAddress: member.RaftAddress, AdminAddress: member.AdminAddress},
			Role:       string(role),
			IsCaughtUp: member.IsCaughtUp && member.IsVoter,
			MatchIndex: member.MatchIndex,
		}
	})
}

func (l leader) addServer(ctx context.Context, peer config.Peer) error {
	log, err := l.raft.WaitForLeadership(ctx)
	if err != nil {
		return err
	}
	member := replication.Member{Name: peer.Name, RaftAddress: peer.RaftAddress, NFSAddress: peer.NFSAddress, AdminAddress: peer.AdminAddress}
	if err = log.AddMember(ctx, member, l.state.ListRemovedAddresses(peer.Name)...); err != nil {
		return err
	}
	wait.Sleep(ctx, companion.ServerListLifetime+2*companion.HeartbeatInterval) // The hosts' former lists may name only servers that are removed next.
	// A sole server that returns on a disk from before the addition asks no other server.
	return l.Units.WaitForWitnesses(ctx)
}

func (l leader) removeServer(ctx context.Context, request admin.NameRequest) error {
	members := l.raft.Status().Members
	index := slices.IndexFunc(members, func(member replication.MemberStatus) bool { return member.Name == request.Name })
	if index < 0 {
		return admin.NewNotFoundError("server", request.Name)
	}
	log, err := l.raft.WaitForLeadership(ctx)
	if err == nil {
		err = log.CheckRemoval(ctx, request.Name) // A refusal must precede the changes below.
	}
	if err == nil {
		err = l.Units.PrepareServerRemoval(ctx)
	}
	if command := (metadata.RecordServerRemoval{Server: metadata.RemovedServer{Name: request.Name, RaftAddress: members[index].RaftAddress}}); err == nil && l.state.CheckEnabled(command) == nil {
		err = propose(l, command)
	}
	if err != nil {
		return err
	}
	return log.RemoveMember(ctx, request.Name)
}

func (c Config) trustDisk(ctx context.Context, request admin.NameRequest) (admin.Empty, error) {
	if request.Name != c.Name { // The client then tries the next server.
		return admin.Empty{}, newError(http.StatusServiceUnavailable, "this is %s, not %s", c.Name, request.Name)
	}
	return admin.Empty{}, c.Raft.TrustDisk(ctx)
}
