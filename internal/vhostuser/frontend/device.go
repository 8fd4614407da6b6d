// Package frontend stands in for a virtual machine with one vhost-user-blk disk of one queue: QEMU on the socket,
// and Linux's virtio_blk on the ring. It learns of completions only by interrupt, as a guest does.
package frontend

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/rawsocket"
	"github.com/fencefs/fencefs/internal/virtio"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	reconnectInterval = 50 * time.Millisecond
	// A back end refuses by closing the connection, as it does when it dies. So many in a row are a refusal.
	refusalCount = 3
)

// ErrRefused means that the back end accepts connections, but closes them before the device is ready.
var ErrRefused = errors.New("the back end refused the device")

// Config names a back end.
type Config struct {
	SocketPath string
	// ReconnectTimeout is how long Dial and requests wait for a back end that is not listening.
	ReconnectTimeout time.Duration
}

// Device is a connected disk. Its ring starts at the first Submit, as that of a migration's destination does when the guest resumes.
type Device struct {
	config         Config
	kick, call     notifier
	startRequested chan struct{}
	// stopRequests carries channels that are closed when the ring has stopped.
	stopRequests chan chan struct{}
	end          context.CancelCauseFunc
	ended        chan struct{}

	mutex            sync.Mutex
	driver           *driver
	isStartRequested bool
	err              error // Set once the device has ended.

	// These belong to the goroutine that runs superviseSessions.
	session  *session
	inflight inflightBuffer
	// spareCompleted belongs to the interrupt handler.
	spareCompleted []*Request
}

// Dial connects to a back end.
func Dial(ctx context.Context, config Config) (*Device, error) {
	d := &Device{config: config, startRequested: make(chan struct{}, 1), stopRequests: make(chan chan struct{}), ended: make(chan struct{})}
	err := d.connect(ctx, false)
	if err != nil {
		return nil, fmt.Errorf("vhost-user device at %s: %w", config.SocketPath, err)
	}
	memory, err := newGuestMemory()
	if err != nil {
		d.session.close()
		return nil, err
	}
	var kickError, callError error
	d.driver, err = newDriver(memory, d.session.features, d.session.config)
	d.kick, kickError = newNotifier()
	d.call, callError = newNotifier()
	ctx, d.end = context.WithCancelCause(context.WithoutCancel(ctx))
	go d.run(ctx)
	err = errors.Join(err, kickError, callError)
	if err != nil {
		d.end(err)
		return nil, err
	}
	return d, nil
}

// Size returns the size of the disk in bytes when it was connected.
func (d *Device) Size() int64 { return int64(d.driver.config.CapacitySectors) * virtio.SectorSize }

// IsReadOnly reports whether the back end refuses every write.
func (d *Device) IsReadOnly() bool { return d.driver.features&virtio.BlockFeatureReadOnly != 0 }

// Submit starts request without blocking.
func (d *Device) Submit(request *Request) {
	d.mutex.Lock()
	err := d.err
	if err == nil && d.driver.getMaxLength(request.Type) == 0 {
		err = fmt.Errorf("virtio-blk request type %d: %w", request.Type, errors.ErrUnsupported)
	}
	if err != nil {
		d.mutex.Unlock()
		request.OnComplete(err)
		return
	}
	d.driver.addRequest(request)
	d.publishRequests()
	if !d.isStartRequested {
		d.isStartRequested = true
		select {
		case d.startRequested <- struct{}{}:
		default:
		}
	}
	d.mutex.Unlock()
}

func (d *Device) publishRequests() {
	needsKick := d.driver.publishBacklog()
	if needsKick {
		d.kick.signal()
	}
}

// StopRing stops the ring until the next Submit, as QEMU does when it pauses the guest or completes a migration.
// No request may be in flight. Like QEMU, it also succeeds if the back end dies meanwhile.
func (d *Device) StopRing(ctx context.Context) error {
	stopped := make(chan struct{})
	for requests := d.stopRequests; ; requests = nil {
		select {
		case requests <- stopped:
		case <-stopped:
			return nil
		case <-d.ended:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Close stops the ring, disconnects, and fails the requests that remain.
func (d *Device) Close(ctx context.Context) error {
	err := d.StopRing(ctx)
	d.end(net.ErrClosed)
	<-d.ended
	return err
}

func (d *Device) run(ctx context.Context) {
	defer close(d.ended)
	callFile := os.NewFile(uintptr(d.call.descriptor), "call")
	var interrupts sync.WaitGroup
	interrupts.Go(func() { d.end(rawsocket.Watch(callFile, d.handleInterrupt)) })
	err := d.superviseSessions(ctx)
	d.session.close()
	_ = callFile.Close() // Closing an eventfd or a memfd loses nothing.
	interrupts.Wait()

	d.mutex.Lock()
	d.err = fmt.Errorf("vhost-user device at %s has ended: %w", d.config.SocketPath, err)
	d.driver.failRequests(d.err)
	d.unlockAndCompleteRequests()
	d.inflight.reply.CloseFiles()
	_, _ = unix.Close(d.kick.descriptor), d.driver.memory.close()
}

func (d *Device) handleInterrupt() {
	d.mutex.Lock()
	err := d.driver.collectUsedEntries()
	if err != nil {
		d.end(err)
	}
	d.publishRequests()
	d.unlockAndCompleteRequests()
}

func (d *Device) unlockAndCompleteRequests() {
	completed := d.driver.completed
	d.driver.completed = d.spareCompleted[:0]
	d.mutex.Unlock()
	for _, request := range completed {
		request.OnComplete(request.err)
	}
	d.spareCompleted = completed
}

// superviseSessions starts and stops the ring, and reconnects, until the device ends.
func (d *Device) superviseSessions(ctx context.Context) (err error) {
	shouldRun := false
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-d.startRequested:
			shouldRun, err = true, d.session.startRing(ctx, d)
		case stopped := <-d.stopRequests:
			shouldRun, err = false, d.session.stopRing(ctx)
			d.mutex.Lock()
			d.isStartRequested = false
			d.mutex.Unlock()
			close(stopped)
		case reply, isOpen := <-d.session.replies:
			reply.CloseFiles()
			err = errDisconnected
			if isOpen {
				err = fmt.Errorf("the back end answered request %d, which was not sent", reply.Request)
			}
		}
		if errors.Is(err, errDisconnected) {
			d.session.close()
			err = d.connect(ctx, shouldRun)
		}
		if err != nil {
			return err
		}
	}
}

// connect replaces the session.
func (d *Device) connect(ctx context.Context, startsRing bool) error {
	deadline := time.Now().Add(d.config.ReconnectTimeout)
	for disconnectionCount := 0; ; {
		err := d.tryToConnect(ctx, startsRing)
		dialError, isDialError := errors.AsType[*net.OpError](err)
		switch {
		case ctx.Err() != nil && err != nil:
			return context.Cause(ctx)
		case errors.Is(err, errDisconnected):
			disconnectionCount++
			if disconnectionCount == refusalCount {
				return fmt.Errorf("%w: %w", ErrRefused, err)
			}
		case isDialError && dialError.Op == "dial" && time.Now().Before(deadline):
			disconnectionCount = 0
		default:
			return err
		}
		wait.Sleep(ctx, reconnectInterval)
	}
}

func (d *Device) tryToConnect(ctx context.Context, startsRing bool) error {
	opened, err := openSession(ctx, d.config.SocketPath)
	if err != nil {
		return err
	}
	d.session = opened
	if startsRing {
		err = opened.startRing(ctx, d)
	}
	if err != nil {
		opened.close()
	}
	return err
}
