package cluster

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/fairness"
)

const bulkRequestSize = 8 << 20

// bulkWriter is an image with large requests, on a host that counts the bytes that it sends to the units.
type bulkWriter struct {
	cluster  *Cluster
	primary  *Node
	file     *client.File
	data     []byte // Of the latest write.
	random   *rand.ChaCha8
	sentSize int
}

type countingConn struct {
	net.Conn
	sentSize *int
}

func (c countingConn) Write(data []byte) (int, error) {
	*c.sentSize += len(data)
	return c.Conn.Write(data)
}

// runWithBulkWriter runs scenario on one unit, beside an idle guest on host 0.
func runWithBulkWriter(t *testing.T, hostIndex int, scenario func(c *Cluster, writer *bulkWriter, neighbor *Guest)) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{2}}, func(c *Cluster) {
		ctx, host := context.Background(), c.Hosts[hostIndex]
		w := &bulkWriter{cluster: c, data: make([]byte, bulkRequestSize), random: rand.NewChaCha8([32]byte{})}
		host.ConfigureClient = func(settings *client.Config) {
			dial := settings.DialUnit
			settings.DialUnit = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dial(ctx, network, address)
				return countingConn{conn, &w.sentSize}, err
			}
		}
		host.Kill()
		host.Start()
		neighbor := c.startIdleGuest()
		CallUntilSuccess(c, admin.CreateImage, admin.CreateImageRequest{Name: "bulk", SizeBytes: bulkRequestSize})
		connected, _, err := host.WaitForClient(ctx)
		c.RequireSuccess(err)
		w.file, err = connected.Open(ctx, "bulk", client.OpenOptions{})
		c.RequireSuccess(err)
		w.writeNewData()
		w.requireSavedData()
		w.primary, _ = c.findRoles(c.Units[0])
		time.Sleep(fairness.NeighborTimeout)

		c.RequireProgress("the scenario", func() { scenario(c, w, neighbor) })
		c.RequireSuccess(w.file.Close(ctx))
		deleteUntilAbsent(c, admin.DeleteImage, admin.DeleteImageRequest{Name: "bulk", Force: true})
	})
}

func (w *bulkWriter) writeNewData() {
	_, _ = w.random.Read(w.data)
	_, err := w.file.WriteAt(w.data, 0)
	w.cluster.RequireSuccess(err)
}

func (w *bulkWriter) requireSavedData() {
	w.cluster.RequireSuccess(w.file.Sync(context.Background()))
	actual := make([]byte, len(w.data))
	_, err := w.file.ReadAt(actual, 0)
	if w.cluster.RequireSuccess(err); !bytes.Equal(actual, w.data) {
		w.cluster.Fail("the image differs from its latest write")
	}
}

// measureUnsavedSize writes while no flush can end, and returns the bytes that a neighbor's sync would have to follow.
func (w *bulkWriter) measureUnsavedSize() int {
	restore := w.primary.HangDisk()
	w.sentSize = 0
	w.writeNewData()
	time.Sleep(100 * time.Millisecond)
	size := w.sentSize
	restore()
	w.requireSavedData()
	return size
}

func TestLargeWriteIsPacedOnlyBesideANeighbor(t *testing.T) {
	const maxPacedSize = (256+128)<<10 + 4096 // The probe, one window, and their headers.
	for name, hostIndex := range map[string]int{"same host": 0, "other host": 1} {
		t.Run(name, func(t *testing.T) {
			runWithBulkWriter(t, hostIndex, func(c *Cluster, writer *bulkWriter, neighbor *Guest) {
				neighbor.Save(neighbor.Image.GetSpan(0, 1))
				if size := writer.measureUnsavedSize(); size > maxPacedSize {
					c.Fail("beside a neighbor, %d bytes were sent and unsaved, expected at most %d", size, maxPacedSize)
				}
				time.Sleep(fairness.NeighborTimeout)
				// The writer's own small sync makes no neighbor.
				_, err := writer.file.WriteAt(writer.data[:4096], 0)
				c.RequireSuccess(err)
				c.RequireSuccess(writer.file.Sync(context.Background()))
				if size := writer.measureUnsavedSize(); size < bulkRequestSize {
					c.Fail("without a neighbor, %d bytes were sent, expected all %d", size, bulkRequestSize)
				}
			})
		})
	}
}

func TestPartialSectorWriteFollowsPacedWrites(t *testing.T) {
	runWithBulkWriter(t, 0, func(c *Cluster, writer *bulkWriter, neighbor *Guest) {
		const offset = bulkRequestSize - 100
		neighbor.Save(neighbor.Image.GetSpan(0, 1))
		writer.writeNewData()
		writer.data[offset]++
		_, err := writer.file.WriteAt(writer.data[offset:][:1], offset)
		c.RequireSuccess(err)
		writer.requireSavedData()
	})
}

func TestSmallReadPassesOnlyThePacedWritesOfOtherBlocks(t *testing.T) {
	const writeSize, writtenSize = 16 << 10, bulkRequestSize / 2 // More records than a log scans for an unpaced read.
	runWithBulkWriter(t, 0, func(c *Cluster, writer *bulkWriter, neighbor *Guest) {
		requireBlock := func(offset int) {
			actual := make([]byte, base.BlockSize)
			_, err := writer.file.ReadAt(actual, int64(offset))
			if c.RequireSuccess(err); !bytes.Equal(actual, writer.data[offset:][:len(actual)]) {
				c.Fail("the block at offset %d differs from its latest write", offset)
			}
		}
		neighbor.Save(neighbor.Image.GetSpan(0, 1))
		writer.sentSize = 0
		_, _ = writer.random.Read(writer.data[:writtenSize])
		for offset := 0; offset < writtenSize; offset += writeSize {
			_, err := writer.file.WriteAt(writer.data[offset:][:writeSize], int64(offset))
			c.RequireSuccess(err)
		}
		if requireBlock(writtenSize); writer.sentSize >= writtenSize/4 {
			c.Fail("the read of another block completed after %d sent bytes, expected fewer than %d", writer.sentSize, writtenSize/4)
		}
		requireBlock(writtenSize / 4)
		writer.requireSavedData()
	})
}

func TestPacedWriteSurvivesThePrimarysPowerLoss(t *testing.T) {
	runWithBulkWriter(t, 1, func(c *Cluster, writer *bulkWriter, neighbor *Guest) {
		neighbor.Save(neighbor.Image.GetSpan(0, 1))
		writer.sentSize = 0
		writer.writeNewData()
		for writer.sentSize < bulkRequestSize/4 {
			time.Sleep(100 * time.Microsecond)
		}
		if writer.sentSize >= bulkRequestSize {
			c.Fail("all %d bytes were sent before the fault, expected some to wait", writer.sentSize)
		}
		writer.primary.CutPower()
		writer.requireSavedData()
		writer.primary.Start()
	})
}

// precedeWithLargeTransfers returns an operation that starts while one guest writes or reads its whole image beside neighbors.
func precedeWithLargeTransfers(operation Operation) Operation {
	return Operation{operation.Name, func(t *Task) {
		var guests []*Guest
		for _, image := range t.Images {
			if guest := image.Holder; guest != nil && !guest.isIdle {
				guests = append(guests, guest)
				go guest.Save(image.GetSpan(0, 1))
			}
		}
		if t.Sleep(20 * time.Millisecond); len(guests) > 0 {
			guest, kind := Choose(t.Random, guests...), Choose(t.Random, client.OperationWrite, client.OperationWrite, client.OperationRead)
			var transfers []Request
			for index := range uint32(regionCount) {
				transfers = append(transfers, Request{kind, guest.Image.getRegion(index)})
			}
			followers := append(drawBatch(t.Random, guest.Image), Request{Operation: client.OperationSync})
			go func() { _ = guest.Execute(transfers...) && guest.Execute(followers...) }()
			t.Sleep(DrawDuration(t.Random, 5*time.Millisecond))
		}
		operation.Run(t)
	}}
}

// TestPacedSeeds is TestSeeds with commands that wait in a pacer when each operation starts.
func TestPacedSeeds(t *testing.T) {
	MarkParallel(t)
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/6); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			options, operations := DrawOptions(seed), DrawOperations(seed)
			options.ReplicaCounts = options.ReplicaCounts[:min(len(options.ReplicaCounts), 1+int(seed%2))] // Neighbors share a unit.
			for index, operation := range operations {
				operations[index] = precedeWithLargeTransfers(operation)
			}
			Run(t, options, func(c *Cluster) {
				c.RequireProgress("the start of the guests", func() {
					for range 2 {
						image := c.createImage()
						image.granuleSize = 8 * base.BlockSize
						c.startImage(image)
					}
				})
				c.RunRandomOperations(operations, 2, faultPhaseDuration/2)
			})
		})
	}
}
