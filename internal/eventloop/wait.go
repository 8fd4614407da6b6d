package eventloop

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// idleTimeoutMilliseconds is how long a dedicated loop keeps its processor without an event.
const idleTimeoutMilliseconds = 10

// waitMode is where the loop waits for events.
type waitMode uint8

const (
	// waitInPoller shares the processors with other goroutines, so a handler readies one without waking a thread.
	waitInPoller waitMode = iota
	// waitInKernel blocks in epoll_pwait on a processor of the loop's own, so a wake-up does not run Go's scheduler.
	waitInKernel
)

var processWaitMode waitMode // Guarded by startMutex.

// DedicateProcessor makes the loop add a processor to GOMAXPROCS and keep it while it waits. It suits a process
// whose requests start and end in handlers. It has no effect after the process's first watch.
func DedicateProcessor() {
	startMutex.Lock()
	defer startMutex.Unlock()
	processWaitMode = waitInKernel
}

func (l *loop) start(mode waitMode) error {
	if mode == waitInKernel {
		l.dedicatedProcessorCount = 1
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
		go l.runInKernel()
		return nil
	}
	_ = unix.SetNonblock(l.descriptor, true) // This makes NewFile add it to Go's poller, which SetReadDeadline verifies.
	file := os.NewFile(uintptr(l.descriptor), "epoll")
	err := file.SetReadDeadline(time.Time{})
	if err != nil {
		_ = file.Close()
		return fmt.Errorf("add the event loop to Go's poller: %w", err)
	}
	go l.runInPoller(file)
	return nil
}

func (l *loop) runInPoller(file *os.File) {
	raw, err := file.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool {
			l.runUntilIdle(l.pollEvents(0))
			return false
		})
	}
	panic(fmt.Sprint("event loop has ended: ", err))
}

// runInKernel relies on the other processors to take the goroutines and timers that its handlers start.
// To stop the world, the runtime signals the thread, which ends the wait.
func (l *loop) runInKernel() {
	for {
		events := l.pollEvents(idleTimeoutMilliseconds)
		if len(events) == 0 && time.Since(l.startTime)-l.roundStart >= idleTimeoutMilliseconds*time.Millisecond {
			count, _ := unix.EpollWait(l.descriptor, l.events[:], -1) // It releases the processor. pollEvents reports a lasting error.
			events = l.events[:max(0, count)]
		}
		if len(events) > 0 {
			l.runUntilIdle(events)
		}
	}
}

// pollEvents keeps the processor while it waits. It returns no event after a signal.
func (l *loop) pollEvents(timeoutMilliseconds uintptr) []unix.EpollEvent {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&l.events)), maxEventCount, timeoutMilliseconds, 0, 0)
	switch errno {
	case 0:
		return l.events[:count]
	case unix.EINTR:
		return nil
	default:
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
}
