package cluster

import (
	"context"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

// fillImage saves data in all of a new image on unit.
func (c *Cluster) fillImage(name string, size int, unit string) {
	ctx := context.Background()
	CallUntilSuccess(c, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: uint64(size)})
	CallUntilSuccess(c, admin.RelocateImage, admin.RelocateImageRequest{Name: name, Unit: unit})
	connected, _, _ := c.Hosts[0].WaitForClient(ctx)
	file, err := connected.Open(ctx, name, client.OpenOptions{})
	c.RequireSuccess(err)
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(index%251 + 1)
	}
	_, err = file.WriteAt(data, 0)
	c.RequireSuccess(err)
	c.RequireSuccess(file.Close(ctx))
}

// Only a zeroing makes space on the disk for a larger area, and a zeroing waits for the archive.
func TestArchiveThatHasOutgrownAFullDiskRecoversAfterADeletion(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1}}, func(c *Cluster) {
		guest, err := c.CreateImage().TakeOver(c.Hosts[0])
		c.RequireSuccess(err)
		guest.Save(guest.Image.GetSpan(0, 1))
		c.fillImage("filler", 64<<20, "unit0")
		time.Sleep(time.Minute)
		defer c.Units[0][0].FillDisk()()
		for err == nil && c.emptyImageCount < 6000 {
			_, err = CallAdmin(c, admin.CreateImage, c.newEmptyImageRequest())
		}
		if err == nil {
			c.Fail("the archive took %d images on a full disk, expected it to lack space", c.emptyImageCount)
		}
		c.RequireProgress("a creation after the deletion", func() {
			CallUntilSuccess(c, admin.DeleteImage, admin.DeleteImageRequest{Name: "filler", Force: true})
			c.CreateEmptyImage()
		})
		guest.Stop()
		c.EraseServers()
		c.RequireProgress("a restore without a flag", func() { c.RestoreServers(c.Servers[0]) })
	})
}
