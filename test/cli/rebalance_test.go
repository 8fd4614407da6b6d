package cli_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestRebalanceEvensOutTheFill(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	stopAndVerify, data := startGuest(t, cluster), generateData(3, 16*mebibyte)
	idleNames := []string{"vm2", "vm3", "vm4"}
	for _, name := range idleNames {
		cluster.RunCLI("image", "import", writeTemporaryFile(t, data), name)
	}
	for _, name := range append(idleNames, "vm1") {
		cluster.RunCLI("image", "relocate", name, "--to", "unit0")
	}
	requireMoveCount := func(expected int) {
		t.Helper()
		if plan := cluster.RunCLI("unit", "rebalance", "--dry-run"); strings.Count(plan, "vm") != expected {
			t.Fatalf("the plan is %q, expected %d moves", plan, expected)
		}
	}
	requireMoveCount(2)

	t.Log("the next leader continues a rebalance, and a second one adds nothing to it")
	leader := cluster.GetLeader()
	testcluster.CallAdmin(cluster, admin.RebalanceUnits, admin.RebalanceRequest{})
	leader.Kill()
	cluster.StartNode(leader)
	cluster.RequireHealthy()
	requireMoveCount(0)
	cluster.RunCLI("unit", "rebalance")
	for _, unit := range testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units {
		if unit.AllocatedBytes != 32*mebibyte || unit.HomeFileCount != 2 {
			t.Errorf("%s has %d bytes and %d images, expected half of each", unit.Name, unit.AllocatedBytes, unit.HomeFileCount)
		}
	}
	stopAndVerify()
	for _, name := range idleNames {
		requireImageContents(t, cluster.CLI, name, data)
	}
	requireText(t, cluster.RunCLI("check"), "are consistent")
}
