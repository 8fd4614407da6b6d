package stream

import (
	"errors"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
)

const testConnectionCount = 4

// spreadStream has the transports of each connection. The gates are those of the secondary.
type spreadStream struct {
	outbox               *Outbox
	merger               *Merger
	primary, secondaries [testConnectionCount]Transport
	gates                [testConnectionCount]netfault.Gate
}

// startSpreadStream delays each write of the primary at random, so that batches overtake each other.
func startSpreadStream(t *testing.T) *spreadStream {
	s := new(spreadStream)
	for index := range testConnectionCount {
		conn, peerConn := net.Pipe()
		own, random := NewCleartextTransport(NewSocket(conn, nil), ""), rand.New(rand.NewPCG(1, uint64(index)))
		s.primary[index], s.secondaries[index] = own, NewCleartextTransport(NewSocket(peerConn, &s.gates[index]), "")
		s.primary[index].Send = func(messages []byte) error {
			time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
			return own.Send(messages)
		}
		if index > 0 {
			go own.Socket.RepeatUntilClosed(own.Socket.CloseIfSilent)
		}
	}
	s.outbox, s.merger = NewOutbox(s.primary[0]), StartMerger(s.secondaries[0])
	for _, further := range s.secondaries[1:] {
		go s.merger.ServeConnection(further)
	}
	s.outbox.SpreadOver(s.primary[1:])
	go s.outbox.RunSender(nil)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(s.outbox.Socket.Close(), s.secondaries[0].Socket.Close()))
		time.Sleep(time.Second) // For the delayed writes.
	})
	return s
}

// sendAndReceive returns how many of count messages have arrived, in order, before the stream has ended.
func (s *spreadStream) sendAndReceive(t *testing.T, count int) (receivedCount int) {
	messages, _ := drawWriteMessages(count)
	go func() {
		for index, message := range messages {
			if s.outbox.Enqueue(message); index%3 == 0 {
				s.outbox.SendBacklog()
				time.Sleep(time.Millisecond)
			}
		}
	}()
	for receivedCount < count {
		switch actual, err := s.merger.Reader.ReadMessage(); {
		case err != nil:
			return receivedCount
		case actual.Type == TypeHeartbeat:
		case string(actual.AppendTo(nil)) != string(messages[receivedCount].AppendTo(nil)):
			t.Fatalf("message %d has offset %d, or another payload", receivedCount, actual.Offset)
		default:
			receivedCount++
		}
	}
	return receivedCount
}

func TestBatchesOfSeveralConnectionsArriveInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 80
		if receivedCount := startSpreadStream(t).sendAndReceive(t, count); receivedCount != count {
			t.Errorf("%d of %d messages have arrived", receivedCount, count)
		}
	})
}

// It also shows that each connection gets batches.
func TestSilenceOfAnyFurtherConnectionEndsTheStreamAfterAPrefix(t *testing.T) {
	for index := 1; index < testConnectionCount; index++ {
		synctest.Test(t, func(t *testing.T) {
			const count = 40
			s, startTime := startSpreadStream(t), time.Now()
			s.gates[index].Hold()
			go func() {
				if _, err := s.outbox.Reader.ReadMessage(); !errors.Is(err, errPeerSilent) {
					t.Errorf("the primary's read returned %v, expected %v", err, errPeerSilent)
				}
				time.Sleep(2 * heartbeatInterval)
				s.merger.CloseIfSilent() // As at the primary's next hello.
			}()
			if receivedCount := s.sendAndReceive(t, count); receivedCount == count || time.Since(startTime) > 2*time.Second {
				t.Errorf("without connection %d, %d of %d messages have arrived after %v", index, receivedCount, count, time.Since(startTime))
			}
		})
	}
}
