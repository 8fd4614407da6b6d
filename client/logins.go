package client

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/wait"
)

// destinationLoginTimeout bounds how long a silent unit delays the Open of a migration's destination.
const destinationLoginTimeout = 500 * time.Millisecond

// startLogins logs in at the units of a writable File while it is being opened. The result is closed at their end.
func (f *File) startLogins() <-chan struct{} {
	n, done := f.inode, make(chan struct{})
	if f.isReadOnly || n.client.config.DisableDirectIO {
		close(done)
		return done
	}
	go func() {
		defer close(done)
		e := n.client.sessions.GetEpoch()
		units, err := e.Server.Companion.ListFileUnits(e.Lifetime, e.Server.ClientID, n.id)
		if err != nil { // The first layout names the units too.
			return
		}
		n.mutex.Lock()
		n.expectedUnits = units
		n.mutex.Unlock()
		e.LogInAhead(units)
	}()
	return done
}

// waitForLogins keeps the logins of a destination out of its handoff, during which the guest is stopped.
func (f *File) waitForLogins(ctx context.Context, done <-chan struct{}) {
	if f.IsDestination() {
		select {
		case <-done:
		case <-ctx.Done():
		case <-time.After(destinationLoginTimeout):
		}
	}
}

func (c *Client) logOutOfIdleUnits() {
	for wait.Sleep(c.lifetime, session.IdleCheckInterval) {
		isUsed := map[base.UnitID]bool{}
		for _, n := range c.listInodes() {
			n.markUsedUnits(isUsed)
		}
		c.sessions.GetEpoch().LogOutOfIdleUnits(isUsed)
	}
}

func (n *inode) markUsedUnits(isUsed map[base.UnitID]bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links.MarkUnits(isUsed)
	for _, unit := range n.expectedUnits {
		isUsed[unit] = true
	}
	var previous base.UnitID
	for _, extent := range n.cache.Extents {
		if extent.Unit != previous {
			isUsed[extent.Unit], previous = true, extent.Unit
		}
	}
}
