package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
)

// startPatternSource returns a paused QEMU whose raw disk begins with 16 MiB of pattern 7.
func (s *guestScenario) startPatternSource(discardMode string, arguments ...string) *machine {
	runTool(s.t, "qemu-io", "-f", "raw", "-c", "write -P 7 0 16M", formatURL(s.Agents[0], imageName))
	options := s.describeMachine(0, append(arguments, "-S")...)
	options.discardMode = discardMode
	return startMachine(s.t, options)
}

func (s *guestScenario) requirePattern(pattern string) {
	s.t.Helper()
	runTool(s.t, "qemu-io", "-r", "-f", "raw", "-c", "read -P "+pattern+" 0 16M", formatURL(s.Agents[1], imageName+"//readonly"))
}

func countReadBytes(t *testing.T, agent *localcluster.Node) (byteCount float64) {
	families, err := top.ScrapeMetrics(t.Context(), strings.TrimPrefix(agent.BaseURL, "http://"))
	require.NoError(t, err)
	for _, metric := range families["fencefs_agent_image_bytes_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetValue() == "read" {
				byteCount += metric.GetCounter().GetValue()
			}
		}
	}
	return byteCount
}

// The job's writes arrive after the guest has replaced and flushed all that they copy.
func TestDelayedMirrorUndoesNoFlushedWrite(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"none", "source killed", "source agent killed", "source agent restarted"} {
		t.Run(fault, func(t *testing.T) {
			s := &guestScenario{startCluster(t, 64*config.MiB), t, "raw"}
			source := s.startPatternSource("ignore")
			destination, _ := s.startMirrorDestination(imageName)
			server := map[string]any{"type": "unix", "path": destination.monitorPath + ".nbd"}
			source.execute("blockdev-add", map[string]any{"driver": "nbd", "node-name": "target", "export": "disk", "server": server})
			require.NoError(t, destination.command.Process.Signal(syscall.SIGSTOP))
			source.execute("blockdev-mirror", map[string]any{"job-id": "mirror", "device": "disk", "target": "target", "sync": "full"})
			testcluster.WaitUntil(t, "the job has read", func() bool {
				return countReadBytes(t, s.Agents[0]) >= 16<<20
			})
			source.runDiskCommands("write -P 8 0 16M", "flush")
			switch fault {
			case "source killed":
				source.kill()
			case "source agent killed":
				s.Agents[0].Kill()
			case "source agent restarted":
				s.restartAgent(0)
			}
			require.NoError(t, destination.command.Process.Signal(syscall.SIGCONT))
			if fault == "source killed" { // The destination discards a write whose payload is incomplete.
				destination.quit()
			} else {
				s.waitForLog(1, mirrorRefusalText)
			}
			s.requirePattern("8")
		})
	}
}

func TestWaitingMirrorErasesNothingAfterAFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(s *guestScenario, source *machine){
		"source killed":               func(_ *guestScenario, source *machine) { source.kill() },
		"source quits":                func(_ *guestScenario, source *machine) { source.quit() },
		"source agent restarted":      func(s *guestScenario, _ *machine) { s.restartAgent(0) },
		"destination agent restarted": func(s *guestScenario, _ *machine) { s.restartAgent(1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := &guestScenario{startCluster(t, 64*config.MiB), t, "raw"}
			source := s.startPatternSource("unmap")
			_, url := s.startMirrorDestination(imageName)
			source.runDiskCommands("flush")
			source.startMirror(url, "raw")
			s.waitForLog(1, mirrorWaitText)
			injectFault(s, source)
			s.waitForLog(1, mirrorRefusalText)
			s.requirePattern("7")
		})
	}
}

// The destination's zeroing stands for a job's first request that has been delayed.
func TestMirrorOfAKilledSourceIsRefusedAfterARestartOfItsAgent(t *testing.T) {
	s := &guestScenario{startCluster(t, 64*config.MiB), t, "raw"}
	source := s.startPatternSource("unmap")
	destination, _ := s.startMirrorDestination(imageName)
	source.runDiskCommands("write -P 7 1M 4k")
	source.kill()
	s.waitForLog(0, fmt.Sprintf("msg=detached node=%s image=%s pid=%d", s.Agents[0].Name, imageName, source.command.Process.Pid))
	s.restartAgent(0)
	destination.runDiskCommands("write -z 0 16M")
	s.waitForLog(1, mirrorRefusalText)
	s.requirePattern("7")
}

// The job's first write would replace the table that the source has allocated, and its agent cannot report that write.
func TestMirrorWithOutdatedTablesIsRefusedWithoutTheSourcesAgent(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"image killed", "image restarted", "shared killed", "shared restarted"} {
		t.Run(name, func(t *testing.T) {
			disk, cluster := sparseDisks["no first table"], startClusterWithSharedImage
			if strings.HasPrefix(name, "image") {
				cluster = func(t *testing.T) *testcluster.Cluster { return startCluster(t, 64*config.MiB) }
			}
			s := &guestScenario{cluster(t), t, "qcow2"}
			source, options := disk.startSourceIn(s, "unmap"), s.describeMachine(1, incomingArguments...)
			options.discardMode = "unmap"
			destination := startMachine(t, options)
			source.runDiskCommands("flush")
			server := map[string]any{"type": "unix", "path": destination.monitorPath + ".nbd"}
			destination.exportDisk()
			source.execute("blockdev-add", map[string]any{"driver": "nbd", "node-name": "target", "export": "disk", "server": server})
			source.runDiskCommands("write -P 8 1M 1M", "flush")
			s.Agents[0].Kill()
			if strings.HasSuffix(name, "restarted") {
				s.restartAgent(0)
			}
			source.execute("blockdev-mirror", map[string]any{"job-id": "mirror", "device": "disk", "target": "target", "sync": "full"})
			s.waitForLog(1, mirrorRefusalText)
			destination.quit()
			s.restartAgent(0)
			source.runDiskCommands("write -P 9 11G 1M", "flush")
			source.requireNoDiskError()
			disk.requireData(s, "-c", "read -P 8 1M 1M", "-c", "read -P 9 11G 1M")
		})
	}
}

func TestMirrorOfAnIdleGuestFailsWithoutItsEnd(t *testing.T) {
	s := &guestScenario{startCluster(t, 64*config.MiB), t, "raw"}
	source := s.startPatternSource("unmap")
	_, url := s.startMirrorDestination(imageName)
	source.runDiskCommands("flush")
	source.requireFailedMirror(url)
	s.requirePattern("7")
	source.runDiskCommands("write -P 8 0 16M", "flush")
	s.requirePattern("8")
}

func TestMirrorIntoItsOwnSharedImageIsRefusedWithoutACommonUUID(t *testing.T) {
	s := &guestScenario{startClusterWithSharedImage(t), t, "raw"}
	source := s.startPatternSource("unmap", "-uuid", strings.Replace(guestUUID, "1", "9", 1))
	_, url := s.startMirrorDestination(imageName + "//incoming")
	source.requireFailedMirror(url)
	s.requirePattern("7")
}

func TestMirrorIntoItsOwnEncryptedImageIsRefused(t *testing.T) {
	t.Parallel()
	const secret = "secret,id=key,data=passphrase"
	path := filepath.Join(t.TempDir(), "disk")
	runTool(t, "qemu-img", "create", "--object", secret, "-f", "luks", "-o", "key-secret=key,iter-time=10", path, "32M")
	runTool(t, "qemu-io", "--object", secret, "--image-opts", "-c", "write -P 7 0 32M", "driver=luks,key-secret=key,file.filename="+path)
	for _, discardMode := range []string{"unmap", "ignore"} {
		t.Run(discardMode, func(t *testing.T) {
			s := &guestScenario{startCluster(t, 64*config.MiB), t, "luks,key-secret=key"}
			copyToExport(t, path, formatURL(s.Agents[0], imageName))
			var machines []*machine
			for hostIndex, arguments := range [][]string{{"-S"}, incomingArguments} {
				options := s.describeMachine(hostIndex, arguments...)
				options.leadingArguments, options.discardMode = []string{"-object", secret}, discardMode
				machines = append(machines, startMachine(t, options))
			}
			source, url := machines[0], machines[1].exportDisk()
			source.runDiskCommands("flush")
			source.requireFailedMirror(url)
			source.runDiskCommands("read -P 7 0 32M", "write 0 4k")
			source.requireNoDiskError()
		})
	}
}

// The source has stopped before the destination opens the disk, so it flushes no more.
func TestGuestMigratesThroughAFileBesideItsSource(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"raw", "qcow2 -o lazy_refcounts=on"} {
		t.Run(format, func(t *testing.T) {
			fields, path := strings.Fields(format), filepath.Join(t.TempDir(), "state")
			s := startGuestScenario(t, fields[0], fields[1:]...)
			source := s.bootGuest(0)
			source.runDiskCommands("write 1M 4k")
			source.execute("migrate", map[string]any{"uri": "exec:cat > " + path})
			source.waitForStatus("query-migrate", "completed")
			destination := s.startDestination(1)
			destination.execute("migrate-incoming", map[string]any{"uri": "exec:cat " + path})
			destination.waitForStatus("query-status", "paused")
			destination.runDiskCommands("write 2M 1M")
			destination.resume()
			destination.requireNoDiskError()
		})
	}
}

// Each fault strikes between the source's stop and the destination's activation. The source's QEMU stays.
func TestMigratedGuestWritesAfterAFaultAtTheSwitchover(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"raw", "qcow2"} {
		for name, injectFault := range map[string]func(s *guestScenario, source *machine){
			"leader killed":               func(s *guestScenario, _ *machine) { s.GetLeader().Kill() },
			"source killed":               func(_ *guestScenario, source *machine) { source.kill() },
			"source agent killed":         func(s *guestScenario, _ *machine) { s.Agents[0].Kill() },
			"source agent restarted":      func(s *guestScenario, _ *machine) { s.restartAgent(0) },
			"source host cut off":         func(s *guestScenario, _ *machine) { s.CutFromServers(s.Agents[0]) },
			"destination agent restarted": func(s *guestScenario, _ *machine) { s.restartAgent(1) },
		} {
			t.Run(format+" "+name, func(t *testing.T) {
				t.Parallel()
				s := &guestScenario{testcluster.Start(t, testcluster.Options{ServerCount: 3, AgentCount: 2}), t, format}
				s.CreateImage(imageName, 64*config.MiB)
				copyToExport(t, writeBootDisk(t, format), formatURL(s.Agents[0], imageName))
				source, destination := s.bootGuest(0), s.startDestination(1)
				capabilities := []map[string]any{{"capability": "late-block-activate", "state": true}}
				destination.execute("migrate-set-capabilities", map[string]any{"capabilities": capabilities})
				source.migrateTo(destination)
				injectFault(s, source)
				destination.execute("cont", nil)
				destination.runDiskCommands("write 1M 1M")
				destination.serial.requireProgress(t)
				destination.requireNoDiskError()
			})
		}
	}
}

// The source's agent returns between the destination's activation and its first write, and must record no write.
func TestMigratedGuestWritesAfterALateRestartOfTheSourcesAgent(t *testing.T) {
	t.Parallel()
	for _, killTime := range []string{"before the activation", "after the activation"} {
		t.Run(killTime, func(t *testing.T) {
			s, source := plainDisk.startSource(t, "unmap")
			destination := s.startDestination(1)
			capabilities := []map[string]any{{"capability": "late-block-activate", "state": true}}
			destination.execute("migrate-set-capabilities", map[string]any{"capabilities": capabilities})
			source.execute("cont", nil)
			source.runDiskCommands("write 2M 4k")
			source.migrateTo(destination)
			if killTime == "before the activation" {
				s.Agents[0].Kill()
			}
			destination.execute("cont", nil) // This guest does not write.
			s.restartAgent(0)
			source.runDiskCommands("read 0 4k") // It proves the reconnection, but makes a large write wait for the source's end.
			source.quit()
			destination.runDiskCommands("write 1M 4k", "flush")
			destination.requireNoDiskError()
		})
	}
}

// erasingProgram alternately writes itself and zeros to the first 4 KiB of its disk, as mkfs does, and prints like bootProgram.
var erasingProgram = []byte{
	0x31, 0xc0, 0x8e, 0xc0, 0xbb, 0x00, 0x7c, // xor ax,ax; mov es,ax; mov bx,program
	0xb9, 0x01, 0x00, 0xba, 0x80, 0x00, 0xb8, 0x08, 0x03, 0xcd, 0x13, 0x72, 0x0c, // loop: write; jc failure
	0x81, 0xf3, 0x00, 0xfc, // xor bx,0xfc00, which selects the zeros at 0x8000, or the program
	0xb0, '.', 0xba, 0xf8, 0x03, 0xee, 0xeb, 0xe7, // print; jmp loop
	0xb0, 'E', 0xba, 0xf8, 0x03, 0xee, 0xfa, 0xf4, // failure: print; cli; hlt
}

func TestLibvirtMigratesAGuestThatKeepsErasingItsDisk(t *testing.T) {
	for format, options := range map[string]string{"raw": "preallocation=off", "qcow2": "cluster_size=4k"} {
		t.Run(format, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "disk")
			sector := make([]byte, 512)
			copy(sector, erasingProgram)
			copy(sector[510:], "\x55\xaa")
			require.NoError(t, os.WriteFile(path+".sector", sector, 0o600))
			runTool(t, "qemu-img", "create", "-f", format, "-o", options, path, "4M")
			runTool(t, "qemu-io", "-f", format, "-c", "write -s "+path+".sector 0 512", path)
			s := startLibvirtScenarioOn(t, path)
			template := strings.Replace(diskTemplate, "type='raw'", "type='"+format+"' detect_zeroes='unmap'", 1)
			s.first.runVirsh("create", s.writeDomain("vm", guestUUID, template, formatDomainSocketPath(guestUUID)))
			s.serial.requireProgress(t)
			for range *migrationCount / 2 {
				s.migrate(s.first, s.second)
				s.migrate(s.second, s.first)
			}
		})
	}
}

func TestMigratedGuestErasesItsDiskAfterItsSourceHostHasShutDown(t *testing.T) {
	s, source, destination := startMigratedScenario(t)
	source.quit()
	testcluster.WaitUntil(t, "the source has detached", func() bool { return readMetric(t, s.Agents[0], "fencefs_agent_attachments") == 0 })
	s.Agents[0].Kill()
	destination.execute("human-monitor-command", destination.formatDiskCommand("write -z -u 0 16M"))
	destination.requireNoDiskError()
}
