package cluster

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
)

// shareFile has all hosts write adjacent ranges of a new shared file, and read each other's. The checker sees each host's part as an image.
func shareFile(t *Task) {
	name := fmt.Sprint("shared", uint64(t.lastImageID+1))
	var parts []*Image
	for index := range t.Hosts {
		t.lastImageID++
		parts = append(parts, &Image{
			Name: name, ID: t.lastImageID, cluster: t.Cluster, random: t.NewRandom(),
			granuleSize: base.BlockSize, isShared: true, partOffset: index * granulesPerRegion * base.BlockSize,
		})
	}
	t.LogEvent("create %s", name)
	CallUntilSuccess(t.Cluster, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: imageSize, IsShared: true, Verifier: uint64(t.lastImageID)})
	for index, part := range parts {
		err := errInterrupted
		for errors.Is(err, errInterrupted) {
			part.Holder, err = part.OpenGuest(t.Hosts[index], client.OpenOptions{})
		}
		t.RequireSuccess(err)
		part.Holder.StartLoad()
	}
	for range 3 {
		t.HoldFault()
		Choose(t.Random, parts...).ReadBesideHolder(Choose(t.Random, t.Hosts...))
	}
	for _, part := range parts {
		part.StopGuests()
		part.ReadBesideHolder(t.chooseOtherHost(t.Random, part.Holder.Host))
	}
	parts[0].Delete()
}
