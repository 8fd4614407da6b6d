package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/unit/mirror/quorum"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	// replyTimeout ends a stream whose secondary sends heartbeats but does not answer, as with a hung disk.
	replyTimeout = 15 * time.Second
	// nonmemberStallTimeout is how long the full outbox of a secondary that is no member may stall the hosts' writes.
	nonmemberStallTimeout = 250 * time.Millisecond
)

var errLinkLost = errors.New("mirror stream ended")

// linkPhase says what a link carries. It only rises, and each phase includes the earlier ones.
type linkPhase int32

const (
	phaseCopying      linkPhase = iota // Records and copies.
	phaseCurrent                       // The secondary has the current version of every block.
	phaseMember                        // Barriers wait for the secondary.
	phaseSharingState                  // The unit's state.
	phaseBarriers                      // The hosts' barriers.
)

// link is the primary's end of one stream.
type link struct {
	*outbox
	replicator *replicator
	phase      atomic.Int32
	// ended is closed when the stream has failed with err and its goroutines have stopped.
	ended chan struct{}
	err   error

	// Guarded by outbox.mutex.
	lastID       uint64
	requestsByID map[uint64]request
	sentTickets  [barrierKindCount]quorum.Ticket
}

// request is a record that awaits its reply. It has a reply channel, or stands for barriers.
type request struct {
	startTime time.Time
	reply     chan record
	kind      barrierKind
	ticket    quorum.Ticket
}

func startLink(replicator *replicator, transport transport) *link {
	l := &link{
		outbox:       newOutbox(transport),
		replicator:   replicator,
		ended:        make(chan struct{}),
		requestsByID: make(map[uint64]request),
	}
	go func() {
		var group sync.WaitGroup
		group.Go(func() { l.runSender(l.sealBatchLocked) })
		group.Go(func() { l.socket.repeatUntilClosed(l.closeIfUnanswered) })
		l.err = fmt.Errorf("%w: %w", errLinkLost, l.receiveReplies())
		l.closeSocket()
		group.Wait()
		close(l.ended)
	}()
	return l
}

func (l *link) getPhase() linkPhase { return linkPhase(l.phase.Load()) }

func (l *link) enterPhase(next linkPhase) {
	previous := linkPhase(l.phase.Swap(int32(next)))
	if previous != next-1 {
		panic(fmt.Sprintf("mirror link entered phase %d from phase %d", next, previous))
	}
}

// enqueueRecord queues a record of the store.
func (l *link) enqueueRecord(sealed store.Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isFullLocked() && l.getPhase() < phaseMember {
		defer time.AfterFunc(nonmemberStallTimeout, l.dropSlowSecondary).Stop()
	}
	l.waitForSpaceLocked()
	if l.isVersion1 {
		l.setUnsentLocked(appendVersion1Changes(l.unsent, sealed.Changes))
	} else {
		l.setUnsentLocked(appendStoreRecord(l.unsent, sealed))
	}
}

func (l *link) dropSlowSecondary() {
	l.replicator.logger.Warn("interrupting the resynchronization: the secondary or its link is too slow for the hosts' writes")
	l.closeSocket()
}

// call sends message after everything enqueued so far, and waits for its reply.
func (l *link) call(message record) (record, error) { return l.waitForReply(l.startCall(message)) }

func (l *link) startCall(message record) <-chan record {
	reply := make(chan record, 1)
	l.mutex.Lock()
	message.id = l.addRequestLocked(request{reply: reply})
	l.mutex.Unlock()
	l.enqueue(message)
	l.wakeSender()
	return reply
}

func (l *link) waitForReply(reply <-chan record) (record, error) {
	select {
	case answer := <-reply:
		return answer, nil
	case <-l.ended:
		return record{}, l.err
	}
}

func (l *link) addRequestLocked(request request) (id uint64) {
	l.lastID++
	request.startTime = time.Now()
	l.requestsByID[l.lastID] = request
	return l.lastID
}

// sealBatchLocked ends a batch with one record for each kind of barrier that has begun since the last batch.
func (l *link) sealBatchLocked() {
	if l.getPhase() < phaseBarriers {
		return
	}
	for kind := range barrierKindCount {
		if ticket := quorum.Ticket(l.replicator.primary.barriers.lastTickets[kind].Load()); ticket > l.sentTickets[kind] {
			message := l.newBarrierRecord(kind)
			message.id = l.addRequestLocked(request{kind: kind, ticket: ticket})
			l.unsent, l.sentTickets[kind] = message.appendTo(l.unsent), ticket
		}
	}
}

func (l *link) newBarrierRecord(kind barrierKind) record {
	if kind == flushBarrier {
		return record{recordType: recordFlush, value: l.replicator.primary.issuedCounter.Load()}
	}
	return record{recordType: recordConfirm}
}

// passBarrier is a barrier for this secondary only.
func (l *link) passBarrier(kind barrierKind) error {
	_, err := l.call(l.newBarrierRecord(kind))
	return err
}

func (l *link) receiveReplies() error {
	var passed []*Barrier
	for {
		reply, err := l.reader.readRecord()
		if err != nil {
			return err
		}
		l.mutex.Lock()
		request := l.requestsByID[reply.id] // Zero for a heartbeat.
		delete(l.requestsByID, reply.id)
		l.mutex.Unlock()

		if request.ticket != 0 {
			passed = l.replicator.primary.barriers.acknowledge(l.replicator, request.kind, request.ticket, passed[:0])
			completeBarriers(passed, nil)
			clear(passed)
		} else if request.reply != nil {
			reply.payload = bytes.Clone(reply.payload)
			request.reply <- reply
		}
	}
}

func (l *link) closeIfUnanswered() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, request := range l.requestsByID {
		if time.Since(request.startTime) > replyTimeout {
			l.closeSocket()
		}
	}
}
