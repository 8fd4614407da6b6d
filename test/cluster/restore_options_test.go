package cluster

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/server/restore"
)

// No archive has the flush counter of the last overwrite, so only the operator knows that the disk is old.
func TestRestoreNamesTheImagesOfADiskThatIsDeclaredOld(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1}}, func(c *Cluster) {
		guest, replica, server := c.startIdleGuest(), c.Units[0][0], c.Servers[0]
		time.Sleep(time.Minute)
		oldDisk := replica.SnapshotDisk()
		guest.Save(guest.Image.GetSpan(0, 1))
		c.EraseServers()
		replica.CutPower()
		currentDisk := replica.disk
		replica.ReplaceDisk(oldDisk)
		replica.Start()
		time.Sleep(settlingTime)
		c.RequireSuccess(server.RunRestore(restore.Options{OldReplicas: []string{replica.Name}}))
		if !slices.ContainsFunc(server.restoreNotes, func(note string) bool { return strings.Contains(note, guest.Image.Name+`"] may lack writes`) }) {
			c.Fail("the notes are %q, expected one that names %v", server.restoreNotes, guest.Image)
		}
		server.ReplaceDisk(server.NewEmptyDisk())
		replica.CutPower()
		replica.ReplaceDisk(currentDisk)
		replica.Start()
		c.RequireProgress("the restore with the current disk", func() { c.RestoreServers(server) })
	})
}

// The servers are lost again at each step of their start.
func TestArchiveStaysReadableAfterLaterChangesAreDiscarded(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1}}, func(c *Cluster) {
		server := c.Servers[0]
		for uptime := 20 * time.Millisecond; uptime < 2*time.Second; uptime *= 2 {
			c.WaitUntilSettled()
			var backup strings.Builder
			c.RequireSuccess(c.Admin.DownloadBackup(context.Background(), &backup))
			CallUntilSuccess(c, admin.CreateImage, c.newEmptyImageRequest())
			c.EraseServers()
			c.RequireSuccess(server.RunRestoreOf(strings.NewReader(backup.String()), restore.Options{DiscardsLaterChanges: true}))
			c.restoreCount++
			restoreDisk := c.Units[0][0].SlowDisk(20*time.Millisecond, 100)
			server.Start()
			c.waitUntilUnitServes()
			time.Sleep(uptime)
			c.EraseServers()
			restoreDisk()
			c.RequireSuccess(server.RunRestore(restore.Options{}))
			server.Start()
		}
	})
}
