package slowdisk

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	pollInterval = 200 * time.Millisecond
	idle         = -1
	fast         = time.Millisecond
)

// testPair flushes continuously on two disks, of which the first is the primary.
type testPair struct {
	now          time.Time
	disks        [2]Disk
	flushes      [2]control.FlushTimes
	primaryIndex int
}

func newTestPair() *testPair { return &testPair{now: time.Unix(1<<30, 0)} }

// runUntil returns how long isDone took to hold, or limit.
func (p *testPair) runUntil(limit time.Duration, latencies [2]time.Duration, isDone func() bool) (elapsed time.Duration) {
	for ; elapsed < limit && !isDone(); elapsed += pollInterval {
		p.now = p.now.Add(pollInterval)
		for index, latency := range latencies {
			flushes := &p.flushes[index]
			if flushes.Pending += pollInterval; latency == idle {
				flushes.Pending = 0
			} else {
				count := flushes.Pending / latency
				*flushes = control.FlushTimes{Count: flushes.Count + uint64(count), Total: flushes.Total + count*latency, Pending: flushes.Pending % latency}
			}
			observation := Observation{Reading: Reading{p.now, 1, *flushes}, IsHung: flushes.Pending >= 8*time.Second, IsPrimary: index == p.primaryIndex, IsInSync: true}
			p.disks[index] = p.disks[index].Observe(observation, p.disks[1-index])
		}
	}
	return elapsed
}

func (p *testPair) needsNewEpoch(index int, mayEvict bool) func() bool {
	return func() bool { return p.disks[index].NeedsNewEpoch(p.now, index == p.primaryIndex, mayEvict) }
}

func requireNear(t *testing.T, event string, actual, expected time.Duration) {
	t.Helper()
	if actual < expected-time.Second || actual > expected+1500*time.Millisecond {
		t.Errorf("%s came after %v, expected about %v", event, actual, expected)
	}
}

func TestDelays(t *testing.T) {
	const never, millisecond = time.Minute, time.Millisecond
	for name, test := range map[string]struct {
		latency, peerLatency                         time.Duration
		naming, handover, eviction, unpermittedEpoch time.Duration
	}{
		"healthy":                {19 * millisecond, fast, never, never, never, never},
		"below the peer factor":  {90 * millisecond, 20 * millisecond, never, never, never, never},
		"lagging":                {90 * millisecond, fast, namingDelay, handoverDelay, never, never},
		"very slow":              {300 * millisecond, fast, namingDelay, handoverDelay, evictionDelay, never},
		"longer than one window": {3 * time.Second, fast, namingDelay, handoverDelay, evictionDelay, never},
		"hung":                   {time.Hour, fast, namingDelay, handoverDelay, 8 * time.Second, 8 * time.Second},
		"overload":               {900 * millisecond, 200 * millisecond, namingDelay, never, never, never},
		"unmirrored":             {110 * millisecond, idle, namingDelay, never, never, never},
		"unmirrored hard disk":   {50 * millisecond, idle, never, never, never, never},
	} {
		t.Run(name, func(t *testing.T) {
			measure := func(primaryIndex int, newCondition func(*testPair) func() bool) time.Duration {
				p := newTestPair()
				p.primaryIndex = primaryIndex
				p.runUntil(2*time.Second, [2]time.Duration{fast, min(fast, test.peerLatency)}, func() bool { return false })
				return p.runUntil(never, [2]time.Duration{test.latency, test.peerLatency}, newCondition(p))
			}
			requireNear(t, "the naming", measure(0, func(p *testPair) func() bool { return func() bool { return p.disks[0].IsSlow() } }), test.naming)
			requireNear(t, "the handover", measure(0, func(p *testPair) func() bool { return p.needsNewEpoch(0, false) }), test.handover)
			requireNear(t, "the eviction", measure(1, func(p *testPair) func() bool { return p.needsNewEpoch(0, true) }), test.eviction)
			requireNear(t, "an epoch without permission", measure(1, func(p *testPair) func() bool { return p.needsNewEpoch(0, false) }), test.unpermittedEpoch)
		})
	}
}

func TestProbationDoublesAndNeedsFastFlushes(t *testing.T) {
	p, slowLatencies := newTestPair(), [2]time.Duration{fast, 300 * time.Millisecond}
	hasPassed := func() bool { return !p.disks[1].IsOnProbation() }
	for expected := firstProbation; expected <= 8*firstProbation; expected *= 2 {
		p.runUntil(time.Minute, slowLatencies, p.needsNewEpoch(1, true))
		requireNear(t, "the end of a probation on the slow disk", p.runUntil(time.Minute, slowLatencies, hasPassed), time.Minute)
		p.runUntil(expected/2, [2]time.Duration{fast, fast}, hasPassed)
		p.runUntil(2*time.Second, slowLatencies, hasPassed)
		requireNear(t, "the end of the probation", p.runUntil(time.Hour, [2]time.Duration{fast, fast}, hasPassed), expected)
	}
}

func TestBriefStallsAndIdleTimeEvictNobody(t *testing.T) {
	p := newTestPair()
	for range 20 {
		for _, latency := range []time.Duration{time.Second, fast, time.Second, idle} {
			if p.runUntil(3*time.Second, [2]time.Duration{fast, latency}, p.needsNewEpoch(1, true)) < 3*time.Second {
				t.Fatalf("the disk %+v was evicted", p.disks[1])
			}
		}
	}
	requireNear(t, "the end of the warning", p.runUntil(time.Hour, [2]time.Duration{idle, idle}, func() bool { return !p.disks[1].IsSlow() }), idleTimeout-2*time.Second)
}

func TestLoadThatFollowsThePrimaryCausesFewHandovers(t *testing.T) {
	p, handoverCount := newTestPair(), 0
	for remaining := time.Hour; remaining > 0; handoverCount++ {
		latencies := [2]time.Duration{fast, fast}
		latencies[p.primaryIndex] = 50 * time.Millisecond
		remaining -= p.runUntil(remaining, latencies, p.needsNewEpoch(p.primaryIndex, true))
		p.primaryIndex = 1 - p.primaryIndex
	}
	if handoverCount < 4 || handoverCount > 14 {
		t.Errorf("%d handovers in an hour, expected 4 to 14", handoverCount)
	}
}

func TestOnlyVerySlowPrimaryIsOnProbationAfterItsHandover(t *testing.T) {
	for latency, isExpected := range map[time.Duration]bool{50 * time.Millisecond: false, 300 * time.Millisecond: true} {
		p := newTestPair()
		p.runUntil(time.Minute, [2]time.Duration{latency, fast}, p.needsNewEpoch(0, true))
		p.primaryIndex = 1
		p.runUntil(pollInterval, [2]time.Duration{idle, fast}, func() bool { return false })
		if actual := p.disks[0].IsOnProbation(); actual != isExpected {
			t.Errorf("IsOnProbation is %t at a latency of %v", actual, latency)
		}
	}
}

func TestHangWithoutARecentFlushBeginsOneProbation(t *testing.T) {
	p := newTestPair()
	for range 20 {
		p.now = p.now.Add(pollInterval)
		p.disks[1] = p.disks[1].Observe(Observation{Reading: Reading{Time: p.now, ProcessID: 1}, IsHung: true, IsInSync: true}, p.disks[0])
	}
	requireNear(t, "the end of the probation", p.runUntil(time.Hour, [2]time.Duration{fast, fast}, func() bool { return !p.disks[1].IsOnProbation() }), firstProbation)
}
