package cli_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

var withoutArchive = []string{testcluster.WithoutArchive}

func (o operator) newArchiveRestoreCommand(flags ...string) []string {
	return append([]string{"server", "restore", "--config", o.Servers[0].ConfigPath}, flags...)
}

// restoreFromArchive erases every server, and restores without a backup.
func (o operator) restoreFromArchive(flags ...string) (output string) {
	o.t.Helper()
	o.eraseNodes(o.Servers...)
	output = o.RunCLI(o.newArchiveRestoreCommand(flags...)...)
	o.startNodes(o.Servers...)
	o.GetLeader()
	o.RequireHealthy()
	o.RunCLI("check")
	return output
}

func (o operator) requireImages(expected ...string) {
	o.t.Helper()
	var names []string
	for _, image := range queryJSON[[]admin.Image](o.t, o.CLI, "image", "list") {
		names = append(names, image.Name)
	}
	if slices.Sort(names); !slices.Equal(names, expected) {
		o.t.Fatalf("the images are %q, expected %q", names, expected)
	}
}

// waitForMembers returns the names of the archive's members once there are count, and none is in excluded.
func (o operator) waitForMembers(count int, excluded ...string) (names []string) {
	testcluster.WaitUntil(o.t, fmt.Sprintf("the archive has %d members, without %q", count, excluded), func() bool {
		names = nil
		for _, unit := range o.readState().ListUnits() {
			if unit.Archive.IsMember {
				names = append(names, unit.Name)
			}
		}
		return len(names) == count && !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(excluded, name) })
	})
	return names
}

func (o operator) findUnitNode(name string) *localcluster.Node {
	return o.Units[slices.IndexFunc(o.Units, func(node *localcluster.Node) bool { return node.Name == name })]
}

func TestArchiveRestoresEveryChangeWithoutABackup(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{UnitCount: 2, UnitReplicaCount: 2}), generateData(1, 16*mebibyte)
	o.importImage("moved", "unit0", data)
	o.importImage("deleted", "unit0", generateData(2, mebibyte))
	o.restoreFromArchive()
	o.RunCLI("image", "relocate", "moved", "--to", "unit1")
	o.RunCLI("image", "rename", "moved", "renamed")
	o.deleteImage("deleted")
	o.importImage("later", "unit0", data[:8*mebibyte])
	o.RunCLI("host", "remove", "host-renamed", "--allow-unknown")
	ctx, file := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "renamed")
	require.NoError(t, errors.Join(file.Discard(ctx, 8*mebibyte, 8*mebibyte), file.Sync(ctx)))

	requireText(t, o.restoreFromArchive(), "replayed from the archive")
	o.requireImages("later", "renamed")
	requireImageContents(t, o.CLI, "later", data[:8*mebibyte])
	requireImageContents(t, o.CLI, "renamed", slices.Concat(data[:8*mebibyte], make([]byte, 8*mebibyte)))
	if host, _ := o.readState().GetHost("host-renamed"); !host.Removed {
		t.Errorf("the host is %+v, expected it to stay removed", host)
	}
}

// firstWriter saves one block in each extent of an image, and counts those whose sync has returned.
type firstWriter struct {
	name       string
	savedCount atomic.Int64
}

const firstWriteStride = 16 << 10

func getFirstWriteBlock(index int64) []byte { return generateData(byte(index), base.BlockSize) }

// startFirstWriters starts writers that end with their first error, as after a restore.
func (o operator) startFirstWriters(count int) (writers []*firstWriter) {
	ctx := o.t.Context()
	for index := range count {
		w := &firstWriter{name: fmt.Sprint("vm", index)}
		o.RunCLI("image", "create", w.name, "--size", "64MiB", "--extent-size", "4KiB")
		file := attachImage(o.t, o.Cluster, "host-"+w.name, w.name)
		go func() {
			for next := int64(0); next < 64*mebibyte/firstWriteStride && saveData(ctx, file, getFirstWriteBlock(next), next*firstWriteStride) == nil; next++ {
				w.savedCount.Add(1)
			}
		}()
		writers = append(writers, w)
	}
	return writers
}

func (o operator) waitForFirstWrites(writers []*firstWriter, count int64) {
	for _, w := range writers {
		target := min(w.savedCount.Load()+count, 64*mebibyte/firstWriteStride)
		testcluster.WaitUntil(o.t, w.name+" saves more first writes", func() bool { return w.savedCount.Load() >= target })
	}
}

func (o operator) requireFirstWrites(writers []*firstWriter) {
	for _, w := range writers {
		path := filepath.Join(o.t.TempDir(), w.name)
		o.RunCLI("image", "export", w.name, path)
		contents, err := os.ReadFile(path)
		require.NoError(o.t, err)
		for index := range w.savedCount.Load() {
			if !slices.Equal(contents[index*firstWriteStride:][:base.BlockSize], getFirstWriteBlock(index)) {
				o.t.Fatalf("%s has lost first write %d of %d", w.name, index, w.savedCount.Load())
			}
		}
	}
}

// The writes fill an area several times, so the test also covers new snapshots.
func TestArchiveHasEverySavedFirstWriteAcrossFailovers(t *testing.T) {
	o := newOperator(t, testcluster.Options{UnitCount: 2, UnitReplicaCount: 2})
	o.RequireHealthy()
	writers := o.startFirstWriters(3)
	o.waitForFirstWrites(writers, 200)
	leader, _, _ := o.listServers()
	leader.Kill()
	o.waitForFirstWrites(writers, 200)
	o.startNodes(leader)
	o.Units[0].Kill()
	o.waitForFirstWrites(writers, 200)
	o.startNodes(o.Units[0])
	o.RequireHealthy()
	o.restoreFromArchive()
	o.requireFirstWrites(writers)
}

func TestSyncOfAFirstWriteWaitsForAnArchive(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 4})
	members := o.waitForMembers(3)
	dataUnit := o.Units[slices.IndexFunc(o.Units, func(node *localcluster.Node) bool { return !slices.Contains(members, node.Name) })]
	data := generateData(1, base.BlockSize)
	o.RunCLI("image", "create", "vm1", "--size", "4KiB")
	o.RunCLI("image", "relocate", "vm1", "--to", dataUnit.Name)
	file := attachImage(t, o.Cluster, "alpha", "vm1")
	for _, name := range members {
		o.findUnitNode(name).Kill()
	}
	require.NoError(t, saveData(newTimeoutContext(t), file, data, 0)) // The leader has to replace all three.
	o.eraseNodes(o.Servers...)
	requireFailure(t, o.CLI, "--lost-unit "+members[0], o.newArchiveRestoreCommand()...)
	requireText(t, o.restoreFromArchive("--lost-unit", strings.Join(members, ",")), "archive on "+dataUnit.Name)
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestOutdatedArchiveOfAReplacedMemberNeedsAFlag(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 5})
	silent := o.findUnitNode(o.waitForMembers(3)[0])
	for _, node := range o.Units {
		o.importImage(node.Name, node.Name, generateData(1, mebibyte))
	}
	silent.Kill()
	others := slices.DeleteFunc(slices.Clone(o.Units), func(node *localcluster.Node) bool { return node == silent })
	for _, node := range others {
		o.RunCLI("image", "delete", node.Name)
	}
	members := o.waitForMembers(3, silent.Name)
	testcluster.WaitUntil(t, "the other units have zeroed their images", func() bool {
		state := o.readState()
		return !slices.ContainsFunc(state.ListUnits(), func(unit metadata.Unit) bool {
			space := state.GetUnitSpace(unit.ID)
			return unit.Name != silent.Name && space.Zeroed < space.Total
		})
	})

	o.eraseNodes(o.Servers...)
	for _, name := range members {
		o.findUnitNode(name).Kill()
	}
	o.rebootNodes(silent)
	requireFailure(t, o.CLI, "has reused blocks after the newest metadata", o.newArchiveRestoreCommand("--lost-unit", strings.Join(members, ","))...)
	for _, name := range members {
		o.rebootNodes(o.findUnitNode(name))
	}
	o.restoreFromArchive()
	o.requireImages(silent.Name)
}

func TestArchiveLeavesADrainedUnit(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 4})
	drained := o.waitForMembers(3)[0]
	o.importImage("vm1", drained, generateData(1, mebibyte))
	o.RunCLI("unit", "drain", drained)
	o.waitForMembers(3, drained)
	o.RunCLI("unit", "remove", drained)
	o.findUnitNode(drained).Kill()
	o.restoreFromArchive()
	requireImageContents(t, o.CLI, "vm1", generateData(1, mebibyte))
}

func TestArchiveGrowsWithTheMetadata(t *testing.T) {
	const imageCount = 2000 // Their names exceed the first area.
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	var group sync.WaitGroup
	for worker := range 16 {
		group.Go(func() {
			for index := worker; index < imageCount; index += 16 {
				_, err := admin.CreateImage.Call(t.Context(), o.Admin, admin.CreateImageRequest{Name: fmt.Sprintf("%0200d", index), SizeBytes: mebibyte})
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	o.restoreFromArchive()
	if count := testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).ImageCount; count != imageCount {
		t.Fatalf("the restore has %d images, expected %d", count, imageCount)
	}
}

func TestOldDiskShowsNoDataOfAnExtentsPreviousOwner(t *testing.T) {
	o, kept := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.importImage("kept", "unit0", kept)
	o.importImage("deleted", "unit0", generateData(2, 200*mebibyte))
	revert := o.copyServingDisk(o.Units[0])
	o.deleteImage("deleted")
	o.importImage("later", "unit0", generateData(3, 100*mebibyte))
	o.eraseNodes(o.Servers...)
	revert()
	o.rebootNodes(o.Units[0])

	requireFailure(t, o.CLI, "--old-replica unit0", o.newArchiveRestoreCommand("--accept-data-loss")...)
	requireText(t, o.restoreFromArchive("--old-replica", "unit0"), `"later" has blocks that now read as zeros`)
	requireImageContents(t, o.CLI, "kept", kept)
	requireImageContents(t, o.CLI, "later", make([]byte, 100*mebibyte))
}

func TestArchiveOnAThirdPartyUnitIsFoundByItsURL(t *testing.T) {
	o, url, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), startThirdPartyUnit(t), generateData(1, mebibyte)
	o.RunCLI("unit", "add", "san0", "--url", url)
	o.RunCLI("unit", "drain", "unit0")
	o.RunCLI("unit", "remove", "unit0")
	o.eraseNodes(o.Units[0])
	o.importImage("vm1", "san0", data)
	o.eraseNodes(o.Servers...)
	requireFailure(t, o.CLI, "--unit-url", o.newArchiveRestoreCommand()...)
	for range 2 {
		o.restoreFromArchive("--unit-url", "san0="+url)
		requireImageContents(t, o.CLI, "vm1", data)
	}
}

func TestLeaderOnAnOldDiskLeavesTheArchiveAlone(t *testing.T) {
	for name, knowsArchive := range map[string]bool{"AfterTheFirstArchive": true, "BeforeTheFirstZeroing": false} {
		t.Run(name, func(t *testing.T) {
			o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: -1}), generateData(1, mebibyte)
			startUnitReplica(t, o.Cluster, "unit0", "unit0")
			faults := control.FaultClient{MetricsURL: o.FindNode("unit0").MetricsURL}
			testcluster.WaitUntil(t, "the unit has its fault controls", func() bool { // They follow its listeners.
				return faults.SetFaults(t.Context(), control.Faults{AreWritesHeld: !knowsArchive}) == nil
			})
			o.StartCLI("unit", "add", "unit0") // The next mark, 10 s later, would expose the old disk by itself.
			if knowsArchive {
				o.waitForMembers(1)
			} else {
				testcluster.WaitUntil(t, "the unit holds its first write", func() bool {
					counters, _ := faults.GetCounters(t.Context())
					return counters.HeldCommandCount > 0
				})
			}
			revert := o.copyDisk(o.Servers[0])
			require.NoError(t, faults.SetFaults(t.Context(), control.Faults{}))
			o.importImage("vm1", "unit0", data)
			revert()
			require.NoError(t, errors.Join(o.Servers[0].ClearRuntimeDirectory(), o.Servers[0].Start()))
			testcluster.WaitUntil(t, "a restore is advised", func() bool { return strings.Contains(o.diagnose(), "restore") })
			o.restoreFromArchive()
			requireImageContents(t, o.CLI, "vm1", data)
		})
	}
}

func TestDamagedArchiveIsReplacedByAnotherOrNamed(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.waitForMembers(2)
	o.importImage("vm1", "unit0", data)
	o.deleteImageAfterImport("scratch") // Its zeroing waits for both archives.
	state := o.readState()
	o.eraseNodes(o.Servers...)
	corruptSnapshots := func(node *localcluster.Node) {
		unit, _ := state.LookupUnit(node.Name)
		for _, area := range unit.Archive.Areas {
			require.NoError(t, control.FaultClient{MetricsURL: node.MetricsURL}.Corrupt(t.Context(), base.NewRange(area[0].Start, base.BlockSize)))
		}
	}
	corruptSnapshots(o.Units[0])
	requireText(t, o.RunCLI(o.newArchiveRestoreCommand("--accept-data-loss")...), "archive on unit1")
	o.eraseNodes(o.Servers...)
	corruptSnapshots(o.Units[1])
	requireFailure(t, o.CLI, "no unit that answers has a readable archive", o.newArchiveRestoreCommand("--accept-data-loss")...)
}

func (o operator) deleteImageAfterImport(name string) {
	o.importImage(name, "unit0", generateData(9, mebibyte))
	o.deleteImage(name)
}

func TestBackupIsRolledForwardUnlessLaterChangesAreDiscarded(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.importImage("given-up", "unit1", data)
	o.importImage("deleted", "unit0", generateData(2, mebibyte))
	o.takeBackup()
	o.deleteImage("deleted")
	o.importImage("later", "unit0", generateData(3, 8*mebibyte))
	o.eraseNodes(o.Servers...)
	o.Units[1].Kill()
	requireText(t, o.restoreFromArchive(o.getBackupPath(), "--lost-unit", "unit1"), `Images ["given-up"] may have lost data`)
	o.requireImages("given-up", "later")
	requireImageContents(t, o.CLI, "given-up", make([]byte, mebibyte))

	o.rebootNodes(o.Units[1])
	requireText(t, o.restoreFromArchive(o.getBackupPath(), "--discard-later-changes"), `"deleted" has blocks that now read as zeros`)
	requireImageContents(t, o.CLI, "given-up", data)
	requireImageContents(t, o.CLI, "deleted", make([]byte, mebibyte))
	o.restoreFromArchive()
	o.requireImages("deleted", "given-up")
}

func TestRestoreBesideARunningLeaderKeepsItsLastWrite(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	writers := o.startFirstWriters(2)
	o.waitForFirstWrites(writers, 20)
	restoredDirectory, configPath := o.writeUnreachableServerConfig()
	o.RunCLI("server", "restore", "--config", configPath)
	o.eraseNodes(o.Servers...)
	require.NoError(t, os.Rename(restoredDirectory, o.Servers[0].DataDirectory))
	o.StartAll()
	o.requireFirstWrites(writers)
}

// writeUnreachableServerConfig returns the configuration of a copy of the only server, which has an empty disk and cannot reach that server.
func (o operator) writeUnreachableServerConfig() (dataDirectory, configPath string) {
	server := o.Servers[0]
	text, err := os.ReadFile(server.ConfigPath)
	require.NoError(o.t, err)
	dataDirectory, configPath = o.t.TempDir(), server.ConfigPath+".copy"
	copied := strings.ReplaceAll(string(text), o.AdminConfig.AdminAddresses[0], o.AdminConfig.NFSAddresses[0])
	copied = regexp.MustCompile(`(?m)^data_directory = .*`).ReplaceAllLiteralString(copied, fmt.Sprintf("data_directory = %q", dataDirectory))
	copied = regexp.MustCompile(`(?m)^runtime_directory = .*`).ReplaceAllLiteralString(copied, fmt.Sprintf("runtime_directory = %q", o.t.TempDir()))
	require.NoError(o.t, os.WriteFile(configPath, []byte(copied), 0o600))
	return dataDirectory, configPath
}

func TestHostRemovalFailsUntilAUnitHasArchivedIt(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	o.importImage("vm1", "unit0", generateData(1, mebibyte))
	o.Units[0].Kill()
	requireFailure(t, o.CLI, "a restore would undo it", "host", "remove", "host1", "--allow-unknown")
	o.startNodes(o.Units[0])
	o.RequireHealthy()
	o.RunCLI("image", "create", "vm2", "--size", "1MiB")
	o.restoreFromArchive()
	if host, _ := o.readState().GetHost("host1"); !host.Removed {
		t.Errorf("the host is %+v, expected it to stay removed", host)
	}
}

func TestOldThirdPartyDiskIsUsedOnlyByFlag(t *testing.T) {
	o, target, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), unittest.StartStandalone(t), generateData(1, mebibyte)
	newestDirectory := target.Settings.DataDirectory
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.importImage("kept", "san0", data)
	o.importImage("deleted", "san0", generateData(2, mebibyte))
	o.waitForZeroing()
	oldDirectory := copyTargetDisk(t, target)
	o.deleteImage("deleted")
	o.importImage("later", "san0", generateData(3, mebibyte))
	o.eraseNodes(o.Servers...)

	restartTarget(target, oldDirectory)
	requireFailure(t, o.CLI, "--old-replica san0", o.newArchiveRestoreCommand("--accept-data-loss")...)
	o.restoreFromArchive("--old-replica", "san0")
	requireImageContents(t, o.CLI, "kept", data)
	requireImageContents(t, o.CLI, "later", make([]byte, mebibyte))
	o.waitForZeroing()
	restartTarget(target, newestDirectory)
	o.waitForStatusText("the target has the wrong disk")
}

// Only a zeroing gives the archive more space, and a zeroing waits for the archive.
func TestArchiveThatHasOutgrownAFullPoolRecoversAfterADeletion(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	o.waitForMembers(1)
	size := testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).CapacityBytes
	o.RunCLI("image", "create", "filler", "--size", fmt.Sprint(size))
	ctx, file := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "filler")
	require.NoError(t, errors.Join(file.Allocate(ctx, 0, int64(size)), file.Close(ctx)))

	creationContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var createdCount atomic.Int64
	for worker := range 16 {
		group.Go(func() {
			for index := worker; creationContext.Err() == nil; index += 16 {
				if _, err := admin.CreateImage.Call(creationContext, o.Admin, admin.CreateImageRequest{Name: fmt.Sprintf("%0200d", index), SizeBytes: mebibyte}); err == nil {
					createdCount.Add(1)
				}
			}
		})
	}
	o.waitForStatusText("lacks zeroed space for the archive")
	cancel()
	group.Wait()
	o.RunCLI("image", "delete", "filler")
	o.importImage("vm1", "unit0", generateData(1, mebibyte))
	o.restoreFromArchive()
	requireImageContents(t, o.CLI, "vm1", generateData(1, mebibyte))
	if count := testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).ImageCount; int64(count) <= createdCount.Load() {
		t.Errorf("the restore has %d images, expected over %d", count, createdCount.Load())
	}
}

func TestRestoreKeepsADiscardAfterAnAbandonedRelocation(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, 8*mebibyte)
	o.importImage("vm1", "unit0", data)
	o.takeBackup()
	o.waitForZeroing()
	destination := control.FaultClient{MetricsURL: o.Units[1].MetricsURL}
	require.NoError(t, destination.SetFaults(t.Context(), control.Faults{AreWritesHeld: true}))
	relocation := o.StartCLI("image", "relocate", "vm1", "--to", "unit1")
	testcluster.WaitUntil(t, "the relocation has its targets", func() bool {
		return testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).AllocatedBytes == 2*uint64(len(data))
	})
	_ = relocation.Stop(syscall.SIGKILL)
	require.NoError(t, o.Servers[0].Pause())
	require.NoError(t, destination.SetFaults(t.Context(), control.Faults{})) // The copy lands, and is never committed.
	o.Servers[0].Kill()
	o.Units[1].Kill()
	o.startNodes(o.Servers[0])
	ctx, file := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "vm1")
	require.NoError(t, errors.Join(file.Discard(ctx, 0, 4*mebibyte), file.Sync(ctx)))

	o.eraseNodes(o.Servers...)
	o.rebootNodes(o.Units[1])
	o.restoreFromArchive(o.getBackupPath())
	requireImageContents(t, o.CLI, "vm1", slices.Concat(make([]byte, 4*mebibyte), data[4*mebibyte:]))
}

func TestDiscardDoesNotWaitForItsUnit(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	o.importImage("vm1", "unit0", generateData(1, 48*mebibyte))
	ctx, file := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "vm1")
	require.NoError(t, saveData(ctx, file, generateData(2, base.BlockSize), 0))
	o.Units[0].Kill()
	require.NoError(t, file.Discard(ctx, 0, 48*mebibyte))
	o.eraseNodes(o.Servers...)
	o.rebootNodes(o.Units[0])
	o.restoreFromArchive()
	requireImageContents(t, o.CLI, "vm1", make([]byte, 48*mebibyte))
}

// If the new unit had the only current archive, a restore that knows only the silent one would lose the later changes without a flag.
func TestUnitThatNoArchiveNamesStoresNone(t *testing.T) {
	o, url, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), startThirdPartyUnit(t), generateData(1, mebibyte)
	o.importImage("old", "unit0", data)
	o.Units[0].Kill()
	o.RunCLI("unit", "add", "san0", "--url", url)
	_, err := o.TryCLI("image", "create", "refused", "--size", "1MiB")
	requireText(t, fmt.Sprint(err), "no unit has archived it")
	o.waitForStatusText(`units ["san0"] store no archive`)

	o.startNodes(o.Units[0])
	o.RequireHealthy()
	o.importImage("vm1", "san0", data)
	o.restoreFromArchive()
	o.requireImages("old", "refused", "vm1")
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestDeletionFailsUntilAUnitHasArchivedIt(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	o.importImage("vm1", "unit0", generateData(1, mebibyte))
	o.Units[0].Kill()
	for range 2 { // The repetition must not report that the image is gone.
		_, err := o.TryCLI("image", "delete", "vm1")
		requireText(t, fmt.Sprint(err), "no unit has archived it")
	}
	o.startNodes(o.Units[0])
	_, err := o.TryCLI("image", "delete", "vm1")
	requireText(t, fmt.Sprint(err), "does not exist")
	o.restoreFromArchive()
	o.requireImages()
}

func TestRestoreKeepsADiscardThatNoArchiveAccepted(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	o.importImage("vm1", "unit0", generateData(1, 8*mebibyte))
	ctx, file := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "vm1")
	faults := control.FaultClient{MetricsURL: o.Units[0].MetricsURL}
	require.NoError(t, faults.SetFaults(ctx, control.Faults{IsDiskFull: true}))
	require.NoError(t, errors.Join(file.Discard(ctx, 0, 8*mebibyte), file.Sync(ctx)))
	o.eraseNodes(o.Servers...)
	require.NoError(t, faults.SetFaults(ctx, control.Faults{}))
	o.restoreFromArchive()
	requireImageContents(t, o.CLI, "vm1", make([]byte, 8*mebibyte))
}

func TestProcedureRestoresTheMetadataWithoutABackup(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{UnitCount: 1}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	o.eraseNodes(o.Servers...)
	o.startNodes(o.Servers...)
	requireText(t, o.diagnose(), "restore the units' archive")
	o.runRestore("Restoring the metadata", 1)
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestSyncOfAFirstWriteFailsUntilTheArchiveAcceptsIt(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	o.CreateImage("vm1", config.MiB)
	ctx, file, actual := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "vm1"), make([]byte, mebibyte)
	_, writeErr := file.WriteAt(data, 0)
	_, readErr := file.ReadAt(actual, 0) // The unit has the data now, so only its commit remains.
	faults := control.FaultClient{MetricsURL: o.Units[0].MetricsURL}
	require.NoError(t, errors.Join(writeErr, readErr, faults.SetFaults(ctx, control.Faults{IsDiskFull: true})))
	require.ErrorIs(t, file.Sync(ctx), client.ErrNoSpace)
	clear(actual)
	if _, err := file.ReadAt(actual, 0); err != nil || !slices.Equal(actual, data) {
		t.Fatalf("the read after the failed sync has error %v or other data", err)
	}
	require.NoError(t, faults.SetFaults(ctx, control.Faults{}))
	require.NoError(t, file.Sync(ctx))
	o.restoreFromArchive()
	requireImageContents(t, o.CLI, "vm1", data)
}
