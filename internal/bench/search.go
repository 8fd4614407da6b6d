package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/workload"
)

// The defaults of SearchOptions.
const (
	DefaultSyncP99Limit = 10 * time.Millisecond
	DefaultStepDuration = 3 * time.Second
)

const (
	// maxStepWarmup bounds the warm-up of the short steps after the first.
	maxStepWarmup = 1500 * time.Millisecond
	// stepAllowance is the time that a run reserves for draining each step and collecting its statistics.
	stepAllowance = 3 * time.Second
	// minHeldFraction is the share of the offered requests that must complete in a step.
	minHeldFraction = 0.99
	// minSyncCount is the number of samples below which a p99 means little.
	minSyncCount = 400
)

// SearchOptions make a run search for the highest open-loop rate that is held
// within a sync p99. The workload's duration is that of a confirmation.
type SearchOptions struct {
	SyncP99Limit, StepDuration time.Duration
	// FirstRate is the rate of the first step. 0 selects one by the number of hosts.
	FirstRate float64
}

// SearchResult is the outcome of a search.
type SearchResult struct {
	// SavedWritesPerSecond was measured by the confirmation that passed. It is 0 if none did.
	SavedWritesPerSecond     float64      `json:"saved_writes_per_s"`
	SyncP99LimitMilliseconds float64      `json:"sync_p99_limit_ms"`
	Steps                    []StepResult `json:"steps"`
}

// Verdict says whether a step passed, or else why not.
type Verdict string

// The verdicts of a step.
const (
	VerdictPassed      Verdict = "passed"
	VerdictRateNotHeld Verdict = "rate not held"
	VerdictTooSlow     Verdict = "p99 above the limit"
	VerdictTooFewSyncs Verdict = "too few syncs"
)

// StepResult is the outcome of one step.
type StepResult struct {
	OfferedOpsPerSecond  float64 `json:"rate_ops_per_s"`
	DurationSeconds      float64 `json:"duration_s"`
	IsConfirmation       bool    `json:"is_confirmation"`
	OpsPerSecond         float64 `json:"ops_per_s"`
	SavedWritesPerSecond float64 `json:"saved_writes_per_s"`
	SyncLatency          Latency `json:"sync_latency_ms"`
	Verdict              Verdict `json:"verdict"`
}

func (s *SearchOptions) validate(w *workload.Workload) error {
	switch {
	case len(w.Events) > 0:
		return errors.New("--find-rate needs a workload without events")
	case s.SyncP99Limit <= 0 || s.StepDuration <= 0:
		return fmt.Errorf("--sync-p99-limit is %v and --step-duration is %v, expected both to be positive", s.SyncP99Limit, s.StepDuration)
	case !(s.FirstRate >= 0 && s.FirstRate <= maxSearchRate):
		return fmt.Errorf("--first-rate is %v, expected 0 to %v", s.FirstRate, maxSearchRate)
	}
	return nil
}

// extendWorkload returns w with the rate of the first step, and a duration that covers the longest search.
func (s *SearchOptions) extendWorkload(w workload.Workload) *workload.Workload {
	const firstRatePerHost = 250
	w.OpsPerSecond = s.FirstRate
	if s.FirstRate == 0 {
		w.OpsPerSecond = max(firstRatePerHost*float64(w.HostCount), 2*minSearchRate)
	}
	shortSteps := maxShortStepCount * (maxStepWarmup + s.StepDuration + stepAllowance)
	confirmations := maxConfirmationCount * ((w.Warmup + w.Duration).Duration() + stepAllowance)
	w.Duration = workload.Seconds((shortSteps + confirmations).Seconds())
	return &w
}

// searchRate runs the steps of a search. The statistics of the last one stay on the hosts.
func (r *runner) searchRate(ctx context.Context) error {
	r.searchResult = &SearchResult{SyncP99LimitMilliseconds: convertToMilliseconds(r.Search.SyncP99Limit)}
	search := rateSearch{limitMilliseconds: r.searchResult.SyncP99LimitMilliseconds, runStep: func(rate float64, isConfirmation bool) (StepResult, error) {
		return r.runStep(ctx, rate, isConfirmation)
	}}
	confirmation, err := search.findHighestRate(r.Workload.OpsPerSecond)
	r.searchResult.SavedWritesPerSecond = confirmation.SavedWritesPerSecond
	return err
}

func (r *runner) runStep(ctx context.Context, rate float64, isConfirmation bool) (StepResult, error) {
	warmup, duration := r.Workload.Warmup.Duration(), r.Search.StepDuration
	if isConfirmation {
		duration = r.requestedWorkload.Duration.Duration()
	} else if len(r.searchResult.Steps) > 0 {
		warmup = min(warmup, maxStepWarmup)
	}
	start := time.Since(r.origin) + startDelay + warmup
	step := load.Step{Period: load.Period{Start: start, End: start + duration}, OpsPerSecond: rate}
	r.period = step.Period
	if r.origin.Add(step.End).After(r.endTime) {
		return StepResult{}, fmt.Errorf("the search exceeded the %v s for which allocations and migrations were planned", r.Workload.Duration)
	}
	r.placement.update(func() { r.placement.handoffLatency = load.Histogram{} })

	var mutex sync.Mutex
	var statistics load.Statistics
	parts := []func(context.Context) error{func(ctx context.Context) error {
		return r.forEachMachine(func(_ int, machine host.Remote) error {
			share, err := machine.RunStep(ctx, step)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statistics.Add(share)
			}
			return err
		})
	}}
	if isConfirmation { // Sampling every node disturbs a short step.
		parts = append(parts, r.measureUsage, r.measureDiskSpace, r.writeProfiles)
	}
	err := forEachConcurrently(parts, func(_ int, part func(context.Context) error) error { return part(ctx) })
	if err != nil {
		return StepResult{}, err
	}
	result := judgeStep(step, &statistics, r.Search.SyncP99Limit)
	result.IsConfirmation = isConfirmation
	r.searchResult.Steps = append(r.searchResult.Steps, result)
	r.logger.Printf("%.0f requests/s for %v: %.0f/s completed, sync p50 %.2f ms, p99 %.2f ms: %s",
		rate, duration, result.OpsPerSecond, result.SyncLatency.P50, result.SyncLatency.P99, result.Verdict)
	return result, nil
}

func judgeStep(step load.Step, statistics *load.Statistics, limit time.Duration) StepResult {
	seconds := step.Duration().Seconds()
	result := StepResult{
		OfferedOpsPerSecond: step.OpsPerSecond, DurationSeconds: seconds, SyncLatency: summarizeLatency(&statistics.Sync),
		OpsPerSecond: float64(statistics.OperationCount) / seconds, SavedWritesPerSecond: float64(statistics.SavedWriteCount) / seconds,
	}
	// The number of Poisson arrivals may itself fall short by a few standard deviations.
	expectedCount := step.OpsPerSecond * seconds
	switch {
	case float64(statistics.OperationCount) < min(minHeldFraction*expectedCount, expectedCount-4*math.Sqrt(expectedCount)):
		result.Verdict = VerdictRateNotHeld
	case statistics.Sync.GetQuantile(0.99) > limit:
		result.Verdict = VerdictTooSlow
	case statistics.Sync.Count < minSyncCount:
		result.Verdict = VerdictTooFewSyncs
	default:
		result.Verdict = VerdictPassed
	}
	return result
}
