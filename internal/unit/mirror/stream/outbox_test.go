package stream

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The later messages outgrow the batch of the reserved one, and then fill further batches.
func TestLaterMessagesWaitForAnUnfilledReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peerConn := net.Pipe()
		own, peer := NewCleartextTransport(NewSocket(conn, nil), ""), NewCleartextTransport(NewSocket(peerConn, nil), "")
		defer func() { _, _ = own.Socket.Close(), peer.Socket.Close() }()
		outbox := NewOutbox(own)
		go outbox.RunSender(nil)
		later, _ := drawWriteMessages(20)
		first := NewWriteMessage(bytes.Repeat([]byte{1}, 100), 0)
		reservation := outbox.Reserve(len(first.Payload))
		for _, message := range later {
			outbox.Enqueue(message)
		}
		outbox.SendBacklog()
		time.AfterFunc(time.Second, func() { reservation.Fill(first.AppendTo) })
		requireMessages(t, peer.Reader, append([]Message{first}, later...))
	})
}
