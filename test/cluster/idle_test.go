package cluster

import (
	"context"
	"fmt"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

const idleOwner = "idle guest"

// idleDisk is an image whose only user sends no request, and is not opened again by a later process of its host.
type idleDisk struct {
	name     string
	isShared bool
	options  client.OpenOptions
}

var idleDisks = []idleDisk{
	{"idle-holder", false, client.OpenOptions{Owner: idleOwner, Guest: true}},
	{"idle-tool", false, client.OpenOptions{Owner: idleOwner}},
	{"idle-reader", false, client.OpenOptions{Owner: idleOwner, ReadOnly: true}},
	{"idle-shared-writer", true, client.OpenOptions{Owner: idleOwner}},
	{"idle-shared-reader", true, client.OpenOptions{Owner: idleOwner, ReadOnly: true}},
}

// changeIdleDisk requires that a command without force fails on a random one of idleDisks.
func changeIdleDisk(t *Task) {
	name := Choose(t.Random, idleDisks...).name
	var err error
	switch t.Random.IntN(3) {
	case 0:
		_, err = CallAdmin(t.Cluster, admin.DeleteImage, admin.DeleteImageRequest{Name: name})
	case 1:
		_, err = CallAdmin(t.Cluster, admin.RenameImage, admin.RenameImageRequest{Name: name, NewName: name + "-renamed"})
	default:
		_, err = CallAdmin(t.Cluster, admin.ResizeImage, admin.ResizeImageRequest{Name: name, SizeBytes: regionStride, AllowShrink: true})
	}
	if err == nil {
		t.Fail("image %q was changed without force under its idle user", name)
	}
}

// openIdleDisks returns a function that ends their user.
func openIdleDisks(c *Cluster, host *Host) (endUser func()) {
	isLive := true
	host.ConfigureClient = func(settings *client.Config) {
		isGuestLive := settings.IsOwnerLive
		settings.IsOwnerLive = func(ctx context.Context, imageID uint64, owner string) bool {
			return owner == idleOwner && isLive || isGuestLive(ctx, imageID, owner)
		}
	}
	host.Kill()
	host.Start()
	connected, lifetime, _ := host.WaitForClient(context.Background())
	for index, disk := range idleDisks {
		CallUntilSuccess(c, admin.CreateImage, admin.CreateImageRequest{Name: disk.name, SizeBytes: imageSize, IsShared: disk.isShared, Verifier: uint64(index + 1)})
		_, err := connected.Open(lifetime, disk.name, disk.options)
		c.RequireSuccess(err)
	}
	return func() {
		isLive = false
		host.Kill()
		host.Start()
	}
}

func TestIdleDisksStayInUseUntilTheirUserEnds(t *testing.T) {
	MarkParallel(t)
	const idleSeedCount = 6
	operations := findOperations(t, "kill,pause,isolate,partition,fence")
	operations = append(operations, Operation{"change-idle-disk", changeIdleDisk}, Operation{"change-idle-disk", changeIdleDisk})
	for seed := uint64(1); seed <= idleSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			Run(t, DrawOptions(seed), func(c *Cluster) {
				endUser := openIdleDisks(c, c.Hosts[0])
				c.AddImage()
				c.RunRandomOperations(operations, 4, faultPhaseDuration)
				c.AddCheck(Check{"idle disks are in use until their user ends", func(c *Cluster) error {
					for range 2 * len(idleDisks) {
						c.RunOperation(Operation{"change-idle-disk", changeIdleDisk})
					}
					endUser()
					for _, disk := range idleDisks {
						CallUntilSuccess(c, admin.DeleteImage, admin.DeleteImageRequest{Name: disk.name})
					}
					return nil
				}})
			})
		})
	}
}
