package agent_test

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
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
