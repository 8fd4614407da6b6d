package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/localcluster"
)

// child is the Machine's side of one execution of a host process.
type child struct {
	config       ProcessConfig
	restartCount int
	command      *exec.Cmd
	client       *rpc.Client
	wasKilled    atomic.Bool
	waitForExit  func() error
}

func startChild(config ProcessConfig, restartCount int, memoryFiles []*os.File) (_ *child, err error) {
	c := &child{config: config, restartCount: restartCount, command: exec.Command(config.Machine.Binary, Subcommand)}
	log, err := os.OpenFile(c.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	parentEnd, childEnd := os.NewFile(uintptr(descriptors[0]), "parent"), os.NewFile(uintptr(descriptors[1]), "child")
	defer func() { err = errors.Join(err, parentEnd.Close(), childEnd.Close()) }()
	conn, err := net.FileConn(parentEnd)
	if err != nil {
		return nil, err
	}
	c.client, c.waitForExit = rpc.NewClient(conn), sync.OnceValue(c.command.Wait)
	c.command.Stdout, c.command.Stderr = log, log
	c.command.ExtraFiles = append([]*os.File{childEnd}, memoryFiles...)
	// With one processor per host, the generator and the client's goroutines
	// take turns without waking another thread. A later entry overrides this one.
	// Hosts that share a process get twice their share of the machine, because an idle Go scheduler spins on all that it may use.
	w := config.Settings.Workload
	share := 2 * runtime.GOMAXPROCS(0) * len(config.Hosts) / w.HostCount
	processorCount := min(len(config.Hosts)*w.HostProcessorCount, max(share, w.HostProcessorCount), runtime.GOMAXPROCS(0))
	c.command.Env = slices.Concat([]string{fmt.Sprint("GOMAXPROCS=", processorCount)}, os.Environ(), config.Machine.Environment)
	if err := localcluster.StartChild(c.command); err != nil {
		return nil, errors.Join(err, c.client.Close())
	}
	lowerPriority(c.command.Process.Pid)
	return c, nil
}

// lowerPriority makes a host yield to the runner, which times its events.
func lowerPriority(processGroupID int) {
	const niceValue = 10
	_ = unix.Setpriority(unix.PRIO_PGRP, processGroupID, niceValue) // It fails if the priority is lower already.
}

func (c *child) getLogPath() string {
	return filepath.Join(c.config.Machine.Directory, c.config.Hosts[0].Name+".log")
}

// callChild calls a method of Process. The loss of a killed process is not an error.
func callChild[Result any](ctx context.Context, c *child, method string, argument any) (result Result, wasKilled bool, err error) {
	result, err = callContext[Result](ctx, c.client, "Process."+method, argument)
	if wasKilled = err != nil && c.wasKilled.Load(); wasKilled || err == nil {
		return result, wasKilled, nil
	}
	return result, false, fmt.Errorf("%w (log: %s)", err, c.getLogPath())
}

// terminate sends a fatal signal and waits for the exit. Either fails only if the process has ended.
func (c *child) terminate(signal syscall.Signal) {
	c.wasKilled.Store(true)
	_ = c.command.Process.Signal(signal)
	_ = c.command.Process.Signal(syscall.SIGCONT)
	_ = c.waitForExit()
	_ = c.client.Close()
}

// pause returns once every thread has stopped.
func (c *child) pause() error {
	if err := c.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return unix.Waitid(unix.P_PID, c.command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}

func (c *child) getCPUSeconds() float64 {
	if seconds, err := ReadCPUSeconds(c.command.Process.Pid); err == nil && !c.wasKilled.Load() {
		return seconds
	}
	_ = c.waitForExit()
	return (c.command.ProcessState.UserTime() + c.command.ProcessState.SystemTime()).Seconds()
}

// ReadCPUSeconds returns the user and system time of a running process.
func ReadCPUSeconds(pid int) (float64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	status, err := process.Stat()
	return status.CPUTime(), err
}
