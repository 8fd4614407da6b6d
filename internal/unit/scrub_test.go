package unit

import (
	"testing"
	"time"
)

func TestRestartDoesNotPostponeAScrub(t *testing.T) {
	const interval = 24 * time.Hour
	for elapsed, expected := range map[time.Duration]time.Duration{-time.Hour: interval, 23 * time.Hour: time.Hour, 2 * interval: minScrubDelay} {
		if delay := computeScrubDelay(interval, elapsed); delay != expected {
			t.Errorf("delay after %v = %v, expected %v", elapsed, delay, expected)
		}
	}
}
