package load

import (
	"time"

	"github.com/fencefs/fencefs/internal/bench/workload"
)

// Period is a measured period. Its times count from the end of the run's first warm-up.
type Period struct{ Start, End time.Duration }

// Duration returns the length of p.
func (p Period) Duration() time.Duration { return p.End - p.Start }

// Step is an open-loop run inside a run. Its warm-up lasts from when it reaches a host until Start.
type Step struct {
	Period
	OpsPerSecond float64
}

// StartStep replaces the rate and the measured period, and clears the statistics. Arrivals that
// earlier steps left unissued are dropped. The channel is closed once step has ended and every request has completed.
func (e *Engine) StartStep(step Step) <-chan struct{} {
	drained, stepWorkload := make(chan struct{}), *e.workload
	stepWorkload.OpsPerSecond = step.OpsPerSecond
	imageRates := stepWorkload.ComputeImageRates()
	e.postCommand(func() {
		e.imageRates, e.stepDrained, *e.statistics = imageRates, drained, Statistics{}
		e.setPeriod(step.Period)
		e.schedule.entries = e.schedule.entries[:0]
		for _, s := range e.streams {
			s.isScheduled = false
			e.restartArrivals(s)
		}
		e.scanStreams()
	})
	return drained
}

func (e *Engine) setPeriod(period Period) {
	e.period, e.timelineInterval = period, GetTimelineInterval(period.Duration())
}

// getStepEnd returns when the current step ends, or Never if there is none or that time has passed.
func (e *Engine) getStepEnd() time.Duration {
	if e.stepDrained == nil || e.now >= e.period.End {
		return workload.Never
	}
	return e.period.End
}

func (e *Engine) reportDrainedStep() {
	if e.stepDrained != nil && e.now >= e.period.End && e.outstandingCount == 0 {
		close(e.stepDrained)
		e.stepDrained = nil
	}
}
