package slowdisk

import (
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	minWindow = time.Second
	// maxWindow discards the time in which a replica was silent.
	maxWindow = 3 * time.Second
	// idleTimeout is the time without a flush after which a latency is forgotten.
	idleTimeout = time.Minute
)

// Reading is what a process has reported at Time.
type Reading struct {
	Time      time.Time
	ProcessID uint64
	Flushes   control.FlushTimes
}

// Meter turns readings into a latency for each window of about a second. The zero value has none.
type Meter struct {
	windowStart Reading
	latency     time.Duration
	latencyTime time.Time
}

// AddReading returns the next state, and the length of the window that reading ends, or 0 if it gives no new latency.
func (m Meter) AddReading(reading Reading) (_ Meter, window time.Duration) {
	start := m.windowStart
	window = reading.Time.Sub(start.Time)
	isContinuous := reading.ProcessID == start.ProcessID && window <= maxWindow && reading.Flushes.Count >= start.Flushes.Count
	if isContinuous && window < minWindow {
		return m, 0
	}
	m.windowStart = reading
	count := time.Duration(reading.Flushes.Count - start.Flushes.Count)
	if !isContinuous || count == 0 && reading.Flushes.Pending <= verySlowLatency { // A flush that has just begun proves nothing.
		return m, 0
	}
	m.latency, m.latencyTime = max((reading.Flushes.Total-start.Flushes.Total)/max(count, 1), reading.Flushes.Pending), reading.Time
	return m, window
}

// GetLatency returns the mean of the last window with a flush, or the age of an older flush that was still in progress.
func (m Meter) GetLatency(now time.Time) (latency time.Duration, isKnown bool) {
	if now.Sub(m.latencyTime) > idleTimeout {
		return 0, false
	}
	return m.latency, true
}
