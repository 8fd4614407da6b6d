package metadata

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawRangeSet(t *rapid.T, label string) (set RangeSet) {
	for _, first := range rapid.SliceOfN(rapid.IntRange(0, 40), 0, 10).Draw(t, label) {
		set = set.Add(newBlockRange(first, first+1+first%3))
	}
	return set
}

func TestUnionAndDifferenceMatchAddAndSubtract(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := drawRangeSet(t, "left"), drawRangeSet(t, "right")
		union, difference := left, left
		for _, r := range right {
			union, difference = union.Add(r), difference.Subtract(r)
		}
		if !slices.Equal(left.Union(right), union) || !slices.Equal(left.Difference(right), difference) {
			t.Fatalf("union %v and difference %v, expected %v and %v", left.Union(right), left.Difference(right), union, difference)
		}
	})
}
