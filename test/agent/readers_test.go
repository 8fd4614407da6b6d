package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
)

// toolRefusalMessage is in the error of a tool beside a live member that has written.
const toolRefusalMessage = `"` + imageName + `//readonly"`

func TestToolCannotCopyAnImageThatIsBeingWritten(t *testing.T) {
	cluster := startCluster(t, 8*config.MiB)
	guest := startQEMUIOOnSocket(t, cluster.Agents[0].NBDSocket, imageName+"//guest")
	guest.runCommands("write -P 1 0 4k")
	for _, agent := range cluster.Agents {
		for _, flag := range []string{"unpin", "pin"} {
			cluster.RunCLI("image", flag, imageName)
			convert := newToolCommand(t, "qemu-img", "convert", "-f", "raw", formatURL(agent, imageName), "copy")
			requireToolFailure(t, convert, toolRefusalMessage)
		}
		runTool(t, "nbdcopy", formatURL(agent, imageName+"//readonly"), "null:")
	}
	guest.runCommands("write -P 2 0 4k")
	guest.kill()
	path := filepath.Join(t.TempDir(), "copy")
	runTool(t, "nbdcopy", formatURL(cluster.Agents[1], imageName), path)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	if !bytes.HasPrefix(data, bytes.Repeat([]byte{2}, 4096)) {
		t.Errorf("the copy starts with %x, expected the guest's last write", data[:8])
	}
}

func TestToolBesideAnUnwrittenGuestReadsUntilItsFirstWrite(t *testing.T) {
	cluster := startCluster(t, 8*config.MiB)
	guest := startQEMUIOOnSocket(t, cluster.Agents[0].NBDSocket, imageName+"//guest")
	var tools []*qemuIO
	for _, agent := range cluster.Agents {
		tools = append(tools, startQEMUIOOnSocket(t, agent.NBDSocket, imageName, "--read-only"))
	}
	cluster.Agents[1].Kill()
	cluster.StartNode(cluster.Agents[1])
	for _, tool := range tools {
		tool.runCommands("read -P 0 0 8k")
	}
	guest.runCommands("write -P 1 4k 4k")
	for _, tool := range tools {
		tool.expectFailure("read 0 8k")
	}
}

func TestGuestReadsItsBaseImageUntilThatIsWritten(t *testing.T) {
	cluster := startCluster(t, 8*config.MiB)
	runTool(t, "qemu-io", "-f", "raw", "-c", "write -P 7 0 1M", formatURL(cluster.Agents[0], imageName))
	first := startQEMUIOOnSocket(t, cluster.Agents[0].NBDSocket, imageName+"//guest")
	first.runCommands("read -P 7 0 4k")
	cluster.Agents[0].Stop()
	second := startQEMUIOOnSocket(t, cluster.Agents[1].NBDSocket, imageName+"//guest")
	cluster.StartNode(cluster.Agents[0])
	first.runCommands("read -P 7 0 1M")
	first.expectFailure("write -P 1 0 4k")
	first.runCommands("read -P 7 0 1M")
	second.runCommands("write -P 2 0 4k")
	first.expectFailure("read 512k 4k")
}

func TestWriteToASharedImageIsVisibleOnCompletion(t *testing.T) {
	cluster := startCluster(t, config.MiB)
	cluster.RunCLI("image", "delete", imageName)
	cluster.RunCLI("image", "create", imageName, "--size", "8MiB", "--shared")
	hosts := []*qemuIO{startQEMUIO(t, cluster.Agents[0]), startQEMUIO(t, cluster.Agents[1])}
	for index := range 8 {
		writer, reader := hosts[index/4], hosts[1-index/4]
		command, pattern := fmt.Sprint("write -P ", index+1), index+1
		if index%4 == 2 {
			command, pattern = "write -z", 0
		}
		writer.runCommands(command + " 4k 4k")
		reader.runCommands(fmt.Sprintf("read -P %d 4k 4k", pattern))
	}
}
