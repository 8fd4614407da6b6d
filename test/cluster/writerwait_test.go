package cluster

import (
	"context"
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

func TestRestoreEndsTheWaitForTheWriters(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{1}}, func(c *Cluster) {
		defer c.startSilentWriter()()
		c.EraseServers()
		c.Units[0][0].CutPower()
		c.Units[0][0].Start()
		c.RestoreServers(c.Servers[0])
		time.Sleep(settlingTime)
		c.waitUntilUnitServes()
	})
}
