package throttle

import (
	"math"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// loadTimeConstant is far longer than a relocation takes, so that balancing does not chase bursts (journal/load-balancing.md).
const loadTimeConstant = 6 * time.Hour

// Meter computes the long-term load of an image: an exponentially weighted
// mean that is unbiased from the first sample on. The zero value has no samples.
type Meter struct {
	lastTotal         int64
	requests, seconds float64 // Both decay.
}

// AddSample takes the totals since the first sample began, and the time since the last one.
func (m *Meter) AddSample(requestCount, byteCount int64, elapsed time.Duration) {
	total, decay := requestCount+byteCount/base.LoadRequestSize, math.Exp(-elapsed.Seconds()/loadTimeConstant.Seconds())
	m.requests = m.requests*decay + float64(total-m.lastTotal)
	m.seconds = m.seconds*decay + elapsed.Seconds()
	m.lastTotal = total
}

// GetLoad returns the mean.
func (m *Meter) GetLoad() base.Load { return base.Load(math.Round(m.requests / max(m.seconds, 1))) }
