package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

func TestSearchConfirmsTheHighestRate(t *testing.T) {
	for name, test := range map[string]struct {
		shortLimit, longLimit, lowest float64
		stalledStepNumber             int
	}{
		"above the first rate":    {shortLimit: 630_000, longLimit: 630_000, lowest: 600_000},
		"below the first rate":    {shortLimit: 9000, longLimit: 9000, lowest: 8500},
		"after one stall":         {shortLimit: 630_000, longLimit: 630_000, lowest: 600_000, stalledStepNumber: 2},
		"lower in a long run":     {shortLimit: 630_000, longLimit: 560_000, lowest: 500_000},
		"never in a long run":     {shortLimit: 630_000},
		"never in a short period": {longLimit: 1},
	} {
		stepCount := 0
		search := rateSearch{limitMilliseconds: 10, runStep: func(rate float64, isConfirmation bool) (StepResult, error) {
			stepCount++
			if rate > test.shortLimit || isConfirmation && rate > test.longLimit || stepCount == test.stalledStepNumber {
				return StepResult{SavedWritesPerSecond: rate, Verdict: VerdictTooSlow, SyncLatency: Latency{P99: 20}}, nil
			}
			return StepResult{SavedWritesPerSecond: rate, IsConfirmation: isConfirmation, Verdict: VerdictPassed}, nil
		}}
		result, err := search.findHighestRate(55_000)
		require.NoError(t, err)
		if rate := result.SavedWritesPerSecond; rate < test.lowest || rate > test.longLimit || result.IsConfirmation != (test.lowest > 0) {
			t.Errorf("%s: the result is %+v, expected a confirmation of %v to %v", name, result, test.lowest, test.longLimit)
		}
		if stepCount > maxShortStepCount+maxConfirmationCount {
			t.Errorf("%s: the search took %d steps", name, stepCount)
		}
	}
}

func TestStepPassesOnlyAtItsRateAndWithinTheLimit(t *testing.T) {
	for _, test := range []struct {
		operationCount, fastSyncCount, slowSyncCount int
		expected                                     Verdict
	}{
		{990_000, 990, 10, VerdictPassed},
		{989_000, 1000, 0, VerdictRateNotHeld},
		{1_000_000, 989, 11, VerdictTooSlow},
		{1_000_000, 399, 0, VerdictTooFewSyncs},
	} {
		statistics := load.Statistics{OperationCount: uint64(test.operationCount)}
		for range test.fastSyncCount {
			statistics.Sync.Record(9 * time.Millisecond)
		}
		for range test.slowSyncCount {
			statistics.Sync.Record(10*time.Millisecond + 1)
		}
		step := load.Step{Period: load.Period{Start: time.Second, End: 3 * time.Second}, OpsPerSecond: 500_000}
		if verdict := judgeStep(step, &statistics, DefaultSyncP99Limit).Verdict; verdict != test.expected {
			t.Errorf("%+v gave the verdict %q", test, verdict)
		}
	}
}

// The cap on each image bounds the rate, so the test does not depend on the machine's speed.
func TestSearchRunsItsStepsOnOneCluster(t *testing.T) {
	const maxRate = 12 * 200
	options := newTestOptions(t, "max_image_ops_per_s=200", "sync_every_writes=1", "migrations_per_hour=3600", "duration_s=0.5")
	options.Machine.Binary, options.UnitEngine, options.UnitReplicaCount = testcluster.BuildBinary(t), store.EngineLog, 1
	options.Search = &SearchOptions{SyncP99Limit: time.Minute, StepDuration: 500 * time.Millisecond}
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	search := result.Search
	last := search.Steps[len(search.Steps)-1]
	if search.SavedWritesPerSecond > 1.2*maxRate || (search.SavedWritesPerSecond > 0) != (last.IsConfirmation && last.Verdict == VerdictPassed) {
		t.Errorf("the search gave %+v, expected a confirmed rate of at most %d", search, maxRate)
	}
	hasRequests := slices.ContainsFunc(search.Steps, func(step StepResult) bool { return step.OpsPerSecond > 0 }) // One step may fall into a stall.
	if result.OpsPerSecond != last.OpsPerSecond || !hasRequests || result.VerifiedSectorCount == 0 {
		t.Errorf("the result has %v requests/s and %d verified sectors, and its last step is %+v", result.OpsPerSecond, result.VerifiedSectorCount, last)
	}
}
