package load

import (
	"context"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
	"github.com/fencefs/fencefs/internal/virtio"
)

// VhostUserDevice drives an image as a guest with a vhost-user-blk disk does.
type VhostUserDevice struct{ *frontend.Device }

var virtioRequestTypes = [...]virtio.BlockRequestType{
	client.OperationRead:        virtio.BlockRead,
	client.OperationWrite:       virtio.BlockWrite,
	client.OperationSync:        virtio.BlockFlush,
	client.OperationDiscard:     virtio.BlockDiscard,
	client.OperationWriteZeroes: virtio.BlockWriteZeroes,
}

func (d VhostUserDevice) submit(r *request) {
	r.virtioRequest = frontend.Request{Type: virtioRequestTypes[r.Operation], Offset: r.Offset, Length: r.Length, Data: r.Data, OnComplete: r.complete}
	d.Submit(&r.virtioRequest)
}

// StopRing pauses the guest of a vhost-user disk until its next request, as the end of a migration does. Other devices have no such state.
func (a *Attachment) StopRing(ctx context.Context) error {
	if device, hasRing := a.device.(interface{ StopRing(context.Context) error }); hasRing {
		return device.StopRing(ctx)
	}
	return nil
}
