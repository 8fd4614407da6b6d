package cluster

import (
	"sync"
	"testing"
	"time"
)

// maxTakeoverTime is recall_timeout, which is 2 s, and the time for a fence and a first write.
const maxTakeoverTime = 2500 * time.Millisecond

// The workloads of test/faults wait for these fences without a bound, because they run on a real clock.
func TestSilentHostIsFencedAfterTheRecallTimeout(t *testing.T) {
	MarkParallel(t)
	for name, silenceHost := range map[string]func(*Cluster, *Host) (heal func()){
		"killed":      func(_ *Cluster, host *Host) func() { host.Kill(); return host.Start },
		"paused":      func(_ *Cluster, host *Host) func() { return host.Pause() },
		"partitioned": func(c *Cluster, host *Host) func() { return c.Partition([]*Node{host.Node}, c.Servers) },
	} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{2, 1}}, func(c *Cluster) {
				var images []*Image
				for range 6 {
					images = append(images, c.CreateImage())
					images[len(images)-1].takeOverAndSave(c.Hosts[0]).StartLoad()
				}
				time.Sleep(time.Second)
				defer silenceHost(c, c.Hosts[0])()
				startTime := time.Now()
				var takeovers sync.WaitGroup
				for index, image := range images {
					takeovers.Go(func() { image.takeOverAndSave(c.Hosts[1+index%2]) })
				}
				if takeovers.Wait(); time.Since(startTime) > maxTakeoverTime {
					c.Fail("the takeovers took %v, expected at most %v", time.Since(startTime), maxTakeoverTime)
				}
			})
		})
	}
}

func TestFenceAbortsQueuedWritesAfterTheRecallTimeout(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{1}}, func(c *Cluster) {
		old, replica := c.startIdleGuest(), c.Units[0][0]
		releaseQueue := replica.HoldQueue()
		go old.Save(old.Image.GetSpan(0, 1))
		time.Sleep(100 * time.Millisecond)
		defer c.Hosts[0].Pause()()
		time.AfterFunc(maxTakeoverTime, func() {
			if replica.readMetric("aborted_commands_total") == 0 {
				c.Fail("no queued command was aborted within %v", maxTakeoverTime)
			}
			releaseQueue()
		})
		old.Image.takeOverAndSave(c.Hosts[1])
	})
}
