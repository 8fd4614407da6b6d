package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/localcluster"
)

const (
	// serverCount is the number of storage processes, as in the Curlew workloads.
	serverCount  = 16
	startTimeout = time.Minute
	stopTimeout  = 30 * time.Second
)

// trial is one run of one contender. After the first failure its methods do
// nothing, so that a contender's set-up reads as a script.
type trial struct {
	suite
	ctx       context.Context
	directory string
	err       error

	environment []string
	stopSignal  os.Signal
	servers     []*exec.Cmd

	// urls are used round-robin by the images; "{image}" stands for the index.
	// With none, the generator starts a fencefs cluster of its own.
	urls       []string
	benchFlags []string
}

func runTrial(ctx context.Context, s suite, startContender func(*trial)) (result measurement, err error) {
	directory, err := os.MkdirTemp(*parentDirectory, "compare")
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithCancel(ctx)
	t := &trial{suite: s, ctx: ctx, directory: directory, stopSignal: syscall.SIGKILL}
	defer func() {
		cancel()
		for _, server := range t.servers {
			_ = server.Wait() // It reports the signal.
		}
		err = errors.Join(err, os.RemoveAll(directory))
		syscall.Sync() // The next contender must not pay for this one's writeback.
	}()
	if startContender(t); t.err != nil {
		return result, t.err
	}
	return s.measure(t)
}

func (t *trial) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

func (t *trial) getPath(name string) string { return filepath.Join(t.directory, name) }

func (t *trial) newCommand(name string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(t.ctx, name, arguments...)
	command.Env = slices.Concat(os.Environ(), t.environment)
	command.Cancel = func() error { return command.Process.Signal(t.stopSignal) }
	command.WaitDelay = stopTimeout
	return command
}

// runCommand returns the standard output of a command.
func (t *trial) runCommand(name string, arguments ...string) []byte {
	if t.err != nil {
		return nil
	}
	output, err := t.newCommand(name, arguments).Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", name, err, exitError.Stderr)
	}
	t.err = err
	return output
}

func (t *trial) startServer(name string, arguments ...string) {
	if t.err != nil {
		return
	}
	command := t.newCommand(name, arguments)
	if t.err = localcluster.StartChild(command); t.err == nil {
		t.servers = append(t.servers, command)
		t.err = moveToCgroup(command.Process.Pid)
	}
}

func (t *trial) createSparseFile(index, sizeMiB int) string {
	path := t.getPath(strconv.Itoa(index))
	t.recordError(errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, int64(sizeMiB)<<20)))
	return path
}

func (t *trial) findFreePort() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if t.recordError(err); err != nil {
		return ""
	}
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

// waitUntil retries probe until it succeeds.
func (t *trial) waitUntil(probe func() error) {
	for deadline := time.Now().Add(startTimeout); t.err == nil; time.Sleep(20 * time.Millisecond) {
		if err := probe(); err == nil || time.Now().After(deadline) {
			t.err = err
			return
		}
		t.err = t.ctx.Err()
	}
}

func (t *trial) waitForPort(port string) {
	t.waitUntil(func() error {
		conn, err := net.Dial("tcp", "127.0.0.1:"+port)
		if err == nil {
			conn.Close()
		}
		return err
	})
}
