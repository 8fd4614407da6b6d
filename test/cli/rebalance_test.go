package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestRebalanceEvensOutTheSpace(t *testing.T) {
	t.Parallel()
	cluster, data := testcluster.Start(t, testcluster.Options{}), generateData(3, 4*mebibyte)
	names := []string{"vm1", "vm2", "vm3", "vm4"}
	for _, name := range names {
		cluster.RunCLI("image", "import", writeTemporaryFile(t, data), name)
		cluster.RunCLI("image", "relocate", name, "--to", "unit0")
	}
	var output string
	testcluster.WaitUntil(t, "no disk counts as slow after the imports", func() bool {
		output = cluster.RunCLI("unit", "rebalance", "--dry-run")
		return !strings.Contains(output, "Skipped unit (slow)")
	})
	requireText(t, output, "Moves: 2 (8MiB)")
	requireText(t, cluster.RunCLI("unit", "rebalance", "--primaries-only"), "Moves: 0")
	var plan admin.RebalancePlan
	if err := json.Unmarshal([]byte(cluster.RunCLI("unit", "rebalance", "--json")), &plan); err != nil || len(plan.Moves) != 2 || plan.Moves[0].Source != "unit0" {
		t.Fatalf("the plan is %+v with error %v, expected 2 moves from unit0", plan, err)
	}
	for _, unit := range testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units {
		if unit.HomeFileCount != 2 {
			t.Errorf("%s has %d images, expected 2", unit.Name, unit.HomeFileCount)
		}
	}
	requireText(t, cluster.RunCLI("unit", "rebalance"), "Moves: 0")
	for _, name := range names {
		requireImageContents(t, cluster.CLI, name, data)
	}
}
