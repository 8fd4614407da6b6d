package cluster

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
)

// fullUnit has an image whose overwrites after its snapshot have filled the unit.
type fullUnit struct {
	*Cluster
	image, snapshot, filler *modelFile
	// file is open, and has no rejected writes. Its first overwrites have ended at offset end.
	file *client.File
	end  int
}

const fullUnitImageSize = 24 * mebibyte

// runOnFullUnit calls prepare between the snapshot and the overwrites.
func runOnFullUnit(t *testing.T, prepare, scenario func(*fullUnit)) {
	MarkParallel(t)
	Run(t, Options{ServerCount: 1, ReplicaCounts: []int{1}, UnitSize: 64 * config.MiB}, func(c *Cluster) {
		c.RequireProgress("the script", func() {
			u := &fullUnit{Cluster: c, image: c.createModelFile("image", fullUnitImageSize)}
			u.snapshot = u.image.createSnapshot("a")
			prepare(u)
			time.Sleep(time.Second)
			u.filler = c.allocateImage("filler", int(c.getFreeBytes()-4*mebibyte)/(4*mebibyte)*4*mebibyte)
			time.Sleep(time.Second)
			u.file = u.image.open(c.Hosts[0], client.OpenOptions{})
			u.end = int(c.saveUntilFull(u.file, 0, fullUnitImageSize/2))
			if u.end == fullUnitImageSize/2 {
				c.Fail("%d bytes of overwrites have not filled the unit", u.end)
			}
			copy(u.image.expected, slices.Repeat([]byte{2}, u.end))
			u.image.execute(u.file, client.OperationWriteZeroes, u.end, mebibyte, 0) // It replaces the rejected write.
			scenario(u)
			u.image.close(u.file)
			u.image.verify()
			for _, snapshot := range CallUntilSuccess(c, admin.ListSnapshots, admin.ListSnapshotsRequest{Name: u.image.name}) {
				callOnce(c, admin.DeleteSnapshot, admin.SnapshotRequest{Name: admin.JoinSnapshotName(u.image.name, snapshot.Name)})
			}
			for _, name := range c.listImageNames() {
				callOnce(c, admin.DeleteImage, admin.DeleteImageRequest{Name: name})
			}
		})
	})
}

// requireOverwrite saves the MiB that has lacked space, and requires that no host has been fenced for a recall meanwhile.
func (u *fullUnit) requireOverwrite() {
	const timeout = 2 * time.Second // Virtual time, and below the timeout of a recall.
	startTime := time.Now()
	u.image.execute(u.file, client.OperationWrite, u.end, mebibyte, 3)
	u.RequireSuccess(u.file.Sync(context.Background()))
	if duration := time.Since(startTime); duration > timeout {
		u.Fail("the overwrite took %v, expected at most %v", duration, timeout)
	}
}

func TestOverwriteWaitsForTheSpaceOfAFinishedCommand(t *testing.T) {
	ignore := func(*fullUnit) {}
	t.Run("rollback and deletion of the snapshot", func(t *testing.T) {
		runOnFullUnit(t, ignore, func(u *fullUnit) {
			u.image.close(u.file)
			u.image.rollBack(u.snapshot)
			u.snapshot.delete()
			u.file = u.image.open(u.Hosts[0], client.OpenOptions{})
			u.requireOverwrite()
		})
	})
	t.Run("deletion of the snapshot", func(t *testing.T) {
		runOnFullUnit(t, ignore, func(u *fullUnit) {
			u.snapshot.delete()
			u.requireOverwrite()
		})
	})
	t.Run("deletion of another image", func(t *testing.T) {
		runOnFullUnit(t, ignore, func(u *fullUnit) {
			u.filler.delete()
			u.requireOverwrite()
		})
	})
	t.Run("discards that the primary does not know yet", func(t *testing.T) {
		runOnFullUnit(t, ignore, func(u *fullUnit) {
			file := u.filler.open(u.Hosts[1], client.OpenOptions{})
			for offset := int64(0); offset < 8*mebibyte; offset += 4 * mebibyte { // The second falls into the pause after the first.
				u.RequireSuccess(file.Discard(context.Background(), offset, 4*mebibyte))
				u.filler.close(file)
				file = u.filler.open(u.Hosts[1], client.OpenOptions{})
			}
			u.filler.close(file)
			for end := u.end + 7*mebibyte; u.end < end; u.end += mebibyte {
				u.requireOverwrite()
			}
		})
	})
}

// The only space that the deletion frees is in extents, and that needs the layout of the waiting writer.
func TestOverwriteThatWaitsForSpaceReturnsItsLayout(t *testing.T) {
	var older *modelFile
	prepare := func(u *fullUnit) {
		older = u.snapshot
		u.image.save(client.OperationDiscard, fullUnitImageSize/2, fullUnitImageSize/2, 0)
		u.snapshot = u.image.createSnapshot("b")
	}
	runOnFullUnit(t, prepare, func(u *fullUnit) {
		older.delete()
		u.requireOverwrite()
		u.snapshot.verify()
	})
}

func TestOverwriteFailsOnceACleanupHasFreedTooLittle(t *testing.T) {
	var older *modelFile
	prepare := func(u *fullUnit) { older, u.snapshot = u.snapshot, u.image.createSnapshot("b") }
	runOnFullUnit(t, prepare, func(u *fullUnit) {
		older.delete()
		u.image.execute(u.file, client.OperationWrite, u.end, 4*mebibyte, 3)
		if err := u.file.Sync(context.Background()); !errors.Is(err, client.ErrNoSpace) {
			u.Fail("the sync returned %v, expected %v", err, client.ErrNoSpace)
		}
		u.filler.delete()
		u.requireOverwrite()
	})
}

// The cleanup of another image cannot end, because it needs the layout of a paused host.
func TestReadPassesRequestsThatWaitForSpace(t *testing.T) {
	var other, otherSnapshot *modelFile
	prepare := func(u *fullUnit) {
		other = u.createModelFile("other", mebibyte)
		otherSnapshot = other.createSnapshot("a")
	}
	runOnFullUnit(t, prepare, func(u *fullUnit) {
		otherFile := other.open(u.Hosts[1], client.OpenOptions{})
		_, err := otherFile.ReadAt(make([]byte, 4096), 0)
		u.RequireSuccess(err)
		u.image.execute(u.file, client.OperationWrite, u.end, 2*mebibyte, 3)
		if err := u.file.Sync(context.Background()); !errors.Is(err, client.ErrNoSpace) {
			u.Fail("the sync returned %v, expected %v", err, client.ErrNoSpace)
		}
		resumeHost := u.Hosts[1].Pause()
		otherSnapshot.delete()

		offset := int64(u.end + 2*mebibyte)
		read := &client.Request{Operation: client.OperationRead, Offset: fullUnitImageSize - 4096, Data: make([]byte, 4096)}
		overlappingRead := &client.Request{Operation: client.OperationRead, Offset: offset, Data: make([]byte, mebibyte)}
		requests := []*client.Request{
			{Operation: client.OperationSync},
			{Operation: client.OperationWrite, Offset: offset, Data: slices.Repeat([]byte{4}, mebibyte)},
			{Operation: client.OperationWriteZeroes, Offset: offset, Length: 4096},
			overlappingRead,
			read,
		}
		copy(u.image.expected[offset:], requests[1].Data)
		clear(u.image.expected[offset:][:4096])
		completed := make(chan *client.Request, len(requests))
		var errs []error
		for _, request := range requests {
			request.OnComplete = func(request *client.Request, err error) {
				errs = append(errs, err)
				completed <- request
			}
		}
		u.file.Submit(requests...)
		first := <-completed
		time.Sleep(time.Second)
		earlyCount := len(completed)
		u.filler.delete()
		resumeHost()
		for range requests[1:] {
			<-completed
		}
		u.RequireSuccess(errors.Join(errs...))
		other.close(otherFile)
		if first != read || earlyCount > 0 {
			u.Fail("the %v at offset %d and %d more requests completed without space, expected only the read at offset %d", first.Operation, first.Offset, earlyCount, read.Offset)
		}
		if !slices.Equal(overlappingRead.Data, u.image.expected[offset:][:mebibyte]) {
			u.Fail("the read at offset %d does not return the result of the write and the zeroing before it", offset)
		}
	})
}
