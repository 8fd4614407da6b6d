package fairshare

import (
	"testing"
	"testing/synctest"
	"time"
)

const maxOutstandingSize = 16 << 20

// runFlood sends for duration through a queue with a flush latency of 4 ms and 256 MiB/s.
// It returns the most that was outstanding in the last second. neighbor may be nil.
func runFlood(flood, neighbor *Flow, neighborDivisor int, duration time.Duration) (peakSize int) {
	const requestSize = 64 << 10
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		size := 0
		for ; size < maxOutstandingSize && !flood.MustDrain(size); size += requestSize {
			flood.Add(requestSize)
			if neighbor != nil {
				neighbor.Add(requestSize / neighborDivisor)
			}
		}
		if time.Until(endTime) < time.Second {
			peakSize = max(peakSize, size)
		}
		time.Sleep(4*time.Millisecond + time.Duration(size)*time.Second/(256<<20))
	}
	return peakSize
}

func TestOnlyAFloodBesideALightFlowIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var arbiter Arbiter
		flood, neighbor := arbiter.NewFlow(), arbiter.NewFlow()
		for _, step := range []struct {
			name             string
			neighbor         *Flow
			neighborDivisor  int
			minimum, maximum int
		}{
			{"alone", nil, 0, maxOutstandingSize, maxOutstandingSize},
			{"light neighbor", &neighbor, 100, minWindow + 1, 1 << 20},
			{"idle neighbor", nil, 0, maxOutstandingSize, maxOutstandingSize},
			{"returning neighbor", &neighbor, 100, minWindow + 1, 1 << 20},
			{"heavy neighbor", &neighbor, 2, maxOutstandingSize, maxOutstandingSize},
		} {
			peakSize := runFlood(&flood, step.neighbor, step.neighborDivisor, 2*idleTimeout)
			if peakSize < step.minimum || peakSize > step.maximum {
				t.Errorf("%s: %d bytes were outstanding, expected %d to %d", step.name, peakSize, step.minimum, step.maximum)
			}
		}
	})
}

func BenchmarkUncontendedRequest(b *testing.B) {
	flow := new(Arbiter).NewFlow()
	for b.Loop() {
		flow.MustDrain(32 << 10)
		flow.Add(4096)
	}
}
