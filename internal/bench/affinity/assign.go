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

type process struct {
	pid       int
	coreIndex int
	cpuTime   time.Duration // Since its start.
	load      time.Duration // CPU time in the last interval.
	niceValue int
}

// assignCores gives a core to each process that has run, and then exchanges
// processes between the most and the least loaded core while that narrows their
// gap. loads holds each core's busy time, which includes that of unpinned
// processes. It returns the processes that it changed.
func assignCores(processes []*process, loads []time.Duration) (changed []*process) {
	moveProcess := func(p *process, target int) {
		if p.coreIndex != unassigned {
			loads[p.coreIndex] -= p.load
		}
		p.coreIndex = target
		loads[target] += p.load
		changed = append(changed, p)
	}
	slices.SortFunc(processes, func(a, b *process) int { return cmp.Compare(b.load, a.load) })
	for _, p := range processes {
		if p.coreIndex == unassigned && p.load > 0 {
			moveProcess(p, slices.Index(loads, slices.Min(loads)))
		}
	}
	for range len(loads) {
		source, target := slices.Index(loads, slices.Max(loads)), slices.Index(loads, slices.Min(loads))
		outgoing, incoming := findExchange(processes, source, target, loads[source]-loads[target])
		if outgoing == nil {
			break
		}
		if moveProcess(outgoing, target); incoming != nil {
			moveProcess(incoming, source)
		}
	}
	return changed
}

// findExchange returns the process of the source core, and possibly one of the
// target core, whose exchange leaves the smallest gap, if that gains enough.
func findExchange(processes []*process, source, target int, gap time.Duration) (outgoing, incoming *process) {
	bestGap := gap - tolerance
	for _, p := range processes {
		if p.coreIndex != source {
			continue
		}
		if newGap := (gap - 2*p.load).Abs(); newGap < bestGap {
			bestGap, outgoing, incoming = newGap, p, nil
		}
		for _, other := range processes {
			if newGap := (gap - 2*(p.load-other.load)).Abs(); other.coreIndex == target && newGap < bestGap {
				bestGap, outgoing, incoming = newGap, p, other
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
