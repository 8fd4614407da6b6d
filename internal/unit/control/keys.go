package control

import (
	"context"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
)

// KeysPath is the URL path of Client.ListAdmittedKeys. Releases up to 0.4.0 lack it.
const KeysPath = "/v1/keys"

// ListAdmittedKeys returns the sorted host keys that may register. The registered ones survive a restart and a promotion.
func (c Client) ListAdmittedKeys(ctx context.Context) (keys []base.Key, err error) {
	err = callJSON(ctx, c.HTTP, http.MethodGet, c.buildURL(KeysPath), nil, &keys)
	return keys, err
}
