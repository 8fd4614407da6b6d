package cluster

import (
	"testing"
	"time"
)

// findRoles returns the replicas of a settled pair.
func (c *Cluster) findRoles(pair []*Node) (primary, secondary *Node) {
	c.WaitUntilSettled()
	if first, _ := c.FindReplica(pair[0]); first.IsPrimary {
		return pair[0], pair[1]
	}
	return pair[1], pair[0]
}

// startIdleGuest returns a guest that has a layout of its first block, and sends no request by itself.
func (c *Cluster) startIdleGuest() *Guest {
	guest, err := c.CreateImage().TakeOver(c.Hosts[0])
	c.RequireSuccess(err)
	guest.Save(guest.Image.GetSpan(0, 1))
	return guest
}

func (g *Guest) requireSaveWithin(maxDuration time.Duration) {
	startTime := time.Now()
	if isSaved := g.Save(g.Image.GetSpan(0, 1)); !isSaved || time.Since(startTime) > maxDuration {
		g.Image.cluster.Fail("the write took %v (saved: %t), expected at most %v", time.Since(startTime), isSaved, maxDuration)
	}
}

func TestFailedPrimaryPausesGuestsBriefly(t *testing.T) {
	runOnPair(t, func(c *Cluster) {
		guest, random := c.startIdleGuest(), c.NewRandom()
		for range 4 {
			primary, _ := c.findRoles(c.Units[0])
			time.Sleep(time.Second + DrawDuration(random, time.Second))
			primary.Kill()
			guest.requireSaveWithin(500 * time.Millisecond)
			primary.Start()

			primary, _ = c.findRoles(c.Units[0])
			time.Sleep(time.Second + DrawDuration(random, time.Second))
			resume := primary.Pause()
			guest.requireSaveWithin(1500 * time.Millisecond)
			resume()
		}
	})
}

// The status that the leader has of the secondary is from before both exits.
func TestPairThatIsKilledTogetherSurvivesLossOfEitherDisk(t *testing.T) {
	runOnPair(t, func(c *Cluster) {
		c.AddImage()
		random := c.NewRandom()
		for range 4 {
			primary, secondary := c.findRoles(c.Units[0])
			time.Sleep(DrawDuration(random, time.Second))
			primary.Kill()
			secondary.Kill()
			time.Sleep(DrawDuration(random, 3*time.Second))
			lost := Choose(random, primary, secondary)
			lost.ReplaceDisk(lost.NewEmptyDisk())
			primary.Start()
			secondary.Start()
		}
	})
}

func TestReplicaWhoseDiskHangsExitsAfterSIGTERM(t *testing.T) {
	const maxHungExitTime = 10 * time.Second // A disk counts as hung after 8 s.
	runOnPair(t, func(c *Cluster) {
		guest := c.startIdleGuest()
		for index := range 2 {
			primary, secondary := c.findRoles(c.Units[0])
			stopped, saved := []*Node{primary, secondary}[index], make(chan struct{})
			restore, startTime := stopped.HangDisk(), time.Now()
			go func() {
				defer close(saved)
				guest.requireSaveWithin(1500 * time.Millisecond)
			}()
			time.Sleep(100 * time.Millisecond)
			if stopped.Stop(2 * maxHungExitTime); time.Since(startTime) > maxHungExitTime {
				c.Fail("%v took %v to exit, expected at most %v", stopped, time.Since(startTime), maxHungExitTime)
			}
			<-saved
			restore()
			stopped.Start()
		}
	})
}
