package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/simnet"
)

// A healthy disk takes between these times per access.
const (
	minDiskLatency    = 20 * time.Microsecond
	diskLatencyJitter = 500 * time.Microsecond
)

// Node is one machine, which runs one program.
type Node struct {
	Name string
	// UnitName is that of the logical unit, for a replica.
	UnitName string

	cluster *Cluster
	address netip.Addr
	machine *simnet.Host
	random  *rand.Rand
	// run is the program. It returns once the context of its process has ended, or if it fails.
	run func(*Process) error
	// beforeExit is called at the last instant of each process.
	beforeExit func(isPowerLoss bool)

	disk      Disk
	diskCount int      // The number of directories that the node has had.
	process   *Process // Nil while the node is down.
	isClaimed bool
	// hasReplacedDisk makes the operator acknowledge the warning about an empty disk.
	hasReplacedDisk bool
	// restoreNotes are those of its latest restore.
	restoreNotes []string
	landings     []history.Landing // Of the unit processes that have ended.
	// The disk's faults outlast a process.
	slowDiskPercent int
	slowDiskLatency time.Duration
	isDiskHung      bool
}

// Process is one run of a node's program.
//
// Goroutines cannot be killed. A killed process instead loses its sockets, and continues on
// a disk that no successor uses, until it has obeyed the cancellation of its context.
type Process struct {
	Context context.Context
	Network *simnet.Process
	Disk    Disk
	Logger  *slog.Logger

	node     *Node
	cancel   context.CancelFunc
	exited   chan struct{}
	changed  sync.Cond // Signals the end of a pause, of a hung disk, or of the process.
	isPaused bool
	// service is what the program offers to this package: a *daemon.Node or a *client.Client. It is nil during the start.
	service any
}

// NewNode returns a machine with an empty disk, and without a program.
func (c *Cluster) NewNode(name string) *Node {
	n := &Node{Name: name, cluster: c, address: c.allocateAddress(), random: c.NewRandom(), beforeExit: func(bool) {}}
	n.machine = c.network.AddHost(n.address, splitRandom(n.random))
	n.disk = n.NewEmptyDisk()
	return n
}

func (n *Node) String() string { return n.Name }

func (n *Node) describe() deployment.Node {
	return deployment.Node{Name: n.Name, Address: n.address.String()}
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool { return n.process != nil }

// Start starts the program of a node that is down. It does not wait for readiness.
func (n *Node) Start() {
	n.cluster.LogEvent("start %v", n)
	p := &Process{Network: n.machine.StartProcess(), Disk: n.disk, node: n, exited: make(chan struct{})}
	p.Context, p.cancel = context.WithCancel(context.Background())
	p.Logger = slog.New(slog.NewTextHandler(p, nil)).With("node", n.Name)
	p.changed.L = new(sync.Mutex)
	n.process = p
	go func() {
		defer close(p.exited)
		if err := n.run(p); p.Context.Err() == nil {
			n.cluster.Fail("%v has exited: %v", n, err)
		}
	}()
}

// Kill is SIGKILL: the kernel closes the sockets, and keeps the unflushed writes and the runtime directory.
func (n *Node) Kill() {
	n.cluster.LogEvent("kill %v", n)
	n.endProcess(false)
}

// CutPower silences the machine, drops or tears its unflushed writes, and empties its runtime directory.
func (n *Node) CutPower() {
	n.cluster.LogEvent("cut the power of %v", n)
	n.endProcess(true)
}

// Stop is SIGTERM, followed by SIGKILL if the program has not exited within timeout.
func (n *Node) Stop(timeout time.Duration) {
	n.cluster.LogEvent("stop %v", n)
	n.process.cancel()
	select {
	case <-n.process.exited:
		n.endProcess(false)
	case <-time.After(timeout):
		n.Kill()
	}
}

func (n *Node) endProcess(isPowerLoss bool) {
	n.cluster.runAtQuiescence(func() {
		p := n.process
		n.disk = n.copyDisk(isPowerLoss)
		if isPowerLoss {
			p.Network.CutPower()
		} else {
			p.Network.Kill()
		}
		n.beforeExit(isPowerLoss)
		n.process = nil
		p.cancel()
		p.changed.Broadcast()
	})
}

// Pause blocks the process at its next network or disk call until resume is called. Unlike SIGSTOP, it does not stop its timers.
func (n *Node) Pause() (resume func()) {
	p := n.process
	setPaused := func(isPaused bool) {
		p.isPaused = isPaused
		p.Network.SetPaused(isPaused)
		p.changed.Broadcast()
	}
	setPaused(true)
	return n.cluster.logFault(fmt.Sprint("pause ", n), func() { setPaused(false) })
}

// SlowDisk adds up to latency to percent of the disk accesses until restore is called.
func (n *Node) SlowDisk(latency time.Duration, percent int) (restore func()) {
	n.slowDiskLatency, n.slowDiskPercent = latency, percent
	return n.cluster.logFault(fmt.Sprintf("slow %d%% of the disk accesses of %v by up to %v", percent, n, latency), func() { n.slowDiskPercent = 0 })
}

// HangDisk blocks each disk access until restore is called.
func (n *Node) HangDisk() (restore func()) {
	n.isDiskHung = true
	return n.cluster.logFault(fmt.Sprint("hang the disk of ", n), func() {
		if n.isDiskHung = false; n.process != nil {
			n.process.changed.Broadcast()
		}
	})
}

// CutLinks silently drops all packets from senders to receivers until restore is called.
func (c *Cluster) CutLinks(senders, receivers []*Node) (restore func()) {
	return c.logFault(fmt.Sprintf("cut the links from %v to %v", senders, receivers), injectLinkFaults(senders, receivers, c.network.CutLink))
}

// Partition is CutLinks in both directions.
func (c *Cluster) Partition(side, otherSide []*Node) (restore func()) {
	return c.logFault(fmt.Sprintf("partition %v from %v", side, otherSide),
		joinActions(injectLinkFaults(side, otherSide, c.network.CutLink), injectLinkFaults(otherSide, side, c.network.CutLink)))
}

// DelayLinks delays all packets from senders to receivers by up to maxDelay until restore is called.
func (c *Cluster) DelayLinks(senders, receivers []*Node, maxDelay time.Duration) (restore func()) {
	delayLink := func(sender, receiver *simnet.Host) func() { return c.network.DelayLink(sender, receiver, maxDelay) }
	return c.logFault(fmt.Sprintf("delay the links from %v to %v by up to %v", senders, receivers, maxDelay), injectLinkFaults(senders, receivers, delayLink))
}

func injectLinkFaults(senders, receivers []*Node, inject func(sender, receiver *simnet.Host) func()) (restore func()) {
	var restores []func()
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				restores = append(restores, inject(sender.machine, receiver.machine))
			}
		}
	}
	return joinActions(restores...)
}

func joinActions(actions ...func()) func() {
	return func() {
		for _, action := range actions {
			action()
		}
	}
}

// logFault logs the beginning of a fault, and returns heal with a record of its end.
func (c *Cluster) logFault(description string, heal func()) func() {
	c.LogEvent("%s", description)
	return func() {
		c.LogEvent("end of: %s", description)
		heal()
	}
}

func (p *Process) isAlive() bool { return p.node.process == p }

// waitForDisk takes the time of one disk access.
func (p *Process) waitForDisk() {
	if n := p.node; p.isAlive() {
		jitter := diskLatencyJitter
		if n.random.IntN(100) < n.slowDiskPercent {
			jitter += n.slowDiskLatency
		}
		time.Sleep(minDiskLatency + DrawDuration(n.random, jitter))
	}
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for p.isAlive() && (p.isPaused || p.node.isDiskHung) {
		p.changed.Wait()
	}
}

// Write adds log records to the trace, unless the process has been killed.
func (p *Process) Write(records []byte) (int, error) {
	if !p.isAlive() {
		return len(records), nil
	}
	if observe := p.node.cluster.observeLog; observe != nil {
		observe(string(records))
	}
	return os.Stdout.Write(records)
}

func (n *Node) allocateDirectory() string {
	n.diskCount++
	return filepath.Join(n.cluster.directory, fmt.Sprint(n.Name, ".", n.diskCount))
}
