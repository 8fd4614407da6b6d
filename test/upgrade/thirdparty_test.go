package upgrade_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestRestartedTargetNeedsAnOperatorOnlyUntilItsWritersHaveStamps(t *testing.T) {
	t.Parallel()
	target := unittest.StartStandalone(t)
	c := startCluster(t, buildRelease(t, "0.4.0"), t.TempDir(), "--units=1")
	c.RunCLI("unit", "add", "san0", "--url", fmt.Sprintf("iscsi://%s/%s/0", target.Settings.ISCSIAddress, target.Settings.TargetName))
	c.RunCLI("image", "create", "vm", "--size=512MiB", "--extent-size=64KiB")
	c.RunCLI("image", "relocate", "vm", "--to=san0")
	guest := testcluster.StartGuest(t, c.findNode("host0").NBDSocket, "vm", 1)
	for _, name := range slices.Concat([]string{"host0"}, serverNames, []string{"unit0a", "unit0b"}) {
		c.upgradeNode(name)
		guest.WaitForProgress()
	}

	target.Stop()
	target.Start()
	c.waitForWarning("host0")
	c.RunCLI("recover", "--apply")
	guest.WaitForProgress()

	c.upgradeNode("host1")
	c.waitForNewestVersion()
	c.waitForState("the guest's host stamps its flushes", func(state *metadata.State) bool {
		unit, _ := state.LookupUnit("san0")
		return len(unit.Target.Slots) > 0 && len(state.ListUnstampedWriters(unit.ID)) == 0
	})
	target.Stop()
	target.Start()
	guest.WaitForProgress()
	c.waitForStatus("it is healthy", func(status admin.Status) bool { return status.IsHealthy })
	guest.VerifyAll(c.findNode("host1").NBDSocket)
	c.RunCLI("check")
}
