package unit_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

const slotSize = 64 << 20

func waitForSlot(t *testing.T, u *unittest.Unit, targetName string, lacksMarker bool) (status control.Status) {
	t.Helper()
	testcluster.WaitUntil(t, "the slot has the expected target", func() bool {
		var err error
		status, err = u.GetClient(0).GetStatus(t.Context())
		return err == nil && status.TargetName == targetName && status.LacksMarker == lacksMarker
	})
	return status
}

func TestSlotIsErasedOnlyAsTheCurrentLeaderJudgedIt(t *testing.T) {
	u := unittest.StartUnitInHistory(t, 1, firstHistory)
	u.Term = 5
	u.Converge()
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 1, 1)
	judged := *u.GetStatus(0)

	staleLeader, foreignLeader := *u, *u
	staleLeader.Term, foreignLeader.History = 4, base.History{ID: 2}
	requireError(t, staleLeader.GetClient(0).Erase(t.Context(), judged), control.ErrStaleTerm)
	requireError(t, foreignLeader.GetClient(0).Erase(t.Context(), judged), control.ErrOtherHistory)
	for _, change := range []func(*control.Status){
		func(s *control.Status) { s.ProcessID++ }, func(s *control.Status) { s.DiskID++ },
		func(s *control.Status) { s.Designator[1]++ }, func(s *control.Status) { s.Mirror.Epoch++ },
	} {
		other := judged
		change(&other)
		requireError(t, u.GetClient(0).Erase(t.Context(), other), control.ErrOutOfOrder)
	}
	requireError(t, u.GetClient(0).Assign(t.Context(), "iqn.2027-01.test:other", slotSize), control.ErrOutOfOrder)
	host.requireBlocks(0, 1, 1)

	_ = u.GetClient(0).Erase(t.Context(), judged) // The status shows the outcome.
	waitForSlot(t, u, "", false)
	process := getPrimary(u)
	process.Stop()
	process.StartsFree = true
	process.Start()
	if status := waitForSlot(t, u, "", false); !status.IsEmpty() || status.DiskID != judged.DiskID || status.AvailableBytes == 0 {
		t.Fatalf("the status of the free slot is %+v", status)
	}
	requireError(t, staleLeader.GetClient(0).Assign(t.Context(), unittest.TargetName, slotSize), control.ErrStaleTerm)
	requireError(t, foreignLeader.GetClient(0).Assign(t.Context(), unittest.TargetName, slotSize), control.ErrOtherHistory)

	for _, targetName := range []string{"iqn.2027-01.test:other", unittest.TargetName} { // The first leaves it empty.
		_ = u.GetClient(0).Assign(t.Context(), targetName, slotSize)
		waitForSlot(t, u, targetName, false)
	}
	process.Stop()
	process.Start()
	status := waitForSlot(t, u, unittest.TargetName, false)
	if status.SizeBytes != slotSize || status.Designator == judged.Designator {
		t.Fatalf("the status of the assigned slot is %+v", status)
	}
	u.Request.Identity.Designator = status.Designator
	u.Converge()
	registerKey(t, u, 1).requireBlocks(0, 1, 0)
}

func TestSlotStoresNothingOnADiskWithoutItsMarker(t *testing.T) {
	u := unittest.StartUnitInHistory(t, 1, firstHistory)
	registerKey(t, u, 1).saveBlocks(0, 1, 1)
	process, mountPoint, disk := getPrimary(u), filepath.Join(t.TempDir(), "mount"), t.TempDir()
	process.Stop()
	require.NoError(t, os.Rename(process.Settings.DataDirectory, filepath.Join(disk, "slot")))
	process.Settings.DiskDirectory, process.Settings.DataDirectory, process.StartsFree = mountPoint, filepath.Join(mountPoint, "slot"), true
	process.Start()
	waitForSlot(t, u, "", true)
	if err := u.GetClient(0).Assign(t.Context(), unittest.TargetName, slotSize); err == nil || !strings.Contains(err.Error(), "mount the disk") {
		t.Fatalf("the error of Assign is %v", err)
	}
	require.NoError(t, os.Remove(process.Settings.DataDirectory)) // It fails unless the directory is empty.

	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, os.Rename(disk, mountPoint))
	waitForSlot(t, u, unittest.TargetName, false)
	u.Converge()
	registerKey(t, u, 1).requireBlocks(0, 1, 1)

	process.Stop()
	require.NoError(t, os.RemoveAll(mountPoint))
	process.Start()
	waitForSlot(t, u, "", true)
	_ = u.GetClient(0).MarkDisk(t.Context())
	if status := waitForSlot(t, u, unittest.TargetName, false); !status.IsEmpty() {
		t.Fatalf("the status of the new disk is %+v", status)
	}
}

// An assignment would overwrite or erase that store, which may be a unit's only copy.
func TestSlotWithAStoreButNoStateFileIsNotFree(t *testing.T) {
	u := unittest.StartUnitInHistory(t, 1, firstHistory)
	process := getPrimary(u)
	process.Stop()
	require.NoError(t, os.Remove(filepath.Join(process.Settings.DataDirectory, "state")))
	process.Settings.TargetName, process.Settings.Size = "", 0
	if err := process.RunUntilExit(); err == nil || !strings.Contains(err.Error(), "has a store but no state file") {
		t.Fatalf("the error of the start is %v", err)
	}
}
