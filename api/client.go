// Package api is the client of the fencefs admin API, generated from openapi.yaml. See docs/api.md.
//
// A Client finds the leader, keeps its connections, and repeats a request across a
// leader change if that is safe. GetErrorCode returns the cause of a failure.
package api

//go:generate go run ../tools/openapi .. openapi.yaml
//go:generate go run github.com/oapi-codegen/oapi-codegen/v2/cmd/oapi-codegen@v2.9.0 -config oapi-codegen.yaml openapi.yaml

import (
	"context"
	"errors"
	"io"
	"net"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
)

// Config describes how a Client reaches its cluster.
type Config struct {
	// Addresses lists the admin addresses (host:port) of the servers.
	Addresses []string
	// CredentialsFile is the cluster's admin.pem. New connections pick up a renewed file.
	CredentialsFile string
	// Dial, unless nil, opens the TCP connections.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// LoadConfig reads an admin.toml, as `fencefs init` or `fencefs up` writes it.
func LoadConfig(path string) (Config, error) {
	var settings config.Admin
	err := config.Load(path, &settings)
	return Config{Addresses: settings.AdminAddresses, CredentialsFile: settings.CredentialsFile}, err
}

// Client calls the leader of one cluster. It is safe for concurrent use.
type Client struct{ client *admin.Client }

// NewClient loads the credentials. The first call connects.
func NewClient(settings Config) (*Client, error) {
	if len(settings.Addresses) == 0 {
		return nil, errors.New("Config.Addresses is empty")
	}
	if settings.Dial == nil {
		settings.Dial = new(net.Dialer).DialContext
	}
	client, err := admin.NewClientWithDialer(config.Admin{AdminAddresses: settings.Addresses, CredentialsFile: settings.CredentialsFile}, settings.Dial)
	if err != nil {
		return nil, err
	}
	return &Client{client}, nil
}

// CloseIdleConnections closes the kept connections, which otherwise last for an idle minute.
func (c *Client) CloseIdleConnections() { c.client.CloseIdleConnections() }

// WithIdempotencyKey returns the context for one change and its repeats, also by another process.
// Without it each call has a random key, which covers only the client's own repeats.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return admin.WithIdempotencyKey(ctx, key)
}

func (e *Error) Error() string { return e.Message }

// GetErrorCode returns the code of the *Error in err. It is empty for nil, and for other errors, such as that of an ended context.
func GetErrorCode(err error) ErrorCode {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Code
	}
	return ""
}

func (c *Client) call(ctx context.Context, path string, request, response any) error {
	return convertError(c.client.Call(ctx, admin.Operations[path], request, response))
}

func (c *Client) download(ctx context.Context, path string, output io.Writer) error {
	return convertError(c.client.Download(ctx, admin.Operations[path], output))
}

func convertError(err error) error {
	if code := admin.GetErrorCode(err); code != "" {
		return &Error{Code: ErrorCode(code), Message: err.Error()}
	}
	return err
}
