package agent_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
	"github.com/fencefs/fencefs/internal/virtio"
)

func detachSockets(cluster *testcluster.Cluster, agent *localcluster.Node) {
	cluster.RunCLI("agent", "detach", imageName, "--config", agent.ConfigPath)
}

func restartAgent(cluster *testcluster.Cluster, agent *localcluster.Node) {
	agent.Kill()
	cluster.StartNode(agent)
}

func writeVhostBlock(t *testing.T, device *frontend.Device, pattern byte) {
	t.Helper()
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, bytes.Repeat([]byte{pattern}, 4096)))
}

// vhostUnplugs are the ways in which an unplug and a detach interleave with a restart of the agent.
var vhostUnplugs = map[string]func(*testing.T, *testcluster.Cluster, *localcluster.Node, *frontend.Device){
	"unplug while the agent is down": func(t *testing.T, cluster *testcluster.Cluster, agent *localcluster.Node, device *frontend.Device) {
		require.NoError(t, device.StopRing(t.Context()))
		require.NoError(t, agent.Pause())
		require.NoError(t, device.Close(t.Context()))
		restartAgent(cluster, agent)
		detachSockets(cluster, agent)
	},
	"restart between unplug and detach": func(t *testing.T, cluster *testcluster.Cluster, agent *localcluster.Node, device *frontend.Device) {
		require.NoError(t, device.Close(t.Context()))
		restartAgent(cluster, agent)
		detachSockets(cluster, agent)
	},
	"restart between detach and unplug": func(t *testing.T, cluster *testcluster.Cluster, agent *localcluster.Node, device *frontend.Device) {
		require.NoError(t, device.StopRing(t.Context()))
		detachSockets(cluster, agent)
		require.NoError(t, agent.Pause())
		require.NoError(t, device.Close(t.Context()))
		restartAgent(cluster, agent)
	},
}

func TestNewVhostUserSocketNeverServesAYieldedAttachment(t *testing.T) {
	for name, unplug := range vhostUnplugs {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 8*config.MiB)
			agent := cluster.Agents[0]
			source := dialVhostDevice(t, attachVhostSocket(cluster, agent))
			writeVhostBlock(t, source, 1)
			destination := dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[1], "--incoming"))
			require.NoError(t, source.StopRing(t.Context()))
			writeVhostBlock(t, destination, 2)
			unplug(t, cluster, agent, source)

			path := attachVhostSocket(cluster, agent)
			_, err := frontend.Dial(t.Context(), frontend.Config{SocketPath: path})
			require.ErrorIs(t, err, frontend.ErrRefused) // The destination is live.
			require.NoError(t, destination.Close(t.Context()))
			detachSockets(cluster, cluster.Agents[1])
			device := dialVhostDevice(t, path)
			requireVhostData(t, device, 0, bytes.Repeat([]byte{2}, 4096))
			writeVhostBlock(t, device, 3)
			restartAgent(cluster, agent)
			writeVhostBlock(t, device, 4)
			require.NoError(t, device.Close(t.Context()))
		})
	}
}

func TestDetachReleasesTheImageAcrossARestart(t *testing.T) {
	for name, unplug := range vhostUnplugs {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 8*config.MiB)
			device := dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[0]))
			writeVhostBlock(t, device, 1)
			unplug(t, cluster, cluster.Agents[0], device)
			cluster.WaitUntilImageIsUnused(imageName)
			startQEMUIO(t, cluster.Agents[1]).runCommands("read -P 1 0 4k", "write -f -P 2 0 4k")
		})
	}
}

func TestObservedUnplugKeepsTheDefaultPath(t *testing.T) {
	cluster, agent := startTenantCluster(t)
	path := attachVhostSocket(cluster, agent)
	require.NoError(t, dialVhostDevice(t, path).Close(t.Context()))
	testcluster.WaitUntil(t, "the agent has recorded the unplug", func() bool {
		paths, _ := filepath.Glob(filepath.Join(agent.DataDirectory, "attachments", "*.json"))
		record, _ := os.ReadFile(paths[0])
		return bytes.Contains(record, []byte("is_unplugged"))
	})
	restartAgent(cluster, agent)
	detachSockets(cluster, agent)
	if newPath := attachVhostSocket(cluster, agent); newPath != path {
		t.Errorf("attach printed %q, expected %q", newPath, path)
	}
}

// The client at the old path stands for a guest that never closed its disk, and reconnects with an outdated view.
func TestNewNBDSocketServesANewAttachmentAndRefusesAReconnection(t *testing.T) {
	cluster := startCluster(t, 8*config.MiB)
	agent := cluster.Agents[0]
	oldPath := attachSocket(cluster, agent, imageName)
	source, err := dialSocket(t, oldPath, "//guest")
	require.NoError(t, err)
	destination := startQEMUIOOnSocket(t, cluster.Agents[1].NBDSocket, imageName+"//incoming")
	destination.runCommands("write -f -P 2 0 4k")
	agent.Kill()
	require.NoError(t, source.Close(t.Context()))
	cluster.StartNode(agent)
	detachSockets(cluster, agent)

	newPath := attachSocket(cluster, agent, imageName)
	beside, err := dialSocket(t, newPath, "//guest")
	require.NoError(t, err)
	if !beside.IsReadOnly() {
		t.Error("a guest beside a live holder got a writable export")
	}
	require.NoError(t, beside.Close(t.Context()))
	destination.kill()
	cluster.WaitUntilImageIsUnused(imageName)
	for range 2 {
		_, err = dialSocket(t, oldPath, "//guest")
		requireErrorText(t, err, "cannot reconnect")
		restartAgent(cluster, agent)
	}
	for _, path := range []string{oldPath, newPath} {
		runTool(t, "qemu-io", "-f", "raw", "-c", "read -P 2 0 4k", "-c", "write -P 2 0 4k", formatSocketURL(path, ""))
	}
}

func TestBothSocketsOfAnAttachAdmitOneUser(t *testing.T) {
	requireRoot(t)
	cluster, agent := startTenantCluster(t)
	defaultPath := attachSocket(cluster, agent, imageName)
	startQEMUIOOnSocket(t, defaultPath, imageName).runCommands("write -P 1 0 4k")
	detachSockets(cluster, agent)
	restartAgent(cluster, agent)
	secondPath, groupID := attachSocket(cluster, agent, imageName), uint32(os.Getegid())
	if secondPath == defaultPath {
		t.Fatalf("attach printed %q, at which a running process is refused", secondPath)
	}
	testcluster.RunTool(t, newReadCommand(t, formatSocketURL(secondPath, ""), firstUserID, groupID))
	requireToolFailure(t, newReadCommand(t, formatSocketURL(defaultPath, ""), secondUserID, groupID), "can't open")
	testcluster.RunTool(t, newReadCommand(t, formatSocketURL(defaultPath, ""), firstUserID, groupID))
}

func TestAttachWhileConnectedUndoesADetach(t *testing.T) {
	cluster, agent := startTenantCluster(t)
	guest := startQEMUIOOnSocket(t, attachSocket(cluster, agent, imageName), imageName)
	guest.runCommands("write -P 1 0 4k")
	detachSockets(cluster, agent)
	attachSocket(cluster, agent, imageName)
	restartAgent(cluster, agent)
	guest.runCommands("read -P 1 0 4k", "write -f -P 2 0 4k")
}
