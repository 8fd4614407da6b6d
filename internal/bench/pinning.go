package bench

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/bench/affinity"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// pinsHosts reports whether single-threaded host processes far outnumber the cores.
func (r *runner) pinsHosts() bool {
	return !r.DisablePinning && r.HostsPerProcess == 1 && r.MachineCount == 1 && r.Workload.HostCount >= 4*max(8, runtime.NumCPU())
}

// hasSingleThreadedUnits reports whether each unit's share is about one core,
// and one thread can do its work because it waits for no disk.
func (r *runner) hasSingleThreadedUnits() bool {
	return store.IsMemoryBacked(r.unitDataDirectory) && (r.pinsHosts() && 2*r.Workload.UnitCount >= runtime.NumCPU() || r.hasCrowdOfUnits())
}

func (r *runner) hasCrowdOfUnits() bool { return r.Workload.UnitCount >= 4*max(8, runtime.NumCPU()) }

// lowerUnitPriority keeps hundreds of units from starving the servers, which have their own machines in such a cluster.
func (r *runner) lowerUnitPriority() {
	const niceValue = 10
	for _, unit := range r.cluster.Units {
		if pid := unit.PID(); pid != 0 && r.hasCrowdOfUnits() {
			// A session has its own scheduling group where the kernel has those (sched(7)). A failure only keeps the priority.
			_ = unix.Setpriority(unix.PRIO_PGRP, pid, niceValue)
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), fmt.Append(nil, niceValue), 0)
		}
	}
}

// pinProcesses balances the single-threaded processes over the cores during the load.
func (r *runner) pinProcesses(ctx context.Context) error {
	if err := wait.UntilTime(ctx, r.origin.Add(-r.Workload.Warmup.Duration())); err != nil || !r.pinsHosts() {
		return nil // The load has ended, and its other tasks report why.
	}
	ctx, cancel := context.WithDeadline(ctx, r.endTime)
	defer cancel()
	return affinity.BalanceGroups(ctx, func() [][]int { return r.listPinnedGroups(ctx) })
}

// listPinnedGroups puts a host's generator on the core of its agent, so that neither wakes another core: see journal/decisions/generator-overhead.md.
func (r *runner) listPinnedGroups(ctx context.Context) (groups [][]int) {
	pidsByHost, _ := r.machines[0].ListHostPIDs(ctx) // A failure also ends the load.
	addGroup := func(pids ...int) {
		pids = slices.DeleteFunc(pids, func(pid int) bool { return pid == 0 })
		if len(pids) > 0 { // A node that is down has 0.
			groups = append(groups, pids)
		}
	}
	for index, pid := range pidsByHost {
		if r.cluster != nil && r.UseAgents {
			addGroup(pid, r.cluster.Agents[index].PID())
		} else {
			addGroup(pid)
		}
	}
	if r.cluster != nil && r.hasSingleThreadedUnits() {
		for _, unit := range r.cluster.Units {
			addGroup(unit.PID())
		}
	}
	return groups
}
