package unit

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/admission"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// GetHistory implements mirror.Owner.
func (u *unit) GetHistory() base.History {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.state.History
}

// isOwnHistoryLocked reports whether the unit obeys leaders of history. A unit that has had no leader obeys any.
func (u *unit) isOwnHistoryLocked(history base.History) bool {
	return u.state.Shared.Keys.Term == 0 || history.Includes(u.state.History.ID)
}

// checkHistoryLocked refuses a foreign leader, before any of its terms, keys or counters can have an effect.
func (u *unit) checkHistoryLocked(history base.History) error {
	if !u.isOwnHistoryLocked(history) {
		return fmt.Errorf("%w: its history is %v, not %v", control.ErrOtherHistory, u.state.History.ID, history.ID)
	}
	u.state.History = history
	return nil
}

// switchHistory implements control.Client.SwitchHistory.
func (u *unit) switchHistory(request *control.SwitchRequest) error {
	u.roleMutex.Lock()
	defer u.roleMutex.Unlock()
	stamp := request.Stamp
	u.mutex.Lock()
	previous, isSwitched := u.state.History.ID, u.isOwnHistoryLocked(stamp.History)
	mayHaveClosedLog := u.state.Shared.LayeredSize != 0 // Both come with cluster version 7.
	u.mutex.Unlock()
	if u.isShutDown {
		return errors.New("unit is shutting down")
	}
	if isSwitched || !stamp.History.Succeeds(previous) {
		err := u.applyInOrder(stamp, func() error { return nil })
		if err != nil {
			return err
		}
		return u.saveState()
	}
	// Only a restore from the reuse logs has a RestorePoint. That of 0.3.0 takes a closed log for one without later zeroings.
	if mayHaveClosedLog && request.RestorePoint.Term != 0 && !request.HasCheckedLabels {
		return errors.New("the unit has run at cluster version 7 or later, so its reuse log may lack zeroings; run 'fencefs server restore' of release 0.5.0 or later")
	}

	u.node.Logger.Warn("joining a restored history", "history", stamp.History.ID, "previous_history", previous)
	u.resign()
	_, err := store.Sync(u.store)
	if err != nil {
		u.failStorage(err)
		return err
	}
	u.mutex.Lock()
	u.state.History, u.lastStamp, u.state.Shared.Mark = stamp.History, stamp, base.Mark{}
	points := control.ListServedPoints(u.state.Shared.RestorePoints, u.state.Shared.Keys.Term)
	if request.RestorePoint.Term != 0 {
		points = append(points, request.RestorePoint)
	}
	u.state.Shared.RestorePoints = points[max(0, len(points)-base.MaxPredecessorCount):]
	u.state.Shared.Keys = admission.State{Term: stamp.Term, Watermark: request.Watermark}
	if request.AcceptedProcessID == u.processID && u.isIntactOldCopyLocked() {
		u.state.RollbackEvidence, u.state.MissingCounter = "", 0
	}
	u.initiators, u.writableRanges, u.identityError = nil, nil, ""
	u.mutex.Unlock()
	return u.saveState()
}
