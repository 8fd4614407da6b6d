package bench

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Phase is the timing of one phase of a run. All times count from its start.
type Phase struct {
	Name            string    `json:"name"`
	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_s"`
	// HostsFinished is nil if the phase sent no command to a host.
	HostsFinished *FinishTimes `json:"hosts_finished_s,omitempty"`
}

// FinishTimes says when half, 90% and all of the hosts had completed their last command of a phase.
type FinishTimes struct {
	P50           float64 `json:"p50"`
	P90           float64 `json:"p90"`
	Max           float64 `json:"max"`
	LastHostIndex int     `json:"last_host"`
}

// phaseTimer divides a run into consecutive phases.
type phaseTimer struct {
	mutex  sync.Mutex
	phases []Phase
	// finishSeconds belongs to the last phase, and is indexed by host.
	finishSeconds map[int]float64
}

func (p *phaseTimer) startPhase(name string, now time.Time) {
	phases := p.listPhases(now)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.phases, p.finishSeconds = append(phases, Phase{Name: name, StartTime: now}), map[int]float64{}
}

func (p *phaseTimer) recordCommand(hostIndex int, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishSeconds[hostIndex] = now.Sub(p.phases[len(p.phases)-1].StartTime).Seconds()
}

// listPhases returns the phases, the last of which ends now.
func (p *phaseTimer) listPhases(now time.Time) []Phase {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	phases := slices.Clone(p.phases)
	if len(phases) > 0 {
		last := &phases[len(phases)-1]
		last.DurationSeconds, last.HostsFinished = now.Sub(last.StartTime).Seconds(), summarizeFinishTimes(p.finishSeconds)
	}
	return phases
}

func summarizeFinishTimes(finishSeconds map[int]float64) *FinishTimes {
	if len(finishSeconds) == 0 {
		return nil
	}
	sorted := slices.Sorted(maps.Values(finishSeconds))
	getPercentile := func(percent int) float64 { return sorted[(len(sorted)*percent+99)/100-1] }
	times := &FinishTimes{P50: getPercentile(50), P90: getPercentile(90), Max: getPercentile(100)}
	for hostIndex, seconds := range finishSeconds {
		if seconds == times.Max {
			times.LastHostIndex = max(times.LastHostIndex, hostIndex)
		}
	}
	return times
}

// startPhase ends the current phase, and logs the next.
func (r *runner) startPhase(name, format string, arguments ...any) {
	r.phases.startPhase(name, time.Now())
	r.logger.Printf(format, arguments...)
}
