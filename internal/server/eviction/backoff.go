package eviction

import "time"

const (
	minDelay = 2 * time.Second
	maxDelay = 10 * time.Minute
	// resetTime without an eviction or a delay brings the delay back to minDelay.
	resetTime = 10 * time.Minute
)

// Backoff keeps an evicted replica out until its disk has been good for a delay, which doubles
// with each eviction. A disk that is slow only under load thus disturbs its unit ever more rarely.
type Backoff struct {
	delay      time.Duration
	returnTime time.Time
}

// RecordEviction starts the next delay.
func (b *Backoff) RecordEviction(now time.Time) {
	if now.Sub(b.returnTime) > resetTime {
		b.delay = 0
	}
	b.delay = min(max(2*b.delay, minDelay), maxDelay)
	b.RestartDelay(now)
}

// RestartDelay records that the disk is still bad.
func (b *Backoff) RestartDelay(now time.Time) { b.returnTime = now.Add(max(b.delay, minDelay)) }

// GetRemainingTime returns how long the replica has yet to stay out.
func (b *Backoff) GetRemainingTime(now time.Time) time.Duration { return max(0, b.returnTime.Sub(now)) }
