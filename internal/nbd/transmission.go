package nbd

import (
	"context"
	"fmt"
	"io"
)

// transmission reads the requests of one connection.
type transmission struct {
	*handshake
	replies *replyQueue
	header  [requestHeaderSize]byte
	batch   []*Request // Read, not yet submitted.
}

func newTransmission(h *handshake, budget *MemoryBudget) *transmission {
	return &transmission{handshake: h, replies: newReplyQueue(h.socket, h.hasStructuredReplies, budget)}
}

func (t *transmission) serveRequests(ctx context.Context) error {
	defer context.AfterFunc(ctx, t.replies.cancel)()
	receiveOnLoop := t.socket.NewLoopReceiver(t.reader, func() bool { return t.serveBufferedRequests(ctx) })
	for {
		if t.reader.Buffered() == 0 {
			t.submitBatch()
			receiveOnLoop()
		}
		if err := t.readRequest(ctx); err != nil {
			t.submitBatch()
			t.replies.waitUntil((*replyQueue).isEmpty)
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
		err := t.readRequest(ctx)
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

// readFull fills buffer. It submits the batch first if it may have to wait for the client.
func (t *transmission) readFull(buffer []byte) error {
	if t.reader.Buffered() < len(buffer) {
		t.submitBatch()
	}
	_, err := io.ReadFull(t.reader, buffer)
	return err
}

// newRequest submits the batch first if it has to wait for memory.
func (t *transmission) newRequest(ctx context.Context, dataLength int) (request *Request, isFull bool, err error) {
	request, isFull = t.replies.tryNewRequest(dataLength)
	if request != nil {
		return request, isFull, nil
	}
	t.submitBatch()
	return t.replies.waitForNewRequest(ctx, dataLength)
}

func (t *transmission) readRequest(ctx context.Context) error {
	if err := t.readFull(t.header[:]); err != nil {
		return err
	}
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
	request, isFull, err := t.newRequest(ctx, dataLength)
	if err != nil {
		return err
	}
	request.Command, request.Offset, request.Length = command, offset, length
	request.flags, request.cookie = flags, bigEndian.Uint64(t.header[8:])
	if dataLength > 0 {
		request.allocateData()
	}
	if command == CommandWrite {
		if err := t.readFull(request.Data); err != nil {
			request.Complete(EINVAL)
			return err
		}
	}

	switch {
	case errno != Success || length == 0 && command != CommandFlush:
		request.Complete(errno)
	case command == commandBlockStatus:
		go t.serveBlockStatus(ctx, request)
	default:
		t.batch = append(t.batch, request)
	}
	if isFull {
		t.submitBatch()
		t.replies.waitUntil((*replyQueue).hasCapacity)
	}
	return nil
}

func (t *transmission) serveBlockStatus(ctx context.Context, request *Request) {
	regions, errno := t.device.ListRegions(ctx, request.Offset, request.Length)
	// A client resends an unanswered request to a restarted server, but reports an error.
	if ctx.Err() == nil {
		request.completeBlockStatus(regions, errno)
	}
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
		allowedFlags, isValid = flagFUA|flagRequestOne, t.hasAllocationContext && length > 0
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
