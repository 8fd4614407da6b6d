package affinity

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAssignmentBecomesEvenAndStable(t *testing.T) {
	const coreCount, maxLoad = 32, balanceInterval / 5
	for _, initialIndex := range []int{unassigned, 0} {
		random := rand.New(rand.NewPCG(1, 2))
		var groups []*group
		for range 220 {
			groups = append(groups, &group{coreIndex: initialIndex, load: 1 + time.Duration(random.Int64N(int64(maxLoad)))})
		}
		measureLoads := func() []time.Duration {
			loads := make([]time.Duration, coreCount)
			loads[1] = 2 * maxLoad // An unpinned process.
			for _, g := range groups {
				if g.coreIndex != unassigned {
					loads[g.coreIndex] += g.load
				}
			}
			return loads
		}
		for roundCount := 0; len(assignCores(groups, measureLoads())) > 0; roundCount++ {
			if roundCount == 10 {
				t.Fatalf("from core index %d, groups still move after %d rounds", initialIndex, roundCount)
			}
		}
		if loads := measureLoads(); slices.Max(loads)-slices.Min(loads) > 2*tolerance {
			t.Errorf("from core index %d, loads are %v, expected them within %v", initialIndex, loads, 2*tolerance)
		}
	}
}

func TestPriorityRisesWithLoad(t *testing.T) {
	for load, expected := range map[time.Duration]int{0: 19, balanceInterval / 10: 15, balanceInterval: 5} {
		if niceValue := computeNiceValue(load); niceValue != expected {
			t.Errorf("load %v has nice value %d, expected %d", load, niceValue, expected)
		}
	}
}
