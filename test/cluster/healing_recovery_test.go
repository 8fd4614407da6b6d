package cluster

import (
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/server/restore"
)

// An evicted replica follows the stream, so it never counts as a finished copy. It is still all that remains of the unit.
func TestEvictedCopyIsRestoredAfterTheLossOfTheSurvivor(t *testing.T) {
	MarkParallel(t)
	for _, slotState := range []string{"assigned", "retired"} {
		t.Run(slotState, func(t *testing.T) {
			runOnMachines(t, smallTopology, func(c *Cluster) {
				idle, busy := c.startIdleGuest(), c.startIdleGuest()
				idle.Stop()
				primary, evicted := c.findRoles(c.Units[0])
				lost := []string{primary.Name, c.Spares[0].Name, c.Spares[1].Name}
				restoreLinks, restoreDisk := c.Partition([]*Node{primary}, c.Spares), evicted.SlowDisk(sickLatency, 100)
				stop := saveContinuously(busy, time.Minute)
				time.Sleep(maxSickDelay)
				c.requireInSync(evicted, false)
				c.waitForSlotState(evicted, slotState)
				time.Sleep(time.Second)
				stop()
				busy.Stop()
				c.DestroyMachine(c.FindMachine(primary))
				joinActions(restoreLinks, restoreDisk)()
				time.Sleep(healingTimeout)
				findings := CallUntilSuccess(c, admin.ListFindings, admin.Empty{})

				c.EraseServers()
				options := restore.Options{OldReplicas: []string{evicted.Name}, LostReplicas: lost}
				if err := c.Servers[0].RunRestore(options); err == nil || !strings.Contains(err.Error(), "has not finished a resynchronization") {
					c.Fail("the error of the restore is %v, expected an unfinished resynchronization", err)
				}
				options.AcceptsDataLoss = true
				c.restoreOnce(nil, options)
				busy.Image.Delete() // It may lack saved writes.
				idle.Image.BootGuest(c.Hosts[1])
				if len(findings) != 1 || !strings.Contains(findings[0].Loss, "--old-replica "+evicted.Name) {
					c.Fail("the findings were %+v", findings)
				}
			})
		})
	}
}
