package upgrade_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var upgradeOrders = map[string]string{
	"servers first": "server0 server1 server2 unit0a unit0b unit1a unit1b host0 host1",
	"agents first":  "host0 host1 unit1b unit0a unit1a unit0b server2 server1 server0",
	"by machine":    "server1 unit0a host0 unit1b server0 unit0b server2 unit1a host1",
}

func TestRollingUpgradeCostsGuestsNoError(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.3.0")
	for name, order := range upgradeOrders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, binary, t.TempDir())
			guests := []*testcluster.Guest{c.startGuest("host0", "first0", 1), c.startGuest("host1", "first1", 2)}
			remaining := strings.Fields(order)
			for index, node := range strings.Fields(order) {
				c.upgradeNode(node)
				remaining = remaining[1:]
				if len(remaining) > 0 {
					c.waitForStatus("it stays at its version", func(status admin.Status) bool { return status.ClusterVersion == base.ClusterVersion6 })
				} else {
					c.waitForNewestVersion()
				}
				// An image moves to the other host in each combination of releases.
				moved := c.startGuest(fmt.Sprint("host", index%2), "moved-"+node, 3)
				moved.WaitForProgress()
				moved.VerifyAll(c.findNode(fmt.Sprint("host", 1-index%2)).NBDSocket)
				guests = append(guests, c.startGuest(fmt.Sprint("host", index%2), "after-"+node, 4))
				for _, guest := range guests {
					guest.WaitForProgress()
				}
			}
			for _, guest := range guests {
				guest.VerifyAll(c.findNode("host0").NBDSocket)
			}
			c.waitForStatus("it has a history, and warns only of unconverted units", func(status admin.Status) bool {
				return status.History != base.NoHistoryID && warnsOnlyOfUnconvertedUnits(status)
			})
			c.RunCLI("check")
		})
	}
}

func TestDataOfEarlierReleasesOpensWhole(t *testing.T) {
	t.Parallel()
	for release := range commitsByRelease {
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			t.Run(fmt.Sprint(release, " ", signal), func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				c := startCluster(t, buildRelease(t, release), directory)
				guest := c.startGuest("host0", "vm", 1)
				for range 5 {
					guest.WaitForProgress()
				}
				guest.Stop()
				_ = c.up.Stop(signal) // Its nodes end with it.

				c = startCluster(t, testcluster.BuildBinary(t), directory)
				c.waitForNewestVersion()
				c.startGuest("host0", "new", 2).WaitForProgress()
				guest.VerifyAllReadOnly(c.findNode("host1").NBDSocket)
				c.RunCLI("check")
			})
		}
	}
}
