package agent_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var hasCurrentHypervisors = flag.Bool("current-hypervisors", false, "the tests run under .ci/with-current-hypervisors")

func TestDocumentedVhostUserCommandLineBoots(t *testing.T) {
	s := startGuestScenario(t, "raw")
	manual, err := os.ReadFile("../../docs/vhost-user.md")
	require.NoError(t, err)
	script, _, _ := strings.Cut(strings.Split(string(manual), "```sh\n")[2], "\n```")
	script = strings.NewReplacer(
		"/run/fencefs/nbd.d/vm1@vhost.sock", attachVhostSocket(s.Cluster, s.Agents[0]), "qemu-system-x86_64 -m", "exec qemu-system-x86_64 -m",
	).Replace(script)
	serial := serialLog(filepath.Join(t.TempDir(), "serial"))
	command := newToolCommand(t, "sh", "-c", script+" -nodefaults -display none -serial file:"+string(serial))
	command.Stderr = t.Output()
	require.NoError(t, localcluster.StartChild(command))
	t.Cleanup(func() { _ = command.Wait() }) // The test's context kills it.
	serial.requireProgress(t)
	s.restartAgent(0)
	serial.requireProgress(t)
}

func TestVhostUserGuestWithManyDIMMs(t *testing.T) {
	s := startGuestScenario(t, "raw")
	memoryArguments := []string{"-m", "16M,slots=16,maxmem=1G"}
	guest := startMachine(t, s.describeVhostMachine(0, memoryArguments...))
	guest.serial.requireProgress(t)
	for index := range 10 {
		backend := fmt.Sprintf("memory-backend-memfd,id=backend%d,size=2M,share=on", index)
		if index%2 == 0 {
			backend = strings.Replace(backend, "memfd", "file,mem-path="+t.TempDir(), 1)
		}
		dimm := fmt.Sprintf("pc-dimm,id=dimm%d,memdev=backend%[1]d", index)
		require.Equal(t, guest.executeMonitorCommand("object_add "+backend)+guest.executeMonitorCommand("device_add "+dimm), "")
		memoryArguments = append(memoryArguments, "-object", backend, "-device", dimm)
	}
	guest.serial.requireProgress(t)

	t.Log("QEMU sends the slots again at a reconnection, but not at a resume")
	s.restartAgent(0)
	guest.serial.requireProgress(t)
	guest.execute("stop", nil)
	s.restartAgent(0)
	guest.resume()

	destination := startMachine(t, s.describeVhostMachine(1, append(memoryArguments, incomingArguments...)...))
	guest.migrateTo(destination)
	destination.resume()
}

func TestNBDGuestSeesAResize(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	for _, size := range []int64{128 << 20, 256 << 20} {
		s.RunCLI("image", "resize", imageName, fmt.Sprint("--size=", size))
		testcluster.WaitUntil(t, "QEMU accepts the new size", func() bool {
			return guest.tryExecute("block_resize", map[string]any{"node-name": "disk", "size": size}, nil) == nil
		})
		require.Equal(t, guest.readDiskSize(), size)
		guest.serial.requireProgress(t)
	}
}

func TestResizeEndsOtherConnectionsOnlyOnRequest(t *testing.T) {
	cluster, agent, guest := startAttachedCluster(t)
	reconnect := func() string { return cluster.RunCLI("agent", "reconnect", imageName, "--config", agent.ConfigPath) }
	require.NoError(t, startTransfer(guest, nbd.CommandFlush, 0, nil)())
	require.Equal(t, strings.HasPrefix(reconnect(), "ended 0 "), true)
	cluster.RunCLI("image", "resize", imageName, "--size=2GiB")
	agent.StopWithTimeout(testcluster.Timeout)
	cluster.StartNode(agent)
	require.NoError(t, startTransfer(guest, nbd.CommandFlush, 0, nil)())
	testcluster.WaitUntil(t, "the agent ends the connection", func() bool { return strings.HasPrefix(reconnect(), "ended 1 ") })
	requireErrorText(t, startTransfer(guest, nbd.CommandFlush, 0, nil)(), "ended")
}

func waitForAllocatedBytes(t *testing.T, cluster *testcluster.Cluster, expected uint64) {
	t.Helper()
	testcluster.WaitUntil(t, fmt.Sprint("the image has ", expected, " allocated bytes"), func() bool {
		var usages []admin.Usage
		require.NoError(t, json.Unmarshal([]byte(cluster.RunCLI("usage", "--json")), &usages))
		return usages[0].AllocatedBytes == expected
	})
}

// checkZeroing runs qemu-io with options on an image of 32 MiB.
func checkZeroing(t *testing.T, cluster *testcluster.Cluster, options string) {
	runCommands := func(commands ...string) {
		arguments := []string{"--discard=unmap", "--cache=none", "--image-opts", options}
		for _, command := range commands {
			arguments = append(arguments, "-c", command)
		}
		runTool(t, "qemu-io", arguments...)
	}
	runCommands("write -P 7 0 32M", "write -z 0 16M", "flush")
	waitForAllocatedBytes(t, cluster, 32<<20)
	runCommands("write -z -u 16M 16M", "write -P 8 0 1M", "write -z -u 512 1024", "flush")
	runCommands("read -P 8 0 512", "read -P 0 512 1024", "read -P 8 1536 512", "read -P 0 1M 31M")
}

func TestZeroedRangesReadAsZeros(t *testing.T) {
	cluster := startCluster(t, 32*config.MiB)
	checkZeroing(t, cluster, "driver=nbd,server.type=unix,export=disk,server.path="+cluster.Agents[0].NBDSocket)
}

// A discard needs the leader. A guest's file system zeroes with the unmap flag at any time, and waits for that.
func TestZeroingOfAllocatedBlocksNeedsNoServer(t *testing.T) {
	cluster := startCluster(t, 32*config.MiB)
	command := exec.CommandContext(t.Context(), "qemu-io", "--discard=unmap", "-f", "raw", formatURL(cluster.Agents[0], imageName))
	outputPath := filepath.Join(t.TempDir(), "output")
	output, err := os.Create(outputPath)
	require.NoError(t, err)
	command.Stdout = output
	input, err := command.StdinPipe()
	require.NoError(t, errors.Join(err, command.Start(), output.Close()))
	t.Cleanup(func() { _ = command.Wait() })
	runCommand := func(line, expected string) {
		_, err := io.WriteString(input, line+"\n")
		require.NoError(t, err)
		testcluster.WaitUntil(t, "qemu-io has completed "+line, func() bool {
			text, _ := os.ReadFile(outputPath)
			return strings.Contains(string(text), expected)
		})
	}
	runCommand("write -P 7 0 32M", "wrote 33554432/")
	defer cluster.CutFromServers(cluster.Agents[0])()
	runCommand("write -z -u 8M 8M", "wrote 8388608/")
}

func TestLibblkio(t *testing.T) {
	if !*hasCurrentHypervisors {
		t.Skip("the test needs -current-hypervisors")
	}
	cluster := startCluster(t, 32*config.MiB)
	checkZeroing(t, cluster, "driver=virtio-blk-vhost-user,path="+attachVhostSocket(cluster, cluster.Agents[0]))
}

// libvirt 9.0 drops the <reconnect> of an NBD disk.
func TestLibvirtGuestOfPrintedXMLOutlivesAnUpgrade(t *testing.T) {
	s := startLibvirtScenario(t)
	h, startCount := s.first, 1
	for protocolFlag, memoryXML := range map[string]string{"--nbd=true": "", "--nbd=false": sharedMemoryXML} {
		element := s.cluster.RunCLI("agent", "attach", imageName, protocolFlag, "--xml", "--domain", guestUUID, "--config", h.getPath("config.toml"))
		t.Log(element)
		domainPath := filepath.Join(s.directory, "vm.xml")
		require.NoError(t, os.WriteFile(domainPath, fmt.Appendf(nil, domainTemplate, "vm", guestUUID, s.serial, element, memoryXML), 0o600))
		h.runVirsh("create", domainPath)
		s.serial.requireProgress(t)
		for range 2 {
			_, err := io.WriteString(h.restartRequests, "terminate\n")
			require.NoError(t, err)
			startCount++
			testcluster.WaitUntil(t, "the next agent has started", func() bool {
				output, _ := os.ReadFile(h.getPath("output"))
				return strings.Count(string(output), "exporting images") == startCount
			})
			s.serial.requireProgress(t)
		}
		h.runVirsh("destroy", "vm")
		s.cluster.WaitUntilImageIsUnused(imageName)
	}
}

func TestPrintedXMLHasTheSectorSize(t *testing.T) {
	cluster := startCluster(t, config.MiB)
	cluster.RunCLI("image", "create", "native", "--size=1MiB", "--sector-size=4096")
	for image, expected := range map[string]bool{imageName: false, "native": true} {
		element := attachSocket(cluster, cluster.Agents[0], image, "--xml", "--target=vdb")
		if strings.Contains(element, "logical_block_size='4096'") != expected || !strings.Contains(element, "dev='vdb'") {
			t.Errorf("image %q has the element %s", image, element)
		}
	}
}
