package agent_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func createImportSource(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.WriteFile(path, make([]byte, config.MiB), 0o600))
	return path
}

func fetchImage(t *testing.T, cluster *testcluster.Cluster, name string) (image admin.Image) {
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCLI("image", "info", name, "--json")), &image))
	return image
}

func TestImportKeepsThePinAndTheSharing(t *testing.T) {
	cluster, node := startTenantCluster(t)
	cluster.RunCLI("image", "move", imageName, "--to", node.Name)
	cluster.RunCLI("image", "pin", imageName)
	cluster.RunCLI("image", "create", "shared", "--size=1MiB", "--shared")
	for _, name := range []string{imageName, "shared"} {
		before := fetchImage(t, cluster, name)
		cluster.RunCLI("image", "import", createImportSource(t), name, "--overwrite")
		if after := fetchImage(t, cluster, name); after.IsPinned != before.IsPinned || after.Host != before.Host || after.IsShared != before.IsShared {
			t.Errorf("the import has changed %+v to %+v", before, after)
		}
	}
}

func TestForceEndsTheWritersOfASharedImage(t *testing.T) {
	cluster, node := startTenantCluster(t)
	for name, arguments := range map[string][]string{
		"replaced": {"image", "import", createImportSource(t), "replaced", "--overwrite", "--force"},
		"shrunk":   {"image", "resize", "shrunk", "--size=1MiB", "--force"},
	} {
		cluster.RunCLI("image", "create", name, "--size=8MiB", "--shared")
		guest := startQEMUIOOnSocket(t, node.NBDSocket, name)
		guest.runCommands("write -f -P 1 0 4k")
		cluster.RunCLI(arguments...)
		guest.expectFailure("write -f -P 2 0 4k")
	}
}

func TestEvacuationIgnoresAFailedMigration(t *testing.T) {
	t.Parallel()
	requireEvacuationToSurvivor(t, "host1", "host2")
	requireEvacuationToSurvivor(t, "host2", "host1")
}

func TestEvacuationRefusesToChooseBetweenLiveDestinations(t *testing.T) {
	t.Parallel()
	cluster := startWithTwoDestinations(t)
	if output := fmt.Sprint(cluster.TryCLI("host", "evacuate", "host0", "--to", "host1")); !strings.Contains(output, "is open on hosts") {
		t.Errorf("the evacuation was not refused: %s", output)
	}
}

// startWithTwoDestinations returns a cluster whose image has a guest on host0, and destinations on host1 and host2.
func startWithTwoDestinations(t *testing.T) *testcluster.Cluster {
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, AgentCount: 3})
	cluster.CreateImage(imageName, 8*config.MiB)
	for index, tag := range []string{"//guest", "//incoming", "//incoming"} {
		guest, err := dialSocket(t, cluster.Agents[index].NBDSocket, imageName+tag)
		require.NoError(t, err)
		t.Cleanup(func() { _ = guest.Close(t.Context()) })
	}
	return cluster
}

func requireEvacuationToSurvivor(t *testing.T, failed, survivor string) {
	cluster := startWithTwoDestinations(t)
	cluster.FindNode(failed).Kill()
	cluster.RunCLI("host", "evacuate", "host0", "--to", survivor)
	if host := fetchImage(t, cluster, imageName).Host; host != survivor {
		t.Errorf("the image has moved to %q, expected %q", host, survivor)
	}
}
