// Package fairshare keeps a flood from delaying the other users of a queue that serves in order.
//
// A flush waits for every write that was queued before it, in a session and in a unit's log. No
// scheduler can reorder them there, so a flood is held back before it enters: beside a much
// lighter flow it proceeds in rounds, each of one window. See journal/isolation.md.
//
// A flow that has less than floodSize outstanding costs an addition and a comparison per request.
package fairshare

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// floodSize is the outstanding data from which a flow is compared with the others.
	floodSize = 3 << 20
	// floodFactor is by how much the rate of a flood exceeds the lower quartile of the rates.
	floodFactor = 8
	// sampleInterval is the shortest time over which rates are measured.
	sampleInterval = 50 * time.Millisecond
	// idleTimeout is how long a flow without requests still counts.
	idleTimeout = 3 * time.Second

	// A window is the most data with which a round takes at most maxSlowdown
	// times as long as with minWindow. Each probeInterval-th round measures the latter.
	minWindow     = 256 << 10
	maxSlowdown   = 1.25
	probeInterval = 8
)

// Arbiter compares the rates of its flows. The zero value has none. It is safe for concurrent use.
type Arbiter struct {
	mutex      sync.Mutex
	samples    []sample
	sampleTime time.Time
}

// usage is the part of a Flow that its Arbiter accesses.
type usage struct {
	size         atomic.Int64 // Since the last sample.
	isRegistered atomic.Bool
	isFlood      atomic.Bool
}

type sample struct {
	usage      *usage
	size       int64
	activeTime time.Time // The flow has had a request at or after it.
}

func (a *Arbiter) register(u *usage) {
	a.updateSamples(time.Now())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	u.isRegistered.Store(true)
	a.samples = append(a.samples, sample{usage: u, activeTime: time.Now()})
}

// updateSamples classifies the flows and drops the idle ones, at most once per sampleInterval.
func (a *Arbiter) updateSamples(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Sub(a.sampleTime) < sampleInterval {
		return
	}
	var active []sample
	var sizes []int64
	for _, s := range a.samples {
		s.size = s.usage.size.Swap(0)
		if s.size > 0 && s.activeTime.Before(a.sampleTime) {
			s.activeTime = a.sampleTime
		}
		if now.Sub(s.activeTime) > idleTimeout {
			s.usage.isFlood.Store(false)
			s.usage.isRegistered.Store(false)
		} else {
			active, sizes = append(active, s), append(sizes, s.size)
		}
	}
	slices.Sort(sizes)
	for _, s := range active {
		s.usage.isFlood.Store(s.size > floodFactor*sizes[(len(sizes)-1)/4])
	}
	a.samples, a.sampleTime = active, now
}

type phase uint8

const (
	phaseUnlimited phase = iota
	phaseFilling         // The round's window is not full.
	phaseDraining        // The round ends once nothing is outstanding.
)

// Flow is one user of the queue. It is not safe for concurrent use.
type Flow struct {
	arbiter *Arbiter
	usage   *usage

	phase                phase
	window, roundCount   int
	startTime, drainTime time.Time     // Of the round and its phaseDraining.
	probeDuration        time.Duration // The smoothed duration of a round of minWindow.
}

// NewFlow returns a flow, which needs no closing.
func (a *Arbiter) NewFlow() Flow { return Flow{arbiter: a, usage: new(usage)} }

// Add counts size bytes that enter the queue.
func (f *Flow) Add(size int) {
	if !f.usage.isRegistered.Load() {
		f.arbiter.register(f.usage)
	}
	f.usage.size.Add(int64(size))
}

// MustDrain reports whether a flow with outstandingSize bytes in the queue has to
// flush them, and add nothing until they have left. It is false for a size of 0.
func (f *Flow) MustDrain(outstandingSize int) bool {
	return (f.phase != phaseUnlimited || outstandingSize >= floodSize) && f.advanceRound(outstandingSize)
}

func (f *Flow) advanceRound(outstandingSize int) (isDraining bool) {
	switch {
	case f.phase == phaseUnlimited:
		now := time.Now()
		f.arbiter.updateSamples(now)
		if f.usage.isFlood.Load() {
			f.phase, f.window, f.roundCount, f.startTime, f.drainTime = phaseDraining, minWindow, 0, now, now
		}
	case f.phase == phaseFilling && (outstandingSize >= f.window || f.isProbing() && outstandingSize >= minWindow):
		f.phase, f.drainTime = phaseDraining, time.Now()
	case f.phase == phaseDraining && outstandingSize == 0:
		f.endRound(time.Now())
	}
	return f.phase == phaseDraining
}

// isProbing is false for round 0, which drains what the flow had queued before.
func (f *Flow) isProbing() bool { return f.roundCount%probeInterval == 1 }

func (f *Flow) endRound(now time.Time) {
	switch duration := now.Sub(f.startTime); {
	case f.roundCount <= 1:
		f.probeDuration = duration
	case f.isProbing():
		f.probeDuration += (min(duration, 2*f.probeDuration) - f.probeDuration) / 4
	case float64(duration) > maxSlowdown*float64(f.probeDuration):
		f.window = max(f.window-f.window/4, minWindow)
	default:
		f.window = min(f.window+f.window/8, floodSize)
	}
	f.arbiter.updateSamples(now)
	// A flow that is slow to fill its window has no backlog.
	if !f.usage.isFlood.Load() || f.drainTime.Sub(f.startTime) > sampleInterval {
		f.phase = phaseUnlimited
	} else {
		f.phase, f.roundCount, f.startTime = phaseFilling, f.roundCount+1, now
	}
}
