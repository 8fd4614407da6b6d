package ring

import (
	"io"
	"os"
	"runtime"
	"sync"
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
	id       uintptr
	requests [aioQueueDepth]aioRequest
	pointers [aioQueueDepth]*aioRequest
	events   [aioQueueDepth]aioEvent
}

// aioPool has up to aioContextCount contexts. They last as long as the process, because destroying one takes an RCU grace period.
type aioPool struct {
	setUp func(id *uintptr) error
	idle  chan *aioContext

	mutex sync.Mutex
	count int
}

var aioContexts = &aioPool{setUp: setUpAIOContext, idle: make(chan *aioContext, aioContextCount)}

func setUpAIOContext(id *uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioQueueDepth, uintptr(unsafe.Pointer(id)), 0); errno != 0 {
		return os.NewSyscallError("io_setup (limited by the sysctl fs.aio-max-nr)", errno)
	}
	return nil
}

// growTo creates a context, unless the pool has maxCount. It returns nil without one.
func (p *aioPool) growTo(maxCount int) (*aioContext, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count >= maxCount {
		return nil, nil
	}
	context := new(aioContext)
	if err := p.setUp(&context.id); err != nil {
		return nil, err
	}
	p.count++
	return context, nil
}

// reserveContext makes sure that the pool has a context, so that no batch fails for the lack of one.
func (p *aioPool) reserveContext() error {
	context, err := p.growTo(1)
	if context != nil {
		p.idle <- context
	}
	return err
}

// takeContext follows reserveContext. At the limit of the pool or of the machine, it waits for an idle context.
func (p *aioPool) takeContext() *aioContext {
	select {
	case context := <-p.idle:
		return context
	default:
	}
	if context, _ := p.growTo(aioContextCount); context != nil {
		return context
	}
	return <-p.idle
}

// runAsynchronously returns once every transfer has completed or failed.
func runAsynchronously(transfers []transfer, opcode aioOpcode) {
	context := aioContexts.takeContext()
	defer func() { aioContexts.idle <- context }()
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
