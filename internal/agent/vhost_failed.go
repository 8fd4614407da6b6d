package agent

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"syscall"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/vhostuser"
)

// isLostBy reports whether the process still has the device of a, and err is a permanent failure to resume it.
func (a *attachment) isLostBy(err error) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_, isClientError := errors.AsType[*fs.PathError](err)
	isPermanent := !isClientError || errors.Is(err, client.ErrOwnershipLost) || errors.Is(err, client.ErrDataLost) || errors.Is(err, fs.ErrNotExist)
	return isPermanent && a.table.ctx.Err() == nil && a.record.ImageID != 0 && !a.record.IsUnplugged && a.file.Load() == nil
}

// failedDisk is a vhostuser.Backend that fails every request.
type failedDisk struct {
	lost *attachment // It may be nil.
}

// PrepareStart keeps libvirt from ending the source of a destination that has lost an image before it has run.
func (d failedDisk) PrepareStart() error {
	if d.lost == nil {
		return nil
	}
	d.lost.mutex.Lock()
	record := d.lost.record
	d.lost.mutex.Unlock()
	if g := d.lost.table.guests.findGuest(record.Peer); g.Start != guest.StartMigration || g.Phase == guest.Running || record.IsReadOnly || record.HasResendTable {
		return nil
	}
	return d.lost.killDestination()
}

func (failedDisk) GetProperties() block.Properties                    { return block.Properties{} }
func (failedDisk) Submit(requests []*block.Request)                   { failRequests(requests, syscall.EIO) }
func (failedDisk) HandleStart(vhostuser.Fingerprint) error            { return nil }
func (failedDisk) HandleStop(vhostuser.StopKind, vhostuser.RingState) {}
func (failedDisk) HandleIdle()                                        {}
func (failedDisk) MustCompleteInOrder() bool                          { return true }
func (failedDisk) ReportFault(error)                                  {}

// serveFailedDisk replaces the refusal of a reconnection, after which the guest would wait forever and QEMU 7.2 would crash at its next resume.
func serveFailedDisk(ctx context.Context, conn *net.UnixConn, options vhostuser.Options, disk failedDisk) error {
	options.IsSizeUnknown = true
	err := vhostuser.NewSession(conn, disk, options).Serve(ctx)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
