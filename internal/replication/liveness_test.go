package replication_test

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/simnet"
)

// delayedList keeps the Core's goroutine for delay in each Apply, as an overloaded scheduler would.
type delayedList struct {
	commandList
	delay time.Duration
}

func (l *delayedList) Apply(commands ...[]byte) []any {
	time.Sleep(l.delay)
	return l.commandList.Apply(commands...)
}

// startVirtualNodes runs three nodes on the clock of a synctest bubble, until the test ends.
func startVirtualNodes(t *testing.T) (nodes []*replication.Node, states []*delayedList) {
	var peers []replication.Member
	getAddress := func(index int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + index)}) }
	for index := range 3 {
		peers = append(peers, replication.Member{Name: newMember(index).Name, RaftAddress: netip.AddrPortFrom(getAddress(index), 7000).String()})
	}
	network, authority := simnet.NewNetwork(), pkitest.NewAuthority(t)
	for index, peer := range peers {
		process := network.AddHost(getAddress(index), rand.New(rand.NewPCG(1, uint64(index)))).StartProcess()
		listener, err := process.Listen(peer.RaftAddress)
		require.NoError(t, err)
		credentials, state := authority.IssueCredentials(pki.RoleServer, peer.Name), new(delayedList)
		node, err := replication.Open(replication.Config{
			Name: peer.Name, Peers: peers, StateMachine: state, DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), LogFS: vfs.NewMem(),
			Listener: listener, Dial: process.DialContext, Random: rand.New(rand.NewPCG(2, uint64(index))),
			ServerTLS: credentials.NewServerConfig(pki.RoleServer),
			ClientTLS: func(name string) *tls.Config { return credentials.NewClientConfig(pki.RoleServer, name) },
		})
		require.NoError(t, err)
		var group sync.WaitGroup
		group.Go(func() { _ = node.Run(t.Context()) })
		t.Cleanup(group.Wait)
		nodes, states = append(nodes, node), append(states, state)
	}
	for nodes[0].Bootstrap(t.Context()) != nil {
		time.Sleep(replication.TickInterval)
	}
	time.Sleep(5 * time.Second)
	return nodes, states
}

func TestLeaderIsReplacedOnlyIfItsCoreStops(t *testing.T) {
	for delay, isReplaced := range map[time.Duration]bool{2500 * time.Millisecond: false, 5 * time.Second: true} {
		t.Run(delay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes, states := startVirtualNodes(t)
				canceled, cancel := context.WithCancel(t.Context())
				cancel()
				for index, node := range nodes {
					leader, err := node.WaitForLeadership(canceled)
					if err != nil {
						continue
					}
					states[index].delay = delay
					_, _ = leader.StartProposal(t.Context(), []byte("command"))() // Only the term matters.
					time.Sleep(5 * time.Second)
					if term := node.Status().Term; (term > leader.Term()) != isReplaced {
						t.Errorf("term %d became %d, expected a change: %v", leader.Term(), term, isReplaced)
					}
					return
				}
				t.Fatal("no node leads")
			})
		})
	}
}
