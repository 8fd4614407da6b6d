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
		var processes []*process
		for range 220 {
			processes = append(processes, &process{coreIndex: initialIndex, load: 1 + time.Duration(random.Int64N(int64(maxLoad)))})
		}
		for roundCount := 0; len(assignCores(processes, coreCount)) > 0; roundCount++ {
			if roundCount == 5 {
				t.Fatalf("from core index %d, processes still move after %d rounds", initialIndex, roundCount)
			}
		}
		loads := make([]time.Duration, coreCount)
		for _, p := range processes {
			loads[p.coreIndex] += p.load
		}
		if gap := slices.Max(loads) - slices.Min(loads); gap > maxLoad {
			t.Errorf("from core index %d, loads differ by %v, expected at most %v", initialIndex, gap, maxLoad)
		}
	}
}
