package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
)

const (
	// allocationStride is the size and alignment of the region of an allocating write.
	allocationStride = 64 * mebibyte
	// allocationCheckSize is how much of such a region is read back. All but
	// its first block was allocated and never written, so it must be zeros.
	allocationCheckSize = 64 << 10
	// bulkRequestSize is the request size of the prefill and the read-back.
	bulkRequestSize = 256 << 10
)

// Never is a time after the end of every run.
const Never = time.Duration(math.MaxInt64)

// Geometry is the set of offsets that a run touches in one image. A position is
// a byte index into their concatenation: the regions of the working set, then the
// block of each allocating write, then the cold data, then the unwritten bytes after each of those blocks.
type Geometry struct {
	workload          *Workload
	ImageIndex        int
	GranuleSize       int64
	regionSize        int64
	regionOffsets     []base.FileOffset
	allocationOffsets []base.FileOffset
	coldOffsets       []base.FileOffset
	// Allocating writes are due at allocationPhase + i*allocationPeriod after the start of the warm-up.
	allocationPhase, allocationPeriod Seconds
}

// NewGeometry returns the geometry of the image with imageIndex.
func (w *Workload) NewGeometry(imageIndex int) *Geometry {
	g := &Geometry{workload: w, ImageIndex: imageIndex, GranuleSize: w.AlignmentBytes}
	for _, operation := range w.Operations {
		if operation.SizeBytes%g.GranuleSize != 0 {
			g.GranuleSize = base.SectorSize
		}
	}
	random := w.NewRandom("geometry", imageIndex)
	g.regionSize = alignDown(int64(w.WorkingSetMiB*mebibyte)/int64(w.RegionCount), base.BlockSize)
	stratumSize := alignDown(w.ImageSize()/int64(w.RegionCount), base.BlockSize)
	for index := range int64(w.RegionCount) {
		offset := index*stratumSize + alignDown(random.Int64N(stratumSize-g.regionSize+1), base.BlockSize)
		g.regionOffsets = append(g.regionOffsets, base.FileOffset(offset))
	}
	if w.AllocationsPerMinute > 0 {
		g.allocationPeriod = Seconds(60 * float64(w.ImageCount) / w.AllocationsPerMinute)
		g.allocationPhase = g.allocationPeriod * (Seconds(imageIndex) + Seconds(random.Float64())) / Seconds(w.ImageCount)
		g.chooseAllocationOffsets(random, g.CountAllocationsBefore(w.Duration.Duration()))
	}
	if w.ColdDataMiB > 0 {
		g.chooseColdOffsets()
	}
	return g
}

// chooseAllocationOffsets chooses count untouched regions, or as many as the image has.
func (g *Geometry) chooseAllocationOffsets(random *rand.Rand, count int) {
	isTouched := listSlots(g.regionOffsets, g.regionSize, allocationStride)
	slotCount := (g.workload.ImageSize() + allocationStride - 1) / allocationStride
	for len(g.allocationOffsets) < count && int64(len(isTouched)) < slotCount {
		if slot := random.Int64N(slotCount); !isTouched[slot] {
			isTouched[slot] = true
			g.allocationOffsets = append(g.allocationOffsets, base.FileOffset(slot*allocationStride))
		}
	}
}

func (g *Geometry) workingSetSize() int64 { return g.regionSize * int64(len(g.regionOffsets)) }

// GetWritableSize returns the number of bytes that a run may write.
func (g *Geometry) GetWritableSize() int64 {
	return g.workingSetSize() + int64(len(g.allocationOffsets))*base.BlockSize + g.getColdSize()
}

// WritableGranuleCount returns the number of granules that a run may write.
func (g *Geometry) WritableGranuleCount() int { return int(g.GetWritableSize() / g.GranuleSize) }

// CountAllocationsBefore returns how many allocating writes are due before
// runTime, which counts from the end of the warm-up.
func (g *Geometry) CountAllocationsBefore(runTime time.Duration) int {
	if g.allocationPeriod == 0 {
		return 0
	}
	return max(0, int(math.Ceil(float64((Seconds(runTime.Seconds())+g.workload.Warmup-g.allocationPhase)/g.allocationPeriod))))
}

// GetAllocation returns an allocating write and when it is due: Never, if index is past the last.
func (g *Geometry) GetAllocation(index int) (history.Span, time.Duration) {
	if index >= len(g.allocationOffsets) {
		return history.Span{}, Never
	}
	dueTime := g.allocationPhase + Seconds(index)*g.allocationPeriod - g.workload.Warmup
	return g.newSpan(g.allocationOffsets[index], g.workingSetSize()+int64(index)*base.BlockSize, base.BlockSize), dueTime.Duration()
}

// GetFirstWrite returns the block with which the attachment of epoch takes the image.
func (g *Geometry) GetFirstWrite(epoch history.Epoch) history.Span {
	return g.locateSpan(scatterIndex(int64(epoch), g.workingSetSize()/base.BlockSize)*base.BlockSize, base.BlockSize)
}

// ListPrefillSpans returns the writes that precede the run.
func (g *Geometry) ListPrefillSpans() []history.Span {
	return append(g.listColdSpans(), g.listBulkSpans(alignDown(int64(g.workload.PrefillFraction*float64(g.workingSetSize())), base.BlockSize))...)
}

// ListWorkingSetSpans returns reads of the whole working set.
func (g *Geometry) ListWorkingSetSpans() []history.Span { return g.listBulkSpans(g.workingSetSize()) }

// ListReadBackSpans returns the reads that follow the run.
func (g *Geometry) ListReadBackSpans() []history.Span {
	const unwrittenSize = allocationCheckSize - base.BlockSize
	spans := append(g.ListWorkingSetSpans(), g.listColdSpans()...)
	for index, offset := range g.allocationOffsets {
		written, _ := g.GetAllocation(index)
		spans = append(spans, written, g.newSpan(offset+base.BlockSize, g.GetWritableSize()+int64(index)*unwrittenSize, unwrittenSize))
	}
	return spans
}

func (g *Geometry) listBulkSpans(end int64) (spans []history.Span) {
	for position := int64(0); position < end; {
		size := min(bulkRequestSize, end-position, g.regionSize-position%g.regionSize)
		spans = append(spans, g.locateSpan(position, size))
		position += size
	}
	return spans
}

// locateSpan returns size bytes from position, which lie in one region of the working set.
func (g *Geometry) locateSpan(position, size int64) history.Span {
	return g.newSpan(g.regionOffsets[position/g.regionSize]+base.FileOffset(position%g.regionSize), position, size)
}

func (g *Geometry) newSpan(offset base.FileOffset, position, size int64) history.Span {
	return history.Span{Offset: offset, FirstGranule: uint32(position / g.GranuleSize), GranuleCount: uint32(size / g.GranuleSize)}
}

// alignDown rounds value down to a multiple of alignment, a power of two.
func alignDown(value, alignment int64) int64 { return value &^ (alignment - 1) }

// scatterIndex permutes the indexes below count, which is less than the prime multiplier.
func scatterIndex(index, count int64) int64 { return index * 2654435761 % count }
