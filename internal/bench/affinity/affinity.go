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

	"github.com/prometheus/procfs"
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
	var cores []core
	for number := 0; len(cores) < allowed.Count(); number++ {
		if allowed.IsSet(number) {
			cores = append(cores, core{number: int64(number)})
			cores[len(cores)-1].set.Set(number)
		}
	}

	var processes map[int]*process
	for ticks := time.Tick(balanceInterval); ; {
		processes = measureChildren(processes, isSelected)
		loads, err := measureCores(cores)
		if err != nil {
			return err
		}
		list := slices.Collect(maps.Values(processes))
		if !slices.ContainsFunc(list, func(p *process) bool { return p.coreIndex != unassigned }) {
			clear(loads) // They consist of the processes that are about to be assigned.
		}
		for _, moved := range assignCores(list, loads) {
			setAffinity(moved.pid, &cores[moved.coreIndex].set)
		}
		for _, p := range list {
			p.updatePriority()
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

// listChildren and the functions below ignore errors: a process or thread may exit at any time.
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

func listThreads(pid int) (threadIDs []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, entry := range entries {
		threadID, _ := strconv.Atoi(entry.Name())
		threadIDs = append(threadIDs, threadID)
	}
	return threadIDs
}

// setAffinity also selects SCHED_BATCH, so that a process finishes its batch
// before the one that it has just woken takes the core.
func setAffinity(pid int, cores *unix.CPUSet) {
	for _, threadID := range listThreads(pid) {
		_ = unix.SchedSetaffinity(threadID, cores)
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
			attributes.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}

// updatePriority follows a clear change of load. Without privileges a priority can only fall.
func (p *process) updatePriority() {
	niceValue := computeNiceValue(p.load)
	if p.load == 0 || max(niceValue-p.niceValue, p.niceValue-niceValue) < 2 {
		return
	}
	p.niceValue = niceValue
	for _, threadID := range listThreads(p.pid) {
		_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, niceValue)
	}
}
