package agent_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// guestScenario is a cluster of two hosts, whose image holds bootProgram.
type guestScenario struct {
	*testcluster.Cluster
	t      *testing.T
	format string
}

func startGuestScenario(t *testing.T, format string, formatOptions ...string) *guestScenario {
	s := &guestScenario{startCluster(t, 64*config.MiB), t, format}
	copyToExport(t, writeBootDisk(t, format, formatOptions...), formatURL(s.Agents[0], imageName))
	return s
}

func (s *guestScenario) describeMachine(hostIndex int, arguments ...string) machineOptions {
	return machineOptions{socketPath: s.Agents[hostIndex].NBDSocket, format: s.format, arguments: arguments}
}

func (s *guestScenario) bootGuest(hostIndex int) *machine {
	s.t.Helper()
	guest := startMachine(s.t, s.describeMachine(hostIndex))
	guest.serial.requireProgress(s.t)
	return guest
}

func (s *guestScenario) startDestination(hostIndex int) *machine {
	s.t.Helper()
	return startMachine(s.t, s.describeMachine(hostIndex, incomingArguments...))
}

func (s *guestScenario) restartAgent(hostIndex int) {
	s.Agents[hostIndex].Kill()
	s.StartNode(s.Agents[hostIndex])
}

// runOtherWriters runs, on each host, the programs that a local file's lock would refuse. A tool's error contains toolMessage.
func (s *guestScenario) runOtherWriters(toolMessage string) {
	s.t.Helper()
	for hostIndex, agent := range s.Agents {
		url := formatURL(agent, imageName)
		launchMachine(s.t, s.describeMachine(hostIndex)).requireFailedStart(readOnlyExportMessage)
		otherGuest := slices.Concat(incomingArguments, []string{"-uuid", strings.Replace(guestUUID, "1", "9", 1)})
		launchMachine(s.t, s.describeMachine(hostIndex, otherGuest...)).requireFailedStart(readOnlyExportMessage)
		requireToolFailure(s.t, newToolCommand(s.t, "qemu-img", "resize", "-f", "qcow2", url, "+1M"), toolMessage)
		// With lazy refcounts, even this open would repair the image.
		requireToolFailure(s.t, newToolCommand(s.t, "qemu-io", "-f", "qcow2", "-c", "read 0 512", url), toolMessage)
		if toolMessage == toolRefusalMessage {
			url = formatURL(agent, imageName+"//readonly")
		}
		runTool(s.t, "qemu-io", "-r", "-U", "-f", "qcow2", "-c", "read 0 512", url)
		runTool(s.t, "qemu-img", "info", "-U", url)
	}
}

func TestOtherWritersAreRefusedBesideAGuest(t *testing.T) {
	s := startGuestScenario(t, "qcow2", "-o", "lazy_refcounts=on")
	guest := startMachine(t, s.describeMachine(0, "-S"))
	t.Log("the guest is idle and has never written")
	s.runOtherWriters(readOnlyExportMessage)
	guest.resume()
	t.Log("the guest runs, and has allocated a cluster, which marks the image as dirty")
	guest.execute("human-monitor-command", map[string]any{"command-line": `qemu-io disk "write 4M 64k"`})
	s.runOtherWriters(toolRefusalMessage)
	guest.serial.requireProgress(t)
	t.Log("the guest is idle and pinned, and its agent has restarted")
	guest.execute("stop", nil)
	s.RunCLI("image", "pin", imageName)
	s.restartAgent(0)
	launchMachine(t, s.describeMachine(0)).requireFailedStart(readOnlyExportMessage)
	launchMachine(t, s.describeMachine(1)).requireFailedStart(readOnlyExportMessage)
	guest.resume()
}

func TestGuestCanStartAsSoonAsItsPredecessorHasEnded(t *testing.T) {
	s := startGuestScenario(t, "raw")
	for index := range 4 {
		s.bootGuest(index / 2).kill()
	}
	for index := range 20 {
		export, err := dialSocket(t, s.Agents[index%2].NBDSocket, fmt.Sprint(imageName, "//guest", index))
		require.NoError(t, err)
		require.NoError(t, export.Close(t.Context()))
		runTool(t, "qemu-io", "-f", "raw", "-c", "write 1M 4k", formatURL(s.Agents[index/2%2], imageName))
	}
}

func TestStartThatHungOnACutOffHostCannotDisplaceTheGuest(t *testing.T) {
	s := startGuestScenario(t, "qcow2")
	testcluster.WaitUntil(t, "the set-up's tool has disconnected", func() bool { return readMetric(t, s.Agents[0], "fencefs_agent_connections") == 0 })
	heal := s.CutFromServers(s.Agents[0])
	hung := launchMachine(t, s.describeMachine(0))
	testcluster.WaitUntil(t, "QEMU has connected", func() bool { return readMetric(t, s.Agents[0], "fencefs_agent_connections") == 1 })
	guest := s.bootGuest(1)
	heal()
	hung.requireFailedStart(readOnlyExportMessage)
	guest.serial.requireProgress(t)
}

func TestSuccessorOfACutOffGuestReadsOnlyAfterTheFence(t *testing.T) {
	s := startGuestScenario(t, "raw")
	old := s.bootGuest(0)
	heal := s.CutFromServers(s.Agents[0])
	old.serial.requireProgress(t)
	successor := startMachine(t, s.describeMachine(1, "-S"))
	readCounter := func() string {
		output := runTool(t, "qemu-io", "-r", "-f", "raw", "-c", "read -v 512 2", formatURL(s.Agents[1], imageName+"//readonly"))
		firstLine, _, _ := strings.Cut(string(output), "\n")
		return firstLine
	}
	counterAtOpen := readCounter()

	heal()
	testcluster.WaitUntil(t, "the old guest gets an error", func() bool {
		output, _ := os.ReadFile(string(old.serial))
		return strings.HasSuffix(string(output), "E")
	})
	if counter := readCounter(); counter != counterAtOpen {
		t.Errorf("the old guest changed sector 1 from %q to %q after its successor had opened the image", counterAtOpen, counter)
	}
	successor.resume()
}

func TestPinnedGuestMigratesOnlyWithinItsHost(t *testing.T) {
	s := startGuestScenario(t, "qcow2")
	source := s.bootGuest(0)
	s.RunCLI("image", "pin", imageName)
	launchMachine(t, s.describeMachine(1, incomingArguments...)).requireFailedStart("pinned")
	source.serial.requireProgress(t)
	destination := s.startDestination(0)
	source.migrateTo(destination)
	destination.resume()
}

func TestSourceResumesAfterAFailedMigrationWithAPersistentBitmap(t *testing.T) {
	// libvirt resumes the source at once, and the guest then stops at its first write.
	for name, isResumedEarly := range map[string]bool{"move first": false, "resume first": true} {
		t.Run(name, func(t *testing.T) {
			s := startGuestScenario(t, "qcow2")
			runTool(t, "qemu-img", "bitmap", "--add", "-f", "qcow2", formatURL(s.Agents[0], imageName), "backup")
			options := s.describeMachine(0)
			options.errorAction = "stop"
			source := startMachine(t, options)
			source.serial.requireProgress(t)
			destination := s.startDestination(1)
			source.migrateTo(destination) // It marks the bitmap as in use, which is a write.
			destination.kill()
			if isResumedEarly {
				source.execute("cont", nil)
				source.waitForStatus("query-status", "io-error")
				s.restartAgent(0)
			}
			_, err := s.TryCLI("image", "move", imageName, "--to", s.Agents[0].Name)
			requireErrorText(t, err, "use --force")
			s.RunCLI("image", "move", imageName, "--to", s.Agents[0].Name, "--force")
			source.resume()
			source.kill()
			runTool(t, "qemu-img", "check", "-r", "leaks", formatURL(s.Agents[1], imageName))
		})
	}
}

func TestDestinationKeepsItsRoleAcrossRestartsAndLosesItByWriting(t *testing.T) {
	s := startGuestScenario(t, "raw")
	source, destination := s.bootGuest(0), s.startDestination(1)
	s.restartAgent(0)
	s.restartAgent(1)
	source.serial.requireProgress(t)
	source.migrateTo(destination)
	destination.resume()

	t.Log("a disk that the migrated guest adds later is an ordinary open, although its QEMU has -incoming")
	s.CreateImage("data", config.MiB)
	startMachine(t, machineOptions{socketPath: s.Agents[0].NBDSocket, format: "raw", exportName: "data", arguments: []string{"-S"}})
	s.restartAgent(1)
	requireErrorText(t, destination.tryExecute("blockdev-add", map[string]any{
		"driver": "nbd", "node-name": "data", "export": "data", "server": map[string]any{"type": "unix", "path": s.Agents[1].NBDSocket},
	}, nil), readOnlyExportMessage)
	destination.serial.requireProgress(t)
}

func TestIncomingSocketDeclaresADestination(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	source := startQEMUIO(t, cluster.Agents[0])
	source.runCommands("write -P 1 0 8k")
	destination := startQEMUIOOnSocket(t, attachSocket(cluster, cluster.Agents[1], imageName, "--incoming"), imageName)
	destination.runCommands("read -P 1 0 8k")
	source.runCommands("write -P 2 0 8k")
	destination.runCommands("read -P 2 0 8k", "write -f -P 3 4k 4k")
	source.expectFailure("write -f -P 4 0 8k")
	destination.runCommands("read -P 2 0 4k", "read -P 3 4k 4k")
}

func TestReadOnlyExportTakesNothingAndStaysReadOnly(t *testing.T) {
	s := startGuestScenario(t, "raw")
	agent := s.Agents[1]
	isReadOnly := func(name string) bool {
		conn, err := openExport(t, agent.NBDSocket, name)
		require.NoError(t, err)
		defer conn.Close() // Without NBD_CMD_DISC, as when an agent restarts.
		return conn.isReadOnly
	}
	if !isReadOnly(imageName + "//readonly-shared") {
		t.Fatal("the tag readonly gave a writable export")
	}
	guest := s.bootGuest(0)
	if !isReadOnly(imageName + "//guest") {
		t.Fatal("an export beside a live guest is writable")
	}
	guest.kill()
	agent.Kill()
	require.NoError(t, agent.ClearRuntimeDirectory())
	s.StartNode(agent)
	if !isReadOnly(imageName+"//guest") || !isReadOnly(imageName+"//readonly-shared") {
		t.Fatal("a reconnect made an export writable")
	}
	s.bootGuest(1)
}
