package mirror

import (
	"testing"
	"time"
)

func TestProbationDoublesUntilARestartOrAQuietInterval(t *testing.T) {
	current, now := probation{processID: 1}, time.Now()
	for _, expectedSeconds := range []time.Duration{1, 2, 4, 8, 16, 32, 64, 64} {
		current = current.recordRemoval(now).recordProcess(1)
		if current.duration != expectedSeconds*time.Second {
			t.Fatalf("duration = %v, expected %d s", current.duration, expectedSeconds)
		}
	}
	restarted, later := current.recordProcess(2), current.recordRemoval(now.Add(time.Hour))
	if restarted.duration != 0 || later.duration != minProbation {
		t.Errorf("duration = %v after a restart and %v after an hour, expected 0 and %v", restarted.duration, later.duration, minProbation)
	}
}
