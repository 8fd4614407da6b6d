package agent_test

import (
	"path/filepath"
	"testing"
)

const outdatedSaveMessage = "has been used since this guest's memory was saved"

func (s *guestScenario) bootAndSaveGuest() (restoreArguments []string) {
	guest := s.bootGuest(0)
	defer guest.kill()
	return guest.saveMemory()
}

func TestNBDRestoreContinuesOnlyTheLastRun(t *testing.T) {
	s := startGuestScenario(t, "raw")
	older, newer := s.bootAndSaveGuest(), s.bootAndSaveGuest()
	launchMachine(t, s.describeMachine(1, older...)).requireFailedStart(outdatedSaveMessage)
	launchMachine(t, s.describeMachine(1, "-incoming", "defer")).requireFailedStart("cannot find the file")

	t.Log("a restore can be repeated until its guest has written")
	guest := startMachine(t, s.describeMachine(1, newer...))
	guest.waitForStatus("query-status", "paused")
	guest.kill()
	guest = startMachine(t, s.describeMachine(1, newer...))
	guest.waitForStatus("query-status", "paused")
	guest.resume()
	guest.kill()
	launchMachine(t, s.describeMachine(0, newer...)).requireFailedStart(outdatedSaveMessage)
}

func TestNBDRestoreIsRefusedOnAReplacedImage(t *testing.T) {
	s := startGuestScenario(t, "raw")
	restoreArguments := s.bootAndSaveGuest()
	s.RunCLI("image", "import", writeBootDisk(t, "raw"), imageName, "--overwrite", "--force")
	launchMachine(t, s.describeMachine(0, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
}

func TestNBDRestoreIsRefusedOnAnotherImageOfTheSameName(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.RunCLI("image", "import", writeBootDisk(t, "raw"), "spare")
	restoreArguments := s.bootAndSaveGuest()
	s.RunCLI("image", "rename", imageName, "original", "--force")
	for _, command := range [][]string{{"image", "create", imageName, "--size=64MiB"}, {"image", "rename", "spare", imageName}} {
		s.RunCLI(command...)
		launchMachine(t, s.describeMachine(0, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
		s.RunCLI("image", "delete", imageName)
	}
	s.RunCLI("image", "rename", "original", imageName)
	guest := startMachine(t, s.describeMachine(1, restoreArguments...))
	guest.waitForStatus("query-status", "paused")
	guest.resume()
}

func TestOutdatedNBDRestoreJoinsNoSilentMember(t *testing.T) {
	s := startGuestScenario(t, "raw")
	restoreArguments := s.bootAndSaveGuest()
	guest := s.bootGuest(0)
	s.Agents[0].Kill()
	guest.kill()
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
}

func TestLibvirtRestoresOnlyTheLastRun(t *testing.T) {
	s := startLibvirtScenario(t)
	s.first.runVirsh("define", s.writeDomain("vm", guestUUID, diskTemplate, formatDomainSocketPath(guestUUID)))
	s.first.runVirsh("setmaxmem", "vm", "2G", "--config") // A save of a few pages would fit into the pipe of libvirt's I/O helper.
	older, newer := filepath.Join(s.directory, "older"), filepath.Join(s.directory, "newer")
	for _, savePath := range []string{older, newer} {
		s.first.runVirsh("start", "vm")
		s.serial.requireProgress(t)
		s.first.runVirsh("save", "vm", savePath)
	}
	requireToolFailure(t, s.second.newVirshCommand("restore", older), outdatedSaveMessage)
	s.first.runVirsh("restore", "--bypass-cache", newer)
	s.serial.requireProgress(t)
	s.first.runVirsh("managedsave", "vm")
	requireToolFailure(t, s.second.newVirshCommand("restore", newer), outdatedSaveMessage)
	s.first.runVirsh("start", "vm")
	s.serial.requireProgress(t)
}
