package nbd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/rawsocket"
)

const (
	simpleReplySize   = 16
	reconnectInterval = 50 * time.Millisecond
)

// ClientConfig names an export.
type ClientConfig struct {
	Network, Address string // As for net.Dial.
	ExportName       string
	// ReconnectTimeout is how long requests wait for a lost connection to be
	// re-established, like reconnect-delay in QEMU. They are then sent again.
	ReconnectTimeout time.Duration
}

// Call is one request of a Client.
type Call struct {
	Command        Command
	Offset, Length int64
	IsFUA          bool // The call is durable when it completes.
	// Data has Length bytes for a read or a write. It belongs to the Client until OnComplete.
	Data []byte
	// OnComplete must not block. An error reply gives a syscall.Errno.
	OnComplete func(error)
}

// Client is a pipelined client for any fixed newstyle server. Calls that are
// submitted before its sending goroutine runs share one socket write.
type Client struct {
	config  ClientConfig
	export  exportInfo
	pending chan struct{} // Signals that unsent or isClosing has changed.
	stopped chan struct{}

	mutex       sync.Mutex
	calls       []Call // Indexed by cookie; a free entry has no OnComplete.
	freeCookies []uint64
	unsent      []uint64
	isClosing   bool
	err         error // Set once the client has stopped.
}

// Dial opens an export.
func Dial(ctx context.Context, config ClientConfig) (*Client, error) {
	conn, export, err := connectToExport(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("NBD export %q at %s: %w", config.ExportName, config.Address, err)
	}
	c := &Client{config: config, export: export, pending: make(chan struct{}, 1), stopped: make(chan struct{})}
	go c.run(conn)
	return c, nil
}

// Size returns the size of the export in bytes.
func (c *Client) Size() int64 { return c.export.size }

// IsReadOnly reports whether the server refuses every write.
func (c *Client) IsReadOnly() bool { return c.export.flags&flagReadOnly != 0 }

// Submit starts call without blocking. A command that the server has not advertised fails with errors.ErrUnsupported.
func (c *Client) Submit(call Call) {
	if !c.export.isSupported(call.Command) {
		call.OnComplete(fmt.Errorf("NBD command %d: %w", call.Command, errors.ErrUnsupported))
		return
	}
	c.mutex.Lock()
	if err := c.err; err != nil {
		c.mutex.Unlock()
		call.OnComplete(err)
		return
	}
	cookie := uint64(len(c.calls))
	if last := len(c.freeCookies) - 1; last >= 0 {
		cookie, c.freeCookies = c.freeCookies[last], c.freeCookies[:last]
		c.calls[cookie] = call
	} else {
		c.calls = append(c.calls, call)
	}
	c.unsent = append(c.unsent, cookie)
	c.mutex.Unlock()
	c.wakeSender()
}

// Close sends NBD_CMD_DISC and waits until the server has closed the connection.
func (c *Client) Close(ctx context.Context) error {
	c.mutex.Lock()
	c.isClosing = true
	c.mutex.Unlock()
	c.wakeSender()
	select {
	case <-c.stopped:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) wakeSender() {
	select {
	case c.pending <- struct{}{}:
	default:
	}
}

func (c *Client) run(conn net.Conn) {
	defer close(c.stopped)
	for {
		err := c.useConnection(rawsocket.New(conn))
		if conn, err = c.reconnect(err); err != nil {
			c.failCalls(fmt.Errorf("NBD connection to %s ended: %w", c.config.Address, err))
			return
		}
	}
}

func (c *Client) useConnection(conn *rawsocket.Conn) error {
	conn.MoveToLoop() // Like QEMU, it asks for EPOLLOUT only while the socket is full.
	var sender sync.WaitGroup
	defer sender.Wait()
	defer func() { _ = conn.Close() }()
	disconnected := make(chan struct{})
	defer close(disconnected)
	sender.Go(func() { c.sendRequests(conn, disconnected) })
	return c.receiveReplies(conn)
}

// reconnect returns a new connection and queues every unanswered call for it.
func (c *Client) reconnect(cause error) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.config.ReconnectTimeout)
	defer cancel()
	for ; ctx.Err() == nil && c.requeueCalls(); time.Sleep(reconnectInterval) {
		conn, _, err := connectToExport(ctx, c.config)
		if err == nil || errors.Is(err, ErrExportRefused) {
			return conn, err
		}
		cause = err
	}
	return nil, cause
}

// requeueCalls marks every unanswered call as unsent, and reports whether c still needs a connection.
func (c *Client) requeueCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsent = c.unsent[:0]
	for cookie, call := range c.calls {
		if call.OnComplete != nil {
			c.unsent = append(c.unsent, uint64(cookie))
		}
	}
	c.wakeSender()
	return c.err == nil
}

func (c *Client) failCalls(err error) {
	c.mutex.Lock()
	calls := c.calls
	c.calls, c.err = nil, err
	c.mutex.Unlock()
	for _, call := range calls {
		if call.OnComplete != nil {
			call.OnComplete(err)
		}
	}
}

// sendRequests leaves a failed connection for receiveReplies to report.
func (c *Client) sendRequests(conn *rawsocket.Conn, disconnected <-chan struct{}) {
	var headers []byte
	var buffers [][]byte
	addRequest := func(call *Call, cookie uint64) {
		var flags uint64
		if call.IsFUA {
			flags = flagFUA
		}
		headers = bigEndian.AppendUint64(headers, magicRequest<<32|flags<<16|uint64(call.Command))
		headers = bigEndian.AppendUint64(bigEndian.AppendUint64(headers, cookie), uint64(call.Offset))
		headers = bigEndian.AppendUint32(headers, uint32(call.Length))
		if buffers = append(buffers, headers[len(headers)-requestHeaderSize:]); call.Command == CommandWrite {
			buffers = append(buffers, call.Data)
		}
	}
	for isClosing := false; !isClosing; headers, buffers = headers[:0], buffers[:0] {
		select {
		case <-c.pending:
		case <-disconnected:
			return
		}
		c.mutex.Lock()
		for _, cookie := range c.unsent {
			addRequest(&c.calls[cookie], cookie)
		}
		c.unsent = c.unsent[:0]
		if isClosing = c.isClosing; isClosing {
			addRequest(&Call{Command: commandDisconnect}, 0)
			c.err = net.ErrClosed
		}
		c.mutex.Unlock()
		if conn.WriteBuffers(buffers) != nil {
			return
		}
	}
}

func (c *Client) receiveReplies(conn *rawsocket.Conn) (err error) {
	reader := bufio.NewReaderSize(conn, 16<<10)
	receiveOnLoop := conn.NewLoopReceiver(reader, func() bool {
		isReceived := true
		for isReceived && err == nil && reader.Buffered() >= simpleReplySize {
			isReceived, err = c.receiveReply(reader, false)
		}
		return isReceived && err == nil
	})
	for err == nil {
		if reader.Buffered() == 0 {
			receiveOnLoop()
		}
		if err == nil {
			_, err = c.receiveReply(reader, true)
		}
	}
	return err
}

// receiveReply completes one call. Without mayWait, it leaves a reply whose data is not all buffered.
func (c *Client) receiveReply(reader *bufio.Reader, mayWait bool) (isReceived bool, err error) {
	header, err := reader.Peek(simpleReplySize)
	if err != nil {
		return false, err
	}
	errno, cookie := syscall.Errno(bigEndian.Uint32(header[4:])), bigEndian.Uint64(header[8:])
	call := c.getCall(cookie)
	var outcome error
	var data []byte
	switch {
	case bigEndian.Uint32(header) != magicSimpleReply || call.OnComplete == nil:
		return false, fmt.Errorf("reply %x answers no request", header)
	case errno != 0:
		outcome = errno
	case call.Command == CommandRead:
		data = call.Data
	}
	if !mayWait && reader.Buffered() < simpleReplySize+len(data) {
		return false, nil
	}
	_, _ = reader.Discard(simpleReplySize)
	_, err = io.ReadFull(reader, data)
	if err != nil {
		return false, err
	}
	c.mutex.Lock()
	c.calls[cookie], c.freeCookies = Call{}, append(c.freeCookies, cookie)
	c.mutex.Unlock()
	call.OnComplete(outcome)
	return true, nil
}

func (c *Client) getCall(cookie uint64) Call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cookie >= uint64(len(c.calls)) {
		return Call{}
	}
	return c.calls[cookie]
}
