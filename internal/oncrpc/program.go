package oncrpc

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

const nullProcedure = 0

// Request is an incoming call.
type Request struct {
	Conn       *Conn
	Procedure  uint32
	Credential Credential
	Arguments  []byte // Owned by the handler.
	RecordSize int    // Size of the whole message in bytes.

	hasLargeReply bool
}

// ReserveReply is called before a handler allocates results of size bytes. It
// waits while the connection or its Peer has too many large replies, so that
// small requests from a client that does not read cannot exhaust memory.
// It fails with ErrClosed if the connection has ended.
func (r *Request) ReserveReply(size int) error {
	if size <= minRequestCost || r.hasLargeReply {
		return nil
	}
	err := r.Conn.largeReplies.acquire(r.Conn.lifetime, 1)
	if err != nil {
		return r.Conn.Err()
	}
	r.hasLargeReply = true
	return nil
}

func (r *Request) releaseReply() {
	if r.hasLargeReply {
		r.Conn.largeReplies.release(1)
	}
}

// Handler runs one call, on a goroutine of its own, and returns its encoded
// results. ctx ends with the connection. An AcceptStatus error is sent as such,
// xdr.ErrMalformed as ErrGarbageArguments, and any other as ErrSystem.
type Handler func(ctx context.Context, request *Request) (results []byte, err error)

// Program is one version of an RPC program. Handle never sees the NULL procedure.
type Program struct {
	Number, Version uint32
	Handle          Handler
}

func (c *Conn) startCall(xid uint32, decoder *xdr.Decoder, recordSize int) error {
	header := decodeCallHeader(decoder)
	if err := decoder.Err(); err != nil {
		return err
	}
	cost := GetRequestCost(recordSize)
	err := c.requestBudget.acquire(c.lifetime, cost)
	if err != nil {
		return err
	}
	request := &Request{Conn: c, Procedure: header.procedure.Number, Arguments: decoder.Remaining(), RecordSize: recordSize}
	c.goroutines.Go(func() {
		defer c.requestBudget.release(cost)
		defer request.releaseReply()
		growStack()
		reply := c.runCall(xid, header, request)
		if request.hasLargeReply {
			reply.sent = make(chan struct{})
		}
		c.sendReply(reply)
	})
	return nil
}

// sendReply queues reply, and waits for reply.sent if that is set.
func (c *Conn) sendReply(reply record) {
	if c.Err() != nil {
		return // The reply may describe only the cancellation.
	}
	select {
	case c.sendQueue <- reply:
	case <-c.Done():
	}
	if reply.sent != nil {
		select {
		case <-reply.sent:
		case <-c.Done():
		}
	}
}

func (c *Conn) runCall(xid uint32, header callHeader, request *Request) record {
	if header.rpcVersion != protocolVersion {
		return record{header: encodeWords(xid, messageReply, replyDenied, deniedVersionMismatch, protocolVersion, protocolVersion)}
	}
	var isValid bool
	if request.Credential, isValid = header.decodeCredential(); !isValid {
		return record{header: encodeWords(xid, messageReply, replyDenied, deniedAuthentication, authBadCredential)}
	}
	body, status := c.runProcedure(header.procedure, request)
	return record{header: encodeAcceptedHeader(xid, "", status), body: body}
}

func (c *Conn) runProcedure(procedure Procedure, request *Request) ([]byte, AcceptStatus) {
	index := slices.IndexFunc(c.programs, func(program Program) bool { return program.Number == procedure.Program })
	if index < 0 {
		return nil, ErrProgramUnavailable
	}
	program := c.programs[index]
	if procedure.Version != program.Version {
		return encodeWords(program.Version, program.Version), ErrProgramMismatch
	}
	if procedure.Number == nullProcedure {
		return nil, acceptSuccess
	}
	results, err := program.Handle(c.lifetime, request)
	var status AcceptStatus
	switch {
	case err == nil:
		return results, acceptSuccess
	case errors.As(err, &status):
		return nil, status
	case errors.Is(err, xdr.ErrMalformed):
		return nil, ErrGarbageArguments
	default:
		return nil, ErrSystem
	}
}

// growStack enlarges a new goroutine's stack in one step, while it has no frames to
// adjust. A handler would otherwise double it several times, at a tenth of its cost.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}
