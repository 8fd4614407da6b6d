package cluster

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"
)

// maxExitTime exceeds the default switchover_timeout by the time to close a store.
const maxExitTime = 2 * time.Second

// stopReplica requires that the replica exits by itself after SIGTERM.
func stopReplica(c *Cluster, replica *Node) {
	startTime := time.Now()
	replica.Stop(stopTimeout)
	if duration := time.Since(startTime); duration > maxExitTime {
		c.Fail("%v took %v to exit, expected at most %v", replica, duration, maxExitTime)
	}
}

// switchoverFaults each begin shortly before or after the SIGTERM of the replica stopped, and return their heal.
var switchoverFaults = map[string]func(t *Task, stopped, peer *Node) (heal func()){
	"stop-peer":          func(t *Task, _, peer *Node) func() { stopReplica(t.Cluster, peer); return peer.Start },
	"kill-peer":          func(_ *Task, _, peer *Node) func() { peer.Kill(); return peer.Start },
	"power-loss-of-peer": func(t *Task, _, peer *Node) func() { t.cutPowerOf(peer); return peer.Start },
	"pause-peer":         func(_ *Task, _, peer *Node) func() { return peer.Pause() },
	"hang-disk-of-peer":  func(_ *Task, _, peer *Node) func() { return peer.HangDisk() },
	"slow-disk-of-peer":  func(_ *Task, _, peer *Node) func() { return peer.SlowDisk(time.Second, 100) },
	"fill-disk-of-peer":  func(_ *Task, _, peer *Node) func() { return peer.FillDisk() },
	"cut-mirror":         func(t *Task, stopped, peer *Node) func() { return t.Partition([]*Node{stopped}, []*Node{peer}) },
	"isolate-stopped":    func(t *Task, stopped, _ *Node) func() { return t.Partition([]*Node{stopped}, t.Servers) },
	"isolate-peer":       func(t *Task, _, peer *Node) func() { return t.Partition([]*Node{peer}, t.Servers) },
	"fence":              func(t *Task, _, _ *Node) func() { go fenceHost(t); return func() {} },
	"kill-leader":        func(t *Task, _, _ *Node) func() { leader := t.FindLeader(); leader.Kill(); return leader.Start },
	"stop-leader": func(t *Task, _, _ *Node) func() {
		leader := t.FindLeader()
		leader.Stop(stopTimeout)
		return leader.Start
	},
	"reboot-other-daemons": rebootOtherDaemons,
}

// rebootOtherDaemons stops every daemon but stopped at nearly the same time, and reboots their machines.
func rebootOtherDaemons(t *Task, stopped, _ *Node) (heal func()) {
	var group sync.WaitGroup
	var starts []func()
	for _, daemon := range t.ListDaemons() {
		if daemon != stopped {
			delay := DrawDuration(t.Random, 500*time.Millisecond)
			starts = append(starts, daemon.Start)
			group.Go(func() {
				time.Sleep(delay)
				daemon.Stop(stopTimeout)
				rebootMachine(daemon)
			})
		}
	}
	group.Wait()
	return joinActions(starts...)
}

// rebootMachine discards the runtime directory and the unflushed writes of a node that is down.
func rebootMachine(n *Node) { n.disk = n.copyDisk(true) }

// stopReplicaDuringFault overlaps one switchover with a fault. Either may come first.
func stopReplicaDuringFault(t *Task, faultName string) {
	t.WaitUntilSettled()
	pair := Choose(t.Random, t.Units...)
	index := t.Random.IntN(len(pair))
	stopped, peer := pair[index], pair[1-index]
	stopDelay, faultDelay := DrawDuration(t.Random, 200*time.Millisecond), DrawDuration(t.Random, 400*time.Millisecond)
	var group sync.WaitGroup
	group.Go(func() {
		time.Sleep(stopDelay)
		stopReplica(t.Cluster, stopped)
		if t.Random.IntN(2) == 0 {
			rebootMachine(stopped)
		}
	})
	time.Sleep(faultDelay)
	heal := switchoverFaults[faultName](t, stopped, peer)
	group.Wait()
	actions := []func(){heal, stopped.Start}
	for _, index := range t.Random.Perm(len(actions)) {
		t.HoldFault()
		actions[index]()
	}
}

// runOnPair runs scenario on one mirrored unit, with one seed for every 12 of TestSeeds.
func runOnPair(t *testing.T, scenario func(*Cluster)) {
	MarkParallel(t)
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/12); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{Seed: seed, ReplicaCounts: []int{2}}, scenario)
		})
	}
}

func TestSwitchoverDuringFaults(t *testing.T) {
	faultNames := slices.Sorted(maps.Keys(switchoverFaults))
	runOnPair(t, func(c *Cluster) {
		c.AddImage()
		c.AddImage()
		for _, index := range c.NewRandom().Perm(len(faultNames)) {
			c.RunOperation(Operation{Run: func(t *Task) { stopReplicaDuringFault(t, faultNames[index]) }})
		}
	})
}

func TestPairThatStopsTogetherSurvivesLossOfEitherDisk(t *testing.T) {
	runOnPair(t, func(c *Cluster) {
		c.AddImage()
		random, pair := c.NewRandom(), c.Units[0]
		addSecondary := c.RemoveReplica(pair[1]) // The leader then polls the replicas at different times.
		time.Sleep(time.Second + DrawDuration(random, time.Second))
		addSecondary()
		for range 8 {
			c.WaitUntilSettled()
			time.Sleep(DrawDuration(random, time.Second))
			var group sync.WaitGroup
			for _, replica := range pair {
				group.Go(func() { stopReplica(c, replica) })
			}
			for range 20 { // Each commit makes the leader plan at once, with the statuses that it has.
				c.CreateImage().Delete()
				time.Sleep(10 * time.Millisecond)
			}
			group.Wait()
			time.Sleep(DrawDuration(random, 3*time.Second))
			lost := Choose(random, pair...)
			lost.ReplaceDisk(lost.NewEmptyDisk())
			for _, replica := range pair {
				replica.Start()
			}
		}
	})
}
