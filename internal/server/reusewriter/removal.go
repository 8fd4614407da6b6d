package reusewriter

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
func (c *Cluster) RemoveUnit(ctx context.Context, unit metadata.Unit) error {
	c.waitForRemovalRecords(ctx) // The unit may have the only ones.
	if w, found := c.units.FindWriter(unit.ID); found && unit.ThirdParty && !c.isClosed() {
		recordContext, cancel := context.WithTimeout(ctx, removalTimeout)
		defer cancel()
		run := func(operation Operation) error { return c.units.RunUnsettled(recordContext, operation) }
		var unit metadata.Unit
		err := w.zeroingLock.Acquire(recordContext, 1)
		if err == nil {
			defer w.zeroingLock.Release(1) // No zeroing may follow the record.
			unit, err = w.begin(recordContext, run)
		}
		if err == nil {
			defer w.end()
			_, err = metastore.Propose(c.leader, metadata.PrepareUnitRemoval{Unit: unit.ID})
			if err != nil {
				return err
			}
			record := reuselog.Record{Ranges: []base.DeviceRange{{End: base.DeviceOffset(unit.Size)}}, Extension: reuselog.Extension{IsUnitRemoval: true}}
			err = w.writeAndCount(unit, record, run)
		}
		w.link.LogFailure(ctx, "cannot record the removal on the unit; take a backup before it gets another user", err)
	}
	_, err := metastore.Propose(c.leader, metadata.RemoveUnit{Unit: unit.ID})
	return err
}

// removalTimeout covers a zeroing batch, behind which the record of a unit's removal waits.
const removalTimeout = 4 * requestTimeout

// RecordHostRemoval adds the removal of the host name to the reuse log of each unit that
// answers, so that a restore does not readmit the host. It fails if there are units and none does.
func (c *Cluster) RecordHostRemoval(ctx context.Context, name string) error {
	state := c.leader.Clone()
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
			var ready *Writer
			ready, failures[index] = c.units.WaitForWriter(ctx, unit.ID)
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

func (w *Writer) appendHostRemoval(ctx context.Context, removal metadata.HostRemoval) error {
	err := w.appendRecord(ctx, reuselog.Record{RemovedHostName: []byte(removal.Name), Extension: reuselog.Extension{SecretGeneration: removal.SecretGeneration}})
	if err == nil {
		_, err = metastore.Propose(w.leader, metadata.ConfirmRemovalRecord{Unit: w.id, Removal: removal})
	}
	return err
}

// recordMissedRemovals gives the unit the removals that preceded its addition, or that it missed.
func (w *Writer) recordMissedRemovals(ctx context.Context) {
	var previous []metadata.HostRemoval
	for wait.Sleep(ctx, pollInterval) {
		unit, _, err := w.getUnit(w.id)
		for _, removal := range unit.UnrecordedRemovals {
			if err == nil && w.link.HasDataSession() && slices.Contains(previous, removal) { // A newer one is left to RecordHostRemoval.
				err = w.appendHostRemoval(ctx, removal)
				w.link.LogFailure(ctx, "cannot record the removal of a host", err)
			}
		}
		previous = unit.UnrecordedRemovals
	}
}

// waitForRemovalRecords gives recordMissedRemovals requestTimeout to finish on the units that answer.
func (c *Cluster) waitForRemovalRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_ = c.leader.WaitUntil(ctx, pollInterval, func() bool { // After a timeout it continues in the background.
		return !slices.ContainsFunc(c.listUnits(), func(unit metadata.Unit) bool { return len(unit.UnrecordedRemovals) > 0 && c.units.IsReachable(unit.ID) })
	})
}
