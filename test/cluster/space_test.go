package cluster

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

const mebibyte = 1 << 20

// allocateImage returns an image whose first size bytes have extents, but no data.
func (c *Cluster) allocateImage(name string, size int) *modelFile {
	callOnce(c, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: uint64(unitSize)})
	m := &modelFile{Cluster: c, name: name}
	file := m.open(c.Hosts[0], client.OpenOptions{})
	c.RequireSuccess(file.Allocate(context.Background(), 0, int64(size)))
	m.close(file)
	return m
}

// saveUntilFull saves whole MiB from offset up to end, and returns the offset at which that ends or lacks space.
func (c *Cluster) saveUntilFull(file *client.File, offset, end int64) int64 {
	for data := slices.Repeat([]byte{2}, mebibyte); offset < end; offset += mebibyte {
		_, err := file.WriteAt(data, offset)
		if err == nil {
			err = file.Sync(context.Background())
		}
		if errors.Is(err, client.ErrNoSpace) {
			break
		}
		c.RequireSuccess(err)
	}
	return offset
}

func (c *Cluster) getFreeBytes() int64 {
	status := CallUntilSuccess(c, admin.GetStatus, admin.Empty{})
	return int64(status.CapacityBytes - status.AllocatedBytes)
}

func TestExtentsAndLayersShareTheSizeOfTheirUnit(t *testing.T) {
	const size, fillerSize = 32 * mebibyte, 208 * mebibyte
	runOnOnePair(t, func(c *Cluster) {
		layered := c.createModelFile("layered", size)
		snapshot := layered.createSnapshot("a")
		filler := c.allocateImage("filler", fillerSize)
		time.Sleep(time.Second)
		freeBytes, file := c.getFreeBytes(), layered.open(c.Hosts[2], client.OpenOptions{})
		end := c.saveUntilFull(file, 0, size)
		if end > freeBytes || end < freeBytes-2*mebibyte {
			c.Fail("the overwrites ended after %d bytes, expected nearly the %d free ones", end, freeBytes)
		}

		time.Sleep(time.Second)
		fillerFile := filler.open(c.Hosts[0], client.OpenOptions{})
		if end := c.saveUntilFull(fillerFile, fillerSize-mebibyte, int64(unitSize)); end != fillerSize {
			c.Fail("the first writes beside a full pool ended at offset %d, expected the end of the extents, %d", end, fillerSize)
		}
		filler.close(fillerFile)

		for _, replica := range c.Units[0] { // One of them is the primary, whose successor needs the limit before its first write.
			replica.Kill()
			if next := c.saveUntilFull(file, end, size); next != end {
				c.Fail("without %v the overwrites continued from offset %d to %d", replica, end, next)
			}
			replica.Start()
			WaitUntil(context.Background(), func() bool {
				time.Sleep(settlingTime)
				listed, _ := c.FindReplica(replica)
				return listed.IsInSync
			})
		}

		filler.delete()
		WaitUntil(context.Background(), func() bool { return c.saveUntilFull(file, end, size) == size })
		layered.close(file)
		layered.expected = slices.Repeat([]byte{2}, size)
		deleteInOrder(snapshot, layered)
	})
}
