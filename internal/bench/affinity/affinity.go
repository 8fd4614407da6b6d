// Package affinity spreads many single-threaded processes evenly over the cores.
//
// A benchmark puts on one machine hundreds of processes that stand for machines
// of their own. Each runs for tens of microseconds at a time, which is too short
// for the kernel's load balancer: it leaves some cores idle while others queue
// for hundreds of milliseconds, and the run then measures that queue. See
// journal/one-machine-scheduling.md.
package affinity

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const balanceInterval = 500 * time.Millisecond

// BalanceChildren pins each child process that isSelected accepts to one core,
// and keeps the cores' loads even until ctx ends. Then it unpins them.
func BalanceChildren(ctx context.Context, isSelected func(pid int) bool) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	var cores []unix.CPUSet
	for number := 0; len(cores) < allowed.Count(); number++ {
		if allowed.IsSet(number) {
			cores = append(cores, unix.CPUSet{})
			cores[len(cores)-1].Set(number)
		}
	}

	var processes map[int]*process
	for ticks := time.Tick(balanceInterval); ; {
		processes = measureChildren(processes, isSelected)
		for _, moved := range assignCores(slices.Collect(maps.Values(processes)), len(cores)) {
			setAffinity(moved.pid, &cores[moved.coreIndex])
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			for pid := range processes {
				setAffinity(pid, &allowed)
			}
			return nil
		}
	}
}

// measureChildren returns the selected children, with their load since previous was measured.
func measureChildren(previous map[int]*process, isSelected func(pid int) bool) map[int]*process {
	current := map[int]*process{}
	for _, pid := range listChildren() {
		var clock unix.Timespec
		const schedulerClock = 2 // See clock_getcpuclockid(3).
		if !isSelected(pid) || unix.ClockGettime(int32(^pid<<3|schedulerClock), &clock) != nil {
			continue
		}
		cpuTime := time.Duration(clock.Nano())
		p := previous[pid]
		if p == nil {
			p = &process{pid: pid, coreIndex: unassigned, cpuTime: cpuTime}
		}
		p.load, p.cpuTime = cpuTime-p.cpuTime, cpuTime
		current[pid] = p
	}
	return current
}

// listChildren and setAffinity ignore errors: a process or thread may exit at any time.
func listChildren() (pids []int) {
	paths, _ := filepath.Glob("/proc/self/task/*/children")
	for _, path := range paths {
		list, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(list)) {
			pid, _ := strconv.Atoi(field)
			pids = append(pids, pid)
		}
	}
	return pids
}

// setAffinity also selects SCHED_BATCH, so that a process finishes its batch
// before the one that it has just woken takes the core.
func setAffinity(pid int, cores *unix.CPUSet) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(threadID, cores)
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
			attributes.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}
