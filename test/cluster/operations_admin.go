package cluster

import (
	"context"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/metadata"
)

// replaceReplica removes a replica of a synchronized pair, and adds it again with its disk or an empty one.
func replaceReplica(t *Task) {
	if len(t.listMirroredReplicas()) == 0 || !t.ExcludeOthers() {
		return
	}
	replica := Choose(t.Random, t.listMirroredReplicas()...)
	addReplica := t.RemoveReplica(replica)
	if t.Random.IntN(2) == 0 {
		replica.CutPower()
		replica.ReplaceDisk(replica.NewEmptyDisk())
		replica.Start()
	}
	t.AdmitOthers()
	t.HoldFault()
	addReplica()
}

// fenceHost must cost the host's guests no error and no write.
func fenceHost(t *Task) {
	host := Choose(t.Random, t.Hosts...)
	t.LogEvent("fence %v", host)
	_, _ = CallAdmin(t.Cluster, admin.FenceHost, admin.NameRequest{Name: host.Name}) // Either outcome is allowed.
}

func relocateImage(t *Task) {
	if len(t.Images) > 0 {
		t.relocate(Choose(t.Random, t.Images...), false)
	}
}

// relocate moves one batch. Either outcome is allowed.
func (t *Task) relocate(image *Image, flatten bool) {
	request := admin.RelocateImageRequest{Name: image.Name, Unit: Choose(t.Random, t.Units...)[0].UnitName, Flatten: flatten}
	if flatten && t.Random.IntN(2) == 0 {
		request.Unit = ""
	}
	t.LogEvent("relocate %v to %q, flatten %v", image, request.Unit, flatten)
	startTime := time.Now()
	_, err := CallAdmin(t.Cluster, admin.RelocateImage, request)
	for _, id := range image.lineage {
		t.allowCopies(id, startTime, err == nil)
	}
}

// drainUnit begins a drain, and cancels it.
func drainUnit(t *Task) {
	request, startTime := admin.DrainUnitRequest{Name: Choose(t.Random, t.Units...)[0].UnitName}, time.Now()
	if len(t.Units) < 2 || t.isDraining {
		return
	}
	t.isDraining = true
	request.Flatten = t.snapshotCount > 0 && t.Random.IntN(4) > 0
	t.LogEvent("drain %s, flatten %v", request.Name, request.Flatten)
	WaitUntil(context.Background(), func() bool {
		_, err := CallAdmin(t.Cluster, admin.DrainUnit, request)
		if err != nil && t.restoreCount > 0 && strings.Contains(err.Error(), metadata.ErrNoSpace.Error()) {
			for _, replicas := range t.Units { // A cancellation does not wait for the archive, so the restore may have undone one.
				_, _ = CallAdmin(t.Cluster, admin.DrainUnit, admin.DrainUnitRequest{Name: replicas[0].UnitName, Cancel: true})
			}
		}
		return err == nil || strings.Contains(err.Error(), metadata.ErrLayered.Error())
	})
	t.HoldFault()
	t.LogEvent("end of: drain %s", request.Name)
	request.Cancel = true
	CallUntilSuccess(t.Cluster, admin.DrainUnit, request)
	t.isDraining = false
	for id := range t.lastImageID + 1 {
		t.allowCopies(id, startTime, false)
	}
}

// allowCopies tells the checker that the leader may have copied the data of an image since startTime.
func (c *Cluster) allowCopies(image history.ImageID, startTime time.Time, hasEnded bool) {
	relocation := history.Relocation{Image: image, StartTime: startTime, EndTime: time.Now()}
	if !hasEnded {
		relocation.EndTime = relocation.EndTime.Add(time.Hour)
	}
	c.relocations = append(c.relocations, relocation)
}

// moveImage takes an image from its running guest by command, and boots another.
func moveImage(t *Task) {
	image := t.claimRunningImage()
	if image == nil {
		return
	}
	host := t.chooseOtherHost(t.Random, image.Holder.Host)
	for _, guest := range image.guests {
		guest.mayLoseImage = true
	}
	t.LogEvent("move %v to %v", image, host)
	CallUntilSuccess(t.Cluster, admin.MoveImage, admin.MoveImageRequest{Name: image.Name, Host: host.Name})
	image.replaceRunningGuest(host)
}

// replaceImage deletes an image and creates another, which may get its space.
func replaceImage(t *Task) {
	if image := t.ClaimImage(); image != nil {
		image.Delete()
		t.AddImage()
	}
}
