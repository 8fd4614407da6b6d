package eventloop

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The loop waits in one of two ways. In Go's poller, a wake-up takes three system calls and a pass through
// the scheduler. While events are frequent it waits directly: in a raw epoll_pwait that keeps its processor,
// which the runtime takes for computation. Other processors then serve the timers and Go's poller. A sole
// processor yields after each round, also to Go's poller if that has an event.

const (
	// directWaitTimeout bounds the delay of a timer on a sole processor.
	directWaitTimeout = 5 * time.Millisecond
	// Beside a direct wait, the runtime's monitor thread wakes 100 times a second, and 60 more at its start. So the loop
	// waits directly after a rateInterval with minDirectRoundCount rounds, and until one with half as many.
	rateInterval        = 200 * time.Millisecond
	minDirectRoundCount = 140
)

// findRuntimePoller returns the descriptor of Go's epoll set, which is the only one in the process before the loop starts.
func findRuntimePoller() (int, error) {
	entries, err := os.ReadDir("/proc/self/fd") // Opening a file also creates that set.
	index := slices.IndexFunc(entries, func(entry os.DirEntry) bool {
		target, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		return target == "anon_inode:[eventpoll]"
	})
	if index < 0 {
		return 0, fmt.Errorf("find Go's poller in /proc/self/fd: %w", cmp.Or(err, os.ErrNotExist))
	}
	return strconv.Atoi(entries[index].Name())
}

func (l *loop) run() {
	for {
		l.waitInPoller()
		l.waitDirectly()
	}
}

func (l *loop) updateRate(now time.Duration) {
	l.roundCount++
	if elapsed := now - l.rateIntervalStart; elapsed >= rateInterval {
		count := l.roundCount * rateInterval.Seconds() / elapsed.Seconds()
		l.isFrequent = count >= minDirectRoundCount || l.isFrequent && count >= minDirectRoundCount/2
		l.roundCount, l.rateIntervalStart = 0, now
	}
}

func (l *loop) shouldWaitDirectly() bool { return l.isFrequent && !l.isParallel }

// waitInPoller returns early if the process lacks the descriptor or the memory to use Go's poller.
func (l *loop) waitInPoller() {
	duplicate, err := unix.FcntlInt(uintptr(l.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(duplicate), "epoll") // It is in Go's poller until Close, because it is non-blocking.
	defer func() { _ = file.Close() }()
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	_ = raw.Read(func(uintptr) bool {
		for isIdle := false; !isIdle; {
			isIdle = l.runRound(l.pollEvents(0))
		}
		return l.shouldWaitDirectly()
	})
}

// waitDirectly runs at least one round.
func (l *loop) waitDirectly() {
	isSoleProcessor, isLast := runtime.GOMAXPROCS(0) == 1, false
	if isSoleProcessor {
		event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.runtimePoller)}
		isLast = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, l.runtimePoller, &event) != nil
		defer func() { _ = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_DEL, l.runtimePoller, nil) }()
	}
	for isIdle := true; ; {
		if isSoleProcessor {
			// One call in 61 returns before the processor's own queue has run. After a long one, a goroutine may have been preempted.
			runtime.Gosched()
			runtime.Gosched()
			isIdle = isIdle && l.getTime()-l.roundEndTime < directWaitTimeout
		} else if l.hasWokenGoroutine.Swap(false) {
			runtime.Gosched() // Another processor would take tens of microseconds to steal that goroutine.
		}
		var timeout time.Duration
		if isIdle {
			timeout = directWaitTimeout
		}
		events := l.pollEvents(timeout)
		count := len(events)
		events = slices.DeleteFunc(events, func(event unix.EpollEvent) bool { return int(event.Fd) == l.runtimePoller })
		isIdle = l.runRound(events)
		if len(events) < count {
			l.yieldToPoller()
		}
		if isLast || !l.shouldWaitDirectly() {
			return
		}
	}
}

// yieldToPoller waits for an event of its own in Go's poller, which thereby wakes the goroutines of all its events.
func (l *loop) yieldToPoller() {
	isSignalled := false
	_ = l.yieldFile.Read(func(descriptor uintptr) bool {
		if isSignalled = !isSignalled; isSignalled {
			Signal(int(descriptor))
		}
		return !isSignalled
	})
}

// Signal increments an eventfd. It makes a raw system call, for the reason that package rawsocket gives.
// That can fail only if the counter is full, and then the reader has a signal already.
func Signal(descriptor int) {
	increment := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// pollEvents returns no event after a signal, by which the runtime asks for the processor.
func (l *loop) pollEvents(timeout time.Duration) []unix.EpollEvent {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&l.events)), maxEventCount, uintptr(timeout.Milliseconds()), 0, 0)
	switch errno {
	case 0:
		return l.events[:count]
	case unix.EINTR:
		return nil
	}
	panic(os.NewSyscallError("epoll_pwait", errno))
}
