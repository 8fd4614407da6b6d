package cli_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestHealingCommandsUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		UnitCount: 1, UnitReplicaCount: 2, UnitSize: 256 * config.MiB, AgentCount: 1, SpareSlotCount: 2, HealingTimeout: time.Hour,
	})
	cluster.RunCLI("image", "create", "vm", "--size", "64MiB")
	guest := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "vm", 1)
	waitForSlot := func(name, state string) {
		t.Helper()
		testcluster.WaitUntil(t, "slot "+name+" is "+state, func() bool {
			var disks []admin.Disk
			require.NoError(t, json.Unmarshal([]byte(cluster.RunCLI("disk", "list", "--json")), &disks))
			return slices.ContainsFunc(disks, func(disk admin.Disk) bool { return disk.Slots[0].Name == name && disk.Slots[0].State == state })
		})
		guest.WaitForProgress()
	}
	requireRefusal := func(expected string, arguments ...string) {
		t.Helper()
		if _, err := cluster.TryCLI(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the error of %v is %v, expected %q", arguments, err, expected)
		}
	}

	cluster.RunCLI("machine", "maintenance", "enter", "unit0a", "--for", "1h")
	requireRefusal("in use", "machine", "maintenance", "enter", "unit0b")
	var machines []admin.Machine
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCLI("machine", "list", "--json")), &machines))
	if machine := machines[2]; machine.Name != "unit0a" || machine.PrimaryCount != 0 || machine.MaintenanceEnd.IsZero() {
		t.Fatalf("the machines are %+v", machines)
	}
	cluster.RunCLI("machine", "maintenance", "exit", "unit0a")

	cluster.RunCLI("healing", "pause")
	cluster.RunCLI("machine", "add") // It keeps the pause.
	cluster.RunCLI("disk", "fail", "unit0b")
	if status := cluster.RunCLI("status"); !strings.Contains(status, "healing is paused") {
		t.Fatalf("the status is\n%s", status)
	}
	cluster.RunCLI("healing", "resume")
	waitForSlot("unit0b", "free")
	requireRefusal("no two free slots", "unit", "create", "unit1")
	cluster.RunCLI("disk", "restore", "unit0b")

	cluster.RunCLI("unit", "remove-replica", "unit0a")
	requireRefusal("not in sync", "disk", "erase", "unit0a")
	requireRefusal("in use", "disk", "erase", "spare0")
	cluster.RunCLI("acknowledge", "unit0")
	cluster.RunCLI("disk", "erase", "unit0a")
	cluster.RunCLI("machine", "remove", "unit0a")
	requireRefusal("does not exist", "disk", "fail", "unit0a")

	cluster.RunCLI("unit", "create", "unit1")
	cluster.RunCLI("unit", "drain", "unit0")
	guest.Stop()
	guest.VerifyAll(cluster.Agents[0].NBDSocket)
	cluster.RunCLI("check")
}
