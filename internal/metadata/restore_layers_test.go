package metadata

import (
	"fmt"
	"math/rand/v2"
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
			mustApply(f, FinishLayerCleanup{id, f.GetCleanupNumber(id)})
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
			_, err := f.PrepareArchiveRestore(input)
			requireEqual(f, "error", err, nil)
			f.requireConsistent()
			for id, unit := range input.Units {
				requireEqual(f, "mismatches after the restore", f.CompareLayerTable(id, unit.LayerRows), nil)
				mustApply(f, ActivateUnit{Unit: id})
			}
			f.confirmFences()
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
