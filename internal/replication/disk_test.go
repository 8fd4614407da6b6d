package replication_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/require"
)

// Each read round makes the leader send an empty append to a follower that is behind.
func TestStalledFollowerQueuesBoundedWrites(t *testing.T) {
	t.Parallel()
	const roundCount = 10_000
	s := newSimulation(t, 1, 3)
	leader := s.findReplicas(replication.RoleLeader)[0]
	s.stalledReplica = s.findReplicas(replication.RoleFollower)[0]
	s.submitRequests(leader)
	for range roundCount {
		leader.Core().ReadIndex(func(err error) { require.NoError(t, err) })
		s.exchangePackets(3)
	}
	if count := s.stalledReplica.CountPendingWrites(); count == 0 || count > roundCount/2 {
		t.Errorf("%d writes are pending after %d read rounds, expected between 1 and %d", count, roundCount, roundCount/2)
	}
	s.stalledReplica = nil
	s.requireConvergence()
}
