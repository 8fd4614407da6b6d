package control

import (
	"context"
	"net/http"
)

// PoolLimitPath is the URL path of Client.SetPoolLimit.
const PoolLimitPath = "/v1/pool-limit"

// PoolLimitRequest is the body of Client.SetPoolLimit.
type PoolLimitRequest struct {
	Stamp      Stamp  `json:"stamp"`
	LimitBytes uint64 `json:"limit_bytes"`
}

// SetPoolLimit makes the primary redirect no data once the pool of its layers has limitBytes. It does not wait for
// the disk, and may run beside the other calls. An overtaken request still takes effect, which Status.PoolLimit shows.
func (c Client) SetPoolLimit(ctx context.Context, limitBytes uint64) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(PoolLimitPath), PoolLimitRequest{c.newStamp(), limitBytes}, nil)
}
