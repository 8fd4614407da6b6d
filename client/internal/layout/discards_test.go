package layout

import (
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
