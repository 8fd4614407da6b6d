package fairness

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

func TestOnlyAnotherFlowsRecentSmallFlushMakesANeighbor(t *testing.T) {
	var tracker Tracker
	first, second, startTime := tracker.NewFlow(), tracker.NewFlow(), time.Now()
	listResults := func(delay time.Duration) [2]bool {
		return [2]bool{first.HasNeighbor(startTime.Add(delay)), second.HasNeighbor(startTime.Add(delay))}
	}
	require.Equal(t, listResults(0), [2]bool{false, false})
	first.RecordSmallFlush(startTime)
	require.Equal(t, listResults(0), [2]bool{false, true})

	for range 2 {
		second.RecordSmallFlush(startTime.Add(NeighborTimeout / 2))
	}
	require.Equal(t, listResults(NeighborTimeout/2), [2]bool{true, true})
	require.Equal(t, listResults(NeighborTimeout), [2]bool{true, false})
}
