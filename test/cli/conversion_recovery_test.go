package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func newLogCluster(t *testing.T, unitCount, replicaCount int) operator {
	return newOperator(t, testcluster.Options{
		ServerCount: 1, UnitCount: unitCount, UnitReplicaCount: replicaCount, ConfigureUnit: func(unit *config.Unit) { unit.StoreEngine = "log" },
	})
}

func hasRingStore(node *localcluster.Node) bool {
	_, err := os.Stat(filepath.Join(node.DataDirectory, "store", "ring"))
	return err == nil
}

func TestBackupFromBeforeAConversionIsRestored(t *testing.T) {
	for name, test := range map[string]struct {
		unitCount, replicaCount int
		flags                   []string
	}{
		"in place":                   {1, 2, nil},
		"in place, without the rest": {1, 2, []string{"--discard-later-changes"}},
		"drained pair":               {2, 2, nil},
		"unmirrored":                 {2, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			o, data := newLogCluster(t, test.unitCount, test.replicaCount), generateData(1, mebibyte)
			o.importImage("vm1", "unit0", data)
			o.takeBackup()
			o.RunCLI("unit", "convert", "unit0")
			o.overwriteImage("vm1", data, 2)
			o.restoreFromArchive(append(test.flags, o.getBackupPath())...)
			requireImageContents(t, o.CLI, "vm1", data)
		})
	}
}

func TestRestoreDuringAConversionUsesTheReplicaThatWasNotEmptied(t *testing.T) {
	o := newOperator(t, testcluster.Options{
		ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2,
		ConfigureUnit: func(unit *config.Unit) { unit.StoreEngine, unit.ResyncRate = "log", 4*config.MiB },
	})
	data := generateData(1, 16*mebibyte) // The rebuild outlasts the servers.
	o.importImage("vm1", "unit0", data)
	primary, secondary := o.getReplicas()
	o.StartCLI("unit", "convert", "unit0")
	testcluster.WaitUntil(t, "the secondary is emptied", func() bool { return hasRingStore(secondary) })
	o.eraseNodes(o.Servers...)
	o.rebootNodes(primary, secondary)
	requireText(t, o.RunCLI(o.newArchiveRestoreCommand("--lost-replica", secondary.Name)...), "uses replica "+primary.Name)
	o.StartAll()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestDiskFromBeforeAConversionCatchesUp(t *testing.T) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			data := generateData(1, mebibyte)
			o := newLogPair(t, data)
			reverts := map[*localcluster.Node]func(){o.Units[0]: o.copyDisk(o.Units[0]), o.Units[1]: o.copyDisk(o.Units[1])}
			o.RunCLI("unit", "convert", "unit0")
			o.overwriteImage("vm1", data, 2)
			reverted, other := o.getReplicas()
			if role == "secondary" {
				reverted, other = other, reverted
			}
			reverts[reverted]()
			o.rebootNodes(reverted)
			requireImageContents(t, o.CLI, "vm1", data)
			testcluster.WaitUntil(t, "the leader knows the old engine", func() bool {
				return queryJSON[[]admin.Unit](t, o.CLI, "unit", "list")[0].HasEarlierEngine()
			})
			o.RunCLI("unit", "convert", "unit0")
			o.RequireHealthy()
			require.Equal(t, hasRingStore(reverted), true)
			other.Kill()
			requireImageContents(t, o.CLI, "vm1", data)
		})
	}
}

func TestConversionMovesTheArchiveBeforeItReplacesAStore(t *testing.T) {
	o, data := newLogCluster(t, 4, 1), generateData(1, mebibyte)
	members := o.waitForMembers(3)
	converted := members[0]
	o.importImage("vm1", members[1], data)
	o.waitForZeroing()
	// The unit has no other data, so without the wait its store would be replaced before the slow unit has the archive.
	slow := o.Units[slices.IndexFunc(o.Units, func(node *localcluster.Node) bool { return !slices.Contains(members, node.Name) })]
	faults := control.FaultClient{MetricsURL: slow.MetricsURL}
	require.NoError(t, faults.SetFaults(t.Context(), control.Faults{DiskLatency: 150 * time.Millisecond}))
	command, node := o.StartCLI("unit", "convert", converted), o.findUnitNode(converted)
	testcluster.WaitUntil(t, "the store is being replaced", func() bool { return strings.Contains(string(node.ReadLogTail(1<<20)), "converting the store") })
	unit, err := o.readState().LookupUnit(converted)
	require.NoError(t, err)
	require.Equal(t, unit.Archive.HasAreas(), false)
	require.NoError(t, faults.SetFaults(t.Context(), control.Faults{}))
	command.WaitForOutput("uses the ring engine")
	o.waitForMembers(3, converted)
	o.restoreFromArchive()
	requireImageContents(t, o.CLI, "vm1", data)
}
