package control

import (
	"context"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
)

// URL paths of Client.SwapMark and Client.SwapLocalMark.
const (
	SwapPath      = "/v1/swap"
	LocalSwapPath = "/v1/swap-local"
)

// SwapRequest replaces a unit's mark, provided that it is Expected.
type SwapRequest struct {
	Stamp    Stamp     `json:"stamp"`
	Expected base.Mark `json:"expected"`
	Next     base.Mark `json:"next"`
}

// SwapMark replaces the mark of a primary that this term has reconciled, and returns once
// next is durable on every in-sync replica. The caller's log must contain both marks. It fails
// with ErrOutOfOrder if the unit has any other mark. It may run beside the other calls.
func (c Client) SwapMark(ctx context.Context, expected, next base.Mark) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(SwapPath), SwapRequest{c.newStamp(), expected, next}, nil)
}

// SwapLocalMark is SwapMark for one replica in any role, and does not wait for its peer. It needs cluster version 8.
// If expected equals next, it only makes that mark, or a later one, durable.
func (c Client) SwapLocalMark(ctx context.Context, expected, next base.Mark) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(LocalSwapPath), SwapRequest{c.newStamp(), expected, next}, nil)
}
