package cli_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// The silent member's archive lacks the later image.
func TestLabelThatAZeroingRepairsStillNamesTheArchive(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.waitForMembers(2)
	o.RunCLI("unit", "drain", "unit1") // It only keeps an archive.
	o.importImage("deleted", "unit0", generateData(2, mebibyte))
	o.waitForZeroing()
	o.Units[1].Kill()
	unit, err := o.readState().LookupUnit("unit0")
	require.NoError(t, err)
	require.NoError(t, control.FaultClient{MetricsURL: o.Units[0].MetricsURL}.Corrupt(t.Context(), units.GetLabelGroup(unit)))
	o.deleteImage("deleted")
	o.importImage("later", "unit0", data)

	o.eraseNodes(o.Servers...)
	o.rebootNodes(o.Units[1])
	o.restoreFromArchive()
	o.requireImages("later")
	requireImageContents(t, o.CLI, "later", data)
}
