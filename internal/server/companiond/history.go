package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

func (s *service) CompanionV1ExchangeHistory(_ context.Context, arguments *companion.HistoryArguments) (*companion.HistoryResult, error) {
	history := s.leadership.GetHistory()
	if id := base.HistoryID(arguments.History); arguments.HasHistory && !history.Includes(id) && !history.Succeeds(id) {
		s.leadership.RecordForeignHost(s.host, id)
	}
	result := &companion.HistoryResult{History: uint64(history.ID), IsUpgraded: history.IsUpgraded}
	for _, id := range history.Predecessors {
		result.Predecessors = append(result.Predecessors, uint64(id))
	}
	return result, nil
}
