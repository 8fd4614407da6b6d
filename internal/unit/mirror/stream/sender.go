package stream

import (
	"slices"
	"time"
)

// sender writes one batch at a time to one connection.
type sender struct {
	Transport
	batch *batch
	start int // The first byte of batch to send.
	// turnSize counts the bytes since the sender got the turn. It is 0 once it has passed the turn on.
	turnSize int
}

// senderQueue says which connection takes the next batch. Outbox.mutex guards it.
//
// A sender keeps the turn for batchSize bytes, so that messages collect while it writes a small batch. It passes the turn on
// before it encrypts and writes the last of them, so large batches are sent in parallel, and a blocked connection gets no more.
type senderQueue struct {
	// idle starts with the sender that has the turn, unless isTurnBusy.
	idle       []*sender
	isTurnBusy bool
	// nextID is that of the next typeBatch, or 0 before SpreadOver.
	nextID uint64
	// batchTime is when the latest batch was taken. Unless the senders block, the next follows within heartbeatInterval.
	batchTime time.Time
}

// SendBacklog sends the backlog without waiting for more, and never blocks. The caller's goroutine
// writes what the socket takes at once, because waking another thread costs about as much as that write.
func (o *Outbox) SendBacklog() {
	o.mutex.Lock()
	o.isUrgent = true
	s := o.assignBatchLocked()
	o.mutex.Unlock()
	switch {
	case s == nil:
	case len(s.batch.data) > maxFramePlaintextSize:
		go o.runSender(s, s.sendBatch)
	case !s.Socket.runWithoutBlocking(s.sendBatch):
		go o.runSender(s, s.Socket.finishWrite)
	default:
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.releaseSenderLocked(s)
		o.startSendersLocked()
	}
}

// MeasureSendDelay returns the time since a sender last took a batch.
func (o *Outbox) MeasureSendDelay() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return time.Since(o.senders.batchTime)
}

func (o *Outbox) addSenderLocked(transport Transport) {
	o.senders.idle = append(o.senders.idle, &sender{Transport: transport})
	o.startSendersLocked()
}

func (o *Outbox) startSendersLocked() {
	for {
		s := o.assignBatchLocked()
		if s == nil {
			return
		}
		go o.runSender(s, s.sendBatch)
	}
}

// assignBatchLocked returns a sender with the next batch, or nil if none is due or no sender may take it.
func (o *Outbox) assignBatchLocked() *sender {
	queue := &o.senders
	if queue.isTurnBusy || len(queue.idle) == 0 {
		return nil
	}
	taken := o.takeBatchLocked()
	if taken == nil {
		return nil
	}
	s := queue.idle[0]
	queue.idle, queue.batchTime = slices.Delete(queue.idle, 0, 1), time.Now()
	s.batch, s.start, s.turnSize = taken, headerSize, s.turnSize+len(taken.data)
	header := Message{Type: typeBatch, ID: queue.nextID}
	if queue.isTurnBusy = s.turnSize < batchSize; queue.isTurnBusy {
		header.Value = keepsConnection
	} else {
		s.turnSize = 0
	}
	if queue.nextID > 0 {
		header.AppendHeader(taken.data[:0], len(taken.data)-headerSize)
		s.start, queue.nextID = 0, queue.nextID+1
	}
	return s
}

func (o *Outbox) releaseSenderLocked(s *sender) {
	if len(o.spareBatches) < maxUnsentSize/batchSize {
		s.batch.data, o.spareBatches = s.batch.data[:headerSize], append(o.spareBatches, s.batch)
	}
	s.batch = nil
	if queue := &o.senders; s.turnSize > 0 {
		queue.idle, queue.isTurnBusy = slices.Insert(queue.idle, 0, s), false
	} else {
		queue.idle = append(queue.idle, s)
	}
}

// runSender calls send, which completes the batch of s, and then sends the batches that are due.
func (o *Outbox) runSender(s *sender, send func() error) {
	for err := send(); ; err = s.sendBatch() {
		if err != nil {
			o.Socket.CloseWithCause(s.Socket.getCloseCause(err))
			return
		}
		o.mutex.Lock()
		o.releaseSenderLocked(s)
		s = o.assignBatchLocked()
		o.startSendersLocked()
		o.mutex.Unlock()
		if s == nil {
			return
		}
	}
}

func (s *sender) sendBatch() error { return s.Send(s.batch.data[s.start:]) }
