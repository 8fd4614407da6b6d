package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/wait"
)

// Guests use the first granules of a few regions, each of which has its own extents.
const (
	regionCount       = 4
	regionStride      = 4 << 20
	granulesPerRegion = 24
	granuleCount      = regionCount * granulesPerRegion
	imageSize         = regionCount * regionStride
)

// Image is an image with a succession of guests.
type Image struct {
	Name string
	ID   history.ImageID
	// Holder is the guest that has taken the image last. It may have ended.
	Holder *Guest

	cluster     *Cluster
	random      *rand.Rand
	granuleSize int
	isStriped   bool
	// isShared means that this is one host's part of a shared file. The part begins at partOffset in each region.
	isShared   bool
	partOffset int
	lastEpoch  history.Epoch
	guests     []*Guest // The writable ones that have not ended.
	isClaimed  bool

	// A clone begins with an origin and a rollback sets one, each with a new ID.
	origin origin
	// lineage has the IDs whose writes the image may contain, in ascending order.
	lineage []history.ImageID
	// writerHandles are those of all writable attachments under ID.
	writerHandles []history.Handle
	pendingGroup  *pendingGroup
	isHeadClaimed bool
	isClone       bool
}

func (image *Image) describeAttachment(epoch history.Epoch) history.Attachment {
	return history.Attachment{Image: image.ID, Epoch: epoch, GranuleSize: image.granuleSize, WritableGranuleCount: granuleCount}
}

func (image *Image) String() string { return image.Name }

// AddImage creates an image with a guest that sends random requests. Until the last phase, a guest that ends is booted again on some host.
func (c *Cluster) AddImage() *Image { return c.startImage(c.createImage()) }

func (c *Cluster) startImage(image *Image) *Image {
	image.BootGuest(Choose(image.random, c.Hosts...))
	c.Images = append(c.Images, image)
	go image.restartEndedGuests()
	return image
}

// CreateImage creates an image without a guest, for a script. The caller must open it with TakeOver.
func (c *Cluster) CreateImage() *Image {
	image := c.createImage()
	c.Images = append(c.Images, image)
	return image
}

func (c *Cluster) createImage() *Image {
	c.lastImageID++
	image := &Image{Name: fmt.Sprint("image", uint64(c.lastImageID)), ID: c.lastImageID, cluster: c, random: c.NewRandom()}
	image.lineage = []history.ImageID{image.ID}
	image.granuleSize = Choose(image.random, base.SectorSize, base.BlockSize/2, base.BlockSize, base.BlockSize, 8*base.BlockSize)
	request := admin.CreateImageRequest{
		Name: image.Name, SizeBytes: imageSize, Verifier: uint64(image.ID),
		IsStriped: image.random.IntN(2) == 0, ExtentSizeBytes: Choose[uint64](image.random, 0, 0, 64<<10),
	}
	image.isStriped = request.IsStriped
	c.LogEvent("create %+v", request)
	CallUntilSuccess(c, admin.CreateImage, request)
	return image
}

func (image *Image) restartEndedGuests() {
	c := image.cluster
	for wait.Sleep(c.faultPhase, DrawDuration(image.random, 2*time.Second)) && slices.Contains(c.Images, image) {
		if !image.isClaimed && image.Holder.HasEnded() {
			image.isClaimed = true
			image.BootGuest(Choose(image.random, c.Hosts...))
			image.isClaimed = false
		}
	}
}

// BootGuest stops all guests of the image, and starts a new one on host. It waits out every fault.
func (image *Image) BootGuest(host *Host) {
	for {
		image.StopGuests()
		guest, err := image.TakeOver(host)
		switch {
		case err == nil:
			guest.ReadAll()
			guest.StartLoad()
			return
		case !errors.Is(err, errInterrupted):
			image.cluster.Fail("unexpected error: open %v without a live guest: %v", image, err)
		}
	}
}

// StopGuests stops every guest that may write the image.
func (image *Image) StopGuests() {
	for _, guest := range slices.Clone(image.guests) {
		guest.Stop()
	}
}

// TakeOver opens the image for a guest that boots on host. That fails with client.ErrInUse while an earlier guest answers.
func (image *Image) TakeOver(host *Host) (*Guest, error) {
	var contested []*Guest
	for _, guest := range image.guests {
		if !guest.mayLoseImage {
			contested, guest.mayLoseImage = append(contested, guest), true
		}
	}
	successor, err := image.OpenGuest(host, client.OpenOptions{Guest: true, RequireWritable: true})
	switch {
	case err == nil:
		image.TransferTo(successor)
	case errors.Is(err, client.ErrInUse): // A refused open takes nothing.
		for _, guest := range contested {
			guest.mayLoseImage = false
			guest.checkFailure()
		}
	case !errors.Is(err, errInterrupted):
		image.cluster.Fail("unexpected error: open %v on %v: %v", image, host, err)
	}
	return successor, err
}

// TransferTo makes successor the Holder, and allows the other guests to fail. It precedes the first write of successor.
func (image *Image) TransferTo(successor *Guest) {
	for _, guest := range image.guests {
		if guest != successor {
			guest.mayLoseImage = true
			image.cluster.Journal.Depose(guest.Recorder.Handle())
		}
	}
	image.Holder = successor
}

// Supersede has successor save a granule, after which no earlier guest may write, or read that granule's old data.
// It returns the granule, and false if the save was interrupted.
func (image *Image) Supersede(successor *Guest) (history.Span, bool) {
	image.TransferTo(successor)
	span := image.GetSpan(image.random.Uint32N(granuleCount), 1)
	if !successor.Save(span) {
		return span, false
	}
	image.cluster.LogEvent("superseded the predecessors of %v", successor)
	for _, guest := range image.guests {
		if guest != successor && !guest.isSuperseded {
			guest.isSuperseded = true
			image.cluster.Journal.Supersede(guest.Recorder.Handle(), span)
		}
	}
	return span, true
}

// ReadBesideHolder requires that a read-only opening on host finds what the holder has saved, or newer data.
func (image *Image) ReadBesideHolder(host *Host) {
	checkpoint := image.cluster.Journal.TakeCheckpoint(image.Holder.Recorder.Handle())
	reader, err := image.OpenGuest(host, client.OpenOptions{ReadOnly: true})
	if errors.Is(err, errInterrupted) {
		return
	}
	image.cluster.RequireSuccess(err)
	reader.Recorder.FollowOwner(checkpoint)
	reader.ReadAll()
	reader.Stop()
}

// Delete stops the guests of a claimed image, and deletes it with its snapshots.
func (image *Image) Delete() {
	c := image.cluster
	c.Images = slices.DeleteFunc(c.Images, func(other *Image) bool { return other == image })
	image.StopGuests()
	image.deleteSnapshots()
	c.LogEvent("delete %v", image)
	deleteUntilAbsent(c, admin.DeleteImage, admin.DeleteImageRequest{Name: image.Name, Force: true})
}

// GetSpan returns count granules of one region.
func (image *Image) GetSpan(firstGranule, count uint32) history.Span {
	offset := image.partOffset + int(firstGranule/granulesPerRegion)*regionStride + int(firstGranule%granulesPerRegion)*image.granuleSize
	return history.Span{Offset: base.FileOffset(offset), FirstGranule: firstGranule, GranuleCount: count}
}

func (image *Image) getRegion(index uint32) history.Span {
	return image.GetSpan(index*granulesPerRegion, granulesPerRegion)
}

// drawBatch returns a few requests that do not overlap. Each region is used a quarter as often as the one before, so the last is often a hole.
func drawBatch(random *rand.Rand, image *Image) (batch []Request) {
	for range 1 + random.IntN(4) {
		var region uint32
		for region < regionCount-1 && random.IntN(4) == 0 {
			region++
		}
		first := random.Uint32N(granulesPerRegion)
		request := Request{client.OperationWrite, image.GetSpan(region*granulesPerRegion+first, 1+random.Uint32N(min(4, granulesPerRegion-first)))}
		switch percentile := random.IntN(100); {
		case percentile < 35:
			request.Operation = client.OperationRead
		case percentile < 40:
			request.Operation = Choose(random, client.OperationDiscard, client.OperationWriteZeroes)
		case percentile < 42:
			request = Request{client.OperationDiscard, image.getRegion(random.Uint32N(regionCount))}
		}
		if span := request.Span; !slices.ContainsFunc(batch, func(other Request) bool {
			return span.FirstGranule < other.Span.FirstGranule+other.Span.GranuleCount && other.Span.FirstGranule < span.FirstGranule+span.GranuleCount
		}) {
			batch = append(batch, request)
		}
	}
	return batch
}
