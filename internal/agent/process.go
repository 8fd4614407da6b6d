package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/bootid"
)

// process identifies a process across pid reuse, reboots and agent restarts.
type process struct {
	BootID    string `json:"boot_id"`
	PID       int    `json:"pid"`
	StartTime string `json:"start_time"` // Clock ticks since boot.
}

func identifyPeer(conn *net.UnixConn) (process, error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return process{}, err
	}
	var credentials *unix.Ucred
	controlErr := socket.Control(func(fd uintptr) {
		credentials, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return process{}, fmt.Errorf("get SO_PEERCRED: %w", err)
	}
	if credentials.Pid == 0 {
		return process{}, errors.New("client process is outside the agent's pid namespace; run the agent in the host's")
	}
	return identifyProcess(int(credentials.Pid))
}

func identifyProcess(pid int) (process, error) {
	bootID, err := bootid.Read()
	if err != nil {
		return process{}, err
	}
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return process{}, err
	}
	// starttime is field 22 of proc_pid_stat(5). Field 2 may contain any byte, and ends at the last ')'.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	return process{BootID: string(bootID[:]), PID: pid, StartTime: fields[22-3]}, nil
}

// waitForExit returns nil once p has exited.
func (p process) waitForExit(ctx context.Context) error {
	// The pidfd is opened first: if the identity still matches afterwards, it refers to p.
	fd, openErr := unix.PidfdOpen(p.PID, unix.PIDFD_NONBLOCK)
	var pidfd *os.File
	if openErr == nil {
		pidfd = os.NewFile(uintptr(fd), "pidfd")
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = pidfd.Close() })
	}
	switch current, err := identifyProcess(p.PID); {
	case errors.Is(openErr, unix.ESRCH), errors.Is(err, fs.ErrNotExist), errors.Is(err, unix.ESRCH), err == nil && current != p:
		return nil
	case err != nil || openErr != nil:
		return errors.Join(err, os.NewSyscallError("pidfd_open", openErr))
	}
	poller, err := pidfd.SyscallConn()
	if err != nil {
		return err
	}
	return poller.Read(func(fd uintptr) bool {
		for {
			if count, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
				return count > 0
			}
		}
	})
}
