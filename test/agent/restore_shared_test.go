package agent_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/config"
)

const otherGuestUUID = "99999999-2222-3333-4444-555555555555"

// startSharedDiskScenario is startGuestScenario with a shared boot disk.
func startSharedDiskScenario(t *testing.T) *guestScenario {
	s := &guestScenario{startCluster(t, 64*config.MiB), t, "raw"}
	s.RunCLI("image", "delete", imageName)
	s.RunCLI("image", "create", imageName, "--size=8MiB", "--shared")
	copyToExport(t, writeBootDisk(t, "raw"), formatURL(s.Agents[0], imageName))
	return s
}

func TestSharedDiskJoinsOnlyARunningCopyOfItsGuest(t *testing.T) {
	s := startSharedDiskScenario(t)
	neighbor := startMachine(t, s.describeMachine(0, "-S", "-uuid", otherGuestUUID))
	guest := s.bootGuest(0)
	for _, hostIndex := range []int{1, 1, 0} { // The guest does not write in between.
		destination := startMachine(t, s.describeMachine(hostIndex, incomingArguments...))
		guest.migrateTo(destination)
		guest.kill()
		guest = destination
	}
	guest.resume()
	restoreArguments := guest.saveMemory()
	guest.kill()
	for hostIndex := range s.Agents {
		s.requireRefusedRestore(hostIndex, restoreArguments)
	}

	t.Log("the open of a crashed host is no source")
	neighbor.kill()
	guest = s.bootGuest(0)
	s.Agents[0].Kill()
	guest.kill()
	s.requireRefusedRestore(1, restoreArguments)
}

func TestSavedMemoryWritesASharedDiskOnlyAfterAWritableOneHasPassed(t *testing.T) {
	s := startSharedDiskScenario(t)
	s.CreateImage("data", config.MiB)
	olderArguments := s.bootAndSaveGuest()
	guest := startMachine(t, s.describeMachine(0, s.formatNBDNode(0, "data")...))
	guest.serial.requireProgress(t)
	newerArguments := guest.saveMemory()
	guest.kill()

	guest = s.restoreGuest(1, olderArguments)
	guest.execute("human-monitor-command", guest.formatDiskCommand("write -P 7 1M 4k"))
	runTool(t, "qemu-io", "-r", "-f", "raw", "-c", "read -P 0 1M 4k", formatURL(s.Agents[0], imageName+"//readonly"))
	s.waitForLog(1, refusedSaveMessage+" "+imageName)
	guest.kill()

	s.RunCLI("image", "allow-restore", "data")
	guest = s.restoreGuest(1, append(newerArguments, s.formatNBDNode(1, "data")...))
	guest.resume()
	newerArguments = guest.saveMemory()
	guest.kill()

	t.Log("a restore that needs no permission for the shared disk uses it up nevertheless")
	s.RunCLI("image", "allow-restore", "data")
	s.RunCLI("image", "allow-restore", imageName)
	s.restoreGuest(1, append(newerArguments, s.formatNBDNode(1, "data")...)).kill()
	launchMachine(t, s.describeMachine(1, append(olderArguments, "-uuid", otherGuestUUID)...)).requireFailedStart(refusedSaveMessage)
}

func TestMigrationIsRefusedOnAReplacedReadOnlyDisk(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.CreateImage("base", config.MiB)
	source := startMachine(t, s.describeMachine(0, s.formatNBDNode(0, "base//readonly")...))
	source.serial.requireProgress(t)
	s.RunCLI("image", "rename", "base", "original", "--force")
	s.CreateImage("base", config.MiB)
	launchMachine(t, s.describeMachine(1, append(s.formatNBDNode(1, "base//readonly"), incomingArguments...)...)).requireFailedStart(replacedDiskMessage)
	source.serial.requireProgress(t)
}
