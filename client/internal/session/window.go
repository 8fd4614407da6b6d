package session

import "time"

const (
	// pacedTransferSize bytes take a unit less time than a small sync. So many bytes of a paced file may be queued.
	pacedTransferSize = 128 << 10
	// minPacedBytesPerSecond widens the window where rounds take long. It bounds the time in which a file saves its retained writes.
	minPacedBytesPerSecond = 128 << 20
	// baseIntervalRoundTrips is the time between two samples of the base latency. Each takes up to two round trips.
	baseIntervalRoundTrips = 16
)

// window limits the bytes that a paced file has in flight. Only those that wait in a queue delay a neighbor: by
// Little's law, size × (1 - baseLatency/latency). The size converges to where that is pacedTransferSize, as in TCP Vegas.
// So it follows the round trip, and the bandwidth that other files leave. Its zero value starts with a sample of the base.
type window struct {
	extraSize float64 // The size beyond pacedTransferSize.
	minSize   int
	// latency is the moving average of all rounds, and baseLatency that of the rounds which had no more than one transfer in flight.
	latency, baseLatency time.Duration
	baseSampleTime       time.Time
}

// getSize returns the limit on the bytes in flight.
func (w *window) getSize(now time.Time) int {
	if now.Sub(w.baseSampleTime) >= baseIntervalRoundTrips*w.latency {
		return pacedTransferSize
	}
	return max(w.minSize, pacedTransferSize+int(w.extraSize))
}

// recordLatency adds a sample. isBase says that the file had at most one transfer in flight.
func (w *window) recordLatency(now time.Time, latency time.Duration, isBase bool) {
	latency = max(latency, time.Microsecond)
	if w.latency == 0 {
		w.latency, w.baseLatency = latency, latency
	}
	w.latency += (latency - w.latency) / 4
	if isBase {
		w.baseLatency += (latency - w.baseLatency) / 2
		w.baseSampleTime = now
	}
	w.baseLatency = min(w.baseLatency, w.latency)
	w.minSize = int(latency.Seconds() * minPacedBytesPerSecond)
}

// adjustSize follows a round of roundSize bytes for which other commands have waited. The rounds of one window together reach the target.
func (w *window) adjustSize(roundSize int) {
	size := pacedTransferSize + w.extraSize
	target := size * float64(w.baseLatency) / float64(w.latency)
	w.extraSize += (target - w.extraSize) * min(1, float64(roundSize)/size)
}
