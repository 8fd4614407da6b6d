package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const procedureExchangeHistory = 40

// ExchangeHistory tells a server the client's history, or nil if it has none yet, and
// returns the server's.
func (c Client) ExchangeHistory(ctx context.Context, own *base.HistoryID) (base.History, error) {
	var arguments HistoryArguments
	if own != nil {
		arguments = HistoryArguments{HasHistory: true, History: uint64(*own)}
	}
	var result HistoryResult
	err := c(ctx, procedureExchangeHistory, &arguments, &result)
	history := base.History{ID: base.HistoryID(result.History), IsUpgraded: result.IsUpgraded}
	for _, id := range result.Predecessors {
		history.Predecessors = append(history.Predecessors, base.HistoryID(id))
	}
	return history, err
}
