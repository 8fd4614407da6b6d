package agent_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
)

const (
	refusedSaveMessage  = "fencefs image allow-restore"
	replacedDiskMessage = "has been replaced or shrunk"
)

func (s *guestScenario) bootAndSaveGuest() (restoreArguments []string) {
	guest := s.bootGuest(0)
	defer guest.kill()
	return guest.saveMemory()
}

func (s *guestScenario) restoreGuest(hostIndex int, arguments []string) *machine {
	s.t.Helper()
	guest := startMachine(s.t, s.describeMachine(hostIndex, arguments...))
	guest.waitForStatus("query-status", "paused")
	return guest
}

// requireRefusedRestore tries a channel of saved memory, and one of a live migration.
func (s *guestScenario) requireRefusedRestore(hostIndex int, arguments []string) {
	s.t.Helper()
	launchMachine(s.t, s.describeMachine(hostIndex, arguments...)).requireFailedStart(refusedSaveMessage)
	launchMachine(s.t, s.describeMachine(hostIndex, incomingArguments...)).requireFailedStart(refusedSaveMessage)
}

func TestNBDSaveNeedsAPermissionThatAdmitsOneRestore(t *testing.T) {
	s := startGuestScenario(t, "qcow2")
	restoreArguments := s.bootAndSaveGuest()
	s.requireRefusedRestore(1, restoreArguments)
	expected := fmt.Sprintf("guest %q on host %q", guestUUID, s.Agents[0].Name)
	if output := s.RunCLI("image", "allow-restore", imageName); !strings.Contains(output, expected) || !strings.Contains(output, "Until:") {
		t.Errorf("allow-restore has printed %q, expected the writer %s", output, expected)
	}
	s.restoreGuest(1, restoreArguments).kill()
	s.requireRefusedRestore(1, restoreArguments)

	t.Log("the permission outlasts a read, and the save may be in any form")
	s.RunCLI("image", "allow-restore", imageName)
	runTool(t, "qemu-io", "-f", "raw", "-c", "read 1M 4k", formatURL(s.Agents[1], imageName))
	path := strings.TrimPrefix(restoreArguments[1], "exec:cat ")
	require.NoError(t, exec.CommandContext(t.Context(), "gzip", "-1", path).Run())
	guest := s.restoreGuest(0, []string{"-incoming", "exec:gzip -c -d " + path + ".gz", "-S"})
	guest.resume()

	t.Log("the role incoming needs none")
	options := s.describeMachine(1, guest.saveMemory()...)
	guest.kill()
	options.exportName = imageName + "//incoming"
	guest = startMachine(t, options)
	guest.waitForStatus("query-status", "paused")
	guest.resume()
}

func TestWriteEndsThePermissionToRestore(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	restoreArguments := guest.saveMemory()
	s.RunCLI("image", "allow-restore", imageName)
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart("in use")
	guest.resume()
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart(refusedSaveMessage)
	guest.kill()
	s.requireRefusedRestore(1, restoreArguments)

	for _, change := range []func(){
		func() { runTool(t, "qemu-io", "-f", "raw", "-c", "write 1M 4k", formatURL(s.Agents[1], imageName)) },
		func() { s.RunCLI("image", "resize", imageName, "--size=2MiB", "--allow-shrink", "--force") },
		func() { s.RunCLI("image", "import", writeBootDisk(t, "raw"), imageName, "--overwrite", "--force") },
		func() {
			s.RunCLI("image", "delete", imageName, "--force")
			s.CreateImage(imageName, 64*config.MiB)
		},
	} {
		s.RunCLI("image", "allow-restore", imageName)
		change()
		s.requireRefusedRestore(0, restoreArguments)
	}
}

func TestSavedMemoryJoinsNoSilentMember(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	restoreArguments := guest.saveMemory()
	s.Agents[0].Kill()
	guest.kill()
	s.requireRefusedRestore(1, restoreArguments)
	s.RunCLI("image", "allow-restore", imageName)
	s.restoreGuest(1, restoreArguments).resume()
}

func TestMigrationThroughACommandNeedsTheIncomingRole(t *testing.T) {
	s := startGuestScenario(t, "raw")
	source, path := s.bootGuest(0), filepath.Join(t.TempDir(), "stream")
	runTool(t, "mkfifo", path)
	options := s.describeMachine(1, "-incoming", "exec:cat "+path, "-S")
	options.exportName = imageName + "//incoming"
	launchMachine(t, s.describeMachine(1, "-incoming", "exec:true", "-S")).requireFailedStart(options.exportName)
	destination := startMachine(t, options)
	source.execute("migrate", map[string]any{"uri": "exec:cat > " + path})
	destination.waitForStatus("query-status", "paused")
	destination.resume()
}

func TestImageWithoutASourceNeedsTheIncomingRole(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.CreateImage("target", 64*config.MiB)
	options := s.describeMachine(1, incomingArguments...)
	options.exportName = "target"
	for range 2 { // No guest has opened it before the first storage migration.
		launchMachine(t, options).requireFailedStart("target//incoming")
		destination, url := s.startMirrorDestination("target//incoming")
		runTool(t, "qemu-io", "-f", "raw", "-c", "write 0 1M", url)
		destination.kill()
	}
}

func (s *guestScenario) formatNBDNode(hostIndex int, exportName string) []string {
	return []string{"-blockdev", fmt.Sprintf("driver=nbd,node-name=data,auto-read-only=on,export=%s,server.type=unix,server.path=%s", exportName, s.Agents[hostIndex].NBDSocket)}
}

func TestDiskWithoutASourceRefusesTheDestination(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.CreateImage("data", config.MiB)
	startMachine(t, s.describeMachine(0, s.formatNBDNode(0, "data")...)).kill()
	source := s.bootGuest(0)
	options := s.describeMachine(1, slices.Concat(s.formatNBDNode(1, "data"), incomingArguments)...)
	launchMachine(t, options).requireFailedStart(refusedSaveMessage + " data")
	options.leadingArguments, options.arguments = s.formatNBDNode(1, "data"), incomingArguments
	launchMachine(t, options).requireFailedStart(refusedSaveMessage + " data")
	source.serial.requireProgress(t)
}

func TestRestoreIsRefusedOnAReplacedDiskWithoutAnAttachment(t *testing.T) {
	for flag, tag := range map[string]string{"--shared": "", "--shared=false": "readonly"} {
		t.Run(flag, func(t *testing.T) {
			s := startGuestScenario(t, "raw")
			describeMachine := func(hostIndex int, tag string, arguments ...string) machineOptions {
				options := s.describeVhostMachine(hostIndex, arguments...)
				options.leadingArguments = s.formatNBDNode(hostIndex, "data//"+tag)
				return options
			}
			s.RunCLI("image", "create", "spare", "--size=8MiB", flag)
			s.RunCLI("image", "create", "data", "--size=8MiB", flag)
			guest := startMachine(t, describeMachine(0, tag))
			guest.serial.requireProgress(t)
			restoreArguments := guest.saveMemory()
			guest.kill()
			requireRefusal := func() {
				launchMachine(t, describeMachine(1, tag, restoreArguments...)).requireFailedStart(replacedDiskMessage)
				launchMachine(t, describeMachine(1, tag, incomingArguments...)).requireFailedStart(replacedDiskMessage)
			}

			s.RunCLI("image", "rename", "data", "original", "--force")
			for _, command := range [][]string{{"image", "create", "data", "--size=8MiB", flag}, {"image", "rename", "spare", "data"}} {
				s.RunCLI(command...)
				requireRefusal()
				startMachine(t, describeMachine(1, tag+"incoming", restoreArguments...)).kill()
				s.RunCLI("image", "allow-restore", "data")
				startMachine(t, describeMachine(1, tag, restoreArguments...)).kill()
				requireRefusal()
				s.RunCLI("image", "delete", "data", "--force")
			}
			s.RunCLI("image", "rename", "original", "data")
			guest = startMachine(t, describeMachine(1, tag, restoreArguments...))
			guest.waitForStatus("query-status", "paused")
			guest.resume()
			restoreArguments = guest.saveMemory()
			guest.kill()
			s.RunCLI("image", "resize", "data", "--size=1MiB", "--allow-shrink", "--force")
			requireRefusal()
		})
	}
}

// A reset of the device proves no boot, because a wake-up from a suspend to RAM has one too.
func TestOutdatedMemorySnapshotStaysRefusedAfterAReset(t *testing.T) {
	s, path := startGuestScenario(t, "raw"), filepath.Join(t.TempDir(), "snapshots")
	runTool(t, "qemu-img", "create", "-f", "qcow2", path, "1M")
	guest := startMachine(t, s.describeVhostMachine(0, "-drive", "if=none,file="+path))
	for _, command := range []string{"savevm first", "loadvm first"} {
		guest.serial.requireProgress(t)
		if output := guest.executeMonitorCommand(command); output != "" {
			t.Fatalf("%s has printed %q", command, output)
		}
	}
	guest.serial.requireError(t)
	guest.execute("system_reset", nil)
	s.waitForLog(0, "its rings have fingerprint 0x1,")
}
