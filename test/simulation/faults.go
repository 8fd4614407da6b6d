package simulation

import (
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
)

const (
	maxFaultDuration    = 2 * time.Second
	maxConcurrentFaults = 3
)

// faultSettings are drawn per seed, so that some runs are mostly faults and others mostly work.
type faultSettings struct {
	messageFaultProbability float64 // Of loss, and again of a long delay.
	stepFaultProbability    float64
	endTimes                []time.Duration // Of the node faults in progress.
}

func (s *simulation) enableFaults() {
	s.faults = faultSettings{
		messageFaultProbability: drawElement(s, []float64{0, 0.001, 0.004, 0.015}),
		stepFaultProbability:    drawElement(s, []float64{0.0002, 0.0005, 0.001, 0.003}),
	}
}

func (n *node) injectRandomFault() {
	if n.drawChance(n.faults.stepFaultProbability) {
		n.injectFault()
	}
}

// injectFaultSoon makes a fault of n likely at a step where random ones are too rare.
func (n *node) injectFaultSoon(probability float64) {
	if n.drawChance(probability) {
		n.schedule(n.drawDuration(3*networkLatency), n.injectFault)
	}
}

func (n *node) injectFault() {
	n.faults.endTimes = slices.DeleteFunc(n.faults.endTimes, func(end time.Duration) bool { return end <= n.now })
	if n.faults.stepFaultProbability == 0 || len(n.faults.endTimes) == maxConcurrentFaults {
		return
	}
	duration := n.drawDuration(maxFaultDuration)
	n.faults.endTimes = append(n.faults.endTimes, n.now+duration)
	switch percentile := n.random.IntN(100); {
	case percentile < 35:
		n.record("pause", n.name, duration)
		n.pausedUntil = n.now + duration
	case percentile < 65:
		n.record("partition", n.name, duration)
		n.partitionedUntil = n.now + duration
		n.unreachableNodes = slices.DeleteFunc(slices.Clone(n.nodes), func(*node) bool { return n.drawChance(0.3) })
	case percentile < 96:
		n.crashFor(duration)
	case percentile < 98:
		n.bootServersEmpty(duration)
	default:
		n.record("crash of all nodes")
		for _, victim := range n.nodes {
			victim.crashFor(n.drawDuration(duration + 1))
		}
	}
}

func (n *node) crashFor(duration time.Duration) {
	if len(n.processes) == 0 {
		return
	}
	n.record("crash", n.name, duration)
	n.crash()
	n.killProcesses()
	n.schedule(duration, n.start)
}

// bootServersEmpty restarts all servers without their disks, and after duration with them.
func (s *simulation) bootServersEmpty(duration time.Duration) {
	if s.servers[0].detachedDisk != nil || s.servers[founderIndex].restoredState != nil {
		return
	}
	s.record("all servers boot empty", duration)
	for _, v := range s.servers {
		v.crashFor(s.drawDuration(duration/2 + 1))
		v.detachedDisk = new(v.replica.CopyDisk())
		v.replica.ReplaceDisk(replicationtest.Disk{})
	}
	s.schedule(duration, func() {
		for _, v := range s.servers {
			if core := v.replica.Core(); core != nil && core.Status().Role != replication.RoleRecovering {
				s.reportFailure("%s takes part in a cluster that empty servers have founded", v.name)
			}
			v.crashFor(s.drawDuration(duration + 1))
			v.replica.ReplaceDisk(*v.detachedDisk)
			v.detachedDisk = nil
		}
	})
}
