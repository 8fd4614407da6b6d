package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const (
	allPackets   = ""
	requestsOnly = "ct direction original"
	repliesOnly  = "ct direction reply"
	largePackets = " meta length > 1500"
)

// selectNodes returns the nodes that currently have the named part in the cluster.
func (n *network) selectNodes(part string) []*localcluster.Node {
	replicas := testcluster.CallAdmin(n.Cluster, admin.GetStatus, admin.Empty{}).Units[0].Replicas
	primary := replicas[slices.IndexFunc(replicas, func(replica admin.UnitReplica) bool { return replica.IsPrimary })]
	return map[string][]*localcluster.Node{
		"leader": {n.GetLeader()}, "primary": {n.FindNode(primary.Name)}, "host": n.Agents[:1],
		"hosts": n.Agents, "units": n.Units, "clients": slices.Concat(n.Agents, n.Units), "all": n.Nodes(),
	}[part]
}

func TestGuestsContinueThroughAPartialPartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ node, peers, condition string }{
		"LeaderFromHosts":         {"leader", "hosts", allPackets},
		"LeaderFromHostsOneWay":   {"leader", "hosts", repliesOnly},
		"LeaderFromUnitsOneWay":   {"leader", "units", requestsOnly},
		"LeaderFromHostsAndUnits": {"leader", "clients", allPackets},
		"LargePacketsOfLeader":    {"leader", "all", largePackets},
		"LargePacketsOfPrimary":   {"primary", "all", largePackets},
		"LargeRepliesToHost":      {"host", "all", repliesOnly + largePackets},
	} {
		t.Run(name, func(t *testing.T) {
			runInNamespace(t, func() {
				n := openNetwork(t)
				n.dropPackets(nil, nil, test.condition) // Connections are tracked from their start.
				n.startWithGroupIDs()
				running := n.startGuest()

				n.dropPackets(n.selectNodes(test.node)[0], n.selectNodes(test.peers), test.condition)
				startTime := time.Now()
				started := n.startGuest()
				running.WaitForProgress()
				t.Logf("both guests had saved writes %v after the fault", time.Since(startTime))
				n.RequireHealthy()
				n.verifyGuests(started, n.startGuest())

				n.heal()
				n.verifyGuests(running, n.startGuest())
				n.requireNoFence()
			})
		})
	}
}
