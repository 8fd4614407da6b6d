package cluster

import (
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/mutation"
)

// runWithAndWithout requires that scenario passes, and that it fails with expectedFailure once protection is removed.
func runWithAndWithout(t *testing.T, protection mutation.Protection, expectedFailure string, scenario func(*Cluster)) {
	MarkParallel(t)
	options := Options{ReplicaCounts: []int{2}}
	t.Run("archive", func(t *testing.T) { Run(t, options, scenario) })
	options.DisabledProtection = mutation.StartArchive // A write to the archive keeps a primary whose disk hangs from reaching the state.
	t.Run("enabled", func(t *testing.T) { Run(t, options, scenario) })
	t.Run("disabled", func(t *testing.T) {
		options.DisabledProtection += "," + protection
		if failure := Try(t, options, scenario).Failure; !strings.Contains(failure, expectedFailure) {
			t.Errorf("failure is %q, expected %q", failure, expectedFailure)
		}
	})
}

func TestPairRecoversIfSecondaryFailsWhilePrimaryWaitsForItsDisk(t *testing.T) {
	runWithAndWithout(t, mutation.ReconcileServingPrimary, "no progress", func(c *Cluster) {
		primary, secondary := c.Units[0][0], c.Units[0][1]
		guest, err := c.CreateImage().TakeOver(c.Hosts[0])
		c.RequireSuccess(err)
		guest.Save(guest.Image.GetSpan(0, 1))
		addSecondary := c.RemoveReplica(secondary)
		time.Sleep(2 * time.Second)
		restoreDisk := primary.HangDisk()
		addSecondary()
		time.Sleep(2 * time.Second)
		secondary.Kill()
		time.Sleep(time.Second)
		restoreDisk()
		secondary.Start()
	})
}

func TestCheckSucceedsRightAfterAUnitsReboot(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{1}}, func(c *Cluster) {
		c.AddImage().StopGuests()
		c.endFaultPhase() // No guest boots, so the leader's data session stays idle.
		time.Sleep(time.Second)
		c.Units[0][0].CutPower()
		c.Units[0][0].Start()
		time.Sleep(time.Second)
		c.WaitUntilHealthy()
		c.RequireSuccess(checkMetadata(c))
	})
}
