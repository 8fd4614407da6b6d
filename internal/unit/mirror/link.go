package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"
)

// replyTimeout ends a stream whose secondary sends heartbeats but does not answer, as with a hung disk.
const replyTimeout = 15 * time.Second

// maxPromptReplyDelay is below the time after which the leader blames the primary for a login that waits.
const maxPromptReplyDelay = 600 * time.Millisecond

var errLinkLost = errors.New("mirror stream ended")

// link is the primary's end of one stream.
type link struct {
	*outbox
	volume *Volume
	// peerCounter is the flush counter in the reply to the hello.
	peerCounter uint64
	// ended is closed when the stream has failed with err and its goroutines have stopped.
	ended chan struct{}
	err   error

	// Guarded by outbox.mutex.
	lastID       uint64
	requestsByID map[uint64]request
	// The barriers that the next batch will carry, as one record per list.
	flushBarriers   []*Barrier
	confirmBarriers []*Barrier
	// Once isResolved, barriers complete with resolution instead of waiting.
	isResolved bool
	resolution error
}

// request is a record that awaits its reply.
type request struct {
	startTime    time.Time
	barriers     []*Barrier
	flushCounter uint64
	reply        chan record
}

func startLink(volume *Volume, transport transport) *link {
	l := &link{
		outbox:       newOutbox(transport),
		volume:       volume,
		ended:        make(chan struct{}),
		requestsByID: make(map[uint64]request),
	}
	go func() {
		var group sync.WaitGroup
		group.Go(func() { l.runSender(l.sealBatchLocked) })
		group.Go(func() { l.socket.repeatUntilClosed(l.closeIfUnanswered) })
		l.err = fmt.Errorf("%w: %w", errLinkLost, l.receiveReplies())
		_ = l.socket.Close()
		group.Wait()
		close(l.ended)
	}()
	return l
}

// call sends message after everything enqueued so far, and waits for its reply.
func (l *link) call(message record) (record, error) {
	reply := make(chan record, 1)
	l.mutex.Lock()
	message.id = l.addRequestLocked(request{reply: reply})
	l.mutex.Unlock()
	l.enqueue(message)
	l.wakeSender()
	select {
	case answer := <-reply:
		return answer, nil
	case <-l.ended:
		if len(reply) > 0 {
			return <-reply, nil
		}
		return record{}, l.err
	}
}

func (l *link) addRequestLocked(request request) (id uint64) {
	l.lastID++
	request.startTime = time.Now()
	l.requestsByID[l.lastID] = request
	return l.lastID
}

// enqueueBarrier keeps barrier until the secondary answers, or else until resolveBarriers.
func (l *link) enqueueBarrier(barrier *Barrier) {
	l.mutex.Lock()
	isResolved := l.isResolved
	switch {
	case isResolved:
	case barrier.counter != 0:
		l.flushBarriers = append(l.flushBarriers, barrier)
	default:
		l.confirmBarriers = append(l.confirmBarriers, barrier)
	}
	if len(l.flushBarriers)+len(l.confirmBarriers) == 1 {
		l.wakeSender()
	}
	l.mutex.Unlock()
	if isResolved {
		barrier.completeRemotePart(l.resolution)
	}
}

func (l *link) sealBatchLocked() {
	if len(l.confirmBarriers) > 0 {
		message := record{recordType: recordConfirm, id: l.addRequestLocked(request{barriers: l.confirmBarriers})}
		l.unsent, l.confirmBarriers = message.appendTo(l.unsent), nil
	}
	if len(l.flushBarriers) > 0 {
		counter := l.volume.issuedCounter.Load()
		message := record{recordType: recordFlush, value: counter}
		message.id = l.addRequestLocked(request{barriers: l.flushBarriers, flushCounter: counter})
		l.unsent, l.flushBarriers = message.appendTo(l.unsent), nil
	}
}

func (l *link) receiveReplies() error {
	for {
		reply, err := l.reader.readRecord()
		if err != nil {
			return err
		}
		l.mutex.Lock()
		request := l.requestsByID[reply.id] // Zero for a heartbeat.
		delete(l.requestsByID, reply.id)
		l.mutex.Unlock()

		if request.flushCounter != 0 {
			l.volume.changes.Load().advanceCheckpoint(checkpoint{l.peerName, request.flushCounter})
		}
		for _, barrier := range request.barriers {
			barrier.completeRemotePart(nil)
		}
		if request.reply != nil {
			reply.payload = bytes.Clone(reply.payload)
			request.reply <- reply
		}
	}
}

// measureDelay returns how long the secondary has left a request unanswered, or a batch
// unread. Of the requests, streamDelay counts only confirm barriers.
func (l *link) measureDelay() (delay, streamDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	streamDelay = time.Since(l.batchTime)
	for _, request := range l.requestsByID {
		delay = max(delay, time.Since(request.startTime))
		if request.flushCounter == 0 && request.reply == nil {
			streamDelay = max(streamDelay, time.Since(request.startTime))
		}
	}
	return max(delay, streamDelay), streamDelay
}

// delaysLogins accepts a nil receiver.
func (l *link) delaysLogins() bool {
	if l == nil {
		return false
	}
	_, streamDelay := l.measureDelay()
	return streamDelay > maxPromptReplyDelay
}

func (l *link) closeIfUnanswered() {
	if delay, _ := l.measureDelay(); delay > replyTimeout {
		_ = l.socket.Close()
	}
}

// resolveBarriers completes the present and future barriers of an ended link with result.
func (l *link) resolveBarriers(result error) {
	l.mutex.Lock()
	barriers := append(l.flushBarriers, l.confirmBarriers...)
	for _, request := range l.requestsByID {
		barriers = append(barriers, request.barriers...)
	}
	l.isResolved, l.resolution = true, result
	l.mutex.Unlock()
	for _, barrier := range barriers {
		barrier.completeRemotePart(result)
	}
}
