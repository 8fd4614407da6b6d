package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// switchPairs returns the pairs after the switchovers, and the sum of the squares of the machines' surpluses.
func switchPairs(pairs []Pair, isSwitched func(Pair) bool) (switched []Pair, imbalance int) {
	surpluses := map[string]int{}
	for _, pair := range pairs {
		if isSwitched(pair) {
			pair.Primary, pair.Secondary = pair.Secondary, pair.Primary
		}
		switched = append(switched, pair)
		surpluses[pair.Primary]++
		surpluses[pair.Secondary]--
	}
	for _, surplus := range surpluses {
		imbalance += surplus * surplus
	}
	return switched, imbalance
}

func TestSwitchoversMatchAnExhaustiveSearch(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		machineCount, pairs := 2+random.IntN(5), make([]Pair, random.IntN(10))
		for index := range pairs {
			pairs[index] = Pair{base.UnitID(index), fmt.Sprint(random.IntN(machineCount)), fmt.Sprint(random.IntN(machineCount)), random.IntN(5) == 0}
		}
		ids := PlanSwitchovers(pairs)
		switched, imbalance := switchPairs(pairs, func(pair Pair) bool { return slices.Contains(ids, pair.ID) })
		if slices.ContainsFunc(ids, func(id base.UnitID) bool { return pairs[id].IsFixed }) || len(PlanSwitchovers(switched)) > 0 {
			t.Fatalf("seed %d: plan %v switches a fixed pair, or a second plan is not empty", seed, ids)
		}
		for subset := range 1 << len(pairs) {
			if _, other := switchPairs(pairs, func(pair Pair) bool { return subset>>pair.ID&1 == 1 && !pair.IsFixed }); other < imbalance {
				t.Fatalf("seed %d: plan %v leaves an imbalance of %d, and subset %b one of %d", seed, ids, imbalance, subset, other)
			}
		}
	}
}
