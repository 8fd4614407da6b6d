package coordinator

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/balance"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func (f *fixture) getOtherUnit(id base.UnitID) base.UnitID {
	units := f.Clone().ListUnits()
	return units[slices.IndexFunc(units, func(unit metadata.Unit) bool { return unit.ID != id })].ID
}

func TestSamplesAttributeLoadToMovableImages(t *testing.T) {
	f := newDefaultFixture(t)
	data := make([]byte, 1<<20)
	writeMebibytes := func(writer *host, file base.FileID, count int) {
		for range count {
			f.check(writer.writeMediated(file, Segment{0, data}))
		}
	}
	createImage := func(name string) base.FileID {
		return apply(f, metadata.CreateImage{Directory: metadata.RootID, Name: name, Size: fileSize}).ID
	}
	hot, stock, shared := createImage("hot"), createImage("stock"), f.createFile("shared")
	createImage("idle")
	writeMebibytes(f.addHost("hot").attachImage(hot), hot, 32)
	writeMebibytes(f.addHost("shared"), shared, 16)
	stockHost := f.addStockHost("stock").attachImage(stock)
	writeMebibytes(stockHost, stock, 16)
	stockHost.getWriteLayout(stock, firstBlock)

	// The bounds are 9 standard deviations from the true share.
	images := f.listMovableImages(t.Context(), f.Clone(), f.getHomeUnit(hot).ID)
	if len(images) != 1 || images[0].ID != hot || images[0].LoadShare < 0.1 || images[0].LoadShare > 0.9 {
		t.Fatalf("the movable images are %+v, expected only file %d with about half of the load", images, hot)
	}
}

func TestImageOfSilentHostIsNotMovable(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.RecallTimeout = shortTimeout })
	image := f.createImage()
	f.addHost("silent").attachImage(image).getWriteLayout(image, firstBlock)
	testcluster.WaitUntil(t, "a recall would fence the host", func() bool { return !f.canRecallSafely(image) })
}

func TestMirroredImageIsNotStoredOnUnmirroredUnit(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2, UnitReplicaCount: 2}, nil)
	image := f.createImage()
	mirrored := f.getOtherUnit(f.getHomeUnit(image).ID)
	if !canStoreImage(f.Clone(), mirrored, image) {
		t.Fatal("an empty mirrored unit was refused")
	}
	state := f.Clone()
	unmirrored, err := metadata.Execute(state, metadata.Header{}, metadata.AddUnit{
		UnitSpec: metadata.UnitSpec{Name: "unmirrored", Size: 1 << 30}, Replicas: []metadata.Replica{{Name: "unmirrored"}},
	})
	if f.check(err); canStoreImage(state, unmirrored.ID, image) {
		t.Fatal("a unit with one replica was accepted")
	}
}

func TestDrainingUnitHasNoLoadSample(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	draining := f.Clone().ListUnits()[0].ID
	apply(f, metadata.DrainUnit{Unit: draining, Draining: true})
	for range 3 {
		testcluster.WaitUntil(t, "the other unit has a sample", func() bool {
			samples := f.Units.TakeLoadSamples()
			if sample, found := samples[draining]; found {
				t.Fatalf("the draining unit has sample %+v", sample)
			}
			return samples[f.getOtherUnit(draining)].Latency > 0
		})
	}
}

func TestMoveInterruptedByFailoverLosesNoData(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	image := f.createImage()
	writer, source := f.addHost("writer").attachImage(image), f.getHomeUnit(image).ID
	var segments []Segment
	for offset := base.FileOffset(0); offset < fileSize; offset += metadata.DefaultExtentSize { // Two batches.
		segments = append(segments, Segment{offset, newBlock(byte(len(segments) + 1))})
	}
	f.check(writer.writeMediated(image, segments...))
	move := balance.Move{Image: balance.Image{ID: image}, Source: source, Destination: f.getOtherUnit(source)}
	requireIntact := func() {
		for _, segment := range segments {
			f.requireContents(image, segment.Offset, segment.Data)
		}
	}

	first := f.Coordinator
	result := startAsync(func() error { return first.relocateImage(first.Context(), move) })
	f.waitUntil("the move has begun", func(*metadata.State) bool { return f.getHomeUnit(image).ID == move.Destination })
	f.endTerm()
	t.Logf("the interrupted move returned %v", <-result)
	f.failOver()
	requireIntact()

	f.check(f.relocateImage(t.Context(), move))
	if byteCount := f.Clone().GetBytesOutsideUnit(image, move.Destination); byteCount != 0 {
		t.Fatalf("%d bytes remain on the source", byteCount)
	}
	requireIntact()
}
