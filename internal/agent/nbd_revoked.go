package agent

import (
	"context"
	"syscall"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/nbd"
)

// revokedDeviceSize is at least the size that the guest knows. QEMU aborts at a read beyond the size of its last handshake.
const revokedDeviceSize = 1 << 60

// revokedDevice is an nbd.Device that fails every request. QEMU would repeat a refused handshake for its whole reconnect-delay.
type revokedDevice struct{}

func (revokedDevice) GetProperties() block.Properties {
	return block.Properties{Size: revokedDeviceSize}
}

func (revokedDevice) Submit(requests []*block.Request) { failRequests(requests, syscall.EPERM) }

func (revokedDevice) ListRegions(context.Context, int64, int64) ([]nbd.Region, nbd.Errno) {
	return nil, nbd.ConvertErrno(syscall.EPERM)
}
