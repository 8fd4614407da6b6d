package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/bootid"
)

// process identifies a process across pid reuse, reboots and agent restarts.
type process struct {
	BootID    string `json:"boot_id"`
	PID       int    `json:"pid"`
	StartTime string `json:"start_time"` // Clock ticks since boot.
}

// getBootID returns the identifier of the current boot. Run has checked its error.
var getBootID = sync.OnceValues(func() (string, error) {
	id, err := bootid.Read()
	return string(id[:]), err
})

func isCurrentBoot(bootID string) bool {
	current, _ := getBootID()
	return bootID == current
}

func identifyProcess(pid int) (process, error) {
	bootID, err := getBootID()
	if err != nil {
		return process{}, err
	}
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return process{}, err
	}
	return process{BootID: bootID, PID: pid, StartTime: getStatField(stat, 22)}, nil
}

// getStatField returns a field of proc_pid_stat(5), from number 3 on. Field 2 may contain any byte, and ends at the last ')'.
func getStatField(stat []byte, number int) string {
	return strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[number-3]
}

// mayConnectLate reports whether p is stopped, or has the thread with which QEMU connects an NBD node.
// That has its name only with '-name debug-threads=on', which libvirt always passes.
func (p process) mayConnectLate() bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.PID)) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		stat, err := os.ReadFile(path)
		return err == nil && (strings.EqualFold(getStatField(stat, 3), "T") || bytes.Contains(stat, []byte(" (nbd-connect) ")))
	})
}

// openPIDFD returns a descriptor that is readable once p has exited, or nil if p no longer exists.
func (p process) openPIDFD() (*os.File, error) {
	// The pidfd is opened first: if the identity still matches afterwards, it refers to p.
	fd, openErr := unix.PidfdOpen(p.PID, unix.PIDFD_NONBLOCK)
	current, err := identifyProcess(p.PID)
	if openErr == nil && err == nil && current == p {
		return os.NewFile(uintptr(fd), "pidfd"), nil
	}
	if openErr == nil {
		_ = unix.Close(fd)
	}
	if errors.Is(openErr, unix.ESRCH) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || err == nil && current != p {
		return nil, nil
	}
	return nil, errors.Join(err, os.NewSyscallError("pidfd_open", openErr))
}

// hasExited is true for a zombie too, and false if it cannot tell.
func (p process) hasExited() bool {
	pidfd, err := p.openPIDFD()
	if pidfd == nil {
		return err == nil
	}
	defer func() { _ = pidfd.Close() }()
	return hasPollEvent(pidfd.Fd(), unix.POLLIN)
}

// kill needs CAP_KILL for a process of another user.
func (p process) kill() error {
	pidfd, err := p.openPIDFD()
	if pidfd == nil {
		return err
	}
	defer func() { _ = pidfd.Close() }()
	return os.NewSyscallError("pidfd_send_signal", unix.PidfdSendSignal(int(pidfd.Fd()), unix.SIGKILL, nil, 0))
}

// waitForExit returns nil once p has exited.
func (p process) waitForExit(ctx context.Context) error {
	pidfd, err := p.openPIDFD()
	if pidfd == nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = pidfd.Close() })
	poller, err := pidfd.SyscallConn()
	if err != nil {
		return err
	}
	return poller.Read(func(fd uintptr) bool { return hasPollEvent(fd, unix.POLLIN) })
}

// hasPollEvent reports, without blocking, whether fd has one of events, an error or a hang-up.
func hasPollEvent(fd uintptr, events int16) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}
