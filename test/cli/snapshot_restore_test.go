package cli_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// layeredImageSize gives a striped image an extent on each of two units.
const layeredImageSize = 2 * metadata.DefaultExtentSize

// snapshotOperator has the expected contents of every image and snapshot.
type snapshotOperator struct {
	operator
	contents  map[string][]byte
	random    *rand.Rand
	nameCount int
}

func newSnapshotOperator(t *testing.T, seed uint64, options testcluster.Options) *snapshotOperator {
	options.ServerCount = max(options.ServerCount, 1)
	return &snapshotOperator{operator: newOperator(t, options), contents: map[string][]byte{}, random: rand.New(rand.NewPCG(seed, 0))}
}

// addImage allocates every extent. Without a unit, the image is striped.
func (o *snapshotOperator) addImage(name, unit string) {
	o.contents[name] = generateData(byte(o.random.Uint32()), layeredImageSize)
	if unit != "" {
		o.importImage(name, unit, o.contents[name])
		return
	}
	o.RunCLI("image", "create", name, "--size", fmt.Sprint(layeredImageSize), "--striped")
	o.saveRange(name, 0, layeredImageSize)
}

func (o *snapshotOperator) saveRange(name string, offset, length int) {
	ctx, file := newTimeoutContext(o.t), attachImage(o.t, o.Cluster, "writer", name)
	require.NoError(o.t, errors.Join(saveData(ctx, file, o.contents[name][offset:][:length], int64(offset)), file.Close(ctx)))
}

// overwriteExtents changes a part of each extent.
func (o *snapshotOperator) overwriteExtents(name string) {
	const length = 9 * base.BlockSize
	for start := 0; start < layeredImageSize; start += metadata.DefaultExtentSize {
		offset := start + o.random.IntN(8*length)
		copy(o.contents[name][offset:], generateData(byte(o.random.Uint32()), length))
		o.saveRange(name, offset, length)
	}
}

// addSnapshot also overwrites the image afterwards.
func (o *snapshotOperator) addSnapshot(name string) {
	image, _ := admin.SplitSnapshotName(name)
	o.RunCLI("snapshot", "create", name)
	o.contents[name] = slices.Clone(o.contents[image])
	o.overwriteExtents(image)
}

func (o *snapshotOperator) addClone(snapshot, name string) {
	o.RunCLI("image", "clone", snapshot, name)
	o.contents[name] = slices.Clone(o.contents[snapshot])
	o.overwriteExtents(name)
}

func (o *snapshotOperator) rollBackImage(snapshot string) {
	image, _ := admin.SplitSnapshotName(snapshot)
	o.RunCLI("snapshot", "rollback", snapshot)
	copy(o.contents[image], o.contents[snapshot])
	o.overwriteExtents(image)
}

func (o *snapshotOperator) deleteSnapshots(names ...string) {
	for _, name := range names {
		o.RunCLI("snapshot", "delete", name)
		delete(o.contents, name)
	}
}

func (o *snapshotOperator) listNames() []string { return slices.Sorted(maps.Keys(o.contents)) }

func (o *snapshotOperator) listSnapshots() []string {
	return slices.DeleteFunc(o.listNames(), func(name string) bool { return !strings.Contains(name, "@") })
}

func (o *snapshotOperator) runRandomOperations(count int) {
	for range count {
		o.nameCount++
		names := o.listNames()
		name, choice := names[o.random.IntN(len(names))], o.random.IntN(5)
		switch isSnapshot := strings.Contains(name, "@"); {
		case !isSnapshot:
			o.addSnapshot(fmt.Sprint(name, "@s", o.nameCount))
		case choice < 2:
			o.deleteSnapshots(name)
		case choice < 4:
			o.rollBackImage(name)
		default:
			o.addClone(name, fmt.Sprint("clone", o.nameCount))
		}
	}
}

func (o *snapshotOperator) requireAllContents() {
	o.t.Helper()
	var actual []string
	for _, image := range testcluster.CallAdmin(o.Cluster, admin.ListImages, admin.ListImagesRequest{}) {
		actual = append(actual, image.Name)
		for snapshot := range strings.FieldsSeq(listSnapshotNames(o.t, o.CLI, image.Name)) {
			actual = append(actual, admin.JoinSnapshotName(image.Name, snapshot))
		}
	}
	require.Equal(o.t, slices.Sorted(slices.Values(actual)), o.listNames())
	for name, expected := range o.contents {
		requireImageContents(o.t, o.CLI, name, expected)
	}
}

// waitForState needs no unit, unlike readState.
func (o *snapshotOperator) waitForState(description string, isReached func(*metadata.State) bool) {
	testcluster.WaitUntil(o.t, description, func() bool {
		var content bytes.Buffer
		require.NoError(o.t, o.Admin.DownloadServerBackup(o.t.Context(), o.Admin.ListServerReports(o.t.Context())[0], &content))
		state, err := metadata.ReadSnapshot(&content)
		require.NoError(o.t, err)
		return isReached(state)
	})
}

func (o *snapshotOperator) waitForCleanups() {
	o.waitForState("the cleanups have ended", func(state *metadata.State) bool {
		return len(state.ListLayerCleanups())+len(state.ListDeletedFiles()) == 0
	})
}

// requireUsableLayers compares all contents before and after the cleanups and further operations, and then removes every layer.
func (o *snapshotOperator) requireUsableLayers() {
	o.t.Helper()
	o.requireAllContents()
	o.waitForCleanups()
	o.requireAllContents()
	o.runRandomOperations(5)
	o.RunCLI("check", "--deep")
	o.requireAllContents()
	o.deleteSnapshots(o.listSnapshots()...)
	o.waitForCleanups()
	o.requireAllContents()
	for _, name := range o.listNames() {
		o.RunCLI("image", "delete", name)
	}
	o.waitForCleanups()
	state := o.readState()
	require.Equal(o.t, slices.ContainsFunc(state.ListUnits(), func(unit metadata.Unit) bool { return state.HasLayers(unit.ID) }), false)
	o.RunCLI("check", "--deep")
}

func TestRestoreKeepsEveryImageSnapshotAndClone(t *testing.T) {
	o := newSnapshotOperator(t, 1, testcluster.Options{ServerCount: 3, UnitCount: 2, UnitReplicaCount: 2})
	o.addImage("vm1", "")
	o.addImage("template", "unit0")
	for _, name := range []string{"vm1@a", "vm1@b", "vm1@c", "template@base"} {
		o.addSnapshot(name)
	}
	o.rollBackImage("vm1@a")
	o.addClone("template@base", "clone")
	o.addSnapshot("clone@a")
	o.addClone("clone@a", "nested")
	o.addClone("vm1@c", "flattened")
	o.RunCLI("image", "flatten", "flattened")
	o.addImage("moved", "unit0")
	o.addSnapshot("moved@a")
	o.RunCLI("image", "relocate", "moved", "--to", "unit1")
	o.deleteSnapshots("vm1@b", "template@base")
	o.RunCLI("image", "delete", "template")
	delete(o.contents, "template")
	for range 2 {
		if output := o.restoreFromArchive(); strings.Contains(output, "lost") || strings.Contains(output, "deleted") {
			t.Fatalf("the restore is not exact: %s", output)
		}
		o.requireAllContents()
		o.runRandomOperations(4)
	}
	o.requireUsableLayers()
}

// unit0 holds the commands of each operation, after unit1 has archived its first step.
func TestRestoreFinishesOrAbandonsEachSnapshotOperation(t *testing.T) {
	o := newSnapshotOperator(t, 2, testcluster.Options{UnitCount: 2})
	o.waitForMembers(2)
	o.addImage("vm1", "unit0")
	faults := control.FaultClient{MetricsURL: o.Units[0].MetricsURL}
	hasLayer := func(status metadata.LayerStatus) func(*metadata.State) bool {
		return func(state *metadata.State) bool {
			unit, _ := state.LookupUnit("unit0")
			for handle := range base.LayerHandle(32) {
				if id, isFound := state.FindLayerByHandle(unit.ID, handle); isFound && state.GetLayer(id).Status == status {
					return true
				}
			}
			return false
		}
	}
	hasAllocatedTargets := func(name string, ownBytes uint64) func(*metadata.State) bool {
		return func(state *metadata.State) bool {
			image, _ := state.Lookup(metadata.RootID, name)
			return state.GetAllocatedBytes(image.ID) > ownBytes
		}
	}
	interruptOperation := func(hasBegun func(*metadata.State) bool, arguments ...string) {
		o.waitForCleanups()
		require.NoError(t, faults.SetFaults(t.Context(), control.Faults{IsQueueHeld: true}))
		command := o.StartCLI(arguments...)
		o.waitForState("the operation has begun", hasBegun)
		o.RunCLI("image", "create", "archived", "--size", "4KiB") // Its reply follows the archiving of every earlier command.
		o.eraseNodes(o.Servers...)
		_ = command.Stop(os.Kill) // It would repeat its request after the restore.
		require.NoError(t, faults.SetFaults(t.Context(), control.Faults{}))
		o.restoreFromArchive()
		o.RunCLI("image", "delete", "archived")
		o.requireAllContents()
		o.overwriteExtents("vm1")
	}
	interruptOperation(hasLayer(metadata.LayerPrepared), "snapshot", "create", "vm1@abandoned")
	o.addSnapshot("vm1@a")
	o.addSnapshot("vm1@b")
	interruptOperation(hasLayer(metadata.LayerPrepared), "snapshot", "create", "vm1@abandoned")
	interruptOperation(hasLayer(metadata.LayerPrepared), "image", "clone", "vm1@a", "abandoned")
	copy(o.contents["vm1"], o.contents["vm1@a"])
	interruptOperation(hasLayer(metadata.LayerHidden), "snapshot", "rollback", "vm1@a")
	delete(o.contents, "vm1@b")
	interruptOperation(hasLayer(metadata.LayerRemoving), "snapshot", "delete", "vm1@b")
	interruptOperation(hasAllocatedTargets("vm1", layeredImageSize), "image", "relocate", "vm1", "--to", "unit1")
	o.addClone("vm1@a", "clone")
	interruptOperation(hasAllocatedTargets("clone", 0), "image", "flatten", "clone")
	o.requireUsableLayers()
}

func (o *snapshotOperator) destroyArchives() {
	state := o.readState()
	o.eraseNodes(o.Servers...)
	for _, unit := range state.ListUnits() {
		for _, area := range slices.Concat(unit.Archive.Areas[:]...) {
			require.NoError(o.t, control.FaultClient{MetricsURL: o.findUnitNode(unit.Name).MetricsURL}.Corrupt(o.t.Context(), base.NewRange(area.Start, base.BlockSize)))
		}
	}
}

// renameRecovered gives the recovered clones, and then the recovered snapshots of each image, their names in the order of their creation.
func (o *snapshotOperator) renameRecovered(names ...string) {
	o.t.Helper()
	isRecovered := func(name string) bool { return strings.HasPrefix(name, "recovered-") }
	images := testcluster.CallAdmin(o.Cluster, admin.ListImages, admin.ListImagesRequest{})
	slices.SortFunc(images, func(a, b admin.Image) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })
	for _, image := range images {
		if isRecovered(image.Name) {
			o.RunCLI("image", "rename", image.Name, names[0])
			image.Name, names = names[0], names[1:]
		}
		for snapshot := range strings.FieldsSeq(listSnapshotNames(o.t, o.CLI, image.Name)) {
			if isRecovered(snapshot) {
				o.RunCLI("snapshot", "rename", admin.JoinSnapshotName(image.Name, snapshot), names[0])
				names = names[1:]
			}
		}
	}
}

func TestBackupWithoutAnArchiveRecoversLaterSnapshotsAndClones(t *testing.T) {
	o := newSnapshotOperator(t, 10, testcluster.Options{UnitCount: 2})
	o.addImage("vm1", "")
	o.addSnapshot("vm1@a")
	o.addImage("moved", "unit0")
	o.takeBackup()
	o.addClone("vm1@a", "clone")
	for _, name := range []string{"vm1@b", "vm1@c", "vm1@d", "clone@a", "moved@a"} {
		o.addSnapshot(name)
	}
	o.addClone("clone@a", "nested")
	o.deleteSnapshots("vm1@c")
	o.rollBackImage("vm1@b")
	o.addImage("later", "unit1")
	o.addSnapshot("later@a")
	o.RunCLI("image", "relocate", "moved", "--to", "unit1")
	o.waitForState("the layers have left", func(state *metadata.State) bool { return len(state.ListLayerTransfers()) == 0 })
	o.waitForCleanups()
	o.waitForZeroing()
	o.destroyArchives()
	requireText(t, o.restoreFromArchive(o.getBackupPath(), "--accept-data-loss"),
		`Images ["vm1"] keep`, `"moved" may lack its overwrites`, `Later snapshots of "moved" are lost`, "1 later images are lost")
	clear(o.contents["moved"])
	maps.DeleteFunc(o.contents, func(name string, _ []byte) bool { return name == "moved@a" || strings.HasPrefix(name, "later") })
	o.renameRecovered("b", "d", "clone", "a", "nested")
	o.requireUsableLayers()
}

func TestBackupFromBeforeTheFirstSnapshotKeepsLaterOverwrites(t *testing.T) {
	o := newSnapshotOperator(t, 3, testcluster.Options{UnitCount: 1})
	o.addImage("vm1", "unit0")
	o.takeBackup()
	o.addSnapshot("vm1@a")
	o.addSnapshot("vm1@b")
	o.destroyArchives()
	requireFailure(t, o.CLI, "the units have later changes of snapshots or clones", o.newRestoreCommand()...)
	output := o.restoreFromArchive(o.getBackupPath(), "--accept-data-loss")
	o.renameRecovered("a", "b")
	o.requireUsableLayers()
	requireText(t, output, `Images ["vm1"] keep their newest writes`)
}

func TestBackupKeepsTheSavedWritesOfLaterLayers(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			o := newSnapshotOperator(t, seed, testcluster.Options{UnitCount: 2})
			o.addImage("vm1", "")
			o.runRandomOperations(8)
			o.waitForCleanups()
			o.takeBackup()
			backupNames, backupContents := o.listNames(), maps.Clone(o.contents)
			o.runRandomOperations(12)
			if seed%2 == 0 {
				o.waitForCleanups()
			}
			output := o.restoreFromArchive(o.getBackupPath(), "--discard-later-changes")
			maps.DeleteFunc(o.contents, func(name string, _ []byte) bool { return !slices.Contains(backupNames, name) })
			for _, name := range backupNames { // A deleted snapshot returns if the units still have its layer.
				if o.contents[name] == nil && !strings.Contains(output, fmt.Sprintf("Snapshot %q is deleted", name)) {
					o.contents[name] = backupContents[name]
				}
			}
			o.requireUsableLayers()
		})
	}
}

func TestDeletedCloneReturnsWithoutTheLaterDataOfItsTemplate(t *testing.T) {
	o := newSnapshotOperator(t, 4, testcluster.Options{UnitCount: 1})
	o.addImage("template", "unit0")
	o.addSnapshot("template@base")
	o.addClone("template@base", "clone")
	o.takeBackup()
	o.RunCLI("image", "delete", "clone")
	o.deleteSnapshots("template@base")
	o.waitForCleanups()
	requireText(t, o.restoreFromArchive(o.getBackupPath(), "--discard-later-changes"), `Snapshot "template@base" is deleted`, `"clone" reads zeros`)
	clear(o.contents["clone"])
	o.requireUsableLayers()
}

// The later extents are not in the backup, as after the relocation of a plain image.
func TestBackupNamesTheImagesThatWereFlattenedOrRelocatedLater(t *testing.T) {
	o := newSnapshotOperator(t, 7, testcluster.Options{UnitCount: 2})
	for _, name := range []string{"template", "moved"} {
		o.addImage(name, "unit0")
		o.addSnapshot(name + "@a")
	}
	o.addClone("template@a", "clone")
	o.takeBackup()
	o.RunCLI("image", "flatten", "clone")
	o.RunCLI("image", "relocate", "moved", "--to", "unit1")
	o.waitForState("the layers have left", func(state *metadata.State) bool { return len(state.ListLayerTransfers()) == 0 })
	o.waitForCleanups()
	o.waitForZeroing()
	output := o.restoreFromArchive(o.getBackupPath(), "--discard-later-changes")
	requireText(t, output, `"clone" may lack its overwrites`, `"moved" may lack its overwrites`, `"moved" has blocks that now read as zeros`)
	copy(o.contents["clone"], o.contents["template@a"])
	clear(o.contents["moved"])
	delete(o.contents, "moved@a")
	o.requireUsableLayers()
}

func TestRestoreListsTheSnapshotsAndClonesOfALostUnit(t *testing.T) {
	o := newSnapshotOperator(t, 5, testcluster.Options{UnitCount: 2})
	o.waitForMembers(2)
	o.addImage("kept", "unit0")
	o.addImage("lost", "unit1")
	o.addSnapshot("kept@a")
	o.addSnapshot("lost@a")
	o.addClone("lost@a", "clone")
	o.deleteImageAfterImport("scratch") // Its zeroing waits for both archives.
	getContentID := func(image string) base.ContentID {
		return testcluster.CallAdmin(o.Cluster, admin.ListSnapshots, admin.ListSnapshotsRequest{Name: image})[0].ContentID
	}
	keptID, lostID := getContentID("kept"), getContentID("lost")
	o.eraseNodes(o.Servers[0], o.Units[1])
	requireFailure(t, o.CLI, `--lost-unit unit1 to risk the data of images ["lost" "lost@a" "clone"]`, o.newArchiveRestoreCommand()...)
	o.restoreFromArchive("--lost-unit", "unit1")
	require.Equal(t, []bool{getContentID("kept") == keptID, getContentID("lost") == lostID}, []bool{true, false})
	for _, name := range []string{"lost", "lost@a", "clone"} {
		clear(o.contents[name])
	}
	o.requireUsableLayers()
}

// The other unit has merged the layers that the old disk has.
func TestOldDiskKeepsTheWritesInItsLayers(t *testing.T) {
	o := newSnapshotOperator(t, 6, testcluster.Options{UnitCount: 2})
	o.waitForMembers(2)
	o.addImage("striped", "")
	o.addImage("vm1", "unit0")
	for _, name := range []string{"striped@a", "striped@b", "vm1@a"} {
		o.addSnapshot(name)
	}
	state := o.readState()
	file, _ := state.Lookup(metadata.RootID, "striped")
	unit, _ := state.LookupUnit("unit0")
	extents := state.MapExtents(file, base.FileRange{End: layeredImageSize}, 0)
	oldRange := extents[slices.IndexFunc(extents, func(extent base.Extent) bool { return extent.Unit == unit.ID })].Range
	oldStriped, oldImage := slices.Clone(o.contents["striped"]), slices.Clone(o.contents["vm1"])
	revert := o.copyServingDisk(o.Units[0])
	for _, name := range []string{"striped@c", "striped@d", "vm1@b", "vm1@c"} {
		o.addSnapshot(name)
	}
	o.addClone("vm1@c", "clone")
	o.deleteSnapshots("striped@b", "striped@c")
	o.waitForCleanups()
	o.deleteImageAfterImport("scratch")
	o.eraseNodes(o.Servers...)
	revert()
	o.rebootNodes(o.Units[0])

	requireFailure(t, o.CLI, `to risk the data of images ["striped@d" "vm1@c"]`, o.newArchiveRestoreCommand("--old-replica", "unit0")...)
	requireText(t, o.restoreFromArchive("--old-replica", "unit0", "--accept-data-loss"), `"vm1" "vm1@a" "vm1@b" "vm1@c" "clone"] may lack writes`)
	copy(o.contents["striped"][oldRange.Start:oldRange.End], oldStriped[oldRange.Start:])
	o.contents["vm1"], o.contents["clone"] = oldImage, slices.Clone(oldImage)
	delete(o.contents, "striped@d")
	delete(o.contents, "vm1@c")
	o.requireUsableLayers()
}

// The layer area begins with a superblock at the unit's size, and has its directories after 24 MiB of journal and table.
const (
	superblockOffset base.DeviceOffset = 256 * mebibyte
	directoryOffset                    = superblockOffset + base.BlockSize + 24*mebibyte
)

func (o *snapshotOperator) corruptLayerArea(blocks base.DeviceRange) {
	require.NoError(o.t, control.FaultClient{MetricsURL: o.Units[0].MetricsURL}.Corrupt(o.t.Context(), blocks))
}

func (o *snapshotOperator) requireProblem(expected string, arguments ...string) {
	o.t.Helper()
	output, err := o.TryCLI(arguments...)
	requireText(o.t, fmt.Sprint(output, err), expected, "the check failed")
}

func TestUnreadableLayerTableNeedsAFlagAndLeavesPlainImages(t *testing.T) {
	o := newSnapshotOperator(t, 8, testcluster.Options{UnitCount: 1})
	o.addImage("plain", "unit0")
	o.addImage("vm1", "unit0")
	o.addSnapshot("vm1@a")
	o.eraseNodes(o.Servers...)
	o.corruptLayerArea(base.NewRange(superblockOffset, base.BlockSize))
	requireFailure(t, o.CLI, "unit unit0 may have writes in layers that the metadata lacks", o.newArchiveRestoreCommand()...)
	o.RunCLI(o.newArchiveRestoreCommand("--accept-data-loss")...)
	o.StartAll()
	requireImageContents(t, o.CLI, "plain", o.contents["plain"])
	require.Equal(t, listSnapshotNames(t, o.CLI, "vm1"), "a")
	o.requireProblem("unit unit0: its layers cannot be read", "check")
}

func TestOnlyTheDeepCheckFindsACorruptDirectory(t *testing.T) {
	o := newSnapshotOperator(t, 9, testcluster.Options{UnitCount: 1})
	o.addImage("vm1", "unit0")
	o.addSnapshot("vm1@a")
	state := o.readState()
	image, _ := state.Lookup(metadata.RootID, "vm1")
	_, home := base.SplitAddress(state.MapExtents(image, base.FileRange{End: base.BlockSize}, 0)[0].Storage)
	o.corruptLayerArea(base.NewRange(directoryOffset+home/base.LayerRegionSize*base.BlockSize, base.BlockSize))
	o.rebootNodes(o.Units[0]) // It drops the cached directories.
	o.RequireHealthy()
	o.RunCLI("check")
	o.requireProblem("unit unit0: region ", "check", "--deep")
}

// The old disk also has merged layers, and a deleted template with two clones.
func TestOldDiskLosesTheLayersOfImagesThatHaveLeft(t *testing.T) {
	o := newSnapshotOperator(t, 11, testcluster.Options{UnitCount: 2})
	o.waitForMembers(2)
	for _, name := range []string{"moved", "template"} {
		o.addImage(name, "unit0")
		o.addSnapshot(name + "@a")
		o.addSnapshot(name + "@b")
	}
	for _, name := range []string{"flattened", "deleted"} {
		o.addClone("template@a", name)
	}
	o.addSnapshot("flattened@a")
	revert := o.copyServingDisk(o.Units[0])
	o.deleteSnapshots("moved@a", "template@a", "template@b")
	o.waitForCleanups()
	o.RunCLI("image", "relocate", "moved", "--to", "unit1")
	o.RunCLI("image", "flatten", "flattened", "--to", "unit1")
	for _, name := range []string{"deleted", "template"} {
		o.RunCLI("image", "delete", name)
		delete(o.contents, name)
	}
	o.waitForCleanups()
	o.waitForZeroing()
	o.deleteImageAfterImport("later")
	o.eraseNodes(o.Servers...)
	revert()
	o.rebootNodes(o.Units[0])

	o.restoreFromArchive("--old-replica", "unit0")
	o.waitForState("the layers have left", func(state *metadata.State) bool { return len(state.ListLayerTransfers()) == 0 })
	o.requireUsableLayers()
}
