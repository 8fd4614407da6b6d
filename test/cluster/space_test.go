package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
)

const mebibyte = 1 << 20

// allocateImage returns an image whose first size bytes have extents, but no data.
func (c *Cluster) allocateImage(name string, size int) *modelFile {
	callOnce(c, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: uint64(size) + uint64(unitSize)})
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
		if warnings := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Warnings; !strings.Contains(strings.Join(warnings, "\n"), "unit unit0 has snapshots or clones and is 100% full") {
			c.Fail("the warnings are %q, expected one about the full unit", warnings)
		}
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

func TestArchiveGrowsIntoFragmentedSpaceAndRestores(t *testing.T) {
	const runSize, runCount, imageCount = 8 << 10, 1536, 3000
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1}}, func(c *Cluster) {
		c.RequireProgress("the script", func() {
			c.allocateImage("filler", int(c.getFreeBytes()-2*runSize*runCount)/(4*mebibyte)*4*mebibyte)
			var files []*client.File
			for _, name := range []string{"even", "odd"} {
				callOnce(c, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: uint64(unitSize), ExtentSizeBytes: runSize})
				files = append(files, (&modelFile{Cluster: c, name: name}).open(c.Hosts[0], client.OpenOptions{}))
			}
			for index := 0; files[index%2].Allocate(context.Background(), int64(index/2*2*runSize), runSize) == nil; index++ {
			}
			c.RequireSuccess(errors.Join(files[0].Close(context.Background()), files[1].Close(context.Background())))
			callOnce(c, admin.DeleteImage, admin.DeleteImageRequest{Name: "odd"})
			for range imageCount {
				callOnce(c, admin.CreateImage, c.newEmptyImageRequest())
			}
		})
		expected := c.listImageNames()
		c.Servers[0].Kill() // The next leader continues the log from its label.
		c.Servers[0].Start()
		c.RequireProgress("a deletion after the restart", func() { CallUntilSuccess(c, admin.DeleteImage, admin.DeleteImageRequest{Name: "filler"}) })
		c.EraseServers()
		c.RequireProgress("a restore without a flag", func() { c.RestoreServers(c.Servers[0]) })
		if actual := c.listImageNames(); len(actual) != len(expected)-1 {
			c.Fail("the restore has %d images, expected %d", len(actual), len(expected)-1)
		}
		callOnce(c, admin.DeleteImage, admin.DeleteImageRequest{Name: "even"})
	})
}

// The clock is virtual, so the bound counts the leader's pauses only.
func TestLargeDeletionIsNotPacedOnAFullDisk(t *testing.T) {
	const timeout = 5 * time.Second
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1}, UnitSize: 16 * config.GiB}, func(c *Cluster) {
		large := c.allocateImage("large", int(c.getFreeBytes()))
		time.Sleep(time.Second)
		defer c.Units[0][0].FillDisk()()
		large.delete()
		time.Sleep(timeout)
		if status := CallUntilSuccess(c, admin.GetStatus, admin.Empty{}); status.AllocatedBytes > 0 || status.UnzeroedBytes > 0 {
			c.Fail("%v after the deletion, %d bytes are allocated and %d await zeroing, expected none", timeout, status.AllocatedBytes, status.UnzeroedBytes)
		}
	})
}

func TestRelocationAndFlatteningCountOverwritesAndInheritedExtents(t *testing.T) {
	const size = 40 * mebibyte
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1, 1}, UnitSize: 128 * config.MiB}, func(c *Cluster) {
		requireRefusal := func(request admin.RelocateImageRequest) {
			_, err := CallAdmin(c, admin.RelocateImage, request)
			if refusal, isRefusal := errors.AsType[*admin.Error](err); !isRefusal || refusal.Code != admin.CodeNoSpace {
				c.Fail("the first batch of %+v returned %v, expected a refusal for lack of space", request, err)
			}
		}
		image := c.createModelFile("image", size)
		snapshot := image.createSnapshot("a")
		image.save(client.OperationWrite, 0, size, 2)
		time.Sleep(time.Second) // The leader records the pool's size.
		destination := slices.MinFunc(CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Units, func(a, b admin.Unit) int { return cmp.Compare(a.AllocatedBytes, b.AllocatedBytes) }).Name
		filler := c.allocateImage("filler", 64*mebibyte)
		requireRefusal(admin.RelocateImageRequest{Name: image.name, Unit: destination})

		clone, secondFiller := snapshot.createClone("clone"), c.allocateImage("second-filler", 24*mebibyte)
		requireRefusal(admin.RelocateImageRequest{Name: clone.name, Unit: destination, Flatten: true})
		filler.delete()
		secondFiller.delete()
		for CallUntilSuccess(c, admin.RelocateImage, admin.RelocateImageRequest{Name: clone.name, Unit: destination, Flatten: true}).RemainingBytes > 0 {
		}
		deleteInOrder(clone, snapshot, image)
	})
}

// The refused snapshot leaves the image's head a handle on a unit that cannot store layers.
func TestRollbackAfterARefusedSnapshotNeedsNoSpace(t *testing.T) {
	runOnOnePair(t, func(c *Cluster) {
		const size = 8 * mebibyte
		callOnce(c, admin.CreateImage, admin.CreateImageRequest{Name: "image", SizeBytes: size})
		image := &modelFile{c, "image", make([]byte, size)}
		empty := image.createSnapshot("empty")
		image.save(client.OperationWrite, 0, size, 1)
		stops := []func(){c.Units[0][0].KeepDiskFull(), c.Units[0][1].KeepDiskFull()}
		time.Sleep(10 * time.Second)
		if _, err := CallAdmin(c, admin.CreateSnapshots, admin.CreateSnapshotsRequest{Names: []string{"image@refused"}}); err == nil {
			c.Fail("a full disk accepted its first snapshot, expected a refusal")
		}
		image.rollBack(empty)
		image.verify()
		for _, stop := range stops {
			stop()
		}
		deleteInOrder(empty, image)
	})
}
