package metadata

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// listExpectedRows returns the table of a unit that has run every command that the state permits.
func (s *State) listExpectedRows(unit base.UnitID) (rows []base.LayerRow) {
	for _, id := range s.layersByHandle.Values(unit) {
		state := base.LayerLive
		if s.GetLayer(id).Status == LayerRemoving {
			state = base.LayerDeleted
		}
		rows = append(rows, s.ListLayerRows(state, id)[unit]...)
	}
	return rows
}

// runLayerStep applies one step of an operation or of a cleanup. It may fail, since the steps come in any order.
func (f *fixture) runLayerStep(random *rand.Rand, name string) {
	files := f.files.Values()[1:]
	if len(files) == 0 {
		image := mustApply(f, CreateImage{Directory: RootID, Name: name, Size: 1 << 30, Placement: Placement{Striped: true}}).ID
		f.writeExtent(image, 0)
		f.writeExtent(image, 1)
		return
	}
	file := files[random.IntN(len(files))]
	switch choice := random.IntN(10); {
	case choice < 4:
		f.runCleanupSteps()
	case file.Layering.RollbackTarget != 0:
	case file.IsSnapshot() && choice < 7:
		mustApply(f, DeleteSnapshot{File: file.ID})
	case file.IsSnapshot() && choice < 9:
		_, _ = Execute(f.State, Header{}, BeginRollback{Snapshot: file.ID, Force: true})
	case file.IsSnapshot():
		f.createClone(file.ID, name)
	case choice == 4:
		_, _ = Execute(f.State, Header{}, Remove{Directory: RootID, Name: file.Image.Name, Force: true})
	case choice == 5:
		commit := f.prepareSnapshot(file.ID, name).Snapshots[0]
		mustApply(f, AbandonLayers{[]LayerID{commit.Frozen, commit.Head}})
	default:
		f.createSnapshot(file.ID, name)
	}
}

// runCleanupSteps applies the next command of each background job.
func (f *fixture) runCleanupSteps() {
	for _, id := range f.ListDeletedFiles() {
		mustApply(f, ReclaimFile{id})
	}
	for _, id := range f.ListLayerCleanups() {
		image, _ := f.files.Get(id)
		switch layer, isFound := f.FindRemovableLayer(id); {
		case image.Layering.RollbackTarget != 0:
			mustApply(f, FinishRollback{id, image.Layering.Layer})
		case !isFound:
			f.finishCleanup(id)
		case layer.Status == LayerRemoving:
			mustApply(f, ForgetLayer{layer.ID})
		default:
			mustApply(f, BeginLayerRemoval{layer.ID})
		}
	}
}

// The metadata and each of two units have the age of a random step. Every fifth restore lacks a unit.
func TestRestoredLayersMatchTablesOfAnyAge(t *testing.T) {
	const stepCount = 40
	seeds := []uint64{2213} // An old unit has a clone of a layer that the metadata is removing.
	for seed := range uint64(300) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			f, random := newFixture(t, 2), rand.New(rand.NewPCG(seed, 0))
			var states []*State
			for step := range stepCount {
				f.runLayerStep(random, fmt.Sprint("name", step))
				states = append(states, f.Clone())
				requireEqual(f, "mismatches of a current table", f.CompareLayerTable(1, f.listExpectedRows(1)), nil)
			}
			restoredStep := random.IntN(stepCount)
			f.State = states[restoredStep].Clone()
			input := ArchiveRestoreInput{Term: RestoreTermGap, Units: map[base.UnitID]ArchivedUnit{}, ReleasesAreas: seed%7 == 1}
			for _, unit := range f.ListUnits()[min(1, seed%5)^1:] {
				step := [...]int{restoredStep, stepCount - 1, random.IntN(stepCount)}[random.IntN(3)]
				input.Units[unit.ID] = ArchivedUnit{Replicas: unit.Replicas, IsOld: step < restoredStep, LayerRows: states[step].listExpectedRows(unit.ID)}
			}
			f.restoreTables(input)
			f.requireLayersRemovable()
		})
	}
}

// restoreTables also finishes the transfers that the restore leaves.
func (f *fixture) restoreTables(input ArchiveRestoreInput) LayerReport {
	report, err := f.PrepareArchiveRestore(input)
	requireEqual(f, "error", err, nil)
	f.requireConsistent()
	for id, unit := range input.Units {
		requireEqual(f, "mismatches after the restore", f.CompareLayerTable(id, unit.LayerRows), nil)
		mustApply(f, ActivateUnit{Unit: id})
	}
	f.confirmFences()
	f.finishTransfers()
	f.requireConsistent()
	return report.Layers
}

func (f *fixture) finishTransfers() {
	for _, id := range f.ListLayerTransfers() {
		mustApply(f, FinishLayerTransfer{id})
	}
}

// moveImage runs a whole relocation, unless that is refused.
func (f *fixture) moveImage(command BeginRelocation) {
	command.MaxBytes, command.CopiesLayers = 1<<30, true
	for hasMoves := true; hasMoves; f.finishTransfers() {
		relocation, _ := Execute(f.State, Header{}, command)
		hasMoves = len(relocation.Moves) > 0
		mustApply(f, EndRelocation{File: command.File, Commit: true})
	}
	f.zeroDirtySpace()
}

// newCurrentInput has the present tables of source.
func newCurrentInput(source *State) ArchiveRestoreInput {
	input := ArchiveRestoreInput{Term: RestoreTermGap, Units: map[base.UnitID]ArchivedUnit{}}
	for _, unit := range source.ListUnits() {
		input.Units[unit.ID] = ArchivedUnit{Replicas: unit.Replicas, LayerRows: source.listExpectedRows(unit.ID)}
	}
	return input
}

// restoreOldTable restores with rows as the old table of unit 1.
func (f *fixture) restoreOldTable(rows []base.LayerRow) LayerReport {
	input := newCurrentInput(f.State)
	input.Units[1] = ArchivedUnit{Replicas: input.Units[1].Replicas, IsOld: true, LayerRows: rows}
	return f.restoreTables(input)
}

func (f *fixture) createImageOn(name string, unit base.UnitID) base.FileID {
	image := f.createImage(name)
	f.writeExtent(image, 0)
	f.moveImage(BeginRelocation{File: image, Destination: unit})
	return image
}

func TestOldTableSaysNothingAboutAnImageThatHasLeft(t *testing.T) {
	for _, isClone := range []bool{false, true} {
		f := newFixture(t, 2)
		image := f.createImageOn("image", 1)
		if isClone {
			image = f.createClone(f.createSnapshot(image, "base"), "clone")
		}
		merged := f.createSnapshot(image, "merged")
		kept := f.createSnapshot(image, "kept")
		rows := f.listExpectedRows(1)
		rows[len(rows)-1].State = base.LayerDeleted // The transfer has begun with the head.
		mustApply(f, DeleteSnapshot{File: merged})
		f.runCleanups()
		f.moveImage(BeginRelocation{File: image, Destination: 2, Flattens: isClone})
		f.createClone(kept, "later")
		expected := f.mapExtent(image, 0)

		requireEqual(f, "report", f.restoreOldTable(rows), LayerReport{})
		requireEqual(f, "extent", f.mapExtent(image, 0), expected)
		requireEqual(f, "units", f.ListFileAndHandleUnits(f.mustGetFile(image)), []base.UnitID{2})
		f.requireLayersRemovable()
	}
}

// The clone has left the unit when it was flattened. The extents with which it has returned are newer than the disk.
func TestOldTableSaysNothingAboutAFlattenedCloneThatHasReturned(t *testing.T) {
	f := newFixture(t, 2)
	image := f.createImageOn("image", 1)
	clone := f.createClone(f.createSnapshot(image, "base"), "clone")
	f.writeExtent(clone, 1)
	own := f.createSnapshot(clone, "own")
	rows := f.listExpectedRows(1)
	f.moveImage(BeginRelocation{File: clone, Flattens: true})
	f.runCleanups()
	f.moveImage(BeginRelocation{File: image, Destination: 2})
	f.moveImage(BeginRelocation{File: clone, Destination: 1})
	f.createClone(own, "later")
	expected := f.mapExtent(image, 0)

	input := newCurrentInput(f.State)
	input.Units[1] = ArchivedUnit{Replicas: input.Units[1].Replicas, IsOld: true, LayerRows: rows, ForeignRanges: []base.DeviceRange{{End: testUnitSize}}}
	requireEqual(f, "report", f.restoreTables(input), LayerReport{})
	requireEqual(f, "extent", f.mapExtent(image, 0), expected)
	f.requireLayersRemovable()
}

func TestMergedLayerOfAnOldTableKeepsTheAncestorsOnOtherUnits(t *testing.T) {
	f := newFixture(t, 2)
	template := f.createClone(f.createSnapshot(f.createImageOn("base", 2), "first"), "template")
	f.writeExtent(template, 1)
	f.moveImage(BeginRelocation{File: template, Destination: 1})
	merged := f.createSnapshot(template, "merged")
	clone := f.createClone(f.createSnapshot(template, "kept"), "clone")
	rows, expected := f.listExpectedRows(1), f.mapExtent(clone, 0)
	mustApply(f, DeleteSnapshot{File: merged})
	f.runCleanups()

	requireEqual(f, "report", f.restoreOldTable(rows), LayerReport{})
	requireEqual(f, "inherited extent", f.mapExtent(clone, 0), expected)
	f.requireLayersRemovable()
}

func TestRestoreNamesADeletedTemplateAsReverted(t *testing.T) {
	for _, isClonedBeforeBackup := range []bool{true, false} {
		f := newFixture(t, 1)
		image := f.createImageOn("image", 1)
		backup, snapshot := f.Clone(), f.createSnapshot(image, "first")
		if f.createClone(snapshot, "clone"); isClonedBeforeBackup {
			backup = f.Clone()
		}
		mustApply(f, DeleteSnapshot{File: snapshot})
		mustApply(f, Remove{Directory: RootID, Name: "image", Force: true})
		f.runCleanups()
		input := newCurrentInput(f.State)
		f.State = backup
		report := f.restoreTables(input)
		requireEqual(f, "reverted and newer paths", fmt.Sprint(report.RevertedPaths, report.NewerPaths), "[image] []")
	}
}

// Images move among three units, one of which returns on a disk of any earlier step.
func TestOldTableDetachesNoCloneWhoseTemplateItHas(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			f, random := newFixture(t, 3), rand.New(rand.NewPCG(seed, 0))
			var tables [][]base.LayerRow
			for step := range 60 {
				if files := f.files.Values()[1:]; len(files) > 0 && random.IntN(3) == 0 {
					f.runCleanupSteps()
					f.moveImage(BeginRelocation{File: files[random.IntN(len(files))].ID, Destination: base.UnitID(1 + random.IntN(3)), Flattens: random.IntN(2) == 0})
				} else {
					f.runLayerStep(random, fmt.Sprint("name", step))
				}
				tables = append(tables, f.listExpectedRows(1))
			}
			table := newLayerTable(1, tables[random.IntN(len(tables))])
			hasAllRows := !slices.ContainsFunc(f.layersByHandle.Values(1), func(id LayerID) bool {
				handle, _ := f.GetLayer(id).FindHandle(1)
				return table.byLayer[id].Handle != handle
			})
			if report := f.restoreOldTable(slices.Collect(maps.Values(table.byLayer))); hasAllRows {
				requireEqual(f, "damaged paths", len(slices.Concat(report.DetachedPaths, report.RevertedPaths, report.DeletedSnapshotPaths)), 0)
			}
			f.requireLayersRemovable()
		})
	}
}

// requireLayersRemovable deletes every file, and expects the cleanups to leave no layer and no extent.
func (f *fixture) requireLayersRemovable() {
	for _, isSnapshot := range [...]bool{true, false} {
		for _, file := range f.files.Values()[1:] {
			if file.IsSnapshot() {
				mustApply(f, DeleteSnapshot{File: file.ID})
			} else if !isSnapshot {
				mustApply(f, Remove{Directory: RootID, Name: file.Image.Name, Force: true})
			}
		}
		for stepCount := 0; f.deletedFiles.Len()+f.layerCleanups.Len() > 0 && stepCount < 1000; stepCount++ {
			f.runCleanupSteps()
			f.requireConsistent()
		}
	}
	requireEqual(f, "layer and extent counts", []int{f.layers.Len(), f.committed.rows.Len()}, []int{0, 0})
}

func TestCloneWhoseParentHasNoHandleMovesOnlyFromVersion8(t *testing.T) {
	f := newFixture(t, 2)
	clone := f.createClone(f.createSnapshot(f.createImageOn("template", 1), "base"), "clone")
	f.restoreOldTable(nil)
	f.runCleanupSteps()
	f.runCleanups()
	for version, isRefused := range map[base.ClusterVersion]bool{base.ClusterVersion7: true, base.ClusterVersion8: false} {
		f.last.ClusterVersion = version
		requireEqual(f, "refusal", f.CheckLayeredRelocation(BeginRelocation{File: clone, Destination: 2}) != nil, isRefused)
	}
}

// The old disk precedes the snapshot, so the restore leaves the clone's parent without a handle on it.
func TestCloneKeepsTheUnitOnWhichItsParentHasNoHandle(t *testing.T) {
	relocate := func(f *fixture, clone base.FileID) { f.moveImage(BeginRelocation{File: clone, Destination: 2}) }
	abandonRelocation := func(f *fixture, clone base.FileID) {
		f.leaveUnusedTargets(Relocation{File: clone, Moves: []Move{{Target: base.Extent{Unit: 1}}}})
		f.finishTransfers()
	}
	for name, run := range map[string]func(*fixture, base.FileID){"finished": relocate, "abandoned": abandonRelocation} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			clone := f.createClone(f.createSnapshot(f.createImageOn("template", 1), "base"), "clone")
			f.restoreOldTable(nil)
			f.runCleanupSteps() // It finishes the rollbacks that add the new heads.
			f.runCleanups()
			expected := f.mapExtent(clone, 0)

			run(f, clone)
			requireEqual(f, "inherited extent", f.mapExtent(clone, 0), expected)
			_, blocksDrain := f.FindCloneToFlatten(f.mustGetFile(clone), 1)
			requireEqual(f, "clone blocks the drain", blocksDrain, true)

			f.zeroDirtySpace()
			f.createSnapshot(clone, "own")
			f.moveImage(BeginRelocation{File: clone, Flattens: true})
			requireEqual(f, "units after the flattening", f.ListFileAndHandleUnits(f.mustGetFile(clone)), []base.UnitID{2})
			f.requireLayersRemovable()
		})
	}
}
