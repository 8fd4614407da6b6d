package agent_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startScenarioWithoutPtrace has a first agent that may not read QEMU's mappings, like the package's.
func startScenarioWithoutPtrace(t *testing.T) *guestScenario {
	requireRoot(t)
	s := startGuestScenario(t, "raw")
	agent := s.Agents[0]
	agent.Stop()
	agent.Argv = slices.Concat([]string{testcluster.RequireTool(t, "setpriv"), "--bounding-set=-all,+kill", "--inh-caps=-all"}, agent.Argv)
	s.StartNode(agent)
	return s
}

func formatDIMMArguments(backend string) []string {
	return []string{"-m", "16M,slots=1,maxmem=1G", "-object", backend + ",id=backend,size=2M", "-device", "pc-dimm,memdev=backend"}
}

func TestAgentWithoutPtraceRefusesAPrivateMemfd(t *testing.T) {
	s := startScenarioWithoutPtrace(t)
	private := launchMachine(t, s.describeVhostMachine(0, formatDIMMArguments("memory-backend-memfd,share=off")...))
	s.waitForLog(0, "memory-backend-memfd with share=off")
	private.kill()
	s.WaitUntilImageIsUnused(imageName)
	startMachine(t, s.describeVhostMachine(0, formatDIMMArguments("memory-backend-memfd,share=on")...)).serial.requireProgress(t)
}

func TestPrivateFileOfAQEMUWithAnotherNameIsRefused(t *testing.T) {
	s := startScenarioWithoutPtrace(t)
	path := filepath.Join(t.TempDir(), "hypervisor")
	require.NoError(t, os.Symlink(testcluster.RequireTool(t, "qemu-system-x86_64"), path))
	for hostIndex, expected := range []string{"cannot confirm that its backend has share=on", "private mapping"} {
		options := s.describeVhostMachine(hostIndex)
		command := newToolCommand(t, path, slices.Concat(
			[]string{"-accel", "tcg", "-nodefaults", "-display", "none"}, options.formatDiskArguments(), formatDIMMArguments("memory-backend-file,mem-path="+t.TempDir()),
		)...)
		require.NoError(t, localcluster.StartChild(command))
		s.waitForLog(hostIndex, expected)
		require.NoError(t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
		s.WaitUntilImageIsUnused(imageName)
	}
}
