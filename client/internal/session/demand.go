package session

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
)

// A host is logged in only at the units of its open files, so the sessions of a cluster grow
// with its images, and not with hosts × units. It logs in before the first request needs that.

const (
	// maxConcurrentLogins bounds the calls that wait in the server for one striped file.
	maxConcurrentLogins = 8
	// IdleCheckInterval is the time between calls of LogOutOfIdleUnits.
	IdleCheckInterval = 15 * time.Second
)

var errLoggedOut = fmt.Errorf("%w: the idle session has been closed", retry.ErrTransient)

// LogInAhead makes one attempt at each of units that has no session. It waits for each only until that may be silent.
func (e *Epoch) LogInAhead(units []base.UnitID) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentLogins)
	for _, id := range units {
		group.Go(func() error {
			if e.Lifetime.Err() == nil {
				select {
				case <-e.getNexus(id).startLogin().done:
				case <-time.After(unitSilenceTimeout):
				}
			}
			return nil
		})
	}
	_ = group.Wait() // The request that needs a session repeats a failed login.
}

// logInAtNewUnits lets the extents of a layout be used while no server answers.
func (e *Epoch) logInAtNewUnits(extents []base.Extent) {
	var seenUnits, newUnits []base.UnitID
	for _, extent := range extents {
		if extent.Unit != 0 && !slices.Contains(seenUnits, extent.Unit) {
			if seenUnits = append(seenUnits, extent.Unit); !e.getNexus(extent.Unit).markUsed() {
				newUnits = append(newUnits, extent.Unit)
			}
		}
	}
	if len(newUnits) > 0 {
		go e.LogInAhead(newUnits)
	}
}

// markUsed postpones the logout, and reports whether there has been an attempt to log in.
func (x *nexus) markUsed() (hasAttempt bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isIdle = false
	return x.attempt != nil
}

// LogOutOfIdleUnits ends the session at each of the cluster's own units that no file has needed since the previous call.
func (e *Epoch) LogOutOfIdleUnits(isUsed map[base.UnitID]bool) {
	e.mutex.Lock()
	nexuses := slices.Collect(maps.Values(e.nexuses))
	e.mutex.Unlock()
	for _, x := range nexuses {
		x.mutex.Lock()
		if x.isIdle && !isUsed[x.id] && x.attempt != nil && !x.unit.isThirdParty.Load() {
			x.startLogoutLocked()
		}
		x.isIdle = !isUsed[x.id]
		x.mutex.Unlock()
	}
}

// startLogoutLocked unregisters the key, so that the unit forgets the host. It runs as an attempt that fails.
// A later registration revives no command: the login before it has ended those, and the unit refuses a preempted key (safety rule 3).
func (x *nexus) startLogoutLocked() {
	previous := x.attempt
	select {
	case <-previous.done:
	default:
		return
	}
	if previous.hasFailed() {
		x.attempt = nil
		return
	}
	logout := &loginAttempt{done: make(chan struct{}), err: errLoggedOut}
	x.attempt, x.isRegistered = logout, false
	go func() {
		ctx, cancel := context.WithTimeout(x.epoch.Lifetime, unitSilenceTimeout)
		defer cancel()
		_ = previous.session.Register(ctx, 0) // After a failure the registration stays until the key is retired.
		previous.session.Close()
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.attempt = nil
		close(logout.done)
	}()
}
