package cli_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// The fence of a guest's host stays pending on a lost unit until that is removed, which needs its images deleted first.
func TestLostUnitIsGivenUpWhileGuestsHoldItsImages(t *testing.T) {
	testUnitIsGivenUp(t, func(cluster *testcluster.Cluster) { cluster.Units[0].Kill() })
}

func TestQuarantinedUnitIsGivenUpWhileGuestsWaitForIt(t *testing.T) {
	testUnitIsGivenUp(t, func(cluster *testcluster.Cluster) {
		cluster.RestartWithDisks((*localcluster.Node).Wipe, cluster.Units...)
		cluster.WaitForWarning("unit unit0 is quarantined")
	})
}

func testUnitIsGivenUp(t *testing.T, loseUnit func(*testcluster.Cluster)) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime = server.RecallTimeout
	}})
	cluster.CreateImage("vm1", config.GiB)
	file, data := attachImage(t, cluster, "alpha", "vm1"), generateData(1, 4096)
	require.NoError(t, saveData(t.Context(), file, data, 0))
	loseUnit(cluster)
	_, err := file.WriteAt(data, 0)
	require.NoError(t, err)

	_, err = cluster.TryCLI("image", "delete", "vm1", "--force")
	requireText(t, fmt.Sprint(err), "the change is logged, but no unit has archived it")
	cluster.RunCLI("unit", "remove", "unit0")
	requireText(t, cluster.RunCLI("events"), "revocation vm1")
	if file.Sync(newTimeoutContext(t)) == nil {
		t.Error("a sync of the deleted image succeeded")
	}
	requireText(t, cluster.RunCLI("check"), "are consistent")
}

func TestLostUnitIsGivenUpWhileAServerIsDown(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 3, UnitCount: 2, ConfigureServer: func(server *config.Server) {
		server.LeaseTime = server.RecallTimeout
	}})
	for _, name := range []string{"held", "empty"} {
		cluster.CreateImage(name, config.GiB)
		cluster.RunCLI("image", "relocate", name, "--to", "unit0")
	}
	require.NoError(t, saveData(t.Context(), attachImage(t, cluster, "alpha", "held"), generateData(1, 4096), 0))
	leader := cluster.GetLeader()
	cluster.Servers[(slices.Index(cluster.Servers, leader)+1)%len(cluster.Servers)].Kill()
	cluster.Units[0].Kill()
	cluster.WaitForWarning("out of service")

	cluster.RunCLI("image", "delete", "held", "--force")
	cluster.RunCLI("unit", "remove", "unit0")
	data := generateData(2, 4096)
	require.NoError(t, saveData(newTimeoutContext(t), attachImage(t, cluster, "beta", "empty"), data, 0))
}
