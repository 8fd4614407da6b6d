package nbd

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/rawsocket"
)

// A handover passes a connection to the next server process, so that a client that cannot reconnect only sees a delay.
// The next process serves the unanswered requests again, as it does those that a client resends after a reconnection.

// handoverTimeout is how long submitted requests may take to complete, which saves their repetition.
const handoverTimeout = time.Second

// State is a connection in its transmission phase. A later release must read it.
type State struct {
	ExportName           string   `json:"export_name"`
	Size                 int64    `json:"size"` // What the client was told.
	HasStructuredReplies bool     `json:"has_structured_replies"`
	HasAllocationContext bool     `json:"has_allocation_context"`
	BitmapNames          []string `json:"bitmap_names"`
	BitmapIdentities     []string `json:"bitmap_identities"`
	// Input precedes the socket's unread bytes: the unanswered requests in their order, and then what has been read of later ones.
	Input []byte `json:"input"`
	// Output is the replies that have not been written. It may start inside one.
	Output []byte `json:"output"`
}

// Keeper is Exports whose connection outlives the context of Serve.
type Keeper interface {
	// KeepConnection passes a connection to a later call of Resume. The caller still owns descriptor.
	KeepConnection(descriptor int, state State) error
}

// Resume is Serve for a connection that a Keeper has kept. It calls commit after it has opened the export, and
// before it uses conn. After a successful commit, state is outdated, and no other process may resume it.
func Resume(ctx context.Context, conn net.Conn, exports Exports, budget *MemoryBudget, state State, commit func() error) error {
	socket := rawsocket.New(conn)
	defer func() { _ = socket.Close() }()
	replayed := bytes.NewReader(state.Input)
	h := handshake{
		socket: socket, reader: bufio.NewReaderSize(io.MultiReader(replayed, socket), receiveBufferSize), exports: exports,
		hasStructuredReplies: state.HasStructuredReplies, hasAllocationContext: state.HasAllocationContext, bitmapNames: state.BitmapNames,
	}
	defer h.closeBitmaps()
	_, err := h.openDevice(ctx, state.ExportName)
	if err == nil {
		err = context.Cause(ctx) // It may have interrupted the open.
	}
	if identities := listIdentities(h.bitmaps); err == nil && !slices.Equal(identities, state.BitmapIdentities) {
		err = fmt.Errorf("bitmaps %q of export %q have the identities %q, expected %q", state.BitmapNames, state.ExportName, identities, state.BitmapIdentities)
	}
	if err == nil {
		err = commit()
	}
	if err != nil {
		return err
	}
	h.export.Size = min(h.export.Size, state.Size) // QEMU aborts at a read of what it has written beyond its size.
	t := newTransmission(ctx, &h, budget)
	t.replayed = replayed
	t.replies.isSending = true
	go t.replies.sender.SendBlocking(slices.Collect(slices.Chunk(state.Output, MaxPayloadLength)))
	return ignoreDisconnect(t.serveRequests(ctx))
}

// interrupt ends the reads and writes of this process. With a Keeper, it first duplicates the socket.
func (t *transmission) interrupt() {
	if _, hasKeeper := t.exports.(Keeper); hasKeeper {
		_ = t.socket.Control(func(descriptor uintptr) { // After a failure the connection just ends.
			t.duplicate, _ = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		})
	}
	_ = t.socket.Close()
	t.replies.wakeWaiter()
}

// handOver follows interrupt. readError is the result of readRequests.
func (t *transmission) handOver(readError error) error {
	if t.duplicate < 0 {
		return nil
	}
	defer func() { _ = unix.Close(t.duplicate) }()
	if !errors.Is(readError, net.ErrClosed) && !errors.Is(readError, context.Cause(t.replies.ctx)) || len(t.deferredHeaders) > 0 {
		return nil // The client has ended the connection, or has violated the protocol.
	}
	unanswered, output, isIntact := t.replies.freeze()
	if !isIntact {
		return nil
	}
	buffered, _ := io.ReadAll(t.reader) // It ends at the closed socket.
	return t.exports.(Keeper).KeepConnection(t.duplicate, State{
		ExportName: t.exportName, Size: t.export.Size, BitmapNames: t.bitmapNames, BitmapIdentities: listIdentities(t.bitmaps),
		HasStructuredReplies: t.hasStructuredReplies, HasAllocationContext: t.hasAllocationContext,
		Input: slices.Concat(unanswered, t.incomplete, buffered), Output: output,
	})
}

// recordUnsent is the rawsocket.Sender's observer of a failed write.
func (q *replyQueue) recordUnsent(unsent [][]byte, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasLostReply = q.hasLostReply || q.ctx.Err() == nil || !errors.Is(err, net.ErrClosed)
	for _, buffer := range unsent {
		if !q.hasLostReply {
			q.unsent = append(q.unsent, buffer...)
		}
	}
}

// freeze follows the socket's close and the last new request. Afterwards no request is answered or recycled.
func (q *replyQueue) freeze() (unanswered, unsent []byte, isIntact bool) {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	context.AfterFunc(ctx, q.wakeWaiter)
	q.waitUntil(ctx, (*replyQueue).isEmpty)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isSending { // A write to the closed socket fails at once.
		q.released.Wait()
	}
	q.isCorked = true
	for r := q.pending.newer; r != &q.pending; r = r.newer {
		unanswered = append(unanswered, r.received[:]...)
		if r.command == CommandWrite {
			unanswered = append(unanswered, r.data[0]...)
		}
	}
	return unanswered, q.unsent, !q.hasLostReply
}

// abandon forgets a write whose payload is incomplete, without a reply.
func (q *replyQueue) abandon(r *request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseLocked(r)
}
