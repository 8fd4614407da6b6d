package cluster

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
)

const (
	// sickLatency is the most that an access to a sick disk takes, and maxPromptSave less than nearly every save on one.
	sickLatency   = 600 * time.Millisecond
	maxPromptSave = 100 * time.Millisecond
	// maxSickDelay is how long a sick disk may delay the guests of its unit.
	maxSickDelay = 15 * time.Second
)

func newSlotlessOptions(evicts bool, replicaCounts ...int) Options {
	hooks := deployment.Hooks{ConfigureServer: func(server *config.Server) { server.Healing.EvictsWithoutSlot = evicts }}
	return Options{Seed: *firstSeed, ReplicaCounts: replicaCounts, Hooks: hooks}
}

// runWithBusyGuest runs scenario on one unit. Its saveFor saves blocks for duration, and returns when the last delayed save ended.
func runWithBusyGuest(t *testing.T, options Options, scenario func(c *Cluster, saveFor func(time.Duration) time.Duration)) {
	MarkParallel(t)
	Run(t, options, func(c *Cluster) {
		guest := c.startIdleGuest()
		c.WaitUntilSettled()
		scenario(c, func(duration time.Duration) (delay time.Duration) {
			for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(50 * time.Millisecond) {
				saveTime := time.Now()
				timer := time.AfterFunc(time.Minute, func() { c.Fail("a save has taken a minute") })
				if !guest.Save(guest.Image.GetSpan(0, 1)) {
					c.Fail("a save has failed")
				}
				if timer.Stop(); time.Since(saveTime) > maxPromptSave {
					delay = time.Since(startTime)
				}
			}
			return delay
		})
	})
}

func (c *Cluster) requireWarning(expected string) {
	warnings := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Warnings
	if !slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, expected) }) {
		c.Fail("the warnings are %q, expected %q", warnings, expected)
	}
}

func (c *Cluster) requireInSync(replica *Node, isExpected bool) {
	if listed, _ := c.FindReplica(replica); listed.IsInSync != isExpected {
		c.Fail("%v is %+v, expected in sync: %t", replica, listed, isExpected)
	}
}

func TestSickReplicaIsEvictedUntilItsProbationEnds(t *testing.T) {
	slowDown := func(n *Node) func() { return n.SlowDisk(sickLatency, 100) }
	for name, test := range map[string]struct {
		isPrimary bool
		inject    func(*Node) func()
	}{"slow primary": {true, slowDown}, "slow secondary": {false, slowDown}, "hung primary": {true, (*Node).HangDisk}, "hung secondary": {false, (*Node).HangDisk}} {
		t.Run(name, func(t *testing.T) {
			runWithBusyGuest(t, newSlotlessOptions(true, 2), func(c *Cluster, saveFor func(time.Duration) time.Duration) {
				primary, victim := c.findRoles(c.Units[0])
				if test.isPrimary {
					victim = primary
				}
				for _, probation := range []time.Duration{5 * time.Second, 10 * time.Second} {
					restore := test.inject(victim)
					if delay := saveFor(25 * time.Second); delay > maxSickDelay {
						c.Fail("the guest was delayed for %v, expected at most %v", delay, maxSickDelay)
					}
					restore()
					saveFor(probation - 2*time.Second)
					c.requireInSync(victim, false)
					saveFor(10 * time.Second)
					c.requireInSync(victim, true)
				}
			})
		})
	}
}

func TestSickReplicaIsReplacedOnlyWithASlotAndWithoutAPause(t *testing.T) {
	runWithBusyGuest(t, Options{Seed: *firstSeed, Topology: &smallTopology}, func(c *Cluster, saveFor func(time.Duration) time.Duration) {
		_, secondary := c.findRoles(c.Units[0])
		defer secondary.SlowDisk(sickLatency, 100)()
		CallUntilSuccess(c, admin.PauseHealing, admin.Empty{})
		saveFor(maxSickDelay)
		c.requireInSync(secondary, true)

		spares := slices.Clone(c.Spares)
		for _, spare := range spares {
			spare.Kill()
		}
		saveFor(5 * time.Second)
		CallUntilSuccess(c, admin.ResumeHealing, admin.Empty{})
		saveFor(5 * time.Second)
		c.requireInSync(secondary, true)

		for _, spare := range spares {
			spare.Start()
		}
		if delay := saveFor(3 * healingTimeout); delay > maxSickDelay {
			c.Fail("the guest was delayed for %v, expected at most %v", delay, maxSickDelay)
		}
		c.requireReplacementCount(1)
		if _, isListed := c.FindReplica(secondary); isListed {
			c.Fail("%v is still a replica", secondary)
		}
	})
}

func TestProbationOutlastsTheLeader(t *testing.T) {
	runWithBusyGuest(t, newSlotlessOptions(true, 2), func(c *Cluster, saveFor func(time.Duration) time.Duration) {
		_, secondary := c.findRoles(c.Units[0])
		defer secondary.SlowDisk(sickLatency, 100)()
		saveFor(maxSickDelay)
		leader := c.FindLeader()
		leader.Kill()
		defer leader.Start()
		if delay := saveFor(20 * time.Second); delay > 3*time.Second {
			c.Fail("the guest was delayed until %v after the leader's exit", delay)
		}
		c.requireWarning(secondary.Name + " stays out of sync")
	})
}

func TestSlowPrimaryHandsOverButStaysInSyncWithoutASlot(t *testing.T) {
	runWithBusyGuest(t, newSlotlessOptions(false, 2), func(c *Cluster, saveFor func(time.Duration) time.Duration) {
		primary, _ := c.findRoles(c.Units[0])
		defer primary.SlowDisk(sickLatency, 100)()
		saveFor(8 * time.Second)
		c.requireWarning("replica " + primary.Name + " has a slow disk")
		saveFor(30 * time.Second)
		if listed, _ := c.FindReplica(primary); listed.IsPrimary || !listed.IsInSync || listed.DiskFlushSeconds < 0.1 {
			c.Fail("the slow replica is %+v, expected a secondary in sync", listed)
		}
	})
}

// The tests with real disks ignore the warnings about a disk's speed and space.
func TestHealthyDisksCauseNoWarning(t *testing.T) {
	runWithBusyGuest(t, newSlotlessOptions(false, 2), func(c *Cluster, saveFor func(time.Duration) time.Duration) {
		for range 10 {
			saveFor(2 * time.Second)
			if warnings := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Warnings; len(warnings) > 0 {
				c.Fail("the warnings are %q, expected none", warnings)
			}
		}
	})
}

func TestOverloadEvictsNobody(t *testing.T) {
	runWithBusyGuest(t, newSlotlessOptions(true, 2), func(c *Cluster, saveFor func(time.Duration) time.Duration) {
		eventCount := len(CallUntilSuccess(c, admin.ListEvents, admin.ListEventsRequest{}))
		defer joinActions(c.Units[0][0].SlowDisk(sickLatency, 100), c.Units[0][1].SlowDisk(sickLatency/2, 100))()
		saveFor(40 * time.Second)
		if events := CallUntilSuccess(c, admin.ListEvents, admin.ListEventsRequest{}); len(events) > eventCount {
			c.Fail("the overload caused %+v", events[eventCount:])
		}
	})
}

func TestSlowLinkIsNotBlamedOnADisk(t *testing.T) {
	runWithBusyGuest(t, newSlotlessOptions(true, 2), func(c *Cluster, saveFor func(time.Duration) time.Duration) {
		primary, secondary := c.findRoles(c.Units[0])
		defer c.DelayLinks([]*Node{primary}, []*Node{secondary}, 400*time.Millisecond)()
		saveFor(20 * time.Second)
		first, _ := c.FindReplica(primary)
		if second, _ := c.FindReplica(secondary); first.MirrorLinkSeconds < 0.05 || first.IsDiskSlow || second.IsDiskSlow || !second.IsInSync {
			c.Fail("the primary is %+v and the secondary %+v, expected only a slow link", first, second)
		}
	})
}

func TestSlowDiskOfUnmirroredUnitIsNamed(t *testing.T) {
	runWithBusyGuest(t, newSlotlessOptions(false, 1), func(c *Cluster, saveFor func(time.Duration) time.Duration) {
		defer c.Units[0][0].SlowDisk(sickLatency, 100)()
		saveFor(8 * time.Second)
		c.requireWarning("replica unit0a has a slow disk")
	})
}

func TestLeaderWithSlowDiskHandsOver(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{2}}, func(c *Cluster) {
		leader := c.FindLeader()
		defer leader.SlowDisk(300*time.Millisecond, 100)()
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		if !WaitUntil(ctx, func() bool { c.CreateImage().Delete(); return c.FindLeader() != leader }) {
			c.Fail("%v still leads", leader)
		}
	})
}

func TestUnitWithOneCopyIsUnhealthyAndGetsNoImages(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed}, func(c *Cluster) {
		requireNoImages := func() {
			time.Sleep(5 * time.Second)
			for range 4 {
				c.AddImage()
			}
			if status := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}); status.IsHealthy || status.Units[0].HomeFileCount > 0 {
				c.Fail("the status is %+v, expected an unhealthy one without files on unit0", status)
			}
		}
		replica := c.Units[0][1]
		replica.Kill()
		requireNoImages()
		replica.Start()
		c.WaitUntilSettled()
		defer c.RemoveReplica(replica)()
		requireNoImages()
		CallUntilSuccess(c, admin.AcknowledgeDisk, admin.NameRequest{Name: "unit0"})
		c.WaitUntilHealthy()
	})
}

func TestUnitLargerThanItsFileSystemIsNamed(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{2}}, func(c *Cluster) {
		if warnings := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Warnings; len(warnings) > 0 {
			c.Fail("a new cluster has the warnings %q", warnings)
		}
		replica := c.Units[0][1]
		replica.disk.store.SetAvailableBytes(uint64(unitSize / 4))
		defer replica.disk.store.SetAvailableBytes(uint64(config.TiB))
		time.Sleep(3 * time.Second)
		c.requireWarning("the file system of " + replica.Name + " has room for")
	})
}

// A switchover costs a loaded unit its second copy for minutes, and would not shorten a slow link.
func TestUnitFarSlowerThanTheOthersKeepsBothCopies(t *testing.T) {
	MarkParallel(t)
	Run(t, newSlotlessOptions(true, 2, 2, 2), func(c *Cluster) {
		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		for range c.Units {
			guest := c.startIdleGuest()
			group.Go(func() { WaitUntil(ctx, func() bool { return !guest.Save(guest.Image.GetSpan(0, 1)) }) })
		}
		primary, secondary := c.findRoles(c.Units[0])
		restore := c.DelayLinks([]*Node{primary}, []*Node{secondary}, 200*time.Millisecond)
		for endTime := time.Now().Add(20 * time.Second); time.Now().Before(endTime); time.Sleep(pollInterval) {
			c.requireInSync(primary, true)
			c.requireInSync(secondary, true)
		}
		restore()
		cancel()
		group.Wait()
		if laterPrimary, _ := c.findRoles(c.Units[0]); laterPrimary != primary {
			c.Fail("the primary is %v, expected %v", laterPrimary, primary)
		}
	})
}
