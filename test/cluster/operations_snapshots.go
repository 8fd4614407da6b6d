package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/wait"
)

// These limits keep a run quick, and its units below the 90% at which they refuse snapshots.
const (
	maxSnapshotCount = 10
	maxImageCount    = 4
	maxLineageLength = 8
)

// SnapshotOperations are the operations on snapshots and clones.
var SnapshotOperations = []Operation{
	{"snapshot", snapshotImage},
	{"snapshot-group", snapshotGroup},
	{"clone", cloneSnapshot},
	{"flatten", flattenClone},
	{"roll-back", rollBackImage},
	{"delete-snapshot", deleteSnapshot},
	{"delete-open-snapshot", deleteOpenSnapshot},
	{"compare-snapshots", compareSnapshots},
	{"interrupt-snapshots", interruptSnapshotOperation},
}

// interruptSnapshotOperation crashes or pauses a node during one of the operations above, or during the cleanup that follows.
// Those take milliseconds, so other faults rarely begin between two of their steps.
func interruptSnapshotOperation(t *Task) {
	victim := t.claimVictim(true)
	if victim == nil {
		return
	}
	linkDelay := Choose(t.Random, 0, 10*time.Millisecond, 100*time.Millisecond)
	restoreLinks := t.DelayLinks(t.Servers, t.ListReplicas(), linkDelay)
	faultDelay := DrawDuration(t.Random, 25*time.Millisecond+20*linkDelay)
	var fault sync.WaitGroup
	defer fault.Wait()
	fault.Go(func() {
		t.Sleep(faultDelay)
		restoreLinks()
		if t.Random.IntN(4) == 0 {
			defer victim.Pause()()
		} else {
			Choose(t.Random, victim.Kill, victim.CutPower)()
			defer victim.Start()
		}
		t.HoldFault()
	})
	Choose(t.Random, snapshotImage, snapshotGroup, cloneSnapshot, flattenClone, relocateImage, rollBackImage, deleteSnapshot, deleteSnapshot, compareSnapshots)(t)
}

// claimHead reserves one of candidates against other snapshots, a rollback and its deletion. Its guests may still migrate or reboot.
// It returns nil if none is free, or if the cluster has no archive, which snapshots need.
func (t *Task) claimHead(candidates ...*Image) *Image {
	if mutation.IsDisabled(mutation.StartArchive) {
		return nil
	}
	return claimOne(t, candidates, func(image *Image) *bool { return &image.isHeadClaimed })
}

// ClaimSnapshot reserves a random one of candidates until the operation ends. It returns nil if none is free.
func (t *Task) ClaimSnapshot(candidates ...*Snapshot) *Snapshot {
	return claimOne(t, candidates, func(snapshot *Snapshot) *bool { return &snapshot.isClaimed })
}

func snapshotImage(t *Task) {
	if len(t.Snapshots) >= maxSnapshotCount {
		deleteSnapshot(t)
	} else if image := t.claimHead(t.Images...); image != nil {
		t.CreateSnapshots(image)
	}
}

// snapshotGroup takes the snapshots of all free images, while their guests save writes in turn, as one guest with several disks would.
func snapshotGroup(t *Task) {
	if len(t.Snapshots) >= maxSnapshotCount {
		deleteSnapshot(t)
		return
	}
	var images []*Image
	for image := t.claimHead(t.Images...); image != nil; image = t.claimHead(t.Images...) {
		images = append(images, image)
	}
	if len(images) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		for count := 0; wait.Sleep(ctx, time.Duration(count*count)*time.Microsecond); count++ {
			if image := images[count%len(images)]; !image.isClaimed { // Otherwise its holder may be unable to write yet.
				image.Holder.Save(image.GetSpan(uint32(count)%granulesPerRegion, 1))
			}
		}
	}()
	t.CreateSnapshots(images...)
}

// cloneSnapshot adds a clone with a guest, or deletes an image if there are too many.
func cloneSnapshot(t *Task) {
	if len(t.Images) >= maxImageCount {
		if image := t.ClaimImage(); image != nil {
			image.Delete()
		}
	} else if snapshot := t.ClaimSnapshot(t.Snapshots...); snapshot == nil {
		snapshotImage(t)
	} else if len(snapshot.lineage) < maxLineageLength {
		t.startImage(snapshot.Clone())
	}
}

func flattenClone(t *Task) {
	if clones := slices.DeleteFunc(slices.Clone(t.Images), func(image *Image) bool { return !image.isClone }); len(clones) > 0 {
		t.relocate(Choose(t.Random, clones...), true)
	}
}

// rollBackImage either stops the guests first, or leaves them running and forces the rollback.
func rollBackImage(t *Task) {
	image := t.ClaimImage()
	if image == nil || t.claimHead(image) == nil {
		return
	}
	snapshot := t.ClaimSnapshot(image.listSnapshots()...)
	if snapshot == nil {
		t.CreateSnapshots(image)
		return
	}
	force := t.Random.IntN(2) == 0
	if !force {
		image.StopGuests()
	}
	snapshot.RollBack(force)
	image.BootGuest(Choose(t.Random, t.Hosts...))
}

func deleteSnapshot(t *Task) {
	if snapshot := t.ClaimSnapshot(t.Snapshots...); snapshot != nil {
		snapshot.Delete()
	}
}

// deleteOpenSnapshot forces the deletion while a host reads, which may be cut off from the servers. Each read
// must fail or have the snapshot's content, although its blocks are merged and freed and its handle is reused.
func deleteOpenSnapshot(t *Task) {
	snapshot, host := t.ClaimSnapshot(t.Snapshots...), Choose(t.Random, t.Hosts...)
	if snapshot == nil {
		return
	}
	connected, lifetime, _ := host.WaitForClient(context.Background())
	file, err := connected.Open(lifetime, snapshot.Name, client.OpenOptions{ReadOnly: true})
	if err != nil {
		return // Snapshot.Verify requires that it opens.
	}
	defer file.Close(lifetime) //nolint:errcheck // The snapshot is deleted.
	ctx, cancel := context.WithCancel(lifetime)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for index := uint32(0); wait.Sleep(ctx, 50*time.Millisecond); index++ {
			span := snapshot.Image.getRegion(index % regionCount)
			expected := snapshot.Image.getPart(snapshot.content, span)
			actual := make([]byte, len(expected))
			if _, err := file.ReadAt(actual, int64(span.Offset)); err == nil && lifetime.Err() == nil && findDifference(actual, expected) >= 0 {
				t.Fail("snapshot %v has changed during its deletion, in the region at offset %d", snapshot, span.Offset)
			}
		}
	})
	t.Sleep(DrawDuration(t.Random, 400*time.Millisecond))
	if t.Random.IntN(2) == 0 {
		heal := t.Partition([]*Node{host.Node}, t.Servers)
		group.Go(func() {
			defer heal()
			t.HoldFault()
		})
	}
	snapshot.Delete()
	t.HoldFault()
}

// compareSnapshots lists the changes between two snapshots, in either order, of one image or of relatives.
func compareSnapshots(t *Task) {
	first := t.ClaimSnapshot(t.Snapshots...)
	if first == nil {
		return
	}
	first.Verify()
	relatives := slices.DeleteFunc(slices.Clone(t.Snapshots), func(other *Snapshot) bool { return other.lineage[0] != first.lineage[0] })
	if second := t.ClaimSnapshot(relatives...); second != nil {
		first.VerifyChanges(second)
	}
}
