package agent_test

import (
	"fmt"
	"os"
	"os/exec"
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

func readSaveTimes(t *testing.T, path string) agent.SaveTimes {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return agent.ReadSaveTimes(path, info)
}

// requireWriteAfterSave waits for a write that follows the latest time that the clock in the save at path allows.
func (l serialLog) requireWriteAfterSave(t *testing.T, path string) {
	t.Helper()
	for clockTime := readSaveTimes(t, path).SaveClockTime; time.Now().Before(clockTime); {
		l.requireProgress(t)
	}
	l.requireProgress(t)
}

func TestSaveOfAContinuedNBDGuestIsRefused(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	restoreArguments := guest.saveMemory()
	guest.resume()
	t.Log("beside the guest")
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
	guest.serial.requireProgress(t)
	t.Log("after its host has failed")
	s.Agents[0].Kill()
	guest.kill()
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
	t.Log("after its run has been reported")
	s.restartAgent(0)
	launchMachine(t, s.describeMachine(0, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
	launchMachine(t, s.describeMachine(0, "-incoming", "defer")).requireFailedStart("cannot find the file")
}

func TestCurrentNBDSaveIsRestoredAfterItsAgentHasCrashed(t *testing.T) {
	s := startGuestScenario(t, "qcow2")
	guest := s.bootGuest(0)
	restoreArguments := guest.saveMemory()
	t.Log("beside its source")
	startMachine(t, s.describeMachine(1, restoreArguments...)).kill()
	s.Agents[0].Kill()
	guest.kill()
	s.restartAgent(0)
	guest = startMachine(t, s.describeMachine(0, restoreArguments...))
	guest.waitForStatus("query-status", "paused")

	t.Log("a run without a write can be saved too")
	restoreArguments = guest.saveMemory()
	guest.kill()
	guest = startMachine(t, s.describeMachine(1, restoreArguments...))
	guest.waitForStatus("query-status", "paused")
	guest.resume()
}

func TestNBDSaveWithoutAClockNeedsTheIncomingTag(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := startMachine(t, s.describeMachine(0, "-rtc", "clock=vm"))
	guest.serial.requireProgress(t)
	restoreArguments := append(guest.saveMemory(), "-rtc", "clock=vm")
	t.Log("beside its source")
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart("no readable clock")
	t.Log("a live migration can name a key")
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, []byte("key"), 0o600))
	startMachine(t, s.describeMachine(1, "-incoming", "exec:tail --follow --bytes=0 --pid=$PPID "+keyPath, "-S")).kill()
	guest.kill()
	options := s.describeMachine(1, restoreArguments...)
	launchMachine(t, options).requireFailedStart("no readable clock")
	options.exportName = imageName + "//incoming"
	guest = startMachine(t, options)
	guest.waitForStatus("query-status", "paused")
	guest.resume()
}

// copySave returns the arguments that restore a copy with a new modification time.
func copySave(t *testing.T, restoreArguments []string) []string {
	path := getSavePath(restoreArguments)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".copy", content, 0o600))
	return []string{"-incoming", restoreArguments[1] + ".copy", "-S"}
}

func TestEarlyCopyOfAContinuedNBDGuestsSaveIsRefused(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	restoreArguments := guest.saveMemory()
	guest.resume()
	guest.serial.requireWriteAfterSave(t, getSavePath(restoreArguments))
	guest.execute("stop", nil)
	restoreArguments = copySave(t, restoreArguments)
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
	guest.kill()
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart(outdatedSaveMessage)
}

func TestCopyIsRefusedAfterAWriteInTheSecondOfItsSave(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	restoreArguments := guest.saveMemory()
	guest.resume()
	guest.kill()
	resetModificationTime(t, getSavePath(restoreArguments))
	launchMachine(t, s.describeMachine(1, restoreArguments...)).requireFailedStart("cp -p")
}

func TestCopiedNBDSaveIsDatedByItsContent(t *testing.T) {
	s := startGuestScenario(t, "raw")
	older := s.bootAndSaveGuest()
	guest := s.bootGuest(0)
	guest.execute("stop", nil)
	time.Sleep(1100 * time.Millisecond) // The clock of a save has a resolution of one second.
	newer := guest.saveMemory()
	guest.kill()
	t.Log("with a modification time in whole seconds")
	require.NoError(t, os.Chtimes(getSavePath(newer), time.Time{}, readSaveTimes(t, getSavePath(newer)).SaveTime.Truncate(time.Second)))
	guest = startMachine(t, s.describeMachine(1, newer...))
	guest.waitForStatus("query-status", "paused")
	guest.kill()
	t.Log("with a new modification time")
	resetModificationTime(t, getSavePath(older))
	resetModificationTime(t, getSavePath(newer))
	launchMachine(t, s.describeMachine(1, older...)).requireFailedStart(outdatedSaveMessage)
	guest = startMachine(t, s.describeMachine(1, newer...))
	guest.waitForStatus("query-status", "paused")
	guest.resume()
}

func TestGzipNBDSaveIsRefused(t *testing.T) {
	s := startGuestScenario(t, "raw")
	path := getSavePath(s.bootAndSaveGuest())
	require.NoError(t, exec.CommandContext(t.Context(), "gzip", "-1", path).Run())
	launchMachine(t, s.describeMachine(1, "-incoming", "exec:gzip -c -d "+path+".gz", "-S")).requireFailedStart("no readable clock")
}

func TestLiveNBDMigrationCanNameALog(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.bootGuest(0)
	describeDestination := func(arguments, line string) machineOptions {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(line, 20<<10)), 0o600))
		return s.describeMachine(1, "-incoming", "exec:tail --follow --bytes=0 --pid=$PPID "+arguments+" "+path, "-S")
	}
	startMachine(t, describeDestination("/dev/null 2>>", "\x00")).kill()
	startMachine(t, describeDestination("", "connection accepted\n")).kill()
	t.Log("base64 may encode a save")
	launchMachine(t, describeDestination("", "UUVWTQAA\n")).requireFailedStart("no readable clock")
}

func TestSaveTimeIsIndependentOfTheGuestsClock(t *testing.T) {
	s := startGuestScenario(t, "raw")
	for option, hasHostClock := range map[string]bool{"base=utc": true, "base=1999-12-31T23:59:59": true, "base=2050-01-01": true, "clock=vm": false, "clock=rt": false} {
		guest := startMachine(t, s.describeMachine(0, "-rtc", option))
		startTime := time.Now()
		path := getSavePath(guest.saveMemory())
		guest.kill()
		resetModificationTime(t, path)
		saveTime := readSaveTimes(t, path).SaveClockTime
		if hasHostClock == saveTime.IsZero() || hasHostClock && (saveTime.Before(startTime) || time.Until(saveTime) > time.Second) {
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

func TestRestoreIsRefusedOnAReplacedDiskWithoutAnAttachment(t *testing.T) {
	for flag, tag := range map[string]string{"--shared": "", "--shared=false": "readonly"} {
		t.Run(flag, func(t *testing.T) {
			s := startGuestScenario(t, "raw")
			describeMachine := func(tag string, arguments ...string) machineOptions {
				disk := fmt.Sprintf("driver=nbd,node-name=data,auto-read-only=on,export=data//%s,server.type=unix,server.path=%s", tag, s.Agents[0].NBDSocket)
				return s.describeMachine(0, append(arguments, "-blockdev", disk)...)
			}
			s.RunCLI("image", "create", "spare", "--size=8MiB", flag)
			s.RunCLI("image", "create", "data", "--size=8MiB", flag)
			guest := startMachine(t, describeMachine(tag))
			restoreArguments := guest.saveMemory()
			guest.kill()
			requireRefusal := func() {
				launchMachine(t, describeMachine(tag, restoreArguments...)).requireFailedStart("has been replaced or shrunk")
			}

			s.RunCLI("image", "rename", "data", "original", "--force")
			for _, command := range [][]string{{"image", "create", "data", "--size=8MiB", flag}, {"image", "rename", "spare", "data"}} {
				s.RunCLI(command...)
				requireRefusal()
				startMachine(t, describeMachine(tag+"incoming", restoreArguments...)).kill()
				s.RunCLI("image", "delete", "data", "--force")
			}
			s.RunCLI("image", "rename", "original", "data")
			requireRefusal() // The save could have the view of either of those images.
			guest = startMachine(t, describeMachine(tag))
			restoreArguments = guest.saveMemory()
			guest.kill()
			s.RunCLI("image", "rename", "data", "original", "--force")
			s.RunCLI("image", "rename", "original", "data", "--force")
			startMachine(t, describeMachine(tag, restoreArguments...)).kill()
			s.RunCLI("image", "resize", "data", "--size=1MiB", "--allow-shrink", "--force")
			requireRefusal()
		})
	}
}

func TestCurrentNBDSaveIsRestoredAfterAnOrderlyReboot(t *testing.T) {
	requireRoot(t)
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	restoreArguments := guest.saveMemory()
	s.Agents[0].Stop()
	guest.kill()
	rebooted, options := bootCopy(t, s.Agents[0], ""), s.describeMachine(0, restoreArguments...)
	if !rebooted.waitForVerdict(t) {
		t.Fatal("the rebooted agent is refused")
	}
	options.socketPath = rebooted.socketPath
	guest = startMachine(t, options)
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
	s.first.runVirsh("start", "vm")
	s.serial.requireProgress(t)
	s.first.runVirsh("save", "vm", older)
	s.first.runVirsh("start", "vm")
	s.serial.requireWriteAfterSave(t, older)
	s.first.runVirsh("save", "vm", newer)
	requireToolFailure(t, s.second.newVirshCommand("restore", older), outdatedSaveMessage)
	resetModificationTime(t, older)
	requireToolFailure(t, s.second.newVirshCommand("restore", older), outdatedSaveMessage)
	s.first.runVirsh("restore", "--bypass-cache", newer)
	s.serial.requireProgress(t)
	s.first.runVirsh("managedsave", "vm")
	requireToolFailure(t, s.second.newVirshCommand("restore", newer), outdatedSaveMessage)
	s.first.runVirsh("start", "vm")
	s.serial.requireProgress(t)

	t.Log("an early copy of a snapshot's memory is refused")
	snapshot := filepath.Join(s.directory, "snapshot")
	s.first.runVirsh("snapshot-create-as", "vm", "--no-metadata", "--memspec", "file="+snapshot, "--diskspec", "vda,snapshot=no")
	s.serial.requireWriteAfterSave(t, snapshot)
	s.first.runVirsh("suspend", "vm")
	copySave(t, []string{"-incoming", "exec:cat " + snapshot})
	s.first.runVirsh("destroy", "vm")
	requireToolFailure(t, s.second.newVirshCommand("restore", snapshot+".copy"), outdatedSaveMessage)

	t.Log("the operator can override the refusal")
	output, err := s.first.newVirshCommand("save-image-dumpxml", newer).Output()
	require.NoError(t, err)
	definition := strings.Replace(string(output), "name='"+imageName+"'", "name='"+imageName+"//incoming'", 1)
	require.NoError(t, os.WriteFile(newer+".xml", []byte(definition), 0o600))
	s.first.runVirsh("restore", newer, "--xml", newer+".xml")
}
