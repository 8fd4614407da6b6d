package units

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// ErrCannotCloseSessions means that only a preempt settles the commands of a host that cannot log in to the unit.
var ErrCannotCloseSessions = errors.New("the unit is a third party's or of release 0.2.0")

// DescribeStall returns why a unit delays the leader's commands, and so every host's, or "".
func (m *Manager) DescribeStall(id base.UnitID) string {
	l, found := m.links.find(id)
	unit, _, err := m.getUnit(id)
	if !found || err != nil || unit.Status == metadata.UnitQuarantined { // A quarantine fails commands.
		return ""
	}
	if failure := l.describeReplicaFailure(unit); failure != "" {
		return failure
	}
	switch primary := m.GetReplicaStatus(id, unit.GetPrimary().Name); {
	case l.fenceSession.Load() == nil || l.isPortalSilent():
		return "its portal does not answer the leader"
	case primary != nil && primary.Mirror.State == control.MirrorBlocked:
		return "its primary has lost a secondary"
	default:
		return ""
	}
}

// describeReplicaFailure names a silent primary, or an in-sync replica with a slow or hung disk. It returns "" if there is none.
func (l *link) describeReplicaFailure(unit metadata.Unit) string {
	for _, address := range unit.Replicas {
		r, found := l.replicas.find(address)
		if !found || !unit.IsInSync(address) {
			continue
		}
		switch latest, isKnown := r.observe(); {
		case latest.status != nil && latest.status.Disk.DelaysIO():
			return DescribeDisk(address.Name, latest.status.Disk)
		case latest.status == nil && isKnown && address == unit.GetPrimary():
			return fmt.Sprintf("its primary %s is silent", address.Name)
		}
	}
	return ""
}

// CloseSessions settles the commands that the host with key has sent to a unit which it no
// longer reaches (safety rule 6). It fails if the leader could not do the host's I/O either.
func (m *Manager) CloseSessions(ctx context.Context, id base.UnitID, key base.Key) error {
	var primary *replica
	_, err := m.waitForLink(ctx, id, func(l *link, unit metadata.Unit) bool {
		primary = l.findServingPrimary(unit)
		return unit.ThirdParty || primary != nil
	})
	if err != nil {
		return err
	}
	var status *control.Status
	if primary != nil {
		status = primary.getStatus()
	}
	switch l, found := m.links.find(id); {
	case !found || l.isPortalSilent():
		return metadata.ErrUnitUnavailable
	case primary == nil || status != nil && status.SupportedVersion < base.ClusterVersion2:
		return ErrCannotCloseSessions
	}
	// The requests of many hosts must leave connections for the status polls.
	err = primary.closeSlots.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer primary.closeSlots.Release(1)
	return primary.client.CloseSessions(ctx, key)
}
