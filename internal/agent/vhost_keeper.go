package agent

import (
	"errors"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/agent/keeper"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

const keeperSocketName = "keeper.sock"

func newKeeperClient(runtimeDirectory string) *keeper.Client {
	return &keeper.Client{
		SocketPath: filepath.Join(runtimeDirectory, keeperSocketName),
		Dial: func() (*net.UnixConn, error) {
			return useSocketPath(runtimeDirectory, keeperSocketName, func(path string) (*net.UnixConn, error) {
				return net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
			})
		},
		Listen: func() (*net.UnixListener, error) { return listenInRuntimeDirectory(runtimeDirectory, keeperSocketName) },
	}
}

// keptConnection implements vhostuser.Keeper for one connection. It is called only while that is open.
type keptConnection struct {
	server *server
	conn   *net.UnixConn
}

func getDescriptor(conn *net.UnixConn) (descriptor int) {
	descriptor = -1
	raw, err := conn.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { descriptor = int(fd) })
	}
	return descriptor
}

func (k keptConnection) Hold(channel *net.UnixConn, settings []protocol.Message) {
	if err := k.holdFiles(channel, settings); err != nil {
		if k.server.refusalLog.Allow() {
			k.server.logger.Error("a restart of the agent would hang the disks of paused guests, or fail a migration", "error", err)
		}
	}
}

func (k keptConnection) holdFiles(channel *net.UnixConn, settings []protocol.Message) error {
	files := []int{getDescriptor(k.conn)}
	if channel != nil {
		files = append(files, getDescriptor(channel))
	}
	if settings != nil {
		packed, err := keeper.PackMessages(settings)
		if err != nil {
			k.Release() // The next agent must not continue from older settings.
			return err
		}
		defer func() { _ = unix.Close(packed) }()
		files = append(files, packed)
	}
	return k.server.keeper.Hold(files, time.Time{})
}

func (k keptConnection) Release() { k.server.keeper.Release(getDescriptor(k.conn)) }

// adoptConnections serves the connections that the keeper has held since the previous agent.
func (s *server) adoptConnections(held [][]int, sockets *socketTable, sharedSocketPath string) {
	for _, files := range held {
		if isNBDHandover(files) {
			s.goroutines.Go(func() { s.adoptNBDConnection(files, sockets, sharedSocketPath) })
			continue
		}
		var connections [2]*net.UnixConn // The front end's, and its back-end channel if it has one.
		var settings []protocol.Message
		var settingsError, err error
		if last := len(files) - 1; keeper.HasPackedMessages(files[last]) {
			settings, settingsError = keeper.UnpackMessages(files[last])
			files = files[:last]
		}
		for index, file := range files[:min(len(files), len(connections))] {
			var fileError error
			connections[index], fileError = protocol.NewConnection(file)
			err = errors.Join(err, fileError)
		}
		if connections[0] == nil {
			s.reportRefusal(err)
			continue
		}
		socket := sockets.findSocket(connections[0].LocalAddr().String())
		if settingsError != nil {
			s.reportRefusal(settingsError)
			socket = nil // QEMU reconnects.
		}
		s.goroutines.Go(func() { s.serveVhostConnection(connections[0], connections[1], settings, socket, true) })
	}
}
