package ring

import (
	"io"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux AIO keeps many O_DIRECT requests in flight from one thread. A thread for each
// takes several times the CPU, and io_uring is often disabled.
const (
	// aioQueueDepth bounds how long a commit queues in the disk behind one batch.
	aioQueueDepth   = 32
	aioContextCount = 16
)

type aioOpcode uint16

const (
	aioRead  aioOpcode = 0
	aioWrite aioOpcode = 1
)

// aioRequest is struct iocb.
type aioRequest struct {
	transferIndex  uint64
	_              uint64
	opcode         aioOpcode
	_              int16
	descriptor     uint32
	address, count uint64
	offset         int64
	_              [2]uint64
}

// aioEvent is struct io_event.
type aioEvent struct {
	transferIndex uint64
	_             uint64
	result        int64
	_             int64
}

type aioContext struct {
	id       uintptr // 0 until its first use.
	requests [aioQueueDepth]aioRequest
	pointers [aioQueueDepth]*aioRequest
	events   [aioQueueDepth]aioEvent
}

// aioContexts last as long as the process, because destroying one takes an RCU grace period.
var aioContexts = func() chan *aioContext {
	contexts := make(chan *aioContext, aioContextCount)
	for range aioContextCount {
		contexts <- new(aioContext)
	}
	return contexts
}()

// runAsynchronously returns once every transfer has completed or failed.
func runAsynchronously(transfers []transfer, opcode aioOpcode) {
	context := <-aioContexts
	defer func() { aioContexts <- context }()
	for nextIndex, inFlightCount := 0, 0; nextIndex < len(transfers) || inFlightCount > 0; {
		end := min(len(transfers), nextIndex+aioQueueDepth-inFlightCount)
		count, err := context.submitRequests(transfers[:end], nextIndex, opcode)
		nextIndex, inFlightCount = nextIndex+count, inFlightCount+count
		if err != nil {
			transfers[nextIndex].err = err
			nextIndex++
		}
		inFlightCount -= context.collectEvents(transfers, min(inFlightCount, aioQueueDepth/4))
	}
	runtime.KeepAlive(transfers)
}

// submitRequests starts transfers from firstIndex. An error is that of the first.
func (c *aioContext) submitRequests(transfers []transfer, firstIndex int, opcode aioOpcode) (int, error) {
	if firstIndex == len(transfers) {
		return 0, nil
	}
	if c.id == 0 {
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioQueueDepth, uintptr(unsafe.Pointer(&c.id)), 0)
		if errno != 0 {
			return 0, os.NewSyscallError("io_setup (limited by the sysctl fs.aio-max-nr)", errno)
		}
	}
	for index, next := range transfers[firstIndex:] {
		c.pointers[index] = &c.requests[index]
		c.requests[index] = aioRequest{
			transferIndex: uint64(firstIndex + index), opcode: opcode, descriptor: uint32(next.file.getDirectFile().descriptor),
			address: uint64(uintptr(unsafe.Pointer(&next.buffer[0]))), count: uint64(len(next.buffer)), offset: next.offset,
		}
	}
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, uintptr(len(transfers)-firstIndex), uintptr(unsafe.Pointer(&c.pointers)))
	if errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
	}
	return int(count), nil
}

// collectEvents waits for minCount completions or a signal, and returns how many there were.
func (c *aioContext) collectEvents(transfers []transfer, minCount int) int {
	if minCount == 0 {
		return 0
	}
	count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, c.id, uintptr(minCount), aioQueueDepth, uintptr(unsafe.Pointer(&c.events)), 0, 0)
	if errno == unix.EINTR {
		return 0
	}
	assert(errno == 0, "io_getevents accepts a context with requests in flight")
	for _, event := range c.events[:count] {
		completed := &transfers[event.transferIndex]
		var err error
		if event.result < 0 {
			err = unix.Errno(-event.result)
		} else if int(event.result) < len(completed.buffer) {
			err = io.ErrUnexpectedEOF
		}
		completed.err = completed.file.getDirectFile().wrapError("transfer", err)
	}
	return int(count)
}
