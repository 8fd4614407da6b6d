package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	// leaderTimeout bounds the search for a leader. It covers several elections.
	leaderTimeout = 8 * time.Second
	// connectTimeout includes the TLS handshake, which a paused server never completes.
	connectTimeout = 2 * time.Second
	// readTimeout bounds each wait for a part of a response. TCP keepalives do not detect a paused server.
	readTimeout   = OperationTimeout + 10*time.Second
	retryInterval = 50 * time.Millisecond
)

// ErrNoLeader is the error of a call that found no leader. The call can safely be repeated.
var ErrNoLeader = errors.New("no leader answered")

// Client calls the leader of one cluster. It is safe for concurrent use.
type Client struct {
	addresses  []string
	httpClient *http.Client
	// preferredIndex selects the address that answered last.
	preferredIndex atomic.Int64
}

// notExecutedError marks a failed attempt that had no effect.
type notExecutedError struct{ error }

// timeoutConn fails a Read that receives nothing for timeout.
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

// NewClient returns a client of the cluster that settings describes.
func NewClient(settings config.Admin) (*Client, error) {
	return NewClientWithDialer(settings, new(net.Dialer).DialContext)
}

// NewClientWithDialer is NewClient with connections that dial opens.
func NewClientWithDialer(settings config.Admin, dial netfault.DialFunc) (*Client, error) {
	return newClient(settings, dial, readTimeout)
}

func newClient(settings config.Admin, dial netfault.DialFunc, readTimeout time.Duration) (*Client, error) {
	credentials, err := pki.LoadCredentials(settings.CredentialsFile)
	if err != nil {
		return nil, err
	}
	tlsConfig := credentials.NewClientConfig(pki.RoleServer, "")
	transport := &http.Transport{
		// With a connection per call, a dead server fails the dial, before
		// anything is sent, and the call can safely go to another server.
		DisableKeepAlives: true,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			socket, err := dial(ctx, network, address)
			if err != nil {
				return nil, notExecutedError{err}
			}
			connection := tls.Client(socket, tlsConfig)
			if err := connection.HandshakeContext(ctx); err != nil {
				socket.Close()
				return nil, notExecutedError{err}
			}
			return timeoutConn{connection, readTimeout}, nil
		},
	}
	return &Client{addresses: settings.AdminAddresses, httpClient: &http.Client{Transport: transport}}, nil
}

// Call executes the operation on the leader. A refusal is an *Error.
func (e Endpoint[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	if create, ok := any(&request).(*CreateImageRequest); ok && create.Verifier == 0 {
		create.Verifier = rand.Uint64()
	}
	encoded, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	body, err := client.callLeader(ctx, e.Path, encoded, e.IsIdempotent)
	if err != nil {
		return response, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&response)
	return response, err
}

// DownloadBackup copies a snapshot of the metadata to output.
func (c *Client) DownloadBackup(ctx context.Context, output io.Writer) error {
	body, err := c.callLeader(ctx, BackupPath, nil, true)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(output, body)
	return err
}

func (c *Client) callLeader(ctx context.Context, path string, request []byte, isIdempotent bool) (io.ReadCloser, error) {
	deadline := time.Now().Add(leaderTimeout)
	firstIndex := int(c.preferredIndex.Load())
	failures := make([]string, len(c.addresses))
	for time.Now().Before(deadline) {
		for offset := range c.addresses {
			index := (firstIndex + offset) % len(c.addresses)
			body, err := c.postRequest(ctx, "https://"+c.addresses[index]+path, request)
			if err == nil {
				c.preferredIndex.Store(int64(index))
				return body, nil
			}
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			if finalError := checkRetry(err, isIdempotent); finalError != nil {
				return nil, finalError
			}
			if cause, ok := errors.AsType[notExecutedError](err); ok {
				err = cause
			}
			failures[index] = fmt.Sprintf("%s: %v", c.addresses[index], err)
		}
		time.Sleep(retryInterval)
	}
	return nil, fmt.Errorf("%w within %v (%s); check that a majority of the servers is running, and run 'fencefs recover', which says whether one needs 'server trust-disk'",
		ErrNoLeader, leaderTimeout, strings.Join(failures, ", "))
}

// checkRetry returns nil if an attempt that failed with err may be repeated, and otherwise the error of the call.
func checkRetry(err error, isIdempotent bool) error {
	_, isNotExecuted := errors.AsType[notExecutedError](err)
	refusal, isRefusal := errors.AsType[*Error](err)
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case isRefusal && refusal.StatusCode != http.StatusGatewayTimeout:
		return refusal
	case isNetworkError && networkError.Op == "remote error": // A TLS alert.
		return fmt.Errorf("the server refused the credentials (%w); set credentials_file to this cluster's admin.pem", networkError.Err)
	case isNotExecuted || isIdempotent:
		return nil
	default:
		return fmt.Errorf("the outcome is unknown: %w; check the cluster's state before repeating the command", err)
	}
}

func (c *Client) postRequest(ctx context.Context, url string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	refusal := &Error{StatusCode: response.StatusCode}
	if json.NewDecoder(response.Body).Decode(refusal) != nil {
		refusal.Message = url + ": " + response.Status
	}
	if response.StatusCode == http.StatusServiceUnavailable {
		return nil, notExecutedError{refusal}
	}
	return nil, refusal
}
