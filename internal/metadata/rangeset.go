package metadata

import (
	"math"
	"slices"
	"sort"

	"github.com/fencefs/fencefs/internal/base"
)

// RangeSet is an immutable set of file offsets: sorted, non-empty ranges that
// neither overlap nor touch.
type RangeSet []base.FileRange

// findOverlap returns the bounds of the subslice that overlaps the non-empty r.
func (set RangeSet) findOverlap(r base.FileRange) (first, end int) {
	first = sort.Search(len(set), func(index int) bool { return set[index].End > r.Start })
	end = sort.Search(len(set), func(index int) bool { return set[index].Start >= r.End })
	return first, end
}

// Overlaps reports whether the set contains an offset of r.
func (set RangeSet) Overlaps(r base.FileRange) bool {
	first, end := set.findOverlap(r)
	return first < end && !r.IsEmpty()
}

// Covers reports whether the set contains every offset of r.
func (set RangeSet) Covers(r base.FileRange) bool {
	first, end := set.findOverlap(r)
	return r.IsEmpty() || first < end && set[first].Covers(r)
}

// Intersect returns the offsets of the set that lie in r.
func (set RangeSet) Intersect(r base.FileRange) RangeSet {
	return set.Subtract(base.FileRange{End: r.Start}).Subtract(rangeFrom(r.End))
}

// Add returns the union of the set and r.
func (set RangeSet) Add(r base.FileRange) RangeSet {
	if set.Covers(r) {
		return set
	}
	first := sort.Search(len(set), func(index int) bool { return set[index].End >= r.Start })
	end := sort.Search(len(set), func(index int) bool { return set[index].Start > r.End })
	if first < end {
		r = base.FileRange{Start: min(r.Start, set[first].Start), End: max(r.End, set[end-1].End)}
	}
	return slices.Concat(set[:first], RangeSet{r}, set[end:])
}

// Subtract returns the set without the offsets of r.
func (set RangeSet) Subtract(r base.FileRange) RangeSet {
	if !set.Overlaps(r) {
		return set
	}
	first, end := set.findOverlap(r)
	remainders := RangeSet{{Start: set[first].Start, End: r.Start}, {Start: r.End, End: set[end-1].End}}
	return slices.Concat(set[:first], slices.DeleteFunc(remainders, base.FileRange.IsEmpty), set[end:])
}

// Union returns the offsets of either set. A loop over Add would be quadratic.
func (set RangeSet) Union(other RangeSet) RangeSet { return mergeRanges(slices.Concat(set, other)) }

// Difference returns the set without the offsets of other. A loop over Subtract would be quadratic.
func (set RangeSet) Difference(other RangeSet) (difference RangeSet) {
	for _, r := range set {
		first, end := other.findOverlap(r)
		for _, removed := range other[first:end] {
			difference = append(difference, base.FileRange{Start: r.Start, End: removed.Start})
			r.Start = removed.End
		}
		difference = append(difference, r)
	}
	return slices.DeleteFunc(difference, base.FileRange.IsEmpty)
}

// findGap returns the largest range around r that the set does not overlap.
// The set must not overlap r.
func (set RangeSet) findGap(r base.FileRange) base.FileRange {
	gap := base.WholeFile()
	next, _ := set.findOverlap(r)
	if next > 0 {
		gap.Start = set[next-1].End
	}
	if next < len(set) {
		gap.End = set[next].Start
	}
	return gap
}

func rangeFrom(start base.FileOffset) base.FileRange { return base.NewRange(start, math.MaxUint64) }

// alignOutward returns the smallest range of whole alignment units that covers
// the part of r below MaxFileSize. alignment is a power of two.
func alignOutward(r base.FileRange, alignment uint64) base.FileRange {
	mask := base.FileOffset(alignment - 1)
	return base.FileRange{Start: min(r.Start, MaxFileSize) &^ mask, End: (min(r.End, MaxFileSize) + mask) &^ mask}
}

// AlignToBlocks returns the blocks that cover the part of r below MaxFileSize.
func AlignToBlocks(r base.FileRange) base.FileRange { return alignOutward(r, base.BlockSize) }

// GetWholeBlocks returns the blocks below MaxFileSize that lie entirely inside r. If
// there are none, the result is empty and starts at the first block boundary from r.Start.
func GetWholeBlocks(r base.FileRange) base.FileRange { return alignInward(r, base.BlockSize) }

// alignInward is GetWholeBlocks for any alignment that is a power of two.
func alignInward(r base.FileRange, alignment uint64) base.FileRange {
	mask := base.FileOffset(alignment - 1)
	start := (min(r.Start, MaxFileSize) + mask) &^ mask
	return base.FileRange{Start: start, End: max(start, min(r.End, MaxFileSize)&^mask)}
}

// allBlocks covers every block that a file can have.
var allBlocks = base.FileRange{End: MaxFileSize}

// mergeRanges returns the union of ranges as sorted, disjoint ranges.
func mergeRanges[Offset base.FileOffset | base.DeviceOffset](ranges []base.Range[Offset]) (merged []base.Range[Offset]) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), compareStarts) {
		if last := len(merged) - 1; last >= 0 && r.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, r.End)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}
