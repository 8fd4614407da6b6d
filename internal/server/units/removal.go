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
)

// RemoveUnit removes a unit that no file uses. If it is a third-party unit that answers, its
// reuse log records that, so the restore of an older backup leaves it to its next user.
func (m *Manager) RemoveUnit(ctx context.Context, unit metadata.Unit) error {
	if l, found := m.links.find(unit.ID); found && unit.ThirdParty && m.leader.GetClusterVersion() >= base.ClusterVersion3 {
		ctx, cancel := context.WithTimeout(ctx, removalTimeout)
		defer cancel()
		run := func(operation Operation) error { return m.RunUnsettled(ctx, operation) }
		unit, err := l.reuseLog.begin(ctx, run)
		if err == nil {
			defer l.reuseLog.end() // No zeroing may follow the record.
			_, err = metastore.Propose(m.leader, metadata.PrepareUnitRemoval{Unit: unit.ID})
			if err != nil {
				return err
			}
			record := reuseRecord{Ranges: []base.DeviceRange{{End: base.DeviceOffset(unit.Size)}}, Extension: recordExtension{IsUnitRemoval: true}}
			err = l.reuseLog.writeAndCount(unit, record, run)
		}
		if err != nil {
			l.logger.Warn("cannot record the removal on the unit; take a backup before it gets another user", "error", err)
		}
	}
	_, err := metastore.Propose(m.leader, metadata.RemoveUnit{Unit: unit.ID})
	if err != nil {
		return err
	}
	// The unit may have had the only record of a host's removal.
	for _, host := range m.leader.Clone().ListHosts() {
		if host.Removed {
			err = m.RecordHostRemoval(ctx, host.Name)
		}
		if err != nil {
			return fmt.Errorf("unit %q is removed, but 'fencefs host remove' must be repeated: %w", unit.Name, err)
		}
	}
	return nil
}

// removalTimeout covers a zeroing batch, behind which the record of a unit's removal waits.
const removalTimeout = 4 * requestTimeout

// RecordHostRemoval adds the removal of the host name to the reuse log of each unit that
// answers, so that a restore does not readmit the host. It fails if there are units and none does.
func (m *Manager) RecordHostRemoval(ctx context.Context, name string) error {
	state := m.leader.Clone()
	host, err := state.GetHost(name)
	if err != nil || state.GetClusterVersion() < base.ClusterVersion3 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record := reuseRecord{RemovedHostName: []byte(name), Extension: recordExtension{SecretGeneration: host.SecretGeneration}}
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
				failures[index] = ready.reuseLog.appendRecord(ctx, record)
			}
		})
	}
	group.Wait()
	if len(units) == 0 || slices.Contains(failures, nil) {
		return nil
	}
	return fmt.Errorf("host %q is removed, but no unit has recorded that, so a restore would readmit it; repeat the command once a unit is in service: %s", name, errors.Join(failures...).Error())
}
