package replication

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// messageRecorder is a messageReceiver that accepts one history.
type messageRecorder struct {
	history        base.HistoryID
	messages       []Message
	connectedPeers []MemberID
}

func (r *messageRecorder) receiveMessage(message Message) { r.messages = append(r.messages, message) }

func (r *messageRecorder) reportConnected(peer MemberID) {
	r.connectedPeers = append(r.connectedPeers, peer)
}

func (r *messageRecorder) reportDisconnected(MemberID) {}

func (r *messageRecorder) acceptsSender(_ context.Context, message Message) bool {
	return message.History.ID == r.history
}

var testSender = Member{Name: "server1"}

func newTestTransport(t *testing.T) (*transport, *messageRecorder) {
	snapshots, err := openSnapshotStore(t.TempDir())
	require.NoError(t, err)
	recorder := &messageRecorder{history: 1}
	return newTransport(Config{}, Member{Name: "server0"}, 1, snapshots, recorder), recorder
}

func encodeRequest(t *testing.T, nonce uint64) *bytes.Buffer {
	var stream bytes.Buffer
	require.NoError(t, writeMessage(&stream, Message{RecoveryRequest: &RecoveryRequest{Nonce: nonce}}))
	return &stream
}

// A message of a server's earlier process, delivered after one of its successor,
// could acknowledge entries that the successor has reported as lost.
func TestReplacedConnectionDeliversNothing(t *testing.T) {
	t.Parallel()
	receiver, recorder := newTestTransport(t)
	for _, connectionNumber := range []uint64{1, 3, 2} {
		_ = receiver.receiveMessages(encodeRequest(t, connectionNumber), testSender, hello{}, connectionNumber) // It ends with the stream.
	}
	var nonces []uint64
	for _, message := range recorder.messages {
		nonces = append(nonces, message.RecoveryRequest.Nonce)
	}
	if !slices.Equal(nonces, []uint64{1, 3}) {
		t.Errorf("the connections %v delivered a message, expected 1 and 3", nonces)
	}
}

// An accepted connection has no timeout, so only a dialed one shows a partition during which its peer was snapshotted.
func TestDialedConnectionIsReported(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	sender, recorder := newTestTransport(t)
	sender.config.ClientTLS = func(string) *tls.Config { return &tls.Config{InsecureSkipVerify: true} }
	recipient := Member{Name: "server1", RaftAddress: server.Listener.Addr().String()}
	sender.updatePeers(recipient)
	queue := make(chan Message)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		select {
		case queue <- Message{RecoveryRequest: &RecoveryRequest{}}:
		case <-ctx.Done():
		}
	}()
	_ = sender.streamMessages(ctx, Message{To: recipient.id(), RecoveryRequest: &RecoveryRequest{}}, queue) // It ends with ctx or the connection.
	if !slices.Equal(recorder.connectedPeers, []MemberID{recipient.id()}) {
		t.Errorf("the reported peers are %v, expected %v", recorder.connectedPeers, recipient.id())
	}
}

func TestRepeatedHelloChangesTheHistoryOfLaterMessages(t *testing.T) {
	t.Parallel()
	receiver, recorder := newTestTransport(t)
	stream := encodeRequest(t, 1)
	require.NoError(t, writeFrame(stream, frameHello, receiver.newGreeting(Message{History: base.History{ID: 5}}, 0)))
	_ = receiver.receiveMessages(io.MultiReader(stream, encodeRequest(t, 2)), testSender, hello{}, 1) // It ends with the stream.
	if messages := recorder.messages; len(messages) != 2 || messages[0].History.ID != 0 || !messages[0].IsOutdated || messages[1].History.ID != 5 || messages[1].IsOutdated {
		t.Errorf("received %+v, expected one message of release 0.2.0 and one of history 5", messages)
	}
}

// transferSnapshot sends receiver a snapshot whose last entry is mark, and whose state is content.
func transferSnapshot(t *testing.T, receiver *transport, history base.HistoryID, mark base.Mark, content string) error {
	sender, _ := newTestTransport(t)
	_, err := sender.snapshots.saveState(mark, strings.NewReader(content))
	require.NoError(t, err)
	file, err := os.ReadFile(sender.snapshots.directory + "/" + formatSnapshotName(mark))
	require.NoError(t, err)
	var chain hashChain
	if mark.Hash != 0 {
		chain = hashChain{originIndex: mark.Index, runs: []linkRun{{mark.Index, []chainLink{{1, mark.Hash}}}}}
	}
	message := Message{History: base.History{ID: history}, Raft: &pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(uint64(testSender.id())), Term: new(uint64(1)),
		Snapshot: &pb.Snapshot{Data: chain.appendTo(nil), Metadata: &pb.SnapshotMetadata{Index: &mark.Index}},
	}}
	var stream bytes.Buffer
	require.NoError(t, writeMessage(&stream, message))
	stream.Write(file)
	return receiver.receiveSnapshot(t.Context(), &stream, testSender, sender.newGreeting(message, int64(len(file))))
}

func requireSnapshotState(t *testing.T, snapshots snapshotStore, mark base.Mark, expected string) {
	t.Helper()
	state, err := snapshots.openState(mark)
	require.NoError(t, err)
	content, err := io.ReadAll(state)
	require.NoError(t, err)
	require.NoError(t, state.Close())
	if string(content) != expected {
		t.Errorf("the snapshot of %v holds %q, expected %q", mark, content, expected)
	}
}

// Every history has a snapshot with index 1.
func TestSnapshotOfAForeignPeerReplacesNoFile(t *testing.T) {
	t.Parallel()
	receiver, _ := newTestTransport(t)
	mark := base.Mark{Index: initialIndex}
	require.NoError(t, transferSnapshot(t, receiver, 1, mark, "own"))
	if err := transferSnapshot(t, receiver, 2, mark, "foreign peer"); err == nil {
		t.Error("the snapshot of another history was accepted")
	}
	requireSnapshotState(t, receiver.snapshots, mark, "own")
}

// The log store refers to the old snapshot until it has adopted the new one, which a crash or a refusal prevents.
func TestSnapshotOfAConflictingLogReplacesNoFile(t *testing.T) {
	t.Parallel()
	receiver, _ := newTestTransport(t)
	own, conflicting := base.Mark{Index: 7, Hash: 1}, base.Mark{Index: 7, Hash: 3}
	require.NoError(t, transferSnapshot(t, receiver, 1, own, "own"))
	require.NoError(t, transferSnapshot(t, receiver, 1, conflicting, "conflicting"))
	require.NoError(t, receiver.snapshots.removeBefore(own.Index))
	requireSnapshotState(t, receiver.snapshots, own, "own")
	requireSnapshotState(t, receiver.snapshots, conflicting, "conflicting")

	require.NoError(t, receiver.snapshots.removeBefore(own.Index+1))
	if files, err := os.ReadDir(receiver.snapshots.directory); err != nil || len(files) > 0 {
		t.Errorf("the files %v remain after a later snapshot, with error %v", files, err)
	}
}
