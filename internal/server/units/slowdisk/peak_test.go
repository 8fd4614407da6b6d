package slowdisk

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// countNoisyEpochs gives both disks latencies from one log-normal distribution, each of which lasts for up to maxPhase.
func countNoisyEpochs(median time.Duration, sigma float64, maxPhase time.Duration) (handoverCount, evictionCount int) {
	random, p := rand.New(rand.NewPCG(1, 0)), newTestPair()
	var latencies [2]time.Duration
	var phaseEnds [2]time.Time
	for endTime := p.now.Add(4 * time.Hour); p.now.Before(endTime); {
		for index := range latencies {
			if !p.now.Before(phaseEnds[index]) {
				latencies[index] = min(time.Duration(float64(median)*math.Exp(sigma*random.NormFloat64())), 2*time.Second)
				phaseEnds[index] = p.now.Add(time.Duration(random.Int64N(int64(maxPhase))))
			}
		}
		wasOnProbation := p.disks[0].IsOnProbation() || p.disks[1].IsOnProbation()
		p.runUntil(pollInterval, latencies, func() bool { return false })
		if !wasOnProbation && (p.disks[0].IsOnProbation() || p.disks[1].IsOnProbation()) {
			evictionCount++
		}
		if p.needsNewEpoch(p.primaryIndex, false)() {
			p.primaryIndex, handoverCount = 1-p.primaryIndex, handoverCount+1
		}
	}
	return handoverCount, evictionCount
}

func TestEquallyNoisyDisksKeepTheirRoles(t *testing.T) {
	for _, median := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		for sigma, maxPhase := range map[float64]time.Duration{1: 4 * time.Second, 1.5: time.Second} {
			if handoverCount, evictionCount := countNoisyEpochs(median, sigma, maxPhase); handoverCount+evictionCount > 0 {
				t.Errorf("a median of %v with sigma %v caused %d handovers and %d evictions", median, sigma, handoverCount, evictionCount)
			}
		}
	}
}

func TestPeerThatHasRecoveredCountsAsFastAgain(t *testing.T) {
	const slow = 300 * time.Millisecond
	p := newTestPair()
	p.runUntil(10*time.Second, [2]time.Duration{slow, slow}, func() bool { return false })
	if elapsed := p.runUntil(time.Hour, [2]time.Duration{fast, slow}, p.needsNewEpoch(1, true)); elapsed < peakPeriod || elapsed > 2*peakPeriod+2*evictionDelay {
		t.Errorf("the eviction came after %v, expected one to two periods of %v", elapsed, peakPeriod)
	}
}
