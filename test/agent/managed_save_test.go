package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func (h *hypervisor) getManagedSavePath() string { return h.getPath("save/vm.save") }

// copyFile keeps the inode of a destination that exists.
func copyFile(t *testing.T, source, destination string) {
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(destination, content, 0o600))
}

func (s *libvirtScenario) startDomain(h *hypervisor, options ...string) {
	s.t.Helper()
	h.runVirsh(append([]string{"start", "vm"}, options...)...)
	s.serial.requireProgress(s.t)
}

func (s *libvirtScenario) requireRefusedStart(h *hypervisor, expected string) {
	s.t.Helper()
	requireToolFailure(s.t, h.newVirshCommand("start", "vm"), expected)
}

// libvirt's hook gets the same calls after 'virsh save' as after 'virsh managedsave'.
func TestPlacedManagedSaveIsRefusedAfterASaveToAnotherPath(t *testing.T) {
	s := startLibvirtScenario(t)
	h, older, definition := s.first, filepath.Join(s.directory, "older"), s.writeDomain("vm", guestUUID, diskTemplate, formatDomainSocketPath(guestUUID))
	h.runVirsh("define", definition)
	s.startDomain(h)
	h.runVirsh("managedsave", "vm")
	copyFile(t, h.getManagedSavePath(), older)
	s.startDomain(h, "--force-boot")
	for _, placement := range []string{"copied", "renamed", "copied and edited", "snapshot"} {
		t.Log(placement)
		copyFile(t, older, h.getManagedSavePath())
		switch placement {
		case "renamed":
			copyFile(t, older, h.getPath("renamed"))
			require.NoError(t, os.Rename(h.getPath("renamed"), h.getManagedSavePath()))
		case "copied and edited":
			h.runVirsh("save-image-define", "/var/lib/libvirt/qemu/save/vm.save", definition, "--paused")
		case "snapshot":
			require.NoError(t, os.Remove(h.getManagedSavePath()))
			h.runVirsh("snapshot-create-as", "vm", "--no-metadata", "--memspec", "/var/lib/libvirt/qemu/save/vm.save", "--diskspec", "vda,snapshot=no")
			s.serial.requireProgress(t)
		}
		h.runVirsh("save", "vm", filepath.Join(s.directory, "other"))
		s.requireRefusedStart(h, refusedSaveMessage)
		s.startDomain(h, "--force-boot")
	}

	t.Log("a managed save replaces a placed one")
	copyFile(t, older, h.getManagedSavePath())
	h.runVirsh("managedsave", "vm")
	s.startDomain(h)
}

// signalSaveWatch sends signal to the process that the hook of h has started.
func (h *hypervisor) signalSaveWatch(signal syscall.Signal) {
	paths, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	expected, err := os.Stat(h.getPath("/run"))
	require.NoError(h.t, err)
	for _, path := range paths {
		arguments, _ := os.ReadFile(path + "/cmdline")
		if actual, err := os.Stat(path + "/root/run"); err == nil && os.SameFile(actual, expected) && bytes.HasSuffix(arguments, []byte("\x00watch-saves\x00")) {
			pid, _ := strconv.Atoi(filepath.Base(path))
			require.NoError(h.t, syscall.Kill(pid, signal))
			return
		}
	}
	h.t.Fatal("the hypervisor has no process that watches its saves")
}

// saveBesideFrozenWatch runs a virsh command that saves the domain to path. It calls change once the save is complete, and then resumes the watch.
func (h *hypervisor) saveBesideFrozenWatch(path string, change func(), arguments ...string) {
	command := h.newVirshCommand(arguments...)
	require.NoError(h.t, command.Start())
	testcluster.WaitUntil(h.t, "the save is complete", func() bool {
		data, _ := os.ReadFile(path)
		return bytes.HasPrefix(data, []byte("LibvirtQemudSave"))
	})
	change()
	h.signalSaveWatch(syscall.SIGCONT)
	require.NoError(h.t, command.Wait())
}

func TestFrozenWatchRecordsOnlyACurrentManagedSave(t *testing.T) {
	s := startLibvirtScenario(t)
	h, older, other := s.first, filepath.Join(s.directory, "older"), filepath.Join(s.directory, "other")
	h.runVirsh("define", s.writeDomain("vm", guestUUID, diskTemplate, formatDomainSocketPath(guestUUID)))
	s.startDomain(h)
	h.signalSaveWatch(syscall.SIGSTOP)
	h.saveBesideFrozenWatch(h.getManagedSavePath(), func() { copyFile(t, h.getManagedSavePath(), older) }, "managedsave", "vm")
	s.startDomain(h)

	t.Log("a snapshot precedes a save to another path")
	h.signalSaveWatch(syscall.SIGSTOP)
	h.runVirsh("snapshot-create-as", "vm", "--no-metadata", "--memspec", "/var/lib/libvirt/qemu/save/vm.save", "--diskspec", "vda,snapshot=no")
	s.serial.requireProgress(t)
	h.saveBesideFrozenWatch(other, func() {}, "save", "vm", other)
	s.requireRefusedStart(h, refusedSaveMessage)

	t.Log("an older save is copied over the one that libvirt has written")
	s.startDomain(h, "--force-boot")
	h.signalSaveWatch(syscall.SIGSTOP)
	h.saveBesideFrozenWatch(h.getManagedSavePath(), func() { copyFile(t, older, h.getManagedSavePath()) }, "managedsave", "vm")
	s.requireRefusedStart(h, refusedSaveMessage)
}

func TestManagedSaveNeedsNoCommand(t *testing.T) {
	for name, template := range map[string]string{"NBD": commandLineTemplate, "vhost-user": vhostDiskTemplate} {
		t.Run(name, func(t *testing.T) {
			s := startLibvirtScenario(t)
			domainPath := s.writeDomain("vm", guestUUID, template, filepath.Dir(formatDomainSocketPath(guestUUID))+"/"+imageName+"@vhost.sock")
			for _, h := range []*hypervisor{s.first, s.second} {
				h.runVirsh("define", domainPath)
			}
			s.startDomain(s.first)
			s.migrate(s.first, s.second)
			s.second.runVirsh("managedsave", "vm")
			s.startDomain(s.second)

			t.Log("across restarts of the agent")
			for _, command := range []string{"managedsave", "start"} {
				_, err := fmt.Fprintln(s.second.restartRequests)
				require.NoError(t, err)
				if command == "managedsave" {
					s.serial.requireProgress(t)
				}
				s.second.runVirsh(command, "vm")
			}
			s.serial.requireProgress(t)

			t.Log("after a run without a write, and a reset of the device")
			s.second.runVirsh("managedsave", "vm")
			s.second.runVirsh("start", "vm", "--paused")
			s.second.runVirsh("reset", "vm")
			s.second.runVirsh("managedsave", "vm", "--running")
			s.startDomain(s.second)
			s.migrate(s.second, s.first)
		})
	}
}

func TestLibvirtStartsOnlyTheRecordedManagedSave(t *testing.T) {
	s := startLibvirtScenario(t)
	domainPath := s.writeDomain("vm", guestUUID, diskTemplate, formatDomainSocketPath(guestUUID))
	h, older, newer := s.first, filepath.Join(s.directory, "older"), filepath.Join(s.directory, "newer")
	h.runVirsh("define", domainPath)
	h.runVirsh("setmaxmem", "vm", "2G", "--config") // A save of a few pages would fit into the pipe of libvirt's I/O helper.
	s.startDomain(h)
	h.runVirsh("managedsave", "vm")
	copyFile(t, h.getManagedSavePath(), older)
	s.startDomain(h, "--bypass-cache")
	h.runVirsh("managedsave", "vm")
	copyFile(t, h.getManagedSavePath(), newer)

	t.Log("an older save is refused, also in the file of the managed one")
	requireToolFailure(t, h.newVirshCommand("restore", older), refusedSaveMessage)
	copyFile(t, older, h.getManagedSavePath())
	s.requireRefusedStart(h, refusedSaveMessage)
	s.requireRefusedStart(h, refusedSaveMessage)
	copyFile(t, newer, h.getManagedSavePath())
	s.startDomain(h)

	t.Log("a save that appears while the domain runs is not taken for that run's")
	copyFile(t, older, h.getManagedSavePath())
	h.runVirsh("destroy", "vm")
	s.requireRefusedStart(h, refusedSaveMessage)
	s.startDomain(h, "--force-boot")

	t.Log("a managed save that has outlasted another run of the domain is not taken for that run's")
	h.runVirsh("managedsave", "vm")
	s.second.runVirsh("create", domainPath)
	s.serial.requireProgress(t)
	s.requireRefusedStart(h, "in use")
	s.migrate(s.second, h)
	h.runVirsh("destroy", "vm")
	s.requireRefusedStart(h, "has been written")

	t.Log("a change of the image refuses it")
	for _, command := range [][]string{
		{"image", "resize", imageName, "--size=4MiB", "--allow-shrink"}, {"image", "import", writeBootDisk(t, "raw"), imageName, "--overwrite"},
	} {
		s.startDomain(h, "--force-boot")
		h.runVirsh("managedsave", "vm")
		s.cluster.RunCLI(command...)
		s.requireRefusedStart(h, replacedDiskMessage)
	}

	t.Log("the operator can override the refusal")
	s.cluster.RunCLI("image", "allow-restore", imageName)
	h.runVirsh("start", "vm", "--paused")
	h.runVirsh("destroy", "vm")
	output, err := h.newVirshCommand("save-image-dumpxml", newer).Output()
	require.NoError(t, err)
	definition := strings.Replace(string(output), "name='"+imageName+"'", "name='"+imageName+"//incoming'", 1)
	require.NoError(t, os.WriteFile(newer+".xml", []byte(definition), 0o600))
	h.runVirsh("restore", newer, "--xml", newer+".xml", "--paused")
}

func TestMigratedDomainGetsItsFirstDisk(t *testing.T) {
	s := startLibvirtScenario(t)
	s.first.runVirsh("create", s.writeDomain("vm", guestUUID, diskTemplate, formatDomainSocketPath(guestUUID)))
	s.first.runVirsh("destroy", "vm")
	s.first.runVirsh("create", s.writeDomain("vm", guestUUID, "<!-- %s -->", ""))
	s.first.runVirsh("migrate", "--live", "vm", s.second.getURI(), "unix://"+filepath.Join(s.directory, "migration"))
	s.cluster.RunCLI("agent", "attach", imageName, "--nbd", "--domain", guestUUID, "--user", "libvirt-qemu", "--config", s.second.getPath("config.toml"))
	diskPath := filepath.Join(s.directory, "disk.xml")
	require.NoError(t, os.WriteFile(diskPath, fmt.Appendf(nil, diskTemplate, filepath.Dir(formatDomainSocketPath(guestUUID))+"/"+imageName+".sock"), 0o600))
	s.second.runVirsh("attach-device", "vm", diskPath)
}

func TestLibvirtRefusesAMigrationOntoAReplacedReadOnlyDisk(t *testing.T) {
	s := startLibvirtScenario(t)
	s.cluster.CreateImage("base", config.MiB)
	baseDisk := strings.NewReplacer("name='disk'", "name='base'", "%s", filepath.Dir(formatDomainSocketPath(guestUUID))+"/vdb.sock",
		"vda", "vdb", " discard='unmap'", "", "</disk>", "<readonly/></disk>").Replace(diskTemplate)
	s.first.runVirsh("create", s.writeDomain("vm", guestUUID, diskTemplate+baseDisk, formatDomainSocketPath(guestUUID)))
	s.migrate(s.first, s.second)
	s.cluster.RunCLI("image", "rename", "base", "original", "--force")
	s.cluster.CreateImage("base", config.MiB)
	requireToolFailure(t, s.second.newVirshCommand("migrate", "--live", "vm", s.first.getURI(), "unix://"+filepath.Join(s.directory, "migration")), replacedDiskMessage)
	s.serial.requireProgress(t)
}

// Another hook of the site delays a restore, and meanwhile refuses a migration of the same domain.
func TestRestoreDoesNotPassAsAConcurrentMigration(t *testing.T) {
	s := startLibvirtScenario(t)
	savePath, waitingPath := filepath.Join(s.directory, "saved"), filepath.Join(s.directory, "waiting")
	s.first.runVirsh("create", s.writeDomain("vm", guestUUID, diskTemplate, formatDomainSocketPath(guestUUID)))
	s.first.runVirsh("save", "vm", savePath)
	s.first.runVirsh("create", filepath.Join(s.directory, "vm.xml"))
	s.serial.requireProgress(t)
	hook := fmt.Sprintf("#!/bin/sh\ncat > /dev/null\ncase $2 in migrate) exit 1;; restore) touch %[1]s; while [ -e %[1]s ]; do sleep 0.05; done;; esac\n", waitingPath)
	require.NoError(t, os.WriteFile(s.second.getPath("etc/libvirt/hooks/qemu.d/site"), []byte(hook), 0o755))

	var output []byte
	var restore sync.WaitGroup
	restore.Go(func() { output, _ = s.second.newVirshCommand("restore", savePath, "--paused").CombinedOutput() })
	testcluster.WaitUntil(t, "the restore waits in the hook", func() bool {
		_, err := os.Stat(waitingPath)
		return err == nil
	})
	requireToolFailure(t, s.first.newVirshCommand("migrate", "--live", "vm", s.second.getURI(), "unix://"+filepath.Join(s.directory, "migration")), "Hook script")
	require.NoError(t, os.Remove(waitingPath))
	restore.Wait()
	if !strings.Contains(string(output), "in use") {
		t.Errorf("the restore beside the running guest has printed %q", output)
	}
}
