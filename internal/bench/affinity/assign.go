package affinity

import (
	"cmp"
	"slices"
	"time"
)

const (
	unassigned = -1
	// tolerance is the difference between two cores that is not worth a cold cache.
	tolerance = balanceInterval / 12
)

type process struct {
	pid       int
	coreIndex int
	cpuTime   time.Duration // Since its start.
	load      time.Duration // CPU time in the last interval.
}

// assignCores gives a core to each process that has run, and moves processes
// to the least loaded core while that narrows a gap. It returns those it changed.
func assignCores(processes []*process, coreCount int) (changed []*process) {
	slices.SortFunc(processes, func(a, b *process) int { return cmp.Compare(b.load, a.load) })
	loads := make([]time.Duration, coreCount)
	for _, p := range processes {
		if p.coreIndex != unassigned {
			loads[p.coreIndex] += p.load
		}
	}
	for _, p := range processes {
		target := slices.Index(loads, slices.Min(loads))
		switch {
		case p.load == 0:
			continue
		case p.coreIndex == unassigned:
		case loads[p.coreIndex]-loads[target] > max(tolerance, p.load+p.load/4):
			loads[p.coreIndex] -= p.load
		default:
			continue
		}
		p.coreIndex = target
		loads[target] += p.load
		changed = append(changed, p)
	}
	return changed
}
