package admin

import (
	"context"
	"errors"
	"net/http"
)

// StatusClusterExists is the Error.StatusCode with which Bootstrap refuses a cluster that exists.
const StatusClusterExists = http.StatusPreconditionFailed

// Bootstrap founds a cluster on empty servers, and returns its status once it
// has a leader. It waits for the servers until ctx ends.
func (c *Client) Bootstrap(ctx context.Context) (Status, error) {
	_, err := callUntilAnswered(ctx, c, Bootstrap)
	if err != nil {
		return Status{}, err
	}
	return callUntilAnswered(ctx, c, GetStatus)
}

func callUntilAnswered[Response any](ctx context.Context, client *Client, endpoint Endpoint[Empty, Response]) (Response, error) {
	var lastFailure error
	for {
		response, err := endpoint.Call(ctx, client, Empty{})
		switch {
		case errors.Is(err, ErrNoLeader):
			lastFailure = err
		case err != nil && ctx.Err() != nil:
			return response, errors.Join(err, lastFailure)
		default:
			return response, err
		}
	}
}
