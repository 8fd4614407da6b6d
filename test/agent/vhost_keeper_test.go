package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/agent/keeper"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// requireReconnection fails if QEMU has lost the handlers of its connection.
func (s *guestScenario) requireReconnection(guest *machine) {
	s.t.Helper()
	guest.serial.requireProgress(s.t)
	s.restartAgent(0)
	guest.serial.requireProgress(s.t)
}

// waitForKeeper returns the pid of a keeper that the first agent has started, once that holds a connection.
func (s *guestScenario) waitForKeeper(excludedPID int) (pid int) {
	s.t.Helper()
	const minSocketCount = 4 // Its listener twice, the agent, and the connection.
	testcluster.WaitUntil(s.t, "a keeper holds a connection", func() bool {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", s.Agents[0].PID()))
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for child := range strings.FieldsSeq(string(children)) {
				pid, _ = strconv.Atoi(child)
				commandLine, _ := os.ReadFile("/proc/" + child + "/cmdline") // Until its exec, a child has all the agent's sockets.
				if pid != excludedPID && strings.Contains(string(commandLine), keeper.CommandName) && countSockets(pid) >= minSocketCount {
					return true
				}
			}
		}
		return false
	})
	return pid
}

func countSockets(pid int) (count int) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, "socket:") {
			count++
		}
	}
	return count
}

func TestVhostUserGuestSurvivesTwoRestartsWithoutServers(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	for _, server := range s.Servers {
		require.NoError(t, server.Pause())
	}
	s.Agents[0].Kill()
	require.NoError(t, os.Remove(filepath.Join(s.Agents[0].RuntimeDirectory, "keeper.sock"))) // So the next keeper is the next agent's child.
	require.NoError(t, s.Agents[0].Start())
	s.waitForKeeper(0)
	s.Agents[0].Kill()
	for _, server := range s.Servers {
		require.NoError(t, server.Resume())
	}
	s.StartNode(s.Agents[0])
	s.requireReconnection(guest)
}

func TestVhostUserGuestSurvivesARestartWhileItsRingsStop(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	for _, stopAgent := range []func(){s.Agents[0].Kill, s.Agents[0].Stop} {
		for _, unit := range s.Units {
			require.NoError(t, unit.Pause())
		}
		guest.waitForRequest()
		stopped := make(chan error, 1)
		go func() { stopped <- guest.tryExecute("stop", nil, nil) }()
		requireWaiting(t, stopped)
		stopAgent()
		for _, unit := range s.Units {
			require.NoError(t, unit.Resume())
		}
		s.StartNode(s.Agents[0])
		require.NoError(t, <-stopped)
		guest.resume()
		s.requireReconnection(guest)
	}
}

func TestAgentReplacesADeadKeeper(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	guest.execute("stop", nil)
	pid := s.waitForKeeper(0)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	s.waitForKeeper(pid)
	s.restartAgent(0)
	guest.resume()
	s.requireReconnection(guest)
}

func TestRevokedVhostUserGuestGetsErrorsAfterARestart(t *testing.T) {
	s := startGuestScenario(t, "raw")
	revoked := s.bootVhostGuest()
	s.Agents[0].Kill()
	successor := startMachine(t, s.describeVhostMachine(1))
	successor.serial.requireProgress(t)
	s.StartNode(s.Agents[0])
	revoked.serial.requireError(t)
	revoked.execute("stop", nil)
	revoked.execute("cont", nil)
	successor.serial.requireProgress(t)
}

func TestRefusedVhostUserReconnectionGetsErrors(t *testing.T) {
	for name, loseAttachment := range map[string]func(*guestScenario){
		"detached socket": func(s *guestScenario) {
			detachSockets(s.Cluster, s.Agents[0])
			s.restartAgent(0)
			attachVhostSocket(s.Cluster, s.Agents[0])
		},
		"corrupt record": func(s *guestScenario) {
			s.Agents[0].Kill()
			paths, _ := filepath.Glob(filepath.Join(s.Agents[0].DataDirectory, "attachments", "*.json"))
			for _, path := range paths {
				require.NoError(s.t, os.WriteFile(path, []byte("{"), 0o600))
			}
			s.StartNode(s.Agents[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startGuestScenario(t, "raw")
			options := s.describeVhostMachine(0)
			guest := startMachine(t, options)
			guest.serial.requireProgress(t)
			loseAttachment(s)
			s.waitForLog(0, "vhost-user")
			guest.execute("stop", nil)
			guest.execute("cont", nil)
			guest.serial.requireError(t)

			guest.executeMonitorCommand("chardev-add socket,id=plugged,path=" + options.socketPath)
			requireErrorText(t, guest.tryExecute("device_add", map[string]any{"driver": "vhost-user-blk-pci", "chardev": "plugged"}, nil), "vhost_get_config failed")
		})
	}
}
