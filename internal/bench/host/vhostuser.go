package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
)

// AddVhostUserAgent makes the hosts use vhost-user sockets of the agent with the configuration file at path.
func (o *MachineOptions) AddVhostUserAgent(path string) error {
	settings := config.NewAgent()
	err := config.Load(path, &settings)
	o.VhostUserAgents, o.AgentSockets = append(o.VhostUserAgents, settings), append(o.AgentSockets, settings.NBDSocket)
	return err
}

// guestDisk is a vhost-user disk whose Close also removes its socket.
type guestDisk struct {
	load.VhostUserDevice
	closeOnce func() error
}

func (d *guestDisk) Close(context.Context) error { return d.closeOnce() }

// socketLock admits one disk to a socket. The agent would take a second one of this process for a reconnection of the first.
type socketLock struct {
	sync.Mutex
	disk atomic.Pointer[guestDisk]
}

func (h *loadHost) openGuestDisk(ctx context.Context, attachment Attachment, role agent.Role) (load.Device, error) {
	agents := h.config.Machine.VhostUserAgents
	controller := agent.Controller{Settings: agents[attachment.HostIndex%len(agents)]}
	socket := agent.Socket{Image: attachment.Image.Name, Protocol: agent.ProtocolVhostUser, Role: role}
	stored, _ := h.socketLocks.LoadOrStore(socket, new(socketLock))
	lock := stored.(*socketLock)
	if older := lock.disk.Load(); older != nil && role != agent.RoleReadOnly {
		_ = older.Close(ctx) // The image has returned, and management ends the older copy of the guest. A reader ends by itself.
	}
	lock.Lock()
	detach := func() {
		defer lock.Unlock()
		_, err := controller.Detach(ctx, agent.DetachRequest{Image: socket.Image, Role: role})
		if err != nil { // An agent that was killed before its reply has detached the socket already.
			h.logger.Info("detach failed", "image", socket.Image, "error", err)
		}
	}
	path, err := controller.Attach(ctx, socket)
	if err != nil {
		lock.Unlock()
		return nil, err
	}
	device, err := h.dialDisk(ctx, path)
	if err != nil {
		detach()
		return nil, err
	}
	disk := &guestDisk{VhostUserDevice: device, closeOnce: sync.OnceValue(func() error {
		defer detach()
		defer lock.disk.Store(nil)
		return device.Close(ctx)
	})}
	lock.disk.Store(disk)
	return disk, nil
}

func (h *loadHost) dialDisk(ctx context.Context, socketPath string) (load.VhostUserDevice, error) {
	device, err := frontend.Dial(ctx, frontend.Config{SocketPath: socketPath, ReconnectTimeout: h.getReconnectTimeout(), QueueCount: h.config.Settings.Workload.DiskQueueCount})
	if size := h.config.Settings.Workload.ImageSize(); err == nil && device.Size() < size {
		err = errors.Join(fmt.Errorf("the disk at %s has %d bytes, but image_size_mib needs %d", socketPath, device.Size(), size), device.Close(ctx))
	}
	return load.VhostUserDevice{Device: device}, err
}
