package metadata

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

var scaleExtentCount = flag.Int("scale-extents", 2_000_000, "number of extents in BenchmarkScale")

const (
	scaleHostCount  = 1100
	scaleUnitCount  = 64
	scaleImageCount = 20_000
	blocksPerExtent = DefaultExtentSize / base.BlockSize
	agedExtentCount = 2 << 40 / DefaultExtentSize
)

// scaleFixture is a large cluster. Image 0 is a 2 TiB image that was filled in random order.
type scaleFixture struct {
	*fixture
	hostClients []Client
	images      []base.FileID
	writers     []Requester
}

func newScaleFixture(b *testing.B) *scaleFixture {
	f := &scaleFixture{fixture: newFixture(b, 0)}
	for range scaleUnitCount {
		f.addUnit(64 << 40)
	}
	f.zeroDirtySpace()
	for index := range scaleHostCount {
		f.hostClients = append(f.hostClients, f.connectNative(fmt.Sprint("host", index)))
	}
	for index := range scaleImageCount {
		image := mustApply(f.fixture, CreateImage{Directory: RootID, Name: fmt.Sprint("image", index), Size: 2 << 40}).ID
		f.images, f.writers = append(f.images, image), append(f.writers, f.attachImage(f.hostClients[index%scaleHostCount], image, "vm"))
	}
	random := rand.New(rand.NewPCG(1, 0))
	for _, extentIndex := range random.Perm(agedExtentCount) {
		f.writeExtent(0, extentIndex)
	}
	for _, image := range f.images[1:] {
		f.fillImage(image, random.Perm((*scaleExtentCount-agedExtentCount)/(scaleImageCount-1)+1))
	}
	return f
}

// fillImage maps extents in the given order. It bypasses the commands, which would take 30 µs each.
func (f *scaleFixture) fillImage(image base.FileID, extentIndexes []int) {
	storage, err := f.allocateStorage(f.mustGetFile(image), newBlockRange(0, len(extentIndexes)*blocksPerExtent))
	requireEqual(f.fixture, "allocation error", err, nil)
	extent := storage[0]
	for _, index := range extentIndexes {
		extent.Range = newBlockRange(index*blocksPerExtent, (index+1)*blocksPerExtent)
		f.committed.insert(image, extent)
		extent.Storage += DefaultExtentSize
	}
	f.undo.Commit()
}

func (f *scaleFixture) writeExtent(imageIndex, extentIndex int) {
	writer, image, block := f.writers[imageIndex], f.images[imageIndex], extentIndex*blocksPerExtent
	mustApply(f.fixture, newWriteLayout(writer, image, block, block+1))
	mustApply(f.fixture, newCommit(Client{ID: writer.Client}, image, block, block+1))
}

func measureHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkScale(b *testing.B) {
	f := newScaleFixture(b)
	extentCount, heapBytes := float64(f.GetStatistics().ExtentCount), measureHeapBytes()
	b.Run("CollectGarbage", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
		b.ReportMetric(extentCount, "extents")
		b.ReportMetric(heapBytes/extentCount, "heap-B/extent")
	})
	b.Run("Clone", func(b *testing.B) {
		for b.Loop() {
			f.Clone()
		}
	})
	snapshot := f.encodeSnapshot()
	b.Run("WriteSnapshot", func(b *testing.B) {
		for b.Loop() {
			requireEqual(f.fixture, "error", f.WriteSnapshot(bytes.NewBuffer(snapshot[:0])), nil)
		}
		b.ReportMetric(float64(len(snapshot))/extentCount, "snapshot-B/extent")
	})
	b.Run("ReadSnapshot", func(b *testing.B) {
		var restored *State
		before := measureHeapBytes()
		for b.Loop() {
			restored, _ = ReadSnapshot(bytes.NewReader(snapshot))
		}
		b.ReportMetric((measureHeapBytes()-before)/extentCount, "heap-B/extent")
		requireEqual(f.fixture, "restored statistics", restored.GetStatistics(), f.GetStatistics())
	})
	b.Run("Check", func(b *testing.B) {
		for b.Loop() {
			f.requireConsistent()
		}
	})
	b.Run("ListImages", func(b *testing.B) {
		for b.Loop() {
			for _, file := range f.ReadDirectory(RootID, 0) {
				f.GetAllocatedBytes(file.ID)
			}
		}
	})
	b.Run("AllocateAndCommit", f.benchmarkAllocation)
	b.Run("HandOffAgedImage", f.benchmarkHandoff)
	b.Run("Fence400Layouts", f.benchmarkFence)
	b.Run("ReclaimAgedImage", f.benchmarkReclaim)
}

func (f *scaleFixture) benchmarkAllocation(b *testing.B) {
	for random := rand.New(rand.NewPCG(2, 0)); b.Loop(); {
		f.writeExtent(1+random.IntN(scaleImageCount-1), random.IntN(agedExtentCount))
	}
}

func (f *scaleFixture) benchmarkHandoff(b *testing.B) {
	for index := 0; b.Loop(); index++ {
		f.moveImage(0, f.hostClients[index%scaleHostCount])
	}
}

// moveImage applies the commands of a migration, with a first window of 1,024 extents.
func (f *scaleFixture) moveImage(index int, destination Client) {
	source, image := f.writers[index], f.images[index]
	f.writers[index] = f.attachImage(destination, image, "")
	f.returnLayout(Client{ID: source.Client}, image)
	request := newWriteLayout(f.writers[index], image, 0, 1)
	request.Range, request.MaxExtents = base.WholeFile(), 1024
	mustApply(f.fixture, request)
	f.deleteAttachment(Attachment{ID: source.Attachment, File: image, Client: source.Client})
	f.undo.Commit()
}

func (f *scaleFixture) benchmarkFence(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		victim := f.connectNative("victim")
		for index := range 400 {
			f.returnLayout(Client{ID: f.writers[index].Client}, f.images[index])
			mustApply(f.fixture, newWriteLayout(f.attachImage(victim, f.images[index], ""), f.images[index], 0, 1))
		}
		b.StartTimer()
		mustApply(f.fixture, BeginFence{victim.Key, "recall timeout"})
		f.confirmFences()
	}
}

func (f *scaleFixture) benchmarkReclaim(b *testing.B) {
	var longestStep time.Duration
	for b.Loop() {
		clone := &fixture{f.Clone(), b}
		clone.returnLayout(Client{ID: f.writers[0].Client}, f.images[0])
		mustApply(clone, Remove{Directory: RootID, Name: "image0", Force: true})
		for isDone := false; !isDone; {
			startTime := time.Now()
			isDone = mustApply(clone, ReclaimFile{f.images[0]})
			longestStep = max(longestStep, time.Since(startTime))
		}
	}
	b.ReportMetric(float64(longestStep.Microseconds()), "longest-step-µs")
}
