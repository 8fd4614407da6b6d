package units

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/wait"
)

// RemoveUnit removes a unit that no file uses. If it is a third-party unit that answers, its
// reuse log records that, so the restore of an older backup leaves it to its next user.
func (m *Manager) RemoveUnit(ctx context.Context, unit metadata.Unit) error {
	m.waitForRemovalRecords(ctx) // The unit may have the only ones.
	if l, found := m.links.find(unit.ID); found && unit.ThirdParty && !l.reuseLog.isClosed() {
		ctx, cancel := context.WithTimeout(ctx, removalTimeout)
		defer cancel()
		run := func(operation Operation) error { return m.RunUnsettled(ctx, operation) }
		var unit metadata.Unit
		err := l.zeroingLock.Acquire(ctx, 1)
		if err == nil {
			defer l.zeroingLock.Release(1) // No zeroing may follow the record.
			unit, err = l.reuseLog.begin(ctx, run)
		}
		if err == nil {
			defer l.reuseLog.end()
			_, err = metastore.Propose(m.leader, metadata.PrepareUnitRemoval{Unit: unit.ID})
			if err != nil {
				return err
			}
			record := reuselog.Record{Ranges: []base.DeviceRange{{End: base.DeviceOffset(unit.Size)}}, Extension: reuselog.Extension{IsUnitRemoval: true}}
			err = l.reuseLog.writeAndCount(unit, record, run)
		}
		if err != nil {
			l.logger.Warn("cannot record the removal on the unit; take a backup before it gets another user", "error", err)
		}
	}
	_, err := metastore.Propose(m.leader, metadata.RemoveUnit{Unit: unit.ID})
	return err
}

// removalTimeout covers a zeroing batch, behind which the record of a unit's removal waits.
const removalTimeout = 4 * requestTimeout

// RecordHostRemoval adds the removal of the host name to the reuse log of each unit that
// answers, so that a restore does not readmit the host. It fails if there are units and none does.
func (m *Manager) RecordHostRemoval(ctx context.Context, name string) error {
	state := m.leader.Clone()
	host, err := state.GetHost(name)
	if err != nil || state.IsArchiveActive() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	units := state.ListUnits()
	failures := make([]error, len(units))
	var group sync.WaitGroup
	for index, unit := range units {
		group.Go(func() {
			var ready *link
			_, failures[index] = m.waitForLink(ctx, unit.ID, func(l *link, _ metadata.Unit) bool {
				ready = l
				return l.dataSession.Load() != nil
			})
			if failures[index] == nil {
				failures[index] = ready.appendHostRemoval(ctx, metadata.HostRemoval{Name: name, SecretGeneration: host.SecretGeneration})
			}
		})
	}
	group.Wait()
	if len(units) == 0 || slices.Contains(failures, nil) {
		return nil
	}
	return fmt.Errorf("host %q is removed, but no unit has recorded that, so a restore would readmit it; repeat the command once a unit is in service: %s", name, errors.Join(failures...).Error())
}

func (l *link) appendHostRemoval(ctx context.Context, removal metadata.HostRemoval) error {
	err := l.reuseLog.appendRecord(ctx, reuselog.Record{RemovedHostName: []byte(removal.Name), Extension: reuselog.Extension{SecretGeneration: removal.SecretGeneration}})
	if err == nil {
		_, err = metastore.Propose(l.leader, metadata.ConfirmRemovalRecord{Unit: l.id, Removal: removal})
	}
	return err
}

// recordMissedRemovals gives the unit the removals that preceded its addition, or that it missed.
func (l *link) recordMissedRemovals(ctx context.Context) {
	var previous []metadata.HostRemoval
	for wait.Sleep(ctx, pollInterval) {
		unit, _, err := l.getUnit(l.id)
		for _, removal := range unit.UnrecordedRemovals {
			if err == nil && l.dataSession.Load() != nil && slices.Contains(previous, removal) { // A newer one is left to RecordHostRemoval.
				err = l.appendHostRemoval(ctx, removal)
				l.logFailure(ctx, "cannot record the removal of a host", err)
			}
		}
		previous = unit.UnrecordedRemovals
	}
}

// waitForRemovalRecords gives recordMissedRemovals requestTimeout to finish on the units that answer.
func (m *Manager) waitForRemovalRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_ = m.leader.WaitUntil(ctx, pollInterval, func() bool { // After a timeout it continues in the background.
		return !slices.ContainsFunc(m.listUnits(), func(unit metadata.Unit) bool { return len(unit.UnrecordedRemovals) > 0 && m.IsReachable(unit.ID) })
	})
}
