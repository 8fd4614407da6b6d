// Package yield lets background computation give way to the network in a process with few processors,
// and a crowd of requests to the rest of a server.
//
// The scheduler polls the network only when no goroutine is runnable, or else every 10 ms. After runtime.Gosched the
// caller is still runnable, and a short sleep lasts a millisecond. So the caller waits for a descriptor that is ready.
package yield

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxProcessorCount is the highest GOMAXPROCS at which background work can occupy every processor.
const maxProcessorCount = 2

var openEvent = sync.OnceValues(func() (syscall.RawConn, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "yield").SyscallConn()
})

// PollNetwork makes the goroutines runnable whose sockets are ready. It has no other effect than on latency.
func PollNetwork() {
	if runtime.GOMAXPROCS(0) > maxProcessorCount {
		return
	}
	event, err := openEvent()
	if err != nil {
		return
	}
	hasSignaled, increment := false, uint64(1)
	_ = event.Read(func(descriptor uintptr) (isDone bool) {
		if hasSignaled {
			return true
		}
		hasSignaled = true // Each write is an edge for the poller, so the counter need not be read.
		_, _, errno := syscall.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		return errno != 0
	})
}
