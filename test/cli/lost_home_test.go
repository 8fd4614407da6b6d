package cli_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func (o operator) waitForUnitOutage() {
	testcluster.WaitUntil(o.t, "a unit is out of service", func() bool { return strings.Contains(o.RunCLI("unit", "list"), "out of service") })
}

func TestImagesWithoutDataLeaveALostHomeUnit(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	o.RunCLI("unit", "drain", "unit1")
	o.RunCLI("image", "create", "plain", "--size", "1MiB")
	o.RunCLI("image", "create", "striped", "--size", "1MiB", "--striped")
	o.RunCLI("unit", "drain", "unit1", "--cancel")
	o.Units[0].Kill()
	o.waitForUnitOutage()

	o.RunCLI("image", "relocate", "plain", "--to", "unit1")
	o.RunCLI("unit", "remove", "unit0")
	for _, name := range []string{"plain", "striped"} {
		data := make([]byte, mebibyte)
		o.overwriteImage(name, data, 1)
		requireImageContents(t, o.CLI, name, data)
	}
}

func TestUnitIsGivenUpDuringAWriteByTheServer(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	o.importImage("vm1", "unit0", generateData(1, 4*mebibyte))
	file := attachImage(t, o.Cluster, "alpha", "vm1")
	require.NoError(t, saveData(t.Context(), file, make([]byte, base.BlockSize), 0))
	require.NoError(t, o.Units[0].Pause())
	go func() { _ = file.Discard(t.Context(), base.SectorSize, 2*mebibyte) }() // The server zeroes its partial blocks.
	o.waitForUnitOutage()

	testcluster.CallAdmin(o.Cluster, admin.DeleteImage, admin.DeleteImageRequest{Name: "vm1", Force: true})
	o.RunCLI("unit", "remove", "unit0")
}
