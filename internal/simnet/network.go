// Package simnet is an in-memory TCP network for a testing/synctest bubble.
//
// A Host is a machine with one IP address, and a Process owns sockets on it.
// Connections behave like those of Linux: a cut link delays bytes and reports
// nothing, the kernel of a killed process still sends what that has written,
// and a machine that has lost power resets its old connections once it is back.
package simnet

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	minLatency    = 50 * time.Microsecond
	latencyJitter = 200 * time.Microsecond
	// maxRetransmissionDelay bounds the backoff after which a connection notices that its link is restored.
	maxRetransmissionDelay = 3 * time.Second
	// keepaliveInterval is the default of package net.
	keepaliveInterval  = 15 * time.Second
	firstEphemeralPort = 32768
)

// Network connects hosts. All methods of the package are safe for concurrent use.
type Network struct {
	mutex sync.Mutex // Guards every mutable field in the package.
	hosts map[netip.Addr]*Host
	links map[[2]*Host]link // By sender and receiver.
	// stalled lists the connections whose next segment has found no route.
	stalled []*conn
}

// link is the sum of the faults of one direction between two hosts.
type link struct {
	cutCount int
	maxDelay time.Duration
}

// Host is one machine.
type Host struct {
	network *Network
	address netip.Addr
	random  *rand.Rand // Decides the latencies of what the host sends.

	isPoweredOff bool
	dialCount    int
	listeners    map[uint16]*listener
	conns        []*conn // Those that its kernel knows.
}

// NewNetwork returns a network without hosts.
func NewNetwork() *Network {
	return &Network{hosts: map[netip.Addr]*Host{}, links: map[[2]*Host]link{}}
}

// AddHost adds a running machine, which takes ownership of random.
func (n *Network) AddHost(address netip.Addr, random *rand.Rand) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hosts[address] = &Host{network: n, address: address, random: random, listeners: map[uint16]*listener{}}
	return n.hosts[address]
}

// CutLink drops every packet from sender to receiver until restore is called. Cuts may overlap.
func (n *Network) CutLink(sender, receiver *Host) (restore func()) {
	return n.addFault(sender, receiver, link{cutCount: 1})
}

// DelayLink adds a random delay of up to maxDelay to every segment from sender to receiver until restore is called.
func (n *Network) DelayLink(sender, receiver *Host, maxDelay time.Duration) (restore func()) {
	return n.addFault(sender, receiver, link{maxDelay: maxDelay})
}

func (n *Network) addFault(sender, receiver *Host, fault link) (restore func()) {
	add := func(sign int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		key := [2]*Host{sender, receiver}
		n.links[key] = link{n.links[key].cutCount + sign*fault.cutCount, n.links[key].maxDelay + time.Duration(sign)*fault.maxDelay}
		n.resumeStalled()
	}
	add(1)
	return func() { add(-1) }
}

// resumeStalled schedules the retransmissions of the connections that have a route again.
func (n *Network) resumeStalled() {
	n.stalled = slices.DeleteFunc(n.stalled, func(c *conn) bool {
		if len(c.unsent) > 0 && !c.host.hasRoute(c.peer.host) {
			return false
		}
		var backoff time.Duration
		if len(c.unsent) > 0 {
			backoff = min(time.Since(c.unsent[0].sendTime), maxRetransmissionDelay)
		}
		time.AfterFunc(c.host.drawDuration(backoff), c.deliverSegments)
		return true
	})
}

func (h *Host) hasRoute(receiver *Host) bool {
	return !h.isPoweredOff && !receiver.isPoweredOff && h.network.links[[2]*Host{h, receiver}].cutCount == 0
}

func (h *Host) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit) + 1))
}

func (h *Host) drawLatency(receiver *Host) time.Duration {
	return minLatency + h.drawDuration(latencyJitter+h.network.links[[2]*Host{h, receiver}].maxDelay)
}

// StartProcess powers h on if it is off, and returns a process without sockets.
func (h *Host) StartProcess() *Process {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isPoweredOff = false
	h.network.resumeStalled()
	p := &Process{host: h}
	p.changed.L = &h.network.mutex
	return p
}
