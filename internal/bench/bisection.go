package bench

import "math"

const (
	minSearchRate, maxSearchRate = 1000, 1e9
	// searchResolution is the ratio of a failed to a passed rate at which the bisection ends.
	searchResolution = 1.05

	// Above maxAllocatingSyncFraction, a p99 can be that of the layout commits and of the syncs queued behind them.
	maxAllocatingSyncFraction = 0.005

	maxShortStepCount    = 24
	maxConfirmationCount = 5
)

// rateSearch chooses the rates of a search. Short steps only steer it: its result is always one whole confirmation.
type rateSearch struct {
	runStep           func(rate float64, isConfirmation bool) (StepResult, error)
	limitMilliseconds float64
	shortStepCount    int
}

// findHighestRate returns the confirmation that passed, or the zero value if none did.
func (s *rateSearch) findHighestRate(firstRate float64) (StepResult, error) {
	rate, err := s.bisectRates(firstRate)
	if err != nil || rate == 0 {
		return StepResult{}, err
	}
	// Each failure doubles the reduction, and no rate gets a second confirmation.
	for count, reduction := 0, 0.05; count < maxConfirmationCount; count, reduction = count+1, 2*reduction {
		confirmation, err := s.runStep(rate, true)
		if err != nil || confirmation.Verdict == VerdictPassed {
			return confirmation, err
		}
		rate = roundRate(rate * (1 - reduction))
	}
	return StepResult{}, nil
}

// bisectRates doubles or halves rate until the limit lies between two steps, and narrows that interval.
// It returns the highest rate that passed, or 0.
func (s *rateSearch) bisectRates(rate float64) (passedRate float64, err error) {
	failedRate := math.Inf(1)
	for isFirst := true; s.shortStepCount < maxShortStepCount; isFirst = false {
		step, err := s.tryRate(rate)
		if err == nil && isFirst {
			rate, step, err = s.tryHigherRates(rate, step)
		}
		if err != nil {
			return 0, err
		}
		if step.Verdict == VerdictPassed {
			passedRate = rate
		} else {
			failedRate = rate
		}
		switch {
		case failedRate <= searchResolution*passedRate, failedRate < 2*minSearchRate && passedRate == 0, passedRate > maxSearchRate/2:
			return passedRate, nil
		case passedRate == 0:
			rate = roundRate(rate / 2)
		case math.IsInf(failedRate, 1):
			rate = roundRate(rate * 2)
		default:
			rate = roundRate(math.Sqrt(passedRate * failedRate))
		}
	}
	return passedRate, nil
}

// tryHigherRates doubles a rate whose tail may consist of the syncs that commit an allocation. Their number per second
// is fixed, so the p99 can fall as the rate rises. It returns the first higher rate that passes, or else its arguments.
func (s *rateSearch) tryHigherRates(firstRate float64, firstStep StepResult) (rate float64, step StepResult, err error) {
	rate, step = firstRate, firstStep
	for s.isTailFailure(step) && float64(step.AllocationCount) > maxAllocatingSyncFraction*float64(step.SyncLatency.Count) && s.shortStepCount < maxShortStepCount/3 {
		rate = roundRate(2 * rate)
		step, err = s.tryRate(rate)
		if err != nil || step.Verdict == VerdictPassed {
			return rate, step, err
		}
	}
	return firstRate, firstStep, nil
}

// tryRate repeats a step once if only its tail was too slow, because one stall would otherwise bound the rest of the search.
func (s *rateSearch) tryRate(rate float64) (StepResult, error) {
	s.shortStepCount++
	step, err := s.runStep(rate, false)
	if err == nil && s.isTailFailure(step) && s.shortStepCount < maxShortStepCount {
		s.shortStepCount++
		step, err = s.runStep(rate, false)
	}
	return step, err
}

func (s *rateSearch) isTailFailure(step StepResult) bool {
	return step.Verdict == VerdictTooSlow && step.SyncLatency.P50 <= s.limitMilliseconds
}

// roundRate keeps three significant digits.
func roundRate(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return math.Round(rate/unit) * unit
}
