package cli_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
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
			revert := o.copyServingDisk(unit)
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

// forkedUnit is a cluster whose servers are lost, and whose only unit runs on a copy of its disk. The earlier backup precedes
// that copy. The later one follows it by several records of the reuse log, and maps the blocks of image deleted to image later.
type forkedUnit struct {
	operator
	data []byte
}

func newForkedUnit(t *testing.T) forkedUnit {
	f := forkedUnit{newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)}
	f.importImage("vm1", "unit0", f.data)
	f.importImage("deleted", "unit0", generateData(2, mebibyte))
	f.RunCLI("backup", f.getBackupPath()+".earlier")
	revert := f.copyServingDisk(f.Units[0])
	f.deleteImage("deleted")
	f.importImage("later", "unit0", generateData(3, mebibyte))
	for _, name := range []string{"first", "second", "third"} { // Each extends the reuse log.
		f.RunCLI("host", "add", name, "--address", "127.0.0.9")
		f.RunCLI("host", "remove", name)
	}
	revert()
	f.startNodes(f.Units[0])
	testcluster.WaitUntil(t, "the unit is quarantined", func() bool { return strings.Contains(f.RunCLI("unit", "list"), "quarantined") })
	f.takeBackup()
	f.eraseNodes(f.Servers[0])
	return f
}

func (o operator) deleteImage(name string) {
	getAllocatedBytes := func() uint64 { return testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).AllocatedBytes }
	previous := getAllocatedBytes()
	o.RunCLI("image", "delete", name, "--force")
	testcluster.WaitUntil(o.t, "the image's blocks are free", func() bool { return getAllocatedBytes() < previous })
	o.waitForZeroing()
}

func (f forkedUnit) newEarlierRestoreCommand(flags ...string) []string {
	command := f.newRestoreCommand(flags...)
	command[2] += ".earlier"
	return command
}

// reuseFirstImage starts the restored cluster, gives the blocks of vm1 to another image, and loses the servers again.
func (f forkedUnit) reuseFirstImage() {
	f.StartAll()
	f.deleteImage("vm1")
	f.importImage("other", "unit0", generateData(4, 8*mebibyte))
	f.eraseNodes(f.Servers[0])
}

func TestRestoreOntoAnOldDiskCanBeRepeated(t *testing.T) {
	f := newForkedUnit(t)
	f.RunCLI(f.newRestoreCommand("--old-replica", "unit0")...)
	f.reuseFirstImage()
	f.RunCLI(f.newRestoreCommand("--old-replica", "unit0")...)
	f.StartAll()
	requireImageContents(t, f.CLI, "vm1", make([]byte, mebibyte))
}

func TestEarlierBackupNeedsAFlagAfterARestoreOntoAnOldDisk(t *testing.T) {
	f := newForkedUnit(t)
	f.RunCLI(f.newRestoreCommand("--old-replica", "unit0")...)
	f.reuseFirstImage()
	requireFailure(t, f.CLI, `--accept-data-loss to risk the data of images ["deleted"]`, f.newEarlierRestoreCommand("--old-replica", "unit0")...)
	f.RunCLI(f.newEarlierRestoreCommand("--accept-data-loss")...)
	f.StartAll()
	requireImageContents(t, f.CLI, "vm1", make([]byte, mebibyte))
}

func TestEarlierBackupNeedsNoFlagIfTheRestoredServersHaveNotRun(t *testing.T) {
	f := newForkedUnit(t)
	f.RunCLI(f.newRestoreCommand("--old-replica", "unit0")...)
	for range 2 {
		f.eraseNodes(f.Servers[0])
		f.RunCLI(f.newEarlierRestoreCommand()...)
		f.StartAll()
		requireImageContents(t, f.CLI, "deleted", generateData(2, mebibyte))
	}
}

func TestBackupOfTheLostBranchAppliesTheRecordsOfARestoredHistory(t *testing.T) {
	f := newForkedUnit(t)
	f.RunCLI(f.newEarlierRestoreCommand("--old-replica", "unit0")...)
	f.reuseFirstImage()
	requireText(t, f.RunCLI(f.newRestoreCommand("--old-replica", "unit0")...), `"vm1" has blocks that now read as zeros`)
	f.StartAll()
	requireImageContents(t, f.CLI, "vm1", make([]byte, mebibyte))
}
