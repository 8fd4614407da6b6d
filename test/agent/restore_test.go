package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/require"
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

// resetModificationTime makes the save at path look like a later copy.
func resetModificationTime(t *testing.T, path string) {
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
}

func getSavePath(restoreArguments []string) string {
	return strings.TrimPrefix(restoreArguments[1], "exec:cat ")
}

func TestCopiedNBDSaveIsDatedByItsContent(t *testing.T) {
	s := startGuestScenario(t, "raw")
	older := s.bootAndSaveGuest()
	time.Sleep(time.Second) // The resolution of the saved clock.
	newer := s.bootAndSaveGuest()
	resetModificationTime(t, getSavePath(older))
	resetModificationTime(t, getSavePath(newer))
	launchMachine(t, s.describeMachine(1, older...)).requireFailedStart(outdatedSaveMessage)
	guest := startMachine(t, s.describeMachine(1, newer...))
	guest.waitForStatus("query-status", "paused")
	guest.resume()
}

func TestSaveTimeIsIndependentOfTheGuestsClock(t *testing.T) {
	s := startGuestScenario(t, "raw")
	for option, hasHostClock := range map[string]bool{"base=utc": true, "base=1999-12-31T23:59:59": true, "base=2050-01-01": true, "clock=vm": false, "clock=rt": false} {
		guest := startMachine(t, s.describeMachine(0, "-rtc", option))
		startTime := time.Now()
		path := getSavePath(guest.saveMemory())
		guest.kill()
		resetModificationTime(t, path)
		info, err := os.Stat(path)
		require.NoError(t, err)
		saveTime := agent.ReadSaveTime(path, info)
		if saveTime.Before(startTime) || hasHostClock != (time.Until(saveTime) <= time.Second) {
			t.Errorf("with -rtc %s, a save that began at %v is dated %v", option, startTime, saveTime)
		}
	}
}

func TestNBDRestoreIsRefusedOnAReplacedImage(t *testing.T) {
	s := startGuestScenario(t, "raw")
	restoreArguments := s.bootAndSaveGuest()
	s.RunCLI("image", "import", writeBootDisk(t, "raw"), imageName, "--overwrite", "--force")
	launchMachine(t, s.describeMachine(0, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
}

func TestNBDRestoreIsRefusedOnAShrunkImage(t *testing.T) {
	s := startGuestScenario(t, "raw")
	restoreArguments := s.bootAndSaveGuest()
	s.RunCLI("image", "resize", imageName, "--size=1MiB", "--allow-shrink", "--force")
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
		time.Sleep(time.Second) // The resolution of the saved clock.
	}
	requireToolFailure(t, s.second.newVirshCommand("restore", older), outdatedSaveMessage)
	resetModificationTime(t, older)
	requireToolFailure(t, s.second.newVirshCommand("restore", older), outdatedSaveMessage)
	s.first.runVirsh("restore", "--bypass-cache", newer)
	s.serial.requireProgress(t)
	s.first.runVirsh("managedsave", "vm")
	requireToolFailure(t, s.second.newVirshCommand("restore", newer), outdatedSaveMessage)
	s.first.runVirsh("start", "vm")
	s.serial.requireProgress(t)

	t.Log("the operator can override the refusal")
	s.first.runVirsh("destroy", "vm")
	output, err := s.first.newVirshCommand("save-image-dumpxml", newer).Output()
	require.NoError(t, err)
	definition := strings.Replace(string(output), "name='"+imageName+"'", "name='"+imageName+"//incoming'", 1)
	require.NoError(t, os.WriteFile(newer+".xml", []byte(definition), 0o600))
	s.first.runVirsh("restore", newer, "--xml", newer+".xml")
}
