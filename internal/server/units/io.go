package units

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
)

// Operation is I/O under the leader's key. It returns once all its commands have completed.
type Operation = func(ctx context.Context, sessions extentio.Sessions) error

// RunRead runs an operation that changes nothing. Without a working session it
// fails at once with metadata.ErrUnitUnavailable.
func (m *Manager) RunRead(operation Operation) error {
	lost, err := m.attemptOperation(operation)
	if len(lost) > 0 {
		return fmt.Errorf("%w: %w", metadata.ErrUnitUnavailable, err)
	}
	return err
}

// RunWrite is RunRead for an idempotent operation that writes. If a session is
// lost, it waits for the login that ends the old session's commands, however long
// that takes, and runs the operation again. So nothing that the operation sent can
// land after RunWrite has returned (safety rule 6), unless the term has ended.
func (m *Manager) RunWrite(operation Operation) error {
	return m.runWrite(m.LogFlushCounters, operation)
}

func (m *Manager) runWrite(recordCounters CounterRecorder, operation Operation) error {
	for {
		lost, err := m.attemptOperation(m.withConfirmation(m.leader.Context(), m.withFlushCounters(operation, recordCounters)))
		if len(lost) == 0 {
			return err
		}
		var waitErrors []error
		for id, lostSession := range lost {
			_, err := m.waitForLink(m.leader.Context(), id, func(l *link, _ metadata.Unit) bool {
				session := l.dataSession.Load()
				return session != nil && session != lostSession
			})
			waitErrors = append(waitErrors, err)
		}
		if err := errors.Join(waitErrors...); err != nil {
			return err
		}
		if scsi.IsRejection(err) { // A failed flush ends its session, and would fail again.
			return err
		}
	}
}

// attemptOperation runs operation once. After a failure it also returns the sessions that were lost.
func (m *Manager) attemptOperation(operation Operation) (map[base.UnitID]*initiator.Session, error) {
	// Keeping one session per unit makes a flush cover the writes before it (safety rule 10).
	sessions := map[base.UnitID]*initiator.Session{}
	err := operation(m.leader.Context(), func(_ context.Context, id base.UnitID) (*initiator.Session, error) {
		if sessions[id] == nil {
			session, err := m.getDataSession(id)
			if err != nil {
				return nil, err
			}
			sessions[id] = session
		}
		return sessions[id], nil
	})
	if err == nil {
		return nil, nil
	}
	if needsNewSession(err) {
		for _, session := range sessions {
			session.Close()
		}
		return sessions, err
	}
	if scsi.GetSense(err) == scsi.SenseSpaceAllocationFailed {
		err = fmt.Errorf("%w: the disk under a unit is full: %w", metadata.ErrNoSpace, err)
	}
	maps.DeleteFunc(sessions, func(_ base.UnitID, session *initiator.Session) bool { return session.Err() == nil })
	return sessions, err
}

func (m *Manager) getDataSession(id base.UnitID) (*initiator.Session, error) {
	if l, found := m.links.find(id); found {
		if session := l.dataSession.Load(); session != nil && session.Err() == nil {
			return session, nil
		}
	}
	return nil, fmt.Errorf("%w: no session to unit %d", metadata.ErrUnitUnavailable, id)
}

// needsNewSession reports whether err is about the session or its registration, and not about the command.
func needsNewSession(err error) bool {
	_, hasStatus := errors.AsType[*scsi.StatusError](err)
	return hasStatus && !scsi.IsRejection(err)
}

// runner is Manager.RunWrite, or a function like it.
type runner = func(Operation) error

// RunUnsettled runs an operation that reads, or that writes only blocks that no file
// maps. It fails as soon as a session is lost, and closes its sessions when ctx ends.
// A write may land after a failure, but not after the next login to its unit.
func (m *Manager) RunUnsettled(ctx context.Context, operation Operation) error {
	operation = m.withConfirmation(ctx, operation)
	err := m.RunRead(func(termContext context.Context, sessions extentio.Sessions) error {
		var stops []func() bool
		defer func() {
			for _, stop := range stops {
				stop()
			}
		}()
		return operation(termContext, func(sessionContext context.Context, id base.UnitID) (*initiator.Session, error) {
			session, err := sessions(sessionContext, id)
			err = cmp.Or(err, context.Cause(ctx))
			if err == nil {
				stops = append(stops, context.AfterFunc(ctx, session.Close))
			}
			return session, err
		})
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", metadata.ErrUnitUnavailable, context.Cause(ctx))
	}
	return err
}
