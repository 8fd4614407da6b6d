package cluster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/mutation"
)

// createImageOn returns an image without a guest whose home is unit.
func (c *Cluster) createImageOn(unit []*Node) *Image {
	for {
		image := c.CreateImage()
		if info := CallUntilSuccess(c, admin.GetImage, admin.NameRequest{Name: image.Name}); info.HomeUnit == unit[0].UnitName && !image.isStriped {
			return image
		}
		image.Delete()
	}
}

// takeOverAndSave returns a guest on host that has saved the first block of the image.
func (image *Image) takeOverAndSave(host *Host) *Guest {
	guest, err := image.TakeOver(host)
	image.cluster.RequireSuccess(err)
	if !guest.Save(image.GetSpan(0, 1)) {
		image.cluster.Fail("%v cannot save its first block", guest)
	}
	return guest
}

func TestTakeoverDoesNotWaitALeaseForAUnitThatIsDown(t *testing.T) {
	MarkParallel(t)
	for replicaCount := 1; replicaCount <= 2; replicaCount++ {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{Seed: 1, ReplicaCounts: []int{1, replicaCount}}, func(c *Cluster) {
				unaffected, stalled := c.createImageOn(c.Units[0]), c.createImageOn(c.Units[1])
				unaffected.takeOverAndSave(c.Hosts[0])
				old := stalled.takeOverAndSave(c.Hosts[0])
				var resumeActions []func()
				for _, replica := range c.Units[1] {
					resumeActions = append(resumeActions, replica.Pause())
				}
				heal, startTime := c.Partition([]*Node{c.Hosts[0].Node}, c.Servers), time.Now()
				if unaffected.takeOverAndSave(c.Hosts[1]); time.Since(startTime) > maxTakeoverTime {
					c.Fail("the takeover took %v, expected at most %v", time.Since(startTime), maxTakeoverTime)
				}
				time.AfterFunc(time.Second, joinActions(resumeActions...))
				successor := stalled.takeOverAndSave(c.Hosts[1])
				span, _ := stalled.Supersede(successor)
				time.AfterFunc(3*time.Second, heal)
				old.probeAfterTakeover(span)
			})
		})
	}
}

// A host that retires its key stalls all of its images, and the fence waits for the slow unit.
func TestSlowUnitMakesNoHostRetireItsKey(t *testing.T) {
	MarkParallel(t)
	for _, latency := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second, 7 * time.Second} {
		for slowIndex := range 3 {
			t.Run(fmt.Sprint(latency, "-", slowIndex), func(t *testing.T) {
				MarkParallel(t)
				Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{2, 1, 1}}, func(c *Cluster) {
					var uninvolvedGuests []*Guest
					for _, host := range c.Hosts {
						c.createImageOn(c.Units[slowIndex/2]).takeOverAndSave(host).StartLoad()
						uninvolvedGuests = append(uninvolvedGuests, c.createImageOn(c.Units[2]).takeOverAndSave(host))
					}
					defer c.ListReplicas()[slowIndex].SlowDisk(latency, 100)()
					for range 40 {
						time.Sleep(time.Second)
						for _, guest := range uninvolvedGuests {
							guest.requireSaveWithin(100 * time.Millisecond)
						}
					}
					c.requireNoRejoin()
				})
			})
		}
	}
}

// lateLoginProtections each keep a host from writing after a login that follows its fence.
const lateLoginProtections = mutation.RetireUnregisteredKey + "," + mutation.ConfirmRegistration

func TestEitherProtectionStopsALateLogin(t *testing.T) {
	MarkParallel(t)
	for _, protection := range []mutation.Protection{mutation.RetireUnregisteredKey, mutation.ConfirmRegistration} {
		t.Run(string(protection), func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{1}, DisabledProtection: protection}, NewRandomScenario(findOperations(t, "late-login")))
		})
	}
}

// requireHostCount expects that unit has a session and a registration of expected hosts, besides the two of the leader.
func (c *Cluster) requireHostCount(unit []*Node, expected int) {
	primary, _ := c.findRoles(unit)
	for _, name := range []string{"sessions", "registrations"} {
		if actual := primary.readMetric(name); actual != expected+2 {
			c.Fail("%v has %d %s, expected %d", primary, actual, name, expected+2)
		}
	}
}

func TestHostIsLoggedInOnlyAtTheUnitsOfItsOpenImages(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed}, func(c *Cluster) {
		used, other := c.Units[0], c.Units[1]
		image := c.createImageOn(used)
		image.takeOverAndSave(c.Hosts[0])
		c.requireHostCount(used, 1)
		c.requireHostCount(other, 0)

		// After a failover, the keys of the other hosts are dormant.
		leader := c.FindLeader()
		leader.Kill()
		leader.Start()
		c.WaitUntilSettled()
		destination, err := image.OpenGuest(c.Hosts[1], client.OpenOptions{Guest: true, Incoming: true})
		c.RequireSuccess(err)
		time.Sleep(time.Minute)
		c.requireHostCount(used, 2)
		source := image.Holder
		image.Supersede(destination)
		source.Stop()
		time.Sleep(time.Minute)
		c.requireHostCount(used, 1)

		// The promoted replica knows which keys are admitted, and which are dormant.
		primary, _ := c.findRoles(used)
		primary.Kill()
		primary.Start()
		destination.requireSaveWithin(time.Second)
		for _, host := range c.Hosts {
			image.StopGuests()
			image.takeOverAndSave(host)
		}
		c.requireHostCount(used, len(c.Hosts))
		c.requireHostCount(other, 0)
		c.requireNoRejoin()
	})
}

func (c *Cluster) requireNoRejoin() {
	for _, host := range c.Hosts {
		if connected, _, _ := host.WaitForClient(context.Background()); connected.Statistics().RejoinCount > 0 {
			c.Fail("%v has replaced its key", host)
		}
	}
}
