package nbd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/block"
)

// transmission reads the requests of one connection.
type transmission struct {
	*handshake
	replies *replyQueue
	header  [requestHeaderSize]byte
	batch   []*block.Request // Read, not yet submitted.
	// isFull means that the connection was at a limit when it was last checked.
	isFull bool
	// deferredHeaders are those of the reads and block status requests that did not fit during a drain.
	deferredHeaders [][requestHeaderSize]byte

	// For a handover: the State.Input that reader has yet to read, the consumed part of an interrupted request, and the socket or -1.
	replayed   *bytes.Reader
	incomplete []byte
	duplicate  int
}

func newTransmission(ctx context.Context, h *handshake, budget *MemoryBudget) *transmission {
	h.socket.MoveToLoop()
	return &transmission{handshake: h, replies: newReplyQueue(ctx, h.socket, h.hasStructuredReplies, budget), replayed: new(bytes.Reader), duplicate: -1}
}

func (t *transmission) serveRequests(ctx context.Context) error {
	if observer, ok := t.exports.(TransmissionObserver); ok {
		observer.HandleTransmission(t.export.Size)
	}
	interrupt := sync.OnceFunc(t.interrupt)
	stopInterruption := context.AfterFunc(ctx, interrupt)
	err := t.readRequests(ctx)
	for _, t.header = range t.deferredHeaders {
		_ = t.serveRequest(ctx, ctx) // It is valid, and has no payload.
	}
	t.submitBatch()
	t.replies.waitUntil(ctx, (*replyQueue).isEmpty)
	if stopInterruption() && ctx.Err() == nil {
		return err
	}
	interrupt()
	return cmp.Or(t.handOver(err), err)
}

func (t *transmission) readRequests(ctx context.Context) error {
	waitContext, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	context.AfterFunc(waitContext, t.replies.wakeWaiter)
	if drainer, ok := t.device.(Drainer); ok {
		defer context.AfterFunc(drainer.GetDrainContext(), stopWaiting)()
		defer drainer.HandleDrained()
	}
	defer t.submitBatch()
	receiveOnLoop := t.socket.NewLoopReceiver(t.reader, func() bool { return t.serveBufferedRequests(ctx) })
	for {
		if t.reader.Buffered() == 0 && t.replayed.Len() == 0 { // The loop takes a short read for a drained socket.
			t.submitBatch()
			receiveOnLoop()
		}
		if err := t.readRequest(ctx, waitContext); err != nil {
			return err
		}
	}
}

// serveBufferedRequests runs on the event loop. It returns false at a request
// for which readRequest could block or fail.
func (t *transmission) serveBufferedRequests(ctx context.Context) bool {
	defer t.submitBatch()
	for t.reader.Buffered() >= requestHeaderSize {
		header, _ := t.reader.Peek(requestHeaderSize)
		command, length := Command(bigEndian.Uint16(header[6:])), int(bigEndian.Uint32(header[24:]))
		messageSize, dataLength := requestHeaderSize, 0
		switch command {
		case CommandWrite:
			messageSize, dataLength = requestHeaderSize+length, length
		case CommandRead:
			dataLength = length
		case commandDisconnect:
			return false
		}
		if bigEndian.Uint32(header) != magicRequest || messageSize > t.reader.Size() || !t.replies.fitsAllowance(dataLength) {
			return false
		}
		if t.reader.Buffered() < messageSize {
			break
		}
		err := t.readRequest(ctx, ctx)
		if err != nil {
			panic(fmt.Sprint("a valid, buffered NBD request failed: ", err))
		}
	}
	return true
}

func (t *transmission) submitBatch() {
	if len(t.batch) > 0 {
		t.replies.cork()
		t.device.Submit(t.batch)
		t.batch = t.batch[:0]
		t.replies.uncork()
	}
}

// readFull fills buffer. It submits the batch first if it may have to wait for the client. consumed is the earlier part of its request.
func (t *transmission) readFull(consumed, buffer []byte) error {
	if t.reader.Buffered() < len(buffer) {
		t.submitBatch()
	}
	byteCount, err := io.ReadFull(t.reader, buffer)
	if err != nil && t.replies.ctx.Err() != nil {
		t.incomplete = slices.Concat(consumed, buffer[:byteCount])
	}
	return err
}

// newRequest submits the batch first if it has to wait for capacity or memory. It returns nil if waitContext ends that wait.
func (t *transmission) newRequest(waitContext context.Context, dataLength int) (r *request) {
	if t.isFull {
		t.submitBatch()
		if !t.replies.waitUntil(waitContext, (*replyQueue).hasCapacity) {
			return nil
		}
	}
	r, t.isFull = t.replies.tryNewRequest(dataLength)
	if r == nil {
		t.submitBatch()
		r, t.isFull = t.replies.waitForNewRequest(waitContext, dataLength)
	}
	return r
}

func (t *transmission) readRequest(ctx, waitContext context.Context) error {
	if err := t.readFull(nil, t.header[:]); err != nil {
		return err
	}
	return t.serveRequest(ctx, waitContext)
}

// serveRequest handles t.header. waitContext ends with ctx, or at the start of a drain.
func (t *transmission) serveRequest(ctx, waitContext context.Context) error {
	flags, command := bigEndian.Uint16(t.header[4:]), Command(bigEndian.Uint16(t.header[6:]))
	offset, length := int64(bigEndian.Uint64(t.header[16:])), int64(bigEndian.Uint32(t.header[24:]))
	switch magic := bigEndian.Uint32(t.header[:]); {
	case magic != magicRequest:
		return fmt.Errorf("NBD request has magic %#x, expected %#x", magic, magicRequest)
	case command == commandDisconnect:
		return errDisconnect
	case command == CommandWrite && length > MaxPayloadLength:
		return fmt.Errorf("NBD write has %d bytes, the limit is %d", length, MaxPayloadLength)
	}

	errno := t.validateRequest(command, flags, offset, length)
	dataLength := 0
	if command == CommandWrite || command == CommandRead && errno == Success {
		dataLength = int(length)
	}
	r := t.newRequest(waitContext, dataLength)
	switch {
	case r != nil:
	case ctx.Err() != nil:
		t.incomplete = t.header[:]
		return context.Cause(ctx)
	case command == CommandRead, command == commandBlockStatus:
		t.deferredHeaders = append(t.deferredHeaders, t.header)
		return nil
	default:
		r, t.isFull = t.replies.newUnchargedRequest(dataLength)
	}
	r.command, r.Offset, r.Length = command, offset, length
	r.flags, r.cookie, r.received = flags, bigEndian.Uint64(t.header[8:]), t.header
	if dataLength > 0 {
		r.allocateData()
	}
	if command == CommandWrite {
		if err := t.readFull(t.header[:], r.data[0]); t.incomplete != nil {
			t.replies.abandon(r)
			return err
		} else if err != nil {
			t.replies.dropPayload(r)
			r.reply(EINVAL)
			return err
		}
	}

	switch {
	case errno != Success || length == 0 && command != CommandFlush:
		r.reply(errno)
	case command == commandBlockStatus:
		t.submitBatch() // The device may order the query after the requests that precede it.
		go t.serveBlockStatus(ctx, r)
	default:
		t.batch = append(t.batch, r.translate())
	}
	return nil
}

func (t *transmission) validateRequest(command Command, flags uint16, offset, length int64) Errno {
	allowedFlags, isValid, rangeErrno := uint16(flagFUA), true, EINVAL
	switch command {
	case CommandRead:
		isValid = length <= MaxPayloadLength
	case CommandWrite:
		rangeErrno = ENOSPC
	case CommandFlush:
		isValid = offset == 0 && length == 0
	case CommandTrim:
	case CommandWriteZeroes:
		allowedFlags, rangeErrno = flagFUA|flagNoHole|flagFastZero, ENOSPC
	case commandBlockStatus:
		allowedFlags, isValid = flagFUA|flagRequestOne, (t.hasAllocationContext || len(t.bitmaps) > 0) && length > 0
	default:
		isValid = false
	}
	if !isValid || flags&^allowedFlags != 0 {
		return EINVAL
	}
	if t.export.IsReadOnly && (command == CommandWrite || command == CommandTrim || command == CommandWriteZeroes) {
		return EPERM
	}
	if offset < 0 || length > t.export.Size-offset {
		return rangeErrno
	}
	return Success
}
