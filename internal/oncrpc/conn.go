// Package oncrpc implements ONC RPC (RFC 5531) over a byte stream, with
// optional TLS (RFC 9289).
//
// A Conn is symmetric: both ends may call and both may serve, as the NFSv4.1
// back channel requires. Calls in either direction run concurrently, and the
// messages that are ready at the same moment share one socket write. Arguments
// and results are encoded XDR; this package does not interpret them.
package oncrpc

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

const (
	socketBufferSize = 16 << 10
	sendQueueLength  = 16
)

// ErrClosed is wrapped by the error of a call whose connection has ended. The
// peer may or may not have run the call.
var ErrClosed = errors.New("RPC connection closed")

// Conn is one RPC connection. Its methods are safe for concurrent use.
type Conn struct {
	transport net.Conn
	programs  []Program
	lifetime  context.Context
	cancel    context.CancelCauseFunc
	sendQueue chan record
	// requestBudget bounds the memory of the incoming calls that are running.
	requestBudget *budget
	largeReplies  *budget // For Request.ReserveReply.
	sendTimeout   time.Duration
	goroutines    sync.WaitGroup

	mutex        sync.Mutex
	lastXID      uint32
	repliesByXID map[uint32]chan<- *xdr.Decoder
}

// NewConn takes ownership of transport and serves programs on it until the
// connection fails or is closed.
func NewConn(transport net.Conn, programs ...Program) *Conn {
	return startConn(transport, Peer{}, programs)
}

func startConn(transport net.Conn, peer Peer, programs []Program) *Conn {
	c := &Conn{
		transport:     transport,
		programs:      programs,
		sendQueue:     make(chan record, sendQueueLength),
		requestBudget: newBudget(requestBudgetSize, peer.requestBytes),
		largeReplies:  newBudget(maxLargeReplies, peer.largeReplies),
		sendTimeout:   peer.sendTimeout,
		repliesByXID:  map[uint32]chan<- *xdr.Decoder{},
	}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	c.goroutines.Go(func() { c.fail(c.receiveRecords()) })
	c.goroutines.Go(func() { c.fail(c.sendRecords()) })
	return c
}

// Close ends the connection, fails its outgoing calls and cancels the context
// of its handlers. It does not wait for them, so a handler may call it.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.lifetime.Done() }

// Err returns nil while the connection is open, and then an error that wraps
// ErrClosed and the cause.
func (c *Conn) Err() error { return context.Cause(c.lifetime) }

// Wait returns Err once the connection has ended and its handlers have returned.
func (c *Conn) Wait() error {
	c.goroutines.Wait()
	return c.Err()
}

func (c *Conn) fail(cause error) {
	c.cancel(fmt.Errorf("%w: %w", ErrClosed, cause))
	closeImmediately(c.transport)
}

// Call runs procedure on the peer with AUTH_NONE and returns its results.
func (c *Conn) Call(ctx context.Context, procedure Procedure, arguments []byte) ([]byte, error) {
	return c.CallAs(ctx, Credential{}, procedure, arguments)
}

// CallAs is Call with a credential. If ctx ends first, the call may still be
// sent and run, and the caller must not modify arguments afterwards.
func (c *Conn) CallAs(ctx context.Context, credential Credential, procedure Procedure, arguments []byte) ([]byte, error) {
	reply := make(chan *xdr.Decoder, 1)
	xid := c.registerCall(reply)
	defer c.unregisterCall(xid)

	call := record{header: encodeCallHeader(xid, procedure, credential), body: arguments}
	if call.size() > MaxRecordSize {
		return nil, fmt.Errorf("%w: call of %d bytes, limit %d", ErrRecordTooLarge, call.size(), MaxRecordSize)
	}
	for sendQueue := c.sendQueue; ; {
		select {
		case sendQueue <- call:
			sendQueue = nil
		case decoder := <-reply:
			return decodeReply(decoder)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-c.Done():
			return nil, c.Err()
		}
	}
}

func (c *Conn) registerCall(reply chan<- *xdr.Decoder) uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastXID++
	c.repliesByXID[c.lastXID] = reply
	return c.lastXID
}

// unregisterCall returns the reply channel of call xid, or nil if the call has ended.
func (c *Conn) unregisterCall(xid uint32) chan<- *xdr.Decoder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reply := c.repliesByXID[xid]
	delete(c.repliesByXID, xid)
	return reply
}

func (c *Conn) receiveRecords() error {
	reader := bufio.NewReaderSize(c.transport, socketBufferSize)
	for {
		message, err := readRecord(reader, MaxRecordSize)
		if err != nil {
			return err
		}
		if err := c.dispatchMessage(message); err != nil {
			return err
		}
	}
}

func (c *Conn) dispatchMessage(message []byte) error {
	decoder := xdr.NewDecoder(message)
	switch xid, messageType := decoder.Uint32(), decoder.Uint32(); messageType {
	case messageCall:
		return c.startCall(xid, decoder, len(message))
	case messageReply:
		if reply := c.unregisterCall(xid); reply != nil {
			reply <- decoder
		}
		return nil
	default:
		return fmt.Errorf("%w: RPC message type %d", xdr.ErrMalformed, messageType)
	}
}

// sendRecords flushes only when the queue is empty, which coalesces concurrent messages.
func (c *Conn) sendRecords() error {
	writer, socket := bufio.NewWriterSize(c.transport, socketBufferSize), findCorkableConn(c.transport)
	for {
		select {
		case message := <-c.sendQueue:
			if c.sendTimeout > 0 {
				_ = c.transport.SetWriteDeadline(time.Now().Add(c.sendTimeout)) // If it fails, so does the write.
			}
			socket.cork()
			err := message.writeTo(writer)
			if err == nil && len(c.sendQueue) == 0 {
				err = errors.Join(writer.Flush(), socket.uncork())
			}
			if err != nil {
				return err
			}
			if message.sent != nil {
				close(message.sent)
			}
		case <-c.Done():
			return c.Err()
		}
	}
}
