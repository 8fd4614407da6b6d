package metastore

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/metadata"
)

// A server applies all the commands of a Raft round at once, and meanwhile sends
// no heartbeat and answers no query. So costly commands enter the log only within
// a budget. Each host has a share of it, so that its backlog waits behind itself;
// the operator and the background jobs count as one host. Every other command,
// which includes fences, grants and commits of ordinary size, passes at once.
const (
	minBudgetedCost = 8
	hostBudget      = 512
	roundBudget     = 2 * hostBudget
)

// costBudget bounds the cost of the commands that are proposed and not yet applied.
type costBudget struct {
	total        *semaphore.Weighted
	sharesByHost sync.Map // From string to *semaphore.Weighted.
}

func newCostBudget() *costBudget { return &costBudget{total: semaphore.NewWeighted(roundBudget)} }

// acquire waits until a command of host may be proposed. One that exceeds a budget takes all of it.
func (b *costBudget) acquire(ctx context.Context, host string, cost metadata.Cost) (release func(), err error) {
	if cost < minBudgetedCost {
		return func() {}, nil
	}
	stored, _ := b.sharesByHost.LoadOrStore(host, semaphore.NewWeighted(hostBudget))
	share, shareWeight, totalWeight := stored.(*semaphore.Weighted), int64(min(cost, hostBudget)), int64(min(cost, roundBudget))
	err = share.Acquire(ctx, shareWeight)
	if err != nil {
		return nil, err
	}
	err = b.total.Acquire(ctx, totalWeight)
	if err != nil {
		share.Release(shareWeight)
		return nil, err
	}
	return func() {
		b.total.Release(totalWeight)
		share.Release(shareWeight)
	}, nil
}

// admitCommand fails if command must not be proposed, and otherwise waits for its budget.
func (l *Leader) admitCommand(request metadata.RequestID, command any) (release func(), err error) {
	var cost metadata.Cost
	var client metadata.Client
	l.View(func(state *metadata.State) {
		err = state.CheckEnabled(command)
		if err == nil {
			cost, err = state.EstimateCost(command)
		}
		if cost >= minBudgetedCost {
			client, _ = state.GetClient(request.Session.Client())
		}
	})
	if err != nil {
		return nil, err
	}
	release, err = l.budget.acquire(l.Context(), client.Host, cost)
	if err != nil {
		return nil, convertLogError(err)
	}
	return release, nil
}
