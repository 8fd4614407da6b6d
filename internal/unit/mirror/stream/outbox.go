package stream

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/aesgcm"
)

// Outbox batches the messages of many goroutines into few socket writes.
type Outbox struct {
	Transport
	wakeup chan struct{}

	mutex    sync.Mutex
	hasSpace sync.Cond
	unsent   []byte
	isClosed bool
	// batchTime is when the latest batch was taken. Unless its send blocks, the next follows within heartbeatInterval.
	batchTime time.Time
}

// maxUnsentSize is the backlog, in bytes, above which Enqueue blocks.
const maxUnsentSize = 8 << 20

// NewOutbox returns an outbox that sends nothing until RunSender.
func NewOutbox(transport Transport) *Outbox {
	o := &Outbox{Transport: transport, wakeup: make(chan struct{}, 1), batchTime: time.Now()}
	o.hasSpace.L = &o.mutex
	return o
}

// Enqueue appends message, or drops it if the stream has ended. A small backlog
// waits for WakeSender or the next heartbeat, so that writes travel with their flush.
func (o *Outbox) Enqueue(message Message) { o.EnqueueEncoded(message.AppendTo) }

// EnqueueEncoded is Enqueue for the message that encode appends to its argument.
func (o *Outbox) EnqueueEncoded(encode func([]byte) []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(o.unsent) >= maxUnsentSize {
		o.hasSpace.Wait()
	}
	o.appendLocked(encode)
}

// UnlimitedBacklog makes TryEnqueueEncoded always succeed.
const UnlimitedBacklog = math.MaxInt

// TryEnqueueEncoded is EnqueueEncoded without waiting. It returns false instead if the backlog has maxBacklog bytes.
func (o *Outbox) TryEnqueueEncoded(maxBacklog int, encode func([]byte) []byte) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	hasSpace := len(o.unsent) < maxBacklog
	if hasSpace {
		o.appendLocked(encode)
	}
	return hasSpace
}

func (o *Outbox) appendLocked(encode func([]byte) []byte) {
	if !o.isClosed {
		o.unsent = encode(o.unsent)
	}
	if len(o.unsent) >= maxFramePlaintextSize {
		o.WakeSender()
	}
}

// WakeSender sends the backlog without waiting for more.
func (o *Outbox) WakeSender() {
	select {
	case o.wakeup <- struct{}{}:
	default:
	}
}

// MeasureSendDelay returns the time since the sender last took a batch.
func (o *Outbox) MeasureSendDelay() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return time.Since(o.batchTime)
}

// RunSender sends until the connection fails, then closes it. seal, which is
// optional, may append messages to each batch. No message is enqueued meanwhile.
func (o *Outbox) RunSender(seal func(batch []byte) []byte) {
	var batch []byte
	for ticks := time.Tick(heartbeatInterval); ; {
		select {
		case <-o.wakeup:
		case <-ticks:
		case <-o.Socket.closed:
		}
		o.mutex.Lock()
		batch, o.unsent, o.batchTime = o.unsent, batch[:0], time.Now()
		if seal != nil {
			batch = seal(batch)
		}
		o.hasSpace.Broadcast()
		o.mutex.Unlock()
		if len(batch) == 0 {
			batch = (&Message{Type: TypeHeartbeat}).AppendTo(batch)
		}
		batch = slices.Grow(batch, aesgcm.TagSize) // Otherwise Send would copy each batch of this size.
		if o.Send(batch) != nil {
			break
		}
	}
	_ = o.Socket.Close()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unsent, o.isClosed = nil, true
	o.hasSpace.Broadcast()
}
