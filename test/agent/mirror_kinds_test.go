package agent_test

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
)

const mirrorWaitText = "a write that a block job could have sent waits"

// sparseDisk is a qcow2 disk of 20 GiB with pattern 7 at dataOffset and at 19 GiB.
type sparseDisk struct {
	qcow2Options, dataOffset string
	// setupCommand, unless empty, is for qemu-io.
	setupCommand              string
	hasSnapshot, isCompressed bool
}

var (
	plainDisk   = sparseDisk{qcow2Options: "cluster_size=64k", dataOffset: "0"}
	sparseDisks = map[string]sparseDisk{
		"small clusters":     {qcow2Options: "cluster_size=4k", dataOffset: "0"},
		"extended entries":   {qcow2Options: "extended_l2=on", dataOffset: "0"},
		"empty first chunks": {qcow2Options: "cluster_size=64k", dataOffset: "100M"},
		"zeroed first table": {qcow2Options: "cluster_size=64k", dataOffset: "600M", setupCommand: "write -z 0 600M"},
		"no first table":     {qcow2Options: "cluster_size=64k", dataOffset: "1G"},
		"internal snapshot":  {qcow2Options: "cluster_size=64k", dataOffset: "0", hasSnapshot: true},
		"compressed":         {qcow2Options: "cluster_size=64k", dataOffset: "0", isCompressed: true},
	}
)

// startSource returns a paused QEMU on d.
func (d sparseDisk) startSource(t *testing.T, discardMode string) (s *guestScenario, source *machine) {
	s = &guestScenario{startCluster(t, 64*config.MiB), t, "qcow2"}
	return s, d.startSourceIn(s, discardMode)
}

func (d sparseDisk) startSourceIn(s *guestScenario, discardMode string) *machine {
	t := s.t
	path, write := filepath.Join(t.TempDir(), "disk"), "write -P 7 "
	if d.isCompressed {
		write += "-c "
	}
	runTool(t, "qemu-img", "create", "-f", "qcow2", "-o", d.qcow2Options, path, "20G")
	runTool(t, "qemu-io", "-c", cmp.Or(d.setupCommand, "flush"), "-c", write+d.dataOffset+" 1M", "-c", write+"19G 1M", path)
	if d.hasSnapshot {
		runTool(t, "qemu-img", "snapshot", "-c", "first", path)
	}
	copyToExport(t, path, formatURL(s.Agents[0], imageName))
	options := s.describeMachine(0, "-S")
	options.discardMode = discardMode
	return startMachine(t, options)
}

func (d sparseDisk) requireData(s *guestScenario, commands ...string) {
	s.t.Helper()
	runTool(s.t, "qemu-io", slices.Concat([]string{"-r", "-f", "qcow2", "-c", "read -P 7 " + d.dataOffset + " 1M", "-c", "read -P 7 19G 1M"},
		commands, []string{formatURL(s.Agents[0], imageName)})...)
}

func (m *machine) runDiskCommands(commands ...string) {
	m.t.Helper()
	for _, command := range commands {
		if output := m.executeMonitorCommand(fmt.Sprintf("qemu-io -d /machine/peripheral-anon/device[0]/virtio-backend %q", command)); output != "" {
			m.t.Fatalf("%s has printed %q", command, output)
		}
	}
}

func (m *machine) requireFailedMirror(url string) {
	m.t.Helper()
	if m.mirrorDisk(url, "raw") {
		m.t.Error("the mirror is ready, expected it to fail")
	}
}

func TestMirrorIntoItsOwnSparseImageIsRefusedBeforeItTakesTheImage(t *testing.T) {
	t.Parallel()
	for name, disk := range sparseDisks {
		for _, discardMode := range []string{"unmap", "ignore"} {
			t.Run(name+" "+discardMode, func(t *testing.T) {
				s, source := disk.startSource(t, discardMode)
				destination, url := s.startMirrorDestination(imageName)
				source.requireFailedMirror(url)
				source.runDiskCommands("write -P 8 10G 1M")
				source.requireNoDiskError()
				destination.quit()
				disk.requireData(s, "-c", "read -P 8 10G 1M")
			})
		}
	}
}

// After that flush the source looks as it does after a switchover.
func TestMirrorOfAGuestThatHasJustFlushedErasesNothing(t *testing.T) {
	t.Parallel()
	for name, disk := range sparseDisks {
		for _, discardMode := range []string{"unmap", "ignore"} {
			t.Run(name+" "+discardMode, func(t *testing.T) {
				s, source := disk.startSource(t, "unmap")
				options := s.describeMachine(1, incomingArguments...)
				options.discardMode = discardMode
				destination := startMachine(t, options)
				source.runDiskCommands("flush")
				source.startMirror(destination.exportDisk(), "raw")
				s.waitForLog(1, mirrorWaitText)
				destination.kill()
				source.quit()
				disk.requireData(s)
			})
		}
	}
}

func TestMirrorOfAGuestThatHasFlushedIsRefusedAtItsNextWrite(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"raw unmap", "raw ignore", "qcow2 unmap", "qcow2 ignore"} {
		t.Run(name, func(t *testing.T) {
			format, discardMode, _ := strings.Cut(name, " ")
			s, source, contents := startMirrorScenario(t, format, discardMode)
			destination, url := s.startMirrorDestination(imageName)
			source.runDiskCommands("flush")
			source.requireFailedMirror(url)
			source.serial.requireProgress(t)
			source.quit()
			destination.quit()
			s.requireDiskContents(imageName, contents)
		})
	}
}

// The destination would allocate the clusters that the source has allocated since.
func TestMirrorWithOutdatedTablesIsRefusedAfterARestartOfItsAgent(t *testing.T) {
	disk := sparseDisks["no first table"]
	s, source := disk.startSource(t, "unmap")
	options := s.describeMachine(1, incomingArguments...)
	options.discardMode = "unmap"
	destination := startMachine(t, options)
	source.runDiskCommands("flush")
	url := destination.exportDisk()
	source.runDiskCommands("write -P 8 10G 1M", "flush")
	s.restartAgent(1)
	source.requireFailedMirror(url)
	s.waitForLog(1, "has written since this QEMU loaded")
	source.runDiskCommands("write -P 8 11G 1M")
	source.requireNoDiskError()
	s.restartAgent(1)
	destination.quit()
	disk.requireData(s, "-c", "read -P 8 10G 1M", "-c", "read -P 8 11G 1M")
}

// Lazy refcounts add a write after the last flush, and cache.no-flush omits the flushes of other drivers.
func TestEveryKindOfSourceStopsProvably(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ qcow2Options, nodeOptions string }{
		"lazy refcounts": {"lazy_refcounts=on", ""}, "no flushes": {"compat=1.1", ",cache.no-flush=on"}, "version 2": {"compat=0.10", ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := &guestScenario{startCluster(t, 64*config.MiB), t, "qcow2" + test.nodeOptions}
			copyToExport(t, writeBootDisk(t, "qcow2", "-o", test.qcow2Options), formatURL(s.Agents[0], imageName))
			source := startMachine(t, s.describeMachine(0))
			for hostIndex := range 3 { // The sources stay attached.
				source.serial.requireProgress(t)
				destination := startMachine(t, s.describeMachine(1-hostIndex%2, incomingArguments...))
				source.runDiskCommands(fmt.Sprintf("write %dM 4k", hostIndex+1))
				source.migrateTo(destination)
				destination.resume()
				source = destination
			}
		})
	}
}

func startSparseMigration(t *testing.T) (source, destination *machine) {
	s, source := plainDisk.startSource(t, "unmap")
	destination = startMachine(t, s.describeMachine(1, incomingArguments...))
	source.execute("cont", nil)
	source.migrateTo(destination)
	return source, destination
}

func TestMigratedGuestThatHasWrittenErasesItsDiskOnceTheSourceHasEnded(t *testing.T) {
	source, destination := startSparseMigration(t)
	destination.execute("human-monitor-command", destination.formatDiskCommand("write 19G 4k"))
	destination.execute("human-monitor-command", destination.formatDiskCommand("write -z 0 1M"))
	result := make(chan error, 1)
	go func() {
		result <- destination.tryExecute("human-monitor-command", destination.formatDiskCommand("flush"), nil)
	}()
	requireWaiting(t, result)
	source.quit()
	require.NoError(t, <-result)
	destination.execute("human-monitor-command", destination.formatDiskCommand("write 19G 4k"))
	destination.requireNoDiskError()
}

func TestMigratedGuestAllocatesClustersBesideTheSource(t *testing.T) {
	_, destination := startSparseMigration(t)
	for _, command := range []string{"write 5G 4k", "write 2M 4k", "flush", "write 0 4k", "write -z 19G 1M", "flush", "write 0 4k"} {
		destination.execute("human-monitor-command", destination.formatDiskCommand(command))
	}
	destination.requireNoDiskError()
}

// exportDisk returns the URL at which m serves its disk.
func (m *machine) exportDisk() (url string) {
	socketPath := m.monitorPath + ".nbd"
	m.execute("nbd-server-start", map[string]any{"addr": map[string]any{"type": "unix", "data": map[string]any{"path": socketPath}}})
	m.execute("nbd-server-add", map[string]any{"device": "disk", "writable": true})
	return formatSocketURL(socketPath, "disk")
}

func TestMirrorIntoItsOwnSharedImageIsRefused(t *testing.T) {
	s := &guestScenario{startClusterWithSharedImage(t), t, "raw"}
	url := formatURL(s.Agents[0], imageName)
	runTool(t, "qemu-io", "-f", "raw", "-c", "write -P 7 0 8M", url)
	options := s.describeMachine(0, "-S")
	options.discardMode = "unmap"
	source := startMachine(t, options)
	_, targetURL := s.startMirrorDestination(imageName)
	source.requireFailedMirror(targetURL)
	runTool(t, "qemu-io", "-r", "-f", "raw", "-c", "read -P 7 0 8M", url)
}

func TestMigratedGuestErasesASharedImageBesideAnotherGuest(t *testing.T) {
	s := &guestScenario{startClusterWithSharedImage(t), t, "raw"}
	startMachine(t, s.describeMachine(0, "-S", "-uuid", strings.Replace(guestUUID, "1", "9", 1)))
	source := startMachine(t, s.describeMachine(0))
	destination := startMachine(t, s.describeMachine(1, incomingArguments...))
	source.migrateTo(destination)
	source.quit()
	destination.runDiskCommands("write -z 0 1M")
	destination.requireNoDiskError()
}

func TestLibvirtCannotCopyStorageIntoTheSameImage(t *testing.T) {
	s := startLibvirtScenario(t)
	s.first.runVirsh("create", s.writeDomain("vm", guestUUID, diskTemplate, formatDomainSocketPath(guestUUID)))
	s.serial.requireProgress(t)
	requireToolFailure(t, s.first.newVirshCommand("migrate", "--live", "--copy-storage-all", "--disks-uri", "unix://"+filepath.Join(s.directory, "disks"),
		"vm", s.second.getURI(), "unix://"+filepath.Join(s.directory, "migration")), "Operation not permitted")
	s.serial.requireProgress(t)
	s.migrate(s.first, s.second)
}
