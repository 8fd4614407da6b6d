package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
)

// content has all granules of an image, in the order of their indexes.
type content []byte

// Snapshot is a snapshot whose content has been read and verified.
type Snapshot struct {
	// Name is IMAGE@SNAP.
	Name  string
	Image *Image

	content content
	// lineage is that of the image when the snapshot was taken.
	lineage   []history.ImageID
	isClaimed bool
}

func (s *Snapshot) String() string { return s.Name }

// pendingGroup records the order of the writes to a group of images while their snapshots are taken.
type pendingGroup struct {
	images []*Image
	writes []groupWrite
}

// groupWrite is a write, with what every image of the group had saved when it began.
type groupWrite struct {
	imageIndex, contentOffset int
	firstSector               []byte
	checkpoints               []history.Checkpoint
}

func (g *pendingGroup) takeCheckpoints() (checkpoints []history.Checkpoint) {
	for _, image := range g.images {
		merged := history.Checkpoint{Owner: 1, SavedWrites: make([]history.WriteID, granuleCount)} // No attachment precedes that owner.
		for _, handle := range image.writerHandles {
			for index, saved := range image.cluster.Journal.TakeCheckpoint(handle).SavedWrites {
				merged.SavedWrites[index] = max(merged.SavedWrites[index], saved)
			}
		}
		checkpoints = append(checkpoints, merged)
	}
	return checkpoints
}

func (g *pendingGroup) recordWrite(image *Image, span history.Span, data []byte) {
	g.writes = append(g.writes, groupWrite{
		slices.Index(g.images, image), int(span.FirstGranule) * image.granuleSize, slices.Clone(data[:base.SectorSize]), g.takeCheckpoints(),
	})
}

// CreateSnapshots takes a group snapshot of images, none of which may be in another such call or in RollBack. It waits out every fault.
// Each snapshot must have every write that was saved before the call, or before a write that any of the snapshots has, and none that began after the call.
func (c *Cluster) CreateSnapshots(images ...*Image) (snapshots []*Snapshot) {
	c.snapshotCount++
	group, request := &pendingGroup{images: images}, admin.CreateSnapshotsRequest{Verifier: c.snapshotCount}
	for _, image := range images {
		snapshot := &Snapshot{Name: admin.JoinSnapshotName(image.Name, fmt.Sprint(c.snapshotCount)), Image: image, lineage: image.lineage}
		snapshots, request.Names, image.pendingGroup = append(snapshots, snapshot), append(request.Names, snapshot.Name), group
	}
	c.LogEvent("create snapshots %v", snapshots)
	checkpoints := group.takeCheckpoints()
	CallUntilSuccess(c, admin.CreateSnapshots, request)
	c.LogEvent("end of: create snapshots %v", snapshots)
	journal, writes := slices.Clone(c.Journal.Bytes()), group.writes

	for _, snapshot := range snapshots {
		snapshot.content = snapshot.readContent()
	}
	for _, write := range writes {
		if bytes.HasPrefix(snapshots[write.imageIndex].content[write.contentOffset:], write.firstSector) {
			checkpoints = write.checkpoints
		}
	}
	for index, snapshot := range snapshots {
		if err := snapshot.checkAgainstJournal(journal, checkpoints[index]); err != nil {
			c.Fail("wrong content of snapshot %v: %v", snapshot, err)
		}
		snapshot.Image.pendingGroup = nil
	}
	c.Snapshots = append(c.Snapshots, snapshots...)
	return snapshots
}

// checkAgainstJournal judges s as a reader that began at checkpoint, in a journal that ends with the snapshot's creation.
func (s *Snapshot) checkAgainstJournal(recorded []byte, checkpoint history.Checkpoint) error {
	const readerRecordsSize = 1 << 20
	image, journal := s.Image, history.OpenJournal(append(slices.Clone(recorded), make([]byte, readerRecordsSize)...))
	reader := journal.NewRecorder(image.describeAttachment(image.lastEpoch + 1))
	reader.FollowOwner(checkpoint)
	for index := range uint32(regionCount) {
		span, read := image.getRegion(index), new(history.Read)
		data := slices.Clone(image.getPart(s.content, span))
		image.origin.translate(span, data)
		reader.BeginRead(read, span)
		reader.EndRead(read, data)
	}
	var report history.Report
	return errors.Join(report.CheckJournals(journal.Bytes()), describeViolation(report))
}

func (image *Image) getPart(whole content, span history.Span) []byte {
	return whole[int(span.FirstGranule)*image.granuleSize:][:int(span.GranuleCount)*image.granuleSize]
}

// readSnapshots calls read with the files of snapshots on a random host, and again if that host or the servers were lost meanwhile.
func (c *Cluster) readSnapshots(read func(ctx context.Context, files []*client.File) error, snapshots ...*Snapshot) {
	for {
		restoreCount := c.restoreCount
		connected, lifetime, _ := Choose(snapshots[0].Image.random, c.Hosts...).WaitForClient(context.Background())
		var files []*client.File
		var err error
		for _, snapshot := range snapshots {
			var file *client.File
			if file, err = connected.Open(lifetime, snapshot.Name, client.OpenOptions{ReadOnly: true}); err != nil {
				break
			}
			files = append(files, file)
		}
		if err == nil {
			err = read(lifetime, files)
		}
		for _, file := range files {
			err = errors.Join(err, file.Close(lifetime))
		}
		switch {
		case lifetime.Err() != nil:
		case err == nil:
			return
		case restoreCount == c.restoreCount:
			c.Fail("unexpected error: read snapshots %v: %v", snapshots, err)
		}
	}
}

func (s *Snapshot) readContent() content {
	image := s.Image
	whole := content(slices.Repeat([]byte{0xee}, granuleCount*image.granuleSize))
	image.cluster.readSnapshots(func(_ context.Context, files []*client.File) error {
		for index := range uint32(regionCount) {
			span := image.getRegion(index)
			if _, err := files[0].ReadAt(image.getPart(whole, span), int64(span.Offset)); err != nil {
				return err
			}
		}
		return nil
	}, s)
	return whole
}

// Verify requires that s has not changed.
func (s *Snapshot) Verify() {
	if index := findDifference(s.readContent(), s.content); index >= 0 {
		s.Image.cluster.Fail("snapshot %v has changed in granule %d", s, index/s.Image.granuleSize)
	}
}

// findDifference returns the index of the first sector that differs, in bytes, or -1.
func findDifference(actual, expected []byte) int {
	for index := 0; index < len(actual); index += base.SectorSize {
		if !bytes.Equal(actual[index:][:base.SectorSize], expected[index:][:base.SectorSize]) {
			return index
		}
	}
	return -1
}

// VerifyChanges requires that the listed changes turn older into s. Both have the same granules.
func (s *Snapshot) VerifyChanges(older *Snapshot) {
	image := s.Image
	var changes []client.Region
	image.cluster.readSnapshots(func(ctx context.Context, files []*client.File) (err error) {
		changes = nil
		for offset := int64(0); offset < imageSize && err == nil; {
			var listed []client.Region
			listed, offset, err = files[0].ListChanges(ctx, files[1], offset, imageSize-offset)
			changes = append(changes, listed...)
		}
		return err
	}, s, older)
	for index := range uint32(regionCount) {
		span := image.getRegion(index)
		expected, applied := image.getPart(s.content, span), slices.Clone(image.getPart(older.content, span))
		for _, change := range changes {
			start, end := max(change.Offset-int64(span.Offset), 0), min(change.Offset+change.Length-int64(span.Offset), int64(len(applied)))
			if start >= end {
				continue
			}
			if copy(applied[start:end], expected[start:end]); change.IsHole {
				clear(applied[start:end])
			}
		}
		if offset := findDifference(applied, expected); offset >= 0 {
			image.cluster.Fail("the changes from %v to %v are wrong at offset %d: %v", older, s, int(span.Offset)+offset, changes)
		}
	}
}

// Delete verifies a claimed snapshot, and deletes it.
func (s *Snapshot) Delete() {
	c := s.Image.cluster
	s.Verify()
	c.LogEvent("delete snapshot %v", s)
	deleteUntilAbsent(c, admin.DeleteSnapshot, admin.SnapshotRequest{Name: s.Name, Force: true})
	c.Snapshots = slices.DeleteFunc(c.Snapshots, func(other *Snapshot) bool { return other == s })
}

// deleteUntilAbsent repeats a deletion until it succeeds, or an earlier attempt has.
func deleteUntilAbsent[Request any](c *Cluster, endpoint admin.Endpoint[Request, admin.Empty], request Request) {
	WaitUntil(context.Background(), func() bool {
		_, err := CallAdmin(c, endpoint, request)
		refusal, isRefusal := errors.AsType[*admin.Error](err)
		return err == nil || isRefusal && refusal.StatusCode == http.StatusNotFound
	})
}

// listSnapshots returns the snapshots of image, oldest first.
func (image *Image) listSnapshots() []*Snapshot {
	return slices.DeleteFunc(slices.Clone(image.cluster.Snapshots), func(snapshot *Snapshot) bool { return snapshot.Image != image })
}

// deleteSnapshots waits for the operations that use the snapshots of image.
func (image *Image) deleteSnapshots() {
	WaitUntil(context.Background(), func() bool {
		for snapshots := image.listSnapshots(); len(snapshots) > 0 && !snapshots[0].isClaimed; snapshots = image.listSnapshots() {
			snapshots[0].isClaimed = true
			snapshots[0].Delete()
		}
		return !image.isHeadClaimed && len(image.listSnapshots()) == 0
	})
}

// Clone creates a clone without a guest, like CreateImage. The caller must add it to Images.
func (s *Snapshot) Clone() *Image {
	c := s.Image.cluster
	clone := &Image{cluster: c, random: c.NewRandom(), granuleSize: s.Image.granuleSize, isClone: true}
	clone.beginFromSnapshot(s)
	clone.Name = fmt.Sprint("clone", uint64(clone.ID))
	c.LogEvent("clone %v to %v", s, clone)
	CallUntilSuccess(c, admin.CloneSnapshot, admin.CloneSnapshotRequest{Name: s.Name, CloneNames: []string{clone.Name}, Verifier: uint64(clone.ID)})
	return clone
}

// RollBack gives the claimed image the content of s. Its guests must fail from then on. It waits out every fault.
func (s *Snapshot) RollBack(force bool) {
	image, c := s.Image, s.Image.cluster
	for _, guest := range image.guests {
		guest.mayLoseImage = true
	}
	c.LogEvent("roll back to %v, force %v", s, force)
	CallUntilSuccess(c, admin.RollBackImage, admin.SnapshotRequest{Name: s.Name, Force: force})
	c.LogEvent("end of: roll back to %v", s)
	for _, guest := range image.guests {
		if span := image.GetSpan(image.random.Uint32N(granuleCount), 1); !guest.isSuperseded {
			guest.isSuperseded = true
			c.Journal.Supersede(guest.Recorder.Handle(), span)
			go guest.probeAfterTakeover(span)
		}
	}
	image.beginFromSnapshot(s)
}

// origin is the content with which a clone or a rolled-back image begins. The promise checker sees a new image, whose
// first attachment has saved substitute. So any other data of the snapshot's image, earlier or later, is a violation.
type origin struct {
	granuleSize         int
	content, substitute content
}

func (image *Image) beginFromSnapshot(s *Snapshot) {
	c := image.cluster
	c.lastImageID++
	image.ID, image.lastEpoch = c.lastImageID, image.lastEpoch+1
	image.lineage = slices.Concat(image.lineage, s.lineage, []history.ImageID{image.ID})
	image.lineage = slices.Compact(slices.Sorted(slices.Values(image.lineage)))
	image.origin = origin{image.granuleSize, s.content, make(content, len(s.content))}
	recorder := c.Journal.NewRecorder(image.describeAttachment(image.lastEpoch))
	image.writerHandles = []history.Handle{recorder.Handle()}
	for index := range uint32(granuleCount) {
		span := image.GetSpan(index, 1)
		write := recorder.BeginWrite(span, image.getPart(image.origin.substitute, span))
		if !slices.ContainsFunc(slices.Collect(slices.Chunk(image.getPart(s.content, span), base.SectorSize)), isZeroSector) {
			recorder.SaveWrite(write)
		}
	}
}

func isZeroSector(sector []byte) bool {
	return [base.SectorSize]byte(sector) == [base.SectorSize]byte{}
}

// translate replaces the sectors of data, which was read from span, that have the origin's content.
func (o origin) translate(span history.Span, data []byte) {
	if o.content == nil {
		return
	}
	offset := int(span.FirstGranule) * o.granuleSize
	for sector := range slices.Chunk(data, base.SectorSize) {
		if !isZeroSector(sector) && bytes.HasPrefix(o.content[offset:], sector) {
			copy(sector, o.substitute[offset:])
		}
		offset += base.SectorSize
	}
}

func checkSnapshots(c *Cluster) error {
	for _, snapshot := range c.Snapshots {
		snapshot.Verify()
	}
	return nil
}

var noLayersPattern = regexp.MustCompile(`(?m)^fencefs_unit_(layers|layer_pool_used_bytes)(\{.*\})? 0$`)

// checkLayersAreReleased asks the units, because the leader no longer counts the pool of one on which it knows no layer.
func checkLayersAreReleased(c *Cluster) error {
	for _, replica := range slices.Concat(c.Units...) {
		WaitUntil(context.Background(), func() bool {
			metrics, err := replica.sendRequest(http.MethodGet, "/metrics", nil)
			c.RequireSuccess(err)
			return len(noLayersPattern.FindAll(metrics, -1)) == 2
		})
	}
	return nil
}
