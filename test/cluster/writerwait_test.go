package cluster

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
)

// startSilentWriter saves a write, and then hides its host from all daemons until heal is called.
func (c *Cluster) startSilentWriter() (heal func()) {
	guest, err := c.CreateImage().TakeOver(c.Hosts[0])
	c.RequireSuccess(err)
	guest.Save(guest.Image.GetSpan(0, 1))
	return c.Partition(c.ListHostNodes()[:1], c.ListDaemons())
}

func (c *Cluster) waitUntilUnitServes() {
	c.RequireProgress("the return of the unit", func() {
		WaitUntil(context.Background(), func() bool { return len(CallUntilSuccess(c, admin.ListFindings, admin.Empty{})) == 0 })
	})
}

func TestTrustInADiskOutlastsAFailover(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{1}}, func(c *Cluster) {
		defer c.startSilentWriter()()
		replica := c.Units[0][0]
		replica.CutPower()
		replica.Start()
		time.Sleep(settlingTime)
		leader := c.FindLeader()
		restoreLinks := c.CutLinks([]*Node{leader}, c.Units[0])                                                // Its last status is still valid, but it cannot reconcile the replica.
		go CallAdmin(c, admin.RecheckUnit, admin.RecheckUnitRequest{Name: replica.UnitName, TrustsDisk: true}) //nolint:errcheck // Its reply may wait for the unit.
		time.Sleep(500 * time.Millisecond)
		leader.Kill()
		restoreLinks()
		leader.Start()
		time.Sleep(settlingTime)
		c.waitUntilUnitServes()
	})
}

func (c *Cluster) requireUnitState(expected admin.UnitState) {
	if unit := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Units[0]; unit.State != expected {
		c.Fail("%s is %s, expected %s", unit.Name, unit.State, expected)
	}
}

// restoreAfterReboot loses all servers, and reboots the first replica, and restores. replaceDisk runs while that is down.
func (c *Cluster) restoreAfterReboot(replaceDisk func(*Node)) {
	c.EraseServers()
	c.Units[0][0].CutPower()
	replaceDisk(c.Units[0][0])
	c.Units[0][0].Start()
	c.RestoreServers(c.Servers[0])
	time.Sleep(2 * settlingTime)
}

func TestRestoredUnitWaitsForTheHosts(t *testing.T) {
	for name, endWait := range map[string]func(c *Cluster, heal func()){
		"host returns": func(_ *Cluster, heal func()) { heal() },
		"host reboots": func(c *Cluster, heal func()) {
			c.Hosts[0].CutPower()
			c.Hosts[0].hasLostReceipts = false // No operator acts.
			heal()
			c.Hosts[0].Start()
		},
		"operator trusts the disk": func(c *Cluster, heal func()) {
			defer heal()
			CallUntilSuccess(c, admin.RecheckUnit, admin.RecheckUnitRequest{Name: c.Units[0][0].UnitName, TrustsDisk: true})
			c.waitUntilUnitServes()
		},
		"restore is repeated": func(c *Cluster, heal func()) {
			c.restoreAfterReboot(func(*Node) {})
			c.requireUnitState(admin.UnitOutOfService)
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{ReplicaCounts: []int{1}}, func(c *Cluster) {
				heal := c.startSilentWriter()
				c.restoreAfterReboot(func(*Node) {})
				c.requireUnitState(admin.UnitOutOfService)
				endWait(c, heal)
				c.waitUntilUnitServes()
			})
		})
	}
}

// The old disk has the only archive, so nothing that the restore reads shows its age.
func TestHostExposesAnOldDiskAfterARestore(t *testing.T) {
	for name, interruptHost := range map[string]func(*Host){
		"running host": func(*Host) {},
		"restarted agent": func(host *Host) {
			host.Kill()
			host.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{ReplicaCounts: []int{1}}, func(c *Cluster) {
				replica := c.Units[0][0]
				guest, err := c.CreateImage().TakeOver(c.Hosts[0])
				c.RequireSuccess(err)
				guest.Save(guest.Image.GetSpan(0, 1))
				time.Sleep(time.Minute)
				oldDisk, currentDisk := replica.SnapshotDisk(), replica.disk
				guest.Save(guest.Image.GetSpan(0, 1))
				laterImage := c.CreateEmptyImage()
				heal := c.Partition(c.ListHostNodes()[:1], c.ListDaemons())
				c.restoreAfterReboot(func(*Node) {
					currentDisk = replica.disk
					replica.ReplaceDisk(oldDisk)
				})
				interruptHost(c.Hosts[0])
				heal()
				time.Sleep(4 * settlingTime)
				c.requireUnitState(admin.UnitQuarantined)
				replica.CutPower()
				replica.ReplaceDisk(currentDisk)
				replica.Start()
				time.Sleep(4 * settlingTime)
				if findings := CallUntilSuccess(c, admin.ListFindings, admin.Empty{}); len(findings) == 0 || !strings.Contains(findings[0].Remedy, "server restore") {
					c.Fail("the findings are %+v, expected the advice to restore the later archive", findings)
				}
				c.EraseServers()
				c.RestoreServers(c.Servers[0])
				if !slices.Contains(c.listImageNames(), laterImage) {
					c.Fail("image %s is missing", laterImage)
				}
			})
		})
	}
}
