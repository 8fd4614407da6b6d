// Package slowdisk decides, from the flush latencies of a unit's replicas, which disk is slow and what follows.
// It does no I/O and reads no clock. docs/mirroring.md has the rules.
//
// Only a disk that is much slower than its peer's, now and at that one's recent peak, is acted on. Overload slows both.
package slowdisk

import (
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	// laggingLatency is the latency above which a disk lags, if it also takes peerFactor times as long as its peer.
	// It is very slow if it lags above verySlowLatency.
	laggingLatency  = 20 * time.Millisecond
	verySlowLatency = 100 * time.Millisecond
	peerFactor      = 5

	// Each delay counts only windows with a flush.
	namingDelay   = 3 * time.Second
	handoverDelay = 5 * time.Second
	evictionDelay = 10 * time.Second

	firstProbation = 5 * time.Second
	// firstHandoverBackoff keeps a load that slows whichever replica is the primary from moving that role to and fro.
	firstHandoverBackoff = time.Minute
	maxDoublingCount     = 7
	backoffResetTime     = 24 * time.Hour
)

// backoff counts the repetitions of an event.
type backoff struct {
	doublingCount int
	lastTime      time.Time
}

func (b backoff) addEvent(now time.Time) backoff {
	if now.Sub(b.lastTime) > backoffResetTime {
		return backoff{lastTime: now}
	}
	return backoff{min(b.doublingCount+1, maxDoublingCount), now}
}

// Disk is the history of one replica's disk. The zero value is a healthy one.
type Disk struct {
	meter, peerMeter Meter
	peak             peak
	isHung           bool
	wasPrimary       bool
	// slowTime rises in each slow window and falls in each other, so that a warning does not flap.
	slowTime time.Duration
	// laggingTime and verySlowTime are the lengths of the current runs of such windows.
	laggingTime, verySlowTime time.Duration
	// remainingProbation is how long the disk must still flush without being very slow.
	remainingProbation    time.Duration
	probations, handovers backoff
}

// Observation is one status of a replica, with its role.
type Observation struct {
	Reading
	IsHung, IsPrimary, IsInSync bool
	// PeerFlushes are a primary's waits for its secondary.
	PeerFlushes control.FlushTimes
}

// Observe returns the history after observation. peer is zero for a unit without a mirror.
func (d Disk) Observe(observation Observation, peer Disk) Disk {
	now := observation.Time
	if d.wasPrimary && !observation.IsPrimary {
		if d.laggingTime >= handoverDelay {
			d.handovers = d.handovers.addEvent(now)
		}
		if d.laggingTime >= handoverDelay && d.IsVerySlow() { // It would otherwise rejoin only to be evicted.
			d = d.BeginProbation(now)
		}
	}
	d.wasPrimary, d.isHung = observation.IsPrimary, observation.IsHung
	d.peerMeter, _ = d.peerMeter.AddReading(Reading{now, observation.ProcessID, observation.PeerFlushes})
	var window time.Duration
	d.meter, window = d.meter.AddReading(observation.Reading)
	if _, isKnown := d.meter.GetLatency(now); window > 0 {
		d = d.addWindow(now, window, peer)
	} else if !isKnown {
		d.slowTime, d.laggingTime, d.verySlowTime = 0, 0, 0
		if observation.IsInSync && !d.isHung { // One that is still catching up gets no flush. A hung one would begin its next probation at once.
			d.remainingProbation = 0
		}
	}
	if d.verySlowTime >= evictionDelay || d.isHung && !peer.isHung || d.IsOnProbation() && window > 0 && d.verySlowTime > 0 {
		d = d.BeginProbation(now)
	}
	return d
}

func (d Disk) addWindow(now time.Time, window time.Duration, peer Disk) Disk {
	latency, _ := d.GetLatency(now)
	peerLatency, hasPeerLatency := peer.GetLatency(now)
	isLagging := hasPeerLatency && !peer.isHung && latency > laggingLatency && latency > peerFactor*peerLatency
	if isLagging || latency > verySlowLatency {
		d.slowTime = min(d.slowTime+window, 2*namingDelay)
	} else {
		d.slowTime = max(d.slowTime-window, 0)
	}
	d.peak = d.peak.addWindow(now, latency)
	isLagging = isLagging && (d.IsOnProbation() || latency > peakFactor*peer.peak.getLatency(now))
	if d.laggingTime += window; !isLagging {
		d.laggingTime = 0
	}
	if d.verySlowTime += window; !isLagging || latency <= verySlowLatency {
		d.verySlowTime, d.remainingProbation = 0, max(d.remainingProbation-window, 0)
	}
	return d
}

// BeginProbation starts a probation that is twice as long as the last, or restarts the current one.
func (d Disk) BeginProbation(now time.Time) Disk {
	if !d.IsOnProbation() {
		d.probations = d.probations.addEvent(now)
	}
	d.remainingProbation = firstProbation << d.probations.doublingCount
	return d
}

// GetLatency returns the latest flush latency.
func (d Disk) GetLatency(now time.Time) (latency time.Duration, isKnown bool) {
	return d.meter.GetLatency(now)
}

// GetPeerWait returns how long the replica, as the primary, has lately waited for a flush of its secondary.
func (d Disk) GetPeerWait(now time.Time) (latency time.Duration, isKnown bool) {
	return d.peerMeter.GetLatency(now)
}

// IsSlow reports whether the disk has lagged for some seconds, or exceeded 100 ms whatever its peer did.
func (d Disk) IsSlow() bool { return d.slowTime >= namingDelay }

// IsVerySlow reports whether the disk hangs, or lagged above 100 ms in its latest window.
func (d Disk) IsVerySlow() bool { return d.isHung || d.verySlowTime > 0 }

// IsOnProbation reports whether the replica should stay out of the in-sync set, if eviction is permitted.
func (d Disk) IsOnProbation() bool { return d.remainingProbation > 0 }

// NeedsNewEpoch reports whether a replica of a synchronized pair should leave the in-sync set now. A hung one
// needs no permission, since no flush completes. Nor does a primary's handover, after which it catches up at once.
func (d Disk) NeedsNewEpoch(now time.Time, isPrimary, mayEvict bool) bool {
	return d.isHung || isPrimary && d.laggingTime >= handoverDelay && d.mayHandOver(now) || mayEvict && d.IsOnProbation() && d.IsVerySlow()
}

// HasHandedOver reports whether the replica has recently ceased to be the primary because it was slow.
func (d Disk) HasHandedOver(now time.Time) bool {
	return now.Sub(d.handovers.lastTime) <= backoffResetTime
}

func (d Disk) mayHandOver(now time.Time) bool {
	return now.Sub(d.handovers.lastTime) >= firstHandoverBackoff<<d.handovers.doublingCount
}
