package balance

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Pair is a mirrored unit, with the machines of its replicas.
type Pair struct {
	ID                 base.UnitID
	Primary, Secondary string
	// IsFixed forbids its switchover.
	IsFixed bool
}

// PlanSwitchovers returns the pairs whose switchover makes each machine the primary of half of its replicas, as nearly as possible.
//
// A machine's surplus is its primaries minus its secondaries. The switchovers along a path of pairs move a surplus of 2 from
// its first machine to its last, and change no other. The sum of the squares falls with each path, so the search ends.
func PlanSwitchovers(pairs []Pair) (switched []base.UnitID) {
	planned, surpluses := slices.Clone(pairs), map[string]int{}
	for _, pair := range pairs {
		surpluses[pair.Primary]++
		surpluses[pair.Secondary]--
	}
	for hasSwitched := true; hasSwitched; {
		machines := slices.SortedFunc(maps.Keys(surpluses), func(a, b string) int { return cmp.Or(surpluses[b]-surpluses[a], cmp.Compare(a, b)) })
		hasSwitched = slices.ContainsFunc(machines, func(machine string) bool { return switchShortestPath(planned, surpluses, machine) })
	}
	for index, pair := range planned {
		if pair != pairs[index] {
			switched = append(switched, pair.ID)
		}
	}
	return switched
}

// switchShortestPath reports false unless a path leads from first to a machine whose surplus is lower by more than 2.
func switchShortestPath(pairs []Pair, surpluses map[string]int, first string) bool {
	incoming := map[string]*Pair{first: nil}
	for queue := []string{first}; len(queue) > 0; queue = queue[1:] {
		if last := queue[0]; surpluses[first]-surpluses[last] > 2 {
			surpluses[first], surpluses[last] = surpluses[first]-2, surpluses[last]+2
			for pair := incoming[last]; pair != nil; pair = incoming[pair.Secondary] {
				pair.Primary, pair.Secondary = pair.Secondary, pair.Primary
			}
			return true
		}
		reachedCount := len(queue)
		for index, pair := range pairs {
			if _, isReached := incoming[pair.Secondary]; pair.Primary == queue[0] && !pair.IsFixed && !isReached {
				incoming[pair.Secondary], queue = &pairs[index], append(queue, pair.Secondary)
			}
		}
		slices.SortStableFunc(queue[reachedCount:], func(a, b string) int { return surpluses[a] - surpluses[b] })
	}
	return false
}
