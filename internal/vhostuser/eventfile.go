package vhostuser

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/eventloop"
)

// eventFile is a non-blocking eventfd, or noEventFile.
type eventFile int

const noEventFile eventFile = -1

// newEventFile duplicates file. It refuses any other kind of file, on which a signal could block.
func newEventFile(file int) (eventFile, error) {
	kind, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file))
	if err != nil {
		return noEventFile, err
	}
	if kind != "anon_inode:[eventfd]" {
		return noEventFile, fmt.Errorf("a ring's notifier is %q, expected an eventfd", kind)
	}
	err = unix.SetNonblock(file, true)
	if err != nil {
		return noEventFile, os.NewSyscallError("fcntl", err)
	}
	duplicate, err := unix.FcntlInt(uintptr(file), unix.F_DUPFD_CLOEXEC, 0)
	return eventFile(duplicate), os.NewSyscallError("fcntl", err)
}

func (file eventFile) signal() {
	if file != noEventFile {
		eventloop.Signal(int(file))
	}
}

func (file eventFile) close() {
	if file != noEventFile {
		_ = unix.Close(int(file))
	}
}
