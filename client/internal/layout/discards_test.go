package layout

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func TestDiscardsAreDeferredWhileTheyAreWrittenAgain(t *testing.T) {
	var policy DiscardPolicy
	first, second := base.NewRange[base.FileOffset](0, MinDeallocationSize), base.NewRange[base.FileOffset](4*MinDeallocationSize, MinDeallocationSize)
	for range minReuseCount {
		require.Equal(t, policy.CanDefer(first), false)
		policy.RecordFree(first)
		policy.RecordUse(newBlocks(0, 1))
	}
	require.Equal(t, policy.CanDefer(first), true)
	policy.Defer(first)
	policy.Defer(second)
	require.Equal(t, policy.CanDefer(base.NewRange[base.FileOffset](0, maxDeferredSize)), false)
	policy.RecordUse(newBlocks(1, 1)) // Freeing first would now lose this write.

	require.Equal(t, policy.CheckTimeout(time.Now(), true), false)
	require.Equal(t, policy.CheckTimeout(time.Now().Add(2*reuseTimeout), true), true)
	require.Equal(t, policy.TakeDeferred(2), []base.FileRange{second})
	require.Equal(t, []bool{policy.IsDue(), policy.HasDeferred(), policy.CanDefer(first)}, []bool{false, false, false})
}

func TestCloseDefersOnlyTheLongestUnusedRanges(t *testing.T) {
	var policy DiscardPolicy
	var ranges []base.FileRange
	for index, length := range []uint64{1, 3, 1, 2} {
		ranges = append(ranges, base.NewRange(base.FileOffset(index)*8*MinDeallocationSize, length*MinDeallocationSize))
		policy.RecordUnused(base.Extent{Range: ranges[index], State: base.ReadWriteData})
	}
	policy.DeferUnused(2)
	if actual, expected := policy.TakeDeferred(len(ranges)), []base.FileRange{ranges[1], ranges[3]}; !slices.Equal(actual, expected) {
		t.Errorf("the deferred ranges are %v, expected %v", actual, expected)
	}
}
