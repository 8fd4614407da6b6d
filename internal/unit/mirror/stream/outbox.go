package stream

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/aesgcm"
)

const (
	// maxUnsentSize is the backlog, in bytes, above which Enqueue blocks.
	maxUnsentSize = 8 << 20
	// batchSize ends a batch. With a last message of MaxUnsplitSize and the barriers, it fills one frame.
	batchSize = maxFramePlaintextSize / 2
	// trailerSize is the space that a batch keeps for its barriers and its tag.
	trailerSize = 2*headerSize + aesgcm.TagSize
	// MaxUnsplitSize is the size up to which a message is never split over frames, which would cost its receiver a copy.
	MaxUnsplitSize = maxFramePlaintextSize - batchSize - 2*headerSize
)

// Outbox batches the messages of many goroutines into few socket writes. sender.go hands the batches to the connections.
type Outbox struct {
	Transport

	mutex        sync.Mutex
	hasSpace     sync.Cond
	seal         func(batch []byte) []byte
	openBatch    *batch // Never nil.
	endedBatches []*batch
	spareBatches []*batch // The last is the most likely to be in the processor's cache.
	endedSize    int
	// isUrgent says that the open batch must not wait until it is full.
	isUrgent bool
	isClosed bool
	senders  senderQueue
}

type batch struct {
	// data starts with space for the header of a typeBatch.
	data []byte
	// While a Reservation is unfilled, data is neither moved nor sent.
	unfilledCount int
}

func newBatch() *batch { return &batch{data: make([]byte, headerSize)} }

// NewOutbox returns an outbox that sends nothing until RunSender.
func NewOutbox(transport Transport) *Outbox {
	o := &Outbox{Transport: transport, openBatch: newBatch(), senders: senderQueue{batchTime: time.Now()}}
	o.hasSpace.L = &o.mutex
	return o
}

// Enqueue appends message, or drops it if the stream has ended. A small backlog
// waits for SendBacklog or the next heartbeat, so that writes travel with their flush.
func (o *Outbox) Enqueue(message Message) { o.Reserve(len(message.Payload)).Fill(message.AppendTo) }

// Reservation is the position of a message in the stream. Later messages wait for its Fill.
type Reservation struct {
	outbox *Outbox
	batch  *batch // Nil if the stream has ended.
	space  []byte
}

// Reserve is the part of Enqueue that waits for buffer space and fixes the order. A caller can so copy the message outside its locks.
func (o *Outbox) Reserve(payloadSize int) Reservation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.endedSize >= maxUnsentSize {
		o.hasSpace.Wait()
	}
	return o.reserveLocked(headerSize + payloadSize)
}

// UnlimitedBacklog makes TryReserve always succeed.
const UnlimitedBacklog = math.MaxInt

// TryReserve is Reserve without waiting. It returns false instead if the backlog has maxBacklog bytes.
func (o *Outbox) TryReserve(maxBacklog, payloadSize int) (Reservation, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.endedSize+len(o.openBatch.data) >= maxBacklog {
		return Reservation{}, false
	}
	return o.reserveLocked(headerSize + payloadSize), true
}

func (o *Outbox) reserveLocked(size int) Reservation {
	if o.isClosed {
		return Reservation{}
	}
	if open := o.openBatch; open.unfilledCount > 0 && len(open.data)+size+trailerSize > cap(open.data) {
		o.endBatchLocked()
	}
	open := o.openBatch
	start := len(open.data)
	open.data = slices.Grow(open.data, size+trailerSize)[:start+size]
	open.unfilledCount++
	if len(open.data) >= batchSize {
		o.endBatchLocked()
	}
	return Reservation{o, open, open.data[start : start+size : start+size]}
}

// Fill stores the message that encode appends to its argument.
func (r Reservation) Fill(encode func([]byte) []byte) {
	if r.batch == nil {
		return
	}
	if size := len(encode(r.space[:0])); size != len(r.space) {
		panic(fmt.Sprintf("a mirror message of %d bytes has a reservation of %d", size, len(r.space)))
	}
	r.outbox.mutex.Lock()
	defer r.outbox.mutex.Unlock()
	r.batch.unfilledCount--
	r.outbox.startSendersLocked()
}

// endBatchLocked does nothing if there is nothing to send.
func (o *Outbox) endBatchLocked() {
	ended := o.openBatch
	if o.isUrgent = false; o.seal != nil {
		ended.data = o.seal(ended.data)
	}
	if len(ended.data) == headerSize {
		return
	}
	o.endedBatches, o.endedSize = append(o.endedBatches, ended), o.endedSize+len(ended.data)
	if last := len(o.spareBatches) - 1; last >= 0 {
		o.openBatch, o.spareBatches = o.spareBatches[last], o.spareBatches[:last]
	} else {
		o.openBatch = newBatch()
	}
}

// takeBatchLocked returns the next batch that is due and filled, or nil.
func (o *Outbox) takeBatchLocked() *batch {
	if len(o.endedBatches) == 0 && o.isUrgent && !o.isClosed {
		o.endBatchLocked()
	}
	if len(o.endedBatches) == 0 || o.endedBatches[0].unfilledCount > 0 {
		return nil
	}
	taken := o.endedBatches[0]
	o.endedBatches, o.endedSize = slices.Delete(o.endedBatches, 0, 1), o.endedSize-len(taken.data)
	o.hasSpace.Broadcast()
	return taken
}

// RunSender sends until the stream is closed, which the failure of a connection does too. seal, which
// is optional, may append two messages to each batch. No message is enqueued meanwhile.
func (o *Outbox) RunSender(seal func(batch []byte) []byte) {
	o.mutex.Lock()
	o.seal = seal
	o.addSenderLocked(o.Transport)
	o.mutex.Unlock()
	o.Socket.RepeatUntilClosed(o.sendHeartbeat)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.openBatch, o.endedBatches, o.spareBatches, o.endedSize, o.isClosed = newBatch(), nil, nil, 0, true
	o.hasSpace.Broadcast()
}

func (o *Outbox) sendHeartbeat() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.endedBatches) == 0 && len(o.openBatch.data) == headerSize {
		o.openBatch.data = (&Message{Type: TypeHeartbeat}).AppendTo(o.openBatch.data)
	}
	o.isUrgent = true
	o.startSendersLocked()
}
