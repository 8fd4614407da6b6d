// Package network_test runs clusters through partial partitions.
package network_test

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const (
	namespaceVariable = "FENCEFS_TEST_IN_NETWORK_NAMESPACE"
	firstGroupID      = 54000
)

// runInNamespace runs test in a child process with a network namespace of its own, so that no rule reaches the machine.
func runInNamespace(t *testing.T, test func()) {
	t.Helper()
	if os.Getenv(namespaceVariable) != "" {
		testcluster.RunTool(t, exec.Command("ip", "link", "set", "lo", "up", "mtu", "9000", "gso_max_segs", "1"))
		test()
		return
	}
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("a network namespace needs root")
	}
	t.Parallel()
	for _, tool := range []string{"ip", "nft", "setpriv"} {
		testcluster.RequireTool(t, tool)
	}
	testcluster.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*testcluster.Timeout)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), namespaceVariable+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := child.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}

// network is a cluster whose nodes run under a group id each, by which packet filters tell them apart.
type network struct {
	*testcluster.Cluster
	t          *testing.T
	imageCount uint64
}

func openNetwork(t *testing.T) *network {
	return &network{Cluster: testcluster.Open(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2, AgentCount: 2}), t: t}
}

func (n *network) startWithGroupIDs() {
	for _, node := range n.Nodes() {
		node.Argv = append([]string{"setpriv", fmt.Sprint("--regid=", n.getGroupID(node)), "--clear-groups", "--pdeathsig=keep"}, node.Argv...)
	}
	n.StartAll()
	n.RequireHealthy()
}

func (n *network) getGroupID(node *localcluster.Node) int {
	return firstGroupID + slices.Index(n.Nodes(), node)
}

// dropPackets drops the packets that match condition on all connections between node and one of peers.
func (n *network) dropPackets(node *localcluster.Node, peers []*localcluster.Node, condition string) {
	var rules strings.Builder
	markConnections := func(dialer, listener *localcluster.Node) {
		if listener.Role != localcluster.RoleAgent {
			firstPort := netip.MustParseAddrPort(strings.TrimPrefix(listener.BaseURL, "http://")).Port()
			fmt.Fprintf(&rules, "meta skgid %d tcp dport %d-%d ct mark set 1; ", n.getGroupID(dialer), firstPort+1, firstPort+3)
		}
	}
	for _, peer := range peers {
		markConnections(node, peer)
		markConnections(peer, node)
	}
	testcluster.RunTool(n.t, exec.Command("nft", fmt.Sprintf(`table inet faults {
		chain output { type filter hook output priority 0; %s}
		chain input { type filter hook input priority 0; ct mark 1 %s drop; }
	}`, &rules, condition)))
}

func (n *network) heal() { testcluster.RunTool(n.t, exec.Command("nft", "delete table inet faults")) }

// startGuest returns a guest on the first host that has opened a new image, allocated extents and saved writes.
func (n *network) startGuest() *testcluster.Guest {
	n.imageCount++
	name := fmt.Sprint("vm", n.imageCount)
	n.CreateImage(name, config.GiB)
	guest := testcluster.StartGuest(n.t, n.Agents[0].NBDSocket, name, n.imageCount)
	guest.WaitForProgress()
	return guest
}

func (n *network) verifyGuests(guests ...*testcluster.Guest) {
	for _, guest := range guests {
		guest.WaitForProgress()
		guest.Stop()
		guest.VerifyAll(n.Agents[1].NBDSocket)
	}
}

func (n *network) requireNoFence() {
	for _, event := range testcluster.CallAdmin(n.Cluster, admin.ListEvents, admin.ListEventsRequest{}) {
		if event.Kind == "fence" {
			n.t.Errorf("%s was fenced: %s", event.Subject, event.Cause)
		}
	}
}
