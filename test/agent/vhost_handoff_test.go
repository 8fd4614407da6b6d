package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/virtio"
)

const outdatedGuestMessage = "may have been used since this copy of the guest ran"

func (s *guestScenario) restoreVhostGuest(hostIndex int, arguments []string) *machine {
	s.t.Helper()
	guest := startMachine(s.t, s.describeVhostMachine(hostIndex, arguments...))
	guest.waitForStatus("query-status", "paused")
	return guest
}

func TestVhostUserRestoreContinuesOnlyTheLastStop(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	olderArguments := guest.saveMemory()
	guest.resume()
	newerArguments := guest.saveMemory()

	t.Log("the older save is refused beside the paused guest, and after its end")
	for hostIndex := range s.Agents {
		outdated := s.restoreVhostGuest(hostIndex, olderArguments)
		outdated.execute("cont", nil)
		outdated.serial.requireError(t)
		s.waitForLog(hostIndex, outdatedGuestMessage)
		outdated.kill()
		guest.kill()
	}
	s.restoreVhostGuest(0, newerArguments).resume()
}

// A system reset gives the device new rings, as a wake-up from a suspend to RAM does.
func TestNewRingsAdmitNoOutdatedVhostUserSave(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	guest.disableTimer() // Otherwise the restored guest could report a write that had completed before this save.
	olderArguments := guest.saveMemory()
	guest.enableTimer()
	guest.resume()
	newerArguments := guest.saveMemory()
	guest.kill()
	requireRefusedBoot := func(outdated *machine) {
		t.Helper()
		countRefusals := func() int { return bytes.Count(s.Agents[0].ReadLogTail(1<<16), []byte(outdatedGuestMessage)) }
		refusalCount := countRefusals()
		outdated.execute("system_reset", nil)
		outdated.execute("cont", nil)
		testcluster.WaitUntil(t, "the agent refuses the new rings", func() bool { return countRefusals() > refusalCount || outdated.serial.countWrites() > 0 })
		if count := outdated.serial.countWrites(); count > 0 {
			t.Fatalf("the outdated guest has written %d times", count)
		}
		outdated.kill()
	}

	t.Log("as its first rings")
	requireRefusedBoot(s.restoreVhostGuest(0, olderArguments))

	t.Log("from a later save of the outdated guest")
	unstarted := s.restoreVhostGuest(0, olderArguments)
	laterArguments := unstarted.saveMemory()
	unstarted.kill()
	requireRefusedBoot(s.restoreVhostGuest(0, laterArguments))

	t.Log("from that save, after a run without a write")
	s.restoreVhostGuest(0, newerArguments).kill()
	requireRefusedBoot(s.restoreVhostGuest(0, laterArguments))

	t.Log("after a migration, before which it has not run")
	unstarted = s.restoreVhostGuest(0, olderArguments)
	launchMachine(t, s.describeVhostMachine(1, incomingArguments...)).requireFailedStart(vhostRefusalMessage)
	unstarted.kill()

	t.Log("after a refusal, on a socket that admits new rings, and a restart of the agent")
	options := s.describeVhostMachine(0, olderArguments...)
	options.socketPath = attachVhostSocket(s.Cluster, s.Agents[0], "--incoming")
	outdated := startMachine(t, options)
	outdated.waitForStatus("query-status", "paused")
	outdated.enableTimer()
	outdated.execute("cont", nil)
	outdated.serial.requireError(t)
	outdated.execute("stop", nil)
	s.Agents[0].Stop()
	s.restartAgent(0)
	requireRefusedBoot(outdated)
	successor := s.restoreVhostGuest(1, newerArguments)
	successor.resume()

	t.Log("beside a paused successor")
	successor.execute("stop", nil)
	requireRefusedBoot(s.restoreVhostGuest(0, olderArguments))
	successor.resume()
	successor.kill()

	t.Log("after a run that has ended with new rings too")
	startMachine(t, s.describeVhostMachine(0, "-S")).kill()
	launchMachine(t, s.describeVhostMachine(0, olderArguments...)).requireFailedStart(vhostRefusalMessage)
}

func TestCurrentVhostUserSaveStartsWithNewRings(t *testing.T) {
	for name, isAllowed := range map[string]bool{"permission": true, "incoming socket": false} {
		t.Run(name, func(t *testing.T) {
			s := startGuestScenario(t, "raw")
			guest := s.bootVhostGuest()
			options := s.describeVhostMachine(0, guest.saveMemory()...)
			guest.kill()
			if isAllowed {
				s.RunCLI("image", "allow-restore", imageName)
			} else {
				options.socketPath = attachVhostSocket(s.Cluster, s.Agents[0], "--incoming")
			}
			guest = startMachine(t, options)
			guest.waitForStatus("query-status", "paused")
			guest.execute("system_reset", nil)
			guest.resume()
		})
	}
}

func TestRevokedVhostUserGuestCannotMigrate(t *testing.T) {
	for name, hasSuccessorEnded := range map[string]bool{"idle successor": false, "ended successor": true} {
		t.Run(name, func(t *testing.T) {
			s := startGuestScenario(t, "raw")
			revoked := s.bootVhostGuest()
			revoked.disableTimer()
			require.NoError(t, s.Agents[0].Pause())
			successor := startMachine(t, s.describeVhostMachine(1))
			for successor.serial.countWrites() <= revoked.serial.countWrites() { // Equal requests would give equal rings.
				successor.serial.requireProgress(t)
			}
			require.NoError(t, s.Agents[0].Resume())
			expectedMessage := "destination is revoked"
			if hasSuccessorEnded {
				successor.execute("stop", nil)
				successor.kill()
				expectedMessage = outdatedGuestMessage
			} else {
				successor.disableTimer()
				s.Agents[1].Stop()
				s.resumeAgent(1, successor)
			}

			destination := startMachine(t, s.describeVhostMachine(1, incomingArguments...))
			revoked.migrateTo(destination)
			destination.enableTimer()
			destination.execute("cont", nil)
			destination.serial.requireError(t)
			s.waitForLog(1, expectedMessage)
			if !hasSuccessorEnded {
				successor.enableTimer()
				successor.serial.requireProgress(t)
			}
		})
	}
}

func TestVhostUserSaveWithoutAnAgentIsRefusedBesideItsSource(t *testing.T) {
	s := startGuestScenario(t, "raw")
	source := s.bootVhostGuest()
	s.waitForReordering(0)
	s.Agents[0].Kill()
	restoreArguments := source.saveMemory()
	s.resumeAgent(0, source)
	launchMachine(t, s.describeVhostMachine(1, restoreArguments...)).requireFailedStart(vhostRefusalMessage)
	source.resume()
}

// waitForRequest returns once bootProgram, whose disk is stalled, polls for the completion of a request.
func (m *machine) waitForRequest() {
	m.t.Helper()
	const sampleCount = 20
	testcluster.WaitUntil(m.t, "the guest stays in the BIOS", func() bool {
		for range sampleCount {
			if strings.Contains(m.executeMonitorCommand("info registers"), "EIP=00007c") {
				return false
			}
		}
		return true
	})
}

func TestVhostUserGuestPausedWithARequestMigratesAndIsRestored(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	for hostIndex := range s.Agents {
		s.Agents[hostIndex].Kill()
		guest.waitForRequest()
		guest.execute("stop", nil)
		s.resumeAgent(hostIndex, guest)
		destination := startMachine(t, s.describeVhostMachine(1-hostIndex, incomingArguments...)) // It waits until the source is ready.
		if hostIndex == 0 {
			guest.migrateTo(destination)
			guest.kill()
		} else {
			destination.kill()
			restoreArguments := guest.saveMemory()
			guest.kill()
			destination = s.restoreVhostGuest(0, restoreArguments)
		}
		destination.resume()
		guest = destination
	}
}

func pauseGuestOnFullDisk(t *testing.T) (*guestScenario, *machine, control.FaultClient) {
	s := &guestScenario{testcluster.Start(t, testcluster.Options{UnitCount: 1, AgentCount: 2}), t, "raw"}
	s.CreateImage(imageName, 64*config.MiB)
	copyToExport(t, writeBootDisk(t, "raw"), formatURL(s.Agents[0], imageName))
	guest, faults := s.bootVhostGuest(), control.FaultClient{MetricsURL: s.Units[0].MetricsURL}
	require.NoError(t, faults.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
	s.waitForLog(0, "request failed")
	guest.execute("stop", nil)
	return s, guest, faults
}

func TestVhostUserGuestPausedOnAFullDiskContinuesOnceItsWritesAreSaved(t *testing.T) {
	for name, isMigration := range map[string]bool{"restore": false, "migration": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, guest, faults := pauseGuestOnFullDisk(t)
			launchMachine(t, s.describeVhostMachine(1, incomingArguments...)).requireFailedStart(vhostRefusalMessage)
			require.NoError(t, faults.SetFaults(t.Context(), control.Faults{}))
			if isMigration {
				destination := startMachine(t, s.describeVhostMachine(1, incomingArguments...))
				guest.migrateTo(destination)
				destination.resume()
			} else {
				restoreArguments := guest.saveMemory()
				guest.kill()
				s.restoreVhostGuest(1, restoreArguments).resume()
			}
		})
	}
}

func TestVhostUserGuestThatExitsOnAFullDiskIsRestoredOnceItsWritesAreSaved(t *testing.T) {
	for name, restartsAgent := range map[string]bool{"same agent": false, "restarted agent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, guest, faults := pauseGuestOnFullDisk(t)
			restoreArguments := guest.saveMemory()
			guest.kill()
			s.waitForLog(0, "cannot detach an image")
			if restartsAgent {
				s.Agents[0].Kill()
				s.StartNode(s.Agents[0])
			}
			launchMachine(t, s.describeVhostMachine(1, restoreArguments...)).requireFailedStart(vhostRefusalMessage)
			require.NoError(t, faults.SetFaults(t.Context(), control.Faults{}))
			testcluster.WaitUntil(t, "the attachment has ended", func() bool {
				return len(testcluster.CallAdmin(s.Cluster, admin.GetImage, admin.NameRequest{Name: imageName}).Attachments) == 0
			})
			s.restoreVhostGuest(1, restoreArguments).resume()
		})
	}
}

func TestVhostUserWriteToASharedImageIsSavedOnCompletion(t *testing.T) {
	cluster := startCluster(t, config.MiB)
	cluster.RunCLI("image", "delete", imageName)
	cluster.RunCLI("image", "create", imageName, "--size", "8MiB", "--shared")
	device, data := dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[0])), bytes.Repeat([]byte("data"), 1024)
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, data))
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Pause())
	}
	write := submitVhostRequest(device, virtio.BlockWrite, 0, data)
	requireWaiting(t, write)
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Resume())
	}
	require.NoError(t, <-write)
	require.NoError(t, device.Close(t.Context()))
}

func TestSharedVhostUserDiskMigratesOnlyBesideAnImage(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.RunCLI("image", "create", "shared", "--size", "8MiB", "--shared")
	var paths []string
	var arguments [][]string
	for _, agent := range s.Agents {
		path := strings.TrimSpace(s.RunCLI("agent", "attach", "shared", "--config", agent.ConfigPath))
		paths = append(paths, path)
		arguments = append(arguments, []string{"-chardev", testcluster.FormatVhostChardev("shared", path), "-device", "vhost-user-blk-pci,chardev=shared"})
	}
	source := startMachine(t, s.describeVhostMachine(0, arguments[0]...))
	source.serial.requireProgress(t)
	launchMachine(t, machineOptions{socketPath: paths[1], isVhostUser: true, arguments: incomingArguments}).requireFailedStart(vhostRefusalMessage)
	destination := startMachine(t, s.describeVhostMachine(1, slices.Concat(arguments[1], incomingArguments)...))
	source.migrateTo(destination)
	destination.resume()
}

func TestMigratedGuestGetsItsFirstVhostUserDisk(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := startMachine(t, machineOptions{
		socketPath: s.Agents[0].NBDSocket, format: "raw,read-only=on", exportName: imageName + "//readonly",
		arguments: append([]string{"-object", "memory-backend-memfd,id=memory,share=on,size=16M", "-machine", "memory-backend=memory"}, incomingArguments...),
	})
	plugDisk := func(id string, flags ...string) error {
		guest.executeMonitorCommand(fmt.Sprintf("chardev-add socket,id=%s,path=%s", id, attachVhostSocket(s.Cluster, s.Agents[0], flags...)))
		return guest.tryExecute("device_add", map[string]any{"driver": "vhost-user-blk-pci", "chardev": id}, nil)
	}
	require.NoError(t, plugDisk("readonly", "--read-only"))
	if plugDisk("undeclared") == nil {
		t.Fatal("a writable disk is admitted, although QEMU may still load a save without rings")
	}
	s.waitForLog(0, "agent attach --incoming")
	require.NoError(t, plugDisk("declared", "--incoming"))
}

func TestOutdatedVhostUserGuestStaysRefusedWithoutItsStopFile(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	olderArguments := guest.saveMemory()
	guest.resume()
	newerArguments := guest.saveMemory()
	guest.kill()
	restartWithoutStopFiles := func() {
		s.Agents[0].Kill()
		paths, _ := filepath.Glob(filepath.Join(s.Agents[0].RuntimeDirectory, "stopped-*"))
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		s.StartNode(s.Agents[0])
	}

	outdated := s.restoreVhostGuest(0, olderArguments)
	restartWithoutStopFiles()
	outdated.execute("cont", nil)
	outdated.serial.requireError(t)
	s.waitForLog(0, outdatedGuestMessage)
	outdated.kill()

	guest = s.restoreVhostGuest(0, newerArguments)
	guest.resume()
	restartWithoutStopFiles()
	guest.serial.requireProgress(t)
}

func TestReadOnlyVhostUserDiskMayPrecedeTheImage(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.CreateImage("base", config.MiB)
	describeMachine := func(hostIndex int, arguments ...string) machineOptions {
		path := strings.TrimSpace(s.RunCLI("agent", "attach", "base", "--read-only", "--config", s.Agents[hostIndex].ConfigPath))
		options := s.describeVhostMachine(hostIndex, arguments...)
		options.leadingArguments = []string{"-chardev", testcluster.FormatVhostChardev("base", path), "-device", "vhost-user-blk-pci,chardev=base,addr=0x10"}
		return options
	}
	source := startMachine(t, describeMachine(0))
	source.serial.requireProgress(t)
	destination := startMachine(t, describeMachine(1, incomingArguments...))
	source.migrateTo(destination)
	destination.resume()
	source.kill()
	if log := string(s.Agents[1].ReadLogTail(1 << 20)); strings.Contains(log, outdatedGuestMessage) || strings.Contains(log, "refused a connection") {
		t.Fatal("the agent has refused a disk of the destination")
	}
}

func TestRefusedVhostUserDestinationTakesNoOtherDisk(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.CreateImage("data", config.MiB)
	describeMachine := func(hostIndex int, arguments ...string) machineOptions {
		path := strings.TrimSpace(s.RunCLI("agent", "attach", "data", "--config", s.Agents[hostIndex].ConfigPath))
		return s.describeMachine(hostIndex, append([]string{
			"-object", "memory-backend-memfd,id=memory,share=on,size=16M", "-machine", "memory-backend=memory",
			"-chardev", testcluster.FormatVhostChardev("data", path), "-device", "vhost-user-blk-pci,chardev=data",
		}, arguments...)...)
	}
	source := startMachine(t, describeMachine(0))
	source.serial.requireProgress(t)
	refused := startMachine(t, describeMachine(1, incomingArguments...))
	source.migrateTo(refused)
	source.resume() // So its agent confirms no stop.
	refused.execute("cont", nil)
	refused.serial.requireError(t)
	for range 2 {
		refused.executeMonitorCommand(`qemu-io -d /machine/peripheral-anon/device[0]/virtio-backend "write 1M 4k"`)
		source.serial.requireProgress(t)
		s.restartAgent(1)
	}
}

func TestResumedVhostUserGuestReordersWithoutServers(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	s.waitForReordering(0)
	for _, server := range s.Servers {
		require.NoError(t, server.Pause())
	}
	guest.execute("stop", nil)
	guest.resume()
	s.waitForReordering(0)
}
