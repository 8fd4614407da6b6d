package network_test

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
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

func TestStatusNamesADamagedPathUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ node, condition, expectedWarning string }{
		"Relayed":                 {"leader", allPackets, "it relays for host0"},
		"LargePacketsToTheLeader": {"leader", largePackets, "drops large packets"},
		"LargePacketsToAUnit":     {"primary", largePackets, "drops large packets"},
	} {
		t.Run(name, func(t *testing.T) {
			runInNamespace(t, func() {
				n := openNetwork(t)
				hasWarning := func() bool {
					return strings.Contains(strings.Join(testcluster.CallAdmin(n.Cluster, admin.GetStatus, admin.Empty{}).Warnings, "\n"), test.expectedWarning)
				}
				n.dropPackets(nil, nil, test.condition)
				n.startWithGroupIDs()
				n.dropPackets(n.selectNodes(test.node)[0], n.selectNodes("host"), test.condition)
				n.Agents[0].Kill() // Only a dial probes the path.
				require.NoError(t, n.Agents[0].Start())
				testcluster.WaitUntil(t, "the agent has a socket", func() bool {
					conn, err := new(net.Dialer).DialContext(t.Context(), "unix", n.Agents[0].NBDSocket)
					return err == nil && conn.Close() == nil
				})
				guest := n.startGuest()
				testcluster.WaitUntil(t, "status has the warning", hasWarning)
				n.heal()
				testcluster.WaitUntil(t, "the warning has ended", func() bool { return !hasWarning() })
				n.verifyGuests(guest)
			})
		})
	}
}
