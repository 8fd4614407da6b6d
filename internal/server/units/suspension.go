package units

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// suspendIfSilent takes the unit out of service if it has answered no reservation
// command for long enough after reachableTime. Fences then stop waiting for it (safety rule 4).
func (l *link) suspendIfSilent(ctx context.Context, unit metadata.Unit, reachableTime time.Time) {
	silence := time.Since(reachableTime)
	if unit.Status != metadata.UnitInService || silence <= min(l.config.DownTimeout, l.config.SuspendTimeout) {
		return
	}
	if timeout := min(l.getSilenceTimeout(unit), l.config.SuspendTimeout); silence > timeout {
		_, err := metastore.Propose(l.leader, metadata.SuspendUnit{Unit: l.id, Reason: fmt.Sprintf("silent for %v", timeout)})
		l.logFailure(ctx, "cannot suspend the unit", err)
	}
}

// getSilenceTimeout is short for a unit that is down. One that is only slow gets SuspendTimeout to answer a preempt.
func (l *link) getSilenceTimeout(unit metadata.Unit) time.Duration {
	statuses, _ := l.listStatuses(unit)
	switch {
	case unit.ThirdParty && l.fenceSession.Load() != nil,
		slices.ContainsFunc(statuses[:], func(status *control.Status) bool { return status != nil && status.IsServing }):
		return l.config.SuspendTimeout
	case unit.Mirror.IsRedundant() && statuses[unit.Mirror.GetSecondaryIndex()] != nil:
		return l.config.DownTimeout + failureTimeout // A promotion begins after failureTimeout.
	default:
		return l.config.DownTimeout
	}
}
