package units

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// currentStatusTimeout bounds ListUnnoticedFailures. A replica that is silent for longer is left to failureTimeout.
const currentStatusTimeout = 300 * time.Millisecond

// ListUnnoticedFailures asks the replicas of units, which the last poll found healthy, whether one has stopped or restarted since.
// A rolling restart takes a healthy status as the permission to stop the peer, so that status must not predate the restart.
func (m *Manager) ListUnnoticedFailures(ctx context.Context, units []metadata.Unit) (problems []string) {
	ctx, cancel := context.WithTimeout(ctx, currentStatusTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, unit := range units {
		l, found := m.links.find(unit.ID)
		if !found || unit.ThirdParty {
			continue
		}
		for _, address := range unit.Replicas {
			r, found := l.replicas.find(address)
			if !found {
				continue
			}
			group.Go(func() {
				if problem := r.findCurrentProblem(ctx); problem != "" {
					mutex.Lock()
					defer mutex.Unlock()
					problems = append(problems, fmt.Sprintf("replica %s %s", address.Name, problem))
				}
			})
		}
	}
	group.Wait()
	slices.Sort(problems)
	return problems
}

func (r *replica) findCurrentProblem(ctx context.Context) string {
	switch status, err := r.client.GetStatus(ctx); {
	case err != nil && ctx.Err() != nil:
		return ""
	case err != nil || status.IsStopping:
		return "is down"
	case status.Mirror.State == control.MirrorUnassigned:
		return "has restarted"
	case status.Mirror.State == control.MirrorBlocked:
		return "has lost its secondary"
	case status.Mirror.IsResynchronizing:
		return "is resynchronizing"
	}
	return ""
}
