package faults

import (
	"testing"

	"github.com/fencefs/fencefs/internal/bench"
)

func TestStoppedReplicasAndSlowDisks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicaCount int
		events       string
		// minStallMilliseconds is how long the injected fault must hold some sync.
		minStallMilliseconds float64
	}{
		"stopped replicas": {2, `events=[{"at_s": 0.5, "action": "stop_unit", "duration_s": 1},
			{"at_s": 2, "action": "stop_unit", "duration_s": 0.5, "secondary": true}]`, 0},
		"slow secondary": {2, `events=[{"at_s": 0.5, "action": "slow_unit_disk", "latency_ms": 700, "duration_s": 2, "secondary": true}]`, 700},
		"hung disk":      {1, `events=[{"at_s": 0.5, "action": "hang_unit_disk", "duration_s": 2}]`, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			options := bench.Options{UnitReplicaCount: test.replicaCount, Goal: &bench.Goal{}} // A late fault keeps its duration.
			result := runLoadedWorkload(t, options, loadSmallWorkload(t, "random-faults", "duration_s=3", "units=1", test.events))
			if longest := result.Latency.Sync.Max; longest < test.minStallMilliseconds {
				t.Errorf("the longest sync took %v ms, expected at least %v", longest, test.minStallMilliseconds)
			}
		})
	}
}
