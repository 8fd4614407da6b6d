package mirror

import (
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/aesgcm"
)

// outbox batches the records of many goroutines into few socket writes.
type outbox struct {
	transport
	wakeup chan struct{}

	mutex    sync.Mutex
	hasSpace sync.Cond
	unsent   []byte
	isClosed bool
	// batchTime is when the latest batch was taken. Unless its send blocks, the next follows within heartbeatInterval.
	batchTime time.Time
}

// maxUnsentSize is the backlog, in bytes, above which enqueue blocks.
const maxUnsentSize = 8 << 20

func newOutbox(transport transport) *outbox {
	o := &outbox{transport: transport, wakeup: make(chan struct{}, 1), batchTime: time.Now()}
	o.hasSpace.L = &o.mutex
	return o
}

// enqueue appends message, or drops it if the stream has ended. A small backlog
// waits for wakeSender or the next heartbeat, so that writes travel with their flush.
func (o *outbox) enqueue(message record) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(o.unsent) >= maxUnsentSize {
		o.hasSpace.Wait()
	}
	if !o.isClosed {
		o.unsent = message.appendTo(o.unsent)
	}
	if len(o.unsent) >= maxFramePlaintextSize {
		o.wakeSender()
	}
}

func (o *outbox) wakeSender() {
	select {
	case o.wakeup <- struct{}{}:
	default:
	}
}

// runSender sends until the connection fails, then closes it. sealLocked may
// append to o.unsent just before each batch is taken.
func (o *outbox) runSender(sealLocked func()) {
	var batch []byte
	for ticks := time.Tick(heartbeatInterval); ; {
		select {
		case <-o.wakeup:
		case <-ticks:
		case <-o.socket.closed:
		}
		o.mutex.Lock()
		sealLocked()
		batch, o.unsent, o.batchTime = o.unsent, batch[:0], time.Now()
		o.hasSpace.Broadcast()
		o.mutex.Unlock()
		if len(batch) == 0 {
			batch = (&record{recordType: recordHeartbeat}).appendTo(batch)
		}
		batch = slices.Grow(batch, aesgcm.TagSize) // Otherwise send would copy each batch of this size.
		if o.send(batch) != nil {
			break
		}
	}
	_ = o.socket.Close()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unsent, o.isClosed = nil, true
	o.hasSpace.Broadcast()
}
