package simulation

import (
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

// hasCurrentUnits is false in every other seed, whose units behave as those of
// release 0.2.0: they close no session for the leader, and each preempt is durable.
func (s *simulation) hasCurrentUnits() bool { return s.Seed%2 == 0 }

// settleCommands reports whether a login or the leader has settled the client's commands at a unit.
func (c *client) settleCommands(id base.UnitID) bool {
	i := c.initiators[id]
	isPortalCutOff := c.hasCurrentUnits() && i.session <= i.failedSession && c.drawChance(0.5)
	return !isPortalCutOff && i.login(c.task) == nil || c.closeSessions(id) == nil
}

// closeSessions has the leader settle the client's commands at a unit that it cannot log in to (safety rule 6).
func (c *client) closeSessions(id base.UnitID) error {
	u, nexus := c.units[id-1], c.initiators[id].nexus
	if u.kind == thirdPartyUnit || !c.hasCurrentUnits() {
		return errors.ErrUnsupported
	}
	_, err := callLeader(c, func(l *leader, t *task) (struct{}, error) {
		primary := u.getPrimary(l.state)
		return callTask(t, primary.process, func(handler *task) (struct{}, error) { return struct{}{}, primary.closeSession(handler, nexus) })
	})
	if err == nil {
		c.record("sessions closed by the leader", c.name, u.name)
	}
	return err
}

func (r *replica) closeSession(t *task, nexus reservation.Nexus) error {
	if !r.isServing() {
		return errSessionLost
	}
	delete(r.sessions, nexus)
	return r.passBarrier(t)
}

// prepareKeyChange leaves the preempt of a host's key in memory, as on a slow disk, until another change is stored.
func (r *replica) prepareKeyChange(request reservation.Command) {
	switch _, isLeaderKey := request.ActionKey.LeaderTerm(); {
	case request.Action != scsi.PreemptAndAbort || isLeaderKey || !r.hasCurrentUnits():
		r.durableKeys = nil
	case r.durableKeys == nil:
		r.durableKeys = new(r.disk.keys.Clone())
	}
}

func (r *replica) loseVolatilePreempts() {
	if r.durableKeys != nil {
		r.record("preempt lost in a crash", r.name)
		r.durableKeys.Term = r.disk.keys.Term
		r.disk.keys, r.durableKeys = *r.durableKeys, nil
	}
}
