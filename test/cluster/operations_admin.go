package cluster

import (
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/history"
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
	if len(t.Images) == 0 {
		return
	}
	image := Choose(t.Random, t.Images...)
	request := admin.RelocateImageRequest{Name: image.Name, Unit: Choose(t.Random, t.Units...)[0].UnitName}
	t.LogEvent("relocate %v to %s", image, request.Unit)
	relocation := history.Relocation{Image: image.ID, StartTime: time.Now()}
	_, err := CallAdmin(t.Cluster, admin.RelocateImage, request)
	if relocation.EndTime = time.Now(); err != nil {
		relocation.EndTime = relocation.EndTime.Add(time.Hour) // The leader may continue it.
	}
	t.relocations = append(t.relocations, relocation)
}

// replaceImage deletes an image and creates another, which may get its space.
func replaceImage(t *Task) {
	if image := t.ClaimImage(); image != nil {
		image.Delete()
		t.AddImage()
	}
}
