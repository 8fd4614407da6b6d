package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"os"

	"github.com/fencefs/fencefs/client"
)

// The control socket carries JSON-RPC calls of controlService. Only root and the agent's user can connect.
const (
	controlSocketName  = "control.sock"
	controlServiceName = "Agent"
)

// DomainEvent is a step in the life of a libvirt domain on this host.
type DomainEvent string

// A start follows DomainMigrating or DomainRestoring, if either applies.
const (
	DomainMigrating DomainEvent = "migrate"
	DomainRestoring DomainEvent = "restore"
	DomainStarting  DomainEvent = "start"
	// DomainStarted means that QEMU has opened the disks of its command line.
	DomainStarted DomainEvent = "started"
	// DomainReconnected means that libvirt has restarted beside the running domain.
	DomainReconnected DomainEvent = "reconnect"
	// DomainSaved means that QEMU has ended after a managed save. The hook reports no other "stopped".
	DomainSaved    DomainEvent = "stopped"
	DomainReleased DomainEvent = "release"
)

// PrecedesLaunch reports whether libvirt is about to run the domain's QEMU.
func (e DomainEvent) PrecedesLaunch() bool {
	return e == DomainMigrating || e == DomainRestoring || e == DomainStarting
}

// IsRunning reports whether the domain's QEMU runs.
func (e DomainEvent) IsRunning() bool { return e == DomainStarted || e == DomainReconnected }

// DomainReport is a call of libvirt's hook.
type DomainReport struct {
	UUID  string
	Event DomainEvent
	// Sockets are created by DomainStarting, and last until DomainReleased.
	Sockets []Socket
	// SaveDigest identifies the save that DomainStarting loads, and at DomainSaved and DomainReleased the domain's managed save. It may be empty.
	SaveDigest string
	// PID is that of QEMU, if Event.IsRunning.
	PID int
	// CallTime is when the hook began to report, in nanoseconds of CLOCK_MONOTONIC. 0 selects the present.
	CallTime int64
}

// DetachRequest selects sockets of Image. An empty Role or Domain matches every one.
type DetachRequest struct {
	Image string
	// IsNBDOnly excludes the vhost-user sockets.
	IsNBDOnly bool
	Role      Role
	Domain    string
}

// controlService has the methods that a Controller calls.
type controlService struct {
	ctx     context.Context // Ends with the Controller's connection.
	guests  *guestTable
	sockets *socketTable
	order   *reportOrder
}

func (s controlService) Attach(socket Socket, path *string) (err error) {
	*path, err = s.sockets.attach(s.ctx, socket)
	return err
}

func (s controlService) Detach(request DetachRequest, result *DetachResult) (err error) {
	*result, err = s.sockets.detach(func(socket Socket) bool {
		return socket.Image == request.Image && (request.Role == RoleUndeclared || socket.Role == request.Role) &&
			(request.Domain == "" || socket.Domain == request.Domain) && (!request.IsNBDOnly || socket.Protocol == ProtocolNBD)
	})
	if err == nil && result.SocketCount == 0 {
		return fmt.Errorf("image %q has no such socket on this host", request.Image)
	}
	return err
}

func (s controlService) GetSectorSize(image string, sectorSize *uint32) error {
	if !s.sockets.server.waitUntilReady() {
		return context.Cause(s.ctx)
	}
	file, err := s.sockets.server.attachments.cluster.Open(s.ctx, image, client.OpenOptions{ReadOnly: true})
	if err != nil {
		return explainMissingImage(image, err)
	}
	properties, err := file.FetchDiskProperties(s.ctx)
	*sectorSize = properties.SectorSize
	return errors.Join(err, file.Close(s.sockets.server.ctx))
}

func (s controlService) Reconnect(image string, connectionCount *int) error {
	for _, a := range s.sockets.server.attachments.listAttachments() {
		if a.key.Image == image && a.disk == nil {
			*connectionCount += a.disconnectOutdatedClients(s.ctx, func(*connection) bool { return true })
		}
	}
	return nil
}

func (s controlService) ReportDomain(report DomainReport, _ *struct{}) error {
	if !uuidPattern.MatchString(report.UUID) {
		return fmt.Errorf("domain UUID %q is invalid", report.UUID)
	}
	isApplied, err := s.order.applyUnlessOutdated(report, s.applyDomainEvent)
	if err != nil || !isApplied || report.Event != DomainStarting {
		return err
	}
	for _, socket := range report.Sockets {
		socket.Domain = report.UUID
		err = s.attachForDomain(socket)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s controlService) applyDomainEvent(report DomainReport) error {
	err := s.guests.applyDomainEvent(report)
	if err != nil || report.Event != DomainStarting && report.Event != DomainReleased {
		return err
	}
	// A start removes the sockets of an earlier run whose release the agent has missed.
	_, err = s.sockets.detach(func(socket Socket) bool { return socket.Domain == report.UUID })
	return err
}

func (s controlService) attachForDomain(socket Socket) error {
	if socket.Image == "" {
		images, err := s.sockets.server.listImages(s.ctx)
		if err == nil {
			socket.Image, err = findHashedImage(socket.Path, images)
		}
		if err != nil {
			return err
		}
	}
	_, err := s.sockets.attach(s.ctx, socket)
	return err
}

func newControlHandler(s *server, sockets *socketTable) func(*net.UnixConn) {
	order := new(reportOrder)
	return func(conn *net.UnixConn) {
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		calls := rpc.NewServer()
		err := calls.RegisterName(controlServiceName, controlService{ctx, s.guests, sockets, order})
		if err != nil {
			panic(err) // The methods of controlService have the wrong form.
		}
		calls.ServeCodec(cancellingCodec{jsonrpc.NewServerCodec(conn), cancel})
	}
}

// cancellingCodec calls cancel when its client has gone. Package rpc only waits for the running calls then.
type cancellingCodec struct {
	rpc.ServerCodec
	cancel context.CancelFunc
}

func (c cancellingCodec) ReadRequestHeader(request *rpc.Request) error {
	err := c.ServerCodec.ReadRequestHeader(request)
	if err != nil {
		c.cancel()
	}
	return err
}

func listenInRuntimeDirectory(runtimeDirectory, name string) (*net.UnixListener, error) {
	listener, err := useSocketPath(runtimeDirectory, name, func(path string) (*net.UnixListener, error) { return listenUnix(path, socketModeUser) })
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // Its path is no longer valid.
	return listener, nil
}

// useSocketPath calls use with a path of the named socket that fits a Unix socket address, however long runtimeDirectory is.
func useSocketPath[Result any](runtimeDirectory, name string, use func(path string) (Result, error)) (result Result, err error) {
	directory, err := os.Open(runtimeDirectory)
	if err != nil {
		return result, err
	}
	defer func() { _ = directory.Close() }()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), name))
}
