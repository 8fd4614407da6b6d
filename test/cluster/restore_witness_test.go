package cluster

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/server/restore"
)

func TestWriteOfAHostThatHasLoggedOutExposesAnOldDisk(t *testing.T) {
	for name, reboot := range map[string]func(*Cluster, func(*Node)){
		"reboot": func(c *Cluster, replaceDisk func(*Node)) {
			c.Units[0][0].CutPower()
			replaceDisk(c.Units[0][0])
			c.Units[0][0].Start()
		},
		"restore": (*Cluster).restoreAfterReboot,
	} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{ReplicaCounts: []int{1}}, func(c *Cluster) {
				replica, image := c.Units[0][0], c.CreateImage()
				guest := image.takeOverAndSave(c.Hosts[0])
				time.Sleep(time.Minute)
				oldDisk, currentDisk := replica.SnapshotDisk(), replica.disk
				guest.Save(image.GetSpan(0, 1))
				image.StopGuests()
				time.Sleep(time.Minute) // It outlasts two idle checks.
				if count := replica.readMetric("sessions"); count != 2 {
					c.Fail("%v has %d sessions, expected only the leader's 2", replica, count)
				}
				reboot(c, func(*Node) {
					currentDisk = replica.disk
					replica.ReplaceDisk(oldDisk)
				})
				time.Sleep(4 * settlingTime)
				c.requireUnitState(admin.UnitQuarantined)
				replica.CutPower()
				replica.ReplaceDisk(currentDisk)
				replica.Start()
				if name == "restore" { // This disk has a longer archive.
					time.Sleep(4 * settlingTime)
					c.EraseServers()
					c.RestoreServers(c.Servers[0])
				}
			})
		})
	}
}

// readMetric returns the first sample of a unit's metric that matches pattern.
func (n *Node) readMetric(pattern string) int {
	metrics, err := n.sendRequest(http.MethodGet, "/metrics", nil)
	n.cluster.RequireSuccess(err)
	value, err := strconv.Atoi(string(regexp.MustCompile(`\nfencefs_unit_` + pattern + `\S* (\d+)`).FindSubmatch(metrics)[1]))
	n.cluster.RequireSuccess(err)
	return value
}

// findArchiveMembers returns the replicas that a new name is written to, and the other units. No unit has a mirror.
func (c *Cluster) findArchiveMembers() (members []*Node, others [][]*Node) {
	const pattern = `requests_total\S*"write"`
	var counts []int
	for _, unit := range c.Units {
		counts = append(counts, unit[0].readMetric(pattern))
	}
	c.CreateEmptyImage()
	time.Sleep(pollInterval)
	for index, unit := range c.Units {
		if unit[0].readMetric(pattern) > counts[index] {
			members = append(members, unit[0])
		} else {
			others = append(others, unit)
		}
	}
	return members, others
}

func (c *Cluster) listAwaitedHosts() (names []string) {
	for _, finding := range CallUntilSuccess(c, admin.ListFindings, admin.Empty{}) {
		names = append(names, finding.AwaitedHosts...)
	}
	return names
}

func (c *Cluster) requireAwaitedHosts(expected ...string) {
	if awaited := c.listAwaitedHosts(); !slices.Equal(awaited, expected) {
		c.Fail("the units wait for %q, expected %q", awaited, expected)
	}
}

// The host must not get its key while only the unit that it writes to can have that.
func TestRestoreWaitsForAHostThatJoinedWhileTheArchiveWasSilent(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{1, 1, 1, 1, 1}}, func(c *Cluster) {
		lateHost := c.Hosts[1]
		lateHost.Kill()
		time.Sleep(time.Minute)
		members, others := c.findArchiveMembers()
		replica, image := others[0][0], c.createImageOn(others[0])
		image.takeOverAndSave(c.Hosts[0])
		image.StopGuests()
		time.Sleep(time.Minute)
		oldDisk := replica.SnapshotDisk()

		restoreLinks := c.CutLinks(c.Servers, members)
		lateHost.Start()
		image.takeOverAndSave(lateHost)
		heal := c.Partition([]*Node{lateHost.Node}, c.ListDaemons())
		c.EraseServers()
		restoreLinks()
		replica.CutPower()
		currentDisk := replica.disk
		replica.ReplaceDisk(oldDisk)
		replica.Start()
		c.RestoreServers(c.Servers[0])
		time.Sleep(4 * settlingTime)
		c.requireAwaitedHosts(lateHost.Name)

		heal()
		time.Sleep(4 * settlingTime)
		replica.CutPower()
		replica.ReplaceDisk(currentDisk)
		replica.Start()
	})
}

func TestRestoreWaitsForAKeyThatItsBackupLacks(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{1}, DisabledProtection: mutation.StartArchive}, func(c *Cluster) {
		lateHost, replica := c.Hosts[1], c.Units[0][0]
		lateHost.Kill()
		image := c.CreateImage()
		image.takeOverAndSave(c.Hosts[0])
		image.StopGuests()
		var backup strings.Builder
		c.RequireSuccess(c.Admin.DownloadBackup(context.Background(), &backup))
		lateHost.Start()
		image.takeOverAndSave(lateHost)
		c.EraseServers()
		replica.CutPower()
		replica.Start()
		c.RequireSuccess(c.Servers[0].RunRestoreOf(strings.NewReader(backup.String()), restore.Options{DiscardsLaterChanges: true}))
		c.restoreCount++
		for _, server := range c.Servers {
			server.Start()
		}
		time.Sleep(4 * settlingTime)
		c.requireAwaitedHosts(metadata.UnknownHostName)
		CallUntilSuccess(c, admin.RecheckUnit, admin.RecheckUnitRequest{Name: replica.UnitName, TrustsDisk: true})
		c.waitUntilUnitServes()
	})
}
