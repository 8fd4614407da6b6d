package cluster

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

// findServerRoles returns the leader of a settled cluster, and its two followers.
func (c *Cluster) findServerRoles() (leader, first, second *Node) {
	c.WaitUntilSettled()
	leader = c.FindLeader()
	followers := slices.DeleteFunc(slices.Clone(c.Servers), func(server *Node) bool { return server == leader })
	return leader, followers[0], followers[1]
}

// startMediatedGuest returns a guest on unit0 whose host has no flush receipts, and so is no witness.
func (c *Cluster) startMediatedGuest() *Guest {
	c.Hosts[0].ConfigureClient = func(settings *client.Config) { settings.DisableDirectIO = true }
	guest, err := c.createUnstripedImage().TakeOver(c.Hosts[0])
	c.RequireSuccess(err)
	guest.Save(guest.Image.GetSpan(0, 1))
	return guest
}

// requireNoStaleRead reads the image of guest on a log that lacks the epoch of its last write, and later starts the stopped nodes.
func (c *Cluster) requireNoStaleRead(guest *Guest, stopped ...*Node) {
	var isRead bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		isRead = guest.ReadAll()
	}()
	select {
	case <-done:
		c.Fail("the read ended without the only current replica (succeeded: %t)", isRead)
	case <-time.After(30 * time.Second):
	}
	for _, node := range stopped {
		node.Start()
	}
	c.RequireProgress("the read", func() { <-done })
}

func runOnOneAndTwoPairs(t *testing.T, scenario func(*Cluster)) {
	MarkParallel(t)
	for name, replicaCounts := range map[string][]int{"one pair": {2}, "two pairs": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{ReplicaCounts: replicaCounts}, scenario)
		})
	}
}

// revertBehindSecondary lets the primary save a write alone, and then leaves that epoch only on it and on the leader, which both stay down.
func (c *Cluster) revertBehindSecondary() (guest *Guest, leader, primary *Node) {
	guest = c.startMediatedGuest()
	primary, secondary := c.findRoles(c.Units[0])
	leader, reverted, lagging := c.findServerRoles()
	lagging.Kill()
	snapshot := reverted.SnapshotMachine()
	secondary.Kill()
	guest.requireSaveWithin(3 * time.Second)
	for _, node := range []*Node{leader, primary, reverted} {
		node.Kill()
	}
	reverted.RevertMachine(snapshot)
	for _, node := range []*Node{secondary, reverted, lagging} {
		node.Start()
	}
	return guest, leader, primary
}

func TestRevertPromotesNoStaleSecondary(t *testing.T) {
	runOnOneAndTwoPairs(t, func(c *Cluster) {
		guest, leader, primary := c.revertBehindSecondary()
		c.requireNoStaleRead(guest, leader, primary)
	})
}

// The primaries are half of the replicas before the revert, and the others over half after it, but only if one of the two logs has removed a replica.
func TestRemovalOfAReplicaBesideARevertPromotesNoStaleSecondary(t *testing.T) {
	MarkParallel(t)
	for name, isRemovalLost := range map[string]bool{"lost removal": true, "removal after the revert": false} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			options := Options{ReplicaCounts: []int{2, 2}}
			if isRemovalLost {
				options.ReplicaCounts = []int{2, 2, 1}
			}
			Run(t, options, func(c *Cluster) {
				c.RequireProgress("the scenario", func() { c.removeReplicaBesideRevert(isRemovalLost) })
			})
		})
	}
}

func (c *Cluster) removeReplicaBesideRevert(isRemovalLost bool) {
	removeReplica := func(replica *Node) { // Its reply may wait for witnesses.
		_, _ = CallAdmin(c, admin.RemoveUnitReplica, admin.RemoveReplicaRequest{Name: replica.Name, Force: true})
		if _, isListed := c.FindReplica(replica); isListed {
			c.Fail("%v is still a replica", replica)
		}
	}
	primary, secondary := c.findRoles(c.Units[0])
	otherPrimary, otherSecondary := c.findRoles(c.Units[1])
	leader, reverted, lagging := c.findServerRoles()
	lagging.Kill()
	snapshot := reverted.SnapshotMachine()
	absent := append(slices.Concat(c.Units[2:]...), secondary, otherSecondary)
	for _, node := range absent {
		node.Kill()
	}
	if isRemovalLost {
		removeReplica(otherSecondary)
	}
	time.Sleep(10 * time.Second)
	hasServedAlone := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Units[0].State == admin.UnitInService
	if !hasServedAlone && !isRemovalLost {
		c.Fail("%v does not continue with half of the replicas", primary)
	}
	stopped := []*Node{leader, primary, otherPrimary}
	for _, node := range append(stopped, reverted) {
		node.Kill()
	}
	reverted.RevertMachine(snapshot)
	for _, node := range append(absent, reverted, lagging) {
		node.Start()
	}
	if time.Sleep(5 * time.Second); !isRemovalLost {
		removeReplica(otherPrimary)
	}
	time.Sleep(20 * time.Second)
	if listed, _ := c.FindReplica(secondary); listed.IsPrimary && hasServedAlone {
		c.Fail("the stale secondary %v is promoted", secondary)
	}
	leader.Start()
	c.EraseServers()    // No log has every mark.
	if !isRemovalLost { // It has the archive of the other log.
		otherSecondary.Kill()
		otherSecondary.ReplaceDisk(otherSecondary.NewEmptyDisk())
		otherSecondary.Start()
	}
	primary.Start()
	otherPrimary.Start()
	c.RestoreServers(c.Servers[0])
}

// The disk that the witness set names never answers again, and the servers' connections show nothing.
func TestRebuiltReplicaTakesOverWhileAServerIsDown(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
		guest := c.startIdleGuest()
		primary, secondary := c.findRoles(c.Units[0])
		_, restarted, silent := c.findServerRoles()
		silent.Kill()
		secondary.Kill()
		guest.requireSaveWithin(3 * time.Second)
		restarted.Kill()
		restarted.Start()
		secondary.ReplaceDisk(secondary.NewEmptyDisk())
		time.Sleep(5 * time.Second)
		secondary.Start()
		time.Sleep(20 * time.Second)
		primary.Kill()
		c.RequireProgress("the failover", func() { guest.requireSaveWithin(3 * time.Second) })
		primary.Start()
		silent.Start()
	})
}

func TestRefusedServerRemovalLeavesThePairsVerified(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
		guest := c.startIdleGuest()
		primary, _ := c.findRoles(c.Units[0])
		_, restarted, silent := c.findServerRoles()
		silent.Kill()
		restarted.Kill()
		time.Sleep(5 * time.Second) // The leader steps down.
		primary.Kill()
		restarted.Start()
		time.Sleep(5 * time.Second)
		if _, err := CallAdmin(c, admin.RemoveServer, admin.NameRequest{Name: restarted.Name}); err == nil || !strings.Contains(err.Error(), "no quorum") {
			c.Fail("the removal gives %v, expected a refusal", err)
		}
		silent.Start()
		guest.requireSaveWithin(5 * time.Second)
		primary.Start()
	})
}

// Only the operator can give up the writes that the silent primary may have saved alone.
func TestForcedRemovalEndsTheWaitForWitnesses(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
		guest := c.startIdleGuest()
		primary, _ := c.findRoles(c.Units[0])
		listed, _ := c.FindReplica(primary)
		_, restarted, silent := c.findServerRoles()
		for _, node := range []*Node{silent, restarted, primary} {
			node.Kill()
		}
		restarted.Start()
		time.Sleep(5 * time.Second)
		if _, err := CallAdmin(c, admin.RemoveUnitReplica, admin.RemoveReplicaRequest{Name: primary.Name}); err == nil || !strings.Contains(err.Error(), "--force") {
			c.Fail("the removal without Force gives %v, expected a refusal", err)
		}
		_, err := CallAdmin(c, admin.RemoveUnitReplica, admin.RemoveReplicaRequest{Name: primary.Name, Force: true})
		c.RequireSuccess(err)
		guest.requireSaveWithin(3 * time.Second)
		silent.Start()
		primary.Start()
		time.Sleep(settlingTime)
		_, err = CallAdmin(c, admin.AddUnitReplica, admin.AddUnitReplicaRequest{Unit: primary.UnitName, Replica: listed.UnitReplica})
		c.RequireSuccess(err)
	})
}

// The replicas that remain at the failover are half of the last set, and a third of the first.
func TestWitnessSetFollowsTheReplicasWhileAServerIsDown(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2, 2, 2}}, func(c *Cluster) {
		guest := c.startMediatedGuest()
		_, silent, _ := c.findServerRoles()
		primary, _ := c.findRoles(c.Units[0])
		_, firstRemoved := c.findRoles(c.Units[1])
		otherPrimary, secondRemoved := c.findRoles(c.Units[2])
		silent.Kill()
		additions := []func(){c.RemoveReplica(firstRemoved), c.RemoveReplica(secondRemoved)}
		time.Sleep(settlingTime)
		stopped := []*Node{firstRemoved, secondRemoved, primary, otherPrimary}
		for _, node := range stopped {
			node.Kill()
		}
		guest.requireSaveWithin(4 * time.Second)
		for _, node := range append(stopped, silent) {
			node.Start()
		}
		for _, add := range additions {
			add()
		}
	})
}

func TestRevertReinstatesNoReplacedPrimary(t *testing.T) {
	runOnOneAndTwoPairs(t, func(c *Cluster) {
		guest := c.startMediatedGuest()
		primary, secondary := c.findRoles(c.Units[0])
		leader, reverted, lagging := c.findServerRoles()
		secondary.Kill()
		guest.requireSaveWithin(3 * time.Second)
		time.Sleep(11 * time.Second) // The primary gets the last mark before the secondary's return.
		lagging.Kill()
		snapshot := reverted.SnapshotMachine()
		secondary.Start()
		WaitUntil(context.Background(), func() bool {
			listed, _ := c.FindReplica(secondary)
			return listed.IsInSync
		})
		primary.Kill()
		guest.requireSaveWithin(3 * time.Second)
		for _, node := range []*Node{leader, secondary, reverted} {
			node.Kill()
		}
		reverted.RevertMachine(snapshot)
		for _, node := range []*Node{primary, reverted, lagging} {
			node.Start()
		}
		c.requireNoStaleRead(guest, leader, secondary)
	})
}

// Half of the replicas remain, so only the connection between the other two servers excludes a revert.
func TestPairsFailOverWhenAServerAndHalfOfTheReplicasFail(t *testing.T) {
	runOnOneAndTwoPairs(t, func(c *Cluster) {
		guest := c.startIdleGuest()
		for index := range 4 {
			leader, follower, _ := c.findServerRoles()
			failed := []*Node{[]*Node{leader, follower}[index%2]}
			for _, pair := range c.Units {
				primary, _ := c.findRoles(pair)
				failed = append(failed, primary)
			}
			restore := c.isolateNodes(failed)
			if index >= 2 {
				for _, node := range failed {
					node.Kill()
				}
			}
			guest.requireSaveWithin(4 * time.Second)
			restore()
			for _, node := range failed {
				if !node.IsRunning() {
					node.Start()
				}
			}
		}
	})
}

// A server that has restarted since another fell silent looks like a reverted one.
func TestFailoverAfterAServersRestartNeedsMostReplicas(t *testing.T) {
	runOnOneAndTwoPairs(t, func(c *Cluster) {
		guest := c.startIdleGuest()
		primary, _ := c.findRoles(c.Units[0])
		_, restarted, silent := c.findServerRoles()
		silent.Kill()
		restarted.Kill()
		primary.Kill()
		restarted.Start()
		time.Sleep(5 * time.Second)
		if len(c.Units) == 1 {
			time.Sleep(10 * time.Second)
			if findings := CallUntilSuccess(c, admin.ListFindings, admin.Empty{}); len(findings) != 1 || !strings.Contains(findings[0].Remedy, "fencefs server remove") {
				c.Fail("the findings are %+v, expected one about the silent server", findings)
			}
			silent.Start()
		}
		guest.requireSaveWithin(3 * time.Second)
		if primary.Start(); !silent.IsRunning() {
			silent.Start()
		}
	})
}

// The replicas verify the log after the restart, and after the return of a server with an empty disk.
func TestVerifiedLogFailsOverWithHalfOfTheReplicas(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
		guest := c.startIdleGuest()
		for _, losesDisk := range []bool{false, true} {
			_, restarted, silent := c.findServerRoles()
			primary, _ := c.findRoles(c.Units[0])
			if restarted.Kill(); losesDisk {
				restarted.ReplaceDisk(restarted.NewEmptyDisk())
				restarted.Start()
				time.Sleep(5 * time.Second)
				restarted.Kill()
			}
			silent.Kill()
			restarted.Start()
			time.Sleep(5 * time.Second)
			primary.Kill()
			guest.requireSaveWithin(3 * time.Second)
			primary.Start()
			silent.Start()
		}
	})
}

// No replica of the other pair can take a mark, and every connection between the servers is new.
func TestFourOfFiveServersNeedNoWitnesses(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ServerCount: 5, ReplicaCounts: []int{2, 2}}, func(c *Cluster) {
		guest := c.startMediatedGuest()
		_, silent, _ := c.findServerRoles()
		primary, secondary := c.findRoles(c.Units[0])
		stopped := append([]*Node{silent, primary}, c.Units[1]...)
		for _, node := range slices.Concat(c.Servers, stopped[1:]) {
			node.Kill()
		}
		for _, server := range c.Servers {
			if server != silent {
				server.Start()
			}
		}
		c.waitFor("the failover", func() bool {
			listed, _ := c.FindReplica(secondary)
			return listed.IsPrimary && !slices.ContainsFunc(CallUntilSuccess(c, admin.ListFindings, admin.Empty{}), func(finding admin.Finding) bool { return finding.Subject == "unit unit0" })
		})
		for _, node := range stopped {
			node.Start()
		}
		guest.requireSaveWithin(10 * time.Second)
	})
}

// The other two servers agree on a log that lacks the epoch, once the third has been emptied or removed.
func TestLossOfTheOnlyServerWithAnEpochPromotesNoStaleSecondary(t *testing.T) {
	MarkParallel(t)
	for name, loseServer := range map[string]func(*Cluster, *Node){
		"empty disk": func(_ *Cluster, lost *Node) {
			lost.ReplaceDisk(lost.NewEmptyDisk())
			lost.Start()
			time.Sleep(5 * time.Second)
			lost.Kill()
			lost.Start()
		},
		"removal": func(c *Cluster, lost *Node) {
			CallUntilSuccess(c, admin.RemoveServer, admin.NameRequest{Name: lost.Name})
		},
	} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
				_, lost, primary := c.revertBehindSecondary()
				loseServer(c, lost)
				time.Sleep(20 * time.Second)
				if listed, _ := c.FindReplica(primary); !listed.IsPrimary {
					c.Fail("the stale secondary of %v is promoted", primary)
				}
				if findings := CallUntilSuccess(c, admin.ListFindings, admin.Empty{}); len(findings) != 1 || !strings.Contains(findings[0].Remedy, "start") {
					c.Fail("the findings are %+v, expected one about the silent primary", findings)
				}
				if !lost.IsRunning() {
					lost.Start()
				}
				c.EraseServers() // No log has the primary's mark.
				primary.Start()
				c.RestoreServers(c.Servers[0])
			})
		})
	}
}

// The lagging server keeps running, so only its new connection to the reverted one shows that their log may be outdated.
func TestRevertBesideAPartitionPromotesNoStaleReplica(t *testing.T) {
	runOnOneAndTwoPairs(t, func(c *Cluster) {
		guest := c.startMediatedGuest()
		other, reverted, lagging := c.findServerRoles()
		isolated, stopped := []*Node{lagging}, []*Node{other}
		for _, pair := range c.Units {
			primary, secondary := c.findRoles(pair)
			isolated, stopped = append(isolated, primary), append(stopped, secondary)
		}
		restore := c.isolateNodes(isolated)
		snapshot := reverted.SnapshotMachine()
		guest.requireSaveWithin(4 * time.Second)
		for _, node := range append([]*Node{reverted}, stopped...) {
			node.Kill()
		}
		reverted.RevertMachine(snapshot)
		restore()
		reverted.Start()
		c.requireNoStaleRead(guest, stopped...)
	})
}

func (c *Cluster) isolateNodes(nodes []*Node) (restore func()) {
	return c.Partition(nodes, slices.DeleteFunc(c.ListNodes(), func(node *Node) bool { return slices.Contains(nodes, node) }))
}

func TestPairFailsOverWithTwoOfFiveServers(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ServerCount: 5, ReplicaCounts: []int{2}}, func(c *Cluster) {
		guest := c.startIdleGuest()
		primary, _ := c.findRoles(c.Units[0])
		leader, follower, _ := c.findServerRoles()
		defer c.isolateNodes([]*Node{leader, follower, primary})()
		guest.requireSaveWithin(4 * time.Second)
	})
}
