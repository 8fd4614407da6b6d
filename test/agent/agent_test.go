// Package agent_test drives agents of a running cluster with stock NBD clients.
package agent_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const imageName = "disk"

func startCluster(t *testing.T, imageSize config.Size) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{AgentCount: 2})
	cluster.CreateImage(imageName, imageSize)
	return cluster
}

// startAttachedCluster also attaches this process to the image, through the agent that it returns.
func startAttachedCluster(t *testing.T) (*testcluster.Cluster, *localcluster.Node, *nbd.Client) {
	cluster := startCluster(t, config.GiB)
	guest, err := dialImage(t, cluster.Agents[0])
	require.NoError(t, err)
	return cluster, cluster.Agents[0], guest
}

func dialImage(t *testing.T, agent *localcluster.Node) (*nbd.Client, error) {
	return dialSocket(t, agent.NBDSocket, imageName)
}

func requireRefusal(t *testing.T, agent *localcluster.Node, expected string) {
	t.Helper()
	_, err := dialImage(t, agent)
	requireErrorText(t, err, expected)
}

func formatURL(agent *localcluster.Node, name string) string {
	return formatSocketURL(agent.NBDSocket, name)
}

func newToolCommand(t *testing.T, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), testcluster.RequireTool(t, name), arguments...)
	command.Dir = t.TempDir()
	return command
}

func runTool(t *testing.T, name string, arguments ...string) []byte {
	t.Helper()
	return []byte(testcluster.RunTool(t, newToolCommand(t, name, arguments...)))
}

// qemuIO is an interactive qemu-io process: QEMU's block layer without a guest.
type qemuIO struct {
	t       *testing.T
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func startQEMUIO(t *testing.T, agent *localcluster.Node) *qemuIO {
	return startQEMUIOOnSocket(t, agent.NBDSocket, imageName)
}

func startReadOnlyQEMUIO(t *testing.T, agent *localcluster.Node) *qemuIO {
	return startQEMUIOOnSocket(t, agent.NBDSocket, imageName+"//readonly", "--read-only")
}

func startQEMUIOOnSocket(t *testing.T, socketPath, exportName string, flags ...string) *qemuIO {
	command := newToolCommand(t, "qemu-io", append(flags, "--cache=writeback", "--discard=unmap", "--image-opts",
		"driver=nbd,server.type=unix,reconnect-delay=90,export="+exportName+",server.path="+socketPath)...)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, localcluster.StartChild(command))
	q := &qemuIO{t, command, input, bufio.NewReader(output)}
	t.Cleanup(q.kill)
	q.readUntilPrompt()
	return q
}

func (q *qemuIO) kill() {
	_ = q.command.Process.Kill() // It may have exited.
	_ = q.command.Wait()
}

func (q *qemuIO) readUntilPrompt() (text string) {
	q.t.Helper()
	for !strings.HasSuffix(text, "qemu-io>") {
		part, err := q.output.ReadString('>')
		if text += part; err != nil {
			q.t.Fatalf("qemu-io: %v after %q", err, text)
		}
	}
	return text
}

func (q *qemuIO) tryCommand(line string) string {
	q.t.Helper()
	_, err := fmt.Fprintln(q.input, line)
	require.NoError(q.t, err)
	return q.readUntilPrompt()
}

func (q *qemuIO) runCommands(lines ...string) {
	q.t.Helper()
	for _, line := range lines {
		if output := q.tryCommand(line); strings.Contains(output, "failed") {
			q.t.Fatalf("qemu-io %q: %s", line, output)
		}
	}
}

func (q *qemuIO) expectFailure(line string) {
	q.t.Helper()
	if output := q.tryCommand(line); !strings.Contains(output, "failed") {
		q.t.Fatalf("qemu-io %q succeeded: %s", line, output)
	}
}

func TestStockToolsReadBackThroughAnotherAgentAndAfterKillingEveryNode(t *testing.T) {
	const size = 48 << 20
	cluster := startCluster(t, size)
	cluster.CreateImage("fio", size)
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	clear(content[5<<20+512 : 30<<20])
	sourcePath := filepath.Join(t.TempDir(), "source.raw")
	require.NoError(t, os.WriteFile(sourcePath, content, 0o600))
	runFio := func(agent *localcluster.Node, mode string) {
		runTool(t, "fio", "--name=verify", "--ioengine=nbd", "--uri="+formatURL(agent, "fio"), "--rw=randwrite",
			"--bs=4k", "--size=16m", "--iodepth=16", "--end_fsync=1", "--verify=crc32c", mode)
	}

	runTool(t, "qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", sourcePath, formatURL(cluster.Agents[0], imageName))
	runFio(cluster.Agents[0], "--do_verify=1")
	verifyThroughSecondAgent := func() {
		runTool(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", sourcePath, formatURL(cluster.Agents[1], imageName))
		runFio(cluster.Agents[1], "--verify_only")
	}
	verifyThroughSecondAgent()
	cluster.Kill()
	cluster.StartAll()
	verifyThroughSecondAgent()
}

func TestTrimZeroingAndBlockStatus(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	startQEMUIO(t, cluster.Agents[0]).runCommands(
		"write -P 1 0 24M", "write -f -P 2 100 1000", "write -z 1M 4097", "discard 8M 16M", "write -P 3 512M 1",
		"write -z 600M 8M", "write -z -u 700M 8M", "flush")
	startReadOnlyQEMUIO(t, cluster.Agents[1]).runCommands(
		"read -P 1 0 100", "read -P 2 100 1000", "read -P 0 1M 4097", "read -P 1 1052673 9", "read -P 0 8M 16M", "read -P 3 512M 1",
		"read -P 0 600M 8M")

	var regions []struct {
		Start, Length int64
		Data          bool
	}
	require.NoError(t, json.Unmarshal(runTool(t, "qemu-img", "map", "-f", "raw", "--output=json", formatURL(cluster.Agents[0], imageName+"//readonly")), &regions))
	for offset, expected := range map[int64]bool{
		0: true, 16 << 20: false, 256 << 20: false, 512 << 20: true, 600 << 20: true, 607 << 20: true, 700 << 20: false, 1000 << 20: false,
	} {
		for _, region := range regions {
			if region.Start <= offset && offset < region.Start+region.Length && region.Data != expected {
				t.Errorf("offset %d has data = %t, expected %t; map %v", offset, region.Data, expected, regions)
			}
		}
	}
}

func TestFastZeroingFailsWhereItWouldBeAWrite(t *testing.T) {
	guest := startQEMUIO(t, startCluster(t, config.GiB).Agents[0])
	guest.runCommands("write -P 1 0 8k", "write -z -n 4k 4k")
	guest.expectFailure("write -z -n 1 100")
	guest.runCommands("read -P 1 0 4k", "read -P 0 4k 4k")
}

func TestAgentSurvivesBlockStatusOfATruncatedFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{AgentCount: 1})
	other, err := client.Dial(t.Context(), client.Config{Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("other")})
	require.NoError(t, err)
	t.Cleanup(func() { _ = other.Close(t.Context()) })
	const path = "directory/file" // In the root directory its truncation would be refused.
	require.NoError(t, other.CreateDirectory(t.Context(), "directory"))
	require.NoError(t, other.Create(t.Context(), path, client.CreateOptions{Size: 8 << 20, Shared: true}))
	file, err := other.Open(t.Context(), path, client.OpenOptions{})
	require.NoError(t, err)
	guest := startQEMUIOOnSocket(t, cluster.Agents[0].NBDSocket, path)
	require.NoError(t, file.Truncate(t.Context(), 1<<20))

	guest.runCommands("write -P 1 0 4k") // Its layout tells the agent the new size.
	for _, line := range []string{"alloc 4M 4k", "read 4M 4k"} {
		if output := guest.tryCommand(line); !strings.Contains(output, "Invalid argument") {
			t.Fatalf("qemu-io %q: %s; expected EINVAL", line, output)
		}
	}
	guest.runCommands("read -P 1 0 4k")
}

func TestExportInformationAgreesWithTheOpenExport(t *testing.T) {
	cluster, agent, _ := startAttachedCluster(t)
	_, err := cluster.TryCLI("image", "resize", imageName, "--size", "2GiB")
	require.NoError(t, err)

	conn, err := net.Dial("unix", agent.NBDSocket)
	require.NoError(t, err)
	defer conn.Close()
	// The client flags, then NBD_OPT_INFO. The size follows the greeting, a reply header and NBD_INFO_EXPORT.
	_, err = io.WriteString(conn, "\x00\x00\x00\x01IHAVEOPT\x00\x00\x00\x06\x00\x00\x00\x0a\x00\x00\x00\x04"+imageName+"\x00\x00")
	require.NoError(t, err)
	var reply struct {
		_    [18 + 20 + 2]byte
		Size int64
	}
	require.NoError(t, binary.Read(conn, binary.BigEndian, &reply))
	guest, err := dialImage(t, agent)
	require.NoError(t, err)
	if reply.Size != guest.Size() || reply.Size != 2<<30 {
		t.Errorf("NBD_OPT_INFO gave size %d, NBD_OPT_GO %d; expected 2 GiB", reply.Size, guest.Size())
	}
}

func TestExportNames(t *testing.T) {
	agent := startCluster(t, config.GiB).Agents[0]
	if output := runTool(t, "qemu-nbd", "--list", "--socket", agent.NBDSocket); !bytes.Contains(output, []byte("'disk'")) {
		t.Errorf("export list lacks the image:\n%s", output)
	}
	output, err := newToolCommand(t, "qemu-img", "info", formatURL(agent, "missing")).CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte(`image "missing" does not exist`)) {
		t.Errorf("opening a missing image: %v\n%s", err, output)
	}
}

func TestFirstWriteOfADestinationTakesTheImage(t *testing.T) {
	for name, destinationIndex := range map[string]int{"same host": 0, "other host": 1} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, config.GiB)
			source := startQEMUIO(t, cluster.Agents[0])
			source.runCommands("write -P 1 0 8k", "flush")
			destination := startQEMUIOOnSocket(t, cluster.Agents[destinationIndex].NBDSocket, imageName+"//incoming")
			destination.runCommands("read -P 1 0 8k")
			source.runCommands("write -P 2 0 8k")
			destination.runCommands("write -P 3 4k 4k", "read -P 2 0 4k")
			source.expectFailure("write -f -P 4 0 8k")
			destination.runCommands("flush", "read -P 2 0 4k", "read -P 3 4k 4k")
		})
	}
}

func TestAgentRestartKeepsAcknowledgedWrites(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	agent := cluster.Agents[0]
	guest := startQEMUIO(t, agent)
	for index, stopAgent := range []func(){agent.Kill, agent.Stop, agent.Kill} {
		guest.runCommands(fmt.Sprintf("write -P 7 %dM 4k", 100*index))
		stopAgent()
		cluster.StartNode(agent)
		guest.runCommands(fmt.Sprintf("write -f -P 8 %dM 512", 100*index))
	}
	reader := startReadOnlyQEMUIO(t, cluster.Agents[1])
	for _, offset := range []int{0, 100 << 20, 200 << 20} {
		reader.runCommands(fmt.Sprintf("read -P 8 %d 512", offset), fmt.Sprintf("read -P 7 %d 3584", offset+512))
	}
}

func TestAgentRefusesAGuestWhoseRetainedWritesAreGone(t *testing.T) {
	cluster, agent, _ := startAttachedCluster(t)
	agent.Stop()
	require.NoError(t, agent.ClearRuntimeDirectory())
	cluster.StartNode(agent)
	_, err := dialImage(t, agent)
	require.NoError(t, err) // The agent had synced.

	agent.Kill()
	require.NoError(t, agent.ClearRuntimeDirectory())
	for range 2 { // A further restart must still report the loss.
		cluster.StartNode(agent)
		requireRefusal(t, agent, "unsynced writes")
		agent.Stop()
	}
	cluster.StartNode(agent)
	startQEMUIO(t, agent).runCommands("write -f -P 1 0 4k")
}

func TestPausedAgentCannotWriteAnImageThatMoved(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	source := startQEMUIO(t, cluster.Agents[0])
	source.runCommands("write -f -P 1 0 4k", "write -P 2 0 4k")
	require.NoError(t, cluster.Agents[0].Pause())
	destination := startQEMUIO(t, cluster.Agents[1])
	destination.runCommands("write -f -P 3 0 4k")
	require.NoError(t, cluster.Agents[0].Resume())
	source.expectFailure("write -f -P 4 0 4k")
	destination.runCommands("read -P 3 0 4k")
	destination.kill()
	startQEMUIO(t, cluster.Agents[0]).runCommands("read -P 3 0 4k", "write -f -P 5 0 4k")
}

func TestInterruptedDetachIsFinishedByTheNextAgent(t *testing.T) {
	cluster, agent, guest := startAttachedCluster(t)
	for _, server := range cluster.Servers {
		server.Kill()
	}
	require.NoError(t, guest.Close(t.Context()))
	paths, err := filepath.Glob(filepath.Join(agent.DataDirectory, "attachments", "*.json"))
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the agent has recorded the close", func() bool {
		record, _ := os.ReadFile(paths[0])
		return bytes.Contains(record, []byte("is_ending"))
	})
	agent.Kill()
	cluster.StartAll()
	testcluster.WaitUntil(t, "the image can be deleted", func() bool { return tryDelete(cluster) })
}

func tryDelete(cluster *testcluster.Cluster) bool {
	_, err := cluster.TryCLI("image", "delete", imageName)
	return err == nil
}

func TestAttachmentEndsWithItsProcess(t *testing.T) {
	for name, isAgentDown := range map[string]bool{"agent running": false, "agent down": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, config.GiB)
			agent := cluster.Agents[0]
			guest := startQEMUIO(t, agent)
			guest.runCommands("write -P 1 0 4k")
			if tryDelete(cluster) {
				t.Fatal("deleted an attached image")
			}
			if isAgentDown {
				agent.Kill()
			}
			guest.kill()
			cluster.StartNode(agent)
			testcluster.WaitUntil(t, "the image can be deleted", func() bool { return tryDelete(cluster) })
		})
	}
}

func TestProcessCannotReconnectToAnotherImageOfTheSameName(t *testing.T) {
	cluster, agent, _ := startAttachedCluster(t)
	agent.Kill()
	cluster.RunCLI("image", "delete", imageName, "--force")
	cluster.StartNode(agent)
	requireRefusal(t, agent, "does not exist")
	cluster.CreateImage(imageName, config.GiB)
	requireRefusal(t, agent, "has been replaced")
	startQEMUIO(t, agent).runCommands("write -f -P 1 0 4k")
}
