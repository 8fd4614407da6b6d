package unit

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/unit/control"
)

// The functions in this file run under roleMutex. None waits for the mirror, so
// the leader can always give a blocked primary its next epoch.

// assumeRole makes the volume the primary or the secondary of request's epoch.
func (u *unit) assumeRole(request *control.ReconcileRequest) error {
	next := request.Mirror
	u.mutex.Lock()
	current, epoch := u.assignment, u.state.Epoch
	u.mutex.Unlock()
	switch {
	case u.isShutDown:
		return errors.New("unit is shutting down")
	case next.Epoch < epoch:
		return fmt.Errorf("%w: mirror epoch %d is below epoch %d", control.ErrOutOfOrder, next.Epoch, epoch)
	case !next.IsSecondary:
		return u.becomePrimary(request)
	case next != current:
		u.resign()
		u.setAssignment(next)
		if request.DiscardsStore {
			if err := u.discardStore(); err != nil {
				return err
			}
		}
		if err := u.prepareForStream(request.Identity.Designator); err != nil {
			u.failStorage(err)
			return err
		}
		u.volume.BecomeSecondary(next)
	}
	return nil
}

// prepareForStream saves a secondary's role, so that a disk that hangs accepts no stream. It
// discards a corrupt log, but only once the leader has left the replica out of the in-sync set.
func (u *unit) prepareForStream(designator control.Designator) error {
	u.mutex.Lock()
	u.state.AssignedDesignator = designator
	discardsLog := u.logCorruption != "" && u.state.IsResynchronizing
	if discardsLog {
		u.state.RollbackEvidence, u.logCorruption = u.logCorruption, ""
	}
	u.mutex.Unlock()
	if err := u.saveState(); err != nil || !discardsLog {
		return err
	}
	return u.store.DiscardCorruptLog()
}

func (u *unit) becomePrimary(request *control.ReconcileRequest) error {
	if err := u.checkIdentity(request); err != nil {
		return err
	}
	next := request.Mirror
	u.mutex.Lock()
	isServing, isSameEpoch := u.isServing, next.Epoch == u.state.Epoch
	wasSecondary := u.state.IsSecondary
	u.mutex.Unlock()
	switch {
	case isServing && isSameEpoch:
		return nil
	case isSameEpoch && next.Peer != control.Replica{}:
		// An earlier process may have reported the secondary synchronized, so this one must not continue alone.
		return fmt.Errorf("%w: the primary of epoch %d has restarted", control.ErrEpochEnded, next.Epoch)
	case !isServing:
		u.resign()
		if err := u.skipCounters(wasSecondary); err != nil {
			u.failStorage(err)
			return err
		}
	}
	u.setAssignment(next)
	u.faults.landings.recordRole(control.LandingPromotion, next.Epoch)
	u.volume.BecomePrimary(next)
	return nil
}

// resign closes all sessions and streams, and returns when none of them can change the medium.
func (u *unit) resign() { u.endService(u.volume.Resign) }

func (u *unit) endService(endRole func()) {
	u.stopServing()
	endRole()
	for _, n := range u.listNexuses() {
		<-n.closed
	}
	u.closeLayers()
}

func (u *unit) setAssignment(assignment control.MirrorAssignment) {
	u.node.Logger.Info("assuming a role", "epoch", assignment.Epoch, "is_secondary", assignment.IsSecondary, "peer", assignment.Peer.Name)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.assignment, u.reconciledTerm = assignment, 0
	u.state.IsResynchronizing = assignment.IsSecondary && (u.state.IsResynchronizing || assignment.Epoch != u.state.Epoch)
	u.state.Epoch, u.state.IsSecondary, u.state.PeerName = assignment.Epoch, assignment.IsSecondary, assignment.Peer.Name
	u.state.PeerAddress = assignment.Peer.ControlAddress
	if u.state.IsResynchronizing || !assignment.IsSecondary {
		u.state.MissingCounter = 0 // A resynchronization raises the store's counter before it has copied the data.
	}
}
