package companion

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

const procedureExchangeLoads = 60

// ExchangeLoads reports the loads of open files, and returns the limits of those that have any.
// A server of release 0.2.0 knows no limits.
func (c Client) ExchangeLoads(ctx context.Context, client base.ClientID, loads []FileLoad) ([]FileLimits, error) {
	var result LimitsResult
	err := c.call(ctx, procedureExchangeLoads, &LoadArguments{uint64(client), loads}, &result, &result.Status)
	if errors.Is(err, oncrpc.ErrProcedureUnavailable) {
		return nil, nil
	}
	return result.Limits, err
}
