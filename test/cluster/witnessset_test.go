package cluster

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/server/restore"
)

// The emptied server may lack entries and the lost replica has no mark, so only over half of the first witness set can confirm the log.
func TestFirstWitnessSetAfterARestoreHasAQuorum(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2, 2, 2}}, func(c *Cluster) {
		guest := c.startIdleGuest()
		_, lost := c.findRoles(c.Units[0])
		lost.Kill()
		guest.requireSaveWithin(3 * time.Second)
		lost.Start()
		_, lost = c.findRoles(c.Units[0])
		c.CreateEmptyImage() // Its reply waits until the archive has the resynchronization.
		c.EraseServers()
		lost.Kill()
		c.RequireSuccess(c.Servers[0].RunRestore(restore.Options{LostReplicas: []string{lost.Name}}))
		c.restoreCount++
		for _, server := range c.Servers {
			server.Start()
		}
		time.Sleep(190 * time.Millisecond) // The followers have their vote floors after 115 ms, and the election ends after 265 ms.
		emptied := c.Servers[2]
		emptied.Kill()
		emptied.ReplaceDisk(emptied.NewEmptyDisk())
		time.Sleep(settlingTime)
		emptied.Start()
		time.Sleep(4 * settlingTime)
		c.requireUnitState(admin.UnitInService)
		lost.Start()
	})
}
