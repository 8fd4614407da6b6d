package cluster

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

// Each command is sent once, and the primary is killed at another of its steps each time.
func TestSnapshotCommandsWaitForTheFailoverOfAPrimary(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) {
		image := c.createModelFile("image", 64<<10)
		for delay := time.Duration(0); delay < 9*time.Millisecond; delay += 1500 * time.Microsecond {
			var snapshot, clone *modelFile
			for _, runCommand := range []func(){
				func() { snapshot = image.createSnapshot(fmt.Sprint(delay.Microseconds())) },
				func() { clone = snapshot.createClone(fmt.Sprint("clone", delay.Microseconds())) },
				func() { image.rollBack(snapshot) },
			} {
				image.save(client.OperationWrite, 0, 8<<10, byte(c.NewRandom().Uint32()))
				primary, _ := c.findRoles(c.Units[0])
				var fault sync.WaitGroup
				fault.Go(func() {
					time.Sleep(delay)
					primary.Kill()
				})
				c.RequireProgress("the command", runCommand)
				fault.Wait()
				primary.Start()
			}
			image.verify()
			deleteInOrder(clone, snapshot)
		}
		image.delete()
	})
}

// An import names its attachment, so that a rollback after its last sync cannot give its snapshot other data.
func TestSnapshotOfAWriterIsRefusedAfterARollback(t *testing.T) {
	runOnOnePair(t, func(c *Cluster) {
		image := c.createModelFile("image", 64<<10)
		old, file := image.createSnapshot("old"), image.open(c.Hosts[0], client.OpenOptions{})
		image.execute(file, client.OperationWrite, 0, 8<<10, 2)
		writer := CallUntilSuccess(c, admin.GetImage, admin.NameRequest{Name: image.name}).Attachments[0].ID
		callOnce(c, admin.CreateSnapshots, admin.CreateSnapshotsRequest{Names: []string{"image@before"}, Writer: writer})
		image.rollBack(old)
		_, err := CallAdmin(c, admin.CreateSnapshots, admin.CreateSnapshotsRequest{Names: []string{"image@after"}, Writer: writer})
		if err == nil || !strings.Contains(err.Error(), "no longer the writer") {
			c.Fail("the snapshot after the rollback returned %v, expected a refusal", err)
		}
		image.close(file)
		callOnce(c, admin.DeleteSnapshot, admin.SnapshotRequest{Name: "image@before"})
		deleteInOrder(old, image)
	})
}
