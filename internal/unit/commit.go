package unit

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror"
)

// A change of reservations or admissions takes effect in two steps (safety rule 2).
//
// First, under unit.mutex, publishChangeLocked gives each nexus its new
// permission. A nexus checks its permission and accesses the medium under its
// own mutex, so commands that start from now on obey the change.
//
// Second, commitState takes and releases the mutex of each affected nexus, which
// drains the commands that passed the old check, and aborts their held commands.
// Then it makes the state durable on every in-sync replica. No nexus holds its
// mutex across socket I/O or while its queue is held, so neither delays a fence.
//
// Nothing that depends on the state, not even READ KEYS, is answered between the steps.

// uncommittedWork is what the next commit has to do besides storing the state.
type uncommittedWork struct {
	nexusesToDrain []*nexus
	preempted      []reservation.Registration // For the landing record.
}

// permission is what one nexus may do. It is immutable.
type permission struct {
	key     base.Key
	access  reservation.Access
	isStock bool
	// writableRanges restricts the changes of a stock client.
	writableRanges rangeSet
}

func (u *unit) computePermissionLocked(id reservation.Nexus) *permission {
	keys := &u.state.Shared.Keys
	key := keys.Reservations.GetKey(id)
	if u.settings.Standalone {
		return &permission{key: key, access: keys.Reservations.GetAccess(id)}
	}
	return &permission{key, keys.GetAccess(id), keys.Live[key].IsStock, u.writableRanges[key]}
}

// refreshPermissionsLocked recomputes the permissions of the nexuses that isAffected selects.
func (u *unit) refreshPermissionsLocked(isAffected func(*nexus) bool) {
	for _, n := range u.nexuses {
		if !isAffected(n) {
			continue
		}
		n.storePermissionLocked(u.computePermissionLocked(n.id))
		if !slices.Contains(u.uncommitted.nexusesToDrain, n) {
			u.uncommitted.nexusesToDrain = append(u.uncommitted.nexusesToDrain, n)
		}
	}
}

// publishChangeLocked runs change on the keys and applies its effects to the
// nexuses. sender is the nexus that asked for it, if any.
func (u *unit) publishChangeLocked(sender *nexus, change func() reservation.Effects) reservation.Effects {
	reservations := &u.state.Shared.Keys.Reservations
	previous := *reservations
	effects := change()
	u.version++
	for _, attention := range effects.Attentions {
		if n := u.nexuses[attention.Nexus]; n != nil {
			n.addAttentionLocked(attention.Sense)
		}
	}
	affectsAll := reservations.Type != previous.Type || u.settings.Standalone
	u.refreshPermissionsLocked(func(n *nexus) bool {
		return affectsAll || n == sender ||
			slices.ContainsFunc(effects.Removed, func(r reservation.Registration) bool { return r.Nexus == n.id })
	})
	return effects
}

// commitState returns once every change published so far has taken full effect,
// and this replica is confirmed as the primary. Concurrent callers share one commit.
func (u *unit) commitState() error {
	u.mutex.Lock()
	version := u.version
	u.mutex.Unlock()
	if err := u.commitVersion(version); err != nil {
		return err
	}
	return mirror.WaitFor(u.volume.Confirm)
}

func (u *unit) commitVersion(minimumVersion uint64) error {
	u.commitMutex.Lock()
	defer u.commitMutex.Unlock()
	if u.committedVersion >= minimumVersion {
		return nil
	}
	u.mutex.Lock()
	version, work, state := u.version, u.uncommitted, encodeJSON(u.state.Shared)
	u.uncommitted = uncommittedWork{}
	u.mutex.Unlock()

	for _, n := range work.nexusesToDrain {
		n.abortAndDrain()
	}
	for _, registration := range work.preempted {
		u.faults.landings.recordPreempt(registration)
	}
	u.volume.SendState(state)
	if err := u.saveState(); err != nil {
		return err
	}
	u.committedVersion = version
	return nil
}

// ResendState implements mirror.Owner.
func (u *unit) ResendState() error {
	u.mutex.Lock()
	u.version++
	u.mutex.Unlock()
	return u.commitState()
}

// AdoptState implements mirror.Owner.
func (u *unit) AdoptState(encoded []byte) error {
	var shared sharedState
	if err := json.Unmarshal(encoded, &shared); err != nil {
		return errors.Join(errors.New("malformed state from the primary"), err)
	}
	u.mutex.Lock()
	u.faults.landings.recordRole(control.LandingResynchronization, u.state.Epoch)
	for key, grant := range u.state.Shared.Keys.Live {
		if shared.Keys.IsRetired(key) {
			u.faults.landings.recordPreempt(reservation.Registration{Nexus: reservation.Nexus{InitiatorName: grant.InitiatorName}, Key: key})
		}
	}
	u.state.IsResynchronizing, u.state.Divergence = false, nil
	shared.Keys.Term = max(shared.Keys.Term, u.state.Shared.Keys.Term)
	if own := u.state.Shared; own.Designator == shared.Designator {
		shared.UncopiedBlockEpoch = max(shared.UncopiedBlockEpoch, own.UncopiedBlockEpoch)
		if own.Mark.Index > shared.Mark.Index { // See swapLocalMark.
			shared.Mark = own.Mark
		}
	}
	u.state.Shared, u.state.RollbackEvidence, u.identityError = shared, "", ""
	u.witness.designator = shared.Designator
	u.mutex.Unlock()
	return u.saveState()
}
