package bench

import "math"

const (
	minSearchRate, maxSearchRate = 1000, 1e9
	// searchResolution is the ratio of a failed to a passed rate at which the bisection ends.
	searchResolution = 1.05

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
	for s.shortStepCount < maxShortStepCount {
		hasPassed, err := s.tryRate(rate)
		if err != nil {
			return 0, err
		}
		if hasPassed {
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

// tryRate repeats a step once if only its tail was too slow, because one stall would otherwise bound the rest of the search.
func (s *rateSearch) tryRate(rate float64) (hasPassed bool, err error) {
	s.shortStepCount++
	step, err := s.runStep(rate, false)
	isTailFailure := step.Verdict == VerdictTooSlow && step.SyncLatency.P50 <= s.limitMilliseconds
	if err == nil && isTailFailure && s.shortStepCount < maxShortStepCount {
		s.shortStepCount++
		step, err = s.runStep(rate, false)
	}
	return step.Verdict == VerdictPassed, err
}

// roundRate keeps three significant digits.
func roundRate(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return math.Round(rate/unit) * unit
}
