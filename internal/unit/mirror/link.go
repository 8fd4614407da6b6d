package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

// replyTimeout ends a stream whose secondary sends heartbeats but does not answer, as with a hung disk.
const replyTimeout = 15 * time.Second

// catchUpTimeout replaces replyTimeout where no host waits for the secondary. Saving a lineage takes
// up to six syncs in a row, each of which can last 8 s before the disk counts as hung.
const catchUpTimeout = 2 * time.Minute

// maxPromptReplyDelay is below the time after which the leader blames the primary for a login that waits.
const maxPromptReplyDelay = 600 * time.Millisecond

var errLinkLost = errors.New("mirror stream ended")

// link is the primary's end of one stream.
type link struct {
	*stream.Outbox
	volume   *Volume
	protocol protocol
	// peerCounter is the flush counter in the reply to the hello.
	peerCounter uint64
	// needsBaseline is from that reply too.
	needsBaseline bool
	// ownKey is the checksum key in the hello, and peerKey that of a stream.TypeChecksumKey before the reply.
	ownKey, peerKey datahash.Key
	// isPeerComplete says that this message had stream.IsComplete.
	isPeerComplete bool
	// fetchedBlocks has the offsets that a peer without a key has read on this stream.
	fetchedBlocks sync.Map
	// checksumRecoveries has the sync.OnceValue of each region for which recoverChecksums has run.
	checksumRecoveries sync.Map
	// ended is closed when the stream has failed with err and its goroutines have stopped.
	ended chan struct{}
	err   error

	// mutex follows that of Outbox.
	mutex        sync.Mutex
	lastID       uint64
	requestsByID map[uint64]request
	// stateProgressTime is when the secondary last began to store a queued state. The timeout of a confirm barrier restarts then.
	stateProgressTime time.Time
	// The barriers that the next batch will carry, as one message per list.
	flushBarriers   []*Barrier
	confirmBarriers []*Barrier
	// Once isResolved, barriers complete with resolution instead of waiting.
	isResolved bool
	resolution error
}

// request is a message that awaits its reply.
type request struct {
	startTime    time.Time
	barriers     []*Barrier
	flushCounter uint64
	reply        chan stream.Message
	// isFetch marks a repair's request, for which a host can wait during a catch-up too.
	isFetch bool
}

func (r request) isConfirmBarrier() bool { return r.flushCounter == 0 && r.reply == nil }

func startLink(volume *Volume, transport stream.Transport) *link {
	l := &link{
		Outbox:       stream.NewOutbox(transport),
		volume:       volume,
		ended:        make(chan struct{}),
		requestsByID: make(map[uint64]request),
	}
	if l.protocol = (writeProtocol{volume, l}); transport.CarriesRecords {
		l.protocol = newRecordProtocol(volume, l)
	}
	go func() {
		var group sync.WaitGroup
		group.Go(func() { l.RunSender(l.sealBatch) })
		group.Go(func() { l.Socket.RepeatUntilClosed(l.closeIfUnanswered) })
		l.err = fmt.Errorf("%w: %w", errLinkLost, l.receiveReplies())
		_ = l.Socket.Close()
		group.Wait()
		close(l.ended)
	}()
	return l
}

// call sends message after everything enqueued so far, and waits for its reply.
func (l *link) call(message stream.Message) (stream.Message, error) {
	reply := make(chan stream.Message, 1)
	l.mutex.Lock()
	message.ID = l.addRequestLocked(request{reply: reply, isFetch: message.Type == stream.TypeFetch})
	l.mutex.Unlock()
	l.Enqueue(message)
	l.SendBacklog()
	select {
	case answer := <-reply:
		return answer, nil
	case <-l.ended:
		if len(reply) > 0 {
			return <-reply, nil
		}
		return stream.Message{}, l.err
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
	isSendDeferred := barrier.IsSendDeferred
	l.mutex.Unlock()
	if isResolved {
		barrier.completeRemotePart(l.resolution, false)
	} else if !isSendDeferred {
		l.SendBacklog()
	}
}

func (l *link) hasUnsentBarriers() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.flushBarriers)+len(l.confirmBarriers) > 0
}

func (l *link) sealBatch(batch []byte) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.confirmBarriers) > 0 {
		message := stream.Message{Type: stream.TypeConfirm, ID: l.addRequestLocked(request{barriers: l.confirmBarriers})}
		batch, l.confirmBarriers = message.AppendTo(batch), nil
	}
	if len(l.flushBarriers) > 0 {
		counter := l.volume.issuedCounter.Load()
		message := stream.Message{Type: stream.TypeFlush, Value: counter}
		message.ID = l.addRequestLocked(request{barriers: l.flushBarriers, flushCounter: counter})
		batch, l.flushBarriers = message.AppendTo(batch), nil
	}
	return batch
}

func (l *link) receiveReplies() error {
	for {
		reply, err := l.Reader.ReadMessage()
		if err != nil {
			return err
		}
		if reply.Type == stream.TypeChecksumKey {
			l.peerKey, l.isPeerComplete = datahash.Key(reply.Value), reply.Offset == stream.IsComplete
		}
		l.mutex.Lock()
		request := l.requestsByID[reply.ID] // Zero for a heartbeat.
		delete(l.requestsByID, reply.ID)
		if reply.Type == stream.TypeReply && reply.ID == 0 {
			l.stateProgressTime = time.Now()
		}
		l.mutex.Unlock()

		if request.flushCounter != 0 {
			l.protocol.noteFlush(request.flushCounter)
			l.volume.peerMeter.addDuration(time.Since(request.startTime))
		}
		for _, barrier := range request.barriers {
			barrier.completeRemotePart(nil, len(request.barriers) == 1)
		}
		if request.reply != nil {
			reply.Payload = bytes.Clone(reply.Payload)
			request.reply <- reply
		}
	}
}

// delaysLogins reports whether the secondary has left a batch unread, or a confirm barrier unanswered. It accepts a nil receiver.
func (l *link) delaysLogins() bool {
	if l == nil {
		return false
	}
	delay := l.MeasureSendDelay()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, request := range l.requestsByID {
		if request.isConfirmBarrier() {
			delay = max(delay, time.Since(request.startTime))
		}
	}
	return delay > maxPromptReplyDelay
}

// findExpiredTimeout returns the timeout that an unread batch or an unanswered request has exceeded, or 0.
func (l *link) findExpiredTimeout() time.Duration {
	hostTimeout := l.volume.options.ReplyTimeout
	timeout := hostTimeout
	if l.CarriesRecords && l.volume.requiredLink.Load() != l {
		timeout = max(timeout, catchUpTimeout)
	}
	if l.MeasureSendDelay() > timeout {
		return timeout
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, request := range l.requestsByID {
		delay := time.Since(request.startTime)
		if request.isConfirmBarrier() {
			delay = min(delay, time.Since(l.stateProgressTime))
		}
		switch {
		case request.isFetch && delay > hostTimeout:
			return hostTimeout
		case delay > timeout:
			return timeout
		}
	}
	return 0
}

func (l *link) closeIfUnanswered() {
	if timeout := l.findExpiredTimeout(); timeout > 0 {
		l.Socket.CloseWithCause(fmt.Errorf("the secondary has not answered for %v", timeout))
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
		barrier.completeRemotePart(result, false)
	}
}
