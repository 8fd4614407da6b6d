package rawsocket

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waking an idle core takes longer than a small request, so a reader polls instead
// of sleeping while its connection is in a rapid exchange and no other thread needs
// the core. Many connections that are each less busy never poll. See journal/request-shapes.md.
const (
	// An exchange is minExchangeReadCount small reads, each within maxExchangeInterval of the one before.
	minExchangeReadCount = 32
	maxExchangeReadSize  = 40 << 10
	maxExchangeInterval  = 400 * time.Microsecond
	// A yield longer than maxYieldDuration suspends all polling of the process for contentionDelay.
	maxYieldDuration = 100 * time.Microsecond
	contentionDelay  = 10 * time.Millisecond
)

// Times in this file are durations since startTime.
var (
	startTime      = time.Now()
	processorCount = int32(runtime.GOMAXPROCS(0))
	resumeTime     atomic.Int64
	// pollingReaderCount readers each occupy a processor.
	pollingReaderCount atomic.Int32

	// A process with one processor polls all its connections until schedulerDeadline.
	schedulerDeadline atomic.Int64
	schedulerRequests = make(chan struct{}, 1)
	startScheduler    = sync.OnceFunc(func() { go keepSchedulerPolling() })
)

// exchange follows the reads of one connection.
type exchange struct {
	deadline  time.Duration // Of the next read.
	readCount int
	isPolling bool // The reader has not waited since it last polled.
}

func (e *exchange) recordRead(byteCount int) {
	now := time.Since(startTime)
	if e.readCount++; now > e.deadline || byteCount > maxExchangeReadSize || now < time.Duration(resumeTime.Load()) {
		e.readCount = 0
	}
	e.deadline = now + maxExchangeInterval
}

// poll reports whether receive succeeded before the reader has to wait for Go's poller.
func (e *exchange) poll(receive func() bool) (hasReceived bool) {
	wasPolling := e.isPolling
	e.isPolling = false
	if e.readCount < minExchangeReadCount {
		return false
	}
	if processorCount == 1 {
		startScheduler()
		schedulerDeadline.Store(int64(e.deadline))
		select {
		case schedulerRequests <- struct{}{}:
		default:
		}
		return false
	}
	defer pollingReaderCount.Add(-1)
	if pollingReaderCount.Add(1) > processorCount/2 {
		return false
	}
	if !wasPolling {
		go func() {}() // This thread has left Go's poller. Another wakes up, and waits there for the other connections.
	}
	for !e.isPolling && yieldCore(e.deadline) {
		e.isPolling = receive()
	}
	return e.isPolling
}

// yieldCore lets any other thread run, and reports whether polling until deadline should go on.
func yieldCore(deadline time.Duration) bool {
	before := time.Since(startTime)
	if before > deadline {
		return false
	}
	_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	after := time.Since(startTime)
	isContended := after-before > maxYieldDuration
	if isContended {
		resumeTime.Store(int64(after + contentionDelay))
	}
	return !isContended
}

// keepSchedulerPolling waits for an eventfd that it has just signalled, again and again.
// The Go scheduler thus polls instead of sleeping, and runs every other goroutine in
// between. With more processors, each signal would wake another thread.
func keepSchedulerPolling() {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return // Polling is only for speed.
	}
	event, err := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
	increment := uint64(1)
	signalUntilDeadline := func(fd uintptr) (isDone bool) {
		if !yieldCore(time.Duration(schedulerDeadline.Load())) {
			return true
		}
		_, _, errno := syscall.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
		return errno != 0
	}
	for err == nil {
		<-schedulerRequests
		err = event.Read(signalUntilDeadline)
	}
}
