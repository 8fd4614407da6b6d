package frontend

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notifier is an eventfd.
type notifier struct{ descriptor int }

func newNotifier() (notifier, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return notifier{descriptor}, os.NewSyscallError("eventfd", err)
}

// signal cannot block, so it bypasses the scheduler as package rawsocket does. It fails only after 2^64 calls.
func (n notifier) signal() {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(n.descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}
