package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

// relocateFully repeats command until no extent remains.
func relocateFully(f *layerFixture, c *Coordinator, command metadata.BeginRelocation) error {
	for {
		if moveCount, err := c.RelocateBatch(f.t.Context(), command); err != nil || moveCount == 0 {
			return err
		}
	}
}

func (f *layerFixture) findOtherUnit(id base.FileID) base.UnitID {
	used := f.listUnitsOfFiles(id)
	return slices.DeleteFunc(f.Clone().ListUnits(), func(unit metadata.Unit) bool { return slices.Contains(used, unit.ID) })[0].ID
}

func (f *layerFixture) waitUntilEmpty(id base.UnitID) {
	f.t.Helper()
	f.waitUntil("the unit is empty", func(state *metadata.State) bool {
		unit, _ := state.GetUnit(id)
		return state.IsUnitEmpty(unit) && len(state.ListUnitFiles(id)) == 0
	})
}

func (f *layerFixture) deleteAllFiles() {
	f.t.Helper()
	for _, id := range slices.Sorted(maps.Keys(f.contents)) {
		if f.contents[id] != nil {
			f.deleteFile(id)
		}
	}
	f.requireNoLayers()
	require.Equal(f.t, f.Clone().GetStatistics().ExtentCount, 0)
}

// addHistory gives an image snapshots on two branches, with overwrites, discards and extents of several births.
func (f *layerFixture) addHistory(image base.FileID) {
	f.writeBytes(image, base.NewRange[base.FileOffset](8192, 1<<20), 11)
	first := f.addSnapshot(image)
	f.writeBytes(image, base.NewRange[base.FileOffset](512, 5<<20), 12)
	f.addSnapshot(image)
	f.check(f.RollBack(f.t.Context(), first, true))
	f.recordRollback(first)
	f.discardRange(image, base.NewRange[base.FileOffset](16384, 65536))
	f.writeBytes(image, base.NewRange[base.FileOffset](6<<20, 4096), 13)
	f.addSnapshot(image)
	f.writeBytes(image, base.NewRange[base.FileOffset](7<<20, 2<<20), 14)
	f.waitForCleanups()
}

func TestPartlyFlattenedCloneDoesNotInheritItsDiscardsAgain(t *testing.T) {
	f := newLayerFixture(t, 1)
	template := f.addImage(metadata.Placement{})
	const size = relocationBatchSize + 2*metadata.DefaultExtentSize
	apply(f.fixture, metadata.ResizeImage{File: template, Size: size})
	f.contents[template] = make([]byte, size)
	for index := range size / metadata.DefaultExtentSize {
		f.writeBytes(template, base.NewRange(newExtentRange(index).Start, 8192), 1)
	}
	clone := f.addClone(f.addSnapshot(template))
	f.writeBytes(clone, firstBlock, 2)
	command := metadata.BeginRelocation{File: clone, Flattens: true}
	_, err := f.RelocateBatch(t.Context(), command)
	f.check(err)
	require.Equal(t, f.Clone().GetRemainingBytes(command), size-relocationBatchSize)
	f.discardRange(clone, newExtentRange(1))
	f.requireAllContents()

	snapshot := f.addSnapshot(clone)
	f.requireError(relocateFully(f, f.Coordinator, command), metadata.ErrLayered) // It has no other unit.
	f.addClone(snapshot)
	f.requireAllContents()
	f.deleteFile(slices.Max(slices.Collect(maps.Keys(f.contents))))
	f.deleteFile(snapshot)
	f.waitForCleanups()
	f.check(relocateFully(f, f.Coordinator, command))
	f.deleteFile(template)
	f.requireNoLayers()
	f.requireAllContents()
	require.Equal(t, f.Clone().GetPoolSpace().Allocated-f.Clone().GetPoolSpace().Layers, size-metadata.DefaultExtentSize)
}

func TestRelocationKeepsSnapshotsAndRecallsTheirReaders(t *testing.T) {
	f := newLayerFixture(t, 2)
	image := f.addImage(metadata.Placement{})
	f.addHistory(image)
	source, snapshot := f.listUnitsOfFiles(image)[0], f.Clone().ListSnapshots(image)[0].ID
	command := metadata.BeginRelocation{File: image, Destination: f.findOtherUnit(image)}
	clone := f.addClone(snapshot)
	f.requireError(relocateFully(f, f.Coordinator, command), metadata.ErrLayered)
	f.deleteFile(clone)
	f.waitForCleanups()

	reader := f.addHost("reader")
	_, err := reader.requestLayout(snapshot, base.IOModeRead, firstBlock)
	f.check(err)
	result := startAsync(func() error { return relocateFully(f, f.Coordinator, command) })
	reader.answerRecall()
	f.check(<-result)
	f.waitUntilEmpty(source)
	apply(f.fixture, metadata.RemoveUnit{Unit: source})
	f.requireAllContents()
}

// cutPowerAfter runs operation, and restarts a unit without its unflushed writes once isReached accepts the state after a command.
func (f *layerFixture) cutPowerAfter(id base.UnitID, isReached func(*metadata.State) bool, operation func(c *Coordinator) error) {
	log, reached, restarted := f.log, make(chan struct{}), make(chan struct{})
	log.onApply.Store(new(func() {
		var matches bool
		if log.store.View(func(state *metadata.State) { matches = isReached(state) }); matches {
			log.onApply.Store(nil)
			close(reached)
			<-restarted
		}
	}))
	unit, _ := f.Clone().GetUnit(id)
	result := startAsync(func() error { return operation(f.Coordinator) })
	select {
	case <-reached:
	case err := <-result:
		f.t.Fatalf("the operation has returned %v before the step", err)
	}
	func() {
		defer close(restarted)
		f.cutPower(f.cluster.FindNode(unit.GetPrimary().Name))
	}()
	f.t.Logf("the operation has returned %v", <-result)
}

// TestLayeredMoveSurvivesAFaultAfterEachCommand flattens a clone that has snapshots, which takes every step of a relocation.
func TestLayeredMoveSurvivesAFaultAfterEachCommand(t *testing.T) {
	steps := map[string]func(*metadata.State, base.FileID) bool{
		"joining": func(state *metadata.State, id base.FileID) bool {
			transfer, _ := state.GetLayerTransfer(id)
			return len(transfer.Joining) > 0
		},
		"copying": func(state *metadata.State, id base.FileID) bool {
			_, hasTransfer := state.GetLayerTransfer(id)
			return !hasTransfer && len(state.ListLayers(id)[0].Handles) == 2
		},
		"committed": func(state *metadata.State, id base.FileID) bool {
			file, _ := state.GetFile(id)
			return file.InheritedFrom > 0
		},
		"leaving": func(state *metadata.State, id base.FileID) bool {
			transfer, _ := state.GetLayerTransfer(id)
			return len(transfer.Leaving) > 0
		},
	}
	for _, step := range slices.Sorted(maps.Keys(steps)) {
		for _, victim := range []string{"leader", "source", "target"} {
			t.Run(step+"/"+victim, func(t *testing.T) {
				f := newLayerFixture(t, 2)
				template := f.addImage(metadata.Placement{})
				f.writeBytes(template, newExtentRange(0), 1)
				clone := f.addClone(f.addSnapshot(template))
				f.addHistory(clone)
				units := map[string]base.UnitID{"source": f.listUnitsOfFiles(clone)[0], "target": f.findOtherUnit(clone)}
				command := metadata.BeginRelocation{File: clone, Flattens: true}
				isReached := func(state *metadata.State) bool { return steps[step](state, clone) }
				operation := func(c *Coordinator) error { return relocateFully(f, c, command) }
				if victim == "leader" {
					f.failOverAfter(isReached, operation)
				} else {
					f.cutPowerAfter(units[victim], isReached, operation)
				}
				f.requireAllContents()
				f.waitUntil("the transfer has ended", func(state *metadata.State) bool { return len(state.ListLayerTransfers()) == 0 })
				f.writeBytes(clone, firstBlock, 2)
				f.addSnapshot(clone)
				f.check(operation(f.Coordinator))
				f.deleteFile(template)
				f.waitUntilEmpty(units["source"])
				f.requireAllContents()
				f.deleteAllFiles()
			})
		}
	}
}

func TestChainOfClonesSurvivesTemplateDeletionFlatteningAndDrain(t *testing.T) {
	f := newLayerFixture(t, 2)
	images := []base.FileID{f.addImage(metadata.Placement{})}
	f.writeBytes(images[0], newExtentRange(0), 1)
	for level := range metadata.MaxCloneDepth {
		clone := f.addClone(f.addSnapshot(images[level]))
		f.writeBytes(clone, base.NewRange(base.FileOffset(level)*300<<10, 400<<10), byte(2+level))
		images = append(images, clone)
	}
	source := f.listUnitsOfFiles(images[0])[0]
	f.deleteFile(images[0])
	f.deleteFile(images[7])
	f.waitForCleanups()
	f.requireAllContents()

	f.requireError(relocateFully(f, f.Coordinator, metadata.BeginRelocation{File: images[15], Flattens: true}), metadata.ErrLayered)
	for _, level := range []int{16, 15} {
		f.check(relocateFully(f, f.Coordinator, metadata.BeginRelocation{File: images[level], Flattens: true}))
	}
	f.requireAllContents()

	_, err := metadata.Execute(f.Clone(), metadata.Header{}, metadata.DrainUnit{Unit: source, Draining: true})
	f.requireError(err, metadata.ErrLayered)
	apply(f.fixture, metadata.DrainUnit{Unit: source, Draining: true, FlattensClones: true})
	f.waitUntil("half of the chain is flat", func(state *metadata.State) bool { return len(state.ListClones(images[9])) == 0 })
	f.replaceLeader()
	f.waitUntilEmpty(source)
	f.requireAllContents()
	f.deleteAllFiles()
}

func TestRandomRelocationsKeepEveryImageAndSnapshot(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			f, random := newLayerFixture(t, 3), rand.New(rand.NewPCG(seed, 1))
			f.addImage(metadata.Placement{ExtentSize: 1 << 20 >> (2 * seed)})
			movedCount := 0
			for step := 1; step <= 160; step++ {
				if f.runRandomOperation(random); step%4 != 0 {
					continue
				}
				ids := slices.DeleteFunc(slices.Sorted(maps.Keys(f.contents)), func(id base.FileID) bool {
					file, _ := f.getFile(id)
					return file.IsSnapshot()
				})
				command := metadata.BeginRelocation{File: ids[random.IntN(len(ids))], Destination: base.UnitID(1 + random.IntN(3)), Flattens: random.IntN(2) == 0}
				moveCount, err := f.RelocateBatch(t.Context(), command)
				if movedCount += moveCount; !errors.Is(err, metadata.ErrLayered) {
					f.check(err)
				}
				if moveCount > 0 {
					f.requireAllContents()
				}
			}
			require.Equal(t, movedCount > 0, true)
			f.requireAllContents()
			f.deleteAllFiles()
		})
	}
}

func TestAbandonedLayeredMoveLeavesNoDependencyOnItsDestination(t *testing.T) {
	for _, isJoining := range []bool{true, false} {
		t.Run(fmt.Sprint("joining=", isJoining), func(t *testing.T) {
			f := newLayerFixture(t, 2)
			image := f.addImage(metadata.Placement{})
			f.addHistory(image)
			sources, destination := f.listUnitsOfFiles(image), f.findOtherUnit(image)
			f.failOverAfter(func(state *metadata.State) bool {
				_, hasTransfer := state.GetLayerTransfer(image)
				return state.HasLayers(destination) && hasTransfer == isJoining
			}, func(c *Coordinator) error {
				return relocateFully(f, c, metadata.BeginRelocation{File: image, Destination: destination})
			})
			for id := range f.contents {
				require.Equal(t, f.listUnitsOfFiles(id), sources)
			}
			f.waitUntilEmpty(destination)
			f.requireAllContents()
			f.deleteAllFiles()
		})
	}
}

// TestAbandonedTransferErasesAnySubsetOfItsRows has a destination that is both joining and leaving.
func TestAbandonedTransferErasesAnySubsetOfItsRows(t *testing.T) {
	for name, selectStoredRows := range map[string]func(rows []base.LayerRow) []base.LayerRow{
		"interrupted erasure": func(rows []base.LayerRow) []base.LayerRow {
			rows[len(rows)-1].State = base.LayerDeleted
			return rows
		},
		"head without its ancestors": func(rows []base.LayerRow) []base.LayerRow {
			rows[len(rows)-1].Parent = base.PlainHandle
			return rows[len(rows)-1:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLayerFixture(t, 2)
			image := f.addImage(metadata.Placement{})
			f.addHistory(image)
			destination := f.findOtherUnit(image)
			units := []base.UnitID{destination}
			func() {
				unlock, err := f.lockLayers(t.Context(), image) // It excludes transferJob.
				f.check(err)
				defer unlock()
				apply(f.fixture, metadata.BeginRelocation{File: image, Destination: destination, MaxBytes: relocationBatchSize, CopiesLayers: true})
				apply(f.fixture, metadata.EndRelocation{File: image})
				transfer, _ := f.Clone().GetLayerTransfer(image)
				require.Equal(t, transfer, metadata.LayerTransfer{Joining: units, Leaving: units})
				rows := selectStoredRows(f.Clone().ListTransferRows(image, destination))
				f.check(f.runDurably(units, func(ctx context.Context, _ base.UnitID, session *initiator.Session) error {
					return session.SetLayers(ctx, rows)
				}))
				f.check(f.finishTransfer(t.Context(), image))
			}()
			f.waitUntilEmpty(destination)
			f.addSnapshot(image)
			f.requireAllContents()
			f.deleteAllFiles()
		})
	}
}
