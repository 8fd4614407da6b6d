package affinity

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	unassigned = -1
	// tolerance is the difference between two cores that is not worth a move.
	tolerance = balanceInterval / 25
)

// group is a set of processes that share a core.
type group struct {
	pids      []int
	coreIndex int
	cpuTime   time.Duration // Since its start.
	load      time.Duration // CPU time in the last interval.
	niceValue int
}

// assignCores gives a core to each group that has run, and then exchanges
// groups between the most and the least loaded core while that narrows their
// gap. loads holds each core's busy time, which includes that of unpinned
// processes. It returns the groups that it changed.
func assignCores(groups []*group, loads []time.Duration) (changed []*group) {
	moveGroup := func(g *group, target int) {
		if g.coreIndex != unassigned {
			loads[g.coreIndex] -= g.load
		}
		g.coreIndex = target
		loads[target] += g.load
		changed = append(changed, g)
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(b.load, a.load) })
	for _, g := range groups {
		if g.coreIndex == unassigned && g.load > 0 {
			moveGroup(g, slices.Index(loads, slices.Min(loads)))
		}
	}
	for range len(loads) {
		source, target := slices.Index(loads, slices.Max(loads)), slices.Index(loads, slices.Min(loads))
		outgoing, incoming := findExchange(groups, source, target, loads[source]-loads[target])
		if outgoing == nil {
			break
		}
		if moveGroup(outgoing, target); incoming != nil {
			moveGroup(incoming, source)
		}
	}
	return changed
}

// findExchange returns the group of the source core, and possibly one of the
// target core, whose exchange leaves the smallest gap, if that gains enough.
func findExchange(groups []*group, source, target int, gap time.Duration) (outgoing, incoming *group) {
	bestGap := gap - tolerance
	for _, g := range groups {
		if g.coreIndex != source {
			continue
		}
		if newGap := (gap - 2*g.load).Abs(); newGap < bestGap {
			bestGap, outgoing, incoming = newGap, g, nil
		}
		for _, other := range groups {
			if newGap := (gap - 2*(g.load-other.load)).Abs(); other.coreIndex == target && newGap < bestGap {
				bestGap, outgoing, incoming = newGap, g, other
			}
		}
	}
	return outgoing, incoming
}

// computeNiceValue returns the priority whose scheduler weight is proportional
// to load. With equal weights, the busiest process of a core takes all its delay.
func computeNiceValue(load time.Duration) int {
	const (
		lowestPriority = 19
		lowestLoad     = balanceInterval / 25
		weightStep     = 1.25 // See sched(7).
	)
	return lowestPriority - int(math.Log(float64(max(load, lowestLoad))/float64(lowestLoad))/math.Log(weightStep))
}
