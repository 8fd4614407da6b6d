package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
)

// modelFile is an image or a snapshot with all its expected bytes, for scripts that the granules of a Guest cannot express.
type modelFile struct {
	*Cluster
	name     string
	expected []byte
}

func runOnOnePair(t *testing.T, scenario func(*Cluster)) {
	MarkParallel(t)
	Run(t, Options{ReplicaCounts: []int{2}}, func(c *Cluster) { c.RequireProgress("the script", func() { scenario(c) }) })
}

func callOnce[Request any](c *Cluster, endpoint admin.Endpoint[Request, admin.Empty], request Request) {
	_, err := CallAdmin(c, endpoint, request)
	c.RequireSuccess(err)
}

// createModelFile returns an image that is full of ones.
func (c *Cluster) createModelFile(name string, size int) *modelFile {
	callOnce(c, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: uint64(size)})
	m := &modelFile{c, name, make([]byte, size)}
	m.save(client.OperationWrite, 0, size, 1)
	return m
}

func (m *modelFile) open(host *Host, options client.OpenOptions) *client.File {
	connected, ctx, _ := host.WaitForClient(context.Background())
	file, err := connected.Open(ctx, m.name, options)
	m.RequireSuccess(err)
	return file
}

func (m *modelFile) close(file *client.File) { m.RequireSuccess(file.Close(context.Background())) }

// execute changes length bytes to value, which is 0 unless operation is a write.
func (m *modelFile) execute(file *client.File, operation client.Operation, offset, length int, value byte) {
	request := client.Request{Operation: operation, Offset: int64(offset), Length: int64(length)}
	data := slices.Repeat([]byte{value}, length)
	if copy(m.expected[offset:], data); operation == client.OperationWrite {
		request.Data, request.Length = data, 0
	}
	_, err := file.Execute(context.Background(), request)
	m.RequireSuccess(err)
}

func (m *modelFile) save(operation client.Operation, offset, length int, value byte) {
	file := m.open(m.Hosts[0], client.OpenOptions{})
	m.execute(file, operation, offset, length, value)
	m.close(file)
}

func (m *modelFile) readAll() []byte {
	file := m.open(m.Hosts[1], client.OpenOptions{ReadOnly: true})
	defer m.close(file)
	if file.Size() != int64(len(m.expected)) {
		m.Fail("%s has %d bytes, expected %d", m.name, file.Size(), len(m.expected))
	}
	actual := slices.Repeat([]byte{0xee}, len(m.expected))
	_, err := file.ReadAt(actual, 0)
	m.RequireSuccess(err)
	return actual
}

func (m *modelFile) verify() {
	actual := m.readAll()
	if offset := findDifference(actual, m.expected); offset >= 0 {
		m.Fail("%s has %d at offset %d, expected %d", m.name, actual[offset], offset, m.expected[offset])
	}
}

// verifyChanges applies the changes since older to that, as an incremental backup does.
func (m *modelFile) verifyChanges(older *modelFile) {
	file, olderFile := m.open(m.Hosts[1], client.OpenOptions{ReadOnly: true}), older.open(m.Hosts[1], client.OpenOptions{ReadOnly: true})
	applied := make([]byte, len(m.expected))
	copy(applied, older.expected)
	for offset := int64(0); offset < file.Size(); {
		changes, end, err := file.ListChanges(context.Background(), olderFile, offset, file.Size()-offset)
		m.RequireSuccess(err)
		for _, change := range changes {
			if part := applied[change.Offset:][:change.Length]; change.IsHole {
				clear(part)
			} else {
				copy(part, m.expected[change.Offset:])
			}
		}
		offset = end
	}
	if offset := findDifference(applied, m.expected); offset >= 0 {
		m.Fail("the changes from %s to %s are wrong at offset %d", older.name, m.name, offset)
	}
	m.close(file)
	m.close(olderFile)
}

func (m *modelFile) createSnapshot(name string) *modelFile {
	snapshot := &modelFile{m.Cluster, admin.JoinSnapshotName(m.name, name), slices.Clone(m.expected)}
	callOnce(m.Cluster, admin.CreateSnapshots, admin.CreateSnapshotsRequest{Names: []string{snapshot.name}})
	return snapshot
}

func (m *modelFile) createClone(name string) *modelFile {
	callOnce(m.Cluster, admin.CloneSnapshot, admin.CloneSnapshotRequest{Name: m.name, CloneNames: []string{name}})
	return &modelFile{m.Cluster, name, slices.Clone(m.expected)}
}

func (m *modelFile) resize(size int) error {
	_, err := CallAdmin(m.Cluster, admin.ResizeImage, admin.ResizeImageRequest{Name: m.name, SizeBytes: uint64(size), AllowShrink: true})
	if err == nil {
		m.expected = append(m.expected, make([]byte, size)...)[:size]
	}
	return err
}

func (m *modelFile) rollBack(snapshot *modelFile) {
	callOnce(m.Cluster, admin.RollBackImage, admin.SnapshotRequest{Name: snapshot.name, Force: true})
	clear(m.expected)
	copy(m.expected, snapshot.expected)
}

func (m *modelFile) delete() {
	if strings.Contains(m.name, admin.SnapshotSeparator) {
		callOnce(m.Cluster, admin.DeleteSnapshot, admin.SnapshotRequest{Name: m.name})
	} else {
		callOnce(m.Cluster, admin.DeleteImage, admin.DeleteImageRequest{Name: m.name, Force: true})
	}
}

// deleteInOrder verifies the remaining files before each deletion, and again once the cleanup has had time.
func deleteInOrder(files ...*modelFile) {
	for ; len(files) > 0; files = files[1:] {
		for _, delay := range []time.Duration{0, time.Second} {
			time.Sleep(delay)
			for _, file := range files {
				file.verify()
			}
		}
		files[0].delete()
	}
}

// oddSize ends within a block.
const oddSize = 5<<20 + 3*base.SectorSize

func TestTrimmedAndGrownCloneReadsZerosAndChangesNoRelative(t *testing.T) {
	runOnOnePair(t, func(c *Cluster) {
		template := c.createModelFile("template", oddSize)
		snapshot := template.createSnapshot("a")
		c.RequireSuccess(template.resize(8 << 20))
		template.save(client.OperationWrite, oddSize-base.SectorSize, 2<<20, 2)
		clone, sibling := snapshot.createClone("clone"), snapshot.createClone("sibling")
		clone.save(client.OperationDiscard, 0, 4<<20, 0)
		clone.save(client.OperationWriteZeroes, 4<<20+base.SectorSize, 2*base.BlockSize, 0)
		if clone.resize(1<<20) == nil {
			c.Fail("a clone was shrunk")
		}
		c.RequireSuccess(clone.resize(12 << 20))
		c.RequireSuccess(sibling.resize(12 << 20))
		sibling.save(client.OperationWrite, oddSize+base.SectorSize, 3<<20, 3)
		cloneSnapshot := clone.createSnapshot("b")
		cloneSnapshot.verifyChanges(snapshot)
		clone.save(client.OperationWrite, base.SectorSize, 11<<20, 4)
		clone.save(client.OperationDiscard, 0, 12<<20, 0)
		deleteInOrder(snapshot, template, cloneSnapshot, sibling, clone)
	})
}

func TestClonesOfAShrunkImageLackItsOldTail(t *testing.T) {
	runOnOnePair(t, func(c *Cluster) {
		template := c.createModelFile("template", 8<<20)
		c.RequireSuccess(template.resize(5<<20 + base.BlockSize))
		snapshot := template.createSnapshot("a")
		clone := snapshot.createClone("clone")
		c.RequireSuccess(clone.resize(8 << 20))
		c.RequireSuccess(template.resize(8 << 20))
		deleteInOrder(snapshot, template, clone)
	})
}

// The last phase requires that all space and all layers are released. The cycles exceed the limit of snapshots of one image.
func TestDeletionsInEveryOrderLeakNothing(t *testing.T) {
	runOnOnePair(t, func(c *Cluster) {
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {2, 0, 1}} { // An image is not deleted before its snapshot.
			template := c.createModelFile("template", 1<<20)
			snapshot := template.createSnapshot("a")
			files := []*modelFile{snapshot, template, snapshot.createClone("clone")}
			files[1].save(client.OperationWrite, 0, 64<<10, 2)
			files[2].save(client.OperationWrite, 32<<10, 64<<10, 3)
			if _, err := CallAdmin(c, admin.DeleteImage, admin.DeleteImageRequest{Name: template.name, Force: true}); err == nil {
				c.Fail("an image with a snapshot was deleted")
			}
			deleteInOrder(files[order[0]], files[order[1]], files[order[2]])
		}
		template := c.createModelFile("template", 1<<20)
		for cycle := range 260 {
			snapshot := template.createSnapshot("a")
			clone := snapshot.createClone("clone")
			template.save(client.OperationWrite, cycle*base.SectorSize, base.SectorSize, byte(cycle))
			snapshot.delete()
			clone.delete()
		}
		deleteInOrder(template)
	})
}

func TestRollbackAcrossAGrowthKeepsTheSizeAndReadsZeros(t *testing.T) {
	for _, hasLaterSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("later snapshot ", hasLaterSnapshot), func(t *testing.T) {
			runOnOnePair(t, func(c *Cluster) {
				image := c.createModelFile("image", oddSize)
				snapshots := []*modelFile{image.createSnapshot("small")}
				c.RequireSuccess(image.resize(12 << 20))
				image.save(client.OperationWrite, 4<<20, 6<<20, 2)
				if hasLaterSnapshot {
					snapshots = append(snapshots, image.createSnapshot("large"))
				}
				// This write stays retained by a host that misses the rollback.
				old := image.open(c.Hosts[2], client.OpenOptions{Guest: true, Owner: "old"})
				image.execute(old, client.OperationWrite, 5<<20, 6<<20, 3)
				heal := c.Partition(c.ListHostNodes()[2:], c.ListDaemons())
				image.rollBack(snapshots[0])
				heal()
				if err := old.Sync(context.Background()); !errors.Is(err, client.ErrOwnershipLost) && !errors.Is(err, client.ErrDataLost) {
					c.Fail("the sync of a guest from before the rollback returned %v", err)
				}
				_ = old.Close(context.Background()) // It repeats the failure.
				image.verify()
				snapshots = append(snapshots, image.createSnapshot("after"))
				for _, newer := range snapshots {
					for _, older := range snapshots {
						newer.verifyChanges(older)
					}
				}
				deleteInOrder(append(snapshots, image)...)
			})
		})
	}
}

// The redirections that fill the disk leave records which the next flush, of any image, must write to the journal.
func TestFullDiskSparesPlainImagesAndDeletionEndsIt(t *testing.T) {
	const size, writeSize = 96 << 20, 256 << 10
	runOnOnePair(t, func(c *Cluster) {
		plain, layered := c.createModelFile("plain", 1<<20), c.createModelFile("layered", size)
		snapshot := layered.createSnapshot("a")
		plainFile, layeredFile := plain.open(c.Hosts[0], client.OpenOptions{}), layered.open(c.Hosts[2], client.OpenOptions{})
		offset, data := 0, slices.Repeat([]byte{2}, writeSize)
		writeUntil := func(end int) error {
			for ; offset < end; offset += writeSize {
				if _, err := layeredFile.WriteAt(data, int64(offset)); err != nil {
					return err
				}
				copy(layered.expected[offset:], data)
			}
			return nil
		}
		c.RequireSuccess(writeUntil(size / 8))
		stops := []func(){c.Units[0][0].KeepDiskFull(), c.Units[0][1].KeepDiskFull()}
		time.Sleep(10 * time.Second)
		for index, stop := range stops {
			stop()
			defer c.Units[0][index].FillDisk()() // The space that the deletion frees must stay free.
		}
		if err := writeUntil(size); !errors.Is(err, client.ErrNoSpace) {
			c.Fail("the overwrites of a snapshot on a full disk returned %v, expected ErrNoSpace", err)
		}
		c.LogEvent("the disk is full at offset %d", offset)
		plain.execute(plainFile, client.OperationWrite, 0, 1<<20, 3)
		c.RequireSuccess(plainFile.Sync(context.Background()))
		callOnce(c, admin.FenceHost, admin.NameRequest{Name: c.Hosts[0].Name})
		plain.close(plainFile)
		snapshot.verify()

		snapshot.delete()
		WaitUntil(context.Background(), func() bool { return writeUntil(size) == nil })
		layered.close(layeredFile)
		deleteInOrder(plain, layered)
	})
}

// A guest must not stay paused by a snapshot whose command or leader has died at any step.
func TestGuestResumesAfterAnInterruptedSnapshot(t *testing.T) {
	const maxPause = 5 * time.Second
	runOnOnePair(t, func(c *Cluster) {
		guest, err := c.CreateImage().TakeOver(c.Hosts[0])
		c.RequireSuccess(err)
		for step := range 40 {
			leader, killsLeader := c.FindLeader(), step%2 == 1
			guest.Save(guest.Image.GetSpan(uint32(step), 1))
			name := admin.JoinSnapshotName(guest.Image.Name, fmt.Sprint(step))
			ctx, cancel := context.WithCancel(context.Background())
			go admin.CreateSnapshots.Call(ctx, c.Admin, admin.CreateSnapshotsRequest{Names: []string{name}}) //nolint:errcheck // Either outcome is allowed.
			time.Sleep(time.Duration(step) * 400 * time.Microsecond)
			if killsLeader {
				leader.Kill()
				leader.Start()
			}
			cancel()
			startTime := time.Now()
			if guest.Save(guest.Image.GetSpan(uint32(step), 1)); time.Since(startTime) > maxPause {
				c.Fail("step %d: the guest was paused for %v", step, time.Since(startTime))
			}
			time.Sleep(time.Second)
			guest.ReadAll()
			deleteUntilAbsent(c, admin.DeleteSnapshot, admin.SnapshotRequest{Name: name})
		}
	})
}
