// Package frontend stands in for a virtual machine with one vhost-user-blk disk: QEMU on the socket,
// and Linux's virtio_blk on the rings. It learns of completions only by interrupt, as a guest does.
package frontend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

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
	// QueueCount is 1 by default. Requests use the queues in turn, and flushes the first.
	QueueCount int
}

// Device is a connected disk. Its ring starts at the first Submit, as that of a migration's destination does when the guest resumes.
type Device struct {
	config         Config
	memory         *guestMemory
	queues         []*queue
	startRequested chan struct{}
	// stopRequests carries channels that are closed when the ring has stopped.
	stopRequests chan chan struct{}
	end          context.CancelCauseFunc
	ended        chan struct{}

	isStartRequested atomic.Bool
	requestCount     atomic.Uint32

	// These belong to the goroutine that runs superviseSessions.
	session  *session
	inflight inflightBuffer
}

// Dial connects to a back end.
func Dial(ctx context.Context, config Config) (*Device, error) {
	config.QueueCount = cmp.Or(config.QueueCount, 1)
	d := &Device{config: config, startRequested: make(chan struct{}, 1), stopRequests: make(chan chan struct{}), ended: make(chan struct{})}
	err := d.connect(ctx, false)
	if err != nil {
		return nil, fmt.Errorf("vhost-user device at %s: %w", config.SocketPath, err)
	}
	d.memory, err = newGuestMemory(config.QueueCount)
	if err != nil {
		d.session.close()
		return nil, err
	}
	ctx, d.end = context.WithCancelCause(context.WithoutCancel(ctx))
	for err == nil && len(d.queues) < config.QueueCount {
		err = d.addQueue()
	}
	go d.run(ctx)
	if err != nil {
		d.end(err)
		return nil, err
	}
	return d, nil
}

func (d *Device) addQueue() error {
	added, err := newDriver(d.memory, len(d.queues), d.session.features, d.session.config)
	if err != nil {
		return err
	}
	q, err := newQueue(added, d.end)
	if err == nil {
		d.queues = append(d.queues, q)
	}
	return err
}

// Size returns the size of the disk in bytes when it was connected.
func (d *Device) Size() int64 {
	return int64(d.queues[0].driver.config.CapacitySectors) * virtio.SectorSize
}

// IsReadOnly reports whether the back end refuses every write.
func (d *Device) IsReadOnly() bool {
	return d.queues[0].driver.features&virtio.BlockFeatureReadOnly != 0
}

// Submit starts request without blocking.
func (d *Device) Submit(request *Request) {
	q := d.queues[0]
	if len(d.queues) > 1 && request.Type != virtio.BlockFlush {
		q = d.queues[d.requestCount.Add(1)%uint32(len(d.queues))]
	}
	if !d.isStartRequested.Load() && !d.isStartRequested.Swap(true) {
		select {
		case d.startRequested <- struct{}{}:
		default:
		}
	}
	if err := q.submit(request); err != nil {
		request.OnComplete(err)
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
	err := fmt.Errorf("vhost-user device at %s has ended: %w", d.config.SocketPath, d.superviseSessions(ctx))
	d.session.close()
	for _, q := range d.queues {
		q.close(err)
	}
	d.inflight.reply.CloseFiles()
	_ = d.memory.close() // Closing a memfd loses nothing.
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
			d.isStartRequested.Store(false)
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
	opened, err := openSession(ctx, d.config)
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
