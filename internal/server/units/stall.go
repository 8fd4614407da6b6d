package units

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// WaitUntilResponsive reports whether, within requestTimeout, the unit has no fault that delays the logins of all hosts.
func (m *Manager) WaitUntilResponsive(ctx context.Context, id base.UnitID) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return m.leader.WaitUntil(ctx, pollInterval/4, func() bool { return !m.isStalled(id) }) == nil
}

func (m *Manager) isStalled(id base.UnitID) bool {
	l, found := m.links.find(id)
	unit, _, err := m.getUnit(id)
	if !found || err != nil || unit.Status == metadata.UnitQuarantined {
		return false
	}
	if requestTime := l.fenceRequestTime.Load(); requestTime != nil && time.Since(*requestTime) > failureTimeout/2 {
		return true
	}
	primary := m.GetReplicaStatus(id, unit.GetPrimary().Name)
	return primary != nil && (primary.IsDiskHung || primary.Mirror.IsPeerLagging || primary.Mirror.State == control.MirrorBlocked)
}
