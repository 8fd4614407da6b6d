package base

import (
	"cmp"
	"slices"
)

// MergeRanges returns the bytes of ranges, which it overwrites, as ascending ranges that are not empty and neither overlap nor touch.
func MergeRanges(ranges []DeviceRange) []DeviceRange {
	slices.SortFunc(ranges, func(a, b DeviceRange) int { return cmp.Compare(a.Start, b.Start) })
	merged := ranges[:0]
	for _, extent := range ranges {
		if last := len(merged) - 1; last >= 0 && extent.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, extent.End)
		} else if !extent.IsEmpty() {
			merged = append(merged, extent)
		}
	}
	return merged
}
