package workload

import (
	"cmp"
	"iter"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
)

const (
	// ExtentSize is the servers' default allocation granularity.
	ExtentSize = 4 * mebibyte
	// coldRunSize is the size and alignment of each piece of cold data.
	coldRunSize = mebibyte
)

// listSlots returns the indexes of the aligned slots of slotSize that overlap size bytes from each of offsets.
func listSlots(offsets []base.FileOffset, size, slotSize int64) map[int64]bool {
	slots := map[int64]bool{}
	for _, offset := range offsets {
		for slot := int64(offset) / slotSize; slot*slotSize < int64(offset)+size; slot++ {
			slots[slot] = true
		}
	}
	return slots
}

// scatterSlots yields in a seeded order the whole slots of slotSize that neither the working set nor an allocating write's region overlaps.
func (g *Geometry) scatterSlots(slotSize int64) iter.Seq[int64] {
	inWorkingSet, inAllocation := listSlots(g.regionOffsets, g.regionSize, slotSize), listSlots(g.allocationOffsets, allocationStride, slotSize)
	slotCount := g.workload.ImageSize() / slotSize
	firstIndex := g.workload.NewRandom("slots", g.ImageIndex).Int64N(max(1, slotCount))
	return func(yield func(int64) bool) {
		for index := range slotCount {
			slot := scatterIndex(firstIndex+index, slotCount)
			if !inWorkingSet[slot] && !inAllocation[slot] && !yield(slot) {
				return
			}
		}
	}
}

// chooseColdOffsets chooses cold_data_mib runs, or as many as the image has room for.
func (g *Geometry) chooseColdOffsets() {
	for slot := range g.scatterSlots(coldRunSize) {
		if int64(len(g.coldOffsets)) == g.workload.ColdDataMiB {
			return
		}
		g.coldOffsets = append(g.coldOffsets, base.FileOffset(slot*coldRunSize))
	}
}

func (g *Geometry) getColdSize() int64 { return int64(len(g.coldOffsets)) * coldRunSize }

func (g *Geometry) listColdSpans() (spans []history.Span) {
	position := g.GetWritableSize() - g.getColdSize()
	for _, offset := range g.coldOffsets {
		for end := offset + coldRunSize; offset < end; offset, position = offset+bulkRequestSize, position+bulkRequestSize {
			spans = append(spans, g.newSpan(offset, position, bulkRequestSize))
		}
	}
	return spans
}

// ListExtentOffsets returns where extents are allocated before the run: all that the working set
// overlaps, and others up to extents_per_image or until the image has no more room. Even slots come
// first, so that neighbors in the image are not allocated in succession and cannot merge.
func (g *Geometry) ListExtentOffsets() (offsets []base.FileOffset) {
	if g.workload.ExtentsPerImage == 0 {
		return nil
	}
	for slot := range listSlots(g.regionOffsets, g.regionSize, ExtentSize) {
		offsets = append(offsets, base.FileOffset(slot*ExtentSize))
	}
	for slot := range g.scatterSlots(ExtentSize) {
		if len(offsets) >= g.workload.ExtentsPerImage {
			break
		}
		offsets = append(offsets, base.FileOffset(slot*ExtentSize))
	}
	slices.SortFunc(offsets, func(a, b base.FileOffset) int {
		return cmp.Or(cmp.Compare(a/ExtentSize%2, b/ExtentSize%2), cmp.Compare(a, b))
	})
	return offsets
}
