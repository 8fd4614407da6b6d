package agent_test

import (
	"io"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

// A process that exits loses its command line before its descriptors. Here the test's duplicate keeps the connection open.
func TestExitingProcessKeepsASavedGuestsHandoff(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	options := s.describeVhostMachine(0, guest.saveMemory()...)
	guest.kill()

	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(descriptor), options.socketPath)
	defer func() { _ = socket.Close() }()
	require.NoError(t, s.Agents[0].Pause())
	client := exec.CommandContext(t.Context(), "/usr/bin/python3", "-c", "import socket, sys; socket.socket(fileno=3).connect(sys.argv[1])", options.socketPath)
	client.ExtraFiles = []*os.File{socket}
	require.NoError(t, client.Start())
	require.NoError(t, unix.Waitid(unix.P_PID, client.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil))
	require.NoError(t, unix.Shutdown(descriptor, unix.SHUT_WR))
	require.NoError(t, s.Agents[0].Resume())
	_, err = io.ReadAll(socket)
	require.NoError(t, err)
	require.NoError(t, client.Wait())

	guest = startMachine(t, options)
	guest.waitForStatus("query-status", "paused")
	guest.resume()
}
