package stream

import (
	"testing"

	"github.com/fencefs/fencefs/internal/testcluster"
)

// The peer reads only afterwards, so the socket takes some frames whole, and one in part.
func TestSendBacklogDoesNotWaitForAFullSocket(t *testing.T) {
	t.Parallel()
	conn, peer := testcluster.NewTCPPair(t)

	state, socket := frameCipher{secret: make([]byte, 32)}, NewSocket(conn, nil)
	defer func() { _ = socket.Close() }()
	outbox := NewOutbox(Transport{Socket: socket, Send: (&frameWriter{frameCipher: state, writeBuffers: socket.writeBuffers}).writeFrames})
	outbox.addSenderLocked(outbox.Transport) // RunSender would add heartbeats.
	var messages []Message
	for index := range 100 {
		messages = append(messages, Message{Type: TypeState, ID: uint64(index), Payload: make([]byte, 30_000)})
		outbox.Enqueue(messages[index])
		outbox.SendBacklog()
	}
	requireMessages(t, NewReader((&frameReader{frameCipher: state, source: peer}).readFrame), messages)
}
