package units

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// RunFileWrite is RunWrite for a durable change of a file's data. No host is a witness of that on a third-party
// unit, so it returns only once the log has a later stamp from the same session (safety rule 13).
func (m *Manager) RunFileWrite(recordCounters CounterRecorder, operation Operation) error {
	return m.runWrite(recordCounters, func(ctx context.Context, sessions extentio.Sessions) error {
		used := map[base.UnitID]*initiator.Session{}
		err := operation(ctx, func(ctx context.Context, id base.UnitID) (*initiator.Session, error) {
			session, err := sessions(ctx, id)
			if unit, _, _ := m.getUnit(id); err == nil && unit.ThirdParty && unit.ZeroingCount > 0 {
				used[id] = session
			}
			return session, err
		})
		for _, id := range slices.Sorted(maps.Keys(used)) {
			if l, found := m.links.find(id); found && err == nil {
				err = l.stampWrites(ctx, used[id])
			}
		}
		return err
	})
}

// stampWrites covers the writes that session has flushed. Concurrent calls share a stamp.
// A full target must keep accepting the writes that free its space, so if it rejects the stamp, the log records that instead.
func (l *link) stampWrites(ctx context.Context, session *initiator.Session) error {
	earlierCount := l.startedStampCount.Load()
	ctx, cancel := cancelWithSession(ctx, session)
	defer cancel(nil)
	unit, err := l.lockSlots(ctx)
	if err == nil {
		if l.loggedStampNumber <= earlierCount {
			err = l.advanceStampLocked(ctx, unit)
		}
		l.slotLock.Release(1)
	}
	if scsi.IsRejection(err) {
		l.logFailure(ctx, "cannot advance the stamp", err)
		if l.leader.GetClusterVersion() < base.ClusterVersion8 {
			return nil
		}
		if _, err = metastore.Propose(l.leader, metadata.RecordUnstampedWrite{Unit: l.id}); err == nil { // A restart before that entry has ended session.
			err = session.ExecuteRetrying(ctx, &initiator.Command{CDB: scsi.NewTestUnitReady()})
		}
	}
	return cmp.Or(session.Err(), err) // The stamp of a later session may be on another disk.
}
