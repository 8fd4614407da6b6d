package stream

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

// A stream that carries records has several connections, each with its own handshake and keys. The primary numbers its
// batches, and the secondary reads them in that order, so it always has a prefix of the stream. Replies use the first
// connection. The failure or the silence of any connection ends all of them.

// JoinStream returns once the secondary has accepted t as a further connection of the stream of streamID.
func (t Transport) JoinStream(streamID uint64) error {
	err := t.Send((&Message{Type: TypeJoin, Offset: base.DeviceOffset(streamID)}).AppendTo(nil))
	if err == nil {
		_, err = t.Reader.ReadMessage()
	}
	if err != nil {
		return fmt.Errorf("open a further connection of the mirror stream: %w", err)
	}
	return nil
}

// SpreadOver numbers the batches from now on, and sends them over further too, after their JoinStream.
func (o *Outbox) SpreadOver(further []Transport) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.senders.nextID = 1
	o.Socket.limitUnsentSize()
	for _, transport := range further {
		transport.Socket.limitUnsentSize()
		o.addSenderLocked(transport)
		go func() {
			var err error
			for err == nil { // Heartbeats.
				_, err = transport.Reader.ReadMessage()
			}
			o.Socket.CloseWithCause(err)
		}()
		go transport.Socket.closeAfter(o.Socket)
	}
}

// limitUnsentSize keeps the backlog in the Outbox, where any connection can take it. Only the speed depends on that.
func (s *Socket) limitUnsentSize() {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, batchSize)
	})
}

func (s *Socket) closeAfter(first *Socket) {
	<-first.closed
	_ = s.Close()
}

// Merger is the secondary's end of the connections of one stream. Each has a goroutine that receives and decrypts one batch ahead.
type Merger struct {
	// ID keeps a delayed connection of an earlier stream out of this one.
	ID uint64
	// Reader has the messages of all connections, in the order of the stream.
	Reader *Reader

	first    *Socket
	arrivals chan arrival
	// waitStartTime is in Unix nanoseconds during readBatch, and otherwise 0.
	waitStartTime atomic.Int64

	// Used only by readBatch.
	current        arrival
	earlyByBatchID map[uint64]arrival
}

// arrival is a typeBatch in the buffer of reader, which belongs to readBatch until release has a value.
type arrival struct {
	Message
	reader  *Reader
	release chan struct{}
}

// StartMerger takes over the Reader of first, which has returned the hello.
func StartMerger(first Transport) *Merger {
	m := &Merger{ID: rand.Uint64(), first: first.Socket, arrivals: make(chan arrival), earlyByBatchID: make(map[uint64]arrival)}
	m.Reader = NewReader(m.readBatch)
	go m.receiveBatches(first.Reader)
	return m
}

// ServeConnection adds a connection that has sent a TypeJoin, and returns once the stream has ended.
func (m *Merger) ServeConnection(further Transport) {
	heartbeats := NewOutbox(further)
	heartbeats.Enqueue(Message{Type: TypeHeartbeat})
	heartbeats.SendBacklog()
	go heartbeats.RunSender(nil)
	go further.Socket.closeAfter(m.first)
	m.receiveBatches(further.Reader)
}

// CloseIfSilent closes the stream if its next batch is overdue. No single connection shows that, because one that is ahead is not read.
func (m *Merger) CloseIfSilent() {
	if startTime := m.waitStartTime.Load(); startTime != 0 && time.Since(time.Unix(0, startTime)) > maxSilentIntervalCount*heartbeatInterval {
		m.first.CloseWithCause(errPeerSilent)
	}
}

func (m *Merger) receiveBatches(reader *Reader) {
	release := make(chan struct{}, 1)
	for {
		message, err := reader.ReadMessage()
		switch {
		case err != nil:
			m.first.CloseWithCause(err)
			return
		case message.Type == TypeHeartbeat: // From before SpreadOver.
			continue
		}
		select {
		case m.arrivals <- arrival{message, reader, release}:
		case <-m.first.closed:
			return
		}
		select {
		case <-release:
		case <-m.first.closed:
			return
		}
	}
}

// readBatch returns the payload of the next batch.
func (m *Merger) readBatch() (payload []byte, err error) {
	m.waitStartTime.Store(time.Now().UnixNano())
	defer m.waitStartTime.Store(0)
	expectedID := m.current.ID + 1
	if m.current.Value == keepsConnection { // Reading it here saves two switches of goroutine for each small batch.
		m.current.Message, err = m.current.reader.ReadMessage()
	} else {
		if m.current.release != nil {
			m.current.release <- struct{}{}
		}
		m.current, err = m.waitForArrival(expectedID)
	}
	if err == nil && (m.current.Type != typeBatch || m.current.ID != expectedID) {
		err = fmt.Errorf("mirror message has type %d and id %d, expected batch %d", m.current.Type, m.current.ID, expectedID)
	}
	if err != nil {
		m.first.CloseWithCause(err)
		m.current = arrival{Message: Message{ID: math.MaxInt64}} // No later call gets a batch.
		return nil, m.first.getCloseCause(err)
	}
	return m.current.Payload, nil
}

// waitForArrival returns the first arrival whose id is not above expectedID.
func (m *Merger) waitForArrival(expectedID uint64) (arrival, error) {
	next, isFound := m.earlyByBatchID[expectedID]
	delete(m.earlyByBatchID, expectedID)
	for !isFound {
		select {
		case next = <-m.arrivals:
		case <-m.first.closed:
			return arrival{}, net.ErrClosed
		}
		if isFound = next.ID <= expectedID; !isFound {
			m.earlyByBatchID[next.ID] = next
		}
	}
	return next, nil
}
