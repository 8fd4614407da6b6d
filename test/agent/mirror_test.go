package agent_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const (
	mirrorDiskSize     = 16 << 20
	mirrorRefusalText  = "refused a block job"
	bootCounterEndSize = 1024 // bootProgram writes no later byte.
)

// startMirrorScenario returns a running guest whose disk has bootProgram, random data and a hole, and those contents.
func startMirrorScenario(t *testing.T, format, discardMode string) (s *guestScenario, source *machine, contents []byte) {
	s = &guestScenario{startCluster(t, 64*config.MiB), t, format}
	contents = make([]byte, mirrorDiskSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents) // It cannot fail.
	clear(contents[1<<20 : 8<<20])
	copy(contents, bootProgram)
	copy(contents[510:], "\x55\xaa")
	rawPath, path := filepath.Join(t.TempDir(), "raw"), filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.WriteFile(rawPath, contents, 0o600))
	runTool(t, "qemu-img", "convert", "-f", "raw", "-O", format, rawPath, path)
	runTool(t, "qemu-img", "convert", "-n", "--target-is-zero", "-f", "raw", "-O", "raw", path, formatURL(s.Agents[0], imageName))
	options := s.describeMachine(0)
	options.discardMode = discardMode
	source = startMachine(t, options)
	source.serial.requireProgress(t)
	return s, source, contents
}

// startMirrorDestination returns a destination with the given export, and the URL at which it serves its disk.
func (s *guestScenario) startMirrorDestination(exportName string) (destination *machine, url string) {
	options := s.describeMachine(1, incomingArguments...)
	options.exportName, options.discardMode = exportName, "unmap"
	destination = startMachine(s.t, options)
	socketPath := destination.monitorPath + ".nbd"
	destination.execute("nbd-server-start", map[string]any{"addr": map[string]any{"type": "unix", "data": map[string]any{"path": socketPath}}})
	destination.execute("nbd-server-add", map[string]any{"device": "disk", "writable": true})
	return destination, formatSocketURL(socketPath, "disk")
}

func (m *machine) startMirror(url, format string) {
	m.t.Helper()
	m.execute("drive-mirror", map[string]any{"job-id": "mirror", "device": "disk", "target": url, "format": format, "sync": "full", "mode": "existing"})
}

// mirrorDisk reports whether a mirror of the disk to url becomes ready.
func (m *machine) mirrorDisk(url, format string) (isReady bool) {
	m.t.Helper()
	m.startMirror(url, format)
	var jobs []struct{ Ready bool }
	testcluster.WaitUntil(m.t, "the mirror is ready or has failed", func() bool {
		require.NoError(m.t, m.tryExecute("query-block-jobs", nil, &jobs))
		return len(jobs) == 0 || jobs[0].Ready
	})
	return len(jobs) > 0
}

// quit lets QEMU write its cached tables.
func (m *machine) quit() {
	_ = m.tryExecute("quit", nil, nil) // QEMU may exit before it replies.
	<-m.exited
}

func (s *guestScenario) requireDiskContents(exportName string, expected []byte) {
	s.t.Helper()
	path := filepath.Join(s.t.TempDir(), "raw")
	runTool(s.t, "qemu-img", "convert", "-f", s.format, "-O", "raw", formatURL(s.Agents[0], exportName), path)
	actual, err := os.ReadFile(path)
	require.NoError(s.t, err)
	if !bytes.Equal(actual[:512], expected[:512]) || !bytes.Equal(actual[bootCounterEndSize:len(expected)], expected[bootCounterEndSize:]) {
		s.t.Fatalf("the contents of %s have changed", exportName)
	}
}

func TestMirrorIntoItsOwnImageIsRefused(t *testing.T) {
	t.Parallel()
	// The job zeroes its target first only if the source has discard=unmap.
	for _, name := range []string{"raw unmap destination", "raw ignore destination", "qcow2 unmap destination", "qcow2 ignore destination", "raw unmap source", "qcow2 unmap source"} {
		t.Run(name, func(t *testing.T) {
			fields := strings.Fields(name)
			s, source, contents := startMirrorScenario(t, fields[0], fields[1])
			target, targetURL, targetFormat, hostIndex := source, formatURL(s.Agents[0], imageName), s.format, 0
			if fields[2] == "destination" {
				target, targetURL = s.startMirrorDestination(imageName)
				targetFormat, hostIndex = "raw", 1
			}
			if source.mirrorDisk(targetURL, targetFormat) {
				t.Fatal("the mirror is ready, expected it to fail")
			}
			s.waitForLog(hostIndex, mirrorRefusalText)
			source.serial.requireProgress(t)
			source.quit()
			target.quit()
			s.requireDiskContents(imageName, contents)
		})
	}
}

func TestMirrorIntoAnotherImageMigratesTheGuest(t *testing.T) {
	s, source, contents := startMirrorScenario(t, "raw", "unmap")
	s.CreateImage("other", 64*config.MiB)
	destination, url := s.startMirrorDestination("other//incoming")
	if !source.mirrorDisk(url, "raw") {
		t.Fatal("the mirror has failed")
	}
	source.execute("stop", nil)
	source.execute("block-job-cancel", map[string]any{"device": "mirror"})
	testcluster.WaitUntil(t, "the mirror has ended", func() bool { return strings.Contains(source.executeMonitorCommand("info block-jobs"), "No active") })
	source.migrateTo(destination)
	destination.resume()
	destination.quit()
	s.requireDiskContents("other", contents)
}

// startMigratedScenario returns a source and its paused destination, which has not written.
func startMigratedScenario(t *testing.T) (s *guestScenario, source, destination *machine) {
	s, source, _ = startMirrorScenario(t, "raw", "unmap")
	destination, _ = s.startMirrorDestination(imageName)
	source.migrateTo(destination)
	return s, source, destination
}

func (m *machine) formatDiskCommand(command string) map[string]any {
	return map[string]any{"command-line": fmt.Sprintf("qemu-io disk %q", command)}
}

func (m *machine) requireNoDiskError() {
	m.t.Helper()
	m.quit() // It flushes the output.
	if output := m.readOutput(); strings.Contains(output, "failed") || !strings.Contains(output, " ops; ") {
		m.t.Fatalf("QEMU printed %q, expected a successful request", output)
	}
}

func TestMigratedGuestModifiesItsDiskBesideTheSource(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"write -P 1 0 1M", "write -P 0 2M 1M", "write -z 2M 1M", "write -z 512 1M", "discard 8M 8M", "discard 0 16M"} {
		t.Run(command, func(t *testing.T) {
			_, _, destination := startMigratedScenario(t)
			destination.execute("human-monitor-command", destination.formatDiskCommand(command))
			destination.requireNoDiskError()
		})
	}
}

func TestMigratedGuestErasesItsDiskOnceTheSourceHasEnded(t *testing.T) {
	t.Parallel()
	for name, isAgentRestarted := range map[string]bool{"no fault": false, "source agent restarted": true} {
		t.Run(name, func(t *testing.T) {
			s, source, destination := startMigratedScenario(t)
			if isAgentRestarted { // That is no end of the source.
				s.restartAgent(0)
			}
			result := make(chan error, 1)
			go func() {
				result <- destination.tryExecute("human-monitor-command", destination.formatDiskCommand("write -z -u 0 16M"), nil)
			}()
			requireWaiting(t, result)
			source.quit()
			require.NoError(t, <-result)
			destination.requireNoDiskError()
			s.requireDiskContents(imageName, make([]byte, mirrorDiskSize))
		})
	}
}

// The first request of this job writes an L2 table, because the compressed clusters of the disk's two ends share their storage.
func TestMirrorIntoItsOwnCompressedImageIsRefused(t *testing.T) {
	s := &guestScenario{startCluster(t, 64*config.MiB), t, "qcow2"}
	path, url := filepath.Join(t.TempDir(), "disk"), formatURL(s.Agents[0], imageName)
	runTool(t, "qemu-img", "create", "-f", "qcow2", path, "20G")
	runTool(t, "qemu-io", "-c", "write -c -P 7 0 1M", "-c", "write -c -P 7 19G 1M", path)
	copyToExport(t, path, url)
	options := s.describeMachine(0, "-S")
	options.discardMode = "unmap"
	source := startMachine(t, options)
	destination, targetURL := s.startMirrorDestination(imageName)
	if source.mirrorDisk(targetURL, "raw") {
		t.Fatal("the mirror is ready, expected it to fail")
	}
	source.quit()
	destination.quit()
	runTool(t, "qemu-io", "-r", "-f", "qcow2", "-c", "read -P 7 0 1M", "-c", "read -P 7 19G 1M", url)
}
