package control

import (
	"context"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
)

// CloseSessionsPath is the URL path of Client.CloseSessions. Release 0.2.0 lacks it.
const CloseSessionsPath = "/v1/close-sessions"

// CloseSessionsRequest names the sessions whose ISID is that of Key.
type CloseSessionsRequest struct {
	Stamp Stamp    `json:"stamp"`
	Key   base.Key `json:"key"`
}

// CloseSessions does at the primary what a new login would: once it succeeds, no command that
// was sent under key before the call can reach the unit's medium (safety rule 6). The key stays
// registered. A late request only causes a replay, so calls need no order.
func (c Client) CloseSessions(ctx context.Context, key base.Key) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(CloseSessionsPath), CloseSessionsRequest{c.newStamp(), key}, nil)
}
