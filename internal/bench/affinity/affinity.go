// Package affinity spreads many single-threaded processes evenly over the cores.
//
// A benchmark puts on one machine hundreds of processes that stand for machines
// of their own. Each runs for tens of microseconds at a time, which is too short
// for the kernel's load balancer: it leaves some cores idle while others queue
// for hundreds of milliseconds, and the run then measures that queue. See
// journal/decisions/one-machine-scheduling.md.
package affinity

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const balanceInterval = 500 * time.Millisecond

// BalanceGroups pins each group of process IDs that listGroups returns to one core,
// and keeps the cores' loads even until ctx ends. Then it unpins them.
func BalanceGroups(ctx context.Context, listGroups func() [][]int) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	var cores []core
	for number := 0; len(cores) < allowed.Count(); number++ {
		if allowed.IsSet(number) {
			cores = append(cores, core{number: int64(number)})
			cores[len(cores)-1].set.Set(number)
		}
	}

	var groups map[int]*group
	for ticks := time.Tick(balanceInterval); ; {
		groups = measureGroups(groups, listGroups())
		loads, err := measureCores(cores)
		if err != nil {
			return err
		}
		list := slices.Collect(maps.Values(groups))
		if !slices.ContainsFunc(list, func(g *group) bool { return g.coreIndex != unassigned }) {
			clear(loads) // They consist of the processes that are about to be assigned.
		}
		for _, moved := range assignCores(list, loads) {
			moved.setAffinity(&cores[moved.coreIndex].set)
		}
		for _, g := range list {
			g.updatePriority()
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			for _, g := range groups {
				g.setAffinity(&allowed)
			}
			return nil
		}
	}
}

type core struct {
	number   int64
	set      unix.CPUSet
	idleTime time.Duration // Since boot.
}

// measureCores returns the busy time of each core since the previous call.
func measureCores(cores []core) (loads []time.Duration, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := proc.Stat()
	for index := range cores {
		c := &cores[index]
		idleTime := time.Duration((stat.CPU[c.number].Idle + stat.CPU[c.number].Iowait) * float64(time.Second))
		loads, c.idleTime = append(loads, balanceInterval-(idleTime-c.idleTime)), idleTime
	}
	return loads, err
}

// measureGroups returns the groups of pidLists by their first process, with their load since previous was measured.
func measureGroups(previous map[int]*group, pidLists [][]int) map[int]*group {
	current := map[int]*group{}
	for _, pids := range pidLists {
		var cpuTime time.Duration
		for _, pid := range pids {
			var clock unix.Timespec
			const schedulerClock = 2 // See clock_getcpuclockid(3).
			if unix.ClockGettime(int32(^pid<<3|schedulerClock), &clock) == nil {
				cpuTime += time.Duration(clock.Nano())
			}
		}
		g := previous[pids[0]]
		if g == nil || !slices.Equal(g.pids, pids) {
			g = &group{pids: pids, coreIndex: unassigned, cpuTime: cpuTime}
		}
		g.load, g.cpuTime = max(0, cpuTime-g.cpuTime), cpuTime
		current[pids[0]] = g
	}
	return current
}

// listThreads and the methods below ignore errors: a process or thread may exit at any time.
func (g *group) listThreads() (threadIDs []int) {
	for _, pid := range g.pids {
		entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, entry := range entries {
			threadID, _ := strconv.Atoi(entry.Name())
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

// setAffinity also selects SCHED_BATCH, so that a process finishes its batch
// before the one that it has just woken takes the core.
func (g *group) setAffinity(cores *unix.CPUSet) {
	for _, threadID := range g.listThreads() {
		_ = unix.SchedSetaffinity(threadID, cores)
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
			attributes.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}

// updatePriority follows a clear change of load. Without privileges a priority can only fall.
func (g *group) updatePriority() {
	niceValue := computeNiceValue(g.load)
	if g.load == 0 || max(niceValue-g.niceValue, g.niceValue-niceValue) < 2 {
		return
	}
	g.niceValue = niceValue
	for _, threadID := range g.listThreads() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, niceValue)
	}
}
