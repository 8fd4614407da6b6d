package unit_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestFullPrimaryIsReplaced(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a mount needs root")
	}
	const blockCount = 4096
	smallSize, largeSize := "size=12m", "size=64m"
	if isRingSelected() { // Its log takes 32 MiB more.
		smallSize, largeSize = "size=44m", "size=96m"
	}
	u := unittest.StartUnit(t, 2)
	small := u.Processes[1]
	small.Stop()
	u.Converge()
	if !isRingSelected() {
		small.Settings.StoreEngine = string(store.EngineInPlace)
	}
	require.NoError(t, unix.Mount("tmpfs", small.Settings.DataDirectory, "tmpfs", 0, smallSize))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(small.Settings.DataDirectory, unix.MNT_DETACH)) })
	small.Start()
	failOver(u)
	u.Processes[0].Start()
	u.Converge()

	requireError(t, registerKey(t, u, 1).runCommand(newWrite(0, blockCount, 1)), scsi.SenseSpaceAllocationFailed.Err())
	u.Record = control.PlanReplicaSet(u.Record, u.Request.Identity, [2]*control.Status{u.GetStatus(0), u.GetStatus(1)})
	require.NoError(t, u.Reconcile(u.Record.PrimaryIndex))
	logIn(t, u, 1).saveBlocks(0, blockCount, 2)

	require.NoError(t, unix.Mount("", small.Settings.DataDirectory, "", unix.MS_REMOUNT, largeSize))
	failOver(u)
	logIn(t, u, 1).requireBlocks(0, blockCount, 2)
}
