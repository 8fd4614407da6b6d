package admin

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	// leaderTimeout bounds the search for a leader. It covers several elections.
	leaderTimeout    = 8 * time.Second
	retryInterval    = 50 * time.Millisecond
	maxRedirectCount = 3
)

// Client calls the leader of one cluster, and keeps its connections. It is safe for concurrent use.
type Client struct {
	addresses []string
	transport *http.Transport
	// preferredAddress has answered last. A redirect can make it one that addresses lacks.
	preferredAddress atomic.Pointer[string]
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
	return &Client{addresses: settings.AdminAddresses, transport: newTransport(credentials.NewClientConfig(pki.RoleServer, ""), dial, readTimeout)}, nil
}

// CloseIdleConnections closes the kept connections before their idle timeout.
func (c *Client) CloseIdleConnections() { c.transport.CloseIdleConnections() }

// Call executes the operation on the leader. A refusal is an *Error.
func (e Endpoint[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	operation := e.Operation
	if create, ok := any(&request).(*CreateImageRequest); ok { // Unlike a key, a verifier works before cluster version 8.
		create.Verifier, operation.Repeat = cmp.Or(create.Verifier, rand.Uint64()), Idempotent
	}
	err = client.Call(ctx, operation, request, &response)
	return response, err
}

// Call is Endpoint.Call for any types with the operation's JSON. response is a pointer.
func (c *Client) Call(ctx context.Context, operation Operation, request, response any) error {
	body, err := c.callLeader(ctx, operation, request)
	if err != nil {
		return err
	}
	defer body.Close()
	return decodeBody(body, response)
}

// Download copies the Stream of an operation to output.
func (c *Client) Download(ctx context.Context, operation Operation, output io.Writer) error {
	body, err := c.callLeader(ctx, operation, Empty{})
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(output, body)
	return err
}

// DownloadBackup copies a snapshot of the metadata to output.
func (c *Client) DownloadBackup(ctx context.Context, output io.Writer) error {
	return c.Download(ctx, DownloadBackup.Operation, output)
}

func encodeRequest(ctx context.Context, operation Operation, request any) (encoded encodedRequest, err error) {
	if operation.Repeat == Keyed {
		key, _ := ctx.Value(contextKey{}).(string)
		// A header has no control characters, and loses its outer spaces (RFC 9110 §5.5), which would merge distinct keys.
		if strings.ContainsFunc(key, unicode.IsControl) || strings.Trim(key, " ") != key {
			return encoded, NewError(http.StatusBadRequest, "%s %q has a control character, or starts or ends with a space", KeyHeader, key)
		}
		encoded.key = cmp.Or(key, cryptorand.Text())
	}
	encoded.path = operation.Path
	encoded.body, err = json.Marshal(request)
	return encoded, err
}

func (c *Client) callLeader(ctx context.Context, operation Operation, request any) (io.ReadCloser, error) {
	encoded, err := encodeRequest(ctx, operation, request)
	if err != nil {
		return nil, err
	}
	addresses := c.listAddresses()
	failures, mayHaveExecuted := make([]string, len(addresses)), false
	for deadline := time.Now().Add(leaderTimeout); time.Now().Before(deadline); time.Sleep(retryInterval) {
		for index, address := range addresses {
			body, failure := c.followRedirects(ctx, address, encoded)
			if failure == nil {
				return body, nil
			}
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			if finalError := checkRetry(failure, operation.Repeat); finalError != nil {
				return nil, finalError
			}
			if failure.mayHaveExecuted && operation.Repeat == Keyed && !mayHaveExecuted { // The election may only begin now.
				mayHaveExecuted, deadline = true, time.Now().Add(leaderTimeout)
			}
			failures[index] = fmt.Sprintf("%s: %v", address, failure.cause)
		}
	}
	err = fmt.Errorf("%w within %v (%s); check that a majority of the servers is running, and run 'fencefs recover', which says whether one needs 'server trust-disk'",
		ErrNoLeader, leaderTimeout, strings.Join(failures, ", "))
	if mayHaveExecuted { // It must not match ErrNoLeader, since another call has another key.
		return nil, fmt.Errorf("%w: %s", ErrOutcomeUnknown, err.Error())
	}
	return nil, err
}

// listAddresses returns the addresses in the order of their attempts.
func (c *Client) listAddresses() []string {
	preferred := c.preferredAddress.Load()
	if preferred == nil {
		return c.addresses
	}
	others := slices.DeleteFunc(slices.Clone(c.addresses), func(address string) bool { return address == *preferred })
	return append([]string{*preferred}, others...)
}

func (c *Client) followRedirects(ctx context.Context, address string, request encodedRequest) (io.ReadCloser, *attemptError) {
	for redirectCount := 0; ; redirectCount++ {
		body, failure := c.postRequest(ctx, address, request)
		if failure == nil || isFinalRefusal(failure.cause) {
			c.preferredAddress.Store(&address)
		}
		if failure == nil || failure.leaderAddress == "" || redirectCount == maxRedirectCount {
			return body, failure
		}
		address = failure.leaderAddress
	}
}

// isFinalRefusal reports whether err is an answer that another server would not change.
func isFinalRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && !slices.Contains([]int{http.StatusTemporaryRedirect, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, refusal.StatusCode)
}

// checkRetry returns nil if the attempt may be repeated, and otherwise the error of the call.
func checkRetry(failure *attemptError, repeat RepeatRule) error {
	switch networkError, isNetworkError := errors.AsType[*net.OpError](failure.cause); {
	case isFinalRefusal(failure.cause):
		return failure.cause
	case isNetworkError && networkError.Op == "remote error": // A TLS alert.
		return fmt.Errorf("the server refused the credentials (%w); set credentials_file to this cluster's admin.pem", networkError.Err)
	case !failure.mayHaveExecuted || repeat == ReadOnly || repeat == Idempotent || repeat == Keyed && failure.isKeyRecorded:
		return nil
	default:
		return fmt.Errorf("%w: %w; check the cluster's state before repeating the command", ErrOutcomeUnknown, failure.cause)
	}
}
