package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

// requireOldDiskRefused reboots replica on a disk from before write, after the only server was killed at the end of write.
func (c *Cluster) requireOldDiskRefused(replica *Node, write func()) {
	time.Sleep(time.Minute + 100*time.Millisecond) // The zeroing ends, and the leader logs its last counter.
	oldDisk := replica.SnapshotDisk()
	write()
	c.Servers[0].Kill()
	replica.CutPower()
	currentDisk := replica.disk
	replica.ReplaceDisk(oldDisk)
	replica.Start()
	c.Servers[0].Start()
	time.Sleep(4 * settlingTime)
	for _, unit := range CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Units {
		if unit.Name == replica.UnitName && unit.State != admin.UnitQuarantined {
			c.Fail("%s is %s on its old disk, expected %s", unit.Name, unit.State, admin.UnitQuarantined)
		}
	}
	replica.CutPower()
	replica.ReplaceDisk(currentDisk)
	replica.Start()
}

func (c *Cluster) createUnstripedImage() (image *Image) {
	c.RequireProgress("the creation of an image that can be relocated", func() {
		WaitUntil(context.Background(), func() bool {
			image = c.CreateImage()
			_, err := CallAdmin(c, admin.RelocateImage, admin.RelocateImageRequest{Name: image.Name, Unit: "unit0"})
			if err != nil {
				image.Delete()
			}
			return err == nil
		})
	})
	return image
}

func (c *Cluster) relocateToUnit(image *Image, unit string) {
	startTime := time.Now()
	_, err := CallAdmin(c, admin.RelocateImage, admin.RelocateImageRequest{Name: image.Name, Unit: unit})
	c.RequireSuccess(err)
	c.allowCopies(image.ID, startTime, true)
}

// No host has a receipt of what the leader writes, so the log must have its counter before anything depends on it.
func TestOldDiskCannotHideAWriteOfTheLeader(t *testing.T) {
	for name, prepareWrite := range map[string]func(*Cluster, *Guest) func(){
		"mediated overwrite": func(_ *Cluster, guest *Guest) func() {
			return func() { guest.Save(guest.Image.GetSpan(0, 1)) }
		},
		"mediated zeroing": func(_ *Cluster, guest *Guest) func() {
			return func() {
				guest.Execute(Request{client.OperationWriteZeroes, guest.Image.GetSpan(0, 1)})
				guest.Execute(Request{Operation: client.OperationSync})
			}
		},
		"relocation": func(c *Cluster, guest *Guest) func() {
			c.relocateToUnit(guest.Image, "unit1")
			return func() { c.relocateToUnit(guest.Image, "unit0") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1, 1}}, func(c *Cluster) {
				c.Hosts[0].ConfigureClient = func(settings *client.Config) { settings.DisableDirectIO = true }
				guest, err := c.createUnstripedImage().TakeOver(c.Hosts[0])
				c.RequireSuccess(err)
				guest.Save(guest.Image.GetSpan(0, 1))
				c.relocateToUnit(guest.Image, "unit0")
				c.RequireProgress("the scenario", func() { c.requireOldDiskRefused(c.Units[0][0], prepareWrite(c, guest)) })
			})
		})
	}
}

// The peer is the only witness of such a write until it leaves the in-sync set.
func TestOldDiskCannotHideAWriteFromBeforeAShrink(t *testing.T) {
	MarkParallel(t)
	for name, shrinkSet := range map[string]func(c *Cluster, peer *Node){
		"failure": func(_ *Cluster, peer *Node) { peer.Kill() },
		"removal": func(c *Cluster, peer *Node) {
			c.RemoveReplica(peer)
			peer.Kill()
		},
	} {
		for role, index := range map[string]int{"primary": 0, "secondary": 1} {
			t.Run(name+" of the "+role, func(t *testing.T) {
				MarkParallel(t)
				Run(t, Options{ServerCount: 1, ReplicaCounts: []int{2}}, func(c *Cluster) {
					guest := c.startMediatedGuest()
					primary, secondary := c.findRoles(c.Units[0])
					peer, remaining := []*Node{primary, secondary}[index], []*Node{secondary, primary}[index]
					listed, _ := c.FindReplica(peer)
					c.RequireProgress("the scenario", func() {
						c.requireOldDiskRefused(remaining, func() {
							guest.Save(guest.Image.GetSpan(0, 1))
							shrinkSet(c, peer)
							for current, isListed := c.FindReplica(peer); isListed && current.IsInSync; current, isListed = c.FindReplica(peer) {
								time.Sleep(time.Millisecond)
							}
						})
						if peer.Start(); name == "removal" {
							time.Sleep(4 * settlingTime)
							CallUntilSuccess(c, admin.AddUnitReplica, admin.AddUnitReplicaRequest{Unit: peer.UnitName, Replica: listed.UnitReplica})
						}
					})
				})
			})
		}
	}
}

// The counter of such a write is in its FinishWrite.
func TestOldDiskCannotHideAMediatedWriteOfAnOrdinaryFile(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1}}, func(c *Cluster) {
		c.Hosts[0].ConfigureClient = func(settings *client.Config) { settings.DisableDirectIO = true }
		c.Hosts[0].Kill()
		c.Hosts[0].Start()
		c.RequireProgress("the scenario", func() {
			ctx := context.Background()
			CallUntilSuccess(c, admin.CreateImage, admin.CreateImageRequest{Name: "shared", SizeBytes: 1 << 20, IsShared: true})
			connected, _, err := c.Hosts[0].WaitForClient(ctx)
			c.RequireSuccess(err)
			file, err := connected.Open(ctx, "shared", client.OpenOptions{})
			c.RequireSuccess(err)
			saveByte := func(value byte) {
				_, err := file.WriteAt([]byte{value}, 0)
				c.RequireSuccess(errors.Join(err, file.Sync(ctx)))
			}
			saveByte(1)
			c.requireOldDiskRefused(c.Units[0][0], func() { saveByte(2) })
			c.RequireSuccess(file.Close(ctx))
			deleteUntilAbsent(c, admin.DeleteImage, admin.DeleteImageRequest{Name: "shared", Force: true})
		})
	})
}
