package agent_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startSparseScenario returns a paused source with discard=unmap and its destination, on a qcow2 disk with data at dataOffset and at 19 GiB.
func startSparseScenario(t *testing.T, qcow2Options, dataOffset string, hasSnapshot bool) (s *guestScenario, source, destination *machine) {
	s = &guestScenario{startCluster(t, 64*config.MiB), t, "qcow2"}
	path := filepath.Join(t.TempDir(), "disk")
	runTool(t, "qemu-img", "create", "-f", "qcow2", "-o", qcow2Options, path, "20G")
	runTool(t, "qemu-io", "-c", "write -P 7 "+dataOffset+" 1M", "-c", "write -P 7 19G 1M", path)
	if hasSnapshot {
		runTool(t, "qemu-img", "snapshot", "-c", "first", path)
	}
	copyToExport(t, path, formatURL(s.Agents[0], imageName))
	options := s.describeMachine(0, "-S")
	options.discardMode = "unmap"
	return s, startMachine(t, options), startMachine(t, s.describeMachine(1, incomingArguments...))
}

// The job's zeroing may allocate a table before it erases anything, and so take the image.
func TestMirrorIntoItsOwnSparseImageErasesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		qcow2Options, dataOffset string
		hasSnapshot              bool
	}{
		"small clusters":     {"cluster_size=4k", "0", false},
		"empty first chunks": {"cluster_size=64k", "100M", false},
		"no first table":     {"cluster_size=64k", "1G", false},
		"internal snapshot":  {"cluster_size=64k", "0", true},
	} {
		t.Run(name, func(t *testing.T) {
			s, source, destination := startSparseScenario(t, test.qcow2Options, test.dataOffset, test.hasSnapshot)
			if source.mirrorDisk(destination.exportNode("disk"), "raw") {
				t.Error("the mirror is ready, expected it to fail")
			}
			source.quit()
			destination.quit()
			runTool(t, "qemu-io", "-r", "-f", "qcow2", "-c", "read -P 7 "+test.dataOffset+" 1M", "-c", "read -P 7 19G 1M", formatURL(s.Agents[0], imageName))
		})
	}
}

func TestMirrorIsRefusedAfterARestartOfTheAgentThatHoldsItsStart(t *testing.T) {
	s, source, destination := startSparseScenario(t, "cluster_size=64k", "100M", false)
	url := destination.exportNode("disk")
	source.execute("drive-mirror", map[string]any{"job-id": "mirror", "device": "disk", "target": url, "format": "raw", "sync": "full", "mode": "existing"})
	testcluster.WaitUntil(t, "the job's allocation has taken the image", func() bool {
		return strings.Contains(s.RunCLI("image", "info", imageName), "barred")
	})
	s.restartAgent(1)
	s.waitForLog(1, mirrorRefusalText)
	source.quit()
	destination.quit()
	runTool(t, "qemu-io", "-r", "-f", "qcow2", "-c", "read -P 7 100M 1M", "-c", "read -P 7 19G 1M", formatURL(s.Agents[0], imageName))
}

func TestMigratedGuestThatHasWrittenErasesItsDiskOnceTheSourceHasEnded(t *testing.T) {
	_, source, destination := startSparseScenario(t, "cluster_size=64k", "0", false)
	source.execute("cont", nil)
	source.migrateTo(destination)
	destination.execute("human-monitor-command", destination.formatDiskCommand("write 19G 4k"))
	destination.execute("human-monitor-command", destination.formatDiskCommand("write -z 0 1M"))
	result := make(chan error, 1)
	go func() {
		result <- destination.tryExecute("human-monitor-command", destination.formatDiskCommand("flush"), nil)
	}()
	requireWaiting(t, result)
	source.kill()
	require.NoError(t, <-result)
	destination.execute("human-monitor-command", destination.formatDiskCommand("write 19G 4k"))
	destination.requireNoDiskError()
}

func TestMigratedGuestAllocatesClustersBesideTheSource(t *testing.T) {
	_, source, destination := startSparseScenario(t, "cluster_size=64k", "0", false)
	source.execute("cont", nil)
	source.migrateTo(destination)
	for _, command := range []string{"write 5G 4k", "write 2M 4k", "flush", "write 0 4k", "write -z 19G 1M", "flush", "write 0 4k"} {
		destination.execute("human-monitor-command", destination.formatDiskCommand(command))
	}
	destination.requireNoDiskError()
}

// exportNode returns the URL at which m serves a block node.
func (m *machine) exportNode(name string) (url string) {
	socketPath := m.monitorPath + ".nbd"
	m.execute("nbd-server-start", map[string]any{"addr": map[string]any{"type": "unix", "data": map[string]any{"path": socketPath}}})
	m.execute("nbd-server-add", map[string]any{"device": name, "writable": true})
	return formatSocketURL(socketPath, name)
}

// The servers know no source of a shared image, but they know that of the guest's other disk.
func TestMirrorIntoItsOwnSharedImageIsRefused(t *testing.T) {
	s := startGuestScenario(t, "raw")
	s.RunCLI("image", "create", "shared", "--size", "8MiB", "--shared")
	url := formatURL(s.Agents[0], "shared")
	runTool(t, "qemu-io", "-f", "raw", "-c", "write -P 7 0 8M", url)
	startWithTwoDisks := func(hostIndex int, arguments ...string) *machine {
		otherDisk := "driver=nbd,node-name=other,export=" + imageName + ",server.type=unix,server.path=" + s.Agents[hostIndex].NBDSocket
		options := s.describeMachine(hostIndex, slices.Concat(arguments, []string{"-blockdev", otherDisk})...)
		options.exportName, options.discardMode = "shared", "unmap"
		return startMachine(t, options)
	}
	source := startWithTwoDisks(0, "-S")
	destination := startWithTwoDisks(1, incomingArguments...)
	if source.mirrorDisk(destination.exportNode("disk"), "raw") {
		t.Error("the mirror is ready, expected it to fail")
	}
	runTool(t, "qemu-io", "-r", "-f", "raw", "-c", "read -P 7 0 8M", url)
}
