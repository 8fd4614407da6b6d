package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

func moveToCgroup(pid int) error {
	if *cgroupDirectory == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(*cgroupDirectory, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0)
}

// moveUnitsToCgroup waits for the units that `fencefs bench` starts, and moves each as it appears.
func moveUnitsToCgroup(ctx context.Context) error {
	for isMoved := map[int]bool{}; len(isMoved) < serverCount; time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			return fmt.Errorf("moved %d units to the cgroup, expected %d", len(isMoved), serverCount)
		}
		processes, err := procfs.AllProcs()
		if err != nil {
			return err
		}
		for _, process := range processes {
			arguments, _ := process.CmdLine() // The process may have exited.
			if !isMoved[process.PID] && slices.Contains(arguments, "unit") && getParentPID(getParentPID(process.PID)) == os.Getpid() {
				if err := moveToCgroup(process.PID); err != nil {
					return err
				}
				isMoved[process.PID] = true
			}
		}
	}
	return nil
}

// getParentPID returns 0 if the process has exited.
func getParentPID(pid int) int {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.PPID
}
