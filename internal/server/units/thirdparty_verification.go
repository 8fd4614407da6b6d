package units

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// verifySession precedes every other use of a new session to a third-party unit (safety rule 13).
// If a reservation forbids its reads, it registers ProbeKey for them, which displaces no other key.
func (l *link) verifySession(ctx context.Context, session *initiator.Session) error {
	unit, _, err := l.getUnit(l.id)
	if err != nil || !unit.ThirdParty {
		return err
	}
	if err = l.detectRestart(ctx, session, unit); err != nil {
		return err
	}
	isTrusted := l.isDiskTrusted.Load()
	verifyDisk := func() error {
		if err := l.verifyDisk(ctx, session, unit, isTrusted); err != nil {
			return err
		}
		return l.checkStoredMark(ctx, session, unit)
	}
	err = verifyDisk()
	if scsi.HasStatus(err, scsi.StatusReservationConflict) {
		if err = session.Register(ctx, ProbeKey); err == nil {
			err = errors.Join(verifyDisk(), session.Register(ctx, 0))
		}
	}
	if errors.Is(err, reuselog.ErrWrongDisk) || errors.Is(err, reuselog.ErrUnprovenDisk) {
		l.rejectDisk(ctx, err)
	} else {
		l.diskRejection.Store(nil)
		l.hasEndedHostSessions.Store(false)
	}
	session.RequireDesignator(unit.Designator)
	return err
}

// rejectDisk takes the unit out of service until a new session passes verifySession.
func (l *link) rejectDisk(ctx context.Context, cause error) {
	l.diskRejection.Store(&cause)
	if errors.Is(cause, reuselog.ErrWrongDisk) {
		l.isDiskTrusted.Store(false)
	}
	l.closeSessions()
	if unit, _, _ := l.getUnit(l.id); unit.Status == metadata.UnitInService {
		_, err := metastore.Propose(l.leader, metadata.SuspendUnit{Unit: l.id, Reason: cause.Error()})
		l.logFailure(ctx, "cannot suspend the unit", err)
	}
	if errors.Is(cause, reuselog.ErrWrongDisk) && !l.hasEndedHostSessions.Swap(true) {
		if err := l.endHostSessions(ctx); err != nil {
			l.hasEndedHostSessions.Store(false)
			l.logFailure(ctx, "cannot end the sessions to the wrong disk", err)
		}
	}
}

func (l *link) closeSessions() {
	for _, session := range []*initiator.Session{l.fenceSession.Load(), l.dataSession.Load()} {
		if session != nil {
			session.Close()
		}
	}
}

// GetDiskRejection returns why the leader refuses the logical unit at the URL of a third-party unit, or nil.
func (m *Manager) GetDiskRejection(id base.UnitID) error {
	if l, found := m.links.find(id); found {
		if reason := l.diskRejection.Load(); reason != nil {
			return *reason
		}
	}
	return nil
}

// TrustDisk accepts the disk of a third-party unit that is refused with reuselog.ErrUnprovenDisk, until it has a new stamp,
// or that of a unit with WaitForHosts. It overrides no flush counter and no stamp.
func (m *Manager) TrustDisk(ctx context.Context, unit metadata.Unit) error {
	l, found := m.links.find(unit.ID)
	switch wasWaiting, err := m.endWriterWait(ctx, unit); {
	case wasWaiting:
		return err
	case found && errors.Is(m.GetDiskRejection(unit.ID), reuselog.ErrUnprovenDisk):
		l.isDiskTrusted.Store(true)
	case !m.IsReachable(unit.ID):
		return fmt.Errorf("%w: unit %q waits neither for a host nor because of a third-party target's unreadable blocks; see 'fencefs recover'", metadata.ErrInvalid, unit.Name)
	}
	return nil
}

// hasLiveSession reports whether a verified session outlasted the start of the call. A session that a
// host opened before the call then leads to the same disk, or has ended with a restart of the target.
func (l *link) hasLiveSession(ctx context.Context) bool {
	session := l.fenceSession.Load()
	if session == nil {
		return false
	}
	result := make(chan error, 1)
	go func() { // The end of ctx must not close the session.
		result <- session.ExecuteRetrying(l.leader.Context(), &initiator.Command{CDB: scsi.NewTestUnitReady()})
	}()
	select {
	case err := <-result:
		return err == nil
	case <-ctx.Done():
		return false
	}
}

// verifyDisk is verifyLogicalUnit that also compares the label.
func (l *link) verifyDisk(ctx context.Context, session *initiator.Session, unit metadata.Unit, isTrusted bool) error {
	if err := verifyLogicalUnit(ctx, session, unit, l.leader.GetHistory().ID, isTrusted); err != nil {
		return err
	}
	return l.verifyLabel(unit, NewBlockReader(ctx, session))
}

// verifyLogicalUnit only reads. It fails with reuselog.ErrWrongDisk unless session leads to the current disk of unit.
// If unreadable blocks leave that undecided, it fails with reuselog.ErrUnprovenDisk unless isTrusted is set.
func verifyLogicalUnit(ctx context.Context, session *initiator.Session, unit metadata.Unit, history base.HistoryID, isTrusted bool) error {
	designators, err := listDesignators(ctx, session)
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(designators, func(designator scsi.Designator) bool { return bytes.Equal(designator.Value, unit.Designator) }):
		return fmt.Errorf("%w: LUN %d does not have designator %x", reuselog.ErrWrongDisk, unit.LUN, unit.Designator)
	case unit.Incarnation == 0 && unit.ZeroingCount == 0: // It has neither a log nor data yet.
		return nil
	}
	_, err = CheckIncarnation(ctx, session, &unit)
	if errors.Is(err, reuselog.ErrAddedAgain) || errors.Is(err, reuselog.ErrNoReuseLog) {
		return fmt.Errorf("%w: %w", reuselog.ErrWrongDisk, err)
	}
	if unit.ZeroingCount > 0 && (err == nil || errors.Is(err, reuselog.ErrUnprovenDisk)) { // The newest blocks name the incarnation too.
		err = reuselog.CheckLog(unit, history, math.MaxUint64, NewBlockReader(ctx, session))
	}
	if isTrusted && errors.Is(err, reuselog.ErrUnprovenDisk) {
		return nil
	}
	return err
}

// CheckIncarnation is reuselog.CheckIncarnation for the logical unit behind session.
func CheckIncarnation(ctx context.Context, session *initiator.Session, unit *metadata.Unit) ([]base.History, error) {
	deviceSize, err := session.ReadCapacity(ctx)
	if err != nil {
		return nil, err
	}
	return reuselog.CheckIncarnation(unit, deviceSize, NewBlockReader(ctx, session))
}

// NewBlockReader returns a reader of the logical unit behind session.
func NewBlockReader(ctx context.Context, session *initiator.Session) reuselog.BlockReader {
	return func(blocks base.DeviceRange) ([]byte, error) {
		size := int(blocks.Length())
		return session.Query(ctx, scsi.NewRead(blocks.Start.LBA(), uint32(size/base.SectorSize)), size, size)
	}
}
