package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
)

const (
	fullUnitSize      = 40 * config.MiB
	fullImageSize     = 16 * mebibyte
	maxFullImageCount = 6
	fullStepCount     = 60
	// maxFullWait is virtual time. It is below every timeout that a request could have waited for.
	maxFullWait = time.Second
)

// fullRun drives small units into a lack of space by random commands. Each MiB of an image or a snapshot has one byte value.
type fullRun struct {
	*Cluster
	random            *rand.Rand
	images, snapshots []*fullFile
	nameCount         int
	// shortageCount counts the writes that have lacked space.
	shortageCount int
}

type fullFile struct {
	*modelFile
	values [fullImageSize / mebibyte]byte
	image  *fullFile // Of a snapshot.
}

// TestFullSeeds requires that a full unit delays no read or fence, refuses nothing that frees space, and accepts writes after the documented remedy.
func TestFullSeeds(t *testing.T) {
	MarkParallel(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			replicaCounts := [][]int{{1}, {2}, {1, 1}, {2, 2}}[seed%4]
			Run(t, Options{Seed: seed, ServerCount: 1, ReplicaCounts: replicaCounts, UnitSize: fullUnitSize}, func(c *Cluster) {
				r := &fullRun{Cluster: c, random: c.NewRandom()}
				hasSmallDisks, limitDisks := r.random.IntN(2) == 0, sync.OnceFunc(r.limitDisks)
				for step := 0; step < fullStepCount || r.shortageCount == 0; step++ {
					if c.RequireProgress("a step", r.runStep); hasSmallDisks && len(r.snapshots) > 0 {
						limitDisks()
					}
				}
				if hasSmallDisks {
					c.RequireProgress("the remedy", r.deleteAll)
				} else {
					c.RequireProgress("the remedy", r.deleteAllButOne)
				}
			})
		})
	}
}

// limitDisks makes the disks fill before their units do. They keep room for the journal of the layers and a few writes.
func (r *fullRun) limitDisks() {
	for _, replica := range r.ListReplicas() {
		r.LogEvent("limit the disk of %v", replica)
		replica.disk.store.SetAvailableBytes(28 * mebibyte)
	}
}

func (r *fullRun) runStep() {
	if len(r.images) < 2 {
		r.createImage()
		return
	}
	image := Choose(r.random, r.images...)
	switch draw := r.random.IntN(20); {
	case draw < 9:
		r.writeRange(image)
	case draw < 12:
		r.createSnapshot(image)
	case draw < 13:
		r.discardRange(image)
	case draw < 14:
		r.relocateImage(image)
	case draw < 15:
		r.deleteImage(image)
	case draw < 16 || len(r.snapshots) == 0:
		r.createImage()
	default:
		Choose(r.random, r.cloneSnapshot, r.cloneSnapshot, r.rollBack, r.deleteSnapshot)(Choose(r.random, r.snapshots...))
	}
	time.Sleep(DrawDuration(r.random, time.Second))
}

func (r *fullRun) newFile(prefix string) *fullFile {
	r.nameCount++
	return &fullFile{modelFile: &modelFile{Cluster: r.Cluster, name: fmt.Sprint(prefix, r.nameCount)}}
}

// isAccepted fails the run if err is no refusal with one of codes.
func (r *fullRun) isAccepted(err error, codes ...admin.ErrorCode) bool {
	if refusal, isRefusal := errors.AsType[*admin.Error](err); !isRefusal || !slices.Contains(codes, refusal.Code) {
		r.RequireSuccess(err)
	}
	return err == nil
}

func (r *fullRun) createImage() {
	if image := r.newFile("image"); len(r.images) < maxFullImageCount {
		callOnce(r.Cluster, admin.CreateImage, admin.CreateImageRequest{Name: image.name, SizeBytes: fullImageSize})
		r.images = append(r.images, image)
	}
}

func (r *fullRun) drawRange() (first, end int) {
	first = r.random.IntN(fullImageSize / mebibyte / 2)
	return first, first + 1 + r.random.IntN(fullImageSize/mebibyte-first)
}

func (r *fullRun) writeRange(image *fullFile) {
	first, end := r.drawRange()
	r.LogEvent("write MiB %d to %d of %s", first, end, image.name)
	if !image.tryWrite(first, end, byte(1+r.random.IntN(255))) {
		r.shortageCount++
		r.checkFullState(image)
	}
}

// tryWrite discards the first MiB that lacks space, as its guest can.
func (f *fullFile) tryWrite(first, end int, value byte) bool {
	file, ctx := f.open(f.Hosts[0], client.OpenOptions{}), context.Background()
	defer f.close(file)
	for index, data := first, slices.Repeat([]byte{value}, mebibyte); index < end; index++ {
		_, err := file.WriteAt(data, int64(index)*mebibyte)
		if err == nil {
			err = file.Sync(ctx)
		}
		if errors.Is(err, client.ErrNoSpace) {
			f.RequireSuccess(file.Discard(ctx, int64(index)*mebibyte, mebibyte))
			f.values[index] = 0
			return false
		}
		f.RequireSuccess(err)
		f.values[index] = value
	}
	return true
}

func (r *fullRun) checkFullState(image *fullFile) {
	r.LogEvent("%s lacks space", image.name)
	reader, startTime := image.open(r.Hosts[2], client.OpenOptions{ReadOnly: true}), time.Now()
	callOnce(r.Cluster, admin.FenceHost, admin.NameRequest{Name: r.Hosts[2].Name})
	image.verifyValues()
	if duration := time.Since(startTime); duration > maxFullWait {
		r.Fail("a fence and the read of %s took %v on a full unit, expected at most %v", image.name, duration, maxFullWait)
	}
	image.close(reader)
}

func (f *fullFile) verifyValues() {
	f.expected = make([]byte, 0, fullImageSize)
	for _, value := range f.values {
		f.expected = append(f.expected, slices.Repeat([]byte{value}, mebibyte)...)
	}
	f.verify()
	f.expected = nil
}

func (r *fullRun) discardRange(image *fullFile) {
	first, end := r.drawRange()
	r.LogEvent("discard MiB %d to %d of %s", first, end, image.name)
	file := image.open(r.Hosts[0], client.OpenOptions{})
	r.RequireSuccess(file.Discard(context.Background(), int64(first)*mebibyte, int64(end-first)*mebibyte))
	image.close(file)
	clear(image.values[first:end])
}

func (r *fullRun) createSnapshot(image *fullFile) {
	snapshot := r.newFile(image.name + admin.SnapshotSeparator)
	snapshot.values, snapshot.image = image.values, image
	if _, err := CallAdmin(r.Cluster, admin.CreateSnapshots, admin.CreateSnapshotsRequest{Names: []string{snapshot.name}}); r.isAccepted(err, admin.CodeNoSpace) {
		r.snapshots = append(r.snapshots, snapshot)
	}
}

func (r *fullRun) cloneSnapshot(snapshot *fullFile) {
	if clone := r.newFile("clone"); len(r.images) < maxFullImageCount {
		callOnce(r.Cluster, admin.CloneSnapshot, admin.CloneSnapshotRequest{Name: snapshot.name, CloneNames: []string{clone.name}})
		clone.values, r.images = snapshot.values, append(r.images, clone)
	}
}

func (r *fullRun) rollBack(snapshot *fullFile) {
	callOnce(r.Cluster, admin.RollBackImage, admin.SnapshotRequest{Name: snapshot.name})
	snapshot.image.values = snapshot.values
	snapshot.image.verifyValues()
}

// relocateImage may be refused, but then leaves the image intact.
func (r *fullRun) relocateImage(image *fullFile) {
	request := admin.RelocateImageRequest{Name: image.name, Unit: Choose(r.random, r.Units...)[0].UnitName, Flatten: r.random.IntN(2) == 0}
	for {
		progress, err := CallAdmin(r.Cluster, admin.RelocateImage, request)
		if !r.isAccepted(err, admin.CodeNoSpace, admin.CodeHasSnapshots) || progress.RemainingBytes == 0 {
			break
		}
	}
	image.verifyValues()
}

func (r *fullRun) deleteSnapshot(snapshot *fullFile) {
	snapshot.verifyValues()
	snapshot.delete()
	r.snapshots = slices.DeleteFunc(r.snapshots, func(other *fullFile) bool { return other == snapshot })
}

func (r *fullRun) deleteSnapshotsOf(image *fullFile) {
	for _, snapshot := range slices.Clone(r.snapshots) {
		if snapshot.image == image {
			r.deleteSnapshot(snapshot)
		}
	}
}

func (r *fullRun) deleteImage(image *fullFile) {
	r.deleteSnapshotsOf(image)
	image.verifyValues()
	image.delete()
	r.images = slices.DeleteFunc(r.images, func(other *fullFile) bool { return other == image })
}

// deleteAllButOne fills the pool again, and then expects deletions to make room for all of one image. That may be a clone, whose template stays.
func (r *fullRun) deleteAllButOne() {
	kept := Choose(r.random, r.images...)
	for _, image := range r.images {
		image.tryWrite(0, len(image.values), 1)
	}
	r.deleteSnapshotsOf(kept)
	for _, image := range slices.Clone(r.images) {
		if image != kept {
			r.deleteImage(image)
		}
	}
	WaitUntil(context.Background(), func() bool { return kept.tryWrite(0, len(kept.values), 2) })
	r.deleteImage(kept)
}

func (r *fullRun) deleteAll() {
	for len(r.images) > 0 {
		r.deleteImage(r.images[0])
	}
	r.createImage()
	WaitUntil(context.Background(), func() bool { return r.images[0].tryWrite(0, 2, 2) })
	r.deleteImage(r.images[0])
}
