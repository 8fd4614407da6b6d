package cluster

import (
	"context"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

// The read caches the discarded extents, which the snapshot keeps, so they seem to need no allocation.
func TestAllocationAfterADiscardOutlastsTheSnapshot(t *testing.T) {
	const size = 8 << 20
	runOnOnePair(t, func(c *Cluster) {
		image := c.createModelFile("image", size)
		snapshot := image.createSnapshot("a")
		file := image.open(c.Hosts[0], client.OpenOptions{})
		image.execute(file, client.OperationWrite, 0, size, 2)
		image.execute(file, client.OperationDiscard, 0, size, 0)
		image.execute(file, client.OperationWriteZeroes, 0, size, 0)
		c.RequireSuccess(file.Sync(context.Background()))
		c.RequireSuccess(file.Allocate(context.Background(), 0, size))
		image.close(file)
		snapshot.delete()
		time.Sleep(10 * time.Second)
		info, err := CallAdmin(c, admin.GetImage, admin.NameRequest{Name: image.name})
		if c.RequireSuccess(err); info.AllocatedBytes != size {
			c.Fail("the image has %d bytes allocated, expected %d", info.AllocatedBytes, size)
		}
		deleteInOrder(image)
	})
}
