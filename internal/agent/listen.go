package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"
)

const (
	socketModeUser  fs.FileMode = 0o600
	socketModeGroup fs.FileMode = 0o660
	// socketModeAll is for a socket whose clients the agent checks by SO_PEERCRED.
	socketModeAll fs.FileMode = 0o666
)

// listenUnix creates a socket with the given mode, replacing the one that a killed agent left behind.
func listenUnix(path string, mode fs.FileMode) (*net.UnixListener, error) {
	err := removeStaleSocket(path)
	if err != nil {
		return nil, err
	}
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		// Linux gives the file the socket's mode, so it is never open to other users.
		controlErr := socket.Control(func(fd uintptr) { err = syscall.Fchmod(int(fd), uint32(socketModeUser)) })
		return errors.Join(controlErr, err)
	}}
	listener, err := listenConfig.Listen(context.Background(), "unix", path)
	if err != nil {
		return nil, fmt.Errorf("%w; set nbd_socket to an unused path in a writable directory", err)
	}
	err = os.Chmod(path, mode)
	if err != nil {
		listener.Close()
		return nil, err
	}
	return listener.(*net.UnixListener), nil
}

func removeStaleSocket(path string) error {
	if !isSocket(path) {
		return nil
	}
	if isListening(path) {
		return fmt.Errorf("socket %q is in use; stop the other process or choose another nbd_socket", path)
	}
	return os.Remove(path)
}

func isListening(path string) bool {
	conn, err := net.Dial("unix", path)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func isSocket(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == fs.ModeSocket
}

func closeListener(listener net.Listener) { listener.Close() }
