package slowdisk

import (
	"slices"
	"time"
)

// Overloaded disks are seldom slow in the same seconds, so a comparison of their latest windows alone blames each in turn.

const (
	// peakFactor is how much slower than its peer's peak a disk must be to lose its role.
	peakFactor = 2
	// A peak lasts for one to two peakPeriods, after which a peer that has recovered counts as fast again.
	peakPeriod = 5 * time.Minute
)

// peak remembers the highest latency that a disk has sustained for three windows.
type peak struct {
	recentLatencies [3]time.Duration
	// current is the highest in the period that contains time, and previous in the one before.
	current, previous time.Duration
	time              time.Time
}

func (p peak) advance(now time.Time) peak {
	switch now.Truncate(peakPeriod).Sub(p.time.Truncate(peakPeriod)) {
	case 0:
	case peakPeriod:
		p.current, p.previous = 0, p.current
	default:
		p.current, p.previous = 0, 0
	}
	p.time = now
	return p
}

func (p peak) addWindow(now time.Time, latency time.Duration) peak {
	p = p.advance(now)
	p.recentLatencies = [...]time.Duration{p.recentLatencies[1], p.recentLatencies[2], latency}
	p.current = max(p.current, slices.Min(p.recentLatencies[:]))
	return p
}

func (p peak) getLatency(now time.Time) time.Duration {
	p = p.advance(now)
	return max(p.current, p.previous)
}
