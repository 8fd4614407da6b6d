package agent_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
)

// The other cluster has an image of the same name and file id.
func TestAgentWaitsOutAnotherClusterAndKeepsAcknowledgedWrites(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	guest := startQEMUIO(t, cluster.Agents[0])
	guest.runCommands("write -f -P 1 0 8k", "write -P 2 0 4k")

	cluster.FoundOnEmptyDisks()
	cluster.CreateImage(imageName, config.GiB)
	cluster.WaitForWarning("host host0 waits for history")

	cluster.RestartWithDisks((*localcluster.Node).RevealDisk, slices.Concat(cluster.Servers, cluster.Units)...)
	guest.runCommands("flush", "read -P 2 0 4k", "write -f -P 3 8k 4k")
	guest.kill()
	startQEMUIO(t, cluster.Agents[1]).runCommands("read -P 2 0 4k", "read -P 1 4k 4k", "read -P 3 8k 4k")
}

// The servers do not record a read-only export, so only the agent can refuse it.
func TestAgentResumesNoAttachmentFromBeforeARestore(t *testing.T) {
	cluster := startCluster(t, config.GiB)
	agent, backupPath, first := cluster.Agents[0], filepath.Join(t.TempDir(), "backup"), cluster.Servers[0]
	cluster.RunCLI("backup", backupPath)
	_, err := dialSocket(t, agent.NBDSocket, imageName+"//readonly")
	require.NoError(t, err)
	agent.Kill()
	for _, server := range cluster.Servers {
		server.Kill()
		require.NoError(t, server.Wipe())
	}
	cluster.RunCLI("server", "restore", backupPath, "--config", first.ConfigPath)
	cluster.StartAll()
	_, err = dialSocket(t, agent.NBDSocket, imageName+"//readonly")
	requireErrorText(t, err, "the cluster was restored")
	startQEMUIO(t, agent).runCommands("write -f -P 1 0 4k")
}
