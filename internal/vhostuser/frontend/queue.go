package frontend

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/eventloop"
)

// minOffloadedSize is the size from which the interrupt handler copies a request's data, so that the copies of all queues run in parallel.
const minOffloadedSize = 64 << 10

// queue is one ring with its eventfds.
type queue struct {
	kick, call  int
	interrupts  *eventloop.Watch
	reportError func(error)

	mutex  sync.Mutex
	driver *driver
	err    error // Set once the device has ended.
	// spareCompleted belongs to the interrupt handler.
	spareCompleted []*Request

	offloadMutex sync.Mutex // It is not held during a copy.
	offloaded    []*Request
	hasEnded     bool
}

func newQueue(d *driver, reportError func(error)) (*queue, error) {
	q := &queue{driver: d, reportError: reportError}
	var kickError, callError error
	q.kick, kickError = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	q.call, callError = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := os.NewSyscallError("eventfd", errors.Join(kickError, callError))
	if err == nil {
		q.interrupts, err = eventloop.NewWatch(q.call, q.handleInterrupt, nil)
	}
	if err != nil {
		q.closeEventFiles()
		return nil, err
	}
	return q, nil
}

func (q *queue) closeEventFiles() {
	_, _ = unix.Close(q.kick), unix.Close(q.call) // Closing an eventfd loses nothing.
}

// submit does not call request.OnComplete if it fails.
func (q *queue) submit(request *Request) error {
	if len(request.Data) >= minOffloadedSize && q.offloadRequest(request) {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		return q.err
	}
	if q.driver.getMaxLength(request.Type) == 0 {
		return fmt.Errorf("virtio-blk request type %d: %w", request.Type, errors.ErrUnsupported)
	}
	q.driver.addRequest(request)
	q.publishRequests()
	return nil
}

func (q *queue) offloadRequest(request *Request) (isAccepted bool) {
	q.offloadMutex.Lock()
	defer q.offloadMutex.Unlock()
	if !q.hasEnded {
		q.offloaded = append(q.offloaded, request)
		q.interrupts.Trigger()
	}
	return !q.hasEnded
}

func (q *queue) takeOffloadedRequests() {
	q.offloadMutex.Lock()
	defer q.offloadMutex.Unlock()
	for _, request := range q.offloaded {
		q.driver.addRequest(request)
	}
	q.offloaded, q.hasEnded = q.offloaded[:0], q.err != nil
}

func (q *queue) publishRequests() {
	needsKick := q.driver.publishBacklog()
	if needsKick {
		eventloop.Signal(q.kick)
	}
}

func (q *queue) handleInterrupt() {
	q.mutex.Lock()
	err := q.driver.collectUsedEntries()
	if err != nil {
		q.reportError(err)
	}
	q.takeOffloadedRequests()
	q.publishRequests()
	q.unlockAndCompleteRequests()
}

// close fails the remaining requests, and all later ones, with cause.
func (q *queue) close(cause error) {
	q.interrupts.Close()
	q.mutex.Lock()
	q.err = cause
	q.takeOffloadedRequests()
	q.driver.failRequests(cause)
	q.unlockAndCompleteRequests()
	q.closeEventFiles()
}

func (q *queue) unlockAndCompleteRequests() {
	completed := q.driver.completed
	q.driver.completed = q.spareCompleted[:0]
	q.mutex.Unlock()
	for _, request := range completed {
		request.OnComplete(request.err)
	}
	q.spareCompleted = completed
}
