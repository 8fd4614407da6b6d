package yield

import (
	"testing"
	"time"
)

func TestPollingIntervalGrowsWithTheTasks(t *testing.T) {
	for taskCount, expected := range map[int]time.Duration{0: time.Second, 511: time.Second, 1024: 4 * time.Second, 10_000: 8 * time.Second} {
		pacer := NewPacer()
		for range taskCount {
			pacer.AddTask()
		}
		if interval := pacer.ScaleInterval(time.Second); interval != expected {
			t.Errorf("the interval of %d tasks is %v, expected %v", taskCount, interval, expected)
		}
	}
}
