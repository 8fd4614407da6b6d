package unit

import (
	"slices"
	"sort"

	"github.com/fencefs/fencefs/internal/base"
)

// rangeSet is an immutable set of bytes, as ascending ranges that neither overlap nor touch.
type rangeSet []base.DeviceRange

func (s rangeSet) covers(extent base.DeviceRange) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].End >= extent.End })
	return extent.IsEmpty() || index < len(s) && s[index].Covers(extent)
}

func (s rangeSet) coversAll(other rangeSet) bool {
	return !slices.ContainsFunc(other, func(extent base.DeviceRange) bool { return !s.covers(extent) })
}

func (s rangeSet) union(ranges []base.DeviceRange) rangeSet {
	return base.MergeRanges(slices.Concat(s, ranges))
}

func (s rangeSet) subtract(ranges []base.DeviceRange) (result rangeSet) {
	removed := rangeSet{}.union(ranges)
	for _, extent := range s {
		for len(removed) > 0 && removed[0].Start < extent.End {
			if extent.Start < removed[0].Start {
				result = append(result, base.DeviceRange{Start: extent.Start, End: removed[0].Start})
			}
			if extent.Start = max(extent.Start, removed[0].End); extent.IsEmpty() {
				break
			}
			removed = removed[1:]
		}
		if !extent.IsEmpty() {
			result = append(result, extent)
		}
	}
	return result
}
