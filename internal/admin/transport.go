package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/netfault"
)

// An attempt sends its body only after the server's 100 Continue (RFC 9110 §10.1.1). On a kept connection that
// shows what a handshake shows on a new one: a dead or paused server is skipped after connectTimeout, and has executed nothing.

const (
	// connectTimeout bounds the TLS handshake, or the wait for 100 Continue on a kept connection.
	connectTimeout = 2 * time.Second
	// readTimeout bounds each wait for a part of a response. TCP keepalives do not detect a paused server.
	readTimeout = OperationTimeout + 10*time.Second
	// idleTimeout is below readTimeout and the server's idle timeout.
	idleTimeout            = time.Minute
	maxIdleConnectionCount = 64
)

var errNoContinue = fmt.Errorf("the server sent nothing for %v", connectTimeout)

// timeoutConn fails a Read that receives nothing for timeout since its start, or since the last Write.
type timeoutConn struct {
	net.Conn
	timeout time.Duration
}

func (c timeoutConn) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.timeout)) // Read reports a closed connection.
	count, err := c.Conn.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("the server sent nothing for %v: %w", c.timeout, err)
	}
	return count, err
}

func (c timeoutConn) Write(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.timeout)) // The Read of an idle connection has already begun.
	return c.Conn.Write(buffer)
}

func newTransport(tlsConfig *tls.Config, dial netfault.DialFunc, readTimeout time.Duration) *http.Transport {
	return &http.Transport{
		ExpectContinueTimeout: 2 * readTimeout, // It never expires, since that would send the body.
		IdleConnTimeout:       idleTimeout,
		MaxIdleConnsPerHost:   maxIdleConnectionCount,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			socket, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			connection := tls.Client(socket, tlsConfig)
			if err := connection.HandshakeContext(ctx); err != nil {
				socket.Close()
				return nil, err
			}
			return timeoutConn{connection, readTimeout}, nil
		},
	}
}

// encodedRequest is the same in every attempt of a call.
type encodedRequest struct {
	path string
	body []byte
	// key is empty unless the operation is Keyed.
	key string
}

// attemptError is the failure of one request to one server.
type attemptError struct {
	cause           error
	mayHaveExecuted bool
	// isKeyRecorded means that an execution has recorded the request's key.
	isKeyRecorded bool
	// leaderAddress is set by a redirect.
	leaderAddress string
	// isConnectionStale means that the server had lost the kept connection.
	isConnectionStale bool
}

// trackedBody records whether the transport has begun to send it.
type trackedBody struct {
	io.Reader
	isSent atomic.Bool
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	b.isSent.Store(true)
	return b.Reader.Read(buffer)
}

// responseBody releases the context of its attempt.
type responseBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// postRequest returns the body of a successful response from the server at address.
func (c *Client) postRequest(ctx context.Context, address string, request encodedRequest) (io.ReadCloser, *attemptError) {
	body, failure := c.attemptRequest(ctx, address, request)
	if failure != nil && failure.isConnectionStale {
		return c.attemptRequest(ctx, address, request)
	}
	return body, failure
}

func (c *Client) attemptRequest(ctx context.Context, address string, request encodedRequest) (io.ReadCloser, *attemptError) {
	ctx, cancel := context.WithCancelCause(ctx)
	var isReused, hasResponse, isKeyRecorded atomic.Bool
	timer := time.AfterFunc(connectTimeout, func() {
		if isReused.Load() && !hasResponse.Load() {
			cancel(errNoContinue)
		}
	})
	defer timer.Stop()
	trace := &httptrace.ClientTrace{
		GotConn:              func(connection httptrace.GotConnInfo) { isReused.Store(connection.Reused) },
		GotFirstResponseByte: func() { hasResponse.Store(true) },
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			isKeyRecorded.Store(header.Get(KeyRecordedHeader) != "")
			return nil
		},
	}
	body := &trackedBody{Reader: bytes.NewReader(request.body)}
	httpRequest, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodPost, "https://"+address+request.path, body)
	if err != nil {
		cancel(nil)
		return nil, &attemptError{cause: err}
	}
	httpRequest.ContentLength = int64(len(request.body))
	httpRequest.Header = http.Header{"Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	if request.key != "" {
		httpRequest.Header.Set(KeyHeader, request.key)
	}

	response, err := c.transport.RoundTrip(httpRequest)
	if err == nil && response.StatusCode == http.StatusOK {
		return responseBody{response.Body, cancel}, nil
	}
	defer cancel(nil)
	// After an error of RoundTrip the connection is closed, so a body that it reads later is not sent.
	failure := &attemptError{cause: err, mayHaveExecuted: body.isSent.Load(), isKeyRecorded: isKeyRecorded.Load()}
	if err != nil {
		if isReused.Load() && !hasResponse.Load() { // The server's other connections have probably failed too.
			c.transport.CloseIdleConnections()
			failure.isConnectionStale = !failure.mayHaveExecuted && ctx.Err() == nil
		}
		return nil, failure
	}
	defer response.Body.Close()
	failure.cause, failure.mayHaveExecuted = decodeRefusal(response), response.StatusCode == http.StatusGatewayTimeout
	if location, err := response.Location(); err == nil {
		failure.leaderAddress = location.Host
	}
	return nil, failure
}

func decodeRefusal(response *http.Response) *Error {
	refusal := &Error{StatusCode: response.StatusCode}
	if decodeBody(response.Body, refusal) != nil {
		refusal.Message = response.Request.URL.String() + ": " + response.Status
		if response.StatusCode == http.StatusNotFound {
			refusal.Code = CodeUnknownOperation
			refusal.Message += "; the server runs an earlier release, which lacks this command"
		}
	}
	return refusal
}

// decodeBody reads all of body, which lets the transport keep its connection.
func decodeBody(body io.Reader, value any) error {
	encoded, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}
