package base

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// RangeSet is an immutable set of offsets: sorted, non-empty ranges that neither overlap nor touch.
type RangeSet[Offset FileOffset | DeviceOffset] []Range[Offset]

// NewRangeSet returns the union of ranges, which may be in any order.
func NewRangeSet[Offset FileOffset | DeviceOffset](ranges []Range[Offset]) (set RangeSet[Offset]) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), CompareStarts) {
		if last := len(set) - 1; last >= 0 && r.Start <= set[last].End {
			set[last].End = max(set[last].End, r.End)
		} else if !r.IsEmpty() {
			set = append(set, r)
		}
	}
	return set
}

// CompareStarts orders ranges by their first byte.
func CompareStarts[Offset FileOffset | DeviceOffset](a, b Range[Offset]) int {
	return cmp.Compare(a.Start, b.Start)
}

// FindOverlap returns the bounds of the subslice that overlaps the non-empty r.
func (set RangeSet[Offset]) FindOverlap(r Range[Offset]) (first, end int) {
	first = sort.Search(len(set), func(index int) bool { return set[index].End > r.Start })
	end = sort.Search(len(set), func(index int) bool { return set[index].Start >= r.End })
	return first, end
}

// Overlaps reports whether the set contains an offset of r.
func (set RangeSet[Offset]) Overlaps(r Range[Offset]) bool {
	first, end := set.FindOverlap(r)
	return first < end && !r.IsEmpty()
}

// Covers reports whether the set contains every offset of r.
func (set RangeSet[Offset]) Covers(r Range[Offset]) bool {
	first, end := set.FindOverlap(r)
	return r.IsEmpty() || first < end && set[first].Covers(r)
}

// Intersect returns the offsets of the set that lie in r.
func (set RangeSet[Offset]) Intersect(r Range[Offset]) RangeSet[Offset] {
	return set.Subtract(Range[Offset]{End: r.Start}).Subtract(NewRange(r.End, math.MaxUint64))
}

// Add returns the union of the set and r.
func (set RangeSet[Offset]) Add(r Range[Offset]) RangeSet[Offset] {
	if set.Covers(r) {
		return set
	}
	first := sort.Search(len(set), func(index int) bool { return set[index].End >= r.Start })
	end := sort.Search(len(set), func(index int) bool { return set[index].Start > r.End })
	if first < end {
		r = Range[Offset]{Start: min(r.Start, set[first].Start), End: max(r.End, set[end-1].End)}
	}
	return slices.Concat(set[:first], RangeSet[Offset]{r}, set[end:])
}

// Subtract returns the set without the offsets of r.
func (set RangeSet[Offset]) Subtract(r Range[Offset]) RangeSet[Offset] {
	if !set.Overlaps(r) {
		return set
	}
	first, end := set.FindOverlap(r)
	remainders := RangeSet[Offset]{{Start: set[first].Start, End: r.Start}, {Start: r.End, End: set[end-1].End}}
	return slices.Concat(set[:first], slices.DeleteFunc(remainders, Range[Offset].IsEmpty), set[end:])
}

// Union returns the offsets of either set. A loop over Add would be quadratic.
func (set RangeSet[Offset]) Union(other RangeSet[Offset]) RangeSet[Offset] {
	return NewRangeSet(slices.Concat(set, other))
}

// Difference returns the set without the offsets of other. A loop over Subtract would be quadratic.
func (set RangeSet[Offset]) Difference(other RangeSet[Offset]) (difference RangeSet[Offset]) {
	for _, r := range set {
		first, end := other.FindOverlap(r)
		for _, removed := range other[first:end] {
			difference = append(difference, Range[Offset]{Start: r.Start, End: removed.Start})
			r.Start = removed.End
		}
		difference = append(difference, r)
	}
	return slices.DeleteFunc(difference, Range[Offset].IsEmpty)
}

// FindGap returns the largest range around r that the set does not overlap.
// The set must not overlap r.
func (set RangeSet[Offset]) FindGap(r Range[Offset]) Range[Offset] {
	gap := Range[Offset]{End: math.MaxUint64}
	next, _ := set.FindOverlap(r)
	if next > 0 {
		gap.Start = set[next-1].End
	}
	if next < len(set) {
		gap.End = set[next].Start
	}
	return gap
}
