package companion

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

const procedureExchangeHistory = 40

// ExchangeHistory tells a server the client's history, or nil if it has none yet, and
// returns the server's. A server of release 0.2.0 lacks the procedure, and has the zero History.
func (c Client) ExchangeHistory(ctx context.Context, own *base.HistoryID) (base.History, error) {
	var arguments HistoryArguments
	if own != nil {
		arguments = HistoryArguments{HasHistory: true, History: uint64(*own)}
	}
	var result HistoryResult
	err := c(ctx, procedureExchangeHistory, &arguments, &result)
	if errors.Is(err, oncrpc.ErrProcedureUnavailable) {
		return base.History{}, nil
	}
	history := base.History{ID: base.HistoryID(result.History), IsUpgraded: result.IsUpgraded}
	for _, id := range result.Predecessors {
		history.Predecessors = append(history.Predecessors, base.HistoryID(id))
	}
	return history, err
}
