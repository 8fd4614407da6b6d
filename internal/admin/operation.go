// Package admin defines the administration API, JSON over mutual TLS, and its client.
//
// Only the leader answers. A follower redirects to it, and a server that knows
// no leader replies 503 without executing the request. 504 means that the
// leader lost its term, and the request may or may not have been executed.
//
// The endpoints, their types and their comments are the source of api/openapi.yaml
// and of the public package api. Run 'go generate ./api' after changing them.
package admin

import (
	"context"
	"reflect"
	"time"
)

// OperationTimeout bounds, on the server, an operation that waits for a recall, a fence or a unit.
const OperationTimeout = time.Minute

// RepeatRule says what a second, equal request does, on the same or on another leader.
type RepeatRule string

const (
	// ReadOnly changes nothing.
	ReadOnly RepeatRule = "read-only"
	// Idempotent sets the same state again, or continues the same work.
	Idempotent RepeatRule = "idempotent"
	// Keyed succeeds without a second effect if it has the same Idempotency-Key.
	Keyed RepeatRule = "keyed"
	// Refused fails without an effect once the first request has taken effect.
	Refused RepeatRule = "refused"
)

const (
	// KeyHeader carries the idempotency key of a Keyed request.
	KeyHeader = "Idempotency-Key"
	// MaxKeyLength bounds that key, in bytes.
	MaxKeyLength = 255
	// KeyRecordedHeader, in the responses to a request with KeyHeader, says that the cluster version allows the record of that key.
	KeyRecordedHeader = "Idempotency-Key-Recorded"
)

type contextKey struct{}

// WithIdempotencyKey makes the Keyed calls with the returned context send key instead of a random one.
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, contextKey{}, key)
}

// Operation is an Endpoint without its type parameters.
type Operation struct {
	Path                      string
	Repeat                    RepeatRule
	RequestType, ResponseType reflect.Type
}

// Endpoint is one operation: a POST of Request to Path, answered by Response.
// The client and the server share these values, so their types cannot diverge.
type Endpoint[Request, Response any] struct{ Operation }

// Operations has every Endpoint, by path. It is constant after the package's initialization.
var Operations = map[string]Operation{}

func newEndpoint[Request, Response any](path string, repeat RepeatRule) Endpoint[Request, Response] {
	Operations[path] = Operation{path, repeat, reflect.TypeFor[Request](), reflect.TypeFor[Response]()}
	return Endpoint[Request, Response]{Operations[path]}
}

// Empty is the request or response of an operation that has none.
type Empty struct{}

// Stream is a response of bytes instead of JSON. Client.Download reads it.
type Stream struct{}
