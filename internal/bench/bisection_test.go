package bench

import (
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestSearchPassesRatesWhoseTailConsistsOfAllocations(t *testing.T) {
	const firstRate, allocationsPerSecond, writesPerSync = 55_000, 167, 8
	for name, test := range map[string]struct{ lowestRate, highestRate float64 }{
		"slow servers": {lowestRate: 140_000, highestRate: 300_000},
		"slow units":   {highestRate: 20_000},
	} {
		search := rateSearch{limitMilliseconds: 10, runStep: func(rate float64, _ bool) (StepResult, error) {
			step := StepResult{
				OfferedOpsPerSecond: rate, AllocationCount: allocationsPerSecond,
				SyncLatency: Latency{Count: uint64(rate / writesPerSync), P50: 2}, Verdict: VerdictTooSlow,
			}
			if rate >= test.lowestRate && rate <= test.highestRate {
				step.Verdict = VerdictPassed
			}
			return step, nil
		}}
		confirmation, err := search.findHighestRate(firstRate)
		require.NoError(t, err)
		if rate := confirmation.OfferedOpsPerSecond; rate > test.highestRate || rate < test.highestRate/searchResolution {
			t.Errorf("%s: found %v requests/s, expected about %v", name, rate, test.highestRate)
		}
	}
}
