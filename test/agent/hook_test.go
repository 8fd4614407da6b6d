package agent_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/agent/libvirt"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func loadAgentSettings(t *testing.T, node *localcluster.Node) config.Agent {
	settings := config.NewAgent()
	require.NoError(t, config.Load(node.ConfigPath, &settings))
	return settings
}

// runHook calls the libvirt hook for a domain with the given XML of its disks.
func runHook(t *testing.T, operation, disks string, agents ...config.Agent) error {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	return libvirt.RunHook(ctx, agents, operation, strings.NewReader(fmt.Sprintf(domainTemplate, "vm", guestUUID, "serial", disks, "")))
}

func TestDomainDoesNotTakeTheSocketOfARunningGuest(t *testing.T) {
	cluster, node := startTenantCluster(t)
	path, settings := attachSocket(cluster, node, imageName), loadAgentSettings(t, node)
	_, err := openExport(t, path, "")
	require.NoError(t, err)
	requireErrorText(t, runHook(t, "start", fmt.Sprintf(diskTemplate, path), settings), "is in use by pid")
	require.NoError(t, runHook(t, "release", fmt.Sprintf(diskTemplate, path), settings))
	_, err = openExport(t, path, "")
	require.NoError(t, err)
}

func TestLateReleaseKeepsTheSocketsOfTheNextStart(t *testing.T) {
	cluster, node := startTenantCluster(t)
	path, settings := attachSocket(cluster, node, imageName, "--domain", guestUUID), loadAgentSettings(t, node)
	require.NoError(t, runHook(t, "start", fmt.Sprintf(diskTemplate, path), settings))
	release := agent.DomainReport{UUID: guestUUID, Event: agent.DomainReleased, CallTime: 1}
	require.NoError(t, agent.Controller{Settings: settings}.ReportDomain(t.Context(), release))
	_, err := openExport(t, path, "")
	require.NoError(t, err)
}

func TestHookAcceptsEveryPathThatAttachPrints(t *testing.T) {
	const hashedName = "a name+with,punctuation"
	t.Parallel()
	directory, err := os.MkdirTemp("/tmp", "") // A domain's paths leave room for only a short directory.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	cluster := testcluster.Start(t, testcluster.Options{
		ServerCount: 1, UnitCount: 1, AgentCount: 1, ConfigureAgent: func(agent *config.Agent) { agent.NBDSocket = directory + "/n.sock" },
	})
	node, settings := cluster.Agents[0], loadAgentSettings(t, cluster.Agents[0])
	for index, name := range []string{imageName, hashedName} {
		size := config.Size(index+1) * config.MiB
		cluster.CreateImage(name, size)
		nbdPath := attachSocket(cluster, node, name, "--domain", guestUUID, "--read-only")
		vhostPath := strings.TrimSpace(cluster.RunCLI("agent", "attach", name, "--domain", guestUUID, "--config", node.ConfigPath))
		disks := strings.Replace(fmt.Sprintf(diskTemplate, nbdPath), "name='disk'", "", 1) + fmt.Sprintf(vhostDiskTemplate, vhostPath)
		require.NoError(t, runHook(t, "release", disks, settings))
		require.NoError(t, runHook(t, "start", disks, settings))
		reader, err := dialSocket(t, nbdPath, "")
		require.NoError(t, err)
		device := dialVhostDevice(t, vhostPath)
		if reader.Size() != int64(size) || device.Size() != int64(size) || !reader.IsReadOnly() {
			t.Errorf("image %q has %d and %d bytes, expected %d; the NBD socket is read-only: %t", name, reader.Size(), device.Size(), size, reader.IsReadOnly())
		}
		require.NoError(t, reader.Close(t.Context()))
		require.NoError(t, device.Close(t.Context()))
	}
}

func TestHookIgnoresAFormerAgentOfTheMachine(t *testing.T) {
	_, node := startTenantCluster(t)
	settings := loadAgentSettings(t, node)
	former, path := settings, strings.TrimSuffix(settings.NBDSocket, "sock")+"d/disk.sock"
	former.RuntimeDirectory = t.TempDir()
	require.NoError(t, runHook(t, "start", fmt.Sprintf(diskTemplate, path), former, settings))
	_, err := openExport(t, path, "")
	require.NoError(t, err)
}

func TestSocketOfAnUnpluggedDiskEndsWithItsDomain(t *testing.T) {
	cluster, node := startTenantCluster(t)
	var path string
	for range 2 { // The agent misses the release of the first QEMU.
		path = attachSocket(cluster, node, imageName, "--domain", guestUUID)
		guest := startMachine(t, machineOptions{socketPath: path, format: "raw"})
		if !strings.Contains(string(runTool(t, "grep", "-rh", "pid", node.DataDirectory+"/sockets")), fmt.Sprint(guest.command.Process.Pid)) {
			t.Fatal("the socket does not belong to the domain's present QEMU")
		}
		guest.kill()
	}
	require.NoError(t, runHook(t, "release", "", loadAgentSettings(t, node)))
	_, err := os.Stat(path)
	require.ErrorIs(t, err, os.ErrNotExist)
}
