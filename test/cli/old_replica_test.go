package cli_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestRestoreContinuesFromAnOldDiskOnlyByFlag(t *testing.T) {
	for name, isBackupNewer := range map[string]bool{"OlderBackup": false, "NewerBackup": true} {
		t.Run(name, func(t *testing.T) {
			o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
			unit := o.Units[0]
			o.importImage("vm1", "unit0", data)
			o.takeBackup()
			revert := o.copyDisk(unit)
			o.importImage("vm2", "unit0", generateData(2, mebibyte))
			o.RunCLI("host", "add", "linux", "--address", "127.0.0.9")
			o.RunCLI("host", "remove", "linux") // That extends the reuse log.
			revert()
			require.NoError(t, unit.Start())
			testcluster.WaitUntil(t, "the unit is quarantined", func() bool { return strings.Contains(o.RunCLI("unit", "list"), "quarantined") })
			if isBackupNewer {
				o.takeBackup()
			}
			o.eraseNodes(o.Servers[0])
			requireFailure(t, o.CLI, "--old-replica unit0", o.newRestoreCommand("--accept-data-loss")...)
			requireText(t, o.RunCLI(o.newRestoreCommand("--old-replica", "unit0")...), "continues from an old disk")
			o.StartAll()
			requireImageContents(t, o.CLI, "vm1", data)

			o.overwriteImage("vm1", data, 3)
			o.importImage("vm3", "unit0", data)
			o.takeBackup()
			o.rebootNodes(unit)
			o.RequireHealthy()
			o.eraseNodes(o.Servers[0])
			o.RunCLI(o.newRestoreCommand()...)
			o.StartAll()
			requireImageContents(t, o.CLI, "vm1", data)
		})
	}
}
