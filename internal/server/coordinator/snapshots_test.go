package coordinator

import (
	"bytes"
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
	"github.com/fencefs/fencefs/internal/testcluster"
)

const layeredImageSize = 12 << 20

// layerFixture compares images, clones and snapshots on real units with their expected contents.
type layerFixture struct {
	*fixture
	writer   *host
	contents map[base.FileID][]byte
	// attachments has the writer's attachment of each image.
	attachments map[base.FileID]base.AttachmentID
	nameCount   int
}

func newLayerFixture(t *testing.T, unitCount int) *layerFixture {
	state := metadata.NewState()
	_, err := metadata.Execute(state, metadata.Header{}, metadata.StartArchive{})
	require.NoError(t, err)
	f := newFixtureWithState(t, testcluster.Options{UnitCount: unitCount}, nil, state)
	return &layerFixture{fixture: f, writer: f.addHost("writer"), contents: map[base.FileID][]byte{}, attachments: map[base.FileID]base.AttachmentID{}}
}

func (f *layerFixture) issueName() string {
	f.nameCount++
	return fmt.Sprint("name", f.nameCount)
}

func (f *layerFixture) addImage(placement metadata.Placement) base.FileID {
	id := apply(f.fixture, metadata.CreateImage{Directory: metadata.RootID, Name: f.issueName(), Size: layeredImageSize, Placement: placement}).ID
	f.contents[id] = make([]byte, layeredImageSize)
	return id
}

func (f *layerFixture) getRequester(image base.FileID) Requester {
	if f.attachments[image] == 0 {
		f.attachments[image] = apply(f.fixture, metadata.AttachImage{Client: f.writer.Client, File: image, Owner: f.issueName()}).ID
	}
	return Requester{Requester: metadata.Requester{Client: f.writer.Client, Attachment: f.attachments[image]}}
}

func (f *layerFixture) writeBytes(image base.FileID, r base.FileRange, value byte) {
	f.t.Helper()
	data := bytes.Repeat([]byte{value}, int(r.Length()))
	f.check(f.WriteFile(f.t.Context(), f.getRequester(image), image, []Segment{{r.Start, data}}))
	copy(f.contents[image][r.Start:], data)
}

func (f *layerFixture) discardRange(image base.FileID, r base.FileRange) {
	f.t.Helper()
	f.check(f.DeallocateRange(f.t.Context(), f.getRequester(image), image, r))
	clear(f.contents[image][r.Start:r.End])
}

// recordSnapshot expects the snapshot of spec to have the present contents of its image.
func (f *layerFixture) recordSnapshot(spec metadata.SnapshotSpec) base.FileID {
	snapshot, _ := f.Clone().FindSnapshot(spec)
	f.contents[snapshot.ID] = slices.Clone(f.contents[spec.Image])
	return snapshot.ID
}

func (f *layerFixture) addSnapshot(image base.FileID) base.FileID {
	f.t.Helper()
	spec := metadata.SnapshotSpec{Image: image, Name: f.issueName()}
	f.check(f.CreateSnapshots(f.t.Context(), []metadata.SnapshotSpec{spec}, nil))
	return f.recordSnapshot(spec)
}

func (f *layerFixture) addClone(snapshot base.FileID) base.FileID {
	f.t.Helper()
	name := f.issueName()
	f.check(f.CloneSnapshot(f.t.Context(), snapshot, []metadata.CloneSpec{{Name: name}}))
	clone, _ := f.Clone().Lookup(metadata.RootID, name)
	f.contents[clone.ID] = slices.Clone(f.contents[snapshot])
	return clone.ID
}

func (f *layerFixture) recordRollback(id base.FileID) {
	snapshot, _ := f.Clone().GetSnapshot(id)
	copy(f.contents[snapshot.ImageID], f.contents[id])
	clear(f.contents[snapshot.ImageID][snapshot.Size:])
	delete(f.attachments, snapshot.ImageID)
}

func (f *layerFixture) deleteFile(id base.FileID) {
	f.t.Helper()
	if file, _ := f.getFile(id); file.IsSnapshot() {
		f.check(f.DeleteSnapshot(f.t.Context(), id, false))
	} else {
		for _, snapshot := range f.Clone().ListSnapshots(id) {
			f.deleteFile(snapshot.ID)
		}
		apply(f.fixture, metadata.Remove{Directory: metadata.RootID, Name: file.Image.Name, Force: true})
	}
	delete(f.contents, id)
}

func (f *layerFixture) requireAllContents() {
	f.t.Helper()
	for id, expected := range f.contents {
		f.requireContents(id, 0, expected)
	}
	require.Equal(f.t, f.Clone().Check(), nil)
}

func (f *layerFixture) waitForCleanups() {
	f.t.Helper()
	f.waitUntil("the cleanups have ended", func(state *metadata.State) bool {
		return len(state.ListLayerCleanups())+len(state.ListDeletedFiles()) == 0
	})
}

func (f *layerFixture) replaceLeader() {
	f.failOver()
	f.waitUntil("the units are ready", func(state *metadata.State) bool {
		return !slices.ContainsFunc(state.ListUnits(), func(unit metadata.Unit) bool { return !state.IsUnitReady(unit) })
	})
	require.Equal(f.t, f.Units.CheckUnits(f.t.Context()), nil) // It waits for the data sessions, which follow.
	f.waitForArchive()
}

// requireNoLayers waits for the cleanups, and expects no layer in the metadata or on a unit, and empty pools.
func (f *layerFixture) requireNoLayers() {
	f.t.Helper()
	f.waitForCleanups()
	require.Equal(f.t, f.listUnitsWithLayers(), nil)
	for _, unit := range f.Clone().ListUnits() {
		f.check(f.runOnUnits([]base.UnitID{unit.ID}, func(ctx context.Context, _ base.UnitID, session *initiator.Session) error {
			_, rows, err := session.GetLayers(ctx)
			problems, checkError := session.CheckLayers(ctx)
			if len(rows) > 0 || problems != "" {
				return fmt.Errorf("the unit has rows %+v and problems %q", rows, problems)
			}
			return errors.Join(err, checkError)
		}))
	}
}

func newExtentRange(index int) base.FileRange {
	return base.NewRange(base.FileOffset(index)*metadata.DefaultExtentSize, metadata.DefaultExtentSize)
}

func (f *layerFixture) runRandomOperation(random *rand.Rand) {
	ids := slices.Sorted(maps.Keys(f.contents))
	file, _ := f.getFile(ids[random.IntN(len(ids))])
	start := base.FileOffset(random.IntN(layeredImageSize/base.SectorSize)) * base.SectorSize
	r := base.NewRange(start, uint64(1+random.IntN(64))*base.SectorSize<<(4*random.IntN(3))).Intersect(base.FileRange{End: layeredImageSize})
	hasRoom := len(ids) < 9
	switch choice := random.IntN(12); {
	case choice == 0 && len(f.Clone().ListSnapshots(file.ID))+1 < len(ids), choice < 4 && file.IsSnapshot():
		f.deleteFile(file.ID)
	case choice < 7 && file.IsSnapshot():
		f.check(f.RollBack(f.t.Context(), file.ID, true))
		f.recordRollback(file.ID)
	case choice < 10 && file.IsSnapshot() && hasRoom:
		f.addClone(file.ID)
	case file.IsSnapshot():
		f.waitForCleanups()
	case choice < 4 && hasRoom:
		f.addSnapshot(file.ID)
	case choice < 6:
		f.discardRange(file.ID, r)
	default:
		f.writeBytes(file.ID, r, byte(1+random.IntN(255)))
	}
}

func TestRandomLayerOperationsKeepEveryImageAndSnapshot(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			f, random := newLayerFixture(t, 2), rand.New(rand.NewPCG(seed, 0))
			f.addImage(metadata.Placement{Striped: seed%2 == 1, ExtentSize: 1 << 20 >> (2 * seed)})
			for step := 1; step <= 160; step++ {
				if f.runRandomOperation(random); step%50 == 0 {
					f.replaceLeader()
				}
				if step%10 == 0 {
					f.requireAllContents()
				}
			}
			f.waitForCleanups()
			f.requireAllContents()
			for _, id := range slices.Sorted(maps.Keys(f.contents)) {
				if f.contents[id] != nil {
					f.deleteFile(id)
					f.waitForCleanups()
					f.requireAllContents()
				}
			}
			f.requireNoLayers()
			require.Equal(t, f.Clone().GetStatistics().ExtentCount, 0)
		})
	}
}

func TestDeletingTheLastSnapshotMakesTheImagePlainAndFreesItsDiscards(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	f.writeBytes(image, base.FileRange{End: layeredImageSize}, 1)
	snapshot := f.addSnapshot(image)
	f.writeBytes(image, firstBlock, 2)
	f.discardRange(image, newExtentRange(1))
	f.requireAllContents()
	require.Equal(t, f.Clone().GetAllocatedBytes(image), layeredImageSize)
	file, _ := f.getFile(image)
	byteCounts, err := f.MeasureLayers(f.listUnitsWithLayers())
	f.check(errors.Join(err, f.recordPoolSizes(f.listUnitsWithLayers())))
	require.Equal(t, byteCounts[file.Layering.Layer], base.BlockSize)
	require.Equal(t, f.Clone().GetPoolSpace().Layers >= base.BlockSize, true)

	f.deleteFile(snapshot)
	f.requireNoLayers()
	f.requireAllContents()
	file, _ = f.getFile(image)
	require.Equal(t, file.Layering, metadata.Layering{})
	require.Equal(t, f.Clone().GetAllocatedBytes(image), layeredImageSize-metadata.DefaultExtentSize)
}

func TestGroupSnapshotRecallsItsWritersTogether(t *testing.T) {
	f := newLayerFixture(t, 2)
	var specs []metadata.SnapshotSpec
	var hosts []*host
	for index := range 2 {
		image := f.addImage(metadata.Placement{})
		h := f.addHost(fmt.Sprint("host", index)).attachImage(image)
		f.check(h.writeMediated(image, Segment{0, newBlock(1)}))
		f.check(h.register(h.getWriteLayout(image, firstBlock))(2))
		copy(f.contents[image], newBlock(2))
		specs, hosts = append(specs, metadata.SnapshotSpec{Image: image, Name: "group"}), append(hosts, h)
	}
	verifier := &metadata.Verifier{1}
	result := startAsync(func() error { return f.CreateSnapshots(t.Context(), specs, verifier) })
	hosts[0].waitForRecall()
	hosts[1].answerRecall()
	require.Equal(t, len(f.Clone().ListSnapshots(specs[1].Image)), 0)
	hosts[0].answerRecall()
	f.check(<-result)
	f.check(f.CreateSnapshots(t.Context(), specs, verifier))
	f.requireError(f.CreateSnapshots(t.Context(), specs, nil), metadata.ErrExists)
	for index, h := range hosts {
		f.recordSnapshot(specs[index])
		f.check(h.register(h.getWriteLayout(specs[index].Image, firstBlock))(3))
		copy(f.contents[specs[index].Image], newBlock(3))
	}
	f.requireAllContents()
}

func TestInterruptedSnapshotReleasesItsImages(t *testing.T) {
	f := newLayerFixture(t, 1)
	idle, busy := f.addImage(metadata.Placement{}), f.addImage(metadata.Placement{})
	f.writeBytes(idle, firstBlock, 1)
	holder := f.addHost("holder").attachImage(busy)
	holder.getWriteLayout(busy, firstBlock)
	ctx, cancel := context.WithCancel(t.Context())
	result := startAsync(func() error {
		return f.CreateSnapshots(ctx, []metadata.SnapshotSpec{{Image: idle, Name: "group"}, {Image: busy, Name: "group"}}, nil)
	})
	holder.waitForRecall()
	cancel()
	f.requireError(<-result, context.Canceled)
	f.writeBytes(idle, firstBlock, 2)
	f.requireNoLayers()
	f.requireAllContents()
}

func TestSnapshotFailsWithoutARecallWhileAUnitIsDown(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	f.writeBytes(image, firstBlock, 1)
	f.writer.Requester = f.getRequester(image).Requester
	f.writer.getWriteLayout(image, firstBlock)
	f.cluster.Units[0].Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 20*shortTimeout) // The only archive is on that unit.
	defer cancel()
	err := f.CreateSnapshots(ctx, []metadata.SnapshotSpec{{Image: image, Name: "first"}}, nil)
	require.Equal(t, err != nil && len(f.listRecalls()) == 0, true)
}

// failOverAfter runs operation, and replaces the leader once isReached accepts the state after a command.
func (f *layerFixture) failOverAfter(isReached func(*metadata.State) bool, operation func(c *Coordinator) error) {
	log, c := f.log, f.Coordinator
	log.onApply.Store(new(func() { log.store.View(func(state *metadata.State) { log.isPartitioned.Store(isReached(state)) }) }))
	result := startAsync(func() error { return operation(c) })
	testcluster.WaitUntil(f.t, "the step is reached", log.isPartitioned.Load)
	f.replaceLeader()
	f.t.Logf("the operation has returned %v", <-result)
}

func TestNextLeaderFinishesOrAbandonsEachOperation(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	hasStatus := func(status metadata.LayerStatus) func(*metadata.State) bool {
		return func(state *metadata.State) bool {
			return slices.ContainsFunc(state.ListLayers(image), func(layer metadata.Layer) bool { return layer.Status == status })
		}
	}
	f.writeBytes(image, newExtentRange(0), 1)
	f.failOverAfter(hasStatus(metadata.LayerPrepared), func(c *Coordinator) error {
		return c.CreateSnapshots(t.Context(), []metadata.SnapshotSpec{{Image: image, Name: "abandoned"}}, nil)
	})
	f.requireNoLayers()

	// The rollback zeroes an extent that only the second snapshot has, frees a plain one, and crosses a resize.
	first := f.addSnapshot(image)
	f.writeBytes(image, base.FileRange{End: 2 * metadata.DefaultExtentSize}, 2)
	second := f.addSnapshot(image)
	apply(f.fixture, metadata.ResizeImage{File: image, Size: 2 * layeredImageSize})
	f.contents[image] = append(f.contents[image], make([]byte, layeredImageSize)...)
	f.writeBytes(image, base.FileRange{End: 2 * layeredImageSize}, 3)
	outdated := f.getRequester(image)
	f.requireError(f.RollBack(t.Context(), first, false), metadata.ErrInUse)
	f.failOverAfter(hasStatus(metadata.LayerHidden), func(c *Coordinator) error { return c.RollBack(t.Context(), first, true) })
	f.recordRollback(first)
	f.requireAllContents()
	f.requireError(f.WriteFile(t.Context(), outdated, image, []Segment{{0, newBlock(4)}}), metadata.ErrOwnershipLost)

	f.waitForCleanups()
	f.failOverAfter(hasStatus(metadata.LayerRemoving), func(c *Coordinator) error { return c.DeleteSnapshot(t.Context(), second, false) })
	delete(f.contents, second)
	f.deleteFile(first)
	f.requireNoLayers()
	f.requireAllContents()
	require.Equal(t, f.Clone().GetAllocatedBytes(image), metadata.DefaultExtentSize)
}

func TestManyClonesOutliveTheirTemplate(t *testing.T) {
	f := newLayerFixture(t, 1)
	template := f.addImage(metadata.Placement{})
	f.writeBytes(template, newExtentRange(0), 1)
	snapshot := f.addSnapshot(template)
	f.writeBytes(template, base.FileRange{End: layeredImageSize}, 2)
	specs := make([]metadata.CloneSpec, 500)
	for index := range specs {
		specs[index] = metadata.CloneSpec{Name: fmt.Sprint("clone", index), Verifier: &metadata.Verifier{1}}
	}
	f.check(errors.Join(f.CloneSnapshot(t.Context(), snapshot, specs), f.CloneSnapshot(t.Context(), snapshot, specs)))
	clones := f.Clone().ListClones(snapshot)
	require.Equal(t, len(clones), len(specs))
	for _, clone := range clones[:3] {
		f.contents[clone.ID] = slices.Clone(f.contents[snapshot])
	}
	f.writeBytes(clones[0].ID, firstBlock, 3)
	f.discardRange(clones[1].ID, newExtentRange(0))
	f.deleteFile(template)
	f.waitForCleanups()
	f.requireAllContents()
	require.Equal(t, f.Clone().GetAllocatedBytes(template), metadata.DefaultExtentSize)
}

func TestSnapshotsAreRefusedWithoutAnArchive(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, keepReuseLog)
	f.requireError(f.CreateSnapshots(t.Context(), []metadata.SnapshotSpec{{Image: f.createImage(), Name: "first"}}, nil), metadata.ErrUnitUnavailable)
}

func TestDeletingAnOlderSnapshotAddsNoPageToUnchangedRegions(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	measurePool := func() uint64 {
		f.check(f.recordPoolSizes(f.listUnitsWithLayers()))
		return f.Clone().GetPoolSpace().Layers
	}
	f.writeBytes(image, base.FileRange{End: layeredImageSize}, 1)
	older := f.addSnapshot(image)
	f.writeBytes(image, firstBlock, 2)
	f.addSnapshot(image)
	previousSize := measurePool()
	f.deleteFile(older)
	f.waitForCleanups()
	f.requireAllContents()
	if size := measurePool(); size > previousSize {
		t.Errorf("the pool has grown from %d to %d bytes", previousSize, size)
	}
}

func TestSnapshotWaitsForANewLeaderToTakeOverItsUnit(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	f.writeBytes(image, firstBlock, 1)
	f.failOver()
	f.addSnapshot(image)
	f.requireAllContents()
}

// The recall follows the copy, so the write must go home although the layer has never changed its block.
func TestWriteDuringTheCleanupOfTheLastSnapshotSurvivesIt(t *testing.T) {
	f := newLayerFixture(t, 1)
	image := f.addImage(metadata.Placement{})
	h := f.addHost("host").attachImage(image)
	f.check(h.writeMediated(image, Segment{0, newBlock(1)}))
	snapshot := f.addSnapshot(image)
	writeDirect := h.register(h.getWriteLayout(image, firstBlock))
	f.deleteFile(snapshot)
	h.waitForRecall()
	f.check(writeDirect(2))
	copy(f.contents[image], newBlock(2))
	h.answerRecall()
	f.requireNoLayers()
	f.requireAllContents()
}
